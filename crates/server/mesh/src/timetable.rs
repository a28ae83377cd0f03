//! The timetable of a busy grid, by which a message finds each next step about to begin.
//!
//! A request waits for its sender's round, for its relay's, and for its leader's next entry. If the nodes' rounds fall at random, each
//! wait lasts up to a whole round, and a payment waits for the unluckiest of its requests. So busy nodes keep a common *beat*, with
//! three *stops*: all write along their rows, then along their columns, and then they make entries. That takes no more packets.
//!
//! It is only a matter of speed. A node that is out of step makes its messages wait for up to a beat.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tollgate_payment::knob;
use tollgate_topology::Now;

pub fn beat() -> Duration {
    Duration::from_micros(knob!("plan", 100_035_070) / 1_000_000 * 100)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    Row,
    Column,
    Entries,
}

/// The common clock, as one node knows it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Timetable {
    ahead: Duration,
}

impl Timetable {
    pub fn next(self, stop: Stop, after: Now) -> Now {
        let plan = knob!("plan", 100_035_070);
        let place = Duration::from_micros(100 * match stop {
            Stop::Row => 0,
            Stop::Column => plan / 1000 % 1000,
            Stop::Entries => plan % 1000,
        });
        let beat = Duration::from_micros(plan / 1_000_000 * 100);
        let past = (after + self.ahead + beat - place).as_nanos() % beat.as_nanos();
        after + beat - Duration::from_nanos(past as u64)
    }
}

/// Every packet states its sender's reading, and a node that is behind jumps to it. So all follow the oldest process, to within the
/// quickest trip of a packet, whatever their wall clocks say.
#[derive(Default)]
pub struct CommonClock {
    ahead_us: AtomicU64,
}

impl CommonClock {
    pub fn reading_us(&self, now: Now) -> u64 {
        self.ahead_us.load(Relaxed).saturating_add(now.as_micros() as u64)
    }

    pub fn hear(&self, now: Now, reading_us: u64) {
        self.ahead_us.fetch_max(reading_us.saturating_sub(now.as_micros() as u64), Relaxed);
    }

    pub fn timetable(&self) -> Timetable {
        Timetable { ahead: Duration::from_micros(self.ahead_us.load(Relaxed)) }
    }
}
