//! A blocked Bloom filter: a look-up reads one cache line, and about one absent ID in a thousand is a false
//! positive.
//!
//! An ID is already a digest, so its middle bytes serve as the hash. (Its first bytes are a slot and its last an
//! expiry.) A client can search for IDs that are false positives, but each causes only one wasted read.

use borsh::{BorshDeserialize, BorshSerialize};

use super::row::HistoryKey;

const BITS_PER_ROW: u64 = 16;

/// An ID sets one bit in each word of one line.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
struct FilterBlock([u64; 8]);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Filter(Vec<FilterBlock>);

impl Filter {
    pub fn new(rows: u64) -> Self {
        Self(vec![FilterBlock::default(); (rows * BITS_PER_ROW / 512 + 1) as usize])
    }

    pub fn add(&mut self, keys: impl Iterator<Item = HistoryKey> + Clone) {
        // Reading the lines first, in a loop this short, lets the cache misses of a large filter overlap.
        std::hint::black_box(keys.clone().fold(0, |any, key| any ^ self.0[self.line_of(key)].0[0]));
        for key in keys {
            let line = self.line_of(key);
            self.0[line].0.iter_mut().zip(bits_of(key)).for_each(|(word, bit)| *word |= bit);
        }
    }

    /// Inlined and without branches, so that the cache misses of several filters can overlap.
    #[inline]
    pub fn may_have(&self, key: HistoryKey) -> bool {
        let words = self.0[self.line_of(key)].0.iter();
        words.zip(bits_of(key)).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn line_of(&self, key: HistoryKey) -> usize {
        ((u128::from(key[2]) * self.0.len() as u128) >> 64) as usize
    }
}

#[inline]
fn bits_of(key: HistoryKey) -> [u64; 8] {
    key[1].to_le_bytes().map(|byte| 1 << (byte % 64))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn the_filter_has_no_false_negatives_and_few_false_positives() {
        let mut random = SmallRng::seed_from_u64(0);
        let keys: Vec<HistoryKey> = (0..200_000).map(|_| [0, random.random(), random.random(), 0]).collect();
        let (added, absent) = keys.split_at(100_000);
        let mut filter = Filter::new(added.len() as u64);
        filter.add(added.iter().copied());

        assert!(added.iter().all(|&key| filter.may_have(key)));
        assert!(absent.iter().filter(|&&key| filter.may_have(key)).count() < 150);
    }
}
