//! A cache of contested coins that were spent recently, so that further conflicting payments are rejected
//! before their signatures are checked.

use hashbrown::HashMap;
use tollgate_payment::{CoinId, Payment, PaymentId, RejectReason, Rejection};

/// At least this many are remembered, and at most twice as many.
const GENERATION: usize = 16 << 10;

/// "Spent by this payment" never stops being true, so an entry is only ever dropped to make room.
#[derive(Default)]
pub struct SpentCoins {
    newer: HashMap<CoinId, PaymentId>,
    older: HashMap<CoinId, PaymentId>,
}

impl SpentCoins {
    pub fn remember(&mut self, coin: CoinId, spender: PaymentId) {
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(coin, spender);
    }

    /// Rejects a payment if another one is known to have spent an input.
    pub fn screen(&self, payment: &Payment) -> Result<(), Rejection> {
        let spender = |coin| self.newer.get(&coin).or_else(|| self.older.get(&coin));
        match payment.inputs().position(|input| spender(input.coin).is_some_and(|&id| id != payment.id())) {
            Some(input) => Err(Rejection { reason: RejectReason::SpentOrMissing, input: Some(input as u16) }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PublicKey};

    use super::*;

    #[test]
    fn a_rival_is_rejected_and_the_spender_itself_is_not() {
        let output = Output { owner: PublicKey([1; 32]), amount: Amount::new(5).unwrap() };
        let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
        let [winner, rival] =
            [1, 2].map(|nonce| Draft { nonce, ..Draft::transfer(vec![coin], vec![output]) }.seal().unwrap());

        let mut spent = SpentCoins::default();
        spent.remember(coin.coin, winner.id());
        assert_eq!(spent.screen(&winner), Ok(()));
        assert_eq!(
            spent.screen(&rival),
            Err(Rejection { reason: RejectReason::SpentOrMissing, input: Some(0) })
        );
    }
}
