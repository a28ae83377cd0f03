//! The claims on a shard's coins, in one table.
//!
//! It is keyed by tag, as the coins are. So a rival is kept out even if it names another coin whose tag is the same.

use smallvec::SmallVec;
use tollgate_coins::{CoinTag, Fetches};
use tollgate_payment::{Amount, CoinId, PaymentId};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{IdRange, Now};

use crate::Ticket;
use crate::step::ClaimStep;
use crate::table::Table;

#[derive(Clone)]
pub(crate) struct Claim {
    pub coin: CoinId,
    pub amount: Amount,
    pub holder: PaymentId,
    /// There is at least one.
    pub tickets: SmallVec<[Ticket; 1]>,
    /// When this replica's periodic scan first found the claim, or `u64::MAX`. This is not replicated.
    seen_ns: u64,
    /// Its age when that scan first found its last ticket, or `u32::MAX`.
    joined_ms: u32,
}

impl Claim {
    pub fn age(&self, now: Now) -> Now {
        now.saturating_sub(Now::from_nanos(self.seen_ns))
    }

    /// Whether this ticket has joined the claim within the last `time`, and no other has since.
    pub fn is_newcomer(&self, now: Now, ticket: Ticket, time: Now) -> bool {
        self.tickets.last() == Some(&ticket) && self.age(now) < Now::from_millis(self.joined_ms.into()) + time
    }
}

#[derive(Clone, Default)]
pub(crate) struct Claims(Table<CoinTag, Claim>);

impl Claims {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn prefetch(&self, tag: CoinTag, fetches: &mut Fetches) {
        self.0.prefetch(&tag, fetches);
    }

    #[inline]
    pub fn prefetch_all(&self, tags: &[CoinTag]) {
        self.0.prefetch_all(tags.iter().copied());
    }

    #[inline]
    pub fn get(&self, tag: CoinTag) -> Option<&Claim> {
        self.0.get(&tag)
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (CoinTag, &Claim)> {
        self.0.iter().map(|(tag, claim)| (*tag, claim))
    }

    /// Returns whether the claim is new.
    #[inline]
    pub fn add(&mut self, &ClaimStep { payment: holder, ticket, coin, tag, amount }: &ClaimStep) -> bool {
        let new = || Claim { coin, amount, holder, tickets: SmallVec::from_buf([ticket]), seen_ns: u64::MAX, joined_ms: 0 };
        let (claim, is_new) = self.0.find_or_insert(tag, new);
        if !is_new {
            assert_eq!((claim.holder, claim.coin), (holder, coin), "a coin was claimed for two payments");
            if !claim.tickets.contains(&ticket) {
                claim.tickets.push(ticket);
                claim.joined_ms = u32::MAX;
            }
        }
        is_new
    }

    /// Returns the coin's amount if this has ended the claim.
    pub fn release(&mut self, tag: CoinTag, ticket: Ticket) -> Option<Amount> {
        let tickets = &mut self.0.get_mut(&tag)?.tickets;
        tickets.retain(|held| *held != ticket);
        (tickets.is_empty() || planted(Bug::NoTickets)).then(|| Some(self.0.remove(&tag)?.amount))?
    }

    /// Ends the claim, if there is one, and returns its holder.
    #[inline]
    pub fn end(&mut self, tag: CoinTag) -> Option<PaymentId> {
        let mut holder = None;
        self.0.remove_if(&tag, |claim| {
            holder = Some(claim.holder);
            true
        });
        holder
    }

    pub fn split_off(&mut self, upper: IdRange) -> Self {
        Self(self.0.split_off(|tag, _| upper.contains_prefix(tag.prefix())))
    }

    /// Has each claim date from `since` at the latest, and returns those that date from before `now`.
    pub fn scan(&mut self, now: Now, since: Now) -> impl Iterator<Item = &Claim> {
        let [now_ns, since_ns] = [now, since].map(|it| it.as_nanos() as u64);
        self.0.iter_mut().filter_map(move |(_, claim)| {
            claim.seen_ns = claim.seen_ns.min(since_ns);
            if claim.joined_ms == u32::MAX {
                claim.joined_ms = claim.age(now).as_millis().try_into().unwrap_or(0);
            }
            (claim.seen_ns < now_ns).then_some(&*claim)
        })
    }

    pub fn shrink(&mut self) {
        self.0.shrink();
    }
}
