//! The memtable: the rows of one lane that are not on disk yet.
//!
//! The lane's thread never rehashes, sorts or frees here. A buffer has a fixed size; when it is full it is
//! frozen and a new one begun. Frozen buffers stay readable until the disk has their rows.

use std::{collections::VecDeque, hash::BuildHasher, hint::black_box, mem, sync::Arc};

use hashbrown::DefaultHashBuilder;
use parking_lot::Mutex;
use tollgate_multiraft::disk::Authors;

use super::row::{HistoryKey, HistoryRow, expiry, group_of};
use crate::failure::Result;

/// Buffers start this small and grow by this factor, so that a quiet lane takes little memory.
const FIRST_BUFFER_ROWS: usize = 3_000;
const GROWTH: usize = 4;
/// New rows are indexed this many at a time, so that their cache misses overlap. Until then a look-up scans them.
const INDEXED_AT_ONCE: usize = 32;

struct Buffer {
    rows: Vec<HistoryRow>,
    /// A hash table with linear probing, so that adding a row touches one cache line, and not two as in a `HashMap`. The low
    /// bits of a slot are a row's number plus one, and the others are from its hash. At least a third of the slots stay zero.
    index: Vec<u32>,
    number_mask: u32,
    lowest_expiry: u64,
}

impl Buffer {
    fn new(rows: usize) -> Self {
        let rows = Vec::with_capacity(rows);
        let number_mask =
            u32::try_from((rows.capacity() + 1).next_power_of_two() - 1).expect("a buffer is smaller");
        Self { index: vec![0; rows.capacity() * 3 / 2 + 1], rows, number_mask, lowest_expiry: u64::MAX }
    }

    fn push(&mut self, row: HistoryRow, hasher: &DefaultHashBuilder) {
        assert!(self.rows.len() < self.rows.capacity(), "a full buffer is frozen");
        self.rows.push(row);
        self.lowest_expiry = self.lowest_expiry.min(expiry(row.key));
        if self.rows.len().is_multiple_of(INDEXED_AT_ONCE) {
            self.index_last_rows(hasher);
        }
    }

    fn index_last_rows(&mut self, hasher: &DefaultHashBuilder) {
        let first = self.rows.len() - INDEXED_AT_ONCE;
        let hashes: [u64; INDEXED_AT_ONCE] =
            std::array::from_fn(|at| hasher.hash_one(self.rows[first + at].key));
        black_box(hashes.iter().fold(0, |any, &hash| any ^ self.index[self.first_slot(hash)]));
        for (hash, number) in hashes.into_iter().zip(first as u32 + 1..) {
            let free = self.slots(hash).find(|&at| self.index[at] == 0).expect("the index is never full");
            self.index[free] = hash as u32 & !self.number_mask | number;
        }
    }

    fn get(&self, hash: u64, key: HistoryKey, authors: &Authors) -> Option<HistoryRow> {
        let slots = self.slots(hash).map(|at| self.index[at]).take_while(|&slot| slot != 0);
        let likely = slots.filter(|slot| (slot ^ hash as u32) & !self.number_mask == 0);
        let indexed = likely.map(|slot| &self.rows[(slot & self.number_mask) as usize - 1]);
        let mut rows = indexed.chain(self.rows.as_chunks::<INDEXED_AT_ONCE>().1);
        rows.find(|row| row.key == key && row.counts_for(authors)).copied()
    }

    fn first_slot(&self, hash: u64) -> usize {
        (((hash >> 32) * self.index.len() as u64) >> 32) as usize
    }

    fn slots(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let first = self.first_slot(hash);
        (first..self.index.len()).chain(0..first)
    }
}

/// A lane's frozen buffers, oldest first.
#[derive(Default)]
pub struct Frozen(Mutex<VecDeque<Arc<Buffer>>>);

impl Frozen {
    /// Gives the oldest buffer's rows to `store`, by group and then ascending, and only then frees it.
    pub fn flush_oldest(&self, store: impl FnOnce(&[HistoryRow]) -> Result<()>) -> Result<()> {
        let buffer = self.0.lock().front().cloned().expect("there is one flush for each freeze");
        let mut rows = buffer.rows.clone();
        rows.sort_unstable_by_key(|row| (group_of(expiry(row.key)), *row));
        rows.dedup();
        store(&rows)?;
        self.0.lock().pop_front();
        Ok(())
    }
}

pub struct Recent {
    /// Seeded at random and given the whole ID, since a client can choose any part of an ID by brute force.
    hasher: DefaultHashBuilder,
    active: Buffer,
    frozen: Arc<Frozen>,
    max_rows: usize,
}

impl Recent {
    pub fn new(max_rows: usize) -> Self {
        let active = Buffer::new(FIRST_BUFFER_ROWS.min(max_rows));
        Self { hasher: DefaultHashBuilder::default(), active, frozen: Arc::default(), max_rows }
    }

    pub fn get(&self, key: HistoryKey, authors: &Authors) -> Option<HistoryRow> {
        let hash = self.hasher.hash_one(key);
        self.active
            .get(hash, key, authors)
            .or_else(|| self.frozen.0.lock().iter().find_map(|buffer| buffer.get(hash, key, authors)))
    }

    /// If the row fills the buffer, this [freezes](Self::freeze) it.
    pub fn insert(&mut self, row: HistoryRow) -> Option<Arc<Frozen>> {
        self.active.push(row, &self.hasher);
        if self.active.rows.len() == self.active.rows.capacity() { self.freeze(u64::MAX) } else { None }
    }

    /// Freezes the active buffer and starts a new one, if it has a row that expires below `below`. The
    /// caller must then arrange exactly one call of [`Frozen::flush_oldest`].
    pub fn freeze(&mut self, below: u64) -> Option<Arc<Frozen>> {
        if self.active.lowest_expiry >= below {
            return None;
        }
        let rows = (self.active.rows.len() * GROWTH).max(FIRST_BUFFER_ROWS).min(self.max_rows);
        let buffer = mem::replace(&mut self.active, Buffer::new(rows));
        self.frozen.0.lock().push_back(Arc::new(buffer));
        Some(self.frozen.clone())
    }
}
