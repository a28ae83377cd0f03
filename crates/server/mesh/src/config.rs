//! The mesh's configuration.

use serde::{Deserialize, Serialize};
use tollgate_payment::LedgerId;
use tollgate_topology::NodeId;

#[derive(Debug, Clone)]
pub struct MeshConfig {
    pub ledger: LedgerId,
    pub node: NodeId,
    /// The `host:port` at which others reach this node.
    pub address: String,
    pub tuning: MeshTuning,
}

/// What an operator may set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshTuning {
    pub routing: MeshRouting,
    /// The packet budget: how many writes a second the node aims to stay under.
    pub packets_per_s: u32,
}

impl Default for MeshTuning {
    fn default() -> Self {
        Self { routing: MeshRouting::Auto, packets_per_s: 3_000 }
    }
}

/// How the messages that may be relayed travel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MeshRouting {
    Direct,
    /// Through the hubs, which form rows and columns however few they are.
    Grid,
    /// Through the hubs while the node's team is busy or they form a grid, and otherwise directly.
    Auto,
}
