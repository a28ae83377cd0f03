# One payment from a shard that is ahead made its home refuse others

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_parent_from_a_shard_that_is_ahead_holds_up_no_other_payment` and `a_child_of_such_a_parent_waits_until_one_clock_of_its_home_is_near_enough`.
- **Cost:** The coins of a shard that is over four minutes ahead can be spent only by payments whose home it is, until true time is near or an operator raises `max_lifetime_s`.

## How it showed

A home with right clocks accepted a payment whose parent was half an hour ahead. Its next payment, with a lifetime of five minutes, was told `expiring`.

## The cause

A shard's timestamps ascend, and [none may be past its payment's expiry](../fixed-bugs/timestamp-past-expiry.md). Before that rule, such payments were accepted with late timestamps.
The rule stays, since `import` and the feed's promise rest on it, and the old bug was a wrong answer.

## Attempts that failed

We had a leader refuse a Commit, with a retry, if its parent was above the home's watermark and over four minutes past the home's clocks. That passed this test. But the coins of a shard that is ahead
could then not be spent elsewhere with any lifetime, and a home with slow clocks would refuse the coins of every other shard. Seed 5 of the simulator, whose clocks can be hours apart, failed: 33 clients
still waited 30 s after the last fault. Today a client gets through by choosing a longer lifetime, and with that rule it could not, so we took the rule out.

## With witnesses

A shard now [gets five minutes ahead](../decisions/witnesses-as-clocks.md) only if five of its six clocks are wrong, [for minutes](../open-bugs/all-clocks-ahead.md). Shards that share a trio then run ahead only if their own voters are wrong too.

## The fix

A child is later than its parent, and a shard's timestamps ascend. So either the child waits, or all that follow it at its home do, and then at every home that those reach. We now let the child wait, with the retry `too_early`.

This is the failed attempt, with its two faults mended.

- The leader goes by the **fastest** of its voters' and witnesses' clocks, and not by their median. So a slow home refuses nothing while it hears one right clock. Shards that share a trio never refuse each other while clocks are steady and heard, since neither's time passes the fastest witness by more than 10 s.
- The four minutes grow by whatever `max_lifetime_s` has beyond its default of an hour. Raising that was already the remedy for shards whose times differ, and it lets the lead spread as before.

Without the second, storm 18 and the attack `crowded-crash` left clients waiting. The simulator sets each clock anew at a restart, within two hours, so all six can fall behind another shard.
Its `max_lifetime_s` allows for those two hours, so storms now seldom meet this rule, and the ledger's tests guard it.

The rule is only in the leader's screening, and its answer is a retry, so it bears on no final answer.

## Changed tests

`a_parent_from_a_shard_that_is_ahead_moves_the_watermark_and_not_the_ledger_time` required that a lead of 500 s be taken, which is this bug. Its lead is now 200 s, and its assertions are the same.
