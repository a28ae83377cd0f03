//! The time from which a client counts a payment's lifetime.
//!
//! No answer depends on it, but the two ways of being wrong are not alike. An expiry that is too early costs one
//! `expired`, which is final. One that is a year ahead leaves the payment in doubt for a year. So the client takes
//! the earlier of its own clock and a node's, and passes over a clock only when the ledger has shown it to be slow.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use tollgate_payment::Expiry;

/// A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
const TOLERANCE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Clock(Mutex<Readings>);

#[derive(Debug, Default)]
struct Readings {
    node: Option<Reading>,
    /// The ledger's time is at least this, by the answers `expired`.
    floor: Option<Reading>,
}

/// Another clock, carried forward by the monotonic one.
#[derive(Debug, Clone, Copy)]
struct Reading {
    time: SystemTime,
    taken: Instant,
}

impl Reading {
    fn new(unix_s: u64) -> Self {
        Self { time: SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s), taken: Instant::now() }
    }

    fn now(self) -> SystemTime {
        self.time + self.taken.elapsed()
    }
}

impl Clock {
    /// `None` if a node's clock must be read first.
    pub fn now(&self, own: SystemTime) -> Option<SystemTime> {
        let readings = self.readings();
        let floor = readings.floor.map_or(SystemTime::UNIX_EPOCH, Reading::now);
        let plausible = [own, readings.node?.now()].into_iter().filter(|time| *time + TOLERANCE >= floor);
        Some(plausible.min().unwrap_or(floor).max(floor))
    }

    pub fn heard_node(&self, unix_s: u32) {
        self.readings().node = Some(Reading::new(unix_s.into()));
    }

    /// The node's clock is read again too, since it may have been set, or this machine may have slept.
    pub fn heard_expired(&self, expiry: Expiry) {
        let mut readings = self.readings();
        let floors = readings.floor.into_iter().chain([Reading::new(expiry.0.into())]);
        *readings = Readings { node: None, floor: floors.max_by_key(|floor| floor.now()) };
    }

    fn readings(&self) -> std::sync::MutexGuard<'_, Readings> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE: u32 = 1_900_000_000;
    const YEAR: u32 = 365 * 86_400;

    /// To the nearest minute, so that a slow test run does not matter.
    fn minutes_off(own: u32, node: u32, expired: Option<u32>) -> i64 {
        let clock = Clock::default();
        expired.into_iter().for_each(|expiry| clock.heard_expired(Expiry(expiry)));
        clock.heard_node(node);
        let now = Expiry::at(clock.now(Reading::new(own.into()).time).unwrap());
        (i64::from(now.0) - i64::from(TRUE) + 30).div_euclid(60)
    }

    #[test]
    fn one_fast_clock_is_never_followed() {
        for expired in [None, Some(TRUE - YEAR), Some(TRUE + 2)] {
            assert_eq!(minutes_off(TRUE + YEAR, TRUE, expired), 0);
            assert_eq!(minutes_off(TRUE, TRUE + YEAR, expired), 0);
        }
    }

    #[test]
    fn one_slow_clock_costs_one_expired_payment() {
        let slow = TRUE - YEAR;
        assert_eq!(minutes_off(slow, TRUE, None), -i64::from(YEAR / 60));
        assert_eq!(minutes_off(slow, TRUE, Some(slow + 300)), 0);
        assert_eq!(minutes_off(TRUE, slow, Some(slow + 300)), 0);
    }
}
