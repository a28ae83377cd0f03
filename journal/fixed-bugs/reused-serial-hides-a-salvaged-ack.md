# A salvaged ack was dropped in silence if a backup had reused its serial

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_salvaged_ack_whose_serial_the_backup_gave_to_another_payment_is_not_dropped_in_silence`
- **Cost:** If a disk or a feed follower has payments at or below the cut, the archive's payments of those moments are read once more. That is the few seconds that a spool holds. In an epoch that went back, it is all from the earliest such payment on.

## How it showed

An independent tester (a model) saw it by reading. A payment is acked while the archive is down. The cluster is started from a backup, accepts another payment in that shard, and archives it. The newest disk is then salvaged.
The manual says that the plan refuses such a contradiction. It went ahead without the ack. If nobody had created `went-back`, the ack also lay below the watermark, and so in no hole.

## The cause

Only the payments beyond the cut were read from the archive. One at or below the cut passed for archived if its serial was.

## The fix

Each such payment is now looked for in the archive, by its ID and serial, and the plan refuses if one is not there. That is done in every epoch, since nothing need have noticed the start from the backup.

Reading from the earliest such payment up to the cut would have been simpler. But the disk of a node that died a week ago would then cost a week of the archive, so payments that are over a minute apart get searches of their own.

We timed `plan` three times each way, after salvaging the disk of a node that had died early. The machine was overloaded, and the new build was less optimized. These are seconds of processor time, and no large ledger was tried.

| payments | 1.2.0 | with the fix |
| --- | --- | --- |
| 200 | 0.16, 0.16, 0.15 | 0.20, 0.20, 0.22 |
| 12,000 | 0.22, 0.37, 0.38 | 0.41, 0.30, 0.27 |
