# The holder of a move that was given up stopped the shard

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_lone_holder_of_a_move_that_was_given_up_does_not_stop_the_group`.
- **Cost:** After `vouch --accept-loss`, a shard's membership has a version above 100,000, and later replicas have serials to match. The same log now gives another state, so the formats have changed.

## The cause

If the entries that were given up included a move, the lost membership had the higher version. It had removed one of the present members, and routes followed it. So a node that came back with it stopped the shard
with the alarm of a fork, unless the shard had meanwhile made more changes than it had lost.

## The fix

The first entry of an era raises the version by 100,000, which is more than can have been lost, and counts as a change of members. The holders are then former members like any others. They stop and keep their data.
Two histories of different eras now compare their versions, and not their numbers of changes. The one place that compares a new shard's version with its source's leaves the leaps out.

## Attempts that failed

[Letting the later era prevail](given-up-history-serves.md) helped only once it had the higher version too. Before that, its members would have gone on under routes that named the other side.

## Changed tests

`a_group_that_has_made_more_changes_than_it_gave_up_goes_on_beside_their_holder` checks that its script has made six changes. It read that from the version, and now leaves the leap out.

## Review

An independent reviewer read the leap against splits, rejoins and provisional shards. After it, every later member of another history counts as removed, and a provisional replica [said so to the first shard](provisional-replica-stops-the-first-shard.md). That is fixed.
The changed test still checks for six changes, and is as strict.
