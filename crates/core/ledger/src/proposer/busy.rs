//! What a leader knows of each coin that is claimed, or that a queued write would take.
//!
//! Validators name a claim by its coin's ID, while the state and the log name it by tag. This table joins the two, so
//! every claim in the state must have a row here. A new leader makes the rows from the state.

use smallvec::SmallVec;
use tollgate_coins::{CoinTag, Fetches};
use tollgate_payment::{CoinId, PaymentId};
use tollgate_topology::IdRange;

use super::offered::Withheld;
use crate::state::Claim;
use crate::table::Table;
use crate::{ShardState, Ticket};

/// A claim is crowded when it has this many tickets, counting those that are queued.
const CROWD: usize = 32;

pub(super) struct BusyCoins(Table<CoinId, BusyCoin>);

struct BusyCoin {
    /// The tag of the coin's claim, or else of the last write that was queued to take it.
    tag: CoinTag,
    hold: Hold,
    /// The payment for which a queued write would take it.
    taker: Option<PaymentId>,
    /// The tickets of its queued Claims, in log order.
    claiming: SmallVec<[Ticket; 1]>,
    withheld: Option<Withheld>,
}

#[derive(Clone, Copy, PartialEq)]
enum Hold {
    Free,
    Claimed,
    /// It is claimed, and its Settle is queued.
    Settling,
}

impl BusyCoin {
    fn is_idle(&self) -> bool {
        self.hold == Hold::Free && self.taker.is_none() && self.claiming.is_empty()
    }
}

impl BusyCoins {
    pub fn of<H>(state: &ShardState<H>) -> Self {
        let mut coins = Table::default();
        for (tag, claim) in state.tagged_claims() {
            let row = || BusyCoin {
                tag,
                hold: Hold::Claimed,
                taker: None,
                claiming: SmallVec::new(),
                withheld: None,
            };
            coins.find_or_insert(claim.coin, row);
        }
        Self(coins)
    }

    #[inline]
    pub fn prefetch(&self, coin: &CoinId, fetches: &mut Fetches) {
        self.0.prefetch(coin, fetches);
    }

    #[inline]
    pub fn prefetch_all(&self, coins: &[CoinId]) {
        self.0.prefetch_all(coins.iter().copied());
    }

    #[inline]
    pub fn has(&self, coin: &CoinId) -> bool {
        self.0.contains(coin)
    }

    pub fn tag(&self, coin: &CoinId) -> Option<CoinTag> {
        Some(self.0.get(coin)?.tag)
    }

    #[inline]
    pub fn taker(&self, coin: &CoinId) -> Option<&PaymentId> {
        self.0.get(coin)?.taker.as_ref()
    }

    #[inline]
    pub fn claim<'a, H>(&self, state: &'a ShardState<H>, coin: &CoinId) -> Option<&'a Claim> {
        state.claim(self.0.get(coin)?.tag)
    }

    pub fn is_settling(&self, coin: &CoinId) -> bool {
        self.0.get(coin).is_some_and(|it| it.hold == Hold::Settling)
    }

    /// Whether the ticket is on the coin's claim, or on its way there.
    pub fn knows<H>(&self, state: &ShardState<H>, coin: &CoinId, ticket: Ticket) -> bool {
        self.tickets(state, coin).iter().any(|tickets| tickets.contains(&ticket))
    }

    /// Whether the coin's claim has no room for this ticket.
    ///
    /// Each copy of a payment has a ticket of its own. Each ticket makes every later Claim and Release of the coin dearer on
    /// all replicas, and may need an Abort. So a flood of copies would cost time in proportion to its square.
    ///
    /// A crowded claim still takes a ticket that is older than all of its own. Otherwise the shards of a payment's inputs could
    /// each fill up with different tickets, and no ticket would get every input. A validator's tickets only increase, so this
    /// adds about one for each validator.
    #[inline]
    pub fn crowds_out<H>(&self, state: &ShardState<H>, coin: &CoinId, ticket: Ticket) -> bool {
        let [applied, queued] = self.tickets(state, coin);
        applied.len() + queued.len() >= CROWD
            && !self.knows(state, coin, ticket)
            && applied.iter().chain(queued).any(|&other| other < ticket)
    }

    /// A Commit is queued, or a Claim if there is a `ticket`.
    #[inline]
    pub fn note_queued(&mut self, coin: CoinId, tag: CoinTag, taker: PaymentId, ticket: Option<Ticket>) {
        let new = || {
            let claiming = SmallVec::from_buf_and_len([ticket.unwrap_or_default()], ticket.is_some().into());
            BusyCoin { tag, hold: Hold::Free, taker: Some(taker), claiming, withheld: None }
        };
        if let (row, false) = self.0.find_or_insert(coin, new) {
            row.taker = Some(taker);
            row.claiming.extend(ticket);
            if row.hold == Hold::Free {
                row.tag = tag;
            }
        }
    }

    /// The place for the reply to the coin's Claim, if the coin is claimed and its Settle has not come.
    #[inline]
    pub fn withheld(&mut self, coin: &CoinId) -> Option<&mut Option<Withheld>> {
        Some(&mut self.0.get_mut(coin).filter(|it| it.hold == Hold::Claimed)?.withheld)
    }

    pub fn all_withheld(&mut self) -> impl Iterator<Item = &mut Option<Withheld>> {
        self.0.iter_mut().map(|(_, row)| &mut row.withheld)
    }

    /// Returns the tag to log, unless there is no claim or its Settle is queued already. Nobody needs to hear of the grant now.
    #[inline]
    pub fn begin_settling(&mut self, coin: &CoinId) -> Option<CoinTag> {
        let row = self.0.get_mut(coin).filter(|it| it.hold == Hold::Claimed)?;
        (row.hold, row.withheld) = (Hold::Settling, None);
        Some(row.tag)
    }

    /// A Claim has been applied, and was `granted` under this tag or refused. Returns whether the coin had a taker.
    #[inline]
    pub fn note_claim(&mut self, coin: &CoinId, granted: Option<CoinTag>) -> bool {
        let mut had_taker = None;
        self.change(coin, |row| {
            row.claiming.remove(0);
            had_taker = Some(row.taker.take().is_some());
            // A write behind it may have misstated the owner of a coin whose parent was still queued.
            if let (Some(tag), Hold::Free) = (granted, row.hold) {
                (row.tag, row.hold) = (tag, Hold::Claimed);
            }
        });
        had_taker.expect("an applied Claim was queued")
    }

    /// A Commit has been applied. Returns whether the coin had a taker.
    #[inline]
    pub fn note_commit<H>(&mut self, state: &ShardState<H>, coin: &CoinId) -> bool {
        let mut had_taker = false;
        self.change(coin, |row| {
            had_taker = row.taker.take().is_some();
            if row.hold != Hold::Free && state.claim(row.tag).is_none() {
                row.hold = Hold::Free;
            }
        });
        had_taker
    }

    /// The coin's claim has been settled or released.
    #[inline]
    pub fn note_end(&mut self, coin: &CoinId) {
        self.change(coin, |row| row.hold = Hold::Free);
    }

    /// A split has taken away the claims outside `range`.
    pub fn note_split(&mut self, range: IdRange) {
        let gone = self.0.iter_mut().filter(|(coin, _)| !range.contains(&coin.payment));
        gone.for_each(|(_, row)| row.hold = Hold::Free);
        self.0.split_off(|_, row| row.is_idle());
    }

    pub fn shrink(&mut self) {
        self.0.shrink();
    }

    /// The tickets on the coin's claim, and those that are queued for it.
    #[inline]
    fn tickets<'a, H>(&'a self, state: &'a ShardState<H>, coin: &CoinId) -> [&'a [Ticket]; 2] {
        let Some(row) = self.0.get(coin) else { return [&[]; 2] };
        [state.claim(row.tag).map_or(&[], |claim| &claim.tickets), &row.claiming]
    }

    #[inline]
    fn change(&mut self, coin: &CoinId, change: impl FnOnce(&mut BusyCoin)) {
        self.0.remove_if(coin, |row| {
            change(row);
            row.is_idle()
        });
    }
}
