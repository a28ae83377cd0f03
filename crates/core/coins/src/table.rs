//! All of a shard's coins, as a sorted list of parts.
//!
//! Each part holds one range of tags. It is divided when it grows too large, and merged with a neighbour when both are
//! small. The bits of a tag after its prefix are pseudorandom, so parts can be divided even if every coin has the same
//! slot, or the same prefix. No step copies more than one part's worth of coins: not growing, shrinking, splitting or
//! capturing.
//!
//! A *capture* copies the table into a checkpoint, one part after another. A part that it has not yet reached keeps an
//! undo log, which is applied to the copy. So the copy shows the table as it was at one moment, though the shard
//! neither pauses nor doubles its memory.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tollgate_payment::{Amount, Packer, Unpacker};

use crate::bucket::VACANT;
use crate::part::Part;
use crate::starts::Starts;
use crate::{CoinTag, CoinTotals, Fetches};

/// A coin's size in a capture: its tag, and then its amount. A checkpoint packs the amount, and so usually takes less.
pub const STORED_COIN_BYTES: usize = 24;
/// About 1.8 MB, which takes about a millisecond to copy.
const MAX_PART_COINS: usize = if cfg!(test) { 100 } else { 60_000 };
const _: () = assert!(MAX_PART_COINS < u16::MAX as usize, "a bucket's overflow count must not wrap");
/// A part is divided at the median of a sample of this many coins. The sample is small on purpose: the halves then
/// differ in size, so they do not all fill up at once.
const DIVISION_SAMPLE: usize = 63;
const WARM_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct CoinTable {
    starts: Starts,
    /// There is always at least one part. The parts that a capture has yet to copy are at the end.
    parts: Vec<Part>,
    count: u64,
    /// The chunks that the capture has made of a part, and has not yet returned to its caller.
    copied: Vec<CoinChunk>,
}

/// Some coins of one part, as they are kept in a checkpoint.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CoinChunk {
    part_start: CoinTag,
    /// The number of coins in all of the part's chunks, so that a restore can allocate each part once, at the right
    /// size.
    part_coins: u32,
    coins: Vec<u8>,
}

impl Default for CoinTable {
    fn default() -> Self {
        Self {
            starts: Starts::new(vec![CoinTag::floor(0)]),
            parts: vec![Part::with_room_for(0)],
            count: 0,
            copied: Vec::new(),
        }
    }
}

impl CoinTable {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// This reads no coin. Each part keeps running sums, and checks them against its coins whenever it is captured.
    pub fn totals(&self) -> CoinTotals {
        self.parts.iter().map(Part::totals).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(Part::memory_bytes).sum()
    }

    #[inline]
    pub fn contains(&self, tag: CoinTag, amount: Amount) -> bool {
        self.parts[self.starts.part_of(tag)].contains(tag, |found| found == amount)
    }

    /// Whether a coin of any amount has this tag.
    pub fn contains_tag(&self, tag: CoinTag) -> bool {
        self.parts[self.starts.part_of(tag)].contains(tag, |_| true)
    }

    /// Should two coins ever have one tag, both are kept. No answer depends on which of them a search meets first.
    pub fn insert(&mut self, tag: CoinTag, amount: Amount) {
        let number = self.starts.part_of(tag);
        let part = &mut self.parts[number];
        part.insert(tag, amount);
        self.count += 1;
        if part.len() > MAX_PART_COINS {
            self.divide(number, median(self.parts[number].tags().take(DIVISION_SAMPLE)));
        } else if part.is_crowded() {
            self.rebuild(number..number + 1);
        }
    }

    /// Returns whether the coin was here.
    pub fn remove(&mut self, tag: CoinTag, amount: Amount) -> bool {
        let number = self.starts.part_of(tag);
        if !self.parts[number].remove(tag, amount) {
            return false;
        }
        self.count -= 1;
        if self.parts[number].is_sparse() {
            self.shrink(number);
        }
        true
    }

    /// Prefetches the memory that finding some coins and creating others will touch. Each coin costs two dependent cache
    /// misses, and a few cost three. Each kind has a pass of its own, so the misses of many coins overlap.
    pub fn warm(&self, sought: &[CoinTag], created: &[CoinTag]) {
        let (mut sought, mut created) = (sought.chunks(WARM_AT_ONCE), created.chunks(WARM_AT_ONCE));
        while let chunks @ ([Some(_), _] | [_, Some(_)]) = [sought.next(), created.next()] {
            self.warm_batch(chunks.map(Option::unwrap_or_default));
        }
    }

    fn warm_batch(&self, [sought, created]: [&[CoinTag]; 2]) {
        let fetches = &mut Fetches::default();
        let mut begin = |tag: CoinTag, fingerprint| {
            let buckets = self.parts[self.starts.part_of(tag)].first_buckets(tag);
            buckets[0].prefetch_header(fetches);
            (buckets, fingerprint)
        };
        let mut probes = SmallVec::<[_; 2 * WARM_AT_ONCE]>::new();
        probes.extend(sought.iter().map(|&tag| begin(tag, tag.fingerprint())));
        probes.extend(created.iter().map(|&tag| begin(tag, VACANT)));
        fetches.flush();
        let (probes, mut left) = (&mut probes[..], 0);
        for at in 0..probes.len() {
            let probe @ ([home, next], fingerprint) = probes[at];
            probes[left] = probe;
            left += usize::from(!home.prefetch_cell(fingerprint, next, fetches));
        }
        fetches.flush();
        probes[..left]
            .iter()
            .for_each(|&([_, next], fingerprint)| _ = next.prefetch_cell(fingerprint, next, fetches));
    }

    /// Moves the coins whose prefix is `at` or more into a new table.
    pub fn split(&mut self, at: u32) -> Self {
        assert!(at > 0 && !self.is_capturing(), "a split leaves two sides, and no capture is under way");
        let start = CoinTag::floor(at);
        if self.starts.tags().binary_search(&start).is_err() {
            self.divide(self.starts.part_of(start), start);
        }
        let first = self.starts.part_of(start);
        let (mut starts, parts) =
            (self.starts.change(|tags| tags.split_off(first)), self.parts.split_off(first));
        starts[0] = CoinTag::floor(0);
        let count = parts.iter().map(|part| part.len() as u64).sum();
        self.count -= count;
        Self { starts: Starts::new(starts), parts, count, copied: Vec::new() }
    }

    /// A prefix with about half the coins below it, judged by a sample of one part.
    pub fn median_prefix(&self) -> Option<u32> {
        let mut below = self.count as usize / 2;
        for part in &self.parts {
            if below < part.len() {
                let mut sample: Vec<CoinTag> = part.tags().take(1024).collect();
                let rank = below * sample.len() / part.len();
                return Some(sample.select_nth_unstable(rank).1.prefix());
            }
            below -= part.len();
        }
        None
    }

    pub fn begin_capture(&mut self) {
        self.copied.clear();
        self.parts.iter_mut().for_each(Part::begin_capture);
    }

    /// The next chunk of the capture, of about `max_bytes` at most. `None` means that the capture is complete.
    pub fn capture(&mut self, max_bytes: usize) -> Option<CoinChunk> {
        if self.copied.is_empty() {
            self.copy_next_part(max_bytes.div_ceil(STORED_COIN_BYTES).max(1));
        }
        self.copied.pop()
    }

    pub fn abandon_capture(&mut self) {
        self.copied.clear();
        self.parts.iter_mut().for_each(Part::abandon_capture);
    }

    /// Loads the next chunk of a capture into a table that began empty.
    pub fn restore(&mut self, chunk: &CoinChunk) {
        let last_start = *self.starts.tags().last().expect("there is always a part");
        assert!(chunk.part_start >= last_start, "chunks are restored in the order of their capture");
        if chunk.part_start > last_start {
            self.starts.change(|tags| tags.push(chunk.part_start));
            self.parts.push(Part::with_room_for(chunk.part_coins as usize));
        } else if self.count == 0 {
            *self.parts.last_mut().expect("there is always a part") =
                Part::with_room_for(chunk.part_coins as usize);
        }
        let part = self.parts.last_mut().expect("there is always a part");
        let mut packed = Unpacker::new(&chunk.coins);
        while !packed.rest().is_empty() {
            part.insert(CoinTag(u128::from_le_bytes(*packed.take())), packed.amount());
            self.count += 1;
        }
    }

    fn is_capturing(&self) -> bool {
        !self.copied.is_empty() || self.parts.last().is_some_and(Part::awaits_capture)
    }

    /// Packs the coins as it reads them. A copy of the whole part would take fresh memory, whose page faults cost more than the packing.
    fn copy_next_part(&mut self, chunk_coins: usize) {
        let number = self.parts.partition_point(|part| !part.awaits_capture());
        let Some(part) = self.parts.get_mut(number) else { return };
        let room = chunk_coins.min(part.weight()) * STORED_COIN_BYTES;
        let (mut chunks, mut packed, mut part_coins, mut left) =
            (Vec::new(), Packer::with_capacity(room), 0, chunk_coins);
        part.capture(
            #[inline(always)]
            |tag, amount| {
                if left == 0 {
                    chunks.push(std::mem::replace(&mut packed, Packer::with_capacity(room)).finish());
                    left = chunk_coins;
                }
                packed.verbatim(&tag.0.to_le_bytes());
                packed.number(amount.get());
                (part_coins, left) = (part_coins + 1, left - 1);
            },
        );
        chunks.push(packed.finish());
        let part_start = self.starts.tags()[number];
        self.copied.extend(chunks.into_iter().map(|coins| CoinChunk { part_start, part_coins, coins }));
    }

    /// Starts a new part at `at`, which lies inside part `number`.
    #[cold]
    fn divide(&mut self, number: usize, at: CoinTag) {
        let source = &self.parts[number..=number];
        let lower_coins = source[0].tags().filter(|&tag| tag < at).count();
        let lower = Part::gather(source, lower_coins, |tag| tag < at);
        let upper = Part::gather(source, source[0].len() - lower_coins, |tag| tag >= at);
        self.parts.splice(number..=number, [lower, upper]);
        self.starts.change(|tags| tags.insert(number + 1, at));
    }

    /// Makes a sparse part smaller, and merges it with a neighbour if the two would fill at most half a part.
    #[cold]
    fn shrink(&mut self, number: usize) {
        let can_merge = |first: &usize| match self.parts.get(*first..first + 2) {
            Some([one, other]) => {
                one.awaits_capture() == other.awaits_capture()
                    && one.weight() + other.weight() <= MAX_PART_COINS / 2
            }
            _ => false,
        };
        let pair = [number.saturating_sub(1), number].into_iter().find(can_merge);
        self.rebuild(pair.map_or(number..number + 1, |first| first..first + 2));
    }

    /// Replaces these parts with one of the right size.
    #[cold]
    fn rebuild(&mut self, numbers: Range<usize>) {
        let sources = &self.parts[numbers.clone()];
        let part = Part::gather(sources, sources.iter().map(Part::len).sum(), |_| true);
        let expected = sources.iter().map(Part::totals).sum();
        assert_eq!(part.totals(), expected, "the coins in memory are damaged");
        if numbers.len() > 1 {
            self.starts.change(|tags| drop(tags.drain(numbers.start + 1..numbers.end)));
        }
        self.parts.splice(numbers, [part]);
    }
}

fn median(tags: impl Iterator<Item = CoinTag>) -> CoinTag {
    let mut tags: Vec<CoinTag> = tags.collect();
    let middle = tags.len() / 2;
    *tags.select_nth_unstable(middle).1
}

#[cfg(test)]
mod tests;
