//! The Offers at a home's leader: Commits that wait until every input that they claim has been granted.
//!
//! This table is only a cache. An Offer reserves nothing, and any entry may be dropped without a reply, because the
//! validator asks for its Offer to be committed once it has the grants itself, and sends the whole Commit if the
//! Offer is gone. The one rule that bears on safety is that a Commit leaves here only when each of its claimed inputs
//! has been granted to its own ticket.

use smallvec::SmallVec;
use tollgate_flow::Holdings;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{ClientId, Now, Timestamp};

use crate::table::Table;
use crate::{Grant, Ticket, Write};

/// The most inputs that an offered ticket may claim. Matching grants to inputs takes quadratic time, and a wider
/// payment gains little from one hop.
pub const MAX_OFFERED_CLAIMS: usize = 16;
/// What each entry costs beyond the bytes of its Commit.
const OVERHEAD_BYTES: usize = 384;

/// `T` is what the leader needs to screen and answer the Commit.
pub struct Offers<T> {
    attempts: Table<(Ticket, PaymentId), Gathering<T>>,
    /// No entry was made before this.
    earliest: Now,
    bytes: usize,
    max_bytes: usize,
}

/// What has arrived for one ticket.
struct Gathering<T> {
    since: Now,
    client: ClientId,
    /// The coins granted so far. A grant may overtake its Offer, since the two take different routes.
    granted: SmallVec<[CoinId; 2]>,
    watermark: Timestamp,
    is_quiet: bool,
    offer: OfferStage<T>,
}

enum OfferStage<T> {
    Absent,
    Waiting(Write, T),
    /// The Commit has left. Unless it is quiet, the entry stays for its `CommitOffer`, so that the validator is not asked to send it again.
    Taken,
}

/// The validator asked for an Offer that never arrived here, or has been dropped.
#[derive(Debug)]
pub struct NoOffer;

impl<T> Offers<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self { attempts: Table::default(), earliest: Now::ZERO, bytes: 0, max_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps an offered Commit, or returns it if its grants are here already. A copy changes nothing.
    pub fn offer(
        &mut self,
        now: Now,
        client: ClientId,
        commit: Write,
        is_quiet: bool,
        context: T,
    ) -> Option<(Write, T)> {
        let Write::Commit { payment, ticket, claimed, .. } = &commit else {
            panic!("{commit:?} cannot be offered to a home")
        };
        assert!((1..=MAX_OFFERED_CLAIMS).contains(&claimed.len()), "an Offer claims a few inputs");
        self.update(now, client, key(*ticket, payment.id()), |gathering| {
            if matches!(gathering.offer, OfferStage::Absent) {
                (gathering.offer, gathering.is_quiet) = (OfferStage::Waiting(commit, context), is_quiet);
            }
        })
    }

    pub(crate) fn prefetch(&self, offers: impl Iterator<Item = (PaymentId, Ticket)>) {
        self.attempts.prefetch_all(offers.map(|(payment, ticket)| key(ticket, payment)));
    }

    /// Returns the Commit if this was the last grant that it needed.
    pub fn grant(&mut self, now: Now, client: ClientId, grant: Grant) -> Option<(Write, T)> {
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
    ) -> Result<Option<(Write, T)>, NoOffer> {
        let mut gathering = self.attempts.remove(&key(ticket, payment)).ok_or(NoOffer)?;
        self.bytes -= gathering.size_bytes();
        if matches!(gathering.offer, OfferStage::Absent) {
            return Err(NoOffer);
        }
        Ok(gathering.take(after))
    }

    /// Drops the entries that were made before `since`.
    pub fn expire(&mut self, since: Now) {
        // Nearly all entries are short-lived, so a scan is seldom needed.
        if self.earliest < since {
            self.retain(|gathering| gathering.since >= since);
            self.earliest = self.attempts.iter().map(|(_, it)| it.since).min().unwrap_or(Now::MAX);
        }
        self.attempts.shrink();
    }

    fn update(
        &mut self,
        now: Now,
        client: ClientId,
        key: (Ticket, PaymentId),
        change: impl FnOnce(&mut Gathering<T>),
    ) -> Option<(Write, T)> {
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

    fn retain(&mut self, stays: impl Fn(&Gathering<T>) -> bool) {
        let dropped = self.attempts.split_off(|_, gathering| !stays(gathering));
        self.bytes -= dropped.iter().map(|(_, gathering)| gathering.size_bytes()).sum::<usize>();
    }
}

fn key(ticket: Ticket, payment: PaymentId) -> (Ticket, PaymentId) {
    (if planted(Bug::AnyTicket) { Ticket::default() } else { ticket }, payment)
}

impl<T> Gathering<T> {
    fn is_granted(&self) -> bool {
        let OfferStage::Waiting(Write::Commit { payment, claimed, .. }, _) = &self.offer else {
            return false;
        };
        let is_granted = |&input: &u16| self.granted.contains(&payment.input(input).coin);
        self.granted.len() >= claimed.len() && (claimed.iter().all(is_granted) || planted(Bug::AnyCoin))
    }

    fn take(&mut self, watermark: Timestamp) -> Option<(Write, T)> {
        match std::mem::replace(&mut self.offer, OfferStage::Taken) {
            OfferStage::Waiting(Write::Commit { payment, ticket, claimed, .. }, context) => {
                Some((Write::Commit { payment, ticket, claimed, after: watermark }, context))
            }
            _ => None,
        }
    }

    fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + if let OfferStage::Waiting(commit, _) = &self.offer { commit.size_bytes() } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PublicKey};

    use super::*;

    /// An Offer that claims two inputs, and their grants.
    fn offered(time_us: u64) -> (Write, [Grant; 2]) {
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
        (Write::Commit { payment, ticket, claimed: vec![0, 1], after: Timestamp::ZERO }, grants)
    }

    #[test]
    fn grants_that_overtake_their_offer_are_kept_and_the_commit_leaves_once() {
        let (mut offers, now, client) = (Offers::new(1 << 20), Now::ZERO, ClientId(1));
        let (commit, grants) = offered(1);
        assert!(grants.iter().all(|&grant| offers.grant(now, client, grant).is_none()));
        let taken = offers.offer(now, client, commit.clone(), false, ());
        assert!(matches!(taken, Some((Write::Commit { after: Timestamp(7), .. }, ()))));
        assert!(offers.offer(now, client, commit, false, ()).is_none());
        assert!(matches!(offers.commit(grants[0].payment, grants[0].ticket, Timestamp(7)), Ok(None)));
        assert_eq!(offers.bytes(), 0);
    }

    #[test]
    fn a_quiet_offer_leaves_nothing_behind() {
        let (mut offers, now, client) = (Offers::new(1 << 20), Now::ZERO, ClientId(1));
        let (commit, grants) = offered(1);
        assert!(offers.offer(now, client, commit, true, ()).is_none());
        assert_eq!(grants.map(|grant| offers.grant(now, client, grant).is_some()), [false, true]);
        assert_eq!((offers.bytes(), offers.attempts.len()), (0, 0));
    }

    #[test]
    fn a_flood_of_offers_is_bounded_and_displaces_no_other_client() {
        let (mut offers, now, max_bytes) = (Offers::new(20_000), Now::ZERO, 20_000);
        let (commit, [first, second]) = offered(0);
        offers.offer(now, ClientId(1), commit, false, ());
        for time_us in 1..1000 {
            offers.offer(now, ClientId(2), offered(time_us).0, false, ());
            assert!(offers.bytes() <= max_bytes);
        }
        assert!(offers.grant(now, ClientId(1), first).is_none());
        assert!(offers.grant(now, ClientId(1), second).is_some());
        offers.expire(Now::from_secs(1));
        assert_eq!(offers.bytes(), 0);
    }
}
