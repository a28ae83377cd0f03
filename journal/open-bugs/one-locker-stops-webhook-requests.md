# A token with no rate limit can stop all requests about webhooks

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/one-locker-stops-webhook-requests.py), which is expected to fail.
- **Still open:** A token with no rate limit can stop all requests about webhooks. It need only keep appending to its own locker.

An independent tester (a model) showed it on real processes.

**Cause.** `TURNS` in `crates/server/node/src/lockers.rs` is one queue for all lockers.

**A possible fix, not tried.** Give each locker one or two turns.
