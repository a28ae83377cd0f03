//! A shard: the coins of one range of IDs, the claims on them, and the payments that it has accepted.
//!
//! The [`Book`] is what the shard's Raft group replicates, and applying the log to it decides everything.
//! The desk is what only the leader has: it screens requests so that hopeless ones never reach the log,
//! parks those that must wait, and notices claims that have been left behind. A [`Shard`] is the two together.

mod book;
mod desk;
mod entry;
mod protocol;
mod shard;

pub use book::{Audit, Book};
pub use desk::{Stale, Stats, Tuning};
pub use protocol::{Obstacle, Op, Read, Reply, Request, Requester, Ticket, Waiting, Write};
pub use shard::{OldClaim, Shard};
