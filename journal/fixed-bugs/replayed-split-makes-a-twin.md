# A shard that replayed its own split behind a cut made a second new shard

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard`, `a_shard_that_replays_its_split_does_not_disturb_the_new_shard_that_has_moved_away`,
  `a_new_shard_that_has_moved_away_goes_on_undisturbed_when_the_cut_heals` and `after_a_whole_restore_a_new_shard_that_had_moved_away_waits_for_a_vouch_by_name`, in the cluster tests.
- **Cost:** A shard that a replay has made reads every node's marks from every store before its first answer. If it had moved to a node that is now silent, it waits for a second vouch, which names it, and other shards' replays wait with it.
  A shard's state and a lineage each have one more field (storage format 15, wire version 21).

## How it showed

An independent reviewer [named the case](restore-has-no-way-out.md#review). In the test a shard with one replica splits, and the new shard moves to a node that has just joined. The source's node goes back to a backup, and is cut off from
that node. Both sides reach the archive. After the replay the test blocks the new shard's stream, so that no upload ends the fork early. Each side then accepted a payment of the same coin.

## The cause

A replayed split gives the new shard the source's members, since the archive records no moves. Its rounds read only the marks of those nodes. So the operator's word about the source also revived a shard that had lost nothing.

## The fix

Such a shard is provisional (then `crates/core/multiraft/src/replica/made_again.rs`) until it has released an entry of its own. Its rounds look in every node's marks, and pass only once each other node that has held it says that it knows of the shard nowhere else.
A node whose marks are missing counts as one that has held it. After a restore of the whole cluster the restored nodes say so at once. One that is silent is waited for, unless a vouch accepts the loss of this shard by name.

Its era would make the second shard outrank the first, and stop it. So a provisional shard writes no regular marks, gives its route the version and the term of a guess, and shows a lineage that stops nobody. It is deleted when a replica of the first shard answers.

At first it hid only the version. The independent checker then saw its term reach the first shard through the range maps, which began a needless replay there.

A source that has itself moved away is [another matter](accepted-loss-revives-a-moved-shard.md).

## Changed tests

`a_shard_that_replays_its_split_does_not_disturb_the_new_shard_that_has_moved_away` now also asserts that no replica of that shard has stopped.

## Review

An independent reviewer read every way in which a provisional shard could answer or be heard of. It gets no shortcut before a round of its own has passed, also now that marks come before every answer.
They ran a shard of three replicas that had partly moved, and [the provisional one stopped it](provisional-replica-stops-the-first-shard.md), which is fixed. So is [the source that had moved away](accepted-loss-revives-a-moved-shard.md).
The changed test only gained an assertion.
