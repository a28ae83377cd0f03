# With a million frozen owners, a burst of wide orders stops all payments

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/many-orders-stop-payments.py), which is expected to fail.
- **Still open:** With a million frozen owners, a burst of wide orders stops all payments. Sixty orders of 600 owners took 33 s.

An independent tester (a model) showed it on real processes.

**Cause.** `Freezes::take` in `crates/core/ledger/src/state/freezes.rs` copies the whole set for each order and shard, on the lane's thread.

**A possible fix, not tried.** Apply a batch in one pass, and share the result.
