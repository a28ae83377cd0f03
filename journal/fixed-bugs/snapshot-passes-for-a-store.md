# A snapshot of a store allowed a second restore with no flag

Subject: Restores and audits

- **Outcome:** Fixed wherever an old witness can tell. Without one, snapshots of every store are [clones that nothing exposes](../limits/clones-of-every-store.md).
- **Test:** `a_snapshot_of_a_store_gives_no_second_restore` and `late_snapshots_of_every_store_give_no_second_restore`. Both failed before.
- **Cost:** If a store dies between two plans, the second needs `--nothing-else-survives`. The test `a_store_that_a_restore_has_left_out_founds_no_second_cluster` now meets that refusal, and gives the flag. `found` waits for old witnesses that hang. If its `--out` is lost after it has told them, the next one needs `--give-up-plan`.

## How it showed

An independent tester (a model) backed up one store by a snapshot of its volume, and by hard links. After a restore from the true stores, a second from the backup passed. Both clusters ran, and ten coins were spent twice.

## The cause

A store's ID hangs on the inode, time and size of `archive.json`, which such a backup shares. The witnesses showed the first plan, but it seemed to share a store with the second. Such plans are left to meet in that store, and there they never did.

## The fix

Two refusals, which only `--nothing-else-survives` lifts. A plan writes its note before it retires a witness, so stores that have no such note beside a retired witness are older than the truth. A snapshot that has the note is exposed by the earlier plan's other stores, which must now all be read.

Our first version stopped there, and left snapshots of all stores that were taken between `plan` and `found`, which is just when a careful operator takes them. So `found` now tells the old witnesses of its cluster before it begins the epoch, through the call by which a plan announces itself. A later plan or `found` is shown that.
It goes on without witnesses that are silent, since they may be gone for good once the plan is made.

All three only add refusals, so the model of the notes needed no change.
