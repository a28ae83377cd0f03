# A bit that flips in a validator's memory can get a valid payment a final rejection

- **Outcome:** Narrowed. A validator rejects no payment whose own copy has changed.
- **Test:** None yet.
- **Still open:** A bit that flips in a validator's memory can get a valid payment a final rejection. No coin is spent twice.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** `crates/core/ledger/src/requests.rs` gives only Commits a checksum. A Claim has none, and neither has a payment before the signature thread.

**What was done.** A validator verifies the payment's checksum before any rejection, and answers `overloaded` if it fails. `a_payment_is_rejected_only_if_it_is_as_it_was_read` shows that. What is left is a flip in a Claim once it is made, or before the signature thread.

**Possible fixes, not tried.** Add a checksum to Claims, which costs every payment and needs a new format. Or ask again before a rejection, which costs every loser a round trip.
