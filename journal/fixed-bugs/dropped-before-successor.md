# A sound voter was dropped before its successor was whole

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** The attack `unmounted-disk`, which failed 20 seeds of 20 before the fix and none after.
- **Cost:** After a disk is replaced, a partner that restarts needs a vouch until the copy has ended, and not only for a few seconds. Removing the old ID ends that early.

## How it showed

A node started while its disk was unmounted, and joined under a new ID. A partner's disk was lost during the repair. When the first disk came back, two of the
shard's three disks were sound, but its voters were one live node and one dead one.

## The cause

The planner took a replaced disk to be gone, and dropped its votes at once. The simulator had no disk that came back. It also excused every run in which
the voters that were left had no majority, whatever had become of those that were dropped.

## The fix

Only a removed node is dropped, since it can never come back. The simulator no longer excuses a run if the group's last whole membership has a majority of
disks that exist and have forgotten nothing.

## Changed tests

- `a_node_that_returns_empty_replaces_itself_at_once` demanded 13 drops and 13 copies. It now demands no drop and 13 copies, in the same time.
- The simulator's operator still orders sound voters dropped, which the planner never does. A run in which another disk was destroyed while that order was
  in flight would now be a violation that no system could avoid. So such a drop counts as the loss of a copy (`drops.rs`).

## Review

An independent reviewer looked for a dead voter that now stays for ever. One stays only while no node can take its replica, and `under_replicated` is raised meanwhile.

`a_node_that_returns_empty_replaces_itself_at_once` is as strict as before: it has the same time limit, and exact counts.

The first change to the simulator was not. It left out every run in which a drop met the loss of a disk, and those had been checked for wrong answers. It also kept the operator from
ordering a drop while another voter was dead, which the leader must refuse. The reviewer restored both, and so the guess at how long an order lasts is gone. A run is now excused if the voter
that it lacks was dropped by the simulated operator, and not if the planner dropped it. The storms have no disk that comes back after a join, so that case rests on the attack.

A second independent reviewer compared the simulator with its state before this fix. It injects the same faults, and its excuse has the old conditions and one more, so it excuses no run that it did not excuse then.
