//! Figures for metrics.

use std::time::{Duration, Instant};

/// Totals since the node started, and current sizes.
#[derive(Debug, Clone, Copy, Default)]
pub struct StorageStats {
    pub log_written_bytes: u64,
    /// The entries that were copied out of old log files. They are not in `log_written_bytes`.
    pub log_rewritten_bytes: u64,
    /// The copies of the log's outline, which are not in `log_written_bytes` either.
    pub log_copied_bytes: u64,
    /// The blocks that a growing log has stamped ahead.
    pub log_blank_bytes: u64,
    pub checkpoint_written_bytes: u64,
    pub spool_written_bytes: u64,
    /// Includes what merges have rewritten.
    pub history_written_bytes: u64,
    pub log_syncs: u64,
    /// The time that those syncs took, with their writes.
    pub log_sync_time: Duration,
    /// When the write and sync that are under way began.
    pub log_sync_began: Option<Instant>,
    pub log_disk_bytes: u64,
    pub checkpoint_disk_bytes: u64,
    pub spool_disk_bytes: u64,
    pub history_disk_bytes: u64,
    /// The filters and indexes of the history on disk.
    pub history_memory_bytes: u64,
}

impl StorageStats {
    /// All that has been written for the log.
    pub fn log_total_bytes(&self) -> u64 {
        self.log_written_bytes + self.log_rewritten_bytes + self.log_copied_bytes + self.log_blank_bytes
    }
}
