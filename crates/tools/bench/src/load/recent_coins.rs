//! Outputs that the generator keeps from their owners for a second, because it has a use for young ones.

use std::collections::VecDeque;

use rand::{Rng, RngExt};

use crate::stock::StockCoin;

/// A *fresh* spend uses an output of the last second. Its parent was planned at least this long before it, so that the
/// parent's ack has normally arrived.
const YOUNGEST_FRESH_S: f64 = 0.1;
const MOST_FRESH_DRAWS: u32 = 64;

/// Time is counted in turns here.
pub(super) struct RecentCoins {
    /// Each with the turn that made it. Those spent already have left a gap.
    coins: VecDeque<(u64, Option<StockCoin>)>,
    turns_per_s: f64,
    /// It keeps this many however old they are, and never more than `most`.
    fewest: usize,
    most: u64,
}

impl RecentCoins {
    pub fn new(turns_per_s: f64, fewest: usize, most: u64) -> Self {
        Self { coins: VecDeque::new(), turns_per_s, fewest, most }
    }

    pub fn extend(&mut self, now: u64, coins: impl IntoIterator<Item = StockCoin>) {
        self.coins.extend(coins.into_iter().map(|coin| (now, Some(coin))));
    }

    /// Hands over the coins that it need not keep any longer.
    pub fn release(&mut self, now: u64, mut to: impl FnMut(StockCoin)) {
        while self.coins.len() > self.fewest
            && (self.oldest_s(now) >= 1.0 || self.coins.len() as u64 > self.most)
        {
            self.take_oldest().into_iter().for_each(&mut to);
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = StockCoin> {
        self.coins.drain(..).filter_map(|(_, coin)| coin)
    }

    /// The age of the oldest, or zero.
    pub fn oldest_s(&self, now: u64) -> f64 {
        self.coins.front().map_or(0.0, |&(turn, _)| (now - turn) as f64 / self.turns_per_s)
    }

    pub fn take_oldest(&mut self) -> Option<StockCoin> {
        self.coins.pop_front()?.1
    }

    /// A random coin that `fits` and is old enough for a fresh spend.
    pub fn take_fresh(
        &mut self,
        now: u64,
        random: &mut impl Rng,
        fits: impl Fn(&StockCoin) -> bool,
    ) -> Option<StockCoin> {
        for _ in 0..MOST_FRESH_DRAWS {
            let place = random.random_range(0..self.coins.len().max(1));
            if let &(turn, Some(coin)) = self.coins.get(place)?
                && (now - turn) as f64 / self.turns_per_s >= YOUNGEST_FRESH_S
                && fits(&coin)
            {
                return self.coins[place].1.take();
            }
        }
        None
    }
}
