# Late answers make a replica say that it is current

- **Outcome:** Not reached.
- **Test:** `late_answers_do_not_make_a_replica_current`, which is expected to fail.
- **Cost:** None.
- **Still open:** A process that is paused while its last answers are under way can log `this replica is current` after another process of its node has stored more. A vouch that relies on that line is then false.

## The cause

The answers must arrive within one tick, but a paused process counts no ticks, and the answers do not say which tick's request they belong to.

## What has changed

[Marks](bug-old-majority.md) refuse the vouch once the other process has written one. They also cover two ways in which a peer failed to tell an old disk of a start that it had forgotten:
`a_peer_tells_of_a_forgotten_start_though_its_first_answer_was_lost` and `a_peer_tells_of_a_forgotten_start_that_skipped_rejoining` now pass for that reason alone. Within [the last second](bug-last-second.md), those two ways are still open.

[Holding answers](held-answers.md) has a model of a fix for the double spend, which has not been built.
