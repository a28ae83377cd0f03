//! One accepted payment, as it is stored.

use tollgate_multiraft::disk::HistoryRecord;
use tollgate_payment::PaymentId;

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

/// Rows are grouped by the 64 seconds in which they expire, which is the usual step of the horizon.
pub fn group_of(expiry: u64) -> u64 {
    expiry / 64
}

pub fn lowest_id(prefix: u32) -> PaymentId {
    let mut id = PaymentId([0; 32]);
    id.0[..4].copy_from_slice(&prefix.to_be_bytes());
    id
}

/// Rows sort by ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryRow {
    pub key: HistoryKey,
    /// The serial in the upper 48 bits, and the number of outputs in the rest.
    record: u64,
}

impl HistoryRow {
    pub const BYTES: usize = 40;

    pub fn new(id: &PaymentId, HistoryRecord { serial, outputs }: HistoryRecord) -> Self {
        assert!(serial >> 48 == 0, "serial {serial} does not fit in a row");
        Self { key: key(id), record: serial << 16 | u64::from(outputs) }
    }

    pub fn id(&self) -> PaymentId {
        PaymentId(*self.to_bytes().first_chunk().expect("a row starts with its ID"))
    }

    pub fn record(&self) -> HistoryRecord {
        HistoryRecord { serial: self.record >> 16, outputs: self.record as u16 }
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [a, b, c, d] = self.key;
        [a, b, c, d, self.record].map(u64::to_be_bytes).as_flattened().try_into().expect("five words")
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let [key @ .., record]: [u64; 5] = std::array::from_fn(|at| u64::from_be_bytes(words[at]));
        Self { key, record }
    }
}
