# An invoice's key can refund a sale again, if the ledger has the wallet's refund and no receipt from that key

- **Outcome:** Partly fixed.
- **Test:** `wallet::invoice_keys::an_invoices_key_without_any_receipt_counts_the_refund_of_its_wallet`, which is expected to fail. It makes that state of the ledger directly, and runs no restore.
- **Still open:** An invoice's key can refund a sale again, if the ledger has the wallet's refund and no receipt from that key. A restore can leave that, if it loses the receipt and the wallet spent the moved coin before it refunded. So can the wallet of 1.2.0, if `receive` had failed, or the invoice was first paid to the main key. Another `wallet refund` of the sale ends that, even one that is refused as too large.

These cases are from reading.

**Cause.** Only [a receipt](../fixed-bugs/refund-from-an-invoice-key.md) ties an invoice's key to its wallet. Without one, the ledger is the same whether the wallet has paid the buyer with the refund's reference, or a stranger has.

**What is fixed.** [The wallet sends the missing receipt, and its refund spends the moved coin](../fixed-bugs/wallet-refunded-without-a-receipt.md). [Any receipt from the key has the index count the wallet's refunds](../fixed-bugs/invoice-key-ignored-its-wallet.md).

**What we rejected.** The index could count whatever the buyer has received with that reference. But then anybody could have any merchant's refund refused, by paying the buyer one unit.

**A possible fix for restores, not tried.** If the moved coin is spent, the wallet could pay the invoice's key one unit, move that back by a receipt, and spend it in the refund. Programs that watch the key would take that unit for a payment.
