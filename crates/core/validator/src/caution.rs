//! When a payment's first attempt begins with a dry run.
//!
//! Two first attempts that collide need five writes in a row to find a winner. After dry runs they meet in the leaders' memory, and need
//! two. A dry run costs two hops and adds to a payment's work, so it pays only while writes are very slow and the processor has time to spare.

use std::time::Duration;

use tollgate_topology::Now;
use tollgate_topology::timeouts::{LOG_SLOW_FOR, RAFT_TICK};

/// A validator that starts this many tasks within [`BUSY_WITHIN`] counts as busy for some seconds.
const MANY_TASKS: u64 = 1024;
const BUSY_WITHIN: Duration = Duration::from_millis(500);
/// So does one that misses two ticks.
const LATE_TICK: Duration = RAFT_TICK.saturating_mul(3);

#[derive(Default)]
pub(crate) struct Caution {
    /// When the latest multiple of [`MANY_TASKS`] was started.
    counted_at: Option<Now>,
    ticked_at: Option<Now>,
    busy_until: Now,
}

impl Caution {
    #[inline]
    pub fn note_task(&mut self, now: Now, number: u64) {
        if number.is_multiple_of(MANY_TASKS)
            && self.counted_at.replace(now).is_some_and(|at| now < at + BUSY_WITHIN)
        {
            self.busy_until = now + LOG_SLOW_FOR;
        }
    }

    /// A team's follower has time to spare even when its cluster has none.
    pub fn note_busy_leader(&mut self, now: Now) {
        self.busy_until = now + LOG_SLOW_FOR;
    }

    pub fn note_tick(&mut self, now: Now) {
        if self.ticked_at.replace(now).is_some_and(|at| now >= at + LATE_TICK) {
            self.busy_until = now + LOG_SLOW_FOR;
        }
    }

    #[inline]
    pub fn is_due(&self, now: Now, last_very_slow_write: Option<Now>) -> bool {
        now >= self.busy_until && last_very_slow_write.is_some_and(|at| now < at + LOG_SLOW_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_due_at(tasks_per_s: u32) -> bool {
        let mut caution = Caution::default();
        let time_of = |number: u32| Duration::from_secs(number.into()) / tasks_per_s;
        (1..=5000).for_each(|number| caution.note_task(time_of(number), number.into()));
        caution.is_due(time_of(5000), Some(time_of(5000)))
    }

    #[test]
    fn a_busy_validator_adds_no_dry_runs_to_a_slow_shards_work() {
        assert_eq!([1000, 3000].map(is_due_at), [true, false]);
    }

    #[test]
    fn nor_does_a_starved_one() {
        let mut caution = Caution::default();
        let is_due = [1, 2, 6, 7].map(|tick| {
            caution.note_tick(tick * RAFT_TICK);
            caution.is_due(tick * RAFT_TICK, Some(Now::ZERO))
        });
        assert_eq!(is_due, [true, true, false, false]);
    }
}
