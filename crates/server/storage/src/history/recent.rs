//! The memtable: the rows of one lane that are not on disk yet.
//!
//! The lane's thread never rehashes, sorts or frees here. A buffer has a fixed size; when it is full it is
//! frozen and a new one begun. Frozen buffers stay readable until the disk has their rows.

use std::{collections::VecDeque, hash::BuildHasher, mem, sync::Arc};

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::Mutex;
use tollgate_multiraft::disk::Authors;

use super::row::{HistoryKey, HistoryRow, expiry, group_of};
use crate::failure::Result;

/// Buffers start this small and grow by this factor, so that a quiet lane takes little memory.
const FIRST_BUFFER_ROWS: usize = 3_000;
const GROWTH: usize = 4;
const MAX_UNINDEXED_ROWS: usize = 256;

struct Buffer {
    rows: Vec<HistoryRow>,
    /// Indexes a prefix of `rows`. New rows are indexed lazily and in batches, so that their cache misses
    /// overlap.
    index: HashTable<u32>,
    lowest_expiry: u64,
}

impl Buffer {
    fn new(rows: usize) -> Self {
        Self {
            rows: Vec::with_capacity(rows),
            index: HashTable::with_capacity(rows),
            lowest_expiry: u64::MAX,
        }
    }

    fn index_all(&mut self, hasher: &DefaultHashBuilder) {
        let hash_at = |&at: &u32| hasher.hash_one(self.rows[at as usize].key);
        for at in self.index.len() as u32..self.rows.len() as u32 {
            self.index.insert_unique(hash_at(&at), at, hash_at);
        }
    }

    fn get(&self, hash: u64, key: HistoryKey, authors: &Authors) -> Option<HistoryRow> {
        let mut rows = self.index.iter_hash(hash).map(|&at| self.rows[at as usize]);
        rows.find(|row| row.key == key && row.counts_for(authors))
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

    pub fn get(&mut self, key: HistoryKey, authors: &Authors) -> Option<HistoryRow> {
        self.active.index_all(&self.hasher);
        let hash = self.hasher.hash_one(key);
        self.active
            .get(hash, key, authors)
            .or_else(|| self.frozen.0.lock().iter().find_map(|buffer| buffer.get(hash, key, authors)))
    }

    /// Returns whether the buffer is now full, and must be frozen.
    pub fn insert(&mut self, row: HistoryRow) -> bool {
        self.active.rows.push(row);
        self.active.lowest_expiry = self.active.lowest_expiry.min(expiry(row.key));
        if self.active.rows.len() - self.active.index.len() >= MAX_UNINDEXED_ROWS {
            self.active.index_all(&self.hasher);
        }
        self.active.rows.len() == self.active.rows.capacity()
    }

    /// Freezes the active buffer and starts a new one, if it has a row that expires below `below`. The
    /// caller must then arrange exactly one call of [`Frozen::flush_oldest`].
    pub fn freeze(&mut self, below: u64) -> Option<Arc<Frozen>> {
        if self.active.lowest_expiry >= below {
            return None;
        }
        self.active.index_all(&self.hasher);
        let rows = (self.active.rows.len() * GROWTH).max(FIRST_BUFFER_ROWS).min(self.max_rows);
        let buffer = mem::replace(&mut self.active, Buffer::new(rows));
        self.frozen.0.lock().push_back(Arc::new(buffer));
        Some(self.frozen.clone())
    }
}
