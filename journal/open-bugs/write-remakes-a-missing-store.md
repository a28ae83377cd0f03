# A write makes a missing store's folder anew

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/write-remakes-a-missing-store.py), which is expected to fail.
- **Still open:** A write makes a missing store's folder anew. While a store is unmounted, some files go to its mount point. Our runs lost nothing, since the store was repaired from the other.

An independent tester (a model) showed it on real processes.

**Cause.** `crates/server/archive/src/store.rs` makes missing folders, and a seal checks the store only once for all its files.

**A possible fix, not tried.** Never make the root.
