# Every transfer can fail while the index is ready and no alert fires

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/transfers-fail-without-an-alert.py), which is expected to fail.
- **Still open:** Every transfer can fail while the index is ready and no alert fires. One way is a process whose database is a standby.

An independent tester (a model) showed it on real processes.

**Cause.** `Lane::run` in `crates/tools/index/src/transfers/lane.rs` logs its failure and counts nothing, and the probes only read.

**A possible fix, not tried.** Count these failures, and alert when transfers wait and none gets a body.
