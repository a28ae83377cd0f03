//! Generates the payments of a run as the workload describes them. Each planned payment is a *turn*.
//!
//! The generator never looks at responses. It assumes that each payment's outputs will exist, and leaves it to the
//! sender to hold back a payment whose parent is not acked yet. So a seed always gives the same payments, apart from
//! their expiries. The exception is a payment that expires: its outputs are skipped, and its inputs are used again.
//!
//! A payment's first input decides most about it. That is the *head* of a chain, a coin of the hot shard, a fresh
//! output, or else any coin of a random payer.

use std::sync::Arc;

use bytes::BytesMut;
use hashbrown::HashSet;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Zipf;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use thiserror::Error;
use tollgate_payment::{Amount, Draft, Expiry, Payment, PaymentId, Placement, Signature};

use super::owner_coins::OwnerCoins;
use super::recent_coins::RecentCoins;
use super::signer::Signer;
use super::tally::SentMix;
use crate::stock::{Owner, StockCoin};
use crate::{Stock, Workload};

/// A fresh spend that finds no fitting output is made up for by a later payment.
const MOST_FRESH_OWED: u32 = 64;
const BLOCK_BYTES: usize = 64 << 10;
/// The hot shard is the one that has these first slots, which are a 4,096th of all IDs.
const HOT_SLOTS: u16 = 16;
/// The outputs of a payment that brings the first coins to the hot shard.
const HOT_SEEDS: u32 = 32;
/// Hot payments make more hot coins until those are this old when they are spent, so that none waits for its parent.
const HOT_COINS_WAIT_S: f64 = 0.5;
/// A forger sets aside this many lists of coins at most, and one coin in this many.
const MOST_FORGED_LISTS: usize = 4096;
const FORGED_ONE_IN: u64 = 16;

#[derive(Debug, Error)]
#[error("the workload has run out of coins; start with more")]
pub struct OutOfCoins;

/// One planned payment, and what is sent along with it.
pub(super) struct PlannedPayment {
    /// With its signatures.
    pub payment: Payment,
    /// Boxed, since few payments have any and millions may wait to be sent.
    pub company: Option<Box<Company>>,
    pub drawn: Drawn,
}

#[derive(Default)]
pub(super) struct Company {
    pub rivals: Vec<Payment>,
    pub forgeries: Vec<Payment>,
}

/// What a payment does not show of how it was drawn.
#[derive(Clone, Copy, Default)]
pub(super) struct Drawn {
    fresh: bool,
    short: bool,
    other_payer: bool,
    hot: bool,
    /// It spends the head of a chain, and is sent without waiting for its parents.
    pub chained: bool,
    /// It is sent late, so that its child comes first.
    pub late: bool,
}

impl PlannedPayment {
    pub fn count_in(&self, mix: &mut SentMix) {
        let Self { payment, company, drawn } = self;
        mix.payments += 1;
        mix.inputs += u64::from(payment.input_count());
        mix.outputs += u64::from(payment.output_count());
        mix.signatures +=
            ((payment.submission().len() - payment.body().len()) / size_of::<Signature>()) as u64;
        mix.fresh_spends += u64::from(drawn.fresh);
        mix.short_of_inputs += u64::from(drawn.short);
        mix.other_payers += u64::from(drawn.other_payer);
        mix.on_hot_shard += u64::from(drawn.hot);
        mix.chained += u64::from(drawn.chained);
        mix.late_parents += u64::from(drawn.late);
        if let Some(company) = company {
            mix.rivals += company.rivals.len() as u64;
            mix.forgeries += company.forgeries.len() as u64;
        }
    }
}

/// Where a payment is meant to land.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Anywhere,
    /// It follows a coin of the hot shard.
    Hot,
    /// There is no such coin, so its nonce is drawn until it scatters there.
    FirstHot,
    /// It scatters. If it followed its first input to the hot shard, all coins would gather there in the end.
    Away,
}

pub(super) struct PaymentGenerator {
    workload: Arc<Workload>,
    stock: Arc<Stock>,
    owner_coins: OwnerCoins,
    random: Xoshiro256PlusPlus,
    signer: Signer,
    merchants: Zipf<f64>,
    payers: Option<Zipf<f64>>,
    fresh: RecentCoins,
    fresh_owed: u32,
    hot: RecentCoins,
    /// The output that the next turn spends.
    head: Option<StockCoin>,
    /// The inputs that a forger uses again and again, and how many coins that is.
    forged: (Vec<CoinList>, u64),
    /// The number of outputs that goes with the latest inputs, if the two are not drawn apart.
    outputs_wanted: Option<u32>,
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
        let zipf = |exponent| Zipf::new(stock.owners().into(), exponent).expect("the workload was checked");
        Self {
            merchants: zipf(workload.merchant_zipf),
            payers: (workload.payer_zipf > 0.0).then(|| zipf(workload.payer_zipf)),
            fresh: RecentCoins::new(turns_per_s, 0, owner_coins.most_earned() / 2),
            hot: RecentCoins::new(turns_per_s, HOT_SEEDS as usize, owner_coins.most_earned() / 4),
            signer: Signer::new(&mut random, stock.is_guarded()),
            random,
            workload,
            stock,
            owner_coins,
            fresh_owed: 0,
            head: None,
            forged: Default::default(),
            outputs_wanted: None,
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
        self.fresh.release(self.turns, |coin| self.owner_coins.put(coin));
        self.hot.release(self.turns, |coin| self.owner_coins.put(coin));
        if self.random.random_bool(self.workload.fresh_spends) {
            self.fresh_owed = MOST_FRESH_OWED.min(self.fresh_owed + 1);
        }

        let (mut inputs, aim) = self.aim_and_draw(expired)?;
        let (payment, outputs) = self.pay(&inputs, &owners_of(&inputs), aim);
        self.drawn.hot = self.is_hot(payment.id());
        let mut company = Company::default();
        if self.random.random_bool(self.workload.extra.rivals) && aim != Aim::FirstHot {
            // With its inputs reversed, a rival has another home. Nobody spends the outputs of any of them, since the
            // generator cannot know the winner.
            for _ in 0..self.workload.extra.rivals_each.unwrap_or(1) {
                inputs.reverse();
                company.rivals.push(self.pay(&inputs, &owners_of(&inputs), aim).0);
            }
        } else {
            self.keep(outputs);
        }
        let certain = (self.workload.extra.forgeries.ceil() - 1.0).max(0.0);
        for _ in
            0..certain as u32 + u32::from(self.random.random_bool(self.workload.extra.forgeries - certain))
        {
            company.forgeries.push(self.forge(expired)?);
        }
        self.turns += 1;
        let is_alone = company.rivals.is_empty() && company.forgeries.is_empty();
        Ok(PlannedPayment {
            payment,
            company: (!is_alone).then(|| company.into()),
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
        let kept = self.fresh.drain().chain(self.hot.drain()).chain(self.head.take());
        let kept = Vec::from_iter(kept.filter(|coin| !ids.contains(&coin.id.payment)));
        self.owner_coins.retain_earned(|coin| !ids.contains(&coin.id.payment));
        kept.into_iter().for_each(|coin| self.owner_coins.put(coin));
        let inputs = unsent.flat_map(Payment::inputs).filter(|input| !ids.contains(&input.coin.payment));
        inputs.for_each(|input| self.owner_coins.put(self.stock.coin_of(input)));
    }

    /// The coins that are left if every payment so far is decided.
    pub fn finish(mut self) -> OwnerCoins {
        let kept = self.fresh.drain().chain(self.hot.drain()).chain(self.head);
        kept.for_each(|coin| self.owner_coins.put(coin));
        self.owner_coins
    }

    fn is_hot(&self, id: PaymentId) -> bool {
        self.workload.hot_shard > 0.0 && id.slot() < HOT_SLOTS
    }

    /// Chooses this turn's inputs, and where it lands. A chain stays where it began.
    fn aim_and_draw(&mut self, expired: &HashSet<PaymentId>) -> Result<(CoinList, Aim), OutOfCoins> {
        if let Some(head) = self.head.take() {
            self.drawn.chained = true;
            let aim = if self.is_hot(head.id.payment) { Aim::Hot } else { Aim::Anywhere };
            return Ok((self.draw_inputs(Some(head), false, expired)?, aim));
        }
        if self.workload.hot_shard > 0.0 && self.random.random_bool(self.workload.hot_shard) {
            let (is_too_young, first) =
                (self.hot.oldest_s(self.turns) < HOT_COINS_WAIT_S, self.hot.take_oldest());
            let inputs = self.draw_inputs(first, false, expired)?;
            let fewest = if first.is_none() { HOT_SEEDS } else { 1 + u32::from(is_too_young) };
            self.outputs_wanted = Some(self.draw_output_count().max(fewest));
            return Ok((inputs, if first.is_some() { Aim::Hot } else { Aim::FirstHot }));
        }
        let inputs = self.draw_inputs(None, self.fresh_owed > 0, expired)?;
        let aim = if self.is_hot(inputs[0].id.payment) { Aim::Away } else { Aim::Anywhere };
        Ok((inputs, aim))
    }

    /// Keeps this turn's outputs for later ones.
    fn keep(&mut self, mut outputs: CoinList) {
        if let Some(chains) = self.workload.chains
            && self.random.random_bool(chains.share)
        {
            self.head = outputs.pop();
            self.drawn.late = self.random.random_bool(chains.children_first);
        }
        let recent = if self.drawn.hot { &mut self.hot } else { &mut self.fresh };
        recent.extend(self.turns, outputs);
    }

    /// Each round uses up a coin, so the loop ends.
    fn draw_inputs(
        &mut self,
        first: Option<StockCoin>,
        with_fresh: bool,
        expired: &HashSet<PaymentId>,
    ) -> Result<CoinList, OutOfCoins> {
        let mut inputs = self.draw_coins(first, with_fresh)?;
        loop {
            inputs.retain(|coin| !expired.contains(&coin.id.payment));
            if !inputs.is_empty() {
                return Ok(inputs);
            }
            inputs = self.draw_coins(None, false)?;
        }
    }

    fn draw_coins(&mut self, first: Option<StockCoin>, with_fresh: bool) -> Result<CoinList, OutOfCoins> {
        let shape = self.workload.shapes.draw(&mut self.random);
        self.outputs_wanted = shape.map(|(_, outputs)| outputs);
        let count = shape.map_or_else(|| self.workload.inputs.draw(&mut self.random), |(inputs, _)| inputs);
        let shared = count > 1 && self.random.random_bool(self.workload.two_owners);
        let mut of_first = count - if shared { self.random.random_range(1..count) } else { 0 };
        if let Some(first) = first {
            // A second owner makes up for the coins that this one lacks.
            of_first = of_first.min(1 + self.owner_coins.held_by(first.owner));
        }

        let mut inputs = CoinList::new();
        if let Some(coin) = first.or_else(|| with_fresh.then(|| self.take_fresh(of_first - 1))?) {
            inputs.push(coin);
            self.take_from(coin.owner, of_first - 1, &mut inputs);
        } else {
            let payer = self.find_payer(of_first).ok_or(OutOfCoins)?;
            self.take_from(payer, of_first, &mut inputs);
        }
        if let of_second @ 1.. = count - of_first {
            let partner = self.owner_coins.find_payer(of_second, Some(inputs[0].owner), &mut self.random);
            self.take_from(partner.ok_or(OutOfCoins)?, of_second, &mut inputs);
        }
        self.drawn.short |= inputs.len() < count as usize;
        Ok(inputs)
    }

    fn draw_output_count(&mut self) -> u32 {
        self.outputs_wanted.unwrap_or_else(|| self.workload.outputs.draw(&mut self.random))
    }

    /// A busy payer can spend only what it has been paid, so another may have to stand in.
    fn find_payer(&mut self, coins: u32) -> Option<Owner> {
        if let Some(payers) = self.payers {
            match self.owner_coins.payer_like(self.random.sample(payers) as Owner - 1, coins) {
                Some(payer) => return Some(payer),
                None => self.drawn.other_payer = true,
            }
        }
        self.owner_coins.find_payer(coins, None, &mut self.random)
    }

    fn take_from(&mut self, owner: Owner, count: u32, inputs: &mut CoinList) {
        inputs.extend((0..count).map_while(|_| self.owner_coins.take(&self.stock, owner)));
    }

    /// An output of the last second whose owner has `more` other coins.
    fn take_fresh(&mut self, more: u32) -> Option<StockCoin> {
        let fits = |coin: &StockCoin| self.owner_coins.held_by(coin.owner) >= more;
        let coin = self.fresh.take_fresh(self.turns, &mut self.random, fits)?;
        self.fresh_owed -= 1;
        self.drawn.fresh = true;
        Some(coin)
    }

    /// A payment of `inputs` to merchants, with change, and the coins that it creates.
    fn pay(&mut self, inputs: &[StockCoin], signers: &[Owner], aim: Aim) -> (Payment, CoinList) {
        let sum: u64 = inputs.iter().map(|coin| coin.amount.get()).sum();
        let count = sum.min(self.draw_output_count().into());
        let payee = |index| {
            let is_change = index > 0 && index == count - 1;
            let owner =
                if is_change { inputs[0].owner } else { self.random.sample(self.merchants) as Owner - 1 };
            let amount = sum / count + u64::from(index < sum % count);
            (owner, Amount::new(amount).expect("there are no more outputs than units"))
        };
        let payees: SmallVec<[(Owner, Amount); 6]> = (0..count).map(payee).collect();

        let output = |&(owner, amount): &_| self.stock.output(owner, amount);
        let mut draft = Draft::repeatable_transfer(
            inputs.iter().map(|coin| self.stock.input(coin)).collect(),
            payees.iter().map(output).collect(),
        );
        draft.placement = match aim {
            Aim::Anywhere => self.workload.placement.unwrap_or(draft.placement),
            Aim::Hot => Placement::Follow,
            Aim::FirstHot | Aim::Away => Placement::Scatter,
        };
        draft.expiry = self.expiry;
        let (body, digest) = loop {
            draft.nonce = self.random.random();
            let body = draft.encode().expect("the workload was checked");
            let digest: [u8; 32] = Sha256::digest(&body).into();
            if aim != Aim::FirstHot || self.is_hot(PaymentId(digest)) {
                break (body, digest);
            }
        };
        let payment = self.sign(&body, &digest, signers);

        let coin =
            |(&(owner, amount), index): (&_, u16)| StockCoin { id: payment.id().coin(index), owner, amount };
        let outputs = payees.iter().zip(0..).map(coin).collect();
        (payment, outputs)
    }

    fn sign(&mut self, body: &[u8], digest: &[u8; 32], signers: &[Owner]) -> Payment {
        let message = self.stock.ledger().id.signed_message(digest);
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

    /// A payment with a wrong signature. Its coins are never spent, so that the signature is all that is ever wrong
    /// with it.
    fn forge(&mut self, expired: &HashSet<PaymentId>) -> Result<Payment, OutOfCoins> {
        let inputs = self.inputs_to_forge(expired)?;
        let mut signers = owners_of(&inputs);
        let forged = self.random.random_range(0..signers.len());
        signers[forged] = (signers[forged] + 1) % self.stock.owners();
        Ok(self.pay(&inputs, &signers, Aim::Anywhere).0)
    }

    /// A client that forges more than it pays would soon have set all its coins aside, so it names some again.
    fn inputs_to_forge(&mut self, expired: &HashSet<PaymentId>) -> Result<CoinList, OutOfCoins> {
        let (lists, coins) = &self.forged;
        if lists.len() >= MOST_FORGED_LISTS || *coins > self.owner_coins.most_earned() / FORGED_ONE_IN {
            let list = &lists[self.random.random_range(0..lists.len())];
            if !list.iter().any(|coin| expired.contains(&coin.id.payment)) {
                return Ok(list.clone());
            }
            self.forged = Default::default();
        }
        let inputs = self.draw_inputs(None, false, expired)?;
        if self.workload.extra.forgeries > 1.0 {
            self.forged.0.push(inputs.clone());
            self.forged.1 += inputs.len() as u64;
        }
        Ok(inputs)
    }
}

/// The owners of the inputs, in the order in which they sign. Each owner's coins are adjacent.
fn owners_of(inputs: &[StockCoin]) -> SmallVec<[Owner; 2]> {
    inputs.chunk_by(|a, b| a.owner == b.owner).map(|coins| coins[0].owner).collect()
}

#[cfg(test)]
mod tests;
