//! How much new work a leader may queue, by how fast its log has lately drained.
//!
//! The writes that end claims wait in the same queue as new payments. A limit in bytes alone is a minute of waiting where
//! the links are narrow. So a queue that stands takes new payments only while it would drain in about a second.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_topology::Now;

/// The queue has a limit of this kind only while one of its writes has waited so long.
const STANDING_AFTER: Duration = Duration::from_millis(500);
/// It may then hold as much as was applied in this time.
const WINDOW: Duration = Duration::from_secs(1);
/// On a slow machine even a short queue is old, and refusing would not make it younger. So the window grows by the time
/// of a write, up to this limit.
const LONGEST_WRITE: Duration = Duration::from_secs(3);
/// It may always hold this much, so that a log which was idle is not taken for a narrow one.
const LEAST_ROOM_BYTES: u64 = 16 << 10;
/// And this much more for each millisecond of a write. A slow log applies little only because little is let in.
const LEAST_BYTES_PER_MS: u64 = 80;

#[derive(Default)]
pub(crate) struct Drain {
    applied_bytes: u64,
    /// One for each tick of the window, and one from before it.
    samples: VecDeque<Sample>,
    is_standing: bool,
    /// How long a write would take with no queue.
    write_time: Duration,
}

struct Sample {
    at: Now,
    applied_bytes: u64,
    queued_bytes: u64,
}

impl Drain {
    pub fn set_write_time(&mut self, write_time: Duration) {
        self.write_time = LONGEST_WRITE.min(write_time);
    }

    pub fn note_applied(&mut self, bytes: usize) {
        self.applied_bytes += bytes as u64;
    }

    pub fn tick(&mut self, now: Now, queued_bytes: usize) {
        let (applied_bytes, queued_bytes) = (self.applied_bytes, queued_bytes as u64);
        self.samples.push_back(Sample { at: now, applied_bytes, queued_bytes });
        let window = WINDOW + self.write_time;
        while self.samples.get(1).is_some_and(|it| it.at + window <= now) {
            self.samples.pop_front();
        }
        let earlier = self.samples.iter().rfind(|it| it.at + STANDING_AFTER <= now);
        self.is_standing = earlier.is_some_and(|it| it.applied_bytes + it.queued_bytes > applied_bytes);
    }

    /// Whether a queue of this size is too long to take a write that starts a payment.
    pub fn is_backed_up(&self, queued_bytes: usize) -> bool {
        let lately = self.samples.front().map_or(0, |it| self.applied_bytes - it.applied_bytes);
        let least = LEAST_ROOM_BYTES + LEAST_BYTES_PER_MS * self.write_time.as_millis() as u64;
        self.is_standing && queued_bytes as u64 >= lately.max(least)
    }
}
