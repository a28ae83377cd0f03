# Without `--invoice`, a backup received a coin with which an invoice was taken

- **Found by:** an independent tester of the newest fixes (a model). 1.0.0 has the bug too.
- **Outcome:** Fixed.
- **Test:** `a_backup_that_has_seen_an_invoices_coin_does_not_receive_it_without_the_invoice`.
- **Cost:** A second payment for a taken invoice cannot be received once its coin is spent.

A shop ran `balance`, was backed up, and took an invoice. The backup then received the same coin without `--invoice`.

A coin that a folder had once seen unspent passed without a look at the receipts. Now `receive` refuses, after its search, any spent coin whose reference names an invoice that has a receipt. A receipt spends the coin that it takes, so an unspent coin needs no such check.
