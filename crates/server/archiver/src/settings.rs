//! What the node tells its archiver at the start.

use std::time::Duration;

use tollgate_topology::{Incarnation, NodeId};

pub struct ArchiverSettings {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The time between a shard's uploads.
    pub upload_interval: Duration,
    /// The time within which every file is read back whole from every store.
    pub read_back_within: Duration,
}
