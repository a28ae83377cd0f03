# `receive` said `received`, and then took that back

Subject: SDKs and the wallet

- **Found by:** an independent tester of the wallet's fixes (a model). It was never released.
- **Outcome:** Fixed.
- **Test:** `a_receive_that_was_shown_in_part_is_not_taken_back`.
- **Cost:** None.

## How it showed

Piped to `grep -m1 ^received`, one folder said `received` two or three times for one invoice.

## The cause

[An earlier fix](receive-failed-and-took-the-invoice.md) undid a `receive` whose report failed. The report went out in two writes, and the second failed if the reader had left after the first line.

## The fix

The report is one write, and `receive` is undone only if no byte of it went out.
