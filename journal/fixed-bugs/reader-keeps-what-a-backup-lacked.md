# After a start from a backup and a restore, the index kept lost payments

- **Found by:** an independent tester of [the fix for the feed's watermarks](feed-believes-false-watermarks.md) (a model).
- **Outcome:** Fixed, but for one case below.
- **Test:** `a_reader_of_a_payment_that_the_backup_lacked_is_refused_though_the_cut_is_later`.
- **Cost:** A call whose cursor is within an ended epoch needs one store to answer. If that epoch has `went-back`, the call first reads one record for each shard, and nearly every reader from before the restore reads everything again.

The index had read 20 payments that the backup lacked, and was down for the last seconds of the backup's run. After the restore it gave a balance of 20,021, where the ledger had 21.
`ledger.restored` named a cut 12 s after the lost payments, so no shop checked those orders.

## The cause

The feed refused a cursor only if a watermark was above the cut. But the cut was the backup's own false watermark, later than all of the cursor's. A place beyond its stream's end then counted as having reached that end.

## The fix

In an epoch with `went-back`, a place is believed only if the archive has a record just before it, whose time is the place's watermark. A reader that began after the restore has such places, since the feed takes no watermark from the archive.
Any other cursor is refused with timestamp 0.

We first meant to refuse only a position beyond the stream's end. That misses a backup that has accepted payments of its own, in the positions of the lost ones.

## What is left

A cursor has no hash. Suppose that a reader went on from lost payments to the backup's own, and stopped exactly at a payment in every shard that it had read from. It still passes. We found that by reading, and have not shown it.
