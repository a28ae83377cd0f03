# Release 1.2.0 broke some programs of 1.1.0

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Release 1.2.0 broke some programs of 1.1.0. [The changelog](../../CHANGELOG.md) has the steps.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** It removed `--cover` and `GetCover`, changed types in Go and Rust, and gave refunds and cursors new needs. Its index cannot go back.

**A possible fix, not tried.** A released change cannot be taken back, so later releases must keep what the manual describes.
