# A feed follower whose token has ended never logs `follower_behind`

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/dead-follower-raises-no-alarm.py), which is expected to fail.
- **Still open:** A feed follower whose token has ended never logs `follower_behind`. It exits at each start, and stores nothing.

An independent tester (a model) showed it on real processes.

**Cause.** `Following::run` in `crates/tools/restore/src/follower/mod.rs` returns at a refusal, before the alarm's first review.

**A possible fix, not tried.** Log the alarm before any exit with an error.
