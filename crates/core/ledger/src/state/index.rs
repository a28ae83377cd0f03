//! Finds a coin's position in its slot, from its hash.
//!
//! Linear probing over cells that hold both, so a search nearly always reads one cache line, and neither
//! growing nor removing has to look at a coin.

#[derive(Clone, Default)]
pub(super) struct Index {
    /// At most four fifths full.
    cells: Box<[Cell]>,
    len: u32,
}

#[derive(Clone, Copy, PartialEq)]
struct Cell {
    hash: u32,
    position: u32,
}

const EMPTY: Cell = Cell { hash: 0, position: u32::MAX };

impl Index {
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Reads where a search for `hash` begins. The result means nothing.
    pub fn touch(&self, hash: u32) -> u32 {
        self.cells.get(self.start(hash)).map_or(0, |cell| cell.hash)
    }

    /// The first position with this hash that `is_it`.
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(hash, is_it).map(|at| self.cells[at].position)
    }

    pub fn insert(&mut self, hash: u32, position: u32) {
        self.len += 1;
        if self.len as usize * 5 > self.cells.len() * 4 {
            // Allocators have four sizes to each doubling, and would round any other size up.
            let least = self.len as usize * 4 / 3 + 4;
            let larger = vec![EMPTY; least.next_multiple_of(1 << (least.ilog2() - 2))].into();
            let cells = std::mem::replace(&mut self.cells, larger);
            cells.iter().filter(|&&cell| cell != EMPTY).for_each(|&cell| self.place(cell));
        }
        self.place(Cell { hash, position });
    }

    /// Removes what [`Index::find`] would return.
    pub fn remove(&mut self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        let mut gap = self.search(hash, is_it)?;
        let (removed, mut at) = (self.cells[gap], self.after(gap));
        // A search stops at an empty cell, so those whose searches pass the gap move back into it.
        while self.cells[at] != EMPTY {
            if self.distance(self.start(self.cells[at].hash), at) >= self.distance(gap, at) {
                self.cells[gap] = self.cells[at];
                gap = at;
            }
            at = self.after(at);
        }
        self.cells[gap] = EMPTY;
        self.len -= 1;
        Some(removed.position)
    }

    fn search(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<usize> {
        let mut at = self.start(hash);
        loop {
            let cell = self.cells.get(at).filter(|&&cell| cell != EMPTY)?;
            if cell.hash == hash && is_it(cell.position) {
                return Some(at);
            }
            at = self.after(at);
        }
    }

    fn place(&mut self, cell: Cell) {
        let mut at = self.start(cell.hash);
        while self.cells[at] != EMPTY {
            at = self.after(at);
        }
        self.cells[at] = cell;
    }

    fn start(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.cells.len() as u64) >> 32) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.cells.len() { 0 } else { at + 1 }
    }

    fn distance(&self, from: usize, to: usize) -> usize {
        if from <= to { to - from } else { to + self.cells.len() - from }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_just_what_it_holds_however_hashes_collide(
            hashes in prop::collection::vec(prop_oneof![Just(0), Just(u32::MAX), any::<u32>()], 24),
            toggles in prop::collection::vec(0..24u32, 0..200),
        ) {
            let (mut index, mut model) = (Index::default(), BTreeSet::new());
            for position in toggles {
                let hash = hashes[position as usize];
                let removed = index.remove(hash, |found| found == position);
                prop_assert_eq!(removed, model.take(&position));
                if removed.is_none() {
                    index.insert(hash, position);
                    model.insert(position);
                }
                for (position, &hash) in (0..).zip(&hashes) {
                    prop_assert_eq!(index.find(hash, |found| found == position), model.get(&position).copied());
                }
            }
        }
    }
}
