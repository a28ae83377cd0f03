# Two clocks alone could not show that a shard is hours behind

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_shard_that_is_days_behind_accepts_payments_with_a_voter_down_and_a_clock_as_slow` in the simulator, on three nodes and on six.
- **Cost:** Eight bytes in each reply of a witness.

## The cause

With one voter missing and one clock as slow as ledger time, the shard saw just what it would if the other clock were three hours fast. It answered `expiry_too_far`, since admitting
such expiries [once used up the nodes' files](../decisions/scattered-expiries.md). We had called this impossible to fix in a cluster of three.

## The fix

[The witnesses' clocks count too.](../decisions/witnesses-as-clocks.md)

## Changed tests

The test that was expected to fail gave a bare leader only its voters' readings, from which no rule can tell. It is gone, and the simulator now plays the same fault on a cluster of three.
