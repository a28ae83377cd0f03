//! The unspent coins of a range, in memory.
//!
//! They lie in *parts*, each with pages and an index of its own. A part is nearly always a whole slot. Clients
//! can put any number of coins in one slot, so a part that grows too large is halved, by ID. No step copies more
//! than one part: not growing, packing, splitting or capturing.
//!
//! A capture walks the parts in order. Changes to a part that it has not reached are noted, and undone in the
//! copy, so the copy is of one moment though the shard never stops.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound::{Excluded, Unbounded};

use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use tollgate_payment::{CoinId, Output, PaymentId};
use tollgate_topology::IdRange;

use super::slot::{self, Slot, StoredCoin, hash, id_of};

const WARM_AT_ONCE: usize = 64;
/// About 2.4 MB. Evenly spread coins reach it only in a ledger of two billion.
const MOST_COINS_IN_A_PART: u64 = if cfg!(test) { 8 } else { 1 << 15 };

#[derive(Clone)]
pub(super) struct CoinTable {
    first_slot: u16,
    /// The first part of each slot.
    slots: Vec<Slot>,
    /// The other parts, each under the lowest ID that belongs in it.
    later_parts: BTreeMap<CoinId, Slot>,
    count: u64,
    /// Seeded at random, since clients can grind IDs. Nothing that is replicated depends on it.
    hasher: DefaultHashBuilder,
    capture: Option<CoinCapture>,
}

#[derive(Clone)]
struct CoinCapture {
    /// Where the next part to be copied starts.
    next: Option<CoinId>,
    /// For parts not yet reached, by their starts.
    changes: HashMap<CoinId, Changes>,
    /// Copied out of a part and not yet handed on.
    copied: Vec<StoredCoin>,
}

/// A coin that has both come and gone is in neither, so neither outgrows a part.
#[derive(Clone, Default)]
struct Changes {
    created: HashSet<CoinId>,
    spent: Vec<StoredCoin>,
}

impl CoinTable {
    pub fn new(range: IdRange) -> Self {
        let (first_slot, last_slot) = (slot_of(range.first), slot_of(range.last));
        let slots = (first_slot..=last_slot).map(|_| Slot::default()).collect();
        let (later_parts, hasher) = Default::default();
        Self { first_slot, slots, later_parts, count: 0, hasher, capture: None }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn get(&self, id: &CoinId) -> Option<Output> {
        self.part(id).get(hash(&self.hasher, id), id)
    }

    /// Brings into the cache what finding or creating these coins will touch. Each costs several misses, one
    /// after another. In short loops with no branch to guess, the processor overlaps those of many coins.
    pub fn warm(&self, ids: &[CoinId]) {
        for ids in ids.chunks(WARM_AT_ONCE) {
            let mut places = [(&self.slots[0], 0); WARM_AT_ONCE];
            let places = &mut places[..ids.len()];
            for (place, id) in places.iter_mut().zip(ids) {
                *place = (self.part(id), hash(&self.hasher, id));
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
    pub fn insert_coin(&mut self, coin: &StoredCoin) {
        let id = id_of(coin);
        self.count += 1;
        if let Some(changes) = self.changes_mut(&id) {
            changes.created.insert(id);
        }
        let (part, hasher) = self.part_mut(&id);
        part.insert(hash(hasher, &id), coin);
        if part.count() > MOST_COINS_IN_A_PART {
            let middle = median_id(part.coins()).expect("it is not empty");
            self.divide(middle);
        }
    }

    /// Returns whether the coin was here.
    pub fn remove(&mut self, id: &CoinId) -> bool {
        let (part, hasher) = self.part_mut(id);
        let Some(coin) = part.remove(hash(hasher, id), id) else { return false };
        if part.has_many_holes() {
            *part = Slot::of(part.coins(), hasher);
        }
        self.count -= 1;
        if let Some(changes) = self.changes_mut(id)
            && !changes.created.remove(id)
        {
            changes.spent.push(coin);
        }
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = &StoredCoin> {
        self.parts().filter(|part| part.count() > 0).flat_map(Slot::coins)
    }

    /// Gives up the coins whose prefix is `at` or more.
    pub fn split(&mut self, at: u32) -> Self {
        assert!(self.capture.is_none(), "a capture is abandoned before a split");
        let (start, is_inside_slot) = (lowest_id(at), at as u16 != 0);
        if self.start_of_part(&start) != start {
            self.divide(start);
        }
        let mut later_parts = self.later_parts.split_off(&start);
        let whole_slots = self.slots.split_off(self.slot_number(&start) + usize::from(is_inside_slot));
        let slots = later_parts.remove(&start).into_iter().chain(whole_slots).collect();
        let hasher = self.hasher.clone();
        let mut upper = Self { first_slot: slot_of(at), slots, later_parts, count: 0, hasher, capture: None };
        upper.count = upper.parts().map(Slot::count).sum();
        self.count -= upper.count;
        upper
    }

    /// A prefix with about half the coins below it: the start of a slot, unless there is only one.
    pub fn median(&self) -> Option<u32> {
        let mut below = 0;
        let mut reaches_half = |coins: u64| {
            below += coins;
            2 * below >= self.count
        };
        if self.slots.len() == 1 {
            let part = self.parts().find(|part| reaches_half(part.count()))?;
            let sample = part.coins().step_by(part.count() as usize / 256 + 1);
            return median_id(sample).map(|id| id.payment.prefix());
        }
        let mut later_parts = self.later_parts.iter().peekable();
        let mut counts = self.slots.iter().enumerate().map(|(number, first)| {
            let rest =
                std::iter::from_fn(|| later_parts.next_if(|(start, _)| self.slot_number(start) == number));
            first.count() + rest.map(|(_, part)| part.count()).sum::<u64>()
        });
        let lower_slots =
            if self.count == 0 { self.slots.len() / 2 } else { counts.position(reaches_half)? + 1 };
        Some((u32::from(self.first_slot) + lower_slots.min(self.slots.len() - 1) as u32) << 16)
    }

    pub fn begin_capture(&mut self) {
        let next = Some(start_of_slot(self.first_slot));
        self.capture = Some(CoinCapture { next, changes: HashMap::new(), copied: Vec::new() });
    }

    /// Up to `max_coins` more of the coins that there were when the capture began. None ends it.
    pub fn capture(&mut self, max_coins: usize) -> Vec<StoredCoin> {
        let Some(mut capture) = self.capture.take() else { return Vec::new() };
        while capture.copied.len() < max_coins
            && let Some(start) = capture.next
        {
            let coins = self.part(&start).coins();
            match capture.changes.remove(&start) {
                None => capture.copied.extend(coins),
                Some(Changes { created, spent }) => {
                    capture.copied.extend(coins.filter(|coin| !created.contains(&id_of(coin))).chain(&spent));
                }
            }
            capture.next = self.start_of_next_part(start);
        }
        let coins = capture.copied.split_off(capture.copied.len().saturating_sub(max_coins));
        self.capture = (!coins.is_empty()).then_some(capture);
        coins
    }

    pub fn abandon_capture(&mut self) {
        self.capture = None;
    }

    /// Where to note a change to this coin, if a capture has yet to reach it.
    fn changes_mut(&mut self, id: &CoinId) -> Option<&mut Changes> {
        self.capture.as_ref()?.next.filter(|next| next <= id)?;
        let start = self.start_of_part(id);
        Some(self.capture.as_mut()?.changes.entry(start).or_default())
    }

    /// Starts a new part at `at`, where none starts yet.
    #[cold]
    fn divide(&mut self, at: CoinId) {
        let moved = self.changes_mut(&at).map(|changes| Changes {
            created: changes.created.extract_if(|id| *id >= at).collect(),
            spent: changes.spent.extract_if(.., |coin| id_of(coin) >= at).collect(),
        });
        if let (Some(capture), Some(moved)) = (&mut self.capture, moved) {
            capture.changes.insert(at, moved);
        }
        let (part, hasher) = self.part_mut(&at);
        let upper = Slot::of(part.coins().filter(|coin| id_of(coin) >= at), hasher);
        *part = Slot::of(part.coins().filter(|coin| id_of(coin) < at), hasher);
        self.later_parts.insert(at, upper);
    }

    /// In the order of their IDs only if there is one slot.
    fn parts(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter().chain(self.later_parts.values())
    }

    fn part(&self, id: &CoinId) -> &Slot {
        self.later_part(id).map_or_else(|| &self.slots[self.slot_number(id)], |(_, part)| part)
    }

    fn part_mut(&mut self, id: &CoinId) -> (&mut Slot, &DefaultHashBuilder) {
        let number = self.slot_number(id);
        let part = match self.later_part(id) {
            Some((&start, _)) => self.later_parts.get_mut(&start).expect("it was just found"),
            None => &mut self.slots[number],
        };
        (part, &self.hasher)
    }

    /// The part in which the coin belongs, with its start, unless that is the first of its slot.
    #[inline]
    fn later_part(&self, id: &CoinId) -> Option<(&CoinId, &Slot)> {
        if self.later_parts.is_empty() {
            return None;
        }
        self.later_parts
            .range(..=id)
            .next_back()
            .filter(|(start, _)| start.payment.slot() == id.payment.slot())
    }

    fn start_of_part(&self, id: &CoinId) -> CoinId {
        self.later_part(id).map_or_else(|| start_of_slot(id.payment.slot()), |(start, _)| *start)
    }

    fn start_of_next_part(&self, start: CoinId) -> Option<CoinId> {
        let is_last_slot = self.slot_number(&start) + 1 == self.slots.len();
        let next_slot = (!is_last_slot).then(|| start_of_slot(start.payment.slot() + 1));
        let next_later_part = self.later_parts.range((Excluded(start), Unbounded)).next();
        next_later_part.map(|(start, _)| *start).into_iter().chain(next_slot).min()
    }

    fn slot_number(&self, id: &CoinId) -> usize {
        usize::from(id.payment.slot() - self.first_slot)
    }
}

fn slot_of(prefix: u32) -> u16 {
    (prefix >> 16) as u16
}

fn start_of_slot(slot: u16) -> CoinId {
    lowest_id(u32::from(slot) << 16)
}

fn lowest_id(prefix: u32) -> CoinId {
    let mut id = [0; 32];
    id[..4].copy_from_slice(&prefix.to_be_bytes());
    PaymentId(id).coin(0)
}

fn median_id<'a>(coins: impl Iterator<Item = &'a StoredCoin>) -> Option<CoinId> {
    let mut ids: Vec<CoinId> = coins.map(id_of).collect();
    let middle = ids.len().checked_sub(1)?.div_ceil(2);
    Some(*ids.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use tollgate_payment::{Amount, PublicKey};

    use super::*;

    const FOUR_SLOTS: IdRange = IdRange { first: 0, last: 0x3_ffff };

    fn coin(n: u8) -> CoinId {
        let mut id = [n; 32];
        id[..2].copy_from_slice(&[0, n % 4]);
        PaymentId(id).coin(0)
    }

    /// Spends coin `n` if it is there, and creates it otherwise.
    fn toggle(coins: &mut CoinTable, model: &mut BTreeSet<u8>, n: u8) {
        assert_eq!(coins.get(&coin(n)).is_some(), model.contains(&n));
        if model.remove(&n) {
            assert!(coins.remove(&coin(n)));
        } else {
            model.insert(n);
            coins.insert(&coin(n), Output { owner: PublicKey([n; 32]), amount: Amount::new(1).unwrap() });
        }
    }

    fn numbers<'a>(coins: impl Iterator<Item = &'a StoredCoin>) -> Vec<u8> {
        let mut numbers: Vec<u8> = coins.map(|coin| coin[2]).collect();
        numbers.sort_unstable();
        numbers
    }

    proptest! {
        #[test]
        fn a_capture_is_of_the_moment_it_began(before: Vec<u8>, between_pieces: Vec<Vec<u8>>) {
            let (mut coins, mut model) = (CoinTable::new(FOUR_SLOTS), BTreeSet::new());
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
        fn shards_that_begin_or_end_inside_a_slot_are_captured_whole(changes: Vec<u8>, at in 1..=0xffffu32) {
            let (mut lower, mut model) = (CoinTable::new(FOUR_SLOTS), BTreeSet::new());
            changes.into_iter().for_each(|n| toggle(&mut lower, &mut model, n));
            let mut middle = lower.split(0x1_0000 + at);
            let upper = middle.split(0x3_0000 + at);
            let mut captured = Vec::new();
            for mut side in [lower, middle, upper] {
                side.begin_capture();
                captured.extend(side.capture(256));
            }
            prop_assert_eq!(numbers(captured.iter()), Vec::from_iter(model));
        }

        #[test]
        fn a_split_between_slots_or_inside_one_loses_no_coin(
            changes: Vec<u8>,
            at in prop_oneof![Just(0x2_0000), 1..=FOUR_SLOTS.last],
        ) {
            let (mut lower, mut model) = (CoinTable::new(FOUR_SLOTS), BTreeSet::new());
            changes.into_iter().for_each(|n| toggle(&mut lower, &mut model, n));
            let upper = lower.split(at);
            prop_assert_eq!(lower.count() + upper.count(), model.len() as u64);
            prop_assert_eq!(numbers(lower.iter().chain(upper.iter())), Vec::from_iter(model.clone()));
            for id in model.into_iter().map(coin) {
                let side = if id.payment.prefix() < at { &lower } else { &upper };
                prop_assert!(side.get(&id).is_some());
            }
        }
    }
}
