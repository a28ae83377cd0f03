# Two wrong clocks took ledger time ahead, and payments expired at once

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `two_clocks_that_jump_ahead_are_not_followed_while_the_third_stays`, `a_right_clock_that_falls_silent_still_shows_that_the_others_have_jumped`, `a_shard_whose_clocks_are_all_ahead_stays_near_the_median_of_the_cluster`. `after_an_outage_ledger_time_catches_up_past_one_slow_clock` guards against the opposite mistake.
- **Cost:** The directory's updates are nine bytes longer (wire version 19). If a shard is over a minute behind, and a new leader finds ledger time within 30 s of one slow clock, ledger time lags until the clock is set, [unless other nodes outvote that clock](one-clock-holds-time-back.md). That refuses nothing.

## How it showed

Two clocks of nine were a day ahead for 20 s. One shard then ran so far ahead of the others that no expiry suited a payment with coins on both.
In another run two zones were an hour ahead for 40 s, and afterwards every payment with the default lifetime was told `expired`.

## The cause

A shard followed the median of its three voters' clocks, at up to ten times real speed, and its time cannot go back.

## The fix

A jump and an outage look different as long as one clock is right: after an outage every clock is ahead of ledger time, and after a jump the right one is not.
So a leader does not follow a majority that is over a minute ahead while the slowest clock is within 30 s of ledger time. It also goes at most 10 s past the median of all nodes' clocks,
which covers a shard whose third voter is wrong too. That median alone does not help when two zones of three are wrong.

[If no right clock is left](../open-bugs/all-clocks-ahead.md), neither rule helps.

## Attempts that failed

At first only a clock that had been heard in the last 2 s could hold ledger time back, and it had to be within 10 s. On an overloaded machine, half of the shards still ran 312 s ahead.
A moment's silence is enough for that, since a shard that has once passed the right clock no longer agrees with it. A silent voter's clock is now taken to run on, for an hour.

## Review

An independent reviewer read the rules, and found no way for one wrong clock to take ledger time ahead. Two can still do so if the shard's time stops for over 30 s while the directory's median is missing or wrong too,
or at the ledger's founding, before there is a median. The cost above also means that one wrong clock can matter: a machine that resumes with the time at which the shard stopped holds ledger time there.
A restarted leader cannot tell that from two clocks that jumped. The documents said that one wrong clock changes nothing, and now say this.
