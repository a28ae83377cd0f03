# A leader without the archive keeps choosing a successor whose disk hangs

- **Outcome:** Not reached.
- **Test:** `a_leader_without_the_archive_passes_over_a_voter_whose_disk_hangs`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a shard's leader cannot reach the archive while a follower's disk hangs, the shard may answer nothing until one of them recovers, although its third voter could lead. No answer is false.

## The cause

The [handover](bug-leader-without-archive.md) goes to the first voter that reaches every store and lags by at most 64 entries. One with a hung disk passes both checks, and never gets the whole log, so each transfer times out.

## A fix to try

Choose the voter that has stored the most, or take turns.
