//! When each of one thread's turns is due. A turn is one planned payment, and the threads take turns in rotation.

use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
pub(super) struct Schedule {
    /// Of the whole run.
    pub rate: u64,
    pub thread: u64,
    pub threads: u64,
    pub start: Instant,
    pub warm_up_s: u64,
}

const NANOS_PER_S: u128 = 1_000_000_000;

impl Schedule {
    pub fn time_of(&self, turn: u64) -> Instant {
        let nanos = u128::from(turn * self.threads + self.thread) * NANOS_PER_S / u128::from(self.rate);
        self.start + Duration::from_nanos(nanos as u64)
    }

    /// How many turns are planned for before `time`.
    pub fn turns_before(&self, time: Instant) -> u64 {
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
            let schedule = Schedule { rate, thread, threads, start, warm_up_s: 2 };
            let [first, end] = [5, 6].map(|second| schedule.turns_before(schedule.start_of(second)));
            let seconds =
                [first - 1, first, end - 1, end].map(|turn| schedule.second_of(schedule.time_of(turn)));
            assert_eq!(seconds, [4, 5, 5, 6].map(Some));
            planned += end - first;
        }
        assert_eq!(planned, rate);
    }
}
