//! The leader's two parts in an offered ticket: granting its Claims to the home, and taking up its Commit there.
//!
//! The home's answer normally tells a validator all that it needs. So the reply to a quiet Claim is **withheld**, and dropped when the
//! claim is settled. It is sent if that takes long, if another ticket wants the coin, or if a grant may have missed its home. No rule of safety depends on this,
//! since any reply may be late or lost.

use std::collections::BTreeSet;

use tollgate_multiraft::disk::History;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_probe::reached;
use tollgate_topology::timeouts::QUIET_FOR;
use tollgate_topology::{ClientId, NodeId, Now, Timestamp};

use super::arrivals::{Completion, Source};
use super::queue::Sender;
use super::{Proposer, Replies, ReplyTo};
use crate::step::ClaimStep;
use crate::{Grant, Granted, NoOffer, Read, Requester, Requests, ShardReply, ShardState, Ticket};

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
    pub from: Requester,
    pub call: u64,
    pub arrived: Now,
}

/// The reply to a quiet Claim.
pub(super) struct Withheld {
    caller: ReplyTo,
    watermark: Timestamp,
    due: Now,
    /// The prefix of the payment's ID.
    home: u32,
}

/// The lanes that have sent grants here since the tick before last, with many repeats. A leader that steps down takes their grants
/// with it, and must tell them.
#[derive(Default)]
pub(crate) struct Granters {
    earlier: Vec<Requester>,
    latest: Vec<Requester>,
}

impl Granters {
    #[inline]
    pub fn note(&mut self, from: Requester) {
        if self.latest.last() != Some(&from) {
            self.latest.push(from);
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.earlier.iter().chain(&self.latest).map(|it| it.node)
    }

    pub fn tick(&mut self) {
        let next = Vec::with_capacity(self.latest.len());
        self.earlier = std::mem::replace(&mut self.latest, next);
    }

    /// Ends the replies to each with an `Elsewhere` that belongs to no call, which a route will follow.
    pub fn redirect(self, replies: &mut Replies) {
        for granter in BTreeSet::from_iter(self.earlier.into_iter().chain(self.latest)) {
            ReplyTo(Some((granter, 0))).reply(replies, ShardReply::Elsewhere);
        }
    }
}

impl Withheld {
    fn send(self, replies: &mut Replies) {
        self.caller.reply(replies, ShardReply::Claimed { watermark: self.watermark });
    }
}

impl Proposer {
    /// Replies to a Claim that has just been granted, now or later. A traced payment's spans end with its replies.
    #[inline]
    pub(super) fn reply_to_claim(
        &mut self,
        now: Now,
        sender: &Sender,
        claim: &ClaimStep,
        watermark: Timestamp,
    ) {
        let reply = Withheld {
            caller: sender.caller,
            watermark,
            due: sender.arrived + QUIET_FOR,
            home: claim.payment.prefix(),
        };
        let is_quiet =
            sender.waiting.is_quiet && now < reply.due && !self.tuning.sampling.includes(&claim.payment);
        match self.busy.withheld(&claim.coin) {
            Some(place @ None) if is_quiet => (*place, self.may_have_withheld) = (Some(reply), true),
            place => {
                let earlier = place.and_then(Option::take);
                earlier.into_iter().chain([reply]).for_each(|it| it.send(&mut self.replies));
            }
        }
    }

    /// Sends the reply that was withheld for the coin's claim, if there is one.
    pub(super) fn reveal(&mut self, coin: &CoinId) {
        if self.may_have_withheld
            && let Some(reply) = self.busy.withheld(coin).and_then(Option::take)
        {
            reached("offers: a grant was told before its time");
            reply.send(&mut self.replies);
        }
    }

    /// Sends the withheld replies that are due by this time.
    pub fn reveal_due(&mut self, time: Now) {
        if !std::mem::take(&mut self.may_have_withheld) {
            return;
        }
        for withheld in self.busy.all_withheld() {
            if let Some(reply) = withheld.take_if(|it| it.due <= time) {
                reached("offers: a grant was told in the end");
                self.late_homes.extend((time < Now::MAX).then_some(reply.home));
                reply.send(&mut self.replies);
            }
            self.may_have_withheld |= withheld.is_some();
        }
    }

    /// Tells the home of an offered Claim that has just been applied. Until then the Claim could still be lost.
    #[inline]
    pub(super) fn grant(&mut self, sender: &Sender, claim: &ClaimStep, watermark: Timestamp) {
        if sender.is_offered {
            let &ClaimStep { payment, ticket, coin, .. } = claim;
            self.grants.push((sender.client, Grant { payment, ticket, coin, watermark }));
        }
    }

    /// Starts to fetch the Offers that these requests name.
    pub fn warm_offers<'a>(&self, batches: impl Iterator<Item = &'a Requests>) {
        self.offers.prefetch(batches.flat_map(Requests::views).filter_map(|request| request.offer()));
    }

    #[inline]
    pub(super) fn take_grant<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        from: Requester,
        client: ClientId,
        grant: Grant,
    ) {
        self.granters.note(from);
        let granted = self.offers.grant(now, client, grant);
        self.take_granted(now, state, granted);
    }

    #[inline]
    pub(super) fn take_granted<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        granted: Option<Granted<Offerer>>,
    ) {
        if let Some(granted) = granted {
            self.offer_stats.granted += 1;
            self.take_source(state, source_of(now, granted));
        }
    }

    pub(super) fn commit_offer<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        (from, call): (Requester, u64),
        (payment, ticket, after): (PaymentId, Ticket, Timestamp),
    ) {
        let caller = ReplyTo(Some((from, call)));
        match self.offers.commit(payment, ticket, after) {
            Ok(None) => {}
            Ok(Some(mut granted)) => {
                self.offer_stats.by_validator += 1;
                (granted.context.from, granted.context.call) = (from, call);
                self.take_source(state, source_of(now, granted));
            }
            // A quiet Offer is forgotten once it is taken up. A copy of its Commit would add to the load that has made it slow.
            Err(NoOffer) => {
                self.screen_arrivals(state);
                if self.accepting.contains(&payment) {
                    return reached("offers: a forgotten Offer was in the log");
                }
                if state.read(&Read::Status(payment)) == ShardReply::Accepted {
                    return caller.reply(&mut self.replies, ShardReply::Accepted);
                }
                reached("offers: an Offer was missing");
                self.offer_stats.missing += 1;
                caller.reply(&mut self.replies, ShardReply::NoOffer);
            }
        }
    }
}

#[inline]
fn source_of(now: Now, Granted { request, after, context }: Granted<Offerer>) -> Source {
    let waited_ms = (now - context.arrived).as_millis().try_into().unwrap_or(u16::MAX);
    let completion = Some(Completion { call: context.call, after, waited_ms });
    Source { requests: request, from: context.from, arrived: now, completion }
}
