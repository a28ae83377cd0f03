# With two processes of the index, a large transfer can lose every race

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/large-transfer-loses-every-race.py), which is expected to fail.
- **Still open:** With two processes of the index, a large transfer can lose every race. Small transfers at the other process keep it waiting.

An independent tester (a model) showed it on real processes.

**Cause.** `Lane::decide` in `crates/tools/index/src/transfers/lane.rs` begins anew whenever another process has logged a batch meanwhile.

**A possible fix, not tried.** Keep the bodies that the new batches do not touch.
