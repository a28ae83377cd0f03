//! The node's parts, as the operator's routes see them.

use std::sync::Arc;

use futures::future::BoxFuture;
use tollgate_api::{Caller, Denied};
use tollgate_directory::{CommandOutcome, DirectoryCommand, View};
use tollgate_lane::{Inspection, LaneStats};
use tollgate_payment::{Asset, PublicKey};
use tollgate_topology::{GroupId, NodeId};
use tollgate_witness_rules::LastResort;

pub trait AdminLanes: Send + Sync {
    /// Empty while the lanes are loading, since they could not respond.
    fn stats_if_loaded(&self) -> BoxFuture<'_, LaneStats>;

    fn command(&self, command: DirectoryCommand) -> BoxFuture<'_, CommandOutcome>;

    /// Fetches the totals of a replica on any node. The request or its response may be lost, so the caller
    /// needs a timeout.
    fn inspect(&self, node: NodeId, group: GroupId) -> BoxFuture<'_, Option<Inspection>>;

    /// `None` if the shard that is asked does not answer in time.
    fn is_frozen(&self, owner: PublicKey, asset: Asset) -> BoxFuture<'_, Option<bool>>;

    /// Returns true once every lane of that node has the statement. It may be lost, so the caller needs a timeout.
    fn abandon(&self, node: NodeId, resort: LastResort) -> BoxFuture<'_, bool>;
}

/// How sure a node must be that it has heard of every revocation.
#[derive(Clone, Copy)]
pub enum Certainty {
    /// A shard has lately shown its revocations.
    Leased,
    /// That, or a majority of the directory's voters have had no newer credentials.
    Confirmed,
}

/// What the node knows of credentials.
pub trait Tokens: Send + Sync {
    fn are_required(&self) -> bool;

    fn authenticate(&self, bearer_token: Option<&str>) -> Result<Caller, Denied>;

    /// Waits a few seconds, and returns whether the node is that sure.
    fn wait_until(&self, certainty: Certainty) -> BoxFuture<'_, bool>;

    /// Waits until the revocation in this version of the view is saved by most of the directory's voters, and returns whether it is.
    fn save_revocation(&self, version: u64) -> BoxFuture<'_, bool>;

    /// Waits until a revocation that is saved also binds the nodes that have not heard of it. The error is a shard that
    /// has not logged it.
    fn enforce_revocation(&self, token_sha256: [u8; 32]) -> BoxFuture<'_, Result<(), GroupId>>;
}

pub trait Removals: Send + Sync {
    /// Waits some seconds for every node and witness to refuse the certificates that this view revokes. The error says who may not.
    fn enforce(&self, view: Arc<View>) -> BoxFuture<'_, Result<(), String>>;
}

pub trait Readiness: Send + Sync {
    /// False while a lane is stuck.
    fn is_alive(&self) -> bool;

    fn is_ready(&self) -> bool;

    /// `None` if the node is ready. Anybody may read the reason.
    fn why_not_ready(&self) -> BoxFuture<'_, Option<String>>;
}
