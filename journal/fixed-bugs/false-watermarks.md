# After a start from a backup, a restore called a sound segment damaged

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_payment_below_a_false_watermark_is_read_before_and_after_a_restore`, and `if_nobody_has_noticed_that_start_the_segment_is_not_called_damaged`.
- **Cost:** Exports, audits and restores ask each store once for each epoch's `went-back`. In an epoch that has it, they read each segment's header twice.

## How it showed

An independent tester (a model) showed it after [a related fix](plan-believes-a-backup.md). The manual's remedy for damage is to delete the file, which would have lost acks.

## The cause

A shard that has gone back stores watermarks above the payments that it has forgotten: in a segment, in its idle mark, and through the exporter in a manifest. Its newest disks may then upload those payments.
The plan disbelieved watermarks for what disks had, but the reader of streams still trusted them. It called the next segment damaged, or stopped before it and missed its payments.

## The fix

In an epoch with `went-back`, the next segment's first timestamp caps each watermark. An export that has missed a payment counts as absent, and is made again. The plan, the new nodes, the exporter and the audits share that reader.
`restore found` now copies `went-back` to new stores. Without that file the contradiction is still an error, which says that the segment is sound and names the file to create.

Ignoring all of that epoch's exports would not do: the next cluster's exporter goes through the epoch in steps, and would never keep one.
