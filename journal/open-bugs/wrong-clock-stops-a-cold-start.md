# With S3, one witness whose clock is 15 minutes off keeps the whole cluster from starting

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/wrong-clock-stops-a-cold-start.py), which is expected to fail.
- **Still open:** With S3, one witness whose clock is 15 minutes off keeps the whole cluster from starting. No alarm names the clock.

An independent tester (a model) showed it on real processes.

**Cause.** S3 refuses a request that is signed that far off, and `connect` in `crates/server/archive/src/s3.rs` does not correct the time. The tester showed it with MinIO, and the script has a bucket that refuses likewise.

**A possible fix, not tried.** Sign with the time of the store's refusal, and watch the witnesses' clocks.
