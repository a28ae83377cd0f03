# A shard that is hours behind, with a silent voter and a slow clock, refuses every payment

- **Outcome:** Not reached.
- **Test:** `a_shard_that_is_hours_behind_accepts_payments_with_a_voter_silent_and_a_clock_as_slow`, which is expected to fail.
- **Cost:** None.
- **Still open:** A shard that has been off for two hours or more, and comes back with one voter missing and one clock as slow, answers `expiry_too_far` until the voter returns or the clock is set.

## How it showed

Ledger time and one clock were three hours back, one clock was right, and the third node was down. All of 50 payments were told `expiry_too_far`.

## The cause

The shard sees just what it would if its ledger time and the first clock were right, and the second were three hours fast. Following the second would then expire every payment for three hours.
Admitting the later expiries would let one fast clock make nodes keep payments for as long as it is wrong, which [once used up their files](scattered-expiries.md). Any bound on that leaves this case beyond it.
So the shard refuses.

A running shard [no longer drifts into this state](bug-slow-clock-stops-time.md).

## Review

An independent reviewer agrees that no fix is possible in a cluster of three nodes. In a larger one the argument fails, since the other nodes' clocks show which of the two is right, and the directory
already sends their median. It is used only as an upper limit. Using it to admit expiries has not been tried, so the outcome is no longer "Shown impossible".
