# After all clocks were ahead, payments expire at once

- **Outcome:** Shown impossible.
- **Test:** `payments_are_accepted_once_all_the_clocks_are_right_again`, which is expected to fail.
- **Cost:** None.
- **Still open:** If most of the cluster's clocks are ahead for more than half a minute, a shard that hears no right clock follows them. Payments with the default lifetime then expire at once, until true time has caught up. The answer `expired` stays true.

## How it showed

With every clock of a shard an hour ahead for 40 s, its ledger time gains six minutes.

## The cause

A cluster whose machines were all suspended for an hour sees just what one sees whose clocks all jump by an hour: the wall clocks move, and the monotonic ones do not.
The first must catch up, or its payments would expire late for ever. So the second follows too. Since `expired` is final, time cannot then go back.
A lower speed limit would move the half minute, and lengthen the lag after every outage in proportion. It would not remove the case.

[While one voter's clock is right](../fixed-bugs/two-clocks-ahead.md), the two can be told apart.

## Review

An independent reviewer agrees for clocks that stay ahead for long enough, or across a restart. The half minute is a choice, though. A leader that sees the jump happen could wait some minutes before
it follows, which would pass this test and cost nothing after an ordinary outage. That has not been tried.
