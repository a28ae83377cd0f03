//! The timetable of busy nodes, by which a message finds each next step about to begin.
//!
//! A request waits for its sender's round, for its relay's, and for its leader's next entry. If the nodes' rounds fall at random, each
//! wait lasts up to a whole round, and a payment waits for the unluckiest of its requests. So busy nodes keep a common *beat*, with
//! evenly spaced *stops*: followers write to their leaders, hubs write along their rows, then along their columns, and then they make entries.
//!
//! It is only a matter of speed. A node that is out of step makes its messages wait for up to a beat. See journal/decisions/timetable.md.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tollgate_topology::{Now, Teams};

pub const BEAT: Duration = Duration::from_millis(7);
/// A beat with all four stops is longer, which leaves each as much time. See journal/decisions/team-routing.md.
const LONG_BEAT: Duration = Duration::from_millis(9);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    Team,
    Row,
    Column,
    Entries,
}

impl Stop {
    /// The stops of a beat, in order. A few nodes that share the leading have no beat, since their rounds are far shorter than one.
    pub fn all_for(teams: &Teams) -> Option<&'static [Self]> {
        match (teams.has_followers(), teams.rows() > 1) {
            (true, true) => Some(&[Self::Team, Self::Row, Self::Column, Self::Entries]),
            (true, false) => Some(&[Self::Team, Self::Row, Self::Entries]),
            (false, _) => teams.are_many().then_some(&[Self::Row, Self::Column, Self::Entries]),
        }
    }
}

/// The times of the stops, by one node's clock.
#[derive(Debug, Clone, Copy)]
pub struct Timetable {
    /// How far the common clock is ahead of the node's.
    ahead: Duration,
    stops: &'static [Stop],
}

impl Timetable {
    /// A stop that the beat lacks counts as its first.
    pub fn next(self, stop: Stop, after: Now) -> Now {
        if self.stops.len() == 4 {
            let form = crate::trial::form();
            let offsets = &form.offsets[stop as usize];
            let next = |offset: &Duration| {
                let past = (after + self.ahead + 4 * form.beat - *offset).as_nanos() % form.beat.as_nanos();
                after + form.beat - Duration::from_nanos(past as u64)
            };
            return if offsets.is_empty() { &form.offsets[1] } else { offsets }.iter().map(next).min().unwrap();
        }
        let nth = self.stops.iter().position(|&it| it == stop).unwrap_or(0);
        let beat = if self.stops.len() == 4 { LONG_BEAT } else { BEAT };
        let offset = beat * nth as u32 / self.stops.len() as u32;
        let past = (after + self.ahead + beat - offset).as_nanos() % beat.as_nanos();
        after + beat - Duration::from_nanos(past as u64)
    }
}

/// Every packet states its sender's reading, and a node that is behind jumps to it. So all follow the foremost, to within the
/// quickest trips of packets, whatever their wall clocks say.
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

    pub fn timetable(&self, stops: &'static [Stop]) -> Timetable {
        Timetable { ahead: Duration::from_micros(self.ahead_us.load(Relaxed)), stops }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STOPS: &[Stop] = &[Stop::Team, Stop::Row, Stop::Column, Stop::Entries];

    #[test]
    fn a_newcomer_falls_into_step_to_within_the_quickest_trip_and_moves_nobody() {
        let (old, new, age) =
            (CommonClock::default(), CommonClock::default(), Duration::from_micros(77_777_777));
        for (sent_ms, trip_us) in [(10, 4_000), (20, 300), (30, 2_000)] {
            let (sent, trip) = (Now::from_millis(sent_ms), Duration::from_micros(trip_us));
            new.hear(sent + trip, old.reading_us(age + sent));
            old.hear(age + sent + 2 * trip, new.reading_us(sent + trip));
        }
        let now = Now::from_secs(1);
        let stop = old.timetable(STOPS).next(Stop::Column, age + now);
        assert_eq!(stop, CommonClock::default().timetable(STOPS).next(Stop::Column, age + now));
        assert_eq!(age + new.timetable(STOPS).next(Stop::Column, now), stop + Duration::from_micros(300));
    }

    #[test]
    fn no_reading_puts_a_stop_more_than_a_beat_away() {
        let clock = CommonClock::default();
        for (reading_us, now) in [0, 1, 1 << 40, u64::MAX].into_iter().zip((0..).map(Now::from_secs)) {
            clock.hear(now, reading_us);
            for stop in STOPS.iter().copied() {
                let next = clock.timetable(STOPS).next(stop, now);
                assert!(now < next && next <= now + LONG_BEAT);
                assert_eq!(clock.timetable(STOPS).next(stop, next), next + LONG_BEAT);
            }
        }
    }
}
