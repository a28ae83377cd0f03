# A bit that flips in a validator's memory can get a valid payment a final rejection

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** A bit that flips in a validator's memory can get a valid payment a final rejection. No coin is spent twice.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** `crates/core/ledger/src/requests.rs` gives only Commits a checksum. A Claim has none, and neither has a payment before the signature thread.

**A possible fix, not tried.** Add a checksum to Claims.
