# After a restore, a copy of a wallet can repeat what the ledger has lost

- **Found by:** the developer of the wallet (a model), while designing [its rule for doing a thing once](../decisions/once-in-the-wallet.md).
- **Outcome:** Shown impossible for receipts. Not fixed for requests. [Python's refunds are fixed.](../fixed-bugs/python-repeated-a-lost-refund.md)
- **Test:** `no_backup_takes_an_invoice_whose_receipt_is_lost`, which is expected to fail.
- **Still open:** If a restore loses a wallet's payment, a copy that never saw it can take its invoice, or pay its request, again.

## Receipts

A restore keeps a customer's payment, and loses the shop's receipt. The ledger and an earlier backup are then just as they were before `receive`, which rightly succeeded. The folder that made the receipt still refuses, and so does any copy that had seen it in the feed.

## Requests

The lost payment's inputs are unspent again, so the new one usually has the same anchor, and only one of the two can be accepted.
The anchors differ if an earlier lost payment had spent the anchor of that time. If the first payment does not descend from that one, and somebody sends it again before it expires, both are accepted.

`wallet refund` [waits until all lost payments have expired](../fixed-bugs/refund-repeated-after-a-restore.md). The same wait in `pay` would stop every purchase for up to an hour after a restore.

## A second reader (a model)

The argument holds for receipts. Paying a request could wait until every lost payment has expired, as a refund does.
