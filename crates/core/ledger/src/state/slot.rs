//! The unspent coins of one slot, or of one part of a crowded slot.
//!
//! They lie in small pages of one size. So growing copies nothing, and leaves the allocator no odd scraps.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use tollgate_payment::{Amount, CoinId, Output, PaymentId, PublicKey};

use super::index::Index;

const OWNER_AT: usize = 34;
const AMOUNT_AT: usize = OWNER_AT + 32;
pub(super) const COIN_BYTES: usize = AMOUNT_AT + 8;
/// These all but fill the allocator's blocks of 1,280 bytes.
const PAGE_COINS: usize = 17;

/// ID, owner and amount, as they are also written in a checkpoint. An amount of zero marks a hole.
pub(super) type StoredCoin = [u8; COIN_BYTES];
const HOLE: StoredCoin = [0; COIN_BYTES];

#[derive(Clone, Default)]
pub(super) struct Slot {
    index: Index,
    #[expect(clippy::vec_box, reason = "pages must not move or merge")]
    pages: Vec<Box<[StoredCoin; PAGE_COINS]>>,
    /// Positions that have ever held a coin. Those that the index lacks are holes.
    used: u32,
    /// Where the next coin goes: the first hole, which holds the position after it, or else `used`.
    vacant: u32,
}

impl Slot {
    pub fn of<'a>(coins: impl Iterator<Item = &'a StoredCoin>, hasher: &DefaultHashBuilder) -> Self {
        let mut slot = Self::default();
        for coin in coins {
            slot.insert(hash(hasher, &id_of(coin)), coin);
        }
        slot
    }

    pub fn count(&self) -> u64 {
        self.index.len().into()
    }

    /// Coins drift between slots, and each would otherwise keep the memory of its fullest day.
    pub fn has_many_holes(&self) -> bool {
        u64::from(self.used) - self.count() > self.count() / 8 + PAGE_COINS as u64
    }

    pub fn coins(&self) -> impl Iterator<Item = &StoredCoin> {
        self.pages.iter().flat_map(|page| page.iter()).filter(|coin| output_of(coin).is_some())
    }

    pub fn get(&self, hash: u32, id: &CoinId) -> Option<Output> {
        output_of(at(&self.pages, self.index.find(hash, |position| id_of(at(&self.pages, position)) == *id)?))
    }

    pub fn insert(&mut self, hash: u32, coin: &StoredCoin) {
        let position = self.vacant;
        if position < self.used {
            self.vacant = u32::from_le_bytes(field(at(&self.pages, position), 0));
        } else {
            if position as usize == self.pages.len() * PAGE_COINS {
                self.pages.push(Box::new([HOLE; PAGE_COINS]));
            }
            self.used += 1;
            self.vacant = self.used;
        }
        *self.at_mut(position) = *coin;
        self.index.insert(hash, position);
    }

    pub fn remove(&mut self, hash: u32, id: &CoinId) -> Option<StoredCoin> {
        let position = self.index.remove(hash, |position| id_of(at(&self.pages, position)) == *id)?;
        let mut hole = HOLE;
        hole[..4].copy_from_slice(&std::mem::replace(&mut self.vacant, position).to_le_bytes());
        Some(std::mem::replace(self.at_mut(position), hole))
    }

    /// Reads the part of the index that `hash` needs. The result means nothing.
    pub fn touch_index(&self, hash: u32) -> u32 {
        self.index.touch(hash)
    }

    /// Where the coin with this hash probably is, or else would go.
    pub fn likely_position(&self, hash: u32) -> u32 {
        self.index.find(hash, |_| true).unwrap_or(self.vacant)
    }

    /// Reads both ends of a coin. The result means nothing.
    pub fn touch_coin(&self, position: u32) -> u8 {
        let Some(page) = self.pages.get(position as usize / PAGE_COINS) else { return 0 };
        let [first, .., last] = &page[position as usize % PAGE_COINS];
        first ^ last
    }

    fn at_mut(&mut self, position: u32) -> &mut StoredCoin {
        &mut self.pages[position as usize / PAGE_COINS][position as usize % PAGE_COINS]
    }
}

fn at(pages: &[Box<[StoredCoin; PAGE_COINS]>], position: u32) -> &StoredCoin {
    &pages[position as usize / PAGE_COINS][position as usize % PAGE_COINS]
}

/// The ID of a coin that exists is a digest, so its last half tells it apart as well as the whole.
pub(super) fn hash(hasher: &DefaultHashBuilder, id: &CoinId) -> u32 {
    (hasher.hash_one(u128::from_le_bytes(field(&id.payment.0, 16)) ^ u128::from(id.index)) >> 32) as u32
}

pub(super) fn coin(id: &CoinId, output: Output) -> StoredCoin {
    let mut coin = HOLE;
    coin[..32].copy_from_slice(&id.payment.0);
    coin[32..OWNER_AT].copy_from_slice(&id.index.to_be_bytes());
    coin[OWNER_AT..AMOUNT_AT].copy_from_slice(&output.owner.0);
    coin[AMOUNT_AT..].copy_from_slice(&output.amount.get().to_le_bytes());
    coin
}

pub(super) fn id_of(coin: &StoredCoin) -> CoinId {
    PaymentId(field(coin, 0)).coin(u16::from_be_bytes(field(coin, 32)))
}

/// `None` for a hole.
pub(super) fn output_of(coin: &StoredCoin) -> Option<Output> {
    let amount = Amount::new(u64::from_le_bytes(field(coin, AMOUNT_AT)))?;
    Some(Output { owner: PublicKey(field(coin, OWNER_AT)), amount })
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the layout is fixed")
}
