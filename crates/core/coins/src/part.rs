//! A part of the coin table: a hash table of fixed size for one range of tags. The table replaces a part when it
//! becomes too full or too empty.
//!
//! A coin lies in the bucket that its tag chooses, or if that was full, in the next one with room.

use std::iter::Sum;

use tollgate_payment::Amount;

use crate::bucket::{Bucket, CELLS};
use crate::{CoinTag, prefetch_at};

/// Load factors, as percentages of cells in use. A new part starts at or a little below the target, and is replaced
/// when its load leaves the range from the minimum to the maximum.
const MIN_LOAD: usize = 70;
const TARGET_LOAD: usize = 85;
const MAX_LOAD: usize = 91;
/// The allocator hands out large blocks in multiples of this.
const BLOCK_BYTES: usize = 64 << 10;
/// The processor does not foresee a walk through the buckets, which skips their empty cells.
const READ_AHEAD_BYTES: usize = 4 * size_of::<Bucket>();

/// Sums over a set of coins, which do not depend on how the coins are laid out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CoinTotals {
    pub coins: u64,
    pub amount: u128,
    /// A checksum of the coins. It is meant to detect accidents, not attacks.
    pub digest: u64,
}

impl CoinTotals {
    #[inline]
    pub fn add(&mut self, tag: CoinTag, amount: Amount) {
        self.coins += 1;
        self.amount += u128::from(amount.get());
        self.digest = self.digest.wrapping_add(digest(tag, amount));
    }

    fn subtract(&mut self, tag: CoinTag, amount: Amount) {
        self.coins -= 1;
        self.amount -= u128::from(amount.get());
        self.digest = self.digest.wrapping_sub(digest(tag, amount));
    }
}

impl Sum for CoinTotals {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            coins: sum.coins + it.coins,
            amount: sum.amount + it.amount,
            digest: sum.digest.wrapping_add(it.digest),
        })
    }
}

/// One multiplication that mixes the amount with the tag. Its halves are folded, so that a sum of digests does not reveal tags.
fn digest(tag: CoinTag, amount: Amount) -> u64 {
    let product = u128::from(tag.0 as u64) * u128::from((tag.0 >> 64) as u64 ^ amount.get());
    product as u64 ^ (product >> 64) as u64
}

#[derive(Clone)]
pub(crate) struct Part {
    buckets: Box<[Bucket]>,
    totals: CoinTotals,
    /// The undo log. It is present only while a capture (the copying of the table into a checkpoint) has yet to reach
    /// this part.
    undo: Option<Box<Undo>>,
}

/// What has changed since the capture began. A coin that has both come and gone leaves no trace, so neither list
/// outgrows a part.
#[derive(Clone)]
struct Undo {
    /// For each bucket, a bit for each cell whose coin is newer than the capture.
    created: Box<[u32]>,
    spent: Vec<(CoinTag, Amount)>,
}

impl Part {
    pub fn with_room_for(coins: usize) -> Self {
        let mut bytes = (coins * 100).div_ceil(TARGET_LOAD * CELLS).max(1) * size_of::<Bucket>();
        // Rounding up to whole blocks wastes no memory. It also leaves parts unequally full, so that they do not all
        // grow at once.
        if bytes > 8 * BLOCK_BYTES {
            bytes = bytes.next_multiple_of(BLOCK_BYTES);
        }
        let buckets = vec![Bucket::EMPTY; bytes / size_of::<Bucket>()].into();
        Self { buckets, totals: CoinTotals::default(), undo: None }
    }

    /// A part of the right size for the coins of `sources` that are `wanted`. Either all the sources await a capture
    /// or none does, and the new part does likewise.
    pub fn gather(sources: &[Self], coins: usize, wanted: impl Fn(CoinTag) -> bool) -> Self {
        let mut part = Self::with_room_for(coins);
        if sources[0].awaits_capture() {
            part.begin_capture();
        }
        for source in sources {
            assert_eq!(source.awaits_capture(), part.awaits_capture());
            source.for_each(|tag, amount, is_new| {
                if wanted(tag) {
                    part.place(tag, amount, is_new);
                }
            });
            if let (Some(undo), Some(old)) = (&mut part.undo, &source.undo) {
                undo.spent.extend(old.spent.iter().filter(|(tag, _)| wanted(*tag)));
            }
        }
        part
    }

    pub fn len(&self) -> usize {
        self.totals.coins as usize
    }

    pub fn totals(&self) -> CoinTotals {
        self.totals
    }

    /// The number of coins in the part, plus the spent coins that its undo log keeps for a capture.
    pub fn weight(&self) -> usize {
        self.len() + self.undo.as_ref().map_or(0, |undo| undo.spent.len())
    }

    pub fn memory_bytes(&self) -> usize {
        let undo_bytes = |undo: &Undo| size_of_val(&*undo.created) + size_of_val(&*undo.spent);
        size_of::<Self>() + size_of_val(&*self.buckets) + self.undo.as_deref().map_or(0, undo_bytes)
    }

    pub fn is_crowded(&self) -> bool {
        self.len() * 100 > self.buckets.len() * CELLS * MAX_LOAD
    }

    /// One bucket is not counted, so that a small part is not sparse as soon as it is made.
    pub fn is_sparse(&self) -> bool {
        self.len() * 100 < (self.buckets.len() - 1) * CELLS * MIN_LOAD
    }

    #[inline]
    pub fn contains(&self, tag: CoinTag, fits: impl Fn(Amount) -> bool) -> bool {
        self.find(tag, fits).is_some()
    }

    /// Adds a coin. The caller must have checked that the part is not [too full](Self::is_crowded).
    #[inline]
    pub fn insert(&mut self, tag: CoinTag, amount: Amount) {
        self.place(tag, amount, true);
    }

    #[inline]
    pub fn remove(&mut self, tag: CoinTag, amount: Amount) -> bool {
        let Some((bucket, cell)) = self.find(tag, |found| found == amount) else { return false };
        let mut passed = self.home(tag);
        while passed != bucket {
            *self.buckets[passed].overflow_mut() -= 1;
            passed = self.after(passed);
        }
        self.buckets[bucket].clear(cell);
        self.totals.subtract(tag, amount);
        if let Some(undo) = &mut self.undo {
            if undo.created[bucket] & 1 << cell == 0 {
                undo.spent.push((tag, amount));
            }
            undo.created[bucket] &= !(1 << cell);
        }
        true
    }

    /// The bucket in which a search for the tag begins, and the next. Few searches go further.
    #[inline]
    pub fn first_buckets(&self, tag: CoinTag) -> [&Bucket; 2] {
        let home = self.home(tag);
        [&self.buckets[home], &self.buckets[self.after(home)]]
    }

    /// The tags, in an order that depends only on their keyed bits. So the first few are a random sample.
    pub fn tags(&self) -> impl Iterator<Item = CoinTag> {
        self.buckets.iter().flat_map(|bucket| bucket.occupied().map(|cell| bucket.tag(cell)))
    }

    pub fn begin_capture(&mut self) {
        self.undo = Some(Box::new(Undo { created: vec![0; self.buckets.len()].into(), spent: Vec::new() }));
    }

    pub fn awaits_capture(&self) -> bool {
        self.undo.is_some()
    }

    /// Visits the coins that were here when the capture began, and ends it for this part.
    pub fn capture(&mut self, mut visit: impl FnMut(CoinTag, Amount)) {
        let mut counted = CoinTotals::default();
        self.for_each(
            #[inline(always)]
            |tag, amount, is_new| {
                counted.add(tag, amount);
                if !is_new {
                    visit(tag, amount);
                }
            },
        );
        assert_eq!(counted, self.totals, "the coins in memory are damaged, and must not reach a checkpoint");
        let undo = self.undo.take().expect("the part awaits a capture");
        undo.spent.into_iter().for_each(|(tag, amount)| visit(tag, amount));
    }

    pub fn abandon_capture(&mut self) {
        self.undo = None;
    }

    /// Visits each coin, with whether it is newer than the capture that this part awaits.
    #[inline(always)]
    fn for_each(&self, mut visit: impl FnMut(CoinTag, Amount, bool)) {
        for (number, bucket) in self.buckets.iter().enumerate() {
            prefetch_at(std::ptr::from_ref(bucket).addr() + READ_AHEAD_BYTES, size_of::<Bucket>());
            let created = self.undo.as_ref().map_or(0, |undo| undo.created[number]);
            for cell in bucket.occupied() {
                visit(bucket.tag(cell), bucket.amount(cell), created & 1 << cell != 0);
            }
        }
    }

    #[inline]
    fn find(&self, tag: CoinTag, fits: impl Fn(Amount) -> bool) -> Option<(usize, usize)> {
        let mut bucket = self.home(tag);
        for _ in 0..self.buckets.len() {
            if let Some(cell) = self.buckets[bucket].find(tag, &fits) {
                return Some((bucket, cell));
            }
            if self.buckets[bucket].overflow() == 0 {
                break;
            }
            bucket = self.after(bucket);
        }
        None
    }

    #[inline]
    fn place(&mut self, tag: CoinTag, amount: Amount, is_new: bool) {
        assert!(self.len() < self.buckets.len() * CELLS, "a part is replaced before it is full");
        let mut bucket = self.home(tag);
        let cell = loop {
            if let Some(cell) = self.buckets[bucket].vacant() {
                break cell;
            }
            *self.buckets[bucket].overflow_mut() += 1;
            bucket = self.after(bucket);
        };
        self.buckets[bucket].fill(cell, tag, amount);
        self.totals.add(tag, amount);
        if let Some(undo) = &mut self.undo {
            undo.created[bucket] |= u32::from(is_new) << cell;
        }
    }

    #[inline]
    fn home(&self, tag: CoinTag) -> usize {
        ((u64::from(tag.position()) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }
}
