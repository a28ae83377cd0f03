# After a restore, a wrong clock can let a wallet's copy take an invoice again

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** After a restore, a wrong clock can let a wallet's copy take an invoice again. The restoring machine's clock must be right, and the one behind `--ordered-at` must not be fast.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The ledger may have lost the proof that a copy took the invoice. So [the wallet](../../docs/wallet.md#after-a-restore) compares the time of the order with that of the restore, and both come from machines' clocks.

**A possible fix, not tried.** Date both by the ledger's epoch.
