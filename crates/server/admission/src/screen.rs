//! What the lanes tell the signature threads, so that those check no payment that is bound to fail.

use std::time::Instant;

use parking_lot::RwLock;
use tollgate_flow::Closures;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_topology::GroupId;

use crate::{backpressure::Backpressure, hot_slots::HotSlots, spent::SpentCoins};

#[derive(Default)]
pub struct Screen {
    pub(crate) spent: RwLock<SpentCoins>,
    pub(crate) backpressure: RwLock<Backpressure>,
    pub(crate) hot_slots: HotSlots,
}

impl Screen {
    /// Takes contested coins, each with the payment that has spent it.
    pub fn note_spent(&self, heard: Instant, coins: impl Iterator<Item = (CoinId, PaymentId)>) {
        let mut spent = self.spent.write();
        coins.for_each(|(coin, spender)| spent.remember(heard, coin, spender));
    }

    pub fn note_backpressure(&self, now: Instant, shard: GroupId) {
        self.backpressure.write().hear(now, shard);
    }

    /// Replaces what this lane cannot serve.
    pub fn close(&self, lane: usize, closures: Closures) {
        self.backpressure.write().close(lane, closures);
    }
}
