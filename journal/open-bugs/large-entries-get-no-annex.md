# A replica that is behind by few but large entries gets no annex

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/large-entries-get-no-annex.py), which is expected to fail.
- **Still open:** A replica that is behind by few but large entries gets no annex. If it is needed, its shard waits for up to 32 MiB to arrive.

An independent tester (a model) showed it on real processes.

**Cause.** `AnnexFeeds::poll` in `crates/core/multiraft/src/replica/annex_feeds.rs` counts entries, and not bytes.

**A possible fix, not tried.** Measure the gap in bytes.
