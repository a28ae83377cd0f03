//! When each of one thread's turns is due. A turn is one planned payment, and the threads take turns in rotation.

use std::time::{Duration, Instant};

use super::poisson::Poisson;
use super::ramp::Ramp;

pub(super) struct Schedule {
    /// The turns of all `threads` together in a thousand seconds, since a group may send less than one a second.
    pub turns_per_ks: u64,
    pub thread: u64,
    pub threads: u64,
    pub start: Instant,
    pub warm_up_s: u64,
    /// For random arrivals, two cursors over the same sequence: one for the turns that are sent, and one for those that
    /// are due.
    pub poisson: Option<[Poisson; 2]>,
    pub ramp: Option<Ramp>,
}

const NANOS_PER_KS: u128 = 1_000_000_000_000;

impl Schedule {
    /// This thread's, at a level of one.
    pub fn turns_per_s(&self) -> f64 {
        self.turns_per_ks as f64 / 1e3 / self.threads as f64
    }

    pub fn time_of(&mut self, turn: u64) -> Instant {
        let steady = match &mut self.poisson {
            Some([sent, _]) => sent.time_of(turn),
            None => {
                let of_all = u128::from(turn * self.threads + self.thread);
                Duration::from_nanos((of_all * NANOS_PER_KS / u128::from(self.turns_per_ks)) as u64)
            }
        };
        self.start + self.ramp.as_ref().map_or(steady, |ramp| ramp.real(steady))
    }

    /// How many turns are planned for before `time`.
    pub fn turns_before(&mut self, time: Instant) -> u64 {
        let real = time - self.start;
        let steady = self.ramp.as_ref().map_or(real, |ramp| ramp.steady(real));
        if let Some([_, due]) = &mut self.poisson {
            return due.turns_before(steady);
        }
        let of_all = (steady.as_nanos() * u128::from(self.turns_per_ks)).div_ceil(NANOS_PER_KS) as u64;
        of_all.saturating_sub(self.thread).div_ceil(self.threads)
    }

    /// When the window's second number `second` begins.
    pub fn start_of(&self, second: u64) -> Instant {
        self.start + Duration::from_secs(self.warm_up_s + second)
    }

    /// The second of the window that `time` lies in. `None` during the warm-up.
    pub fn second_of(&self, time: Instant) -> Option<u64> {
        time.checked_duration_since(self.start_of(0)).map(|since| since.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::RampPoint;

    #[test]
    fn every_second_has_exactly_its_share_of_turns() {
        let (start, rate, threads) = (Instant::now(), 1003, 4);
        let mut planned = 0;
        for thread in 0..threads {
            let mut schedule = Schedule {
                turns_per_ks: 1000 * rate,
                thread,
                threads,
                start,
                warm_up_s: 2,
                poisson: None,
                ramp: None,
            };
            let [first, end] = [5, 6].map(|second| schedule.turns_before(schedule.start_of(second)));
            let seconds = [first - 1, first, end - 1, end]
                .map(|turn| schedule.time_of(turn))
                .map(|time| schedule.second_of(time));
            assert_eq!(seconds, [4, 5, 5, 6].map(Some));
            planned += end - first;
        }
        assert_eq!(planned, rate);
    }

    #[test]
    fn a_ramp_sets_each_seconds_rate_and_every_turn_lies_in_the_second_that_counts_it() {
        let points = [(1, 0.5), (3, 2.5), (4, 2.5), (4, 0.0), (5, 0.0), (5, 0.3), (7, 0.3), (7, 0.0)];
        let ramp = Ramp::new(&points.map(|(at_s, level)| RampPoint { at_s, level }), 2);
        let start = Instant::now();
        let mut schedule = Schedule {
            turns_per_ks: 1_000_000,
            thread: 0,
            threads: 1,
            start,
            warm_up_s: 2,
            poisson: None,
            ramp,
        };
        assert_eq!(schedule.turns_before(schedule.start_of(0)), 1000);
        for (planned, second) in [500, 1000, 2000, 2500, 0, 300, 300, 0, 0].into_iter().zip(0..) {
            let [first, end] = [second, second + 1].map(|it| schedule.turns_before(schedule.start_of(it)));
            assert_eq!(end - first, planned, "second {second}");
            for turn in first..=end {
                let time = schedule.time_of(turn);
                assert_eq!(schedule.second_of(time) == Some(second), turn < end);
            }
        }
    }
}
