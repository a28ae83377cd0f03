# One payment from a shard that is ahead makes its home refuse others

- **Outcome:** Tried and failed.
- **Test:** `a_parent_from_a_shard_that_is_ahead_holds_up_no_other_payment`, which is expected to fail.
- **Cost:** None.
- **Still open:** If wrong clocks have taken a shard over five minutes ahead, a long-lived payment of one of its coins carries that lead to its home's watermark. That home then answers `expiring` to payments with the default lifetime, until true time has caught up. No answer is false.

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

A shard now [gets five minutes ahead](../decisions/witnesses-as-clocks.md) only if five of its six clocks are wrong, for ten minutes or across a restart. Shards that share a trio then run ahead only if their own voters are wrong too.
Once one has, the lead spreads as before. The choice is between this and freezing that shard's coins, and more clocks do not change it.
