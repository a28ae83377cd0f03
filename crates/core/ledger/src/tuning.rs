//! The timings and bounds of a shard.

use std::time::Duration;

use tollgate_topology::timeouts;
use tollgate_trace::Sampling;

use crate::{SealTuning, SpoolLimits, UploadTuning};

/// Timings and bounds, for each shard. None of them bears on safety.
#[derive(Debug, Clone)]
pub struct LedgerTuning {
    /// How long a request waits for a coin or a parent.
    pub patience: Duration,
    /// How long a dry run or a first attempt waits for a holder that it cannot outrank. Most holders finish sooner,
    /// and claiming again costs log entries.
    pub grace: Duration,
    /// The tickets of a claim that has lasted this long are resolved. While writes queue, a request's deadline is the least.
    pub resolve_after: Duration,
    /// Replaces `resolve_after` while a request waits for the coin, and runs from the last renewal of a holder that has
    /// met a slow log. The holder then has to start again, so this must outlast a deadlock that wait-die ends: `grace`
    /// and three round trips.
    pub resolve_awaited_after: Duration,
    /// How often the floor is raised. An abort record is kept for between one and two of these intervals.
    pub floor_interval: Duration,
    /// How often a shard that has nothing else to log logs the time.
    pub idle_time_interval: Duration,
    pub max_entry_bytes: usize,
    /// The limit on the bytes of writes on their way through the log. Writes that finish a payment are allowed four
    /// times as much.
    pub max_queued_bytes: usize,
    /// The limit on writes that wait for a coin or a parent. Offers have a quarter as much again.
    pub max_parked_bytes: usize,
    pub max_waiting_reads: usize,
    pub remembered_spenders: usize,
    /// The payments that are traced.
    pub sampling: Sampling,
    pub spool: SpoolLimits,
    pub upload: UploadTuning,
    pub seal: SealTuning,
}

impl Default for LedgerTuning {
    fn default() -> Self {
        Self {
            patience: timeouts::PARK_LIMIT,
            grace: timeouts::GIVE_WAY_AFTER,
            resolve_after: timeouts::RESOLVE_AFTER,
            resolve_awaited_after: timeouts::RESOLVE_AWAITED_AFTER,
            floor_interval: Duration::from_secs(10),
            idle_time_interval: timeouts::IDLE_TIME_INTERVAL,
            max_entry_bytes: 512 << 10,
            max_queued_bytes: 4 << 20,
            max_parked_bytes: 48 << 20,
            max_waiting_reads: 32_768,
            remembered_spenders: 4096,
            sampling: Sampling::default(),
            spool: SpoolLimits::default(),
            upload: UploadTuning::default(),
            seal: SealTuning::default(),
        }
    }
}
