# While a shard is down, requests with `wait_for=now` outlast their `timeout_s`

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/waits-queue-while-a-shard-is-down.py), which is expected to fail.
- **Still open:** While a shard is down, requests with `wait_for=now` outlast their `timeout_s`. They are held one after another, for 8 s each.

An independent tester (a model) showed it on real processes.

**Cause.** `Clock::present` in `crates/tools/index/src/present.rs` asks under a lock, and shares only a success.

**A possible fix, not tried.** Share the failure, and keep the request's deadline.
