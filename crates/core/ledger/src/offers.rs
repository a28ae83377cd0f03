//! The Offers at a home's leader: Commits that wait until every input that they claim has been granted.
//!
//! This table is only a cache. An Offer reserves nothing, and any entry may be dropped without a reply, because the
//! validator asks for its Offer to be committed once it has the grants itself, and sends the whole Commit if the
//! Offer is gone. The one rule that bears on safety is that a Commit leaves here only when each of its claimed inputs
//! has been granted to its own ticket.
//!
//! An Offer stays in the message that brought it. Only one that waits for long is copied, so that it does not keep that message.

use std::time::Duration;

use smallvec::SmallVec;
use tollgate_flow::Holdings;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::timeouts::{OFFER_LIFE, RAFT_TICK};
use tollgate_topology::{ClientId, Now, Timestamp};

use crate::protocol::commit_bytes;
use crate::table::Table;
use crate::{Grant, Op, Requests, Ticket, Write};

/// The most inputs that an offered ticket may claim. Matching grants to inputs takes quadratic time, and a wider
/// payment gains little from one hop.
pub const MAX_OFFERED_CLAIMS: usize = 32;
/// What each entry costs beyond the bytes of its Commit.
const OVERHEAD_BYTES: usize = 384;
/// An Offer keeps its message for at least this long, and at most three times as long.
const SHARED_FOR: Duration = RAFT_TICK;

/// `T` is what the leader needs to screen and answer the Commit.
pub struct Offers<T> {
    attempts: Table<(Ticket, PaymentId), Gathering<T>>,
    /// No entry was made before this.
    earliest: Now,
    /// No Offer that still shares its message came before this.
    earliest_shared: Now,
    bytes: usize,
    max_bytes: usize,
}

/// What has arrived for one ticket.
struct Gathering<T> {
    since: Now,
    client: ClientId,
    /// The coins granted so far. A grant may overtake its Offer, since the two take different routes.
    granted: SmallVec<[CoinId; 4]>,
    watermark: Timestamp,
    is_quiet: bool,
    offer: OfferStage<T>,
}

enum OfferStage<T> {
    Absent,
    Waiting(Offer<T>),
    /// The Commit has left. Unless it is quiet, the entry stays for its `CommitOffer`, so that the validator is not asked to send it again.
    Taken,
}

struct Offer<T> {
    request: Requests,
    claims: u16,
    is_shared: bool,
    size_bytes: u32,
    context: T,
}

/// An Offer that is now an ordinary Commit.
pub struct Granted<T> {
    /// It holds just that Commit, but for its `after`.
    pub request: Requests,
    pub after: Timestamp,
    pub context: T,
}

impl<T> Granted<T> {
    /// This is for models and tests, and is slow.
    pub fn commit(&self) -> Write {
        let Some(Op::Offer(Write::Commit { payment, ticket, claimed, .. })) =
            self.request.iter().next().map(|it| it.op)
        else {
            unreachable!("only a Commit is kept")
        };
        Write::Commit { payment, ticket, claimed, after: self.after }
    }
}

/// The validator asked for an Offer that never arrived here, or has been dropped.
#[derive(Debug)]
pub struct NoOffer;

impl<T> Offers<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            attempts: Table::default(),
            earliest: Now::ZERO,
            earliest_shared: Now::MAX,
            bytes: 0,
            max_bytes,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a `request` that is one offered Commit, or returns it if its grants are here already. A copy changes nothing.
    #[inline]
    pub fn offer(&mut self, now: Now, request: Requests, context: T) -> Option<Granted<T>> {
        let view = request.view_at(0);
        let commit = view.commit().expect("only a Commit can be offered to a home");
        let (claims, client, is_quiet) = (commit.claimed().len(), view.client(), view.waiting().is_quiet);
        assert!((1..=MAX_OFFERED_CLAIMS).contains(&claims), "an Offer claims a few inputs");
        let (key, size_bytes) =
            (key(commit.ticket, commit.payment.id()), commit_bytes(commit.payment.submission()) as u32);
        self.earliest_shared = self.earliest_shared.min(now);
        self.update(now, client, key, |gathering| {
            if matches!(gathering.offer, OfferStage::Absent) {
                let offer = Offer { request, claims: claims as u16, is_shared: true, size_bytes, context };
                (gathering.offer, gathering.is_quiet) = (OfferStage::Waiting(offer), is_quiet);
            }
        })
    }

    /// Fetches the entries of these tickets, and starts to fetch their payments.
    pub(crate) fn prefetch(&self, offers: impl Iterator<Item = (PaymentId, Ticket)>) {
        self.attempts.prefetch_and_visit(offers.map(|(payment, ticket)| key(ticket, payment)), |gathering| {
            if let OfferStage::Waiting(offer) = &gathering.offer {
                offer.request.prefetch();
            }
        });
    }

    /// Returns the Commit if this was the last grant that it needed.
    #[inline]
    pub fn grant(&mut self, now: Now, client: ClientId, grant: Grant) -> Option<Granted<T>> {
        self.update(now, client, key(grant.ticket, grant.payment), |gathering| {
            let is_new = !gathering.granted.contains(&grant.coin) || planted(Bug::AnyCoin);
            if is_new && gathering.granted.len() < MAX_OFFERED_CLAIMS {
                gathering.granted.push(grant.coin);
                gathering.watermark = gathering.watermark.max(grant.watermark);
            }
        })
    }

    /// Takes the validator's word that every claim is granted. Returns the Commit, unless it has left already.
    pub fn commit(
        &mut self,
        payment: PaymentId,
        ticket: Ticket,
        after: Timestamp,
    ) -> Result<Option<Granted<T>>, NoOffer> {
        let mut gathering = self.attempts.remove(&key(ticket, payment)).ok_or(NoOffer)?;
        self.bytes -= gathering.size_bytes();
        if matches!(gathering.offer, OfferStage::Absent) {
            return Err(NoOffer);
        }
        Ok(gathering.take(after))
    }

    /// Drops the entries that have outlived [`OFFER_LIFE`], and copies the Offers that have waited for long.
    pub fn expire(&mut self, now: Now) {
        let [alive_since, shared_since, overdue] =
            [OFFER_LIFE, SHARED_FOR, 2 * SHARED_FOR].map(|age| now.saturating_sub(age));
        if self.earliest < alive_since || self.earliest_shared < overdue {
            let mut earliest = Now::MAX;
            self.retain(|gathering| {
                if gathering.since < alive_since {
                    return false;
                }
                if gathering.since < shared_since
                    && let OfferStage::Waiting(offer @ Offer { is_shared: true, .. }) = &mut gathering.offer
                {
                    (offer.request, offer.is_shared) = (offer.request.detached(), false);
                }
                earliest = earliest.min(gathering.since);
                true
            });
            (self.earliest, self.earliest_shared) = (earliest, earliest.max(shared_since));
        }
        self.attempts.shrink();
    }

    #[inline(always)]
    fn update(
        &mut self,
        now: Now,
        client: ClientId,
        key: (Ticket, PaymentId),
        change: impl FnOnce(&mut Gathering<T>),
    ) -> Option<Granted<T>> {
        let gathering = self.attempts.get_or_insert_with(key, || {
            (self.bytes, self.earliest) = (self.bytes + OVERHEAD_BYTES, self.earliest.min(now));
            let (granted, watermark, offer) = (SmallVec::new(), Timestamp::ZERO, OfferStage::Absent);
            Gathering { since: now, client, granted, watermark, is_quiet: false, offer }
        });
        self.bytes -= gathering.size_bytes();
        change(gathering);
        let watermark = if planted(Bug::IgnoreGrants) { Timestamp::ZERO } else { gathering.watermark };
        let commit = if gathering.is_granted() { gathering.take(watermark) } else { None };
        if commit.is_some() && gathering.is_quiet {
            self.attempts.remove_if(&key, |_| true);
        } else {
            self.bytes += gathering.size_bytes();
        }
        if self.bytes > self.max_bytes {
            self.evict();
        }
        commit
    }

    /// Frees half of the room, by dropping all entries of the clients that use the most.
    fn evict(&mut self) {
        reached("offers: evicted");
        let mut used = Holdings::from_iter(self.attempts.iter().map(|(_, it)| (it.client, it.size_bytes())));
        while used.total() > self.max_bytes / 2 {
            let greediest = used.largest().expect("every byte belongs to a client");
            used.remove(greediest, used.of(greediest));
        }
        self.retain(|gathering| used.of(gathering.client) > 0);
    }

    fn retain(&mut self, mut stays: impl FnMut(&mut Gathering<T>) -> bool) {
        self.attempts.retain(|gathering| {
            let stays = stays(gathering);
            self.bytes -= if stays { 0 } else { gathering.size_bytes() };
            stays
        });
    }
}

fn key(ticket: Ticket, payment: PaymentId) -> (Ticket, PaymentId) {
    (if planted(Bug::AnyTicket) { Ticket::default() } else { ticket }, payment)
}

impl<T> Gathering<T> {
    #[inline]
    fn is_granted(&self) -> bool {
        let OfferStage::Waiting(Offer { request, claims, .. }) = &self.offer else { return false };
        if self.granted.len() < usize::from(*claims) {
            return false;
        }
        let commit = request.view_at(0).commit().expect("it was read when it came");
        let input = |position: u16| commit.payment.inputs_in_place().nth(position.into());
        let is_granted = |position| input(position).is_some_and(|it| self.granted.contains(&it.coin()));
        commit.claimed().all(is_granted) || planted(Bug::AnyCoin)
    }

    #[inline]
    fn take(&mut self, after: Timestamp) -> Option<Granted<T>> {
        match std::mem::replace(&mut self.offer, OfferStage::Taken) {
            OfferStage::Waiting(Offer { request, context, .. }) => Some(Granted { request, after, context }),
            _ => None,
        }
    }

    #[inline]
    fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + if let OfferStage::Waiting(offer) = &self.offer { offer.size_bytes as usize } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PublicKey};

    use super::*;
    use crate::{ShardRequest, Waiting};

    /// An Offer that claims two inputs, and their grants.
    fn offered(time_us: u64, client: ClientId, is_quiet: bool) -> (Requests, [Grant; 2]) {
        let output = |amount| Output::new(PublicKey([1; 32]), Amount::new(amount).unwrap());
        let parent = Draft::mint(0, vec![output(1); 2]).seal().unwrap();
        let payment = Draft::repeatable_transfer(vec![parent.spend(0), parent.spend(1)], vec![output(2)])
            .seal()
            .unwrap();
        let ticket = Ticket { time_us, validator: 1 };
        let grant = |(index, watermark)| Grant {
            payment: payment.id(),
            ticket,
            coin: parent.id().coin(index),
            watermark,
        };
        let grants = [(0, Timestamp(7)), (1, Timestamp(5))].map(grant);
        let op = Op::Offer(Write::Commit { payment, ticket, claimed: vec![0, 1], after: Timestamp::ZERO });
        let waiting = Waiting { is_quiet, ..Waiting::default() };
        (Requests::from_iter([ShardRequest { call: 1, client, waiting, op }]), grants)
    }

    #[test]
    fn grants_that_overtake_their_offer_are_kept_and_the_commit_leaves_once() {
        let (mut offers, now, client) = (Offers::new(1 << 20), Now::ZERO, ClientId(1));
        let (commit, grants) = offered(1, client, false);
        assert!(grants.iter().all(|&grant| offers.grant(now, client, grant).is_none()));
        let taken = offers.offer(now, commit.clone(), ());
        assert!(matches!(taken.unwrap().commit(), Write::Commit { after: Timestamp(7), .. }));
        assert!(offers.offer(now, commit, ()).is_none());
        assert!(matches!(offers.commit(grants[0].payment, grants[0].ticket, Timestamp(7)), Ok(None)));
        assert_eq!(offers.bytes(), 0);
    }

    #[test]
    fn a_quiet_offer_leaves_nothing_behind() {
        let (mut offers, now, client) = (Offers::new(1 << 20), Now::ZERO, ClientId(1));
        let (commit, grants) = offered(1, client, true);
        assert!(offers.offer(now, commit, ()).is_none());
        assert_eq!(grants.map(|grant| offers.grant(now, client, grant).is_some()), [false, true]);
        assert_eq!((offers.bytes(), offers.attempts.len()), (0, 0));
    }

    #[test]
    fn an_offer_that_waits_lets_go_of_its_message() {
        let client = ClientId(1);
        for (ticks, is_shared) in [(1, true), (3, false)] {
            let (mut offers, (commit, [first, second])) = (Offers::new(1 << 20), offered(1, client, true));
            offers.offer(Now::ZERO, commit.clone(), ());
            (1..=ticks).for_each(|tick| offers.expire(tick * RAFT_TICK));
            offers.grant(Now::ZERO, client, first);
            let Granted { request, .. } = offers.grant(Now::ZERO, client, second).unwrap();
            assert_eq!((request.is(&commit), request), (is_shared, commit));
        }
    }

    #[test]
    fn a_flood_of_offers_is_bounded_and_displaces_no_other_client() {
        let (mut offers, now, max_bytes) = (Offers::new(20_000), Now::ZERO, 20_000);
        let (commit, [first, second]) = offered(0, ClientId(1), false);
        offers.offer(now, commit, ());
        for time_us in 1..1000 {
            offers.offer(now, offered(time_us, ClientId(2), false).0, ());
            assert!(offers.bytes() <= max_bytes);
        }
        assert!(offers.grant(now, ClientId(1), first).is_none());
        assert!(offers.grant(now, ClientId(1), second).is_some());
        offers.expire(Now::from_secs(2));
        assert_eq!(offers.bytes(), 0);
    }
}
