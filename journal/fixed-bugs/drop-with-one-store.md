# Dropping a voter let a shard do without both that voter and a store

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_leader_that_is_reverted_to_before_a_drop_answers_no_stale_read_from_the_other_store` and `a_shard_needs_every_store_once_after_a_voter_is_dropped`. Both failed before the fix.
- **Cost:** A shard that drops a voter while a store is down waits until that store is back or replaced. It already waited before the drop.

## How it showed

An independent reviewer of [held answers](../decisions/held-answers.md) found it by reading. C and the second store are out of reach, and C is removed. A drops it, and releases a payment with B and the first store.
A is then reverted with its memory, and reaches only C and the second store. It answers a read that misses the payment.

## The cause

A round in one store counts if every voter has its entry, and a read may use any one store. That is safe because some voter that remembers is in every majority. After a drop, "every voter" was A and B,
while A and C were still a majority to a leader that had forgotten the drop. [The model](../decisions/held-answers-review.md#what-was-searched) never combined moves with two stores.

## The fix

Until the entry that drops a voter is released, a round counts only if it has passed in every store. A move needs no such rule, since its joint membership includes the voter that leaves.
