//! Keeping some clients from filling the ledger for the others.
//!
//! A client **accounts for** the unspent coins that its payments have made, which the shard's state [estimates](Makers). So a
//! coin stops counting when anybody spends it, and a move takes the count along.
//!
//! A client that spends a coin for which nobody accounts, such as an imported one, may make one in its place for free.
//!
//! A small part of the clients' room is divided equally into **reserves**. A client is within its quota until it has used its reserve.
//! After that it is over if it accounts for four times what is free beyond the others' reserves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_coins::CoinTag;
use tollgate_payment::{MAX_OUTPUTS, Payment};
use tollgate_topology::{ClientId, IdRange};

use super::capacity::growth;
use crate::{Write, state::Makers, step::CommitStep};

/// A client may account for this many times as much as is still free.
const QUOTA_PER_FREE_COIN: u64 = 4;
/// The reserves together are one in this many parts of the room.
const RESERVED_ONE_IN: u64 = 25;
/// A smaller count could be the sample's chance.
const MIN_RESERVE_COINS: u64 = 2 * MAX_OUTPUTS as u64;
/// How many more coins a client that is over its quota may bring from other shards. A sweep brings one.
const HEADROOM_COINS: u64 = 8 * MAX_OUTPUTS as u64;

/// What a shard allows just now.
#[derive(Debug, Default)]
pub struct CoinQuota {
    /// It applies only to these.
    pub clients: Arc<BTreeSet<ClientId>>,
    /// By how many percent the shard could grow, if all the node's shards did.
    pub room_percent: u64,
}

#[derive(Default)]
pub(crate) struct Growth {
    clients: Arc<BTreeSet<ClientId>>,
    unlogged: Vec<Write>,
    /// The coins whose makers are on their way through the log.
    unapplied: BTreeSet<CoinTag>,
    /// Who has claimed each coin that is nobody's.
    claimants: BTreeMap<CoinTag, ClientId>,
    /// How many sampled coins each client may make for free. They are lost with the leader.
    credits: BTreeMap<ClientId, usize>,
    /// The clients that are over their quota, and the most coins for which each may come to account.
    ceilings: BTreeMap<ClientId, u64>,
}

impl Growth {
    /// Whether the coin is in the sample, and no client accounts for it.
    #[inline]
    pub fn is_nobodys(&self, makers: &Makers, tag: CoinTag) -> bool {
        Makers::is_sampled(tag) && !makers.knows(tag) && !self.unapplied.contains(&tag)
    }

    /// The payment has spent this many coins of this shard that were [nobody's](Self::is_nobodys).
    #[inline]
    pub fn note_accepted(
        &mut self,
        client: ClientId,
        CommitStep { payment, inputs, outputs, .. }: &CommitStep,
        nobodys: usize,
    ) {
        if nobodys > 0 {
            inputs.iter().for_each(|&tag| self.note_claim_ended(tag, false));
            *self.credits.entry(client).or_default() += nobodys;
        }
        for (output, &tag) in payment.outputs_in_place().zip(*outputs) {
            if Makers::is_sampled(tag) && self.clients.contains(&client) {
                if let Some(credit @ 1..) = self.credits.get_mut(&client) {
                    *credit -= 1;
                } else {
                    self.unapplied.insert(tag);
                    self.unlogged.push(Write::NoteMaker { tag, amount: output.amount(), client });
                }
            }
        }
    }

    #[inline]
    pub fn note_claimed(&mut self, client: ClientId, makers: &Makers, tag: CoinTag) {
        if self.is_nobodys(makers, tag) {
            self.claimants.insert(tag, client);
        }
    }

    #[inline]
    pub fn note_claim_ended(&mut self, tag: CoinTag, is_spent: bool) {
        if Makers::is_sampled(tag)
            && let Some(client) = self.claimants.remove(&tag)
        {
            *self.credits.entry(client).or_default() += usize::from(is_spent);
        }
    }

    pub fn note_maker_applied(&mut self, tag: CoinTag) {
        self.unapplied.remove(&tag);
    }

    pub fn take_unlogged(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.unlogged)
    }

    #[inline]
    pub fn admits(
        &self,
        client: ClientId,
        payment: &Payment<&[u8]>,
        range: IdRange,
        makers: &Makers,
    ) -> bool {
        let Some(&ceiling) = self.ceilings.get(&client) else { return true };
        let growth = growth(range, payment);
        let fits = makers.coins_of(client) + growth <= ceiling;
        growth == 0 || (fits && payment.output_count() <= payment.input_count())
    }

    /// The shard holds this many `coins`.
    pub fn tick(&mut self, coins: u64, makers: &Makers, quota: &CoinQuota) {
        self.clients = quota.clients.clone();
        let (free, former) =
            (coins.saturating_mul(quota.room_percent) / 100, std::mem::take(&mut self.ceilings));
        // Nobody can be over then.
        if free > coins || self.clients.is_empty() {
            return;
        }
        let limited = makers.clients().filter(|client| quota.clients.contains(client));
        let counts = Vec::from_iter(limited.map(|client| (client, makers.coins_of(client))));
        let (room, clients) =
            (free + counts.iter().map(|(_, made)| made).sum::<u64>(), self.clients.len() as u64);
        let reserve = room / RESERVED_ONE_IN / clients;
        let reserved = reserve * clients - counts.iter().map(|&(_, made)| made.min(reserve)).sum::<u64>();
        let is_over = |&(_, made): &(ClientId, u64)| {
            made >= reserve.max(MIN_RESERVE_COINS)
                && made >= QUOTA_PER_FREE_COIN * free.saturating_sub(reserved)
        };
        let ceiling =
            |(client, made)| (client, former.get(&client).copied().unwrap_or(made + HEADROOM_COINS));
        self.ceilings = counts.into_iter().filter(is_over).map(ceiling).collect();
    }
}
