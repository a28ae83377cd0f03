# After a restore, a copy of a wallet can take an invoice whose receipt is lost

Subject: SDKs and the wallet

- **Found by:** the developer of the wallet (a model), while designing [its rule for doing a thing once](../decisions/once-in-the-wallet.md).
- **Outcome:** Fixed. So are [requests](request-paid-again-after-a-restore.md) and [Python's refunds](python-repeated-a-lost-refund.md).
- **Test:** `no_backup_takes_an_invoice_whose_receipt_is_lost`, `an_order_from_before_the_restore_is_doubted_although_ledger_time_had_not_reached_it`, `a_restore_that_adds_no_hole_has_lost_nothing`, and the seeded test of copies, which no longer excuses a lost receipt.
- **Cost:** After a restore that may have lost payments, `receive --invoice` needs `--ordered-at`, and the shop must look in its orders for each that is older than the restore.

A restore keeps a customer's payment, and loses the shop's receipt. A backup then took the invoice again, with the same coin. The folder that made the receipt still refuses, and so does any copy that had seen it in the feed.

## Two wrong proofs

We first called this impossible to fix, and a second reader (a model) agreed: the ledger and the backup are just as they were before `receive`, which rightly succeeded. But the ledger also knows that it was restored, and what it may have lost. So the wallet can tell that it does not know.

We then doubted only old payments, and called a new payment of an old invoice impossible to tell from the first payment of a new one. That assumed that invoices have no date. The shop knows when each order was placed.

## The fix

The nodes say, through the index, when a restore last added a hole: `last_loss_us`. No lost receipt is later, so no order that was placed after it has one. If the order or its payment is not later, `receive --invoice` makes the receipt, but fails with "deliver only if your own records show that you have not". Without the order's time it does nothing, and asks for it.

That time was at first the old cluster's last ledger time. A tester (a model) showed that after an outage it lay 20 minutes before a lost order, which a backup then took again. So the epoch now also records the clock of `restore found`. It is not in the plan, whose hash must stay the same when it is made again. The price: until the new cluster's ledger time has passed that clock, new sales are doubted too.

We did not have `wallet address --invoice` record the time, since a backup that prints an old request again would date it anew. Nor do we go by the lost payments' last expiry, which would doubt every order for over an hour.
