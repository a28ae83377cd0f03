# Two wrong clocks took ledger time ahead, and payments expired at once

- **Outcome:** Fixed.
- **Test:** `two_clocks_that_jump_ahead_are_not_followed_while_the_third_stays`, `a_shard_whose_clocks_are_all_ahead_stays_near_the_median_of_the_cluster`. `after_an_outage_ledger_time_catches_up_past_one_slow_clock` guards against the opposite mistake.
- **Cost:** The directory's updates are nine bytes longer (wire version 19). If one clock is slow by over 20 s, and a new leader finds ledger time within 10 s of that clock, ledger time lags until the clock is set. That refuses nothing.

## How it showed

Two clocks of nine were a day ahead for 20 s. One shard then ran so far ahead of the others that no expiry suited a payment with coins on both.
In another run two zones were an hour ahead for 40 s, and afterwards every payment with the default lifetime was told `expired`.

## The cause

A shard followed the median of its three voters' clocks, at up to ten times real speed, and its time cannot go back.

## The fix

A jump and an outage look different as long as one clock is right: after an outage every clock is ahead of ledger time, and after a jump the right one is not.
So a leader does not follow a majority that is over 30 s ahead while the slowest clock agrees with ledger time. It also goes at most 10 s past the median of all nodes' clocks,
which covers a shard whose third voter is silent or wrong too. That median alone does not help when two zones of three are wrong.

[If no right clock is left](bug-all-clocks-ahead.md), neither rule helps.
