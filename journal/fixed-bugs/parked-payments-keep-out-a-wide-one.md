# Parked payments kept a very wide one out of a small node

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `parked_payments_of_many_clients_do_not_keep_out_the_widest` and `clients_whose_wide_payments_do_not_fit_take_turns`
- **Cost:** A node may hold one wide payment beyond its room, which counts as up to 4.3 MiB.

## How it showed

It was known from the review of [the fix for wide sweeps](wide-sweeps-fill-memory.md), and 1.0.0 did not have it. In the test, nine tokens keep ordinary payments parked, and a tenth's payment of 2,048 inputs is refused.

## The cause

A client may hold four times what is free, so each leaves a fifth of what it found. That is always enough for an ordinary payment. Since wide ones count their claims, it is not enough for those.

## The fix

One wide payment at a time may [overdraw the room](../../crates/server/admission/src/queues/overdraft.rs), if its client holds next to nothing else. It does not count against the others, and clients that need this take turns.

We did not build a separate account for claims, since a few tokens' parked wide payments could fill that too.
