# Reading all the fixes together

- **Decision:** Before the release, a reader who wrote none of the fixes reads them as one change, and above all the places where two of them meet.
- **Status:** Done once, at 9f590ff3.
- **Key figure:** Two bugs, each made of two rules that had been reviewed alone.
- **What lost:** Reviewing each fix only by itself.

## What was read

The whole of the code that releases answers, rejoins, reads and writes marks, installs snapshots, splits, replays and undoes, and stores rows, pages and the log's last writes.
For views, revocations, the validator and the confirming of stores, it was only the changes since eac46144. Older changes to the public API, admission, the mesh and certificates were not read.

## What was found

- [A replay undid acked payments that every disk still had](bug-replay-undoes-acked-payments.md), in a procedure that the runbook calls free of loss.
- [After a long wait, a rebooted voter could not make up for a store](bug-long-wait-leaves-no-room.md).

## What was not

Two commits had had no second reader. In e23f9a90, a page that two sets share cannot change under either, since every write renames a new file into place, and a deleted file is shortened only once its last link is gone.
The step that 0667ea43 gives the simulator is stricter than the one that it replaces. Neither needed a change.

A search, which was not kept, ran bare Raft groups through 6,000 random series of 22 faults and orders: kills, reboots, power cuts, cuts, splits, moves, handovers, long waits, outages of one or both stores, and one old disk.
Two runs in three ended with one store still down. With the second fix above, every shard served again, no replica stopped, and none of the released entries that it had sampled was lost.

## Lines that were removed from fault tests

Two independent reviewers read what 25 fault tests and checkers have lost since f27bd9e. Most are as strict or stricter. These are not.

- **The simulator's archive refused an upload beyond its end, before the checker could call that a trim of unarchived payments.** That check is back as `check_front`, for every upload to a true store. It catches the planted bug `trim-unwitnessed`.
- The simulator's [check of twins](bug-twin-check-of-five.md) excuses a silent voter, and ten attacks also run with [quick rounds](bug-answers-wait-for-the-archive.md). `DeadValidator` runs with instant rounds.
- The storage tests accept [a dropped replica](bug-damage-costs-every-replica.md) after damage, and check that the others are spared only for history and checkpoints. Their limits on the size of history follow [the larger rows](bug-rows-of-a-lost-history.md) and manifest.
- The cluster's test of a full disk retries more kinds of error, for no recorded reason. Two cluster tests [sign an expired mint again](bug-flaky-tests.md). The model of flow counts [delayed refusals](bug-stale-copies-pile-up.md) towards its flood.

Only the first has been made strict again.
