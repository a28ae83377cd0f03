# An annex from an earlier outage stops a shard for the whole catch-up

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/old-annex-stops-a-shard.py), which is expected to fail.
- **Still open:** An annex from an earlier outage stops a shard for the whole catch-up. That needs the leader to die meanwhile. It lasted 148 s at 8 Mbit/s.

An independent tester (a model) showed it on real processes.

**Cause.** `store_in_annex` gives up an old annex only once a majority's logs have passed it, which a new leader does not know.

**A possible fix, not tried.** Put that index into the log, or let a replica begin a second annex.
