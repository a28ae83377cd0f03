//! A bucket of the hash table. It has room for 31 coins, laid out so that finding, adding or removing one touches two
//! cache lines and moves nothing.

use std::hint::select_unpredictable;

use tollgate_payment::Amount;
use wide::i16x32;

use crate::CoinTag;

pub(crate) const CELLS: usize = 31;
const TAG_REST_BYTES: usize = 14;

/// A tag without its fingerprint, and then the amount.
pub(crate) type Cell = [u8; TAG_REST_BYTES + 8];

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Bucket {
    /// One cache line: each cell's fingerprint, or zero if it is empty, and last the overflow count.
    header: [u16; CELLS + 1],
    cells: [Cell; CELLS],
}

impl Bucket {
    pub const EMPTY: Self = Self { header: [0; _], cells: [[0; _]; _] };

    /// How many coins belong in or before this bucket but lie in a later one, because this one was full. A search
    /// continues to the next bucket only if this is not zero.
    #[inline]
    pub fn overflow(&self) -> u16 {
        self.header[CELLS]
    }

    pub fn overflow_mut(&mut self) -> &mut u16 {
        &mut self.header[CELLS]
    }

    pub fn find(&self, tag: CoinTag, fits: impl Fn(Amount) -> bool) -> Option<usize> {
        set_bits(self.matching(tag.fingerprint()))
            .find(|&cell| self.tag(cell) == tag && fits(self.amount(cell)))
    }

    pub fn vacant(&self) -> Option<usize> {
        set_bits(self.matching(0)).next()
    }

    pub fn occupied(&self) -> impl Iterator<Item = usize> + use<> {
        set_bits(self.matching(0) ^ ((1 << CELLS) - 1))
    }

    pub fn tag(&self, cell: usize) -> CoinTag {
        let rest = u128::from_le_bytes(*self.cells[cell].first_chunk().expect("a cell is longer"));
        CoinTag(rest << u16::BITS | u128::from(self.header[cell]))
    }

    pub fn amount(&self, cell: usize) -> Amount {
        let amount = u64::from_le_bytes(*self.cells[cell].last_chunk().expect("a cell is longer"));
        Amount::new(amount).expect("the cell holds a coin")
    }

    pub fn fill(&mut self, cell: usize, tag: CoinTag, amount: Amount) {
        self.header[cell] = tag.fingerprint();
        self.cells[cell][..TAG_REST_BYTES].copy_from_slice(&tag.0.to_le_bytes()[2..]);
        self.cells[cell][TAG_REST_BYTES..].copy_from_slice(&amount.get().to_le_bytes());
    }

    pub fn clear(&mut self, cell: usize) {
        self.header[cell] = 0;
    }

    /// The cell, in this bucket or the next, that probably holds the coin or would receive it. The code has no
    /// branches, so it suits prefetching.
    #[inline]
    pub fn likely_cell<'a>(&'a self, next: &'a Self, tag: CoinTag) -> &'a Cell {
        let in_both =
            |fingerprint| u64::from(self.matching(fingerprint)) | u64::from(next.matching(fingerprint)) << 32;
        let found = in_both(tag.fingerprint());
        let first = select_unpredictable(found != 0, found, in_both(0)).trailing_zeros() as usize;
        &select_unpredictable(first < 32, self, next).cells[(first % 32).min(CELLS - 1)]
    }

    /// A bit for each cell with this fingerprint.
    #[inline]
    fn matching(&self, fingerprint: u16) -> u32 {
        let header: i16x32 = bytemuck::cast(self.header);
        header.simd_eq(i16x32::splat(fingerprint as i16)).to_bitmask() & ((1 << CELLS) - 1)
    }
}

fn set_bits(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
