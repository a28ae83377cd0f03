//! The calls that a client holds, and the order in which it sends them.
//!
//! New calls go in the order in which they were made, so a parent goes before its child. Retries go before new calls,
//! but only within a budget that final answers pay for. So retries that keep failing stay a small share of what is
//! sent, while retries that succeed double in number with each round trip.
//!
//! Every other retry is the oldest call, so that a backlog is worked off in order. The rest are those with the fewest failures,
//! so that a dead or congested shard's calls cannot starve the others'.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

const LARGEST_BUDGET: f64 = 2048.0;
const RETRIES_PER_ANSWER: f64 = 0.2;
/// Two for each of the two orders.
const RETRIES_PER_ANSWERED_RETRY: f64 = 4.0;
/// With no final answers at all, this many retries a second find out when the cluster is back.
const RETRIES_PER_S: f64 = 100.0;

/// A call's place in line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub failures: u32,
    /// Counts the calls in the order in which they were made.
    pub number: u64,
    /// The call's key in the dispatcher's table.
    pub key: usize,
}

/// It holds no more than the calls that the application has open.
pub(super) struct Backlog {
    new: VecDeque<usize>,
    retries: BTreeSet<Place>,
    /// The same calls, by their numbers.
    retries_by_age: BTreeMap<u64, Place>,
    is_oldest_next: bool,
    /// Calls by when they are due. Those that were refused together share an entry, which keeps a large backlog cheap.
    deferred: BTreeMap<Instant, Vec<Place>>,
    budget: f64,
    has_budget: bool,
    advanced_at: Instant,
}

impl Backlog {
    pub fn new(now: Instant, has_budget: bool) -> Self {
        let (new, retries, retries_by_age, deferred) = Default::default();
        Self {
            new,
            retries,
            retries_by_age,
            is_oldest_next: false,
            deferred,
            budget: LARGEST_BUDGET,
            has_budget,
            advanced_at: now,
        }
    }

    pub fn push(&mut self, place: Place) {
        match place.failures {
            0 => self.new.push_back(place.key),
            _ => {
                self.retries.insert(place);
                self.retries_by_age.insert(place.number, place);
            }
        }
    }

    pub fn defer(&mut self, until: Instant, place: Place) {
        self.deferred.entry(until).or_default().push(place);
    }

    /// Puts the calls that have become due in line.
    pub fn advance(&mut self, now: Instant) {
        self.earn(RETRIES_PER_S * (now - self.advanced_at).as_secs_f64());
        self.advanced_at = now;
        while let Some(earliest) = self.deferred.first_entry().filter(|it| *it.key() <= now) {
            earliest.remove().into_iter().for_each(|place| self.push(place));
        }
    }

    pub fn note_final_answer(&mut self, failures: u32) {
        self.earn(if failures == 0 { RETRIES_PER_ANSWER } else { *EARNED });
    }

    /// How many calls are in line.
    pub fn due(&self) -> usize {
        self.new.len() + self.retries.len()
    }

    pub fn next_deferred(&self) -> Option<Instant> {
        self.deferred.keys().next().copied()
    }

    /// The key of the call to send next.
    pub fn peek(&self) -> Option<usize> {
        self.affordable_retry().map(|place| place.key).or(self.new.front().copied())
    }

    /// Removes the call that [`Backlog::peek`] gave.
    pub fn pop(&mut self) {
        if let Some(place) = self.affordable_retry() {
            self.retries.remove(&place);
            self.retries_by_age.remove(&place.number);
            self.is_oldest_next = !self.is_oldest_next;
            self.budget -= f64::from(self.has_budget);
        } else {
            self.new.pop_front();
        }
    }

    /// Removes the calls in line that nobody waits for any more.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(usize) -> bool) {
        self.new.retain(|&key| is_wanted(key));
        for place in self.retries.extract_if(.., |place| !is_wanted(place.key)) {
            self.retries_by_age.remove(&place.number);
        }
    }

    fn affordable_retry(&self) -> Option<Place> {
        let next =
            if self.is_oldest_next { self.retries_by_age.values().next() } else { self.retries.first() };
        next.copied().filter(|_| self.budget >= 1.0)
    }

    fn earn(&mut self, retries: f64) {
        self.budget = LARGEST_BUDGET.min(self.budget + retries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(backlog: &mut Backlog) -> Vec<usize> {
        std::iter::from_fn(|| backlog.peek().inspect(|_| backlog.pop())).collect()
    }

    #[test]
    fn retries_that_keep_failing_wait_for_answers_and_hold_up_no_other_call() {
        let mut backlog = Backlog::new(Instant::now(), true);
        let place = |failures, key| Place { failures, number: key as u64, key };
        (0..5000).for_each(|key| backlog.push(place(3, key)));
        assert_eq!(drain(&mut backlog), Vec::from_iter(0..LARGEST_BUDGET as usize));

        backlog.push(place(0, 6000));
        backlog.push(place(1, 5999));
        assert_eq!(drain(&mut backlog), [6000]);
        (0..11).for_each(|_| backlog.note_final_answer(0));
        assert_eq!(drain(&mut backlog), [5999, LARGEST_BUDGET as usize]);
    }

    #[test]
    fn the_oldest_calls_have_half_of_the_retries_however_often_they_have_failed() {
        let mut backlog = Backlog::new(Instant::now(), true);
        for (key, failures) in [9, 8, 7, 1, 1, 1].into_iter().enumerate() {
            backlog.push(Place { failures, number: key as u64, key });
        }
        assert_eq!(drain(&mut backlog), [3, 0, 4, 1, 5, 2]);
    }
}

static EARNED: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
    std::env::var("TG_RETRIES").map_or(RETRIES_PER_ANSWERED_RETRY, |it| it.parse().unwrap())
});
