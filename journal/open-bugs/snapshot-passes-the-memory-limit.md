# A snapshot of a large shard can take a node past its memory limit

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/snapshot-passes-the-memory-limit.py), which is expected to fail.
- **Still open:** A snapshot of a large shard can take a node past its memory limit. A client decides how large a shard gets.

An independent tester (a model) showed it on real processes.

**Cause.** `take_offer` checks only the disk, and `Fetcher` loads the new state beside the old.

**A possible fix, not tried.** Write a snapshot to disk, and load it once the old state is dropped.
