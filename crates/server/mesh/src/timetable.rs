//! The timetable of busy nodes, by which a message finds each next step about to begin.
//!
//! A request waits for its sender's round, for its relay's, and for its leader's next entry. If the nodes' rounds fall at random, each
//! wait lasts up to a whole round, and a payment waits for the unluckiest of its requests. So busy nodes keep a common *beat*, with
//! *stops*: followers write to their leaders, hubs write along their rows, then along their columns, and then they make entries.
//!
//! It is only a matter of speed. A message that misses a stop waits for a whole beat, so the stops of a grid of teams lie further apart
//! than most trips between busy machines take. See journal/decisions/missed-stops.md and five-small-changes.md.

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
}

impl Beat {
    const ROW_OF_TEAMS: Self = Self { length: SHORTEST_BEAT, stops_us: [0, 2_333, 2_333, 4_666] };
    /// A follower's packet is the largest, and may wait for its signatures. A commit has 10.8 ms until the second row's stop after its
    /// entries, and its grants are then in the entries two beats after their Claims.
    const GRID_OF_TEAMS: Self = Self { length: Duration::from_millis(8), stops_us: [0, 3_200, 5_800, 8_400] };
    const GRID_OF_NODES: Self = Self { length: SHORTEST_BEAT, stops_us: [0, 0, 2_333, 4_666] };

    /// A few nodes that share the leading have no beat, since their rounds are far shorter than one.
    pub fn of(teams: &Teams) -> Option<Self> {
        match (teams.has_followers(), teams.rows() > 1) {
            (true, true) => Some(Self::GRID_OF_TEAMS),
            (true, false) => Some(Self::ROW_OF_TEAMS),
            (false, _) => teams.are_many().then_some(Self::GRID_OF_NODES),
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
        let Beat { length, stops_us } = self.beat;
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
    fn on_a_grid_of_teams_no_stop_is_missed_by_trips_of_two_and_a_half_ms_and_commits_of_ten() {
        let (timetable, ms) = (CommonClock::default().timetable(BEAT), Duration::from_millis);
        let cross = |ready| {
            let (row, trip) = (timetable.next(Stop::Row, ready), ms(5) / 2);
            timetable.next(Stop::Entries, timetable.next(Stop::Column, row + trip) + trip)
        };
        let sent = timetable.next(Stop::Team, Now::ZERO);
        let claimed = cross(sent + ms(3));
        assert!(claimed - sent < ms(9));
        assert_eq!(cross(claimed + ms(10)) - claimed, 2 * BEAT.length);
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
