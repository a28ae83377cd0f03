# The accepted loss of whole disks revived a shard that had moved away

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `the_loss_of_whole_disks_does_not_revive_a_shard_that_has_moved_away` and `a_shard_that_had_moved_away_comes_back_once_its_holders_say_that_they_have_lost_it`.
  `a_shard_that_had_moved_away_comes_back_when_its_loss_is_accepted_by_name` and `a_node_that_had_left_before_the_backup_is_not_waited_for` guard the ways out.
- **Cost:** A vouch for a whole disk overrides a shard's marks only after a search of every store. If the shard had moved to a node that is now silent, it needs a second vouch, which names it. So it does in a cold restore of a cluster that has grown since the copy.

## How it showed

It was left over from [the replayed split](replayed-split-makes-a-twin.md). A shard moves to other nodes. Those that it left go back to their backups behind a cut, and an operator accepts the loss of their disks.
In the test they then elected a leader that lacked a committed entry, beside the shard that had lost nothing.

## The cause

The vouch overrode the marks of the members that the old disks knew. Neither side's rounds read the other's marks.

## The fix

Before such a vouch overrides the marks (then `crates/core/multiraft/src/replica/moved_away.rs`), the replica looks in every node's marks for a later replica than it knows of, and waits until each such node has answered.
One that still has the shard names its members, which ends the old replicas as usual. The alarm lists the shards that wait.

We did not make the shard provisional, as first proposed. By then it would have begun its era, and it has a log that clients were told of, so it could not simply be deleted.

A vouch that names the shard waits for nobody, and no vouch waits for a silent node that the old disks know as a member. Those must be stopped first, as the runbook says. The directory makes no search, since it must start without the archive.

## Changed tests

These scripts give up a history whose holders are silent and are no members, so their vouch now names the shard. Their assertions are the same.

- `true_replicas_that_have_stopped_serve_again_after_an_accepted_loss` and `a_lost_change_of_members_does_not_stop_the_group`.
- `a_backup_from_before_every_shard_moved_to_new_nodes_is_restored_and_they_join_again`, which takes the names from the alarms. It could fail before too, if a shard split after the backup and was therefore provisional.
- The tests that share `accept_the_loss_of_a_move`.
- The two that go back to before a split behind a cut. They name only the shards from before the backup, so the new shard still gets only the vouch for the whole disk.

## Review

An independent reviewer read the fix for holders that have handed the shard on, have been restored too or have lost their marks, and found no way past the wait. But a slow search [made the archive count as out](start-counts-as-an-outage.md) for the lane's other shards, which is fixed.

The changed tests keep their faults and assertions, and the stronger vouch is the one that the runbook now asks for. The one that follows the alarms also checks that they name every shard that waits.

By reading, a register that every store has lost is never complete again in that epoch. Every search then waits for a node that does not exist, so each such shard needs a vouch that names it. That costs commands, and no wrong answer.
