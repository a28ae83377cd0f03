# On a link of 1 Mbit/s, a reader of the feed that was behind never caught up

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_reader_that_is_behind_gets_small_batches_and_can_go_on_after_any`.
- **Cost:** A reader that catches up gets up to 16 times as many batches. We did not measure the effect on its rate.

## How it showed

An independent tester of what the code assumes of disks and databases (a model) found it. After 120 s, three readers had none of 36,000 payments, which need 50 s of that link.

## The cause

Every reader gives up after 3 s without a whole batch, and asks for it again. A batch had up to 512 KiB.

## The fix

A node divides each read into batches of 32 KiB, each with the exact place after its last payment. That mends every reader, also those that users wrote from the manual. Counting bytes in each SDK would not, and Python's gRPC does not show them. A link must still carry one batch, or one larger payment, in 3 s: about 120 kbit/s for small payments.
