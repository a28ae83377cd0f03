//! Where a driver gets its turns: they are signed ahead of the run if that was asked for, and otherwise when they are due.

use std::collections::VecDeque;

use hashbrown::HashSet;
use tollgate_payment::{Expiry, Payment, PaymentId};

use super::generator::{OutOfCoins, PaymentGenerator, PlannedPayment};
use super::owner_coins::OwnerCoins;

pub(super) struct Supply {
    generator: PaymentGenerator,
    ahead: VecDeque<PlannedPayment>,
}

impl Supply {
    pub fn new(generator: PaymentGenerator) -> Self {
        Self { generator, ahead: VecDeque::new() }
    }

    /// Signs `turns` now, unless it is told to stop.
    pub fn sign_ahead(
        &mut self,
        turns: u64,
        mut expiry_of: impl FnMut(u64) -> Expiry,
        must_stop: impl Fn() -> bool,
    ) -> Result<(), OutOfCoins> {
        self.ahead.reserve_exact(turns as usize);
        let none = HashSet::new();
        for turn in (0..turns).take_while(|_| !must_stop()) {
            self.ahead.push_back(self.generator.next_turn(expiry_of(turn), &none)?);
        }
        Ok(())
    }

    /// The next turn. It spends no output of a payment in `expired`, each of which must have been taken back.
    pub fn next_turn(
        &mut self,
        expiry: Expiry,
        expired: &HashSet<PaymentId>,
    ) -> Result<PlannedPayment, OutOfCoins> {
        self.ahead.pop_front().map_or_else(|| self.generator.next_turn(expiry, expired), Ok)
    }

    /// Takes back the inputs of a payment that expired. Any turn that was signed ahead may descend from it, so all go.
    pub fn take_back(&mut self, expired: &Payment) {
        self.drop_ahead();
        self.generator.take_back(expired);
    }

    /// The coins that are left if every payment that was handed out is decided.
    pub fn finish(mut self) -> OwnerCoins {
        self.drop_ahead();
        self.generator.finish()
    }

    fn drop_ahead(&mut self) {
        if !self.ahead.is_empty() {
            self.generator.undo(std::mem::take(&mut self.ahead).iter().map(|turn| &turn.payment));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollgate_payment::{Ledger, LedgerId, PublicKey};

    use super::*;
    use crate::{Chains, LoadPart, Stock, Workload};

    #[test]
    fn turns_that_were_signed_and_never_sent_neither_create_nor_use_up_coins() {
        let chains = Some(Chains { share: 0.5, children_first: 0.0, late_ms: 0 });
        undo_turns(Workload::pairs());
        undo_turns(Workload { chains, hot_shard: 0.5, ..Workload::pairs() });
    }

    fn undo_turns(workload: Workload) {
        let (workload, ledger) =
            (Arc::new(workload), Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) });
        let stock = Arc::new(Stock::new(ledger, &workload, 1000, 7).unwrap());
        let mut unspent = HashSet::new();
        (0..stock.mints()).for_each(|number| unspent.extend(stock.mint(number).coins()));
        let mut coins = OwnerCoins::new(&stock, LoadPart::WHOLE, 2000);
        for seed in 0..5 {
            let mut supply =
                Supply::new(PaymentGenerator::new(workload.clone(), stock.clone(), coins, 100.0, seed));
            supply.sign_ahead(2000, |_| Expiry::MAX, || false).unwrap();
            for _ in 0..300 {
                let payment = supply.next_turn(Expiry::MAX, &HashSet::new()).unwrap().payment;
                assert!(payment.inputs().all(|input| unspent.remove(&input)));
                unspent.extend(payment.coins());
            }
            coins = supply.finish();
            let held: u32 = (0..stock.owners()).map(|owner| coins.held_by(owner)).sum();
            assert_eq!(held as usize, unspent.len());
        }
    }
}
