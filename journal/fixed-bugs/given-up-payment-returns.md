# A payment that one restore had given up came back with a newer disk

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_payment_that_one_restore_has_given_up_does_not_come_back_with_a_newer_disk` and `a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost`, on real nodes,
  and `a_log_that_has_missed_an_era_keeps_only_what_is_archived_wherever_the_replay_is_interrupted`, in the ledger's tests.
- **Cost:** If a loss is accepted twice, and the second time on disks that never saw the first, every payment that is only on those disks is lost. That holds even if the first restore had kept it, but had not uploaded it yet.
  If those disks have a split that is not archived, [the replay stops](applied-split-stops-the-replay.md).

## How it showed

An independent reviewer had a home ack a payment that it could not upload, and set its disk aside. The cluster went back to a backup, which lost that payment, and a rival spent the coin on another shard. Then the newer disk was put back,
and a loss was accepted again. Both payments were then accepted.

## The cause

[A replay keeps](stale-tail-outlives-a-loss.md) the released payments of the spool unless the shard's stream contradicts them. The home had accepted nothing between the two restores, so its stream had nothing to contradict.

## The fix

An accepted loss begins the era after that of the highest mark. So a log whose terms skip an era shows that another history has come between. The replay then undoes all that the spool has beyond the stream.

Without the marks the era is used again, and none is skipped. So the replay also looks at the watermark that an idle stream has promised, and undoes the spool if its first payment is not later than that.
[One case is left](given-up-payment-leaves-no-trace.md), in which both signs are missing, and the shard's route does not show the era either.

## Review

An independent reviewer read the change, and found two gaps. Both are closed.

- The watermark of the stream's last segment is the same promise as an idle one, but was not compared. Without marks, a payment that it ruled out was kept, out of the order of timestamps.
  `a_released_payment_is_undone_if_the_last_segment_has_promised_a_later_watermark` failed before the fix.
- The second replay [could pass over spends](second-restore-skips-spends.md).

Neither watermark can undo a payment within one history, since an upload waits for its entry's release, and every later payment has a later timestamp.

A second reviewer read both checks again, and found no fault. A repeated vouch skips no era, since the new era follows from the marks and the log's last entry, and not from the replica's term.
