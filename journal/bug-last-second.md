# Disks that go back by less than a second can still spend a coin twice

- **Outcome:** Not reached.
- **Test:** `disks_that_go_back_by_less_than_a_second_are_noticed`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a majority of a shard's disks go back to a moment that is later than their last marks, which are about a second old, the payments that only they had acked since then are lost unnoticed. [An outage of the archive](bug-old-disks-in-an-outage.md) widens that window.

## The cause

A payment is acked before any [mark](bug-old-majority.md) covers it. If its only holders then forget it, nobody knows that it existed.

## A fix to try

Hold the answer, and not the commit: a leader gives a final answer only once every voter has the entry, or a mark that covers it is in the archive. That only delays answers, so a stale archive cannot make one wrong. Its price is that a shard which lacks a voter
needs the archive for every batch. [A model](held-answers.md) shows that it closes this case. It has not been built.
