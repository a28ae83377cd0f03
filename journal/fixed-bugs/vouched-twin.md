# A vouch for a clone forked the shard when the first process woke

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_vouch_for_a_clone_does_not_fork_the_shard`, the two tests `a_leader_that_wakes_beside_its_clone_*`, and `no_two_histories_are_released_whatever_the_moment_of_the_fault`.
- **Cost:** Answers wait for the slowest voter, or for the archive. A shard that lacks a voter stops while a store is down, and one with a new leader while all are. See [the price](../decisions/held-answers.md#the-price).

## The cause

The clone of A served with B, and C never heard of it. The first A woke and served with C. Nobody on that side had restarted, so nobody read the [marks](old-majority.md).

## The fix

A leader that lacks a voter [writes its own mark, and then reads every member's](../decisions/held-answers.md), before it answers. Of two such leaders, at least one sees the other, and stops serving.
It raises `answers_held`. It may have committed entries of its own by then, but nobody has been told of them.
