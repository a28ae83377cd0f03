# A snapshot of a store allowed a second restore with no flag

Subject: Restores and audits

- **Outcome:** Fixed, unless every store is a snapshot that was taken between `plan --retire` and `found`, or every old witness is gone. [That is still open.](../open-bugs/late-snapshots-of-every-store.md)
- **Test:** `a_snapshot_of_a_store_gives_no_second_restore`, which fails with 1.2.0's program.
- **Cost:** If a store dies between two plans, the second needs `--nothing-else-survives`. The test `a_store_that_a_restore_has_left_out_founds_no_second_cluster` now meets that refusal, and gives the flag.

## How it showed

An independent tester (a model) backed up one store by a snapshot of its volume, and by hard links. After a restore from the true stores, a second from the backup passed. Both clusters ran, and ten coins were spent twice.

## The cause

A store's ID hangs on the inode, time and size of `archive.json`, which such a backup shares. The witnesses showed the first plan, but it seemed to share a store with the second. Such plans are left to meet in that store, and there they never did.

## The fix

Two refusals, which only `--nothing-else-survives` lifts. A plan writes its note before it retires a witness, so stores that have no such note beside a retired witness are older than the truth. A snapshot that has the note is exposed by the earlier plan's other stores, which must now all be read.
Both only add refusals, so the model of the notes needed no change.
