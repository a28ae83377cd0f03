# After a power cut, `feed --cursor` had skipped payments for good

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `the_output_is_synced_before_each_cursor`.
- **Cost:** One more sync a second.

## How it showed

An independent tester of what the code assumes of disks and databases (a model) found it. 100 of 100 payments were neither in the output file nor printed again.

## The cause

The cursor was synced, and the output only flushed.

## The fix

The output is synced before each save. A line is also written in one piece with its end. What the reader of a pipe has stored cannot be known.
