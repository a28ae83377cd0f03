//! Generates the payments of a run as the workload describes them. Each planned payment is a *turn*.
//!
//! The generator never looks at responses. It assumes that each payment's outputs will exist, and leaves it to the
//! sender to hold back a payment whose parent is not acked yet. So a seed always gives the same payments, apart from
//! their expiries. The exception is a payment that expires: its outputs are skipped, and its inputs are used again.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::BytesMut;
use hashbrown::HashSet;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Zipf;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use thiserror::Error;
use tollgate_payment::{Amount, Draft, Expiry, Output, Payment, PaymentId, Signature};

use super::owner_coins::OwnerCoins;
use super::signer::Signer;
use super::tally::SentMix;
use crate::stock::{Owner, StockCoin};
use crate::{Stock, Workload};

/// A *fresh* spend uses an output of the last second. Its parent was planned at least this long before it, so that the
/// parent's ack has normally arrived.
const YOUNGEST_FRESH_S: f64 = 0.1;
const MOST_FRESH_DRAWS: u32 = 64;
/// A fresh spend that finds no fitting output is made up for by a later payment.
const MOST_FRESH_OWED: u32 = 64;
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Debug, Error)]
#[error("the workload has run out of coins; start with more")]
pub struct OutOfCoins;

/// One planned payment, and what is sent along with it.
pub(super) struct PlannedPayment {
    /// With its signatures.
    pub payment: Payment,
    pub rival: Option<Box<Payment>>,
    pub forgery: Option<Box<Payment>>,
    pub drawn: Drawn,
}

/// What a payment does not show of how its inputs were drawn.
#[derive(Clone, Copy, Default)]
pub(super) struct Drawn {
    fresh: bool,
    short: bool,
}

impl PlannedPayment {
    pub fn count_in(&self, mix: &mut SentMix) {
        let Self { payment, rival, forgery, drawn } = self;
        mix.payments += 1;
        mix.inputs += u64::from(payment.input_count());
        mix.outputs += u64::from(payment.output_count());
        mix.signatures +=
            ((payment.submission().len() - payment.body().len()) / size_of::<Signature>()) as u64;
        mix.fresh_spends += u64::from(drawn.fresh);
        mix.short_of_inputs += u64::from(drawn.short);
        mix.rivals += u64::from(rival.is_some());
        mix.forgeries += u64::from(forgery.is_some());
    }
}

pub(super) struct PaymentGenerator {
    workload: Arc<Workload>,
    stock: Arc<Stock>,
    owner_coins: OwnerCoins,
    random: Xoshiro256PlusPlus,
    signer: Signer,
    merchants: Zipf<f64>,
    turns_per_s: f64,
    /// The outputs of the last second, each with its turn, but never more than half of all coins. Those spent
    /// already have left a gap.
    fresh: VecDeque<(u64, Option<StockCoin>)>,
    fresh_owed: u32,
    /// The expiry of the current turn's payments.
    expiry: Expiry,
    turns: u64,
    drawn: Drawn,
    /// Payments lie end to end in large blocks, so that the sender reads memory in order, and seldom frees any.
    block: BytesMut,
}

type CoinList = SmallVec<[StockCoin; 6]>;

impl PaymentGenerator {
    pub fn new(
        workload: Arc<Workload>,
        stock: Arc<Stock>,
        mut owner_coins: OwnerCoins,
        turns_per_s: f64,
        seed: u64,
    ) -> Self {
        owner_coins.make_room();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let merchants = Zipf::new(stock.owners().into(), workload.merchant_zipf);
        Self {
            merchants: merchants.expect("the workload was checked"),
            signer: Signer::new(&mut random, stock.is_guarded()),
            random,
            workload,
            stock,
            owner_coins,
            turns_per_s,
            fresh: VecDeque::new(),
            fresh_owed: 0,
            expiry: Expiry::MAX,
            turns: 0,
            drawn: Drawn::default(),
            block: BytesMut::new(),
        }
    }

    /// The next turn. It spends no output of a payment in `expired`.
    pub fn next_turn(
        &mut self,
        expiry: Expiry,
        expired: &HashSet<PaymentId>,
    ) -> Result<PlannedPayment, OutOfCoins> {
        self.expiry = expiry;
        while let Some(&(turn, coin)) = self.fresh.front()
            && (self.age_s(turn) >= 1.0 || self.fresh.len() as u64 > self.owner_coins.most_earned() / 2)
        {
            self.fresh.pop_front();
            coin.into_iter().for_each(|coin| self.owner_coins.put(coin));
        }
        if self.random.random_bool(self.workload.fresh_spends) {
            self.fresh_owed = MOST_FRESH_OWED.min(self.fresh_owed + 1);
        }

        let mut inputs = self.draw_inputs(self.fresh_owed > 0, expired)?;
        let (payment, outputs) = self.pay(&inputs, &owners_of(&inputs));
        let rival = if self.random.random_bool(self.workload.extra.rivals) {
            // With its inputs reversed, the rival has another home. Nobody spends the outputs of either payment, since
            // the generator cannot know the winner.
            inputs.reverse();
            Some(self.pay(&inputs, &owners_of(&inputs)).0.into())
        } else {
            self.fresh.extend(outputs.into_iter().map(|coin| (self.turns, Some(coin))));
            None
        };
        let forgery = self.random.random_bool(self.workload.extra.forgeries).then(|| self.forge(expired));
        self.turns += 1;
        Ok(PlannedPayment {
            payment,
            rival,
            forgery: forgery.transpose()?,
            drawn: std::mem::take(&mut self.drawn),
        })
    }

    /// Takes back the inputs of a payment that expired. Spending them again also shows that they were released.
    pub fn take_back(&mut self, expired: &Payment) {
        expired.inputs().for_each(|input| self.owner_coins.put(self.stock.coin_of(input)));
    }

    /// Undoes the latest turns, which were never sent.
    pub fn undo<'a>(&mut self, unsent: impl Iterator<Item = &'a Payment> + Clone) {
        let ids: HashSet<_> = unsent.clone().map(Payment::id).collect();
        self.fresh.retain(|(_, coin)| coin.is_some_and(|coin| !ids.contains(&coin.id.payment)));
        self.owner_coins.retain_earned(|coin| !ids.contains(&coin.id.payment));
        let inputs = unsent.flat_map(Payment::inputs).filter(|input| !ids.contains(&input.coin.payment));
        inputs.for_each(|input| self.owner_coins.put(self.stock.coin_of(input)));
    }

    /// The coins that are left if every payment so far is decided.
    pub fn finish(mut self) -> OwnerCoins {
        self.fresh.iter().filter_map(|(_, coin)| *coin).for_each(|coin| self.owner_coins.put(coin));
        self.owner_coins
    }

    fn age_s(&self, turn: u64) -> f64 {
        (self.turns - turn) as f64 / self.turns_per_s
    }

    /// Each round uses up a coin, so the loop ends.
    fn draw_inputs(
        &mut self,
        with_fresh: bool,
        expired: &HashSet<PaymentId>,
    ) -> Result<CoinList, OutOfCoins> {
        let mut inputs = self.draw_coins(with_fresh)?;
        loop {
            inputs.retain(|coin| !expired.contains(&coin.id.payment));
            if !inputs.is_empty() {
                return Ok(inputs);
            }
            inputs = self.draw_coins(false)?;
        }
    }

    fn draw_coins(&mut self, with_fresh: bool) -> Result<CoinList, OutOfCoins> {
        let count = self.workload.inputs.draw(&mut self.random);
        let shared = count > 1 && self.random.random_bool(self.workload.two_owners);
        let of_second = if shared { self.random.random_range(1..count) } else { 0 };
        let of_first = count - of_second;

        let mut inputs = CoinList::new();
        if with_fresh && let Some(coin) = self.take_fresh(of_first - 1) {
            inputs.push(coin);
            self.take_from(coin.owner, of_first - 1, &mut inputs);
        } else {
            let payer = self.owner_coins.find_payer(of_first, None, &mut self.random).ok_or(OutOfCoins)?;
            self.take_from(payer, of_first, &mut inputs);
        }
        if shared {
            let partner = self.owner_coins.find_payer(of_second, Some(inputs[0].owner), &mut self.random);
            self.take_from(partner.ok_or(OutOfCoins)?, of_second, &mut inputs);
        }
        self.drawn.short |= inputs.len() < count as usize;
        Ok(inputs)
    }

    fn take_from(&mut self, owner: Owner, count: u32, inputs: &mut CoinList) {
        inputs.extend((0..count).map_while(|_| self.owner_coins.take(&self.stock, owner)));
    }

    /// An output of the last second whose owner has `more` other coins.
    fn take_fresh(&mut self, more: u32) -> Option<StockCoin> {
        for _ in 0..MOST_FRESH_DRAWS {
            let place = self.random.random_range(0..self.fresh.len().max(1));
            if let &(turn, Some(coin)) = self.fresh.get(place)?
                && self.age_s(turn) >= YOUNGEST_FRESH_S
                && self.owner_coins.held_by(coin.owner) >= more
            {
                self.fresh_owed -= 1;
                self.drawn.fresh = true;
                return self.fresh[place].1.take();
            }
        }
        None
    }

    /// A payment of `inputs` to merchants, with change, and the coins that it creates.
    fn pay(&mut self, inputs: &[StockCoin], signers: &[Owner]) -> (Payment, CoinList) {
        let sum: u64 = inputs.iter().map(|coin| coin.amount.get()).sum();
        let count = sum.min(self.workload.outputs.draw(&mut self.random).into());
        let payee = |index| {
            let is_change = index > 0 && index == count - 1;
            let owner =
                if is_change { inputs[0].owner } else { self.random.sample(self.merchants) as Owner - 1 };
            let amount = sum / count + u64::from(index < sum % count);
            (owner, Amount::new(amount).expect("there are no more outputs than units"))
        };
        let payees: SmallVec<[(Owner, Amount); 6]> = (0..count).map(payee).collect();

        let output = |&(owner, amount): &_| Output { owner: self.stock.public_key(owner), amount };
        let mut draft = Draft::repeatable_transfer(
            inputs.iter().map(|coin| self.stock.input(coin)).collect(),
            payees.iter().map(output).collect(),
        );
        draft.placement = self.workload.placement.unwrap_or(draft.placement);
        (draft.nonce, draft.expiry) = (self.random.random(), self.expiry);
        let payment = self.sign(&draft.encode().expect("the workload was checked"), signers);

        let coin =
            |(&(owner, amount), index): (&_, u16)| StockCoin { id: payment.id().coin(index), owner, amount };
        let outputs = payees.iter().zip(0..).map(coin).collect();
        (payment, outputs)
    }

    fn sign(&mut self, body: &[u8], signers: &[Owner]) -> Payment {
        let message = self.stock.ledger().id.signed_message(&Sha256::digest(body).into());
        let length = body.len() + signers.len() * size_of::<Signature>();
        if self.block.capacity() < length {
            self.block = BytesMut::with_capacity(BLOCK_BYTES.max(length));
        }
        self.block.extend_from_slice(body);
        for &signer in signers {
            self.block.extend_from_slice(&self.signer.sign(self.stock.keys_of(signer), &message));
        }
        Payment::of_valid_bytes(self.block.split().freeze())
    }

    /// A payment with a wrong signature. Its coins are never used again, so that the signature is all that is ever
    /// wrong with it.
    fn forge(&mut self, expired: &HashSet<PaymentId>) -> Result<Box<Payment>, OutOfCoins> {
        let inputs = self.draw_inputs(false, expired)?;
        let mut signers = owners_of(&inputs);
        let forged = self.random.random_range(0..signers.len());
        signers[forged] = (signers[forged] + 1) % self.stock.owners();
        Ok(self.pay(&inputs, &signers).0.into())
    }
}

/// The owners of the inputs, in the order in which they sign. Each owner's coins are adjacent.
fn owners_of(inputs: &[StockCoin]) -> SmallVec<[Owner; 2]> {
    inputs.chunk_by(|a, b| a.owner == b.owner).map(|coins| coins[0].owner).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use tollgate_payment::{Backend, CoinId, Ledger, LedgerId, PublicKey, SignedPayment, Verifier};

    use super::*;
    use crate::LoadPart;

    const TURNS_PER_S: u64 = 1000;

    /// Runs the generators of two parts against a model ledger, which checks that each input is unspent.
    fn play(workload: Workload, coins: u64, turns: u64) -> Vec<SentMix> {
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
        let stock = Arc::new(Stock::new(ledger, &workload, coins, 7).unwrap());
        let mut unspent: HashMap<CoinId, (Output, Option<u64>)> = HashMap::new();
        let create = |unspent: &mut HashMap<_, _>, payment: &Payment, turn| {
            unspent.extend(payment.outputs().zip(0..).map(|(out, n)| (payment.id().coin(n), (out, turn))));
        };
        (0..stock.mints()).for_each(|number| create(&mut unspent, &stock.mint(number), None));
        assert_eq!(unspent.len() as u64, coins);

        let mut verifier = Verifier::new(ledger, Backend::Fallback, [0; 32]);
        let play_part = |part| {
            let owner_coins = OwnerCoins::new(&stock, part, coins);
            let mut generator = PaymentGenerator::new(
                workload.clone().into(),
                stock.clone(),
                owner_coins,
                TURNS_PER_S as f64,
                3,
            );
            let (mut fresh_spends, mut mix) = (0, SentMix::default());
            for now in 0..turns {
                let turn = generator.next_turn(stock.expiry(), &HashSet::new()).unwrap();
                turn.count_in(&mut mix);
                let (signed, payment) =
                    (SignedPayment::decode(turn.payment.submission().clone()).unwrap(), turn.payment);
                if now % 100 == 0 {
                    assert_eq!(verifier.verify([&signed]), [Ok(())]);
                }
                for input in payment.inputs() {
                    let (output, born) = unspent.remove(&input.coin).expect("the input is unspent");
                    assert_eq!((output.owner, output.amount), (input.owner, input.amount));
                    fresh_spends += u64::from(born.is_some_and(|born| now - born < TURNS_PER_S));
                }
                create(&mut unspent, &payment, Some(now));
            }
            assert_eq!(mix.fresh_spends, fresh_spends);
            mix
        };
        LoadPart::WHOLE.divide(2).map(play_part).collect()
    }

    #[test]
    fn retail_keeps_its_mix_long_after_the_starting_coins_are_gone() {
        for mix in play(Workload::retail(), 40_001, 100_000) {
            for (count, each, tolerance) in [
                (mix.inputs, 2.17, 0.03),
                (mix.outputs, 2.21, 0.03),
                (mix.signatures, 1.1, 0.005),
                (mix.fresh_spends, 0.1, 0.005),
                (mix.rivals, 0.001, 0.0004),
                (mix.forgeries, 0.001, 0.0004),
                (mix.short_of_inputs, 0.0, 0.0001),
            ] {
                assert!((count as f64 / mix.payments as f64 - each).abs() < tolerance, "{each}: {mix:?}");
            }
        }
    }

    #[test]
    fn pairs_always_have_two_of_everything() {
        for mix in play(Workload::pairs(), 10_000, 20_000) {
            assert_eq!([mix.inputs, mix.outputs, mix.signatures], [2 * mix.payments; 3]);
        }
    }

    /// Figures are compared between releases, so a workload file must go on giving the same payments.
    #[test]
    fn a_seed_gives_the_payments_that_it_always_gave() {
        let steady = Workload::parse(include_str!("../../../../../workloads/steady.toml")).unwrap();
        let digests = [Workload::retail(), Workload::pairs(), steady].map(|workload| {
            let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
            let stock = Stock::new(ledger, &workload, 20_000, 7).unwrap().expiring(Expiry(1 << 30));
            let coins = OwnerCoins::new(&stock, LoadPart::WHOLE, 20_000);
            let mut generator = PaymentGenerator::new(workload.into(), stock.into(), coins, 1000.0, 3);
            let mut digest = Sha256::new();
            for _ in 0..30_000 {
                let turn = generator.next_turn(Expiry(1 << 30), &HashSet::new()).unwrap();
                digest.update(turn.payment.submission());
                turn.rival.iter().chain(&turn.forgery).for_each(|it| digest.update(it.submission()));
            }
            u64::from_be_bytes(*digest.finalize().first_chunk().unwrap())
        });
        assert_eq!(digests, [8604699281137321564, 16970509900838621699, 8162648196944702241]);
    }
}
