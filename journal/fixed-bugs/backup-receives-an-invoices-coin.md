# Without `--invoice`, a backup received a coin with which an invoice was taken

Subject: SDKs and the wallet

- **Found by:** an independent tester of the newest fixes (a model). 1.0.0 has the bug too.
- **Outcome:** Fixed.
- **Test:** `a_backup_that_has_seen_an_invoices_coin_does_not_receive_it_without_the_invoice` and `a_backup_does_not_receive_the_second_coin_of_an_invoices_payment`.
- **Cost:** Without `--invoice`, a second payment for a taken invoice is refused. Its coin is kept.

A shop ran `balance`, was backed up, and took an invoice. The backup then received the same coin without `--invoice`.

A coin that a folder had once seen unspent passed without a look at the receipts. Now `receive` refuses, after its search, any coin whose reference names an invoice that has a receipt.

Our first attempt checked only spent coins, since a receipt spends the coin that it takes. Another tester (a model) showed that it leaves the payment's other coins unspent, and that a restore can undo it.
A third found that one `receive --invoice ""` then stopped every payment without a reference. Those now pass while they are unspent: see `an_invoice_with_an_empty_name_stops_no_later_payment`.
