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

    pub fn of(&self, coin: &CoinId) -> Option<PaymentId> {
        self.0[self.place(coin)].as_ref().filter(|(spent, _)| spent == coin).map(|(_, spender)| *spender)
    }

    fn place(&self, coin: &CoinId) -> usize {
        let [.., a, b] = coin.payment.0;
        usize::from(u16::from_le_bytes([a, b]) ^ coin.index) & (self.0.len() - 1)
    }
}
