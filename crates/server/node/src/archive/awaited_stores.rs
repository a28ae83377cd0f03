//! Telling a store that has yet to be [confirmed](super::sharing) from one that is down.
//!
//! Every round fails in such a store: after a start, and when the node's probe has changed, as after a revert of its machine.
//! That must not open the shortcut, which gives answers that have no mark, while the store itself works.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A store that has not taken a probe this long after the first attempt is taken to hang.
const FIRST_PROBE_WITHIN: Duration = Duration::from_secs(2);
/// One that has is waited for this long. It must outlast a check that silent nodes hold up for 5 s, and the pause before it.
const CONFIRMATION_WITHIN: Duration = Duration::from_secs(10);
/// What is left of that once the store has proved to be a copy, or down for a node that must confirm it. That node may only be
/// starting, so a few more checks are made. But nothing is answered meanwhile, and claims must not last for 10 s.
const AFTER_OBJECTION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Check {
    NotBegun,
    FirstProbe { until: Instant },
    Confirming { until: Instant },
    Passed,
    ProbeFailed,
}

/// How far the check of each store has got.
pub(super) struct AwaitedStores(Mutex<Vec<Check>>);

impl AwaitedStores {
    pub fn new(stores: usize) -> Self {
        Self(Mutex::new(vec![Check::NotBegun; stores]))
    }

    pub fn begin(&self, store: usize, now: Instant) {
        self.0.lock()[store] = Check::FirstProbe { until: now + FIRST_PROBE_WITHIN };
    }

    pub fn note_probe(&self, store: usize, is_stored: bool, now: Instant) {
        let check = &mut self.0.lock()[store];
        *check = match *check {
            _ if !is_stored => Check::ProbeFailed,
            Check::Confirming { until } => Check::Confirming { until },
            _ => Check::Confirming { until: now + CONFIRMATION_WITHIN },
        };
    }

    /// Every node that has answered sees the probe. Those that are down say nothing against the store, so the wait goes on.
    pub fn note_no_objection(&self, store: usize, now: Instant) {
        self.0.lock()[store] = Check::Confirming { until: now + CONFIRMATION_WITHIN };
    }

    pub fn note_objection(&self, store: usize, now: Instant) {
        if let Check::Confirming { until } = &mut self.0.lock()[store] {
            *until = (*until).min(now + AFTER_OBJECTION);
        }
    }

    pub fn note_passed(&self, store: usize) {
        self.0.lock()[store] = Check::Passed;
    }

    /// Whether a store that needs confirming is likely to get that soon.
    pub fn is_awaited(&self, store: usize, now: Instant) -> bool {
        match self.0.lock()[store] {
            Check::NotBegun | Check::Passed => true,
            Check::FirstProbe { until } | Check::Confirming { until } => now < until,
            Check::ProbeFailed => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_store_that_takes_probes_is_waited_for_and_not_for_ever() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let waits = || [1, 5, 12, 30].map(|seconds| stores.is_awaited(0, at(seconds)));
        stores.begin(0, start);
        assert_eq!(waits(), [true, false, false, false]);
        for second in [0, 9] {
            stores.note_probe(0, true, at(second));
            assert_eq!(waits(), [true, true, false, false]);
        }
        stores.note_no_objection(0, at(9));
        assert_eq!(waits(), [true, true, true, false]);
        stores.note_probe(0, false, at(10));
        assert_eq!(waits(), [false; 4]);
    }

    #[test]
    fn the_first_objection_shortens_the_wait_until_it_is_withdrawn() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let waits = || [2, 4, 9].map(|seconds| stores.is_awaited(0, at(seconds)));
        for second in [0, 2] {
            stores.note_probe(0, true, at(second));
            stores.note_objection(0, at(second));
            assert_eq!(waits(), [true, false, false]);
        }
        stores.note_no_objection(0, at(2));
        assert_eq!(waits(), [true; 3]);
    }
}
