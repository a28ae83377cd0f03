//! How long input must expect to wait for a lane, judged by the share of the time that its thread spends in turns.
//!
//! On a slow machine that share nears one well before any queue grows. Each step of a commit then waits for a whole turn, and its
//! shard's payments become the cluster's slowest. The node states the wait to clients and peers, so that they give it less to do.

use std::time::Duration;

/// The share is a mean over about this long. It must be well above the time that clients take to react, or their load would swing.
const MEMORY: Duration = Duration::from_millis(500);
/// The wait for a thread that is in turns half of the time.
const WAIT_AT_HALF: Duration = Duration::from_millis(1);
/// Lanes are *crowded* from this wait on, which is that of a thread in turns for a third of the time.
pub const CROWDED: Duration = Duration::from_micros(250);
/// They are *nearly full* from this one, which is that of three quarters.
pub const NEARLY_FULL: Duration = Duration::from_millis(9);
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

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// The wait in whole ms, after so many steps in which the two threads have these shares.
    fn wait_after(crowding: &mut Crowding, steps: u32, shares: [f64; 2]) -> f64 {
        let step = |_, _| crowding.expected_wait(STEP, &shares.map(|it| STEP.mul_f64(it)));
        ((0..steps).fold(Duration::ZERO, step).as_secs_f64() * 1e3).round()
    }

    #[test]
    fn the_wait_follows_the_busiest_thread_steeply_up_to_a_limit() {
        let mut crowding = Crowding::new(2);
        let waits = [0.2, 0.5, 0.8, 0.9, 1.0, 0.2].map(|share| wait_after(&mut crowding, 500, [0.1, share]));
        assert_eq!(waits, [0.0, 1.0, 16.0, 32.0, 32.0, 0.0]);
    }

    #[test]
    fn one_long_turn_does_not_drive_clients_away() {
        let mut crowding = Crowding::new(2);
        wait_after(&mut crowding, 500, [0.5; 2]);
        assert_eq!(wait_after(&mut crowding, 3, [1.0; 2]), 1.0);
    }
}
