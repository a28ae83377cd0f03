# A shard that is hours behind, with a silent voter and a slow clock, refused every payment

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_shard_that_is_days_behind_accepts_payments_with_a_voter_down_and_a_clock_as_slow`, in the simulator.
- **Cost:** The directory's updates are up to nine bytes longer (wire version 20).

It [remains where no other node can say which clock is right](../fixed-bugs/two-clocks-after-outage.md).

## How it showed

Ledger time and one clock were three hours back, one clock was right, and the third node was down. All of 50 payments were told `expiry_too_far`.

## The cause

The shard sees just what it would if its ledger time and the first clock were right, and the second were three hours fast. So it believed the second only for an hour.
We first took this to have no fix. An independent reviewer pointed out that in a larger cluster the other nodes' clocks show which is right.

## The fix

The directory also sends a time that more than half of the running nodes' clocks have reached, and a leader believes the later of its two clocks for an hour past that.
This only admits expiries. It does not move ledger time, and it admits nothing that the later voter's own clock would refuse.

The median that the directory already sent would not do. In a tie it is the later clock, so with two nodes up, one fast clock would have been believed without limit.

A running shard [no longer drifts into this state](slow-clock-stops-time.md).

## Review

An independent reviewer saw the test fail without the fix, and checked that the new time only widens the limit on expiries, and never beyond the later voter's clock. A node keeps the directory's last word for as long as the directory is silent.
That matters only if most clocks were fast at the time and a voter's still is. The old test is unchanged but for the name of its bug.
