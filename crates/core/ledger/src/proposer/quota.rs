//! Keeping one client from filling the ledger.
//!
//! A coin does not say who made it. So a client is charged for each coin by which it takes the shard beyond the most that it has
//! held. Payments that only make up for spent coins cost nothing, however many there are. The leader logs the charges in
//! lumps, so that they outlast it.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_payment::Payment;
use tollgate_topology::ClientId;

/// A charge is logged when it reaches this many coins. A leader's smaller ones are lost with it.
const LUMP_COINS: u64 = 1024;

/// What a shard allows just now.
#[derive(Debug, Default)]
pub struct CoinQuota {
    /// It applies only to these.
    pub clients: BTreeSet<ClientId>,
    /// One of them that is charged for this many percent of the shard's coins may not grow it further.
    pub percent: u64,
}

#[derive(Default)]
pub(crate) struct Growth {
    /// The most coins that the shard has held under this leader, from its first tick on.
    peak: Option<u64>,
    unlogged: BTreeMap<ClientId, u64>,
    over_quota: BTreeSet<ClientId>,
}

impl Growth {
    /// The client's payment has left the shard with this many coins.
    #[inline]
    pub fn note_accepted(&mut self, client: ClientId, coins: u64) {
        if let Some(peak) = self.peak.as_mut().filter(|peak| **peak < coins) {
            *self.unlogged.entry(client).or_default() += coins - std::mem::replace(peak, coins);
        }
    }

    #[inline]
    pub fn admits(&self, client: ClientId, payment: &Payment, coins: impl FnOnce() -> u64) -> bool {
        let added = payment.output_count().saturating_sub(payment.input_count());
        added == 0 || !self.over_quota.contains(&client) || Some(coins() + u64::from(added)) <= self.peak
    }

    /// Returns the charges to log.
    pub fn tick(
        &mut self,
        coins: u64,
        logged: &BTreeMap<ClientId, u64>,
        quota: &CoinQuota,
    ) -> Vec<(ClientId, u64)> {
        self.peak.get_or_insert(coins);
        let is_over =
            |client: &ClientId| logged.get(client).is_some_and(|&it| 100 * it >= quota.percent * coins);
        self.over_quota = quota.clients.iter().copied().filter(is_over).collect();
        self.unlogged.extract_if(.., |_, coins| *coins >= LUMP_COINS).collect()
    }
}
