# After a restore as root, nodes that run as `tollgate` cannot archive

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/restored-archive-is-not-writable.py), which is expected to fail.
- **Still open:** After a restore as root, nodes that run as `tollgate` cannot archive. If the stores are directories, repeat `chgrp` and `chmod` after `restore found`.

An independent tester (a model) showed it on real processes.

**Cause.** `Store` in `crates/server/archive/src/store.rs` makes folders with the caller's owner, group and umask.

**A possible fix, not tried.** Give each new folder and file the group and mode of the store's root.
