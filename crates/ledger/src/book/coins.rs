//! The unspent coins of a range, in memory.
//!
//! Each slot has pages and an index of its own, so nothing ever grows in one long step, and a
//! split hands over whole slots. A capture walks the slots in order. Changes to a slot that it has not
//! reached are noted, and undone in the copy, so the copy is of one moment though the shard never stops.

use std::hint::black_box;

use hashbrown::{DefaultHashBuilder, HashMap};
use tollgate_payment::{CoinId, Output};
use tollgate_topology::IdRange;

use super::slot::{self, Coin, HOLE, Slot, hash, id_of, output_of};

const WARM_AT_ONCE: usize = 64;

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
struct Capture {
    next_slot: usize,
    /// For slots not yet reached: what each position held before it first changed, oldest first.
    undo: HashMap<usize, Vec<(u32, Coin)>>,
    /// Copied out of a slot and not yet handed on.
    copied: Vec<Coin>,
}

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
        self.slots[self.slot_number(id)].get(hash(&self.hasher, id), id)
    }

    /// Brings into the cache what finding or creating these coins will touch. Each costs several misses, one
    /// after another. In short loops with no branch to guess, the processor overlaps those of many coins.
    pub fn warm(&self, ids: &[CoinId]) {
        for ids in ids.chunks(WARM_AT_ONCE) {
            let mut places = [(&self.slots[0], 0); WARM_AT_ONCE];
            let places = &mut places[..ids.len()];
            for (place, id) in places.iter_mut().zip(ids) {
                *place = (&self.slots[self.slot_number(id)], hash(&self.hasher, id));
            }
            black_box(places.iter().fold(0, |any, &(slot, hash)| any ^ slot.touch_index(hash)));
            places.iter_mut().for_each(|(slot, found)| *found = slot.likely_position(*found));
            black_box(places.iter().fold(0, |any, &(slot, position)| any ^ slot.touch_coin(position)));
        }
    }

    pub fn insert(&mut self, id: &CoinId, output: Output) {
        self.insert_coin(&slot::coin(id, output));
    }

    /// The coin must not be here already.
    pub fn insert_coin(&mut self, coin: &Coin) {
        let id = id_of(coin);
        let number = self.slot_number(&id);
        let position = self.slots[number].insert(hash(&self.hasher, &id), coin);
        self.count += 1;
        self.note_change(number, position, &HOLE);
    }

    /// Returns whether the coin was here.
    pub fn remove(&mut self, id: &CoinId) -> bool {
        let number = self.slot_number(id);
        let slot = &mut self.slots[number];
        let Some((position, coin)) = slot.remove(hash(&self.hasher, id), id) else { return false };
        if self.capture.is_none() && slot.has_many_holes() {
            *slot = Slot::of(slot.coins(), &self.hasher);
        }
        self.count -= 1;
        self.note_change(number, position, &coin);
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = &Coin> {
        self.slots.iter().filter(|slot| slot.count() > 0).flat_map(Slot::coins)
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
        let count = slots.iter().map(Slot::count).sum();
        self.count -= count;
        Self { first_slot: slot_of(at), slots, count, hasher: self.hasher.clone(), capture: None }
    }

    /// A prefix with about half the coins below it: the start of a slot, unless there is only one.
    pub fn median(&self) -> Option<u32> {
        if let [only] = &self.slots[..] {
            let sample = only.coins().step_by(only.count() as usize / 256 + 1);
            let mut prefixes: Vec<u32> = sample.map(prefix_of).collect();
            prefixes.sort_unstable();
            return prefixes.get(prefixes.len() / 2).copied();
        }
        let mut below = 0;
        let reaches_half = |slot: &Slot| {
            below += slot.count();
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
            let start = capture.copied.len();
            capture.copied.extend(slot.positions());
            for (position, coin) in capture.undo.remove(&capture.next_slot).into_iter().flatten().rev() {
                capture.copied[start + position as usize] = coin;
            }
            capture.copied.extract_if(start.., |coin| output_of(coin).is_none()).for_each(drop);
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

    fn slot_number(&self, id: &CoinId) -> usize {
        usize::from(id.payment.slot() - self.first_slot)
    }
}

fn slot_of(prefix: u32) -> u16 {
    (prefix >> 16) as u16
}

fn prefix_of(coin: &Coin) -> u32 {
    id_of(coin).payment.prefix()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use tollgate_payment::{Amount, PaymentId, PublicKey};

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
