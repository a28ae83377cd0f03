//! The rules of the archive, with no I/O and no Parquet.
//!
//! `tollgate-archive` applies these rules to an object store. The ledger core uses the same types for its
//! spool, and a simulator can apply the same rules to a map from [`names`] to [`Segment`]s:
//! [`Segment::cut`], insert if absent, and otherwise [`Segment::is_prefix_of`]. `docs/archive.md` has the format.

mod coverage;
mod doubts;
mod epoch;
pub mod names;
mod opening;
mod reminder;
mod sealed_part;
mod stream;

pub use coverage::{AcceptedId, Coverage, ExpirySpan, expiry};
pub use doubts::Doubts;
pub use epoch::{Epoch, EpochCut, Predecessor, Root};
pub use opening::{Hole, Losses, Opening, OpeningShard};
pub use reminder::Reminder;
pub use sealed_part::{Lookup, SealedPart};
pub use stream::{
    Accepted, MAX_SEGMENT_BYTES, MAX_SEGMENT_PAYMENTS, Record, Segment, SegmentHeader, Split, StreamCursor,
};

/// What one node has written to the archive, as another node must find it before a shard drops its own copy.
#[derive(Debug, Clone, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Written {
    Segment { start: StreamCursor, end: StreamCursor },
    Sealed { range: tollgate_topology::FineRange, expiries: std::ops::Range<u32> },
}

/// The caller's input breaks a rule of the format. This is a bug in the caller, so retrying will not help.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BrokenRule(pub &'static str);

fn require(holds: bool, otherwise: &'static str) -> Result<(), BrokenRule> {
    if holds { Ok(()) } else { Err(BrokenRule(otherwise)) }
}
