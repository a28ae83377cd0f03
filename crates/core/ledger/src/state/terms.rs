//! Whether a payment's [terms](tollgate_payment::Terms) hold: its time has come, its issuer is the asset's, and
//! [freezes](super::freezes) allow it.
//!
//! Invariants:
//! 1. Terms that do not hold get a retry, and never a rejection. They may hold later, or in another copy of the payment, and a
//!    deposed leader may be wrong about them. The payment's expiry ends the doubt.
//! 2. A shard's tenure of an asset never goes back, and a split's new shard inherits it.
//! 3. A mint, a redemption or a seizure is accepted only from whom its asset's tenure names for that, with a timestamp above the tenure's start.

use tollgate_payment::{Payment, PaymentKind, RetryReason};

use super::ShardState;
use crate::{ShardReply, Tenure};

impl<H> ShardState<H> {
    pub(super) fn set_tenure(&mut self, tenure: Tenure) -> ShardReply {
        let known = match tenure.asset.is_founding() {
            true => &mut self.totals.tenure,
            false => self.tenures.entry(tenure.asset).or_insert(tenure),
        };
        let step = |it: Tenure| (it.number, it.since.is_some());
        if step(tenure) > step(*known) {
            *known = tenure;
        }
        ShardReply::Watermark { up_to: self.range.last, watermark: self.watermark() }
    }

    pub(super) fn freeze_progress(&self) -> ShardReply {
        let progress = self.freezes.as_ref().map(|it| it.progress()).unwrap_or_default();
        ShardReply::Freezes { up_to: self.range.last, watermark: self.watermark(), progress }
    }

    #[inline]
    pub(super) fn check_terms(&self, payment: &Payment<&[u8]>) -> Result<(), ShardReply> {
        let terms = payment.terms();
        if self.ledger_time().seconds() < terms.not_before.into() {
            return Err(ShardReply::Busy(RetryReason::TooEarly));
        }
        if payment.needs_issuer() {
            self.check_issuer(payment).map_err(ShardReply::Busy)?;
        }
        match &self.freezes {
            Some(freezes) => freezes.check(payment).map_err(ShardReply::Busy),
            None if payment.kind() == PaymentKind::Seize => Err(ShardReply::Busy(RetryReason::NotFrozen)),
            None => Ok(()),
        }
    }

    fn check_issuer(&self, payment: &Payment<&[u8]>) -> Result<(), RetryReason> {
        let asset = payment.first_asset();
        let tenure = if asset.is_founding() { Some(&self.totals.tenure) } else { self.tenures.get(&asset) };
        match tenure.filter(|it| it.signer(payment.kind()) == Some(payment.terms().issuer)) {
            None => Err(RetryReason::NotIssuer),
            Some(Tenure { since: Some(since), .. }) if self.watermark() >= *since => Ok(()),
            Some(_) => Err(RetryReason::TooEarly),
        }
    }
}
