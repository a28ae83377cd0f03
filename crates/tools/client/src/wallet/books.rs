//! A key's coins, worked out from its payments in the index's order. All copies of a wallet therefore agree on the
//! [anchors](super::once).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tollgate_payment::{Amount, Asset, CoinId, Input, PublicKey};

use crate::index::Entry;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Books {
    /// Every payment before this timestamp is entered. Entering one of this timestamp again changes nothing.
    pub next_us: u64,
    /// No payment up to this timestamp is entered, since the index began from an export then.
    #[serde(default)]
    pub start_us: u64,
    unspent: BTreeMap<CoinId, Held>,
    head: Option<CoinId>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Held {
    amount: Amount,
    #[serde(default, skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    timestamp_us: u64,
    /// If only receipts have made it, the coin with which they began.
    origin: Option<CoinId>,
}

impl Books {
    pub fn enter(&mut self, entry: &Entry) {
        self.next_us = entry.timestamp_us.0 as u64;
        let is_receipt = entry.named_key().is_some() && entry.sent.0 == 0;
        let spent = entry.spent.iter().map(|it| (it, self.unspent.remove(&it.coin)));
        let mut spent = Vec::from_iter(spent).into_iter();
        for made in &entry.coins {
            // A receipt pays each input to the output at the same place.
            let moved = spent.next().filter(|(input, _)| is_receipt && input.amount == made.amount);
            let origin = moved.map(|(input, held)| held.and_then(|it| it.origin).unwrap_or(input.coin));
            let held = Held { amount: made.amount, asset: entry.asset, timestamp_us: self.next_us, origin };
            self.unspent.entry(made.coin).or_insert(held);
        }
        if self.head.is_none_or(|head| !self.unspent.contains_key(&head)) {
            self.head = entry.coins.first().map(|it| it.coin).or_else(|| self.oldest());
        }
    }

    fn oldest(&self) -> Option<CoinId> {
        self.unspent.iter().map(|(coin, held)| (held.timestamp_us, *coin)).min().map(|(_, coin)| coin)
    }

    fn input(&self, coin: CoinId, owner: PublicKey) -> Option<Input> {
        self.unspent.get(&coin).map(|held| Input::new(coin, owner, held.amount).of(held.asset))
    }

    /// Oldest first.
    pub fn coins(&self, owner: PublicKey) -> Vec<Input> {
        let mut coins = Vec::from_iter(self.unspent.keys().filter_map(|it| self.input(*it, owner)));
        coins.sort_by_cached_key(|it| self.unspent[&it.coin].timestamp_us);
        coins
    }

    /// The anchor of requests and receipts. It is the key's first coin. The payment that spends it passes that role to its
    /// first output to the key, or else to the oldest coin.
    pub fn head(&self, owner: PublicKey) -> Option<Input> {
        self.input(self.head?, owner)
    }

    /// The anchor of a payment's refunds: its `first` coin while that is unspent, and then the oldest.
    pub fn refund_anchor(&self, first: Option<CoinId>, owner: PublicKey) -> Option<Input> {
        first.and_then(|it| self.input(it, owner)).or_else(|| self.input(self.oldest()?, owner))
    }

    /// Whether receipts have given the coin a new ID, and nothing else has spent it.
    pub fn is_only_moved(&self, coin: CoinId) -> bool {
        self.unspent.values().any(|it| it.origin == Some(coin))
    }
}
