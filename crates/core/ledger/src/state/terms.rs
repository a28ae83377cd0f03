//! Whether a payment's [terms](tollgate_payment::Terms) hold: its time has come, and its issuer is the ledger's.
//!
//! Invariants:
//! 1. Terms that do not hold get a retry, and never a rejection. They may hold later, or in another copy of the payment, and a
//!    deposed leader may be wrong about them. The payment's expiry ends the doubt.
//! 2. A shard's tenure never goes back, and a split's new shard inherits it.
//! 3. A mint or a redemption is accepted only from the tenure's issuer, with a timestamp above the tenure's start.

use tollgate_payment::{Payment, RetryReason};

use super::ShardState;
use crate::{ShardReply, Tenure};

impl<H> ShardState<H> {
    pub(super) fn set_tenure(&mut self, tenure: Tenure) -> ShardReply {
        let step = |it: Tenure| (it.number, it.since.is_some());
        if step(tenure) > step(self.totals.tenure) {
            self.totals.tenure = tenure;
        }
        ShardReply::Watermark { up_to: self.range.last, watermark: self.watermark() }
    }

    #[inline]
    pub(super) fn check_terms(&self, payment: &Payment<&[u8]>) -> Result<(), ShardReply> {
        let (terms, Tenure { issuer, since, .. }) = (payment.terms(), &self.totals.tenure);
        let reason = match since {
            _ if self.ledger_time().seconds() < terms.not_before.into() => RetryReason::TooEarly,
            _ if !payment.needs_issuer() => return Ok(()),
            _ if terms.issuer != *issuer || !payment.first_asset().is_founding() => RetryReason::NotIssuer,
            Some(since) if self.watermark() >= *since => return Ok(()),
            _ => RetryReason::TooEarly,
        };
        Err(ShardReply::Busy(reason))
    }
}
