# A restore loses acks that surviving disks still have

Subject: Restores and audits

- **Outcome:** Fixed. `tollgate restore salvage` reads each surviving disk up to the witnesses' marks.
- **Test:** `disasters::disks`, in the cluster tests.
- **Cost:** One more step for the operator on each surviving machine, which needs room for a copy of its data.

## How it showed

In the test, a mint is acked between two uploads. The node stays up, the witnesses are retired, and the restored cluster lacks the mint.

Two loaded clusters lost 1,572 of 3,794 acks and 1,133 of 2,474, when their nodes were killed after about 17 s. Their disks were deleted, but keeping them would have changed nothing.

## The cause

Nothing salvaged a disk. Nor can a running node upload new records once its witnesses are retired, since a leader first commits the end of each upload to its log.

Stopping the clients 15 s before `--retire` saves the acks of every shard that still works. It does not help a shard that has only one replica left.

[Salvage](../decisions/salvage.md) is the fix.
