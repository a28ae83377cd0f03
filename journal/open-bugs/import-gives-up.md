# With `max_lifetime_s` below 300, `import` can give up after two minutes

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/import-gives-up.py), which is expected to fail.
- **Still open:** With `max_lifetime_s` below 300, `import` can give up after two minutes. It says that the shard cannot be asked.

An independent tester (a model) showed it on real processes.

**Cause.** `take_turn` in `crates/tools/bulk/src/once.rs` reserves a key too far ahead.

**A possible fix, not tried.** Wait for the turn, and say why.
