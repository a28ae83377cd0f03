//! The only source of randomness in a run.

use std::{ops::RangeInclusive, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

/// A generator that gives the same numbers on every platform.
pub struct SimRng(Xoshiro256PlusPlus);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn fork(&mut self) -> Self {
        Self::new(self.bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random::<f64>() < probability
    }

    pub fn number(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    /// Draws an index below `count`, and mostly one of the last.
    pub fn recent(&mut self, count: usize) -> usize {
        let reach = self.pick(&[1, 4, usize::MAX]);
        self.number(count.saturating_sub(reach)..=count - 1)
    }

    /// Draws a roughly log-uniform number: each order of magnitude is as likely as any other.
    pub fn magnitude(&mut self, range: RangeInclusive<f64>) -> f64 {
        // Built from exact operations, since `powf` may round differently on another platform.
        let (low, high) = range.into_inner();
        let doublings = ((high / low) as u64).ilog2();
        let floor = low * (1u64 << self.0.random_range(0..=doublings)) as f64;
        self.0.random_range(floor..=high.min(2.0 * floor))
    }

    /// Draws a duration from a range of milliseconds, distributed as by [`SimRng::magnitude`].
    pub fn millis(&mut self, range: RangeInclusive<f64>) -> Duration {
        Duration::from_nanos((self.magnitude(range) * 1e6) as u64)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=most.as_nanos() as u64))
    }

    /// # Panics
    /// If there is nothing to pick.
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        self.try_pick(choices).expect("there is a choice")
    }

    pub fn try_pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        let last = choices.len().checked_sub(1)?;
        Some(choices[self.number(0..=last)].clone())
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    /// Draws a weighted subset to pick from (swarm testing). About a third of the choices are left out, though never
    /// the first, and others are repeated. A run that lacks some features explores the rest more deeply.
    pub fn menu<T: Clone>(&mut self, choices: &[T]) -> Vec<T> {
        let mut menu = vec![choices[0].clone()];
        for choice in choices {
            menu.extend(std::iter::repeat_n(choice.clone(), self.pick(&[0, 0, 1, 1, 2, 5])));
        }
        menu
    }
}
