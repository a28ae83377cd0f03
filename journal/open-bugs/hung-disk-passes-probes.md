# A node whose disk hangs passes both probes for 30 s

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/hung-disk-passes-probes.py), which is expected to fail.
- **Still open:** A node whose disk hangs passes both probes for 30 s. It then exits.

An independent tester (a model) showed it on real processes.

**Cause.** `is_alive` in `crates/server/node/src/catching_up.rs` watches only the lanes.

**A possible fix, not tried.** Add the age of the oldest open sync.
