//! A hash map that can fetch a key's place into the cache, whether or not the key is in it yet.
//!
//! A shard's maps hold what is under way, so most uses of them add or remove an entry. Each of those touches a random
//! cache line, which is nearly always cold. `HashMap` can find an entry only by waiting for memory, and cannot say where
//! a new one would go.

use std::hash::{BuildHasher, Hash};

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use tollgate_coins::prefetch_at;

/// A search reads this many control bytes at once.
const GROUP_BYTES: usize = 16;

#[derive(Clone)]
pub(crate) struct Table<K, V = ()> {
    hasher: DefaultHashBuilder,
    entries: HashTable<(K, V)>,
    /// The address at which the entries end and their control bytes begin. It is only used for prefetching.
    middle: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { hasher: DefaultHashBuilder::default(), entries: HashTable::new(), middle: 0 }
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Starts to fetch the first place that the key could have, which is usually the one that it has or will get. This
    /// relies on how `hashbrown` lays out a table. Should that change, only speed is lost, and a test says so.
    #[inline]
    pub fn prefetch(&self, key: &K) {
        let (control, entry) = self.addresses(key);
        prefetch_at(control, GROUP_BYTES);
        prefetch_at(entry, size_of::<(K, V)>());
    }

    /// Starts to fetch only what it usually takes to find that the key is absent.
    #[inline]
    pub fn prefetch_absent(&self, key: &K) {
        prefetch_at(self.addresses(key).0, GROUP_BYTES);
    }

    #[inline]
    fn addresses(&self, key: &K) -> (usize, usize) {
        let index = self.hasher.hash_one(key) as usize & (self.entries.num_buckets() - 1);
        (self.middle + index, self.middle.wrapping_sub((index + 1) * size_of::<(K, V)>()))
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.find(self.hasher.hash_one(key), |(it, _)| it == key).map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.find_mut(self.hasher.hash_one(key), |(it, _)| it == key).map(|(_, value)| value)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// The key's value, which is made by `new` if there is none yet.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        self.find_or_insert(key, new).0
    }

    /// The same, and whether the key is new.
    #[inline]
    pub fn find_or_insert(&mut self, key: K, new: impl FnOnce() -> V) -> (&mut V, bool) {
        let hash = |key: &K| self.hasher.hash_one(key);
        let (entry, is_new) = match self.entries.entry(hash(&key), |(it, _)| *it == key, |(it, _)| hash(it)) {
            Entry::Occupied(entry) => (entry, false),
            Entry::Vacant(entry) => (entry.insert((key, new())), true),
        };
        // Any insertion may have moved the table.
        self.middle =
            std::ptr::from_ref(entry.get()).addr() + (entry.bucket_index() + 1) * size_of::<(K, V)>();
        (&mut entry.into_mut().1, is_new)
    }

    /// Lets `is_done` change the key's value, if it has one, and removes it if that returns true.
    #[inline]
    pub fn remove_if(&mut self, key: &K, is_done: impl FnOnce(&mut V) -> bool) {
        if let Ok(mut entry) = self.entries.find_entry(self.hasher.hash_one(key), |(it, _)| it == key)
            && is_done(&mut entry.get_mut().1)
        {
            entry.remove();
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.find_entry(self.hasher.hash_one(key), |(it, _)| it == key).ok()?;
        Some(entry.remove().0.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().map(|(key, value)| (&*key, value))
    }

    /// Moves some entries into a new table.
    pub fn split_off(&mut self, leaves: impl Fn(&K, &V) -> bool) -> Self {
        let mut other = Self::default();
        for (key, value) in self.entries.extract_if(|(key, value)| leaves(key, value)) {
            other.get_or_insert_with(key, || value);
        }
        other
    }

    /// Shrinks a table that a burst has left far too large, since it misses the cache at every use.
    pub fn shrink(&mut self) {
        let room = 2 * self.len() + 256;
        if self.entries.num_buckets() > 4 * room {
            self.entries.shrink_to(room, |(key, _)| self.hasher.hash_one(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_place_that_is_prefetched_is_the_one_that_a_key_gets_if_it_is_free() {
        let mut table = Table::default();
        (0..1000u64).for_each(|key| assert!(table.find_or_insert(key, || [key; 5]).1));
        table.split_off(|_, _| true);
        for key in 0..100 {
            let (_, expected) = table.addresses(&key);
            table.find_or_insert(key, || [0; 5]);
            assert_eq!(
                table.entries.iter().map(|entry| std::ptr::from_ref(entry).addr()).next(),
                Some(expected)
            );
            table.entries.clear();
        }
    }
}
