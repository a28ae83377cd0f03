//! The leader's two parts in an offered ticket: granting its Claims to the home, and taking up its Commit there.

use tollgate_multiraft::disk::History;
use tollgate_payment::PaymentId;
use tollgate_probe::reached;
use tollgate_topology::{ClientId, Now, Timestamp};

use super::queue::Sender;
use super::{PendingWrite, Proposer, ReplyTo};
use crate::step::ClaimStep;
use crate::{Grant, NoOffer, Requests, ShardReply, ShardState, Ticket, Waiting, Write};

/// How the Offers to a home became Commits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OfferStats {
    /// By the grants of the inputs' shards, which saves a hop.
    pub granted: u64,
    /// By the validator's word, because a grant was late or lost.
    pub by_validator: u64,
    /// The Offer was missing, so the validator had to send the payment again.
    pub missing: u64,
}

impl std::ops::AddAssign for OfferStats {
    fn add_assign(&mut self, other: Self) {
        self.granted += other.granted;
        self.by_validator += other.by_validator;
        self.missing += other.missing;
    }
}

/// The request that brought an Offer.
pub(super) struct Offerer {
    pub caller: ReplyTo,
    pub client: ClientId,
    pub waiting: Waiting,
    pub arrived: Now,
}

impl Proposer {
    /// Tells the home of an offered Claim that has just been applied. Until then the Claim could still be lost.
    #[inline]
    pub(super) fn grant(&mut self, sender: &Sender, claim: &ClaimStep, watermark: Timestamp) {
        if sender.is_offered {
            let &ClaimStep { payment, ticket, coin, .. } = claim;
            self.grants.push((sender.client, Grant { payment, ticket, coin, watermark }));
        }
    }

    /// Starts to fetch the Offers that these requests name.
    pub fn warm_offers(&self, requests: &Requests) {
        let offers = requests.views().filter_map(|request| request.offer());
        self.offers.prefetch(offers);
    }

    pub(super) fn take_granted<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        granted: Option<(Write, Offerer)>,
    ) {
        if let Some((commit, offerer)) = granted {
            self.offer_stats.granted += 1;
            self.take_write(state, offerer.into_pending(now, commit));
        }
    }

    pub(super) fn commit_offer<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        caller: ReplyTo,
        (payment, ticket, after): (PaymentId, Ticket, Timestamp),
    ) {
        match self.offers.commit(payment, ticket, after) {
            Ok(None) => {}
            Ok(Some((commit, offerer))) => {
                self.offer_stats.by_validator += 1;
                self.take_write(state, Offerer { caller, ..offerer }.into_pending(now, commit));
            }
            Err(NoOffer) => {
                reached("offers: an Offer was missing");
                self.offer_stats.missing += 1;
                caller.reply(&mut self.replies, ShardReply::NoOffer);
            }
        }
    }
}

impl Offerer {
    /// The Commit may wait for a coin or a parent as if it had arrived now, but not beyond the Offer's limit.
    fn into_pending(mut self, now: Now, commit: Write) -> PendingWrite {
        let waited_ms = (now - self.arrived).as_millis().try_into().unwrap_or(u16::MAX);
        self.waiting.limit_ms = self.waiting.limit_ms.saturating_sub(waited_ms);
        PendingWrite::new(self.caller, self.client, self.waiting, now, commit)
    }
}
