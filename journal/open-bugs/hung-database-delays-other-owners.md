# A hung database delays the transfers of other databases' owners

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/hung-database-delays-other-owners.py), which is expected to fail.
- **Still open:** A hung database delays the transfers of other databases' owners. That is so if they share a request, as in the Rust SDK.

An independent tester (a model) showed it on real processes.

**Cause.** `Lanes::decide` in `crates/tools/index/src/transfers/mod.rs` waits up to 8 s for every lane.

**A possible fix, not tried.** Say `wait` for the slow lanes.
