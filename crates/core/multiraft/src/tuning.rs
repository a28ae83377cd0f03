//! Timings and sizes. None of them bears on safety.

use std::time::Duration;

use tollgate_topology::timeouts;

#[derive(Debug, Clone)]
pub struct ReplicaTuning {
    pub tick: Duration,
    pub heartbeat_ticks: usize,
    /// A follower that hears from no leader campaigns after this many ticks. After a failed election it waits up to 50%
    /// longer, at random.
    pub election_ticks: usize,
    /// The least time between a leader's entries. An idle leader proposes at once; a busy one batches.
    pub proposal_gap: Duration,
    /// A leader proposes at most once a tick while this many of its entries are uncommitted.
    pub max_uncommitted_entries: u64,
    /// Applied entries stay in memory for a slower follower, up to this much for each group.
    pub log_cache_bytes: usize,
    /// A checkpoint is due when the log has grown by this much, and by `log_to_state_ratio` times the state.
    pub min_checkpoint_log_bytes: u64,
    /// A higher ratio writes less to disk; a lower one restarts sooner and needs less room.
    pub log_to_state_ratio: f64,
    /// The bounds of [`Self::replay_bytes`]. A slow core replays 100 MB a second or more, and the defaults are for one core.
    pub min_replay_bytes: u64,
    pub max_replay_bytes: u64,
    /// A checkpoint is also due when the horizon has moved on by this much, since history stays until there is one.
    pub max_horizon_lag_s: u32,
    /// A checkpoint spares the entries that a member lacks, unless it has been silent for this long. A node
    /// that only reboots then catches up from the log, and does not have to copy each shard with its history.
    pub keep_log_for: Duration,
    pub piece_bytes: usize,
    /// The highest rate of writing a checkpoint. One that nothing waits for is written more slowly.
    pub checkpoint_bytes_per_s: u64,
    pub snapshot_bytes_per_s: u64,
    /// Groups are to have several voters, so one that is left alone is stalled.
    pub is_replicated: bool,
}

impl ReplicaTuning {
    /// A checkpoint is also due when a restart would replay more than this of all a lane's logs, given the size of its states.
    ///
    /// A log that is long for its states saves few writes, and takes long to reach its full size. Until then it needs new
    /// blocks, which a disk may be slow to provide (journal/decisions/new-blocks.md). A log of half the states' size takes about as
    /// long to replay as they take to load (journal/decisions/quicker-starts.md).
    pub fn replay_bytes(&self, state_bytes: u64) -> u64 {
        let wanted = state_bytes + state_bytes / 2;
        wanted.max(self.min_replay_bytes).min(self.max_replay_bytes).max(state_bytes / 2)
    }
}

/// The share of its allowance at which a log's checkpoint begins. Pages in memory are soon dropped without being written, so it
/// waits a little for that.
pub(crate) fn checkpoint_due_at(unwritten_page_bytes: u64) -> f64 {
    const FEW_PAGE_BYTES: u64 = 2 << 20;
    if unwritten_page_bytes <= FEW_PAGE_BYTES { 1.0 } else { 1.25 }
}

impl Default for ReplicaTuning {
    fn default() -> Self {
        Self {
            tick: timeouts::RAFT_TICK,
            heartbeat_ticks: timeouts::HEARTBEAT_TICKS,
            election_ticks: timeouts::ELECTION_TICKS,
            proposal_gap: Duration::from_millis(1),
            max_uncommitted_entries: 16,
            log_cache_bytes: 8 << 20,
            min_checkpoint_log_bytes: 192 << 20,
            log_to_state_ratio: 2.0,
            min_replay_bytes: 200 << 20,
            max_replay_bytes: 256 << 20,
            max_horizon_lag_s: 3600,
            keep_log_for: Duration::from_secs(60),
            piece_bytes: 256 << 10,
            checkpoint_bytes_per_s: 32 << 20,
            snapshot_bytes_per_s: 48 << 20,
            is_replicated: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lanes_logs_follow_its_states_within_the_bound_on_a_replay() {
        let tuning = ReplicaTuning { max_replay_bytes: 1024 << 20, ..ReplicaTuning::default() };
        let mib = [0, 100, 300, 700, 5_000].map(|state| tuning.replay_bytes(state << 20) >> 20);
        assert_eq!(mib, [200, 200, 450, 1024, 2_500]);
    }
}
