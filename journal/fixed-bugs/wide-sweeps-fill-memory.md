# A burst of wide sweeps took a node past its memory limit

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `wide_sweeps_are_admitted_by_their_claims_and_leave_room_for_others`
- **Cost:** A node with four cores works on at most 15 payments of 2,048 inputs at once, and tells the rest `overloaded`. Payments of up to eight inputs count as before.

## How it showed

An independent tester of the core (a model) sent a thousand payments of 2,048 inputs at once, with no fault. Nodes reached 973 MiB of a limit of 512, and over 80% of another token's purchases were refused.

## The cause

Admission counted a payment by its bytes, 74 for an input. But each input becomes a call, a queued write and a claim on every replica. One signature covers them all, so its check did not slow them down either.

## The fix

Each input beyond the eighth counts 2 KiB more, in the node's room and in the fair queue. A wide payment must leave some room for ordinary ones, and half of all unless it is its client's first.

At first it had to leave as much as it took. An independent tester of the fix (a model) then had three tokens' parked payments keep out a fourth's wider ones.

On crowded cores, the first tester's script took a node to 941 MiB without the fix, and to 291 with it.
