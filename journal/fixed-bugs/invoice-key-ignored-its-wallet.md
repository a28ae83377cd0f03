# An invoice's key did not count the refunds of a wallet that the ledger tied it to

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model).
- **Outcome:** Fixed for a key that has any receipt. [One without stays open](../open-bugs/refund-without-its-receipt.md).
- **Test:** `wallet::invoice_keys::an_invoices_key_counts_the_refund_of_an_old_wallet`.
- **Cost:** A refund from an invoice's key that has a receipt, of a sale whose coin has not moved, reads the sale again and one more snapshot. It also waits for the main key's database. Other refunds read nothing more. It was not timed.

**How it showed.** An invoice was paid twice. The wallet of 1.2.0 refunded the second payment from its main key, and left the coin. An SDK then refunded it again from the invoice's key.

**The cause.** The index counts each key's refunds apart, and looked only for a receipt of that very sale.

**The fix.** The receipt of the first payment is signed by the invoice's key and pays the main key, so it names the wallet, and no stranger can forge it. The index now takes off the sale whatever that main key has refunded beyond its own part.
The main key may be in another database. So the lane asks for that count, and the request reads it once that database has reached the present. A lane that held two snapshots could have waited for another's connection.

The count cannot grow meanwhile: today's wallet moves the coin first, and waits for the key's refunds that are under way. A wallet of 1.2.0 that refunds at the same moment is still not seen.
If one sale paid two of a wallet's invoice keys, each counts the whole excess. That can refuse too much, and `wallet refund` then pays the rest.

We had thought that this needed a table of refunds by sale. But 1.2.0 refunds only at a key for which `receive` has got as far as the receipt, so the tie is nearly always on the ledger.
