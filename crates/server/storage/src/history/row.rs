//! One accepted payment, as it is stored.

use std::ops::Range;

use tollgate_multiraft::disk::{Author, Authors, HistoryRecord};
use tollgate_payment::PaymentId;
use tollgate_topology::FineRange;

/// A payment ID as four numbers, which sort as its bytes do, only faster.
pub type HistoryKey = [u64; 4];

pub fn key(id: &PaymentId) -> HistoryKey {
    let (words, _) = id.0.as_chunks();
    std::array::from_fn(|at| u64::from_be_bytes(words[at]))
}

/// The same value as [`PaymentId::prefix`].
pub fn prefix(key: HistoryKey) -> u32 {
    (key[0] >> 32) as u32
}

/// The same value as [`PaymentId::expiry`]. It is widened so that a bound can lie above every expiry.
pub fn expiry(key: HistoryKey) -> u64 {
    key[3] & u64::from(u32::MAX)
}

/// The usual step of the horizon.
const GROUP_S: u64 = 64;
/// Enough for 2.3 hours, so that with the usual limit on lifetimes no two spans of time share a group.
pub const GROUPS: usize = 128;

/// Rows are grouped by the 64 seconds in which they expire. Spans take the groups in turn, as in a timing wheel.
pub fn group_of(expiry: u64) -> usize {
    (expiry / GROUP_S) as usize % GROUPS
}

/// The groups that hold these expiries, once each.
pub fn groups_of(expiries: &Range<u64>) -> impl Iterator<Item = usize> {
    let first = expiries.start - expiries.start % GROUP_S;
    (first..expiries.end).step_by(GROUP_S as usize).take(GROUPS).map(group_of)
}

pub fn lowest_key(range: impl Into<FineRange>) -> HistoryKey {
    [range.into().first, 0, 0, 0]
}

/// Rows sort by ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryRow {
    pub key: HistoryKey,
    /// The serial in the upper 48 bits, and the number of outputs in the rest.
    record: u64,
    author: Author,
}

impl HistoryRow {
    pub const BYTES: usize = 48;

    pub fn new(author: Author, id: &PaymentId, HistoryRecord { serial, outputs }: HistoryRecord) -> Self {
        assert!(serial >> 48 == 0, "serial {serial} does not fit in a row");
        Self { key: key(id), record: serial << 16 | u64::from(outputs), author }
    }

    pub fn id(&self) -> PaymentId {
        PaymentId(*self.to_bytes().first_chunk().expect("a row starts with its ID"))
    }

    pub fn record(&self) -> HistoryRecord {
        HistoryRecord { serial: self.record >> 16, outputs: self.record as u16 }
    }

    pub fn counts_for(&self, authors: &Authors) -> bool {
        authors.count(self.author, self.record())
    }

    /// The row that counts whenever any of these does: the first, if they have one author.
    pub fn earliest_of(rows: impl Iterator<Item = Self>) -> Option<(Author, HistoryRecord)> {
        let mut rows = rows.peekable();
        let first = *rows.peek()?;
        let earlier = |least: Self, row: Self| {
            (row.author == first.author).then_some(if row.record < least.record { row } else { least })
        };
        rows.try_fold(first, earlier).map(|row| (row.author, row.record()))
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [a, b, c, d] = self.key;
        [a, b, c, d, self.record, self.author.0]
            .map(u64::to_be_bytes)
            .as_flattened()
            .try_into()
            .expect("six words")
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let [key @ .., record, author]: [u64; 6] = std::array::from_fn(|at| u64::from_be_bytes(words[at]));
        Self { key, record, author: Author(author) }
    }
}
