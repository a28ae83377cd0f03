//! Which coins each owner has left to spend.
//!
//! Starting coins are only counted. Coins that the load's own payments created, the *earned* ones, wait in
//! one table, linked into a queue for each owner, so that a load can outlast its starting coins.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, RngExt};

use crate::stock::{Owner, StockCoin};
use crate::{LoadPart, Stock};

/// How many owners are drawn at random, before the search turns to those who have earned the most coins.
const EVEN_DRAWS: u32 = 4;
const MOST_DRAWS: u32 = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OwnerCoins {
    /// The owners whose starting coins are ours. Earned coins are ours whoever owns them.
    part: LoadPart,
    queues: Vec<CoinQueue>,
    earned: Vec<EarnedCoin>,
    vacant: Vec<u32>,
    /// Earned coins beyond this many are forgotten, and stay unspent.
    most_earned: u64,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct CoinQueue {
    starting: u32,
    earned: u32,
    oldest: u32,
    newest: u32,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct EarnedCoin {
    coin: StockCoin,
    next: u32,
}

impl OwnerCoins {
    pub fn new(stock: &Stock, part: LoadPart, most_earned: u64) -> Self {
        let mut queues = vec![CoinQueue::default(); stock.owners() as usize];
        for owner in (0..part.among(stock.owners().into())).map(|n| part.nth(n)) {
            queues[owner as usize].starting = stock.held_by(owner as Owner);
        }
        Self { part, queues, earned: Vec::new(), vacant: Vec::new(), most_earned }
    }

    /// Reserves the table's full size. Growing it in mid-run would copy it, and stop the sending for tens of
    /// milliseconds.
    pub fn make_room(&mut self) {
        self.earned.reserve_exact(self.most_earned as usize - self.earned.len());
    }

    pub fn part(&self) -> LoadPart {
        self.part
    }

    pub fn most_earned(&self) -> u64 {
        self.most_earned
    }

    pub fn held_by(&self, owner: Owner) -> u32 {
        let queue = &self.queues[owner as usize];
        queue.starting + queue.earned
    }

    /// `wanted` if it has that many `coins` here, or else the owner with the nearest number among ours, if that has.
    pub fn payer_like(&self, wanted: Owner, coins: u32) -> Option<Owner> {
        let last = self.part.among(self.queues.len() as u64) - 1;
        let ours = self.part.nth(last.min(u64::from(wanted) / self.part.count())) as Owner;
        [wanted, ours].into_iter().find(|&owner| self.held_by(owner) >= coins)
    }

    /// A random owner who has at least `coins` coins, or else the richest owner that the search met.
    pub fn find_payer(&self, coins: u32, except: Option<Owner>, random: &mut impl Rng) -> Option<Owner> {
        let own_owners = self.part.among(self.queues.len() as u64);
        let mut richest = (0, None);
        for draw in 0..MOST_DRAWS {
            let owner = if draw < EVEN_DRAWS || draw % 2 == 0 || self.earned.is_empty() {
                self.part.nth(random.random_range(0..own_owners)) as Owner
            } else {
                self.earned[random.random_range(0..self.earned.len())].coin.owner
            };
            let held = if Some(owner) == except { 0 } else { self.held_by(owner) };
            if held >= coins {
                return Some(owner);
            } else if held > richest.0 {
                richest = (held, Some(owner));
            }
        }
        richest.1
    }

    /// The owner's oldest coin.
    pub fn take(&mut self, stock: &Stock, owner: Owner) -> Option<StockCoin> {
        let queue = &mut self.queues[owner as usize];
        if queue.starting > 0 {
            queue.starting -= 1;
            return Some(stock.coin(owner, queue.starting));
        }
        queue.earned = queue.earned.checked_sub(1)?;
        let EarnedCoin { coin, next } = self.earned[queue.oldest as usize];
        self.vacant.push(queue.oldest);
        queue.oldest = next;
        Some(coin)
    }

    pub fn put(&mut self, coin: StockCoin) {
        let entry = EarnedCoin { coin, next: 0 };
        let place = if let Some(place) = self.vacant.pop() {
            self.earned[place as usize] = entry;
            place
        } else if (self.earned.len() as u64) < self.most_earned {
            self.earned.push(entry);
            self.earned.len() as u32 - 1
        } else {
            return;
        };
        let queue = &mut self.queues[coin.owner as usize];
        match queue.earned {
            0 => queue.oldest = place,
            _ => self.earned[queue.newest as usize].next = place,
        }
        queue.newest = place;
        queue.earned += 1;
    }

    pub fn retain_earned(&mut self, keep: impl Fn(&StockCoin) -> bool) {
        let of_owner = |queue: &CoinQueue| {
            (0..queue.earned).scan(queue.oldest, |place, _| {
                let EarnedCoin { coin, next } = self.earned[*place as usize];
                *place = next;
                Some(coin)
            })
        };
        let kept = Vec::from_iter(self.queues.iter().flat_map(of_owner).filter(keep));
        self.forget_earned();
        kept.into_iter().for_each(|coin| self.put(coin));
    }

    /// Forgets the earned coins, for when it is not known which of their payments were accepted.
    pub fn forget_earned(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.earned = 0);
        self.earned.clear();
        self.vacant.clear();
    }
}
