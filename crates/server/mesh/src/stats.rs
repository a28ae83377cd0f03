//! Figures for metrics.

use serde::Serialize;

/// Totals since the start, except for the last two fields, which are current values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct MeshStats {
    /// Writes to links. The network cuts a long one into several packets.
    pub packets_sent: u64,
    /// Before encryption, like `bytes_received`.
    pub bytes_sent: u64,
    /// The part of `bytes_sent` that went to [other zones](crate::Mesh::set_other_zones).
    pub bytes_to_other_zones: u64,
    pub bytes_received: u64,
    /// This node's own messages, counted when they are queued.
    pub messages_sent: u64,
    pub messages_received: u64,
    pub messages_relayed: u64,
    /// Messages dropped for lack of outbox space, an address or a link. Those already written to a link that
    /// died are not counted.
    pub messages_dropped: u64,
    pub links_up: u64,
    pub using_grid: bool,
}
