//! How fast a lane writes a checkpoint.
//!
//! A burst of writing slows every payment on a small machine. So unless something waits for it, a checkpoint is written at
//! 1.5 times the rate that it needs to keep up with the logs.

use std::time::Duration;

/// A lane writes one checkpoint at a time, so whoever needs any checkpoint waits for the one being written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AwaitedBy {
    Nobody,
    /// Another checkpoint, which is urgent, or a disk that is full. This one goes at the highest rate.
    Checkpoint,
    /// A group that cannot commit until a pinned replica here has installed its snapshot. No limit on the rate applies.
    Payments,
}

pub(crate) struct CheckpointPace {
    /// The bytes that all replicas here have applied, decayed so that it approximates the last second's.
    recent_log_bytes: f64,
    /// The tuning's ratio, or less if logs of that size would take too long to replay.
    log_to_state_ratio: f64,
    awaited_by: AwaitedBy,
}

impl CheckpointPace {
    pub fn new(log_to_state_ratio: f64) -> Self {
        Self { recent_log_bytes: 0.0, log_to_state_ratio, awaited_by: AwaitedBy::Nobody }
    }

    pub fn note_applied(&mut self, bytes: usize) {
        self.recent_log_bytes += bytes as f64;
    }

    pub fn log_bytes_per_s(&self) -> f64 {
        self.recent_log_bytes
    }

    pub fn decay(&mut self, tick: Duration) {
        self.recent_log_bytes /= 1.0 + tick.as_secs_f64();
    }

    pub fn set(&mut self, log_to_state_ratio: f64, awaited_by: AwaitedBy) {
        (self.log_to_state_ratio, self.awaited_by) = (log_to_state_ratio, awaited_by);
    }

    pub fn bytes_per_s(&self, most: u64) -> u64 {
        if self.awaited_by != AwaitedBy::Nobody {
            return most;
        }
        ((1.5 * self.recent_log_bytes / self.log_to_state_ratio) as u64).clamp(most.div_ceil(16), most)
    }

    pub fn is_limited(&self) -> bool {
        self.awaited_by != AwaitedBy::Payments
    }
}

#[test]
fn a_checkpoint_keeps_up_with_the_logs_unless_it_is_awaited() {
    let mut pace = CheckpointPace::new(2.0);
    assert_eq!(pace.bytes_per_s(1600), 100);
    pace.note_applied(400);
    assert_eq!(pace.bytes_per_s(1600), 300);
    pace.set(2.0, AwaitedBy::Checkpoint);
    assert_eq!((pace.bytes_per_s(1600), pace.is_limited()), (1600, true));
}
