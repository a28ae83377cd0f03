# After all clocks were ahead, payments expire at once

- **Outcome:** Partly fixed. What remains is shown impossible.
- **Test:** `payments_are_accepted_once_all_the_clocks_are_right_again`, which is expected to fail. `clocks_that_are_all_seen_to_jump_ahead_are_not_followed_for_minutes` guards the part that is fixed.
- **Cost:** After all machines were suspended, ledger time begins to catch up ten minutes later.
- **Still open:** If all but one of the clocks of a shard's voters and witnesses are ahead for over ten minutes, or across a restart, the shard follows them. Payments with the default lifetime then expire at once, until true time has caught up. The answer `expired` stays true.

## How it showed

With every clock of a shard an hour ahead for 40 s, its ledger time gains six minutes.

## The cause

A cluster whose machines were all suspended for an hour sees just what one sees whose clocks all jump by an hour: the wall clocks move, and the monotonic ones do not.
The first must catch up, or its payments would expire late for ever. So the second follows too. Since `expired` is final, time cannot then go back.
A lower speed limit would move the half minute, and lengthen the lag after every outage in proportion. It would not remove the case.

[While one voter's clock is right](../fixed-bugs/two-clocks-ahead.md), the two can be told apart.

## Review

An independent reviewer agrees for clocks that stay ahead for long enough, or across a restart. The half minute is a choice, though. A leader that sees the jump happen could wait some minutes before
it follows, which would pass this test and cost nothing after an ordinary outage. [That is now the rule.](../decisions/witnesses-as-clocks.md) It lies in the lane, which the old test bypasses, so that test now shows a leader that did not see the jump.

## The boundary

That test cannot pass beside `after_a_week_off_time_catches_up_at_ten_times_real_speed_and_refuses_nothing`. Both give a leader the same input, which is that all clocks are far ahead of ledger time, and only the size of the gap differs.
One requires ten times real speed, and the other at most 8.75. Any speed above one fails the same test with a longer fault, and a speed of one would never catch up after an outage.
