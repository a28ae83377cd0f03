# `move-archive` refuses if a note's ledger ID is damaged in both stores

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/move-refuses-a-damaged-note.py), which is expected to fail.
- **Still open:** `move-archive` refuses if a note's ledger ID is damaged in both stores. It says that the archive is another ledger's.

An independent tester (a model) showed it on real processes.

**Cause.** `decode_json` in `crates/server/archive/src/archive.rs` has no checksum over the ID.

**A possible fix, not tried.** Call it damage if `archive.json` is right.
