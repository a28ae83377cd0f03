# After all clocks were ahead, payments expire at once

- **Outcome:** Partly fixed. What remains is shown impossible.
- **Test:** `payments_are_accepted_once_all_the_clocks_are_right_again`, which is expected to fail. `clocks_that_are_all_seen_to_jump_ahead_are_not_followed_for_minutes` and `clocks_that_are_all_ahead_after_a_restart_are_followed_only_after_minutes` guard the parts that are fixed.
- **Cost:** After all machines were suspended, ledger time begins to catch up ten minutes later. After an outage of over ten minutes, it begins a tenth of the outage later, or ten minutes at most.
- **Still open:** If all but one of the clocks of a shard's voters and witnesses are ahead for over ten minutes, the shard follows them. After a restart it waits only for a tenth of their lead, and follows a lead of under ten minutes at once. Payments with the default lifetime then expire at once, until true time has caught up. The answer `expired` stays true.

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

## Across a restart

An independent checker (a model) set every clock an hour ahead, restarted everything, and corrected the clocks 42 s later. 27,566 answers of `expired` were then early.
A node that has just started now doubts a long gap too, while `ledger_time_wrong` is raised. In the same schedule, `clock-all-ahead`, no payment expires. In the new test, ledger time was 2,141 s ahead after four minutes, and is now within 15 s.
The schedule still has 96 statuses refused in the moment of the step itself, since a jump of the wall clock ends each node's lease for tokens.

Doubting every gap of over a minute failed `a_shard_catches_up_past_one_clock_that_stood_still_in_an_outage`, whose outage is five minutes. Waiting for an operator's word was not built. After each long outage, payments would expire late until somebody gave it.

## The boundary

That test cannot pass beside `after_a_week_off_time_catches_up_at_ten_times_real_speed_and_refuses_nothing`. Both give a leader the same input, which is that all clocks are far ahead of ledger time, and only the size of the gap differs.
One requires ten times real speed, and the other at most 8.75. Any speed above one fails the same test with a longer fault, and a speed of one would never catch up after an outage.
