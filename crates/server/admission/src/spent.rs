//! A cache of contested coins that were spent recently, so that further conflicting payments are rejected
//! before their signatures are checked.

use std::time::{Duration, Instant};

use hashbrown::HashMap;
use tollgate_payment::{CoinId, Payment, PaymentId, RejectReason, Rejection};

/// At least this many are remembered, and at most twice as many.
const GENERATION: usize = 16 << 10;
/// How long an entry counts. A coin comes back if an operator accepts the loss of its spender, and this node is not told.
/// That takes far longer than this, and a burst of rivals renews the entry.
const LIFE: Duration = Duration::from_secs(1);

/// Each coin has its spender, and the time at which the entry lapses.
#[derive(Default)]
pub struct SpentCoins {
    newer: HashMap<CoinId, (PaymentId, Instant)>,
    older: HashMap<CoinId, (PaymentId, Instant)>,
}

impl SpentCoins {
    pub fn remember(&mut self, heard: Instant, coin: CoinId, spender: PaymentId) {
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(coin, (spender, heard + LIFE));
    }

    /// Rejects a payment if another one is known to have spent an input.
    pub fn screen(&self, now: Instant, payment: &Payment) -> Result<(), Rejection> {
        let spender = |coin| self.newer.get(&coin).or_else(|| self.older.get(&coin));
        let is_rival = |&(id, lapses): &_| id != payment.id() && now < lapses;
        match payment.inputs().position(|input| spender(input.coin).is_some_and(is_rival)) {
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
        let output = Output::new(PublicKey([1; 32]), Amount::new(5).unwrap());
        let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
        let [winner, rival] = [1, 2].map(|nonce| {
            Draft { nonce, ..Draft::repeatable_transfer(vec![coin], vec![output]) }.seal().unwrap()
        });

        let (mut spent, now) = (SpentCoins::default(), Instant::now());
        spent.remember(now, coin.coin, winner.id());
        assert_eq!(spent.screen(now, &winner), Ok(()));
        assert_eq!(
            spent.screen(now, &rival),
            Err(Rejection { reason: RejectReason::SpentOrMissing, input: Some(0) })
        );
        assert_eq!(spent.screen(now + LIFE, &rival), Ok(()));
    }
}
