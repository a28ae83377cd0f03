# A clock that no other node can outvote keeps a shard from catching up

- **Outcome:** Tried and failed.
- **Test:** `a_shard_with_only_its_three_clocks_catches_up_past_one_that_stood_still`, which is expected to fail.
- **Cost:** None.
- **Still open:** After an outage of over a minute, one voter whose clock is within 30 s of the time at which the shard stopped keeps ledger time behind until that clock is set, so payments expire late. This happens only in a cluster of three nodes, if that voter is alone in its zone, or while some node or the directory is down. No answer is false.

## The cause

A new leader finds one clock at ledger time, and two an hour ahead. Either the shard was off for an hour and one clock stood still, or it was off for a moment and [two clocks jumped](../fixed-bugs/two-clocks-ahead.md).
This test and `two_clocks_that_jump_ahead_are_not_followed_while_the_third_stays` give the leader the same readings, and ask for opposite results.

We keep the rule that causes this, since the old bug was worse. A ledger time that lags refuses nothing, and catches up once the clock is set. One that has run ahead expires payments early, and cannot be taken back.

## Attempts that failed

[Asking the other nodes' clocks](../fixed-bugs/one-clock-holds-time-back.md) cured it only where they can tell. A node could also remember that it saw two clocks jump, but it would forget that at a restart, and then follow them. We did not build that.
