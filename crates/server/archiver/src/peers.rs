//! What one node's archiver asks of another's.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive::Probe;
use tollgate_feed::{FeedFilter, FeedPlace};
use tollgate_mesh::Caller;
use tollgate_topology::ClientId;

use crate::readings::RecentQuery;

pub enum ArchiveCall {
    /// The number of a store, and what the caller has left in it. [`crate::NodeArchive::sees`] answers.
    CheckProbe(u32, Option<Probe>),
    /// [`crate::feed::answer_peer`] answers.
    ReadSpool(SpoolQuery),
    /// The name of a shard. [`crate::feed::front_here`] answers.
    SpoolFront(u32),
    /// [`crate::answer_recent`] answers.
    ReadRecent(RecentQuery),
}

/// What one node asks of another that has a replica.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SpoolQuery {
    pub(crate) client: ClientId,
    pub(crate) place: FeedPlace,
    pub(crate) filter: FeedFilter,
}

/// How to call other nodes and the witnesses.
pub struct Peers {
    pub caller: Arc<Caller>,
    /// The node defines the bytes of a call, since its other parts share the port.
    pub encode: fn(ArchiveCall) -> Vec<u8>,
}
