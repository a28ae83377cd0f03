//! A cache of the payments that spent recently spent coins.
//!
//! The shard's state does not record spenders. Remembering the last few lets the leader refuse a burst of
//! rivals without reading the history, and lets their validators skip asking whether the spender was the rival
//! itself.

use tollgate_payment::{CoinId, PaymentId};

/// The cache is direct-mapped: a new entry overwrites whatever was in its place.
pub(super) struct Spenders(Vec<Option<(CoinId, PaymentId)>>);

impl Spenders {
    pub fn new(places: usize) -> Self {
        Self(vec![None; places.next_power_of_two()])
    }

    pub fn remember(&mut self, coin: CoinId, spender: PaymentId) {
        let place = self.place(&coin);
        self.0[place] = Some((coin, spender));
    }

    pub fn prefetch(&self, coin: &CoinId) {
        crate::prefetch(&self.0[self.place(coin)]);
    }

    pub fn of(&self, coin: &CoinId) -> Option<PaymentId> {
        self.0[self.place(coin)].as_ref().filter(|(spent, _)| spent == coin).map(|(_, spender)| *spender)
    }

    fn place(&self, coin: &CoinId) -> usize {
        // Both ends of an ID are shared by many: the first bytes are its slot, and the last its expiry.
        let [a, b] = [16, 17].map(|at| coin.payment.0[at]);
        usize::from(u16::from_le_bytes([a, b]) ^ coin.index) & (self.0.len() - 1)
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
        (0..100).for_each(|byte| spenders.remember(coin(byte), spender));
        assert!((0..100).all(|byte| spenders.of(&coin(byte)) == Some(spender)));
    }
}
