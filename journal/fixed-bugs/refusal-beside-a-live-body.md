# A database that had gone back refused a key whose body could still be accepted

Subject: The index and webhooks

- **Found by:** an independent tester of the index (a model), by reading. Our test then showed it on 1.2.0's program.
- **Outcome:** Fixed.
- **Test:** `a_database_that_lacks_a_live_body_does_not_refuse_its_key`.
- **Cost:** A batch with such a refusal now writes a row and a reservation, as one with a body does, and asks one shard for its time. It is paced like the others.

## How it showed

A key had been given a body. A copy of the database from before that, and from before the owner was funded, was asked with the call's old `after`. It said `insufficient_funds`, though the body could still be accepted.
A caller who then pays in another way pays twice. A payout's `payees_paid` could be too low in the same way.

## The cause

A lane learns that its log lacks a batch only when it tries to reserve the next place. It did that for a new body, and not for a refusal.

## The fix

`insufficient_funds`, `refund_exceeds_sale`, and `no_such_sale` for a sale that the ledger lacks are given only once their batch has its place. That batch may have no body.

**Our first fix stopped there, and was not enough.** Nobody closes a place that has expired, and it can be reserved for 10 s longer. A database that is 20 to 30 s behind got such a place, and refused.
That is harmless for a body, which has expired with its place. For a refusal, the lane now also asks a shard whether the place is still live. The test's second case failed with the first fix.
