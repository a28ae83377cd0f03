# After a start from a backup and a restore, the index kept lost payments

Subject: The index and webhooks

- **Found by:** an independent tester of [the fix for the feed's watermarks](feed-believes-false-watermarks.md) (a model).
- **Outcome:** Fixed.
- **Test:** `a_reader_of_a_payment_that_the_backup_lacked_is_refused_though_the_cut_is_later`.
- **Cost:** A call whose cursor is from an ended epoch needs one store to answer. If that epoch has `went-back`, every reader from before the restore reads everything again.

The index had read 20 payments that the backup lacked, and was down for the last seconds of the backup's run. After the restore it gave a balance of 20,021, where the ledger had 21.
`ledger.restored` named a cut 12 s after the lost payments, so no shop checked those orders.

## The cause

The feed refused a cursor only if a watermark was above the cut. But the cut was the backup's own false watermark, later than all of the cursor's. A place beyond its stream's end then counted as having reached that end.

## The fix

[A cursor names the epoch that issued it](../decisions/cursors-name-their-epoch.md), and is refused if that epoch has `went-back`.

Our first fix believed a place if the archive had a record just before it, whose time was the place's watermark. A reader passed that check if it had gone on from lost payments to the backup's own.
A tester (a model) showed it: the reader counted 20,320, and the ledger 321.
