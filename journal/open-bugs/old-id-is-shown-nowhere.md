# After a node gets a new disk, `status` hides the old ID that must be removed

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/old-id-is-shown-nowhere.py), which is expected to fail.
- **Still open:** After a node gets a new disk, `status` hides the old ID that must be removed. The logs have it.

An independent tester (a model) showed it on real processes.

**Cause.** `crates/core/directory/src/survey.rs` leaves out a replaced node that has no replicas.

**A possible fix, not tried.** List it with `--all`.
