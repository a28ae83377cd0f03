//! Figures for metrics.

use serde::Serialize;

/// Counts since the start, but for the last two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct MeshStats {
    /// Writes to links. The network cuts a long one into several packets.
    pub packets_sent: u64,
    /// Before encryption, like `bytes_received`.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// This node's own, when they are queued.
    pub messages_sent: u64,
    pub messages_received: u64,
    pub messages_relayed: u64,
    /// For want of room, an address or a link. What a link had taken when it died is not counted.
    pub messages_dropped: u64,
    pub links_up: u64,
    pub using_grid: bool,
}
