//! What the lanes tell the signature threads, so that those check no payment that is bound to fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use parking_lot::{Condvar, Mutex, RwLock};
use tollgate_flow::Closures;
use tollgate_payment::{CoinId, PaymentId};

use crate::{hot_slots::HotSlots, spent::SpentCoins};

#[derive(Default)]
pub struct Screen {
    pub(crate) spent: RwLock<SpentCoins>,
    /// What each lane's validator has closed. Clients send those payments again and again, so they must cost next to nothing.
    /// A lane that has closed nothing is not listed.
    pub(crate) closed: RwLock<BTreeMap<usize, Closures>>,
    lanes_without_credit: Mutex<BTreeSet<usize>>,
    has_credit: Condvar,
    pub(crate) hot_slots: HotSlots,
}

impl Screen {
    /// Takes contested coins, each with the payment that has spent it.
    pub fn note_spent(&self, heard: Instant, coins: impl Iterator<Item = (CoinId, PaymentId)>) {
        let mut spent = self.spent.write();
        coins.for_each(|(coin, spender)| spent.remember(heard, coin, spender));
    }

    /// Replaces what this lane cannot serve.
    pub fn close(&self, lane: usize, closures: Closures) {
        match closures.is_empty() {
            true => self.closed.write().remove(&lane),
            false => self.closed.write().insert(lane, closures),
        };
    }

    /// While any lane has no credit, all requests stay in the fair queue.
    pub fn set_credit(&self, lane: usize, has_credit: bool) {
        if has_credit {
            self.lanes_without_credit.lock().remove(&lane);
            self.has_credit.notify_all();
        } else {
            self.lanes_without_credit.lock().insert(lane);
        }
    }

    pub(crate) fn wait_for_credit(&self) {
        self.has_credit.wait_while(&mut self.lanes_without_credit.lock(), |lanes| !lanes.is_empty());
    }
}
