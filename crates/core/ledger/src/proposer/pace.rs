//! How quickly a leader's log is moving, which a dry run reports to its attempt.

use tollgate_payment::RetryReason;
use tollgate_topology::Now;
use tollgate_topology::timeouts::{LOG_HUNG_AFTER, LOG_SLOW_AFTER, LOG_SLOW_FOR};

use crate::ShardReply;

#[derive(Default)]
pub(super) struct LogPace {
    /// Since when writes have been queued and no entry has been applied.
    stalled_since: Option<Now>,
    slow_until: Now,
}

impl LogPace {
    pub fn tick(&mut self, now: Now, has_writes: bool) {
        let is_slow = has_writes && *self.stalled_since.get_or_insert(now) + LOG_SLOW_AFTER <= now;
        if is_slow {
            self.slow_until = now + LOG_SLOW_FOR;
        }
    }

    pub fn is_slow(&self, now: Now) -> bool {
        now < self.slow_until
    }

    pub fn note_applied(&mut self) {
        self.stalled_since = None;
    }

    /// The reply to a dry run that nothing else stands in the way of. An attempt that passed while the log was hung
    /// would hold its other coins for nothing.
    pub fn pass(&self, now: Now) -> ShardReply {
        if self.stalled_since.is_some_and(|since| since + crate::trial!("H", 1) * LOG_HUNG_AFTER <= now) {
            ShardReply::Busy(RetryReason::Overloaded)
        } else if self.is_slow(now) {
            ShardReply::GrantedSlowly
        } else {
            ShardReply::Granted
        }
    }
}
