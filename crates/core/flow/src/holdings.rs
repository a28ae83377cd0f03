//! Who holds how much of something that is bounded, such as bytes or open queries.
//!
//! Two rules share such room fairly. Where a request may be refused, a party [takes no more than is still free](Holdings::fits).
//! Where what is held may be dropped, [the party that holds most](Holdings::largest) loses first.

use std::collections::BTreeMap;

pub struct Holdings<K> {
    /// None is zero.
    by_party: BTreeMap<K, usize>,
    total: usize,
}

impl<K> Default for Holdings<K> {
    fn default() -> Self {
        Self { by_party: BTreeMap::new(), total: 0 }
    }
}

impl<K: Copy + Ord> Holdings<K> {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, party: K) -> usize {
        self.by_party.get(&party).copied().unwrap_or(0)
    }

    pub fn add(&mut self, party: K, amount: usize) {
        if amount > 0 {
            *self.by_party.entry(party).or_default() += amount;
            self.total += amount;
        }
    }

    /// # Panics
    /// If the party holds less.
    pub fn remove(&mut self, party: K, amount: usize) {
        match self.of(party).checked_sub(amount).expect("a party gives back only what it holds") {
            0 => self.by_party.remove(&party),
            rest => self.by_party.insert(party, rest),
        };
        self.total -= amount;
    }

    /// Whether the party, with `amount` more, would hold no more than is then free of `room`. So one party alone gets half.
    pub fn fits(&self, party: K, amount: usize, room: usize) -> bool {
        self.of(party) + self.total + 2 * amount <= room
    }

    /// Of parties that hold the same, it is the one with the highest key.
    pub fn largest(&self) -> Option<K> {
        self.by_party.iter().max_by_key(|(_, amount)| **amount).map(|(party, _)| *party)
    }
}

impl<K: Copy + Ord> FromIterator<(K, usize)> for Holdings<K> {
    fn from_iter<T: IntoIterator<Item = (K, usize)>>(amounts: T) -> Self {
        let mut holdings = Self::default();
        amounts.into_iter().for_each(|(party, amount)| holdings.add(party, amount));
        holdings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_party_that_takes_all_it_may_leaves_room_for_the_next() {
        let mut holdings = Holdings::default();
        for party in 0..3 {
            while holdings.fits(party, 1, 64) {
                holdings.add(party, 1);
            }
        }
        assert_eq!([0, 1, 2].map(|party| holdings.of(party)), [32, 16, 8]);
        assert_eq!(holdings.largest(), Some(0));
        holdings.remove(0, 32);
        assert_eq!((holdings.largest(), holdings.total(), holdings.by_party.len()), (Some(1), 24, 2));
    }
}
