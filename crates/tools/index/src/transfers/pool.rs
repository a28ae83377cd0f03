//! Choosing among one account's coins, for one batch.
//!
//! An account that runs short of coins has its change split, and one with coins to spare has its smallest folded in. So the
//! number of its coins follows the number of its transfers that are under way.

use std::collections::{BTreeMap, HashSet};

use tollgate_payment::{Amount, CoinId, Input, MAX_INPUTS};

use super::book::{Fate, Open};

/// Enough for the merges of one answer.
pub(super) const MOST_COINS: usize = MOST_MERGES * MAX_INPUTS;
const MOST_MERGES: usize = 16;
const MOST_PIECES: u64 = 32;
/// So many coins are left alone, beside those that the next batches may need.
const KEPT_COINS: usize = 4;
const FOLDED_AT_ONCE: usize = 2;

type Coins = BTreeMap<(Amount, CoinId), Input>;

#[derive(Default)]
pub(super) struct Pool {
    free: Coins,
    /// Stalled bodies have these, so they are taken last.
    contested: Coins,
    held: HashSet<CoinId>,
    stalled: HashSet<CoinId>,
    /// Of the free coins.
    sum: u128,
    under_way: usize,
}

impl Pool {
    /// It begins with the change of the account's accepted bodies, which the database does not have yet.
    pub fn beside<'a>(open: impl Iterator<Item = &'a Open>) -> Self {
        let (mut pool, mut change) = (Self::default(), Vec::new());
        for it in open {
            let fate = it.fate();
            let holders = if fate == Fate::Stalled { &mut pool.stalled } else { &mut pool.held };
            holders.extend(it.body.inputs().map(|it| it.coin));
            pool.under_way += usize::from(fate == Fate::UnderWay);
            if fate == Fate::Accepted {
                change.extend(it.body.coins().filter(|coin| coin.owner == it.account.owner));
            }
        }
        pool.add(&change);
        pool
    }

    pub fn add(&mut self, coins: &[Input]) {
        for &coin in coins.iter().filter(|it| !self.held.contains(&it.coin)) {
            if self.stalled.contains(&coin.coin) {
                self.contested.insert((coin.amount, coin.coin), coin);
            } else if self.free.insert((coin.amount, coin.coin), coin).is_none() {
                self.sum += u128::from(coin.amount.get());
            }
        }
    }

    pub fn free_coins(&self) -> usize {
        self.free.len()
    }

    /// Whether so many transfers of this sum could use no further coins.
    pub fn is_enough(&self, transfers: usize, sum: u128) -> bool {
        self.free.len() >= MOST_COINS || (self.free.len() >= transfers && self.sum >= sum)
    }

    /// The smallest coin that is enough, or else the largest ones. The amount is below 2^63, so their sum fits.
    pub fn take(&mut self, amount: Amount) -> Option<Vec<Input>> {
        if self.sum < amount.get().into() {
            self.sum += sum(self.contested.values());
            self.free.append(&mut self.contested);
        }
        if self.sum < amount.get().into() {
            return None;
        }
        let lowest = (amount, tollgate_payment::PaymentId([0; 32]).coin(0));
        let mut coins = Vec::from_iter(self.free.range(lowest..).next().map(|it| *it.1));
        let mut missing = amount.get().saturating_sub(sum(&coins) as u64);
        for coin in self.free.values().rev().take(MAX_INPUTS) {
            if missing == 0 {
                break;
            }
            missing = missing.saturating_sub(coin.amount.get());
            coins.push(*coin);
        }
        (missing == 0).then(|| self.remove(coins))
    }

    /// The inputs of payments that gather coins, if one payment cannot [take](Self::take) enough of them.
    pub fn take_merges(&mut self, amount: Amount) -> Vec<Vec<Input>> {
        let (mut merges, mut missing) = (Vec::new(), u128::from(amount.get()));
        while self.free.len() >= MAX_INPUTS && missing > 0 && merges.len() < MOST_MERGES {
            let coins = self.free.values().rev().take(MAX_INPUTS).copied().collect();
            merges.push(self.remove(coins));
            missing = missing.saturating_sub(merges.last().map_or(0, sum));
        }
        merges
    }

    /// Adds the smallest coins to a transfer's inputs, if they can be spared after a batch of so many.
    pub fn fold_into(&mut self, inputs: &mut Vec<Input>, transfers: usize) {
        let spare = self.free.len().saturating_sub(KEPT_COINS + 2 * (transfers + self.under_way));
        let dust = Vec::from_iter(self.free.values().take(spare.min(FOLDED_AT_ONCE)).copied());
        if inputs.len() + dust.len() <= MAX_INPUTS && sum(&*inputs) + sum(&dust) <= u64::MAX.into() {
            inputs.extend(self.remove(dust));
        }
    }

    fn remove(&mut self, coins: Vec<Input>) -> Vec<Input> {
        coins.iter().for_each(|it| _ = self.free.remove(&(it.amount, it.coin)));
        self.sum -= sum(&coins);
        coins
    }
}

pub(super) fn sum<'a>(coins: impl IntoIterator<Item = &'a Input>) -> u128 {
    coins.into_iter().map(|it| u128::from(it.amount.get())).sum()
}

/// Divides change evenly, for so many further transfers of about this amount.
pub(super) fn split(change: u64, further: usize, amount: u64) -> impl Iterator<Item = Amount> {
    let pieces = (1 + further as u64).min(MOST_PIECES).min(change / amount).max(1);
    (0..pieces).filter_map(move |piece| Amount::new(change / pieces + u64::from(piece < change % pieces)))
}
