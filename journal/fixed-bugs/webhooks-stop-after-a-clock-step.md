# Webhooks stopped after the index's clock was set back

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `deliveries_outlast_a_failure_after_days_without_an_index_and_a_clock_that_is_set_back`.
- **Cost:** Processes whose clocks differ by over 20 s may repeat deliveries.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. After one delivery with a clock that was two hours fast, nothing more came, and `trouble` was empty.

## The cause

A hook keeps the time of its last round, and its next is due no sooner.

## The fix

No lease or pause of a hook lasts over 20 s. So one that ends more than 40 s ahead is from a wrong clock, and the index makes that hook and its deliveries due at once.
