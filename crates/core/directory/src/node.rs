//! A member of the cluster.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::NodeId;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub profile: NodeProfile,
    pub lifecycle: NodeLifecycle,
}

/// What an operator says about a node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct NodeProfile {
    /// The name in its certificate.
    pub name: String,
    /// Nodes in one zone may fail together.
    pub zone: String,
    /// `host:port`, as other nodes reach it.
    pub peer_address: String,
    /// As clients reach it.
    pub api_address: String,
    pub role: NodeRole,
}

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    #[default]
    Both,
    Validator,
    Shards,
}

impl NodeRole {
    pub fn validates(self) -> bool {
        self != Self::Shards
    }

    pub fn hosts_shards(self) -> bool {
        self != Self::Validator
    }
}

/// What the directory has decided about a node. Whether it is up just now is not replicated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeLifecycle {
    Active,
    /// The node's replicas are being moved away, and it gets no new ones.
    Draining,
    /// The node has been silent for longer than the grace period. It is active again as soon as it reports.
    GivenUp,
    /// Another node runs under this node's name or address. Its disk may only be unmounted, so it keeps its votes until
    /// its replicas are rebuilt. It is active again only if it reports while the other one is silent.
    Replaced,
    /// Gone for good. Its certificate is revoked once every node of its name is.
    Removed,
}

impl NodeLifecycle {
    /// Whether nobody expects the node back.
    pub fn is_retired(self) -> bool {
        matches!(self, Self::Replaced | Self::Removed)
    }
}
