//! Random arrivals with bursts, as a sequence that can be walked more than once and needs no memory.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Exp1;

use crate::workload::Arrivals;

/// One thread's arrivals. Asking for later ones is cheap, and asking for an earlier one starts again from the first.
#[derive(Clone)]
pub(super) struct Poisson {
    arrivals: Arrivals,
    turns_per_s: f64,
    seed: u64,
    /// Places the bursts, and is the same for every thread.
    burst_seed: u64,
    random: Xoshiro256PlusPlus,
    turn: u64,
    /// When that turn would be due without bursts.
    steady_s: f64,
    time: Duration,
    time_before: Option<Duration>,
}

impl Poisson {
    pub fn new(arrivals: Arrivals, turns_per_s: f64, seed: u64, burst_seed: u64) -> Self {
        let (random, (turn, steady_s, time, time_before)) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), Default::default());
        let mut poisson =
            Self { arrivals, turns_per_s, seed, burst_seed, random, turn, steady_s, time, time_before };
        poisson.draw_time();
        poisson
    }

    pub fn time_of(&mut self, turn: u64) -> Duration {
        self.rewind_if(turn < self.turn);
        while self.turn < turn {
            self.advance();
        }
        self.time
    }

    pub fn turns_before(&mut self, time: Duration) -> u64 {
        self.rewind_if(self.time_before >= Some(time));
        while self.time < time {
            self.advance();
        }
        self.turn
    }

    fn rewind_if(&mut self, is_past: bool) {
        if is_past {
            *self = Self::new(self.arrivals, self.turns_per_s, self.seed, self.burst_seed);
        }
    }

    fn advance(&mut self) {
        (self.turn, self.time_before) = (self.turn + 1, Some(self.time));
        self.draw_time();
    }

    /// Draws a steady Poisson process, and squeezes part of each period into its burst.
    fn draw_time(&mut self) {
        self.steady_s += self.random.sample::<f64, _>(Exp1) / self.turns_per_s;
        let Arrivals { period_ms, burst_ms, factor } = self.arrivals;
        let (periods, burst) =
            (self.steady_s * 1e3 / f64::from(period_ms), f64::from(burst_ms) / f64::from(period_ms));
        let burst_at = Xoshiro256PlusPlus::seed_from_u64(self.burst_seed ^ periods as u64).random::<f64>()
            * (1.0 - burst);
        // How far into the period the turn would lie at the rate between bursts.
        let unhurried = periods.fract() * (1.0 + (factor - 1.0) * burst);
        let in_burst = (unhurried - burst_at).clamp(0.0, factor * burst);
        let periods = periods.trunc() + unhurried - in_burst + in_burst / factor;
        self.time = self.time.max(Duration::from_secs_f64(periods * f64::from(period_ms) / 1e3));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mean_rate_is_kept_and_every_thread_bursts_at_once() {
        let arrivals = Arrivals { period_ms: 1000, burst_ms: 50, factor: 3.0 };
        let busiest = [1, 2].map(|seed| {
            let mut poisson = Poisson::new(arrivals, 110_000.0, seed, 7);
            let before = Vec::from_iter((0..=1000).map(|ms| poisson.turns_before(Duration::from_millis(ms))));
            assert!(before[1000].abs_diff(110_000) < 1500);
            assert!(poisson.time_of(before[500]) >= Duration::from_millis(500));
            assert!(poisson.time_of(before[500] - 1) < Duration::from_millis(500));
            let (turns, at_ms) = (0..=950).map(|ms| (before[ms + 50] - before[ms], ms)).max().unwrap();
            assert!(turns.abs_diff(15_000) < 600, "{turns}");
            at_ms
        });
        assert!(busiest[0].abs_diff(busiest[1]) <= 1);
    }
}
