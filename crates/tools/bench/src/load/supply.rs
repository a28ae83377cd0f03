//! Where a driver gets its turns. They are signed ahead as the plan says, until a payment expires, and otherwise when due.

use std::collections::VecDeque;

use hashbrown::HashSet;
use tollgate_payment::{Expiry, Payment, PaymentId};

use super::generator::{OutOfCoins, PaymentGenerator, PlannedPayment};
use super::owner_coins::OwnerCoins;
use super::signing_thread::SigningThread;

/// When a load's payments are signed. None is sent before its planned time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signing {
    /// By the thread that sends, which delays the payments that are due with it.
    WhenDue,
    /// By another thread, a little ahead.
    Alongside,
    /// All before the first is sent, which takes [memory](crate::Workload::bytes_signed_ahead).
    Beforehand,
}

pub(super) struct Supply {
    /// `None` while the `signing_thread` has it.
    generator: Option<PaymentGenerator>,
    signing_thread: Option<SigningThread>,
    ahead: VecDeque<PlannedPayment>,
}

impl Supply {
    pub fn new(generator: PaymentGenerator) -> Self {
        Self { generator: Some(generator), signing_thread: None, ahead: VecDeque::new() }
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
            let turn = self.generator().next_turn(expiry_of(turn), &none)?;
            self.ahead.push_back(turn);
        }
        Ok(())
    }

    /// Has another thread sign a turn for each of the `expiries`.
    pub fn sign_alongside(&mut self, expiries: impl Iterator<Item = Expiry> + Send + 'static) {
        self.signing_thread = self.generator.take().map(|it| SigningThread::start(it, expiries));
    }

    /// The next turn. It spends no output of a payment in `expired`, each of which must have been taken back.
    pub fn next_turn(
        &mut self,
        expiry: Expiry,
        expired: &HashSet<PaymentId>,
    ) -> Result<PlannedPayment, OutOfCoins> {
        if self.ahead.is_empty() {
            self.ahead.extend(self.signing_thread.iter().filter_map(SigningThread::next_batch).flatten());
        }
        self.ahead.pop_front().map_or_else(|| self.generator().next_turn(expiry, expired), Ok)
    }

    /// Takes back the inputs of a payment that expired. Any turn that was signed ahead may descend from it, so all go.
    pub fn take_back(&mut self, expired: &Payment) {
        self.drop_ahead();
        self.generator().take_back(expired);
    }

    /// The coins that are left if every payment that was handed out is decided.
    pub fn finish(mut self) -> OwnerCoins {
        self.drop_ahead();
        self.generator.expect("the signing thread was stopped").finish()
    }

    fn drop_ahead(&mut self) {
        self.stop_signing_thread();
        let unsent = std::mem::take(&mut self.ahead);
        if !unsent.is_empty() {
            self.generator().undo(unsent.iter().map(|turn| &turn.payment));
        }
    }

    fn generator(&mut self) -> &mut PaymentGenerator {
        self.stop_signing_thread();
        self.generator.as_mut().expect("the signing thread was stopped")
    }

    fn stop_signing_thread(&mut self) {
        if let Some((generator, unfetched)) = self.signing_thread.take().map(SigningThread::stop) {
            self.generator = Some(generator);
            self.ahead.extend(unfetched);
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

    #[test]
    fn another_thread_signs_the_same_payments_until_the_coins_run_out() {
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
        let mut workload = Workload::pairs();
        workload.extra.rivals = 0.5;
        let (stock, workload) =
            (Arc::new(Stock::new(ledger, &workload, 1000, 7).unwrap()), Arc::new(workload));
        let [when_due, alongside] = [false, true].map(|is_alongside| {
            let coins = OwnerCoins::new(&stock, LoadPart::WHOLE, 2000);
            let mut supply =
                Supply::new(PaymentGenerator::new(workload.clone(), stock.clone(), coins, 10.0, 7));
            if is_alongside {
                supply.sign_alongside(std::iter::repeat(Expiry::MAX));
            }
            let next = || Some(supply.next_turn(Expiry::MAX, &HashSet::new()).ok()?.payment.id());
            Vec::from_iter(std::iter::from_fn(next))
        });
        assert!(when_due.len() > 500 && alongside.starts_with(&when_due));
    }

    fn undo_turns(workload: Workload) {
        let (workload, ledger) =
            (Arc::new(workload), Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) });
        let stock = Arc::new(Stock::new(ledger, &workload, 1000, 7).unwrap());
        let mut unspent = HashSet::new();
        (0..stock.mints()).for_each(|number| unspent.extend(stock.mint(number).coins()));
        let mut coins = OwnerCoins::new(&stock, LoadPart::WHOLE, 2000);
        for seed in 0..6 {
            let mut supply =
                Supply::new(PaymentGenerator::new(workload.clone(), stock.clone(), coins, 100.0, seed));
            if seed % 2 == 0 {
                supply.sign_ahead(2000, |_| Expiry::MAX, || false).unwrap();
            } else {
                supply.sign_alongside(std::iter::repeat(Expiry::MAX));
            }
            for _ in 0..300 {
                let payment = supply.next_turn(Expiry::ZERO, &HashSet::new()).unwrap().payment;
                assert_eq!(payment.expiry(), Expiry::MAX, "it was signed when it was due");
                assert!(payment.inputs().all(|input| unspent.remove(&input)));
                unspent.extend(payment.coins());
            }
            coins = supply.finish();
            let held: u32 = (0..stock.owners()).map(|owner| coins.held_by(owner)).sum();
            assert_eq!(held as usize, unspent.len());
        }
    }
}
