# A flood of one shop's refunds stops the transfers of all others

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/refunds-stop-others-transfers.py), which is expected to fail.
- **Still open:** A flood of one shop's refunds stops the transfers of all others. Their balances are refused too.

An independent tester (a model) showed it on real processes.

**Cause.** `decide` in `crates/tools/index/src/api/transfers/mod.rs` reads every refund's sale at once, over the connections that all callers need.

**A possible fix, not tried.** Allow each token a few dozen read-backs at once.
