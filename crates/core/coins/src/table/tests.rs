//! Compares the table with a plain map. Parts hold at most 100 coins in tests, so they are divided and merged all the
//! time.

use std::collections::BTreeMap;

use proptest::{collection::vec, prelude::*};
use tollgate_payment::{Asset, PaymentId, PublicKey};

use super::*;
use crate::TagKey;

/// How the test's tags are distributed.
#[derive(Debug, Clone, Copy)]
enum Spread {
    Even,
    OneSlot,
    OnePrefix,
    /// As if the key were known: every coin has the same fingerprint, and wants the same bucket.
    OneBucket,
}

impl Spread {
    fn tag(self, n: u16) -> CoinTag {
        let scattered = u32::from(n).wrapping_mul(0x9e37_79b9);
        let prefix = match self {
            Self::Even | Self::OneBucket => scattered,
            Self::OneSlot => 0x8000_0000 | scattered >> 16,
            Self::OnePrefix => 0x8000_8000,
        };
        let mut id = [0; 32];
        id[..4].copy_from_slice(&prefix.to_be_bytes());
        let tag = TagKey([7; 16]).tag(&PaymentId(id).coin(n), &PublicKey([1; 32]), Asset::FOUNDING);
        if matches!(self, Self::OneBucket) { CoinTag(tag.0 | u128::from(u64::MAX)) } else { tag }
    }
}

/// Creates or spends a run of coins.
#[derive(Debug, Clone)]
struct Change {
    creates: bool,
    coins: Range<u16>,
}

const COINS: u16 = 1000;
const ONE: Amount = Amount::new(1).unwrap();

fn changes(most: usize) -> impl Strategy<Value = Vec<Change>> {
    let change = (any::<bool>(), 0..COINS, 0..COINS);
    vec(
        change.prop_map(|(creates, from, count)| Change { creates, coins: from..COINS.min(from + count) }),
        0..most,
    )
}

fn spread() -> impl Strategy<Value = Spread> {
    prop::sample::select(&[Spread::Even, Spread::OneSlot, Spread::OnePrefix, Spread::OneBucket][..])
}

#[derive(Clone, Default)]
struct TableAndMap {
    table: CoinTable,
    model: BTreeMap<CoinTag, Amount>,
    /// Each coin has a new amount, so one that was spent and made again is told from the first.
    created: u64,
}

impl TableAndMap {
    fn after(spread: Spread, changes: Vec<Change>) -> Self {
        let mut pair = Self::default();
        changes.into_iter().for_each(|change| pair.apply(spread, change));
        pair
    }

    fn apply(&mut self, spread: Spread, change: Change) {
        let tags: Vec<CoinTag> = change.coins.map(|n| spread.tag(n)).collect();
        self.table.warm(&tags, &tags);
        for tag in tags {
            if change.creates {
                self.created += 1;
                let amount = Amount::new(u64::MAX - self.created).unwrap();
                if *self.model.entry(tag).or_insert(amount) == amount {
                    self.table.insert(tag, amount);
                }
            } else {
                assert!(!self.table.remove(tag, ONE), "no coin has this amount");
                self.model
                    .remove(&tag)
                    .into_iter()
                    .for_each(|amount| assert!(self.table.remove(tag, amount)));
            }
        }
    }

    fn check(&self, spread: Spread) {
        for tag in (0..COINS).map(|n| spread.tag(n)) {
            assert_eq!(self.table.contains_tag(tag), self.model.contains_key(&tag));
            assert!(self.model.get(&tag).is_none_or(|&amount| self.table.contains(tag, amount)));
            assert!(!self.table.contains(tag, ONE));
        }
        let mut fresh = CoinTable::default();
        self.model.iter().for_each(|(&tag, &amount)| fresh.insert(tag, amount));
        let totals = self.table.totals();
        assert_eq!(totals, fresh.totals());
        assert_eq!((self.table.count(), totals.coins), (self.model.len() as u64, self.model.len() as u64));
        assert_eq!(totals.amount, self.model.values().map(|amount| u128::from(amount.get())).sum());
        assert_eq!(self.table.starts.tags().len(), self.table.parts.len());
        assert!(self.table.parts.iter().all(|part| part.len() <= MAX_PART_COINS && !part.is_sparse()));
    }

    /// Captures the table while it changes, and returns what is restored from that.
    fn capture(&mut self, spread: Spread, meanwhile: Vec<Change>) -> Self {
        let mut restored = Self { table: CoinTable::default(), ..self.clone() };
        let mut meanwhile = meanwhile.into_iter();
        self.table.begin_capture();
        loop {
            meanwhile.next().into_iter().for_each(|change| self.apply(spread, change));
            let Some(chunk) = self.table.capture(40 * STORED_COIN_BYTES) else { return restored };
            restored.table.restore(&borsh::from_slice(&borsh::to_vec(&chunk).unwrap()).unwrap());
        }
    }
}

proptest! {
    #[test]
    fn the_table_holds_the_same_coins_as_a_plain_map(spread in spread(), changes in changes(20)) {
        TableAndMap::after(spread, changes).check(spread);
    }

    #[test]
    fn a_capture_holds_the_coins_of_the_moment_it_began(
        spread in spread(), before in changes(8), meanwhile in changes(30), later in changes(4),
    ) {
        let mut pair = TableAndMap::after(spread, before);
        let mut restored = pair.capture(spread, meanwhile);
        pair.check(spread);
        restored.check(spread);
        later.into_iter().for_each(|change| restored.apply(spread, change));
        restored.check(spread);
    }

    #[test]
    fn an_abandoned_capture_leaves_nothing_for_the_next(
        spread in spread(), before in changes(8), meanwhile in changes(8),
    ) {
        let mut pair = TableAndMap::after(spread, before);
        pair.table.begin_capture();
        pair.table.capture(1);
        meanwhile.into_iter().for_each(|change| pair.apply(spread, change));
        pair.table.abandon_capture();
        prop_assert!(pair.table.capture(1).is_none());
        pair.capture(spread, Vec::new()).check(spread);
    }

    #[test]
    fn a_split_between_slots_or_inside_one_puts_each_coin_on_its_side(
        spread in spread(),
        before in changes(8),
        at in prop_oneof![1..=u32::MAX, 0x8000_0000..=0x8001_0000u32, 0x8000_8000..=0x8000_8001u32],
    ) {
        let mut lower = TableAndMap::after(spread, before);
        let upper = TableAndMap { table: lower.table.split(at), model: lower.model.split_off(&CoinTag::floor(at)), created: 0 };
        for mut side in [lower, upper] {
            side.check(spread);
            side.capture(spread, Vec::new()).check(spread);
        }
    }
}

#[test]
fn the_median_halves_the_coins_even_inside_a_slot() {
    assert_eq!(CoinTable::default().median_prefix(), None);
    for spread in [Spread::Even, Spread::OneSlot] {
        let mut table = TableAndMap::after(spread, vec![Change { creates: true, coins: 0..COINS }]).table;
        assert_eq!(table.split(table.median_prefix().unwrap()).count(), u64::from(COINS / 2));
    }
}

#[test]
fn coins_with_one_tag_are_each_spent_once() {
    let (mut table, tag, two) = (CoinTable::default(), Spread::Even.tag(1), Amount::new(2).unwrap());
    [ONE, two, ONE].into_iter().for_each(|amount| table.insert(tag, amount));
    let removed = [two, two, ONE, ONE, ONE].map(|amount| table.remove(tag, amount));
    assert_eq!(removed, [true, false, true, true, false]);
}

#[test]
fn spending_gives_the_memory_back() {
    let changes = [true, false].map(|creates| Change { creates, coins: 0..20_000 });
    let [full, emptied] =
        [1, 2].map(|count| TableAndMap::after(Spread::Even, changes[..count].to_vec()).table);
    assert!(emptied.memory_bytes() < full.memory_bytes() / 3);
    assert!(emptied.parts.len() < full.parts.len() * 2 / 3);
}
