# A client with about 31,000 old statuses waiting at one lane is refused more

- **Outcome:** Not reached.
- **Test:** `a_client_with_three_full_streams_is_refused_no_old_status`, which is expected to fail.
- **Cost:** None.
- **Still open:** A client that has about 31,000 statuses of old payments waiting at one lane, which takes several streams, is told `archive_unavailable` for further ones although nothing has failed.

## How it showed

It is the bound that [the fix for refused statuses](bug-old-statuses-refused.md) left.

## The cause

A lane bounds the memory of waiting requests by refusing them. Only a single stream is slowed instead.

## The fix

None yet. The node could stop reading all of a client's streams while they have too many unanswered look-ups together.
