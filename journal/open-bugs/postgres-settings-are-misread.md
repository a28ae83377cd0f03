# The index refuses `sslmode=verify-full`, and takes `host=… password=…` for the name of an SQLite file

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/postgres-settings-are-misread.py), which is expected to fail.
- **Still open:** The index refuses `sslmode=verify-full`, and takes `host=… password=…` for the name of an SQLite file. Give it a URL with `sslmode=require`.

An independent tester (a model) showed it on real processes.

**Cause.** `Servers::new` in `crates/tools/index-store/src/sql/servers.rs` knows three modes, and `Pool::new` takes anything without `://` for a file.

**A possible fix, not tried.** Read the usual modes, and refuse such a name.
