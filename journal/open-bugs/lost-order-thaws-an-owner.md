# After a restore that lost a freeze or a rotation, a frozen owner can spend, or an old issuer mint

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/lost-order-thaws-an-owner.py), which is expected to fail.
- **Still open:** After a restore that lost a freeze or a rotation, a frozen owner can spend, or an old issuer mint. That takes the loss of its file in every store, and `--without-lost-orders` or `--without-lost-rotation`. Repeat the order before clients return.

An independent tester (a model) showed it on real processes.

**Cause.** `crates/tools/restore/src/plan.rs` skips the check, and nothing carries the doubt into the new cluster.

**A possible fix, not tried.** Refuse that asset's mints or spends until an admin has confirmed.
