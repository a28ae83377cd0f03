# A segment that was damaged in the one store that it had reached stopped its shard's uploads

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_segment_that_is_damaged_in_the_only_store_that_it_has_reached_is_uploaded_to_the_other`
- **Cost:** None.

## How it showed

An independent tester of the storage (a model) suspected it from reading, and the test then showed it.

## The cause

At each attempt, the quick error from the first store cancelled the write to the slower second. So no store ever had a copy to repair from, although the spools had the records.

## The fix

Only an outage cancels the other writes.
