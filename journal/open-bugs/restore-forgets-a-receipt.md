# After a restore, a copy of a wallet can take an invoice whose receipt is lost

- **Found by:** the developer of the wallet (a model), while designing [its rule for doing a thing once](../decisions/once-in-the-wallet.md).
- **Outcome:** Shown impossible to fix. [Requests](../fixed-bugs/request-paid-again-after-a-restore.md) and [Python's refunds](../fixed-bugs/python-repeated-a-lost-refund.md) are fixed.
- **Test:** `no_backup_takes_an_invoice_whose_receipt_is_lost`, which is expected to fail.
- **Still open:** If a restore loses a wallet's receipt, a copy that never saw it can take its invoice again.

A restore keeps a customer's payment, and loses the shop's receipt. The ledger and an earlier backup are then just as they were before `receive`, which rightly succeeded. The folder that made the receipt still refuses, and so does any copy that had seen it in the feed.

A second reader (a model) agreed with this argument.
