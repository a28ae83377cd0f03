//! When each of one thread's turns is due. A turn is one planned payment, and the threads take turns in rotation.

use std::time::{Duration, Instant};

use super::poisson::Poisson;

pub(super) struct Schedule {
    /// The rate of the whole run, over all threads.
    pub rate: u64,
    pub thread: u64,
    pub threads: u64,
    pub start: Instant,
    pub warm_up_s: u64,
    /// For random arrivals, two cursors over the same sequence: one for the turns that are sent, and one for those that
    /// are due.
    pub poisson: Option<[Poisson; 2]>,
}

const NANOS_PER_S: u128 = 1_000_000_000;

impl Schedule {
    pub fn time_of(&mut self, turn: u64) -> Instant {
        if let Some([sent, _]) = &mut self.poisson {
            return self.start + sent.time_of(turn);
        }
        let nanos = u128::from(turn * self.threads + self.thread) * NANOS_PER_S / u128::from(self.rate);
        self.start + Duration::from_nanos(nanos as u64)
    }

    /// How many turns are planned for before `time`.
    pub fn turns_before(&mut self, time: Instant) -> u64 {
        if let Some([_, due]) = &mut self.poisson {
            return due.turns_before(time - self.start);
        }
        let of_all = ((time - self.start).as_nanos() * u128::from(self.rate)).div_ceil(NANOS_PER_S) as u64;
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

    #[test]
    fn every_second_has_exactly_its_share_of_turns() {
        let (start, rate, threads) = (Instant::now(), 1003, 4);
        let mut planned = 0;
        for thread in 0..threads {
            let mut schedule = Schedule { rate, thread, threads, start, warm_up_s: 2, poisson: None };
            let [first, end] = [5, 6].map(|second| schedule.turns_before(schedule.start_of(second)));
            let seconds = [first - 1, first, end - 1, end]
                .map(|turn| schedule.time_of(turn))
                .map(|time| schedule.second_of(time));
            assert_eq!(seconds, [4, 5, 5, 6].map(Some));
            planned += end - first;
        }
        assert_eq!(planned, rate);
    }
}
