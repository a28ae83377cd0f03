# After a start from a backup, the feed left out payments, or failed

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `the_feed_gives_the_payments_below_a_backups_watermarks_before_and_after_a_restore`.
- **Cost:** While a reader is in the archive, a shard's watermark stays at its last payment until the next record is read. To refuse a cursor after a restore, a node needs one store to answer.

## How it showed

An independent tester of [the fix for restores and exports](false-watermarks.md) (a model) started a cluster from a backup, then from its newest disks, and restored it.
A new reader failed for good with "has other records after it" in 5 runs of 5. If the backup uploaded later, `feed --until now` exited 0 without 20 acked payments, in 2 of 5.

## The cause

The backup stored watermarks above payments that the newest disks uploaded afterwards, and the feed believed them. Below the cut, the next payment looked like another history. At the cut, the stream ended early.
An idle mark ended it in the same way. The first of these needed no restore.

By reading we found a fourth case. A live reader, such as the index, had been given such a watermark. The refusal of its cursor sent it on from the cut, past the payments that it had missed.

## The fix

The feed takes no watermark from the archive's segments or idle marks. It never needed them: in the present epoch a spool follows, and an ended stream stops at a payment beyond the cut, or at its position in `old_ends`.
So the rule holds whether or not anybody has noticed the start from a backup. Only an epoch that 1.0.0 ended has no `old_ends`, and still relies on watermarks.

In an epoch with `went-back`, a refusal names timestamp 0 in place of the cut. The index and Python's `RolledBack.cut` take their time from that message, so they read everything again.

The search by time, `skip_until`, uses only payments' timestamps. The index, the follower and the SDKs get their watermarks from the feed.
