//! The rows of one lane that are not on disk yet.
//!
//! The lane's thread never rehashes, sorts or frees here. A buffer has a fixed size; when it is full it is
//! frozen and a new one begun. Frozen buffers stay readable until the disk has their rows.

use std::{collections::VecDeque, hash::BuildHasher, mem, sync::Arc};

use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};
use parking_lot::Mutex;

use super::row::{Key, Row};
use crate::failure::Result;

/// Buffers start this small and grow by this factor, so that a quiet lane takes little memory.
const FIRST_BUFFER_ROWS: usize = 3_000;
const GROWTH: usize = 4;

struct Buffer {
    rows: Vec<Row>,
    /// Positions in `rows`.
    index: HashTable<u32>,
}

impl Buffer {
    fn new(rows: usize) -> Self {
        Self { rows: Vec::with_capacity(rows), index: HashTable::with_capacity(rows) }
    }

    fn get(&self, hash: u64, key: Key) -> Option<Row> {
        self.index.find(hash, |&at| self.rows[at as usize].key == key).map(|&at| self.rows[at as usize])
    }
}

/// A lane's frozen buffers, oldest first.
#[derive(Default)]
pub struct Frozen(Mutex<VecDeque<Arc<Buffer>>>);

impl Frozen {
    /// Gives the oldest buffer's rows to `store`, ascending, and only then frees it.
    pub fn flush_oldest(&self, store: impl FnOnce(&[Row]) -> Result<()>) -> Result<()> {
        let buffer = self.0.lock().front().cloned().expect("there is one flush for each freeze");
        let mut rows = buffer.rows.clone();
        rows.sort_unstable();
        store(&rows)?;
        self.0.lock().pop_front();
        Ok(())
    }
}

pub struct Recent {
    /// Seeded at random and fed the whole ID, since clients can grind any part of one.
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

    pub fn get(&self, key: Key) -> Option<Row> {
        let hash = self.hasher.hash_one(key);
        self.active
            .get(hash, key)
            .or_else(|| self.frozen.0.lock().iter().find_map(|buffer| buffer.get(hash, key)))
    }

    /// Returns whether the buffer is now full, and must be frozen.
    pub fn insert(&mut self, row: Row) -> bool {
        let Buffer { rows, index } = &mut self.active;
        let hash_at = |&at: &u32| self.hasher.hash_one(rows[at as usize].key);
        let is_same = |&at: &u32| rows[at as usize].key == row.key;
        if let Entry::Vacant(entry) = index.entry(self.hasher.hash_one(row.key), is_same, hash_at) {
            entry.insert(rows.len() as u32);
            rows.push(row);
        }
        rows.len() == rows.capacity()
    }

    /// Begins a new buffer, unless this one is empty. The caller must see to one [`Frozen::flush_oldest`].
    pub fn freeze(&mut self) -> Option<Arc<Frozen>> {
        if self.active.rows.is_empty() {
            return None;
        }
        let rows = (self.active.rows.len() * GROWTH).max(FIRST_BUFFER_ROWS).min(self.max_rows);
        let buffer = mem::replace(&mut self.active, Buffer::new(rows));
        self.frozen.0.lock().push_back(Arc::new(buffer));
        Some(self.frozen.clone())
    }
}
