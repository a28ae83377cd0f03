//! A bucket of the hash table. It has room for 29 coins, laid out so that finding, adding or removing one touches two
//! cache lines and moves nothing.

use std::hint::select_unpredictable;

use tollgate_payment::Amount;
use wide::i16x32;

use crate::{CoinTag, Fetches};

/// These fill ten cache lines but for two bytes.
pub(crate) const CELLS: usize = 29;
/// The fingerprint of an empty cell.
pub(crate) const VACANT: u16 = 0;
const TAG_REST_BYTES: usize = 14;

/// A tag without its fingerprint, and then the amount.
type Cell = [u8; TAG_REST_BYTES + 8];

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Bucket {
    /// One cache line: each cell's fingerprint, or zero if it is empty, and then the overflow count.
    header: [u16; 32],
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

    #[inline]
    pub fn find(&self, tag: CoinTag, fits: impl Fn(Amount) -> bool) -> Option<usize> {
        set_bits(self.matching(tag.fingerprint()))
            .find(|&cell| self.tag(cell) == tag && fits(self.amount(cell)))
    }

    #[inline]
    pub fn vacant(&self) -> Option<usize> {
        set_bits(self.matching(VACANT)).next()
    }

    #[inline]
    pub fn occupied(&self) -> impl Iterator<Item = usize> + use<> {
        set_bits(self.matching(VACANT) ^ ((1 << CELLS) - 1))
    }

    #[inline]
    pub fn tag(&self, cell: usize) -> CoinTag {
        let rest = u128::from_le_bytes(*self.cells[cell].first_chunk().expect("a cell is longer"));
        CoinTag(rest << u16::BITS | u128::from(self.header[cell]))
    }

    #[inline]
    pub fn amount(&self, cell: usize) -> Amount {
        let amount = u64::from_le_bytes(*self.cells[cell].last_chunk().expect("a cell is longer"));
        Amount::new(amount).expect("the cell holds a coin")
    }

    #[inline]
    pub fn fill(&mut self, cell: usize, tag: CoinTag, amount: Amount) {
        self.header[cell] = tag.fingerprint();
        self.cells[cell][..TAG_REST_BYTES].copy_from_slice(&tag.0.to_le_bytes()[2..]);
        self.cells[cell][TAG_REST_BYTES..].copy_from_slice(&amount.get().to_le_bytes());
    }

    pub fn clear(&mut self, cell: usize) {
        self.header[cell] = 0;
    }

    #[inline]
    pub fn prefetch_header(&self, fetches: &mut Fetches) {
        fetches.add_line(self.header.as_ptr().cast());
    }

    /// Starts to fetch the first cell with this fingerprint, and returns whether there is one. If not, it fetches the
    /// `next` bucket's header. The code has no branches.
    #[inline]
    pub fn prefetch_cell(&self, fingerprint: u16, next: &Self, fetches: &mut Fetches) -> bool {
        let found = self.matching(fingerprint);
        let [first, .., last] = &self.cells[(found.trailing_zeros() as usize).min(CELLS - 1)];
        for end in [first, last] {
            fetches.add_line(select_unpredictable(
                found != 0,
                std::ptr::from_ref(end),
                next.header.as_ptr().cast(),
            ));
        }
        found != 0
    }

    /// A bit for each cell with this fingerprint.
    #[inline]
    fn matching(&self, fingerprint: u16) -> u32 {
        let header: i16x32 = bytemuck::cast(self.header);
        header.simd_eq(i16x32::splat(fingerprint as i16)).to_bitmask() & ((1 << CELLS) - 1)
    }
}

#[inline]
fn set_bits(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
