# Racing appends can make a page of a locker that no client reads

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/racing-appends-make-a-huge-page.py), which is expected to fail.
- **Still open:** Racing appends can make a page of a locker that no client reads. That harms only the locker's own token.

An independent tester (a model) showed it on real processes.

**Cause.** `page_after` in `crates/server/archive/src/locker_log.rs` does not count rival bids.

**A possible fix, not tried.** Count them.
