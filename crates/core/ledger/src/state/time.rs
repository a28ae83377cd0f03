//! A shard's replicated time: the ledger time, by which payments expire, and the watermark, which orders them.
//!
//! The watermark is a hybrid logical clock. It is the timestamp of the last payment that the shard accepted, or
//! the ledger time if that is later. Each accepted payment gets a timestamp above the home's watermark and above
//! those that its claims were granted at. So a payment is later than all its parents, and the payments at or
//! below the lowest watermark of all shards form a consistent ledger.
//!
//! Invariants:
//! 1. Neither value ever falls, and a split's new shard inherits both.
//! 2. The watermark is at least the ledger time, and at least the timestamp of every payment in the range.
//! 3. Only [`Write::AdvanceTime`](crate::Write::AdvanceTime) moves the ledger time. Were
//!    timestamps to move it, one shard with wrong clocks would expire payments on all the others.
//! 4. No payment's timestamp is past its expiry.

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_multiraft::disk::{History, HistoryRecord};
use tollgate_payment::PaymentId;
use tollgate_probe::{Bug, planted};
use tollgate_topology::Timestamp;

use super::ShardState;
use crate::ShardReply;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardTime {
    ledger_time: Timestamp,
    watermark: Timestamp,
}

impl ShardTime {
    pub fn advance(&mut self, to: Timestamp) {
        self.ledger_time = self.ledger_time.max(to);
        self.watermark = self.watermark.max(to);
    }

    /// The timestamp of the next payment, if its parents on other shards are no later than `after`.
    pub fn next_stamp(&self, after: Timestamp) -> Timestamp {
        Timestamp(self.watermark.max(after).0 + 1)
    }

    /// Draws that timestamp.
    pub fn stamp(&mut self, after: Timestamp) -> Timestamp {
        self.watermark = self.next_stamp(after);
        if planted(Bug::TimestampMovesTime) {
            self.ledger_time = self.watermark;
        }
        self.watermark
    }

    pub fn inherited(self) -> Self {
        if planted(Bug::SplitForgetsTime) { Self::default() } else { self }
    }
}

/// Whether `time` is past the payment's expiry, which is the last second in which it may be accepted.
pub(crate) fn is_past_expiry(time: Timestamp, payment: &PaymentId) -> bool {
    time.seconds() > u64::from(payment.expiry().0)
}

impl<H: History> ShardState<H> {
    /// What the home says of a payment. Only `NotFound` can change.
    pub(super) fn status(&self, payment: &PaymentId) -> ShardReply {
        let Ok(status) = self.status_with(payment, |it| Ok::<_, Infallible>(self.record(it)));
        status
    }

    pub(super) fn status_with<E>(
        &self,
        payment: &PaymentId,
        record: impl FnOnce(&PaymentId) -> Result<Option<HistoryRecord>, E>,
    ) -> Result<ShardReply, E> {
        if self.is_too_old(payment) && !planted(Bug::ReadBelowHorizon) {
            return Ok(ShardReply::TooOld);
        }
        Ok(match (record(payment)?, self.is_past_expiry(payment)) {
            (Some(_), true) if planted(Bug::ExpireAccepted) => ShardReply::Expired,
            (Some(_), _) => ShardReply::Accepted,
            (None, true) => ShardReply::Expired,
            (None, false) => ShardReply::NotFound,
        })
    }
}

impl<H> ShardState<H> {
    pub(super) fn is_past_expiry(&self, payment: &PaymentId) -> bool {
        is_past_expiry(self.ledger_time(), payment)
    }

    /// The time by which this shard judges expiry. It is zero until the shard's first leader has set it.
    pub fn ledger_time(&self) -> Timestamp {
        self.totals.time.ledger_time
    }

    pub(crate) fn accepted_count(&self) -> u64 {
        self.totals.accepted
    }

    /// Neither this shard nor one that later splits from it will accept another payment at or below this.
    pub fn watermark(&self) -> Timestamp {
        self.totals.time.watermark
    }
}
