//! How long input must expect to wait for a lane, judged by the share of the time that its thread spends in turns.
//!
//! On a slow machine that share nears one well before any queue grows. Each step of a commit then waits for a whole turn, and its
//! shard's payments become the cluster's slowest. The node states the wait to clients and peers, so that they give it less to do.

use std::time::Duration;

/// The share is a mean over about this long. It must be well above the time that clients take to react, or their load would swing.
const MEMORY: Duration = Duration::from_millis(500);
/// The wait for a thread that is in turns half of the time.
const WAIT_AT_HALF: Duration = Duration::from_millis(1);
/// Any fuller thread counts as this full, so the nodes of an overloaded cluster all state the same.
const FULL: f64 = 0.85;

/// Each thread's share.
pub struct Crowding(Vec<f64>);

impl Crowding {
    pub fn new(threads: usize) -> Self {
        Self(vec![0.0; threads])
    }

    /// Takes the time since the last call, and how long each thread's turns that ended in it lasted.
    pub fn expected_wait(&mut self, elapsed: Duration, in_turns: &[Duration]) -> Duration {
        for (share, &time) in self.0.iter_mut().zip(in_turns) {
            *share = (time + MEMORY.mul_f64(*share)).div_duration_f64(MEMORY + elapsed);
        }
        let share = self.0.iter().copied().fold(0.0, f64::max).min(FULL);
        WAIT_AT_HALF.mul_f64((share / (1.0 - share)).powi(2))
    }
}
