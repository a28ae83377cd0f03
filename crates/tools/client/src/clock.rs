//! The time from which a client counts a payment's lifetime.
//!
//! No answer depends on it, but the two ways of being wrong are not alike. An expiry that is too early costs one
//! `expired`, which is final. One that is a year ahead leaves the payment in doubt for a year. So the client takes the
//! earlier of its own clock and a node's, and ignores a clock only when the ledger has shown it to be slow.
//!
//! The ledger's time can itself be ahead, and then stands still until true time has caught up. A client follows it
//! meanwhile, but must come back afterwards, or all its payments would expire too far ahead to be admitted.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use tollgate_payment::{Expiry, PaymentId};

/// A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
const TOLERANCE: Duration = Duration::from_secs(10);
/// While a node's clock is followed in place of this machine's, it is read again this often, in case it has been set.
const NODE_READING_LIFE: Duration = Duration::from_secs(10);
/// If this machine's clock gains this much on the monotonic one, it has slept or been set. A node tells which.
const JUMP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct ExpiryClock(Mutex<ClockReadings>);

#[derive(Debug, Default)]
struct ClockReadings {
    node: Option<Reading>,
    /// This machine's clock when the node's reading was first used.
    own: Option<Reading>,
    /// A payment that was rejected as `maybe_lost`, which may stand for `expired`.
    lost: Option<PaymentId>,
    /// The latest expiry that the ledger is known to have passed.
    passed: Expiry,
    /// A lower bound on the ledger's time, derived from `expired` answers. It is too high if the ledger's time has
    /// stood still since.
    floor: Option<Reading>,
}

/// A reading of another clock, which is extrapolated with the monotonic clock.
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

impl ExpiryClock {
    /// `None` if a node's clock must be read first.
    pub fn now(&self, own: SystemTime) -> Option<SystemTime> {
        let mut readings = self.readings();
        if own > readings.own.get_or_insert(Reading { time: own, taken: Instant::now() }).now() + JUMP {
            return None;
        }
        let floor = readings.floor.map_or(SystemTime::UNIX_EPOCH, Reading::now);
        let is_plausible = |time: &SystemTime| *time + TOLERANCE >= floor;
        let node =
            readings.node.filter(|it| is_plausible(&own) || it.taken.elapsed() < NODE_READING_LIFE)?.now();
        if let Some(earlier) = [own, node].into_iter().filter(is_plausible).min() {
            return Some(earlier.max(floor));
        }
        // Both clocks are behind the floor, so the ledger's time may have stood still.
        let passed = Reading::new(readings.passed.0.into());
        readings.floor = Some(passed);
        Some(own.min(node).max(passed.time))
    }

    pub fn heard_node(&self, unix_s: u32) {
        let mut readings = self.readings();
        (readings.node, readings.own) = (Some(Reading::new(unix_s.into())), None);
    }

    pub fn heard_lost(&self, payment: PaymentId) {
        let lost = &mut self.readings().lost;
        *lost = lost.iter().copied().chain([payment]).max_by_key(PaymentId::expiry);
    }

    pub fn take_lost(&self) -> Option<PaymentId> {
        self.readings().lost.take()
    }

    /// The node's clock is read again too, since it may have been set, or this machine may have slept.
    pub fn heard_expired(&self, expiry: Expiry) {
        let mut readings = self.readings();
        let floors = readings.floor.into_iter().chain([Reading::new(expiry.0.into())]);
        let (passed, floor) = (readings.passed.max(expiry), floors.max_by_key(|floor| floor.now()));
        *readings = ClockReadings { node: None, passed, floor, ..*readings };
    }

    fn readings(&self) -> std::sync::MutexGuard<'_, ClockReadings> {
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
        let clock = ExpiryClock::default();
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

    /// Makes every reading older, as if the monotonic clock had run on.
    fn pass(clock: &ExpiryClock, seconds: u32) {
        let ClockReadings { node, own, floor, .. } = &mut *clock.readings();
        node.iter_mut()
            .chain(own)
            .chain(floor)
            .for_each(|it| it.taken -= Duration::from_secs(seconds.into()));
    }

    /// How far ahead the client counts from, given its own right clock and a node that is asked if need be.
    fn minutes_ahead(clock: &ExpiryClock, true_time: u32, node: u32) -> i64 {
        let own = Reading::new(true_time.into()).time;
        let now = clock.now(own).or_else(|| {
            clock.heard_node(node);
            clock.now(own)
        });
        (i64::from(Expiry::at(now.unwrap()).0) - i64::from(true_time) + 30).div_euclid(60)
    }

    #[test]
    fn a_fast_cluster_is_followed_only_until_its_clocks_are_set_right() {
        let clock = ExpiryClock::default();
        clock.heard_expired(Expiry(TRUE + 300));
        assert_eq!(minutes_ahead(&clock, TRUE, TRUE + YEAR), i64::from(YEAR / 60));
        pass(&clock, 60);
        assert_eq!(minutes_ahead(&clock, TRUE + 60, TRUE + 60), 4);
    }

    #[test]
    fn a_ledger_time_that_was_ahead_leaves_no_trace_once_true_time_has_caught_up() {
        let (clock, lead) = (ExpiryClock::default(), 2 * 3600);
        clock.heard_expired(Expiry(TRUE + lead));
        assert_eq!(minutes_ahead(&clock, TRUE, TRUE), 120);
        pass(&clock, lead);
        assert_eq!(minutes_ahead(&clock, TRUE + lead, TRUE + lead), 0);
        pass(&clock, 60);
        clock.heard_node(TRUE + YEAR);
        assert_eq!(minutes_ahead(&clock, TRUE + lead + 60, TRUE + YEAR), 0);
    }

    #[test]
    fn a_node_is_asked_again_after_this_machine_has_slept() {
        let clock = ExpiryClock::default();
        for now in [TRUE, TRUE + 3600] {
            assert_eq!(minutes_ahead(&clock, now, now), 0);
        }
    }

    #[test]
    fn a_slow_clock_stays_passed_over() {
        let clock = ExpiryClock::default();
        clock.heard_expired(Expiry(TRUE - YEAR + 300));
        pass(&clock, 3600);
        assert_eq!(minutes_ahead(&clock, TRUE - YEAR + 3600, TRUE + 3600), i64::from(YEAR / 60));
    }
}
