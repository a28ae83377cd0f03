# The wallet cannot make a refund that needs 2,048 coins

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/dust-cannot-be-refunded.py), which is expected to fail.
- **Still open:** The wallet cannot make a refund that needs 2,048 coins. It does not advise a merge.

An independent tester (a model) showed it on real processes.

**Cause.** `refund_by_stand_in` in `crates/tools/client/src/wallet/refunds.rs` adds one more input.

**A possible fix, not tried.** Merge first.
