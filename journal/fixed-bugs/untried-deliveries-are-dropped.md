# After a long outage of the index, one failed round dropped deliveries that were never tried

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `deliveries_outlast_a_failure_after_days_without_an_index_and_a_clock_that_is_set_back` and `only_failures_without_a_gap_add_up`.
- **Cost:** The queue of a webhook whose token is never renewed is never given up.

## How it showed

An independent tester of the index (a model) found it. The index was down for four days, and the receiver then failed for 3 s. None of 500 payments was delivered, and 436 were never sent.

## The cause

Any failed round dropped all of the hook's payments that were three days old, even a round that failed for a revoked token or a silent cluster.

## The fix

Only the receiver's own failures count. A delivery is given up after as many of them as take three days. A whole queue is cut back only once the receiver has failed for three days, with no success and no gap of two hours, which still bounds a dead receiver's queue.
