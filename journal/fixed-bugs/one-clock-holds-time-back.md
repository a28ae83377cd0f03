# After an outage, one wrong clock kept a shard from catching up

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage`. `two_zones_that_start_with_their_clocks_ahead_are_not_followed` guards against the opposite mistake.
- **Cost:** The directory's updates are up to nine bytes longer (wire version 19). If every clock but one is ahead, and one of them is in the right clock's zone, that clock no longer holds ledger time back.

It [remains where no other node can outvote the clock](../fixed-bugs/one-clock-of-three.md).

## How it showed

An independent reviewer found it by reading [the fix for two wrong clocks](two-clocks-ahead.md). In the simulator, six nodes were off for 300 s, and one voter came back with the time at which it had stopped.
A minute later ledger time was still 303 s behind, so payments expired that much too late.

## The cause

A shard does not follow two clocks that are far ahead while the third agrees with its ledger time. Its own three clocks cannot show whether two jumped or one stood still.

## The fix

The directory also sends the second slowest of all nodes' clocks, and a leader takes no voter's clock to be slower than that. So it takes two clocks to hold ledger time back. Ledger time still goes no further than most of its voters' clocks.

The directory sends it only if there are at least four nodes, all are up, and the slowest shares its zone with another. Otherwise the slow clock might be the only right one that two wrong zones have left.
The median cannot break the tie, since two wrong zones of three take it with them.

## Review

An independent reviewer read the rule, and found no fault. The second slowest clock is ahead only if every clock but one is, a late copy of it can only be too early, and both majority limits on ledger time still apply.
