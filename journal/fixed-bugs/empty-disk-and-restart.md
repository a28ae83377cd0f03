# One empty disk and one restart stall a shard, with every node running

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). A replica that starts waits for nobody.
- **Test:** On real processes, the scenario `loss-and-restart`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `empty-disk-and-restart`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `a_shard_serves_after_one_empty_disk_and_one_restart`, which is expected to fail. It runs on bare Raft groups, with no directory.
- **Cost:** None.
- **What was open:** If a node comes back with an empty disk, and a partner restarts before the lost replica has been dropped or rebuilt, their shards wait for `tollgate vouch`.

## The cause

The empty node joins under a new ID, and cannot answer for the old one. So this is [the restart stall](restart-stall.md) with a voter that is gone for good. The restarted disk may be the second one to have lost a payment, and nothing proves that it is not.

[The proof there](restart-stall.md#why-every-cure-adds-a-double-spend) holds here too, since an empty disk tells no more than a silent voter. A prototype that ended this stall released a rival of an acked payment,
when the restarted disk was old and the third machine had been reverted with its memory after an outage of the archive.
