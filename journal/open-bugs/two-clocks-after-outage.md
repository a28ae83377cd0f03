# Two clocks alone cannot show that a shard is hours behind

- **Outcome:** Shown impossible.
- **Test:** `a_shard_that_is_hours_behind_accepts_payments_with_a_voter_silent_and_a_clock_as_slow`, which is expected to fail.
- **Cost:** None.
- **Still open:** A shard that has been off for two hours or more, and comes back with one voter missing and one clock as slow, answers `expiry_too_far` until the voter returns or the clock is set.
  This happens only if the directory is down, or if no more than half of the running nodes have right clocks, as in a cluster of three.

## Why there is no fix

The shard sees just what it would if its ledger time and the slow clock were right, and the other were three hours fast. Following that one would then expire every payment for three hours.
Admitting the later expiries would let one fast clock make nodes keep payments for as long as it is wrong, which [once used up their files](../decisions/scattered-expiries.md). Any bound on that leaves this case beyond it.
So the shard refuses, [unless other nodes break the tie](../fixed-bugs/slow-clock-after-outage.md).

## Review

An independent reviewer agrees that no fix is possible in a cluster of three nodes.
