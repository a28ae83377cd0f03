# After a restore, a copy of a wallet can take an invoice whose receipt is lost

- **Found by:** the developer of the wallet (a model), while designing [its rule for doing a thing once](../decisions/once-in-the-wallet.md).
- **Outcome:** Fixed for every payment that was made before the restore. No fix is possible for a new payment of the same invoice. [Requests](../fixed-bugs/request-paid-again-after-a-restore.md) and [Python's refunds](../fixed-bugs/python-repeated-a-lost-refund.md) are fixed.
- **Test:** `no_backup_takes_an_invoice_whose_receipt_is_lost`, whose last step is expected to fail, and `a_restore_that_adds_no_hole_has_lost_nothing`.
- **Cost:** After a restore that may have lost payments, the shop must look in its orders for each invoice that was paid before it and not taken yet. So it must for a new payment whose ID the restore may have lost: that lasts as long as the old payments lived, or about two hours if no witness answered.
- **Still open:** If a restore loses a wallet's receipt, and the customer then pays the invoice anew, a copy that never saw the receipt takes the invoice again.

A restore keeps a customer's payment, and loses the shop's receipt. A backup then took the invoice again, with the same coin. The folder that made the receipt still refuses, and so does any copy that had seen it in the feed.

## A wrong proof

We first called this impossible to fix, and a second reader (a model) agreed: the ledger and the backup are just as they were before `receive`, which rightly succeeded. But the ledger also knows that it was restored, and what it may have lost. So the wallet can tell that it does not know.

## The fix

`GetCover` says whether a payment may be older than a restore that left holes. That is so if its timestamp is, or if its ID lies in a hole, since it may have been lost and sent again. `receive --invoice` then makes the receipt, but fails with "deliver only if your own records show that you have not", as it does after a killed call.

## What is left

A new payment of an old invoice looks like the first payment of a new one. An invoice is only a name, and a backup lacks the requests that were made after it. The wallet would have to doubt every invoice for good after one restore.
