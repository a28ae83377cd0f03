# A snapshot can use up the reserve of a full disk

- **Outcome:** Not reached.
- **Test:** `an_urgent_snapshot_leaves_the_reserve_of_a_full_disk_alone`, which is expected to fail.
- **Cost:** None.
- **Still open:** A node whose disk is below its reserve still fetches a snapshot if its shard cannot commit without it, or if it replaces a replica's state. If that snapshot does not fit, the node exits.

## How it showed

It is the exception in [the fix for full disks](bug-full-disks.md). The simulator's disks have no size, so the test shows only that the snapshot is written. We have not seen a node exit from it.

## The cause

A replica knows that its disk is below the reserve, but not whether a snapshot fits into what is left. To refuse them all would stall shards whose snapshots fit.

## The fix

None yet. The node could abandon any fetch at a second, lower limit of free space.
