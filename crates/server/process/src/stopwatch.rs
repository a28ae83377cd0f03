//! Timing a lease.

use std::time::{Duration, Instant, SystemTime};

/// The monotonic clock stands still while a machine is suspended, and the wall clock can be set back. A lease must end even so,
/// and therefore goes by whichever has run further.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stopwatch {
    monotonic: Instant,
    wall: SystemTime,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    pub fn elapsed(&self) -> Duration {
        self.monotonic.elapsed().max(self.wall.elapsed().unwrap_or_default())
    }

    /// It leaves out a suspension, and a step of the wall clock.
    pub fn elapsed_awake(&self) -> Duration {
        self.monotonic.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_counts_if_either_clock_shows_it() {
        let (now, gap) = (Stopwatch::start(), Duration::from_secs(5));
        let suspended = Stopwatch { wall: now.wall - gap, ..now };
        let set_back = Stopwatch { monotonic: now.monotonic - gap, wall: now.wall + gap };
        assert!(suspended.elapsed() >= gap && set_back.elapsed() >= gap);
    }
}
