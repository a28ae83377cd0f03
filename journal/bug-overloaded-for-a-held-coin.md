# A payment that waited for a held coin is told `overloaded`

- **Outcome:** Not reached.
- **Test:** `a_payment_that_waits_for_a_claim_until_its_deadline_is_told_input_held`, which is expected to fail.
- **Cost:** None.
- **Still open:** A payment that spends its whole deadline waiting for another's claim can be told `overloaded` on an idle cluster, where `input_held` is due. Both mean that it should be sent again.

## How it showed

The independent checker saw it once in each of two schedules, in which the holder's home had no majority. The payment's other tries got `input_held`,
and it was accepted as soon as that majority was back.

## The cause

We inferred this from the code, and the test shows that it can happen. At the deadline, `Attempt::cause_of_delay` says `input_held` only if a shard has already
refused the attempt as `Held`. A shard that has only parked the request, or has called the coin contested, does not count.
