# A restore loses acks that surviving disks still have

- **Outcome:** Not reached.
- **Test:** `a_restore_keeps_an_ack_that_only_the_disks_have`, in the cluster tests, which is expected to fail.
- **Cost:** None.
- **Still open:** A restore reads only the archive. So it loses acked payments that are not archived yet, normally those of the last 10 s, even if a disk still has them. It reports the loss, and they are then `maybe_lost`.

## How it showed

In the test, a mint is acked between two uploads. The node stays up, the witnesses are retired, and the restored cluster lacks the mint.

Two loaded clusters lost 1,572 of 3,794 acks and 1,133 of 2,474, when their nodes were killed after about 17 s. Their disks were deleted, but keeping them would have changed nothing.

## The cause

Nothing salvages a disk. Nor can a running node upload new records once its witnesses are retired, since a leader first commits the end of each upload to its log.

Stopping the clients 15 s before `--retire` saves the acks of every shard that still works. It does not help a shard that has only one replica left.

A fix loads each surviving disk read-only, applies its log up to the witnesses' mark, and appends its spool to the archive before the plan is made. It needs the mark's hash, since the log may end in entries that were never committed.
