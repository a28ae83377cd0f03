# A reader of the feed that falls into the archive on a busy shard never catches up

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/reader-never-catches-up.py), which is expected to fail.
- **Still open:** A reader of the feed that falls into the archive on a busy shard never catches up. With a store that takes 100 ms, it gets 5.5 MB a second from each shard.

An independent tester (a model) showed it on real processes.

**Cause.** `read_archive` in `crates/server/archiver/src/feed/stream.rs` reads 512 KiB at a time, and does not read ahead.

**A possible fix, not tried.** Read several ranges at once.
