# An invoice's key can refund a sale again, if the ledger has the wallet's refund and no receipt

- **Outcome:** Partly fixed.
- **Test:** `wallet::invoice_keys::an_invoices_key_counts_the_refund_of_an_old_wallet`, which is expected to fail. The case of a restore has no test.
- **Still open:** An invoice's key can refund a sale again, if the ledger has the wallet's refund and no receipt. The wallet of 1.2.0 left some sales so. A restore can too, if the wallet spent the moved coin before it refunded. Another `wallet refund` of the sale ends that, even one that is refused as too large.

An independent tester (a model) showed the first case on real processes: 200 of a sale of 100 were refunded. The second is from reading.

**Cause.** The index counts each key's refunds apart, and only [a receipt](../fixed-bugs/refund-from-an-invoice-key.md) tells it that a wallet has taken a sale over.

**What is fixed.** [The wallet sends the missing receipt, and its refund spends the moved coin](../fixed-bugs/wallet-refunded-without-a-receipt.md).

**A possible fix, not tried.** The index could count a sale's refunds whoever pays them. It would need a table that is not by owner, and a rule that keeps a stranger from using a sale up.
