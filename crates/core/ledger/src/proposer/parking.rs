//! Requests that wait at the leader: for a coin to be decided, for a parent to arrive, or for an Abort to be applied.

use std::cmp::Reverse;
use std::collections::btree_map::{BTreeMap, Entry};

use tollgate_flow::Holdings;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_topology::{ClientId, Now};

use super::PendingWrite;
use crate::ShardReply;

/// What each parked request costs beyond its own bytes.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Awaited {
    Coin(CoinId),
    Parent(PaymentId),
    /// An Abort of this payment that is already queued.
    Abort(PaymentId),
}

pub(super) struct Parked {
    pub pending: PendingWrite,
    pub until: Now,
    /// The reply to give if the wait times out.
    pub reply: ShardReply,
}

#[derive(Default)]
pub(super) struct Parking {
    waiting: BTreeMap<Awaited, Vec<Parked>>,
    bytes: Holdings<ClientId>,
}

impl Parking {
    pub fn bytes(&self) -> usize {
        self.bytes.total()
    }

    pub fn has(&self, awaited: Awaited) -> bool {
        self.waiting.contains_key(&awaited)
    }

    pub fn waiting_for(&self, awaited: Awaited) -> impl Iterator<Item = &PendingWrite> {
        self.waiting.get(&awaited).into_iter().flatten().map(|parked| &parked.pending)
    }

    /// The coins that requests are waiting for. They come first in the map, since coins sort before parents.
    pub fn coins(&self) -> impl Iterator<Item = CoinId> {
        self.waiting.keys().map_while(|awaited| match awaited {
            Awaited::Coin(coin) => Some(*coin),
            Awaited::Parent(_) | Awaited::Abort(_) => None,
        })
    }

    pub fn park(&mut self, awaited: Awaited, parked: Parked) {
        self.bytes.add(parked.pending.client, parked.size_bytes());
        self.waiting.entry(awaited).or_default().push(parked);
    }

    /// Removes the requests that wait for this coin or parent, in the order in which they came.
    #[inline]
    pub fn wake(&mut self, awaited: Awaited, woken: &mut impl Extend<PendingWrite>) {
        if !self.waiting.is_empty()
            && let Some(parked) = self.waiting.remove(&awaited)
        {
            self.account_for_leaving(&parked);
            woken.extend(parked.into_iter().map(|parked| parked.pending));
        }
    }

    /// Removes some of the requests that wait for this coin.
    pub fn take_waiters(&mut self, coin: CoinId, leaves: impl Fn(&PendingWrite) -> bool) -> Vec<Parked> {
        let Entry::Occupied(mut waiters) = self.waiting.entry(Awaited::Coin(coin)) else { return Vec::new() };
        let taken = Vec::from_iter(waiters.get_mut().extract_if(.., |parked| leaves(&parked.pending)));
        if waiters.get().is_empty() {
            waiters.remove();
        }
        self.account_for_leaving(&taken);
        taken
    }

    pub fn take_if(&mut self, mut leaves: impl FnMut(&Parked) -> bool) -> Vec<Parked> {
        let mut taken = Vec::new();
        self.waiting.retain(|_, parked| {
            taken.extend(parked.extract_if(.., |parked| leaves(parked)));
            !parked.is_empty()
        });
        self.account_for_leaving(&taken);
        taken
    }

    /// Makes room by evicting a quarter of the requests of the client that uses the most: first attempts, oldest first,
    /// and then the most junior. Wait-die makes progress only if the senior attempt keeps its place.
    pub fn evict(&mut self) -> Vec<Parked> {
        let Some(greediest) = self.bytes.largest() else { return Vec::new() };
        let theirs = self.waiting.values().flatten().filter(|parked| parked.pending.client == greediest);
        let rank = |parked: &Parked| (parked.pending.waiting.seniority.map(Reverse), parked.pending.arrived);
        let mut ranks: Vec<_> = theirs.map(rank).collect();
        let quarter = ranks.len() / 4;
        let (_, &mut cutoff, _) = ranks.select_nth_unstable(quarter);
        self.take_if(|parked| parked.pending.client == greediest && rank(parked) <= cutoff)
    }

    fn account_for_leaving(&mut self, leaving: &[Parked]) {
        leaving.iter().for_each(|parked| self.bytes.remove(parked.pending.client, parked.size_bytes()));
    }
}

impl Parked {
    fn size_bytes(&self) -> usize {
        self.pending.write.size_bytes() + OVERHEAD_BYTES
    }
}
