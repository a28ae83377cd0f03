# On slow disks, look-ups of acked payments get `no_majority` though nothing has failed

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/slow-disks-end-the-lease.py), which is expected to fail.
- **Still open:** On slow disks, look-ups of acked payments get `no_majority` though nothing has failed. Read-backs are refused if syncs take 400 ms, and statuses too at a second.

An independent tester (a model) showed it on real processes.

**Cause.** In `crates/server/node/src/lease.rs`, a read-back has 2 s for two renewals, and the oldest waiter's timeout cancels the one under way. The lease lasts 5 s from the question, so slow reads let it lapse.

**A possible fix, not tried.** Renew in a task of its own, and let a request wait while any shard answers.
