# A sound voter was dropped before its successor was whole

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
  in flight used to be excused, and would now be a violation that no system could avoid. So the drop counts as the loss of a copy, and the simulator does not add a loss
  that the group could not bear on top of it (`drops.rs`). Rollbacks still coincide with drops.
