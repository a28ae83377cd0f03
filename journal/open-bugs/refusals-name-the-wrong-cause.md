# Some refusals name the wrong cause

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/refusals-name-the-wrong-cause.py), which is expected to fail.
- **Still open:** Some refusals name the wrong cause. A second copy of a waiting payment says `overloaded`, and a deposed leader may say `frozen` or `not_issuer`. None is final.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** `crates/core/lane/src/copies.rs` does not pass on the first copy's reason. A leader judges freezes and issuers by its own state, without asking a majority.

**A possible fix, not tried.** Give each its own reason.
