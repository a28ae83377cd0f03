# A payment that was given up can come back if the archive has no trace of that restore

- **Outcome:** Tried and failed.
- **Test:** `a_payment_that_was_given_up_does_not_come_back_although_the_archive_has_no_trace_of_the_first_restore`, which is expected to fail.
- **Cost:** None.
- **Still open:** A restore can lose a payment, whose coin a rival then spends. If a loss is later accepted on a disk that still has that payment, while every store has lost that shard's marks and has
  nothing later in its stream, not even an idle watermark, both payments are accepted.

## The cause

[The two checks](bug-given-up-payment-returns.md) were the attempt. Each needs something that the first restore has left in the archive: a mark of its era, or a watermark that is later than the payment. A clock that was behind also spoils the second.
Without marks, such a clock can also [hide a spend](bug-second-restore-skips-spends.md) from the second replay, if the shard's own stream has no record from the time in between. The test does not show that form.

## A fix to try

Undo the whole spool whenever marks are missing. That would lose acked payments in every restore without marks, also in the usual one that no other has preceded. Or have the second pass compare the inputs of the spool's payments with
those of other streams, before the shard resumes.
