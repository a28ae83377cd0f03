//! A hash map for what is under way: large rows, which leave in about the order in which they came.
//!
//! In a `HashMap` each row lies at a random place, which has left the cache and the TLB by its next use. Here rows are
//! laid one after another around a ring, and only a small index is random (journal/decisions/applying-in-batches.md).

use std::hash::{BuildHasher, Hash};

use hashbrown::DefaultHashBuilder;
use smallvec::SmallVec;
use tollgate_coins::{Fetches, prefetch};

const FEWEST_ROWS: usize = 4;
/// A new row's place is fetched this many rows before it is needed.
const FETCH_AHEAD: usize = 4;

#[derive(Clone)]
pub(crate) struct Table<K, V = ()> {
    hasher: DefaultHashBuilder,
    /// Twice as long as `rows`. A key's link is at the place that its hash picks, or else follows that without a gap.
    index: Vec<Link>,
    /// Its length is a power of two, and at most three quarters are in use.
    rows: Vec<Option<(K, V)>>,
    /// The next row goes to the first free place from here on.
    next: usize,
    len: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Link {
    /// Zero marks a gap.
    hash: u32,
    row: u32,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::with_rows(DefaultHashBuilder::default(), FEWEST_ROWS)
    }
}

impl<K, V> Table<K, V> {
    fn with_rows(hasher: DefaultHashBuilder, count: usize) -> Self {
        let (index, rows) = (vec![Link::default(); 2 * count], (0..count).map(|_| None).collect());
        Self { hasher, index, rows, next: 0, len: 0 }
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Starts to fetch the key's place in the index. That is enough to add the key, or to find that it is absent.
    #[inline]
    pub fn prefetch(&self, key: &K, fetches: &mut Fetches) {
        fetches.add(&self.index[self.wrap(self.hash(key) as usize)]);
    }

    /// Fetches the keys' places in the index, and starts to fetch their rows.
    pub fn prefetch_all(&self, keys: impl Iterator<Item = K>) {
        self.prefetch_rows(keys, &mut SmallVec::new());
    }

    /// The same, and then shows `visit` the values that are probably theirs.
    pub fn prefetch_and_visit(&self, keys: impl Iterator<Item = K>, mut visit: impl FnMut(&V)) {
        let mut rows = SmallVec::new();
        self.prefetch_rows(keys, &mut rows);
        rows.iter().flat_map(|&row| &self.rows[row as usize]).for_each(|(_, value)| visit(value));
    }

    /// `places` has each key's hash at first, and in the end the rows that were found.
    #[inline(always)]
    fn prefetch_rows(&self, keys: impl Iterator<Item = K>, places: &mut SmallVec<[u32; 256]>) {
        let fetches = &mut Fetches::default();
        keys.for_each(|key| places.push(self.hash(&key)));
        places.iter().for_each(|&hash| fetches.add(&self.index[self.wrap(hash as usize)]));
        fetches.flush();
        let mut found = 0;
        for at in 0..places.len() {
            if let Ok(link) = self.search(places[at], |_| true) {
                places[found] = self.index[link].row;
                fetches.add(&self.rows[places[found] as usize]);
                found += 1;
            }
        }
        places.truncate(found);
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let at = self.find(self.hash(key), key).ok()?;
        self.rows[self.index[at].row as usize].as_ref().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let at = self.find(self.hash(key), key).ok()?;
        Some(self.value_at(at))
    }

    #[inline]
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
        if 4 * self.len >= 3 * self.rows.len() {
            self.resize(2 * self.rows.len());
        }
        let (hash, last) = (self.hash(&key), self.rows.len() - 1);
        let gap = match self.find(hash, &key) {
            Ok(at) => return (self.value_at(at), false),
            Err(gap) => gap,
        };
        let mut row = self.next & last;
        while self.rows[row].is_some() {
            row = (row + 1) & last;
        }
        prefetch(&self.rows[(row + FETCH_AHEAD) & last]);
        (self.index[gap], self.next, self.len) = (Link { hash, row: row as u32 }, row + 1, self.len + 1);
        (&mut self.rows[row].insert((key, new())).1, true)
    }

    /// Lets `is_done` change the key's value, if it has one, and removes it if that returns true.
    #[inline]
    pub fn remove_if(&mut self, key: &K, is_done: impl FnOnce(&mut V) -> bool) {
        if let Ok(at) = self.find(self.hash(key), key)
            && is_done(self.value_at(at))
        {
            *self.unlink(at) = None;
        }
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let at = self.find(self.hash(key), key).ok()?;
        self.unlink(at).take().map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.rows.iter().flatten().take(self.len).map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.rows.iter_mut().flatten().take(self.len).map(|(key, value)| (&*key, value))
    }

    /// Shows `stays` each value, and removes those for which it returns false.
    pub fn retain(&mut self, mut stays: impl FnMut(&mut V) -> bool) {
        for row in 0..self.rows.len() {
            if self.rows[row].as_mut().is_some_and(|(_, value)| !stays(value)) {
                let (key, _) = self.rows[row].as_ref().expect("it was just seen");
                let at = self.find(self.hash(key), key).expect("a row has a link");
                *self.unlink(at) = None;
            }
        }
    }

    /// Moves some entries into a new table.
    pub fn split_off(&mut self, leaves: impl Fn(&K, &V) -> bool) -> Self {
        let mut other = Self::default();
        for row in 0..self.rows.len() {
            if let Some((key, _)) = self.rows[row].as_ref().filter(|(key, value)| leaves(key, value)) {
                let at = self.find(self.hash(key), key).expect("a row has a link");
                let (key, value) = self.unlink(at).take().expect("a link has a row");
                other.find_or_insert(key, || value);
            }
        }
        other
    }

    /// Shrinks a table that a burst has left far too large.
    pub fn shrink(&mut self) {
        let rows = (2 * self.len + 128).next_power_of_two();
        if self.rows.len() > 2 * rows {
            self.resize(rows);
        }
    }

    /// Keeps the rows in their order.
    #[cold]
    fn resize(&mut self, rows: usize) {
        let mut old = std::mem::replace(self, Self::with_rows(self.hasher.clone(), rows));
        let (newer, older) = old.rows.split_at_mut(old.next);
        for (key, value) in older.iter_mut().chain(newer).filter_map(Option::take) {
            self.find_or_insert(key, || value);
        }
    }

    #[inline]
    fn hash(&self, key: &K) -> u32 {
        self.hasher.hash_one(key) as u32 | 1 << 31
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.index.len() - 1)
    }

    #[inline(always)]
    fn find(&self, hash: u32, key: &K) -> Result<usize, usize> {
        self.search(hash, |row| self.rows[row].as_ref().is_some_and(|(it, _)| it == key))
    }

    /// The place in the index of the link whose row `fits`, or else of the gap where it would go.
    #[inline(always)]
    fn search(&self, hash: u32, fits: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let mut at = self.wrap(hash as usize);
        loop {
            match self.index[at] {
                link if link.hash == hash && fits(link.row as usize) => return Ok(at),
                Link { hash: 0, .. } => return Err(at),
                _ => at = self.wrap(at + 1),
            }
        }
    }

    #[inline]
    fn value_at(&mut self, at: usize) -> &mut V {
        &mut self.rows[self.index[at].row as usize].as_mut().expect("a link has a row").1
    }

    /// Removes a link, and returns its row for the caller to empty. Later links move up if the gap would hide them.
    #[inline]
    fn unlink(&mut self, mut gap: usize) -> &mut Option<(K, V)> {
        let (row, mut at) = (self.index[gap].row, self.wrap(gap + 1));
        while let link @ Link { hash: 1.., .. } = self.index[at] {
            if self.wrap(at.wrapping_sub(link.hash as usize)) >= self.wrap(at.wrapping_sub(gap)) {
                (self.index[gap], gap) = (link, at);
            }
            at = self.wrap(at + 1);
        }
        (self.index[gap], self.len) = (Link::default(), self.len - 1);
        &mut self.rows[row as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn contents(table: &Table<u16, usize>) -> BTreeMap<u16, usize> {
        let found = BTreeMap::from_iter((0..1024).filter_map(|key| Some((key, *table.get(&key)?))));
        assert_eq!(found, table.iter().map(|(key, value)| (*key, *value)).collect());
        assert_eq!(found.len(), table.len());
        found
    }

    proptest! {
        #[test]
        fn it_holds_what_a_plain_map_does(changes in vec((0..8, 0..512u16, 0..512u16), 0..30)) {
            let (mut table, mut map) = (Table::default(), BTreeMap::new());
            for (value, (kind, first, count)) in changes.into_iter().enumerate() {
                let keys = first..first + count;
                match kind {
                    0..3 => keys.for_each(|key| {
                        assert_eq!(table.get_or_insert_with(key, || value), map.entry(key).or_insert(value))
                    }),
                    3..6 => keys.for_each(|key| assert_eq!(table.remove(&key), map.remove(&key))),
                    6 => {
                        table.retain(|it| *it % 3 != value % 3);
                        map.retain(|_, it| *it % 3 != value % 3);
                    }
                    _ => {
                        let moved = table.split_off(|key, _| keys.contains(key));
                        assert_eq!(contents(&moved), map.extract_if(keys, |_, _| true).collect());
                    }
                }
                table.shrink();
                prop_assert_eq!(&contents(&table), &map);
            }
        }
    }
}
