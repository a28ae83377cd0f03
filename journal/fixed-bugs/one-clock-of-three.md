# A clock that no other node could outvote kept a shard from catching up

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage` in the simulator, on three nodes and on six.
- **Cost:** Eight bytes in each reply of a witness.

## The cause

A new leader found one clock at ledger time, and two an hour ahead. Either the shard was off for an hour and one clock stood still, or [two clocks jumped](two-clocks-ahead.md).
[Asking the other nodes](one-clock-holds-time-back.md) helped only in larger clusters, and only while all were up.

## The fix

[The witnesses' clocks count too.](../decisions/witnesses-as-clocks.md)

## Changed tests

The test that was expected to fail gave a bare leader only its voters' readings, from which no rule can tell. It is gone, and the simulator now plays the same fault on a cluster of three.
