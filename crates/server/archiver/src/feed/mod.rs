//! Serving the feed: the archive, followed by the spools. `tollgate-feed` has the rules, and docs/feed.md the protocol.
//!
//! Each call is one task on the archive's runtime, which follows every place of its cursor. It only ever pulls: a lane
//! picks some pages of a spool when it is asked, and keeps nothing for any reader. So a slow reader merely falls behind,
//! and is then served from the archive.

mod call;
mod pace;
mod shared;
mod spool;
mod stream;

pub use self::{call::start_call, shared::Feed, spool::answer_peer, spool::front_here};
