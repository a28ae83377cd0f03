//! The unspent coins of a range, in memory.
//!
//! Each slot has a small slab and a small index into it, so nothing ever grows in one long step, and a
//! split hands over whole slots. A capture walks the slots in order. Changes to a slot that it has not
//! reached are noted, and undone in the copy, so the copy is of one moment though the shard never stops.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use tollgate_payment::{Amount, CoinId, Output, PublicKey};
use tollgate_topology::IdRange;

const ID_BYTES: usize = 34;
const AMOUNT_AT: usize = ID_BYTES + 32;
pub(super) const COIN_BYTES: usize = AMOUNT_AT + 8;

/// ID, owner and amount, as they are also written in a checkpoint. An amount of zero marks a hole.
pub(super) type Coin = [u8; COIN_BYTES];
type Key = [u8; ID_BYTES];

#[derive(Clone)]
pub(super) struct Coins {
    first_slot: u16,
    slots: Vec<Slot>,
    count: u64,
    /// Seeded at random, since clients can grind IDs. Nothing that is replicated depends on it.
    hasher: DefaultHashBuilder,
    capture: Option<Capture>,
}

#[derive(Clone, Default)]
struct Slot {
    index: HashTable<u32>,
    slab: Vec<Coin>,
    /// Each hole holds the position of the next. Their number is what the index lacks of the slab.
    first_hole: u32,
}

#[derive(Clone, Default)]
struct Capture {
    next_slot: usize,
    /// For slots not yet reached: what each position held before it first changed, oldest first.
    undo: HashMap<usize, Vec<(u32, Coin)>>,
    /// Copied out of a slot and not yet handed on.
    copied: Vec<Coin>,
}

const WARM_AT_ONCE: usize = 64;
const HOLE: Coin = [0; COIN_BYTES];

impl Coins {
    pub fn new(range: IdRange) -> Self {
        let (first_slot, last_slot) = (slot_of(range.first), slot_of(range.last));
        let slots = (first_slot..=last_slot).map(|_| Slot::default()).collect();
        Self { first_slot, slots, count: 0, hasher: DefaultHashBuilder::default(), capture: None }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn get(&self, id: &CoinId) -> Option<Output> {
        let key = key(id);
        let slot = &self.slots[self.slot_number(&key)];
        let position =
            slot.index.find(hash(&self.hasher, &key), |&at| *key_of(&slot.slab[at as usize]) == key)?;
        output_of(&slot.slab[*position as usize])
    }

    /// Brings into the cache what finding or creating these coins will touch. Each costs several misses, one
    /// after another. In a loop this tight the processor overlaps those of many coins.
    pub fn warm(&self, ids: &[CoinId]) {
        for ids in ids.chunks(WARM_AT_ONCE) {
            let mut places = [(&self.slots[0], 0); WARM_AT_ONCE];
            let places = &mut places[..ids.len()];
            for (place, key) in places.iter_mut().zip(ids.iter().map(key)) {
                *place = (&self.slots[self.slot_number(&key)], hash(&self.hasher, &key));
            }
            for (slot, found) in places.iter_mut() {
                *found = slot.index.iter_hash(*found).next().map_or(slot.next_position(), |&at| at).into();
            }
            let coins = places.iter().filter_map(|(slot, position)| slot.slab.get(*position as usize));
            std::hint::black_box(coins.fold(0, |any, coin| any ^ coin[0] ^ coin[COIN_BYTES - 1]));
        }
    }

    pub fn insert(&mut self, id: &CoinId, output: Output) {
        let mut coin = HOLE;
        coin[..ID_BYTES].copy_from_slice(&key(id));
        coin[ID_BYTES..AMOUNT_AT].copy_from_slice(&output.owner.0);
        coin[AMOUNT_AT..].copy_from_slice(&output.amount.get().to_le_bytes());
        self.insert_coin(&coin);
    }

    /// The coin must not be here already.
    pub fn insert_coin(&mut self, coin: &Coin) {
        let number = self.slot_number(key_of(coin));
        let position = self.slots[number].insert(coin, &self.hasher);
        self.count += 1;
        self.note_change(number, position, &HOLE);
    }

    /// Returns whether the coin was here.
    pub fn remove(&mut self, id: &CoinId) -> bool {
        let key = key(id);
        let number = self.slot_number(&key);
        let slot = &mut self.slots[number];
        let Some((position, coin)) = slot.remove(&key, &self.hasher) else { return false };
        if self.capture.is_none() && slot.slab.len() > 2 * slot.index.len() + 64 {
            *slot = Slot::of(slot.coins(), &self.hasher);
        }
        self.count -= 1;
        self.note_change(number, position, &coin);
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = &Coin> {
        self.slots.iter().filter(|slot| !slot.slab.is_empty()).flat_map(Slot::coins)
    }

    /// Gives up the coins whose prefix is `at` or more.
    pub fn split(&mut self, at: u32) -> Self {
        assert!(self.capture.is_none(), "a capture is abandoned before a split");
        let mut slots = self.slots.split_off(usize::from(slot_of(at) - self.first_slot));
        if at as u16 != 0 {
            let shared = std::mem::take(&mut slots[0]);
            self.slots.push(Slot::of(shared.coins().filter(|coin| prefix_of(coin) < at), &self.hasher));
            slots[0] = Slot::of(shared.coins().filter(|coin| prefix_of(coin) >= at), &self.hasher);
        }
        let count = slots.iter().map(|slot| slot.index.len() as u64).sum();
        self.count -= count;
        Self { first_slot: slot_of(at), slots, count, hasher: self.hasher.clone(), capture: None }
    }

    /// A prefix with about half the coins below it: the start of a slot, unless there is only one.
    pub fn median(&self) -> Option<u32> {
        if let [only] = &self.slots[..] {
            let stride = only.slab.len() / 256 + 1;
            let sample = only.slab.iter().step_by(stride).filter(|coin| output_of(coin).is_some());
            let mut prefixes: Vec<u32> = sample.map(prefix_of).collect();
            prefixes.sort_unstable();
            return prefixes.get(prefixes.len() / 2).copied();
        }
        let mut below = 0;
        let reaches_half = |slot: &Slot| {
            below += slot.index.len() as u64;
            2 * below >= self.count
        };
        let lower_slots = if self.count == 0 {
            self.slots.len() / 2
        } else {
            self.slots.iter().position(reaches_half)? + 1
        };
        Some((u32::from(self.first_slot) + lower_slots.min(self.slots.len() - 1) as u32) << 16)
    }

    pub fn begin_capture(&mut self) {
        self.capture = Some(Capture::default());
    }

    /// Up to `max_coins` more of the coins that there were when the capture began. None ends it.
    pub fn capture(&mut self, max_coins: usize) -> Vec<Coin> {
        let Some(capture) = &mut self.capture else { return Vec::new() };
        while capture.copied.len() < max_coins
            && let Some(slot) = self.slots.get(capture.next_slot)
        {
            if !slot.slab.is_empty() {
                let mut slab = slot.slab.clone();
                for (position, coin) in capture.undo.remove(&capture.next_slot).into_iter().flatten().rev() {
                    slab[position as usize] = coin;
                }
                capture.copied.extend(slab.iter().filter(|coin| output_of(coin).is_some()));
            }
            capture.next_slot += 1;
        }
        let rest = capture.copied.split_off(max_coins.min(capture.copied.len()));
        let coins = std::mem::replace(&mut capture.copied, rest);
        if coins.is_empty() {
            self.capture = None;
        }
        coins
    }

    pub fn abandon_capture(&mut self) {
        self.capture = None;
    }

    fn note_change(&mut self, slot: usize, position: u32, before: &Coin) {
        if let Some(capture) = self.capture.as_mut().filter(|capture| slot >= capture.next_slot) {
            capture.undo.entry(slot).or_default().push((position, *before));
        }
    }

    fn slot_number(&self, key: &Key) -> usize {
        usize::from(u16::from_be_bytes([key[0], key[1]]) - self.first_slot)
    }
}

impl Slot {
    fn of<'a>(coins: impl Iterator<Item = &'a Coin>, hasher: &DefaultHashBuilder) -> Self {
        let mut slot = Self::default();
        for coin in coins {
            slot.insert(coin, hasher);
        }
        slot
    }

    fn coins(&self) -> impl Iterator<Item = &Coin> {
        self.slab.iter().filter(|coin| output_of(coin).is_some())
    }

    /// Where the next coin will go.
    fn next_position(&self) -> u32 {
        if self.index.len() < self.slab.len() { self.first_hole } else { self.slab.len() as u32 }
    }

    fn insert(&mut self, coin: &Coin, hasher: &DefaultHashBuilder) -> u32 {
        let position = if self.index.len() < self.slab.len() {
            let hole = &mut self.slab[self.first_hole as usize];
            let next_hole = u32::from_le_bytes([hole[0], hole[1], hole[2], hole[3]]);
            *hole = *coin;
            std::mem::replace(&mut self.first_hole, next_hole)
        } else {
            if self.slab.len() == self.slab.capacity() {
                // Doubling would leave a quarter of the memory empty.
                self.slab.reserve_exact(self.slab.len() / 8 + 2);
            }
            self.slab.push(*coin);
            self.slab.len() as u32 - 1
        };
        let rehash = |&at: &u32| hash(hasher, key_of(&self.slab[at as usize]));
        self.index.insert_unique(hash(hasher, key_of(coin)), position, rehash);
        position
    }

    fn remove(&mut self, key: &Key, hasher: &DefaultHashBuilder) -> Option<(u32, Coin)> {
        let entry = self.index.find_entry(hash(hasher, key), |&at| key_of(&self.slab[at as usize]) == key);
        let (position, _) = entry.ok()?.remove();
        let mut hole = HOLE;
        hole[..4].copy_from_slice(&std::mem::replace(&mut self.first_hole, position).to_le_bytes());
        Some((position, std::mem::replace(&mut self.slab[position as usize], hole)))
    }
}

/// The ID of a coin that exists is a digest, so its last half tells it apart as well as the whole.
fn hash(hasher: &DefaultHashBuilder, key: &Key) -> u64 {
    hasher.hash_one(u128::from_le_bytes(*key.last_chunk().expect("an ID is longer than that")))
}

fn slot_of(prefix: u32) -> u16 {
    (prefix >> 16) as u16
}

fn key(id: &CoinId) -> Key {
    let mut key = [0; ID_BYTES];
    key[..32].copy_from_slice(&id.payment.0);
    key[32..].copy_from_slice(&id.index.to_be_bytes());
    key
}

fn key_of(coin: &Coin) -> &Key {
    coin.first_chunk().expect("a coin starts with its ID")
}

fn prefix_of(coin: &Coin) -> u32 {
    u32::from_be_bytes([coin[0], coin[1], coin[2], coin[3]])
}

/// `None` for a hole.
pub(super) fn output_of(coin: &Coin) -> Option<Output> {
    let amount = Amount::new(u64::from_le_bytes(*coin.last_chunk()?))?;
    Some(Output { owner: PublicKey(*coin[ID_BYTES..].first_chunk()?), amount })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use tollgate_payment::PaymentId;

    use super::*;

    const FOUR_SLOTS: IdRange = IdRange { first: 0, last: 0x3_ffff };

    fn coin(n: u8) -> CoinId {
        let mut id = [n; 32];
        id[..2].copy_from_slice(&[0, n % 4]);
        PaymentId(id).coin(0)
    }

    /// Spends coin `n` if it is there, and creates it otherwise.
    fn toggle(coins: &mut Coins, model: &mut BTreeSet<u8>, n: u8) {
        assert_eq!(coins.get(&coin(n)).is_some(), model.contains(&n));
        if model.remove(&n) {
            assert!(coins.remove(&coin(n)));
        } else {
            model.insert(n);
            coins.insert(&coin(n), Output { owner: PublicKey([n; 32]), amount: Amount::new(1).unwrap() });
        }
    }

    fn numbers<'a>(coins: impl Iterator<Item = &'a Coin>) -> Vec<u8> {
        let mut numbers: Vec<u8> = coins.map(|coin| coin[2]).collect();
        numbers.sort_unstable();
        numbers
    }

    proptest! {
        #[test]
        fn a_capture_is_of_the_moment_it_began(before: Vec<u8>, between_pieces: Vec<Vec<u8>>) {
            let (mut coins, mut model) = (Coins::new(FOUR_SLOTS), BTreeSet::new());
            before.into_iter().for_each(|n| toggle(&mut coins, &mut model, n));
            let expected = Vec::from_iter(model.clone());

            coins.begin_capture();
            let (mut captured, mut changes) = (Vec::new(), between_pieces.into_iter());
            loop {
                changes.next().into_iter().flatten().for_each(|n| toggle(&mut coins, &mut model, n));
                let piece = coins.capture(7);
                if piece.is_empty() {
                    break;
                }
                captured.extend(piece);
            }
            prop_assert_eq!(numbers(captured.iter()), expected);
            prop_assert_eq!(numbers(coins.iter()), Vec::from_iter(model));
        }

        #[test]
        fn a_split_between_slots_or_inside_one_loses_no_coin(
            changes: Vec<u8>,
            at in prop_oneof![Just(0x2_0000), 1..=FOUR_SLOTS.last],
        ) {
            let (mut lower, mut model) = (Coins::new(FOUR_SLOTS), BTreeSet::new());
            changes.into_iter().for_each(|n| toggle(&mut lower, &mut model, n));
            let upper = lower.split(at);
            prop_assert_eq!(lower.count() + upper.count(), model.len() as u64);
            for id in model.into_iter().map(coin) {
                let side = if id.payment.prefix() < at { &lower } else { &upper };
                prop_assert!(side.get(&id).is_some());
            }
        }
    }
}
