//! The horizon: the expiry below which a shard has forgotten its payments, and only the archive can answer.
//!
//! Invariants:
//! 1. The horizon never falls, and a split's new shard inherits it.
//! 2. It is at or below the shard's own ledger time, so a payment below it can never again be accepted here.
//! 3. Nothing reads history below it, since replicas free those rows at different moments.
//!
//! The leader that raises it must keep one more: the archive holds and lists every accepted payment of the range below it.
//! So the archive can end a claim whose payment the home has forgotten. That is seldom needed, since the horizon stays
//! at or below every shard's [`ShardState::finished_below`] unless it has waited long for that.

use tollgate_multiraft::disk::History;
use tollgate_payment::{Expiry, PaymentId};
use tollgate_probe::{Bug, planted, reached};

use super::ShardState;

impl<H: History> ShardState<H> {
    /// Whether the payment's record is at hand. It never waits for the disk, so `false` says nothing.
    pub fn shows_accepted_at_once(&self, payment: &PaymentId) -> bool {
        let is_known = self.range.contains(payment) && !self.is_too_old(payment);
        is_known && matches!(self.history_of(payment).get_at_once(payment, &self.authors), Ok(Some(_)))
    }

    /// The serial of an accepted payment that is not below the horizon.
    pub fn serial_of(&self, payment: &PaymentId) -> Option<u64> {
        let is_known = self.range.contains(payment) && !self.is_too_old(payment);
        is_known.then(|| self.record(payment)).flatten().map(|record| record.serial)
    }
}

impl<H> ShardState<H> {
    pub fn horizon(&self) -> Expiry {
        self.totals.horizon
    }

    /// The lowest expiry that has not passed here.
    pub(crate) fn first_open_expiry(&self) -> Expiry {
        Expiry(self.ledger_time().seconds().try_into().unwrap_or(u32::MAX))
    }

    /// No payment that expires below this holds a claim here or waits in the spool, and none ever will. That stays
    /// true of the range through any split, so a report of it is never out of date.
    pub fn finished_below(&self) -> Expiry {
        let claims = self.claims.iter().map(|(_, claim)| claim.holder.expiry());
        let claims = claims.filter(|_| !planted(Bug::HorizonPassesClaims));
        claims.fold(self.uploaded_below(), Expiry::min)
    }

    fn uploaded_below(&self) -> Expiry {
        let spooled = self.spool.lowest_expiry().filter(|_| !planted(Bug::HorizonPassesSpool));
        spooled.into_iter().fold(self.first_open_expiry(), Expiry::min)
    }

    /// Every payment of the range that expires below this is in the archive, or will never be accepted. A split's new shard
    /// cannot say while some may be in its source's spool.
    pub fn archived_below(&self) -> Option<Expiry> {
        let can_say = self.horizon() >= self.totals.source_is_archived_at || planted(Bug::SealBeforeSource);
        can_say.then(|| self.uploaded_below())
    }

    /// The horizon that will show a new shard that the spool's present payments are archived. Spools are trimmed in order,
    /// and no horizon that waits for this shard passes the last of them before that.
    pub(super) fn horizon_beyond_spool(&self) -> Expiry {
        let own = self.spool.lowest_expiry().map(|_| Expiry(self.totals.last_expiry.0.saturating_add(1)));
        self.totals.source_is_archived_at.max(own.unwrap_or_default())
    }

    pub(super) fn is_too_old(&self, payment: &PaymentId) -> bool {
        payment.expiry() < self.horizon()
    }

    pub(super) fn raise_horizon(&mut self, to: Expiry) {
        assert!(to <= self.first_open_expiry(), "the horizon must not pass the ledger time");
        reached("horizon: raised");
        self.totals.horizon = self.totals.horizon.max(to);
        self.authors.forget_below(self.totals.horizon);
    }
}
