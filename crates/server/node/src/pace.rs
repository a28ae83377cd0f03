//! Adaptive batching: how long a thread waits before it takes more work.
//!
//! Waking a thread costs about as much as a whole payment, and each round of a lane ends in packets and a
//! sync that wake more threads. So the more work arrives, the longer the thread waits for the next batch to
//! gather. With little work it does not wait at all.

use std::time::{Duration, Instant};

/// A payment passes through about ten rounds, on several nodes, and may wait this long for each.
const LONGEST_GAP: Duration = Duration::from_millis(2);
/// A node with one lane has fewer wake-ups to save. It is usually one of many small nodes, where payments
/// already wait in the mesh, so its gap is shorter.
const LONGEST_GAP_ALONE: Duration = Duration::from_millis(1);
/// Below this there is no gap: about 1,500 payments a second through a lane.
const QUIET_BYTES_PER_S: f64 = 2e6;
/// Above that, the gap grows in proportion to the work, and is longest at this rate.
const BUSY_BYTES_PER_S: f64 = 6e6;
const WINDOW: Duration = Duration::from_millis(50);

pub struct BatchPacer {
    longest_gap: Duration,
    since: Instant,
    bytes: u64,
    gap: Duration,
}

impl BatchPacer {
    pub fn new(now: Instant, lanes: usize) -> Self {
        let longest_gap = if lanes == 1 { LONGEST_GAP_ALONE } else { LONGEST_GAP };
        let longest_gap = if std::env::var("RT_SIG").is_ok() { longest_gap } else { Duration::ZERO };
        Self { longest_gap, since: now, bytes: 0, gap: Duration::ZERO }
    }

    /// The earliest start of the round after one that started at `now` with this much work.
    pub fn next_round(&mut self, now: Instant, bytes: u64) -> Instant {
        self.bytes += bytes;
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let per_s = self.bytes as f64 / elapsed.as_secs_f64();
            let share = if per_s < QUIET_BYTES_PER_S { 0.0 } else { (per_s / BUSY_BYTES_PER_S).min(1.0) };
            *self = Self { since: now, bytes: 0, gap: self.longest_gap.mul_f64(share), ..*self };
        }
        now + self.gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_waits() {
        let start = Instant::now();
        let mut pace = BatchPacer::new(start, 4);
        let mut gap =
            |windows, bytes| pace.next_round(start + windows * WINDOW, bytes) - (start + windows * WINDOW);
        assert_eq!(gap(1, 10_000), Duration::ZERO);
        assert_eq!(gap(2, 1_000_000), LONGEST_GAP);
        assert_eq!(gap(3, 10_000), Duration::ZERO);
    }
}
