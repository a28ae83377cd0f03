//! How quickly a leader's log is moving, which a dry run reports to its attempt.

use std::time::Duration;

use tollgate_payment::RetryReason;
use tollgate_topology::Now;
use tollgate_topology::timeouts::{CLAIM_LIMIT, LOG_HUNG_AFTER, LOG_SLOW_AFTER, LOG_SLOW_FOR, VERY_SLOW_WRITE};

use crate::ShardReply;

/// A write takes about this many of its node's delays.
const DELAYS_PER_WRITE: u32 = 3;
/// It waits for the mark that is under way and then for its own, and each of those for two syncs.
const WITNESS_DELAYS_PER_WRITE: u32 = 4;

/// About how long a write takes with no queue, on a node and with witnesses that are this slow.
pub fn write_time(own_delay: Duration, witness_delay: Duration) -> Duration {
    DELAYS_PER_WRITE * own_delay + WITNESS_DELAYS_PER_WRITE * witness_delay
}

#[derive(Default)]
pub(super) struct LogPace {
    /// Since when writes have been queued and no entry has been applied.
    stalled_since: Option<Now>,
    slow_until: Now,
    /// How long a write takes with no queue.
    write_time: Duration,
}

impl LogPace {
    pub fn tick(&mut self, now: Now, has_writes: bool) {
        let is_slow = has_writes && *self.stalled_since.get_or_insert(now) + LOG_SLOW_AFTER <= now;
        if is_slow {
            self.slow_until = now + LOG_SLOW_FOR;
        }
    }

    pub fn set_write_time(&mut self, write_time: Duration) {
        self.write_time = write_time;
    }

    pub fn is_slow(&self, now: Now) -> bool {
        self.write_time > VERY_SLOW_WRITE || now < self.slow_until
    }

    /// Whether so many writes in a row fit into the time that a claim may last.
    pub fn has_time_for(&self, writes: u32) -> bool {
        writes * self.write_time <= CLAIM_LIMIT
    }

    pub fn note_applied(&mut self) {
        self.stalled_since = None;
    }

    /// The reply to a dry run that nothing else stands in the way of. An attempt that passed while the log was hung
    /// would hold its other coins for nothing.
    pub fn pass(&self, now: Now) -> ShardReply {
        if self.stalled_since.is_some_and(|since| since + LOG_HUNG_AFTER <= now) {
            ShardReply::Busy(RetryReason::Overloaded)
        } else if self.is_slow(now) {
            ShardReply::GrantedSlowly
        } else {
            ShardReply::Granted
        }
    }
}
