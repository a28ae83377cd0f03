# A vouch for a clone forks the shard when the first process wakes

- **Outcome:** Not reached.
- **Test:** `a_vouch_for_a_clone_does_not_fork_the_shard`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a hung node's clone is vouched for while a partner is cut off, and the first process then wakes and reaches that partner, both halves serve, and coins can be spent twice.

## The cause

The clone of A serves with B, and C never hears of it. The first A wakes and serves with C. Nobody on that side has restarted, so nobody reads the [marks](bug-old-majority.md). That side stops only when one of its uploads finds the other's segment.

## A fix to try

A leader that lacks a voter writes its own mark, and then reads every member's, before it answers. It stops if any mark is not in its log. Of two such leaders, at least one sees the other. That needs a file for each start, and a hash of the log in each mark. [A model](held-answers.md) shows that this is not enough, and what else is needed. None of it has been built.
