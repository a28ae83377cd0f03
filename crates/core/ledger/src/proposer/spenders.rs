//! Who spent the coins that were spent lately.
//!
//! The book forgets spenders. Remembering the last few lets the leader turn away a storm of rivals without
//! reading the history, and lets their validators skip asking whether the spender was the rival itself.

use tollgate_payment::{CoinId, PaymentId};

/// A newcomer simply takes the place of whatever was there.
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
