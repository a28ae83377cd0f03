# `import` and `freeze --from-file` refuse some ordinary files with a false cause

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/saved-files-are-refused.py), which is expected to fail.
- **Still open:** `import` and `freeze --from-file` refuse some ordinary files with a false cause. Examples are Windows-1252, quoted addresses, and people's names under `Owner`. None is misread.

An independent tester (a model) showed it on real processes.

**Cause.** `Layout::of_header` in `crates/tools/bulk/src/import/table.rs` always prefers `owner`, and bad bytes are replaced in silence. `freeze` has a reader of its own.

**A possible fix, not tried.** Take the column that holds addresses, name the encoding, and use one reader.
