# A node that catches up while it is needed can pass its memory limit

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/catching-up-passes-the-memory-limit.py), which is expected to fail.
- **Still open:** A node that catches up while it is needed can pass its memory limit. It took 733 of 512 MiB.

An independent tester (a model) showed it on real processes.

**Cause.** `Backlog` keeps all that a needed follower missed in memory. Its bound, `max_replay_bytes`, grows with the cores and ignores `memory_limit`.

**A possible fix, not tried.** Bound it by the free memory, or keep only indexes.
