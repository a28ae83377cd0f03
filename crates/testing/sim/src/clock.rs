//! A node's monotonic clock, which may run fast or slow, and leap ahead.

use std::time::Duration;

use tollgate_topology::Now;

use crate::event_queue::Time;

pub struct SimClock {
    set_at: Time,
    reading_then: Now,
    /// The clock's speed, as a percentage of true time.
    pace: u32,
}

impl Default for SimClock {
    fn default() -> Self {
        Self::start(Time::ZERO)
    }
}

impl SimClock {
    pub const TRUE_PACE: u32 = 100;
    pub const FASTEST_PACE: u32 = 500;

    pub fn start(time: Time) -> Self {
        Self { set_at: time, reading_then: Now::ZERO, pace: Self::TRUE_PACE }
    }

    pub fn read(&self, time: Time) -> Now {
        self.reading_then + (time - self.set_at) * self.pace / Self::TRUE_PACE
    }

    /// Returns how much true time must pass before the clock reads `deadline` or later.
    pub fn until(&self, time: Time, deadline: Now) -> Duration {
        let left = deadline.saturating_sub(self.read(time)).min(Duration::from_secs(3600));
        left * Self::TRUE_PACE / self.pace + Duration::from_micros(1)
    }

    pub fn set_pace(&mut self, time: Time, pace: u32) {
        *self = Self { set_at: time, reading_then: self.read(time), pace };
    }

    /// Sets the pace, unless it is higher already.
    pub fn hasten(&mut self, time: Time, pace: u32) {
        self.set_pace(time, pace.max(self.pace));
    }

    pub fn leap(&mut self, by: Duration) {
        self.reading_then += by;
    }
}
