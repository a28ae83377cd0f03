# The comparison of the stores made a node's marks seem lost

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_node_that_wrote_no_mark_while_a_store_was_down_is_not_reported_missing`.
- **Cost:** None.

## How it showed

An independent reviewer read [the copying of marks](store-loses-marks.md) for false refusals. A learner that is still receiving its first snapshot writes a file with no marks. If it did so while one store was down, and then died, the next comparison left its marks
[missing](../retired/replication-without-witnesses.md#missing-marks). That stops every shard that has the node as a member, and the alarm leads to `--accept-loss`.

## The cause

The comparison found no mark to copy, so it wrote no file to the other store. But it entered the node in that store's register.

## The fix

It writes a file wherever the node has none.

## Review

An independent reviewer read the fix, and found nothing. The empty file is written only when no store says that the node's marks are missing, so it hides no loss.
