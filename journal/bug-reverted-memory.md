# A machine that is reverted with its memory votes as if it had forgotten nothing

- **Outcome:** Not reached.
- **Test:** `a_machine_that_is_reverted_with_its_memory_is_noticed_by_a_peer_that_knows_better`, which is expected to fail.
- **Cost:** None.
- **Still open:** A snapshot of a running machine that is resumed does not rejoin. With a partner that has missed some payments it can form a majority that lacks them, and coins can be spent twice.

## The cause

Rejoining and the [marks](bug-old-majority.md) are checked only when a process starts, and this one has not started again. The fix that is proposed for [a vouched clone](bug-vouched-twin.md) would cover it too.

[Holding answers](held-answers.md) has a model of a fix for the double spend, which has not been built.
