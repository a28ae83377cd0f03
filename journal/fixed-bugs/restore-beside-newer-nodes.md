# A restore that keeps newer nodes leaves ranges without a shard, and raised no alarm

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). Newer nodes are not of the new cluster.
- **Test:** On real processes, `a_restore_keeps_a_new_shard_that_had_moved_to_a_lost_node`. In [the simulator](../decisions/successors-in-the-simulator.md): `a_new_shard_that_all_its_members_have_forgotten_is_not_made_again`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `a_shard_that_none_of_its_known_nodes_holds_raises_an_alarm` and `a_range_that_its_known_shard_has_split_off_raises_an_alarm_if_the_split_cannot_be_recorded`, in the directory's tests.
  `a_restore_that_keeps_the_nodes_of_a_source_shard_leaves_no_range_without_a_replica` is expected to fail.
- **Cost:** None.
- **What was open:** If nodes go back to before a split while the source shard has moved to nodes that keep their disks, a new shard that was only on the restored nodes is not made again. Its IDs get no answer, and `no_leader` names them.
  If the directory has gone back too, `status` lists only the shards that it knew then. Stop every node, set the newer ones aside, and repeat [the cold restore](../../docs/deployment.md) from the same copies.

## How it showed

The independent checker's schedule `replayed-split` backs up three nodes with one shard. That splits into twelve, and four of them, with the first, move to three new nodes. The first three nodes then go back to their copies and their loss is accepted,
while the new ones keep running, although the cold restore says to set them aside. Eight shards never answered again. No answer was wrong, but `tollgate status` listed one shard and no alarm, until `horizon_stuck` rose three minutes later.

## The cause

**The refusal.** Only a replay of the source shard makes a lost shard again. The restored replicas of the source rightly learn that it has moved on without them, and are deleted. The source has lost nothing where it now is, so it replays nothing.

**The silence.** The restored directory knew one shard, on three nodes that were all up. It hears no node that joined after its copy, so no leader ever reported that shard. It raised `no_leader` only for a shard that had once been reported to its present leader,
or most of whose nodes were down, so that a shard which is only new would raise none.

## The fix

The directory now raises `no_leader` for any shard that has been in its view for 8 s with no report from a leader. If none of the shard's known nodes has a replica, the alarm names the IDs that no known shard serves, and points to the runbook.
So it does if a shard reports a narrower range in a route that the directory cannot record, because it names a node that the directory does not know.

The schedule ran once with the fix, on a crowded machine, and took another course: the first shard had stayed on the restored nodes, and replayed its splits. Five shards went on serving on the newer nodes, where the restored directory could not find them,
and `no_leader` rose for such shards 4 s after the cut had ended. That run also lost the last second's payments, which were not archived, with the known consequences of [an accepted loss](partial-loss-destroys-money.md).

## What is left

The lost shard's first state was the upper part of the source at the split, which no disk has any more. It could be rebuilt only by replaying the source's stream from an older copy, in a replica that must never answer for the source's own range,
or from the archive's beginning. The restored directory would also have to take in nodes whose IDs it may give out again. Each is a new way for one range to have two shards, and so for a coin to be spent twice. We did not build either,
since the shards refuse safely and the documented restore replays every split.

## Review

An independent reviewer read the new alarms, and found no way for an ordinary split, restart or election of the directory to raise one while the shard has a leader that reports.

The reviewer ran `replayed-split` again at 59d961ce. The first shard stayed on the restored nodes this time, so it replayed, and the checker reported P1, P2, P4a and P6 as broken. The schedule lets its clients pay again 1.5 s before the disks go back,
and its accepted loss explains all that the record shows. The 935 payments that were acked and later not found were all acked in the last 1.2 s, and none had been archived. The one coin that was spent twice was first spent by one of them.
No coin had two spenders among the payments that were archived, or acked before or after those seconds. Two known bugs showed too: 24 payments [were kept without a parent](restore-creates-money.md),
and 748 coins [stayed spent by a lost payment](partial-loss-destroys-money.md). Another 201 were spent by payments of those seconds whose fate no answer told.
