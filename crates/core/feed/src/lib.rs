//! The rules of the feed of accepted payments, with no I/O. `docs/feed.md` describes the protocol.
//!
//! A [`FeedCursor`] holds one [`FeedPlace`] for each shard. A node turns the records that follow a place into a
//! [`FeedBatch`], wherever it found them, and the node and the reader both [apply](FeedCursor::apply) that batch to their
//! cursors. So the reader knows nothing of spools, the archive, splits or epochs, and the node keeps nothing for it.

mod cursor;
mod filter;
mod place;
mod wire;

pub use cursor::{FeedBatch, FeedCursor};
pub use filter::{FeedFilter, MAX_OWNERS, OwnerFilter};
pub use place::FeedPlace;
pub use tollgate_archive_rules::Accepted;
pub use tollgate_topology::IdRange;

/// What a reader asks of a node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedRequest {
    pub cursor: FeedCursor,
    pub owners: OwnerFilter,
    /// While the archive cannot be read, leave out the payments that are only there, instead of waiting for them.
    pub may_skip_archived: bool,
}

/// Why the feed cannot go on. Only `Unavailable` is worth another try.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("the feed is unavailable: {0}")]
    Unavailable(String),
    #[error("access denied: {0}")]
    Denied(String),
    /// The request or the cursor is malformed, or is another ledger's.
    #[error("cannot read the feed: {0}")]
    Invalid(String),
    /// The cursor has passed something that the ledger no longer has, as after a restore.
    #[error("the ledger has lost a part of what this cursor has read: {0}")]
    RolledBack(String),
}
