//! A cache by name, bounded in bytes.

use std::{collections::HashMap, mem, sync::Arc};

use parking_lot::Mutex;

/// What a key and its place in a map cost, roughly.
const ENTRY_BYTES: usize = 256;

/// The cache has two generations, each with half of the budget. A hit moves an entry to the young generation. When that
/// is full, the old generation is dropped and the young one becomes the old.
#[derive(Debug)]
pub(crate) struct Cache<T> {
    generation_bytes: usize,
    state: Mutex<Generations<T>>,
}

#[derive(Debug)]
struct Generations<T> {
    young: HashMap<String, (Arc<T>, usize)>,
    old: HashMap<String, (Arc<T>, usize)>,
    young_bytes: usize,
}

impl<T> Cache<T> {
    pub fn new(bytes: usize) -> Self {
        let state = Generations { young: HashMap::new(), old: HashMap::new(), young_bytes: 0 };
        Self { generation_bytes: bytes / 2, state: Mutex::new(state) }
    }

    pub fn get(&self, key: &str) -> Option<Arc<T>> {
        let mut state = self.state.lock();
        if let Some((value, _)) = state.young.get(key) {
            return Some(value.clone());
        }
        let (value, bytes) = state.old.remove(key)?;
        drop(state);
        self.insert(key, value.clone(), bytes);
        Some(value)
    }

    pub fn clear(&self) {
        *self.state.lock() = Generations { young: HashMap::new(), old: HashMap::new(), young_bytes: 0 };
    }

    pub fn insert(&self, key: &str, value: Arc<T>, bytes: usize) {
        let cost = bytes + ENTRY_BYTES;
        if cost > self.generation_bytes {
            return;
        }
        let mut state = self.state.lock();
        if state.young_bytes + cost > self.generation_bytes {
            state.old = mem::take(&mut state.young);
            state.young_bytes = 0;
        }
        state.young_bytes += cost;
        state.young.insert(key.into(), (value, bytes));
    }
}
