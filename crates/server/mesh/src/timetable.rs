//! The timetable of busy nodes, by which a message finds each next step about to begin.
//!
//! A request waits for its sender's round, for its relay's, and for its leader's next entry. If the nodes' rounds fall at random, each
//! wait lasts up to a whole round, and a payment waits for the unluckiest of its requests. So busy nodes keep a common *beat*, with
//! *stops*: followers write to their leaders, hubs write along their rows, then along their columns, and then they make entries.
//!
//! It is only a matter of speed. A message that misses a stop waits for a whole beat, so the stops of a large cluster lie further apart
//! than nine trips in ten take. See journal/decisions/a-commit-in-a-beat.md.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tollgate_topology::{Now, Teams};

pub const SHORTEST_BEAT: Duration = Duration::from_millis(7);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    Team,
    Row,
    Column,
    Entries,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Beat {
    pub length: Duration,
    /// The time of each [`Stop`], in their order. One may lie in the next beat.
    stops_us: [u32; 4],
    /// How long the row's stop waits for the last entries to commit, so that their grants and replies leave with it.
    pub commit_grace: Duration,
}

impl Beat {
    const FEW_TEAMS: Self = Self::new(SHORTEST_BEAT, [0, 2_333, 2_333, 4_666]);
    /// A hub writes to dozens of others, which it can afford only seldom. But a commit and one trip then fit between two entries.
    const ROW_OF_TEAMS: Self = Self {
        commit_grace: Duration::from_micros(2_800),
        ..Self::new(Duration::from_millis(13), [0, 3_500, 3_500, 8_000])
    };
    /// A commit and two trips fit into two beats.
    const GRID_OF_TEAMS: Self = Self::new(Duration::from_millis(9), [0, 3_000, 6_000, 9_000]);
    const GRID_OF_NODES: Self = Self::new(SHORTEST_BEAT, [0, 0, 2_333, 4_666]);

    const fn new(length: Duration, stops_us: [u32; 4]) -> Self {
        Self { length, stops_us, commit_grace: Duration::ZERO }
    }

    /// A few nodes that share the leading have no beat, since their rounds are far shorter than one.
    pub fn of(teams: &Teams) -> Option<Self> {
        match (teams.has_followers(), teams.are_many()) {
            (true, _) if teams.rows() > 1 => Some(Self::GRID_OF_TEAMS),
            (true, true) => Some(Self::ROW_OF_TEAMS),
            (true, false) => Some(Self::FEW_TEAMS),
            (false, are_many) => are_many.then_some(Self::GRID_OF_NODES),
        }
    }
}

/// The times of the stops, by one node's clock.
#[derive(Debug, Clone, Copy)]
pub struct Timetable {
    /// How far the common clock is ahead of the node's.
    ahead: Duration,
    pub beat: Beat,
}

impl Timetable {
    pub fn next(self, stop: Stop, after: Now) -> Now {
        let Beat { length, stops_us, .. } = self.beat;
        let offset = Duration::from_micros(stops_us[stop as usize].into());
        let past = (after + self.ahead + 2 * length - offset).as_nanos() % length.as_nanos();
        after + length - Duration::from_nanos(past as u64)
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

    pub fn timetable(&self, beat: Beat) -> Timetable {
        Timetable { ahead: Duration::from_micros(self.ahead_us.load(Relaxed)), beat }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Beat = Beat::GRID_OF_TEAMS;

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
        let stop = old.timetable(BEAT).next(Stop::Column, age + now);
        assert_eq!(stop, CommonClock::default().timetable(BEAT).next(Stop::Column, age + now));
        assert_eq!(age + new.timetable(BEAT).next(Stop::Column, now), stop + Duration::from_micros(300));
    }

    #[test]
    fn no_reading_puts_a_stop_more_than_a_beat_away() {
        let clock = CommonClock::default();
        for (reading_us, now) in [0, 1, 1 << 40, u64::MAX].into_iter().zip((0..).map(Now::from_secs)) {
            clock.hear(now, reading_us);
            for stop in [Stop::Team, Stop::Row, Stop::Column, Stop::Entries] {
                let next = clock.timetable(BEAT).next(stop, now);
                assert!(now < next && next <= now + BEAT.length);
                assert_eq!(clock.timetable(BEAT).next(stop, next), next + BEAT.length);
            }
        }
    }
}
