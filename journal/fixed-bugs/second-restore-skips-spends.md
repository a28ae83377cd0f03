# A second restore, of a newer disk, could pass over spends that followed the first

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** In the ledger's tests, `a_log_that_has_missed_an_era_reads_spends_that_are_earlier_than_its_watermark` and `a_log_whose_stream_went_on_below_its_watermark_reads_spends_that_are_earlier_than_that`. Both fail without the fix.
- **Cost:** A shard whose disk is from before an earlier accepted loss reads every stream from its beginning, so that replay takes as long as the archive is large. That includes a second restore of the same backup.

## How it showed

By reading. A shard goes back to an old backup under clocks that are behind, and grants claims at a watermark below the one that its newer disk had reached. If the homes are as far behind, those payments have timestamps below it too.
Then a loss is accepted on the newer disk. Its replay passed over those payments, so their coins could be spent again. The tests show where the reading begins. The double spend was not run on real nodes.

## The cause

A replay reads other streams from the log's last released watermark on. Every history that continues the log is later than that, but one that began from an older disk need not be. The replay began at zero only if it had undone a released payment.

## The fix

It also begins at zero if the log has [missed an era](given-up-payment-returns.md), or if its own stream goes on with a payment or a split that is earlier than that watermark.
With neither sign, it is one more form of [a restore that has left no trace](given-up-payment-leaves-no-trace.md).

## Review

An independent reviewer saw both tests fail without the fix, and found no fault in it. A sign that is wrong costs only time, since deleting a spent coin again changes nothing.
`a_tail_that_has_moved_the_watermark_hides_no_spend_from_the_replay` now shares their helper, and demands what it did before.
