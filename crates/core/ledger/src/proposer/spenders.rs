//! A cache of the payments that spent recently spent coins.
//!
//! The shard's state does not record spenders. Remembering the last few lets the leader refuse a burst of
//! rivals without reading the history, and lets their validators skip asking whether the spender was the rival
//! itself.

use tollgate_coins::Fetches;
use tollgate_payment::{CoinId, PaymentId};

/// A ring, which is written in order and so seldom waits for memory. Its index is small, and direct-mapped: a new entry
/// overwrites whatever was in its place.
pub(super) struct Spenders {
    ring: Vec<(CoinId, PaymentId)>,
    next: u16,
    index: Vec<u16>,
}

/// The index has this many places for each one in the ring.
const SPREAD: usize = 2;

impl Spenders {
    pub fn new(places: usize) -> Self {
        let places = places.next_power_of_two().min(1 << 15);
        Self { ring: Vec::with_capacity(places), next: 0, index: vec![0; SPREAD * places] }
    }

    #[inline(never)]
    pub fn remember(&mut self, coin: &CoinId, spender: &PaymentId) {
        let (place, next) = (self.place(coin), usize::from(self.next));
        match self.ring.get_mut(next) {
            Some(oldest) => *oldest = (*coin, *spender),
            None => self.ring.push((*coin, *spender)),
        }
        self.ring.get(next + 4).into_iter().for_each(crate::prefetch);
        self.index[place] = self.next;
        self.next = (self.next + 1) & (self.index.len() / SPREAD - 1) as u16;
    }

    #[inline]
    pub fn prefetch(&self, coin: &CoinId, fetches: &mut Fetches) {
        fetches.add(&self.index[self.place(coin)]);
    }

    pub fn of(&self, coin: &CoinId) -> Option<PaymentId> {
        let (spent, spender) = self.ring.get(usize::from(self.index[self.place(coin)]))?;
        (spent == coin).then_some(*spender)
    }

    #[inline]
    fn place(&self, coin: &CoinId) -> usize {
        // Both ends of an ID are shared by many: the first bytes are its slot, and the last its expiry.
        let [a, b] = [16, 17].map(|at| coin.payment.0[at]);
        usize::from(u16::from_le_bytes([a, b]) ^ coin.index) & (self.index.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::Expiry;

    use super::*;

    #[test]
    fn coins_of_parents_with_one_slot_and_one_expiry_are_remembered_together() {
        let coin = |byte| {
            let mut parent = PaymentId([byte; 32]).with_expiry(Expiry(7));
            parent.0[..2].fill(0);
            parent.coin(0)
        };
        let (mut spenders, spender) = (Spenders::new(4096), PaymentId([1; 32]));
        (0..100).for_each(|byte| spenders.remember(&coin(byte), &spender));
        assert!((0..100).all(|byte| spenders.of(&coin(byte)) == Some(spender)));
    }
}
