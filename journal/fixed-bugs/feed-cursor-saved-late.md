# `feed --since now --cursor` skipped payments after a stop in its first second

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `the_cursor_is_saved_before_the_first_payment_is_printed`.
- **Cost:** Two more saves at a first start.

## How it showed

An independent tester of the SDKs (a model) found it. Of three payments, the one that was made between the stop and the restart was never printed.

## The cause

The cursor was first saved after a second, so the restart began at a new "now".

## The fix

The starting cursor is saved before anything is printed. It is saved again as soon as every shard has been read once, since from then on the start no longer depends on the clock.
