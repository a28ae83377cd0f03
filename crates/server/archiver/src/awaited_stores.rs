//! Telling a store that has yet to be [confirmed](super::sharing) from one that is down.
//!
//! Every round fails in such a store: after a start, and when the node's probe has changed, as after a revert of its machine.
//! That must not open the shortcut, which gives answers that have no mark, while the store itself works.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tollgate_topology::NodeId;

/// A store that has not taken a probe this long after the first attempt is taken to hang.
const FIRST_PROBE_WITHIN: Duration = Duration::from_secs(2);
/// So is one whose check then makes no progress for this long. A silent node holds a check up for only 5 s.
const PROGRESS_WITHIN: Duration = Duration::from_secs(10);
/// A node *objects* to a store that it finds to be a copy, or cannot use. It may only be starting, so the wait ends once it has
/// repeated that this much later. Nothing is answered meanwhile, and claims must not last for 10 s.
const LASTING_OBJECTION: Duration = Duration::from_secs(3);

/// When each node that still objects first did so, and when last.
type Objections = BTreeMap<NodeId, (Instant, Instant)>;

#[derive(Clone)]
enum Check {
    NotBegun,
    FirstProbe { until: Instant },
    Confirming { until: Instant, objections: Objections },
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
        match &mut self.0.lock()[store] {
            check if !is_stored => *check = Check::ProbeFailed,
            Check::Confirming { until, .. } => *until = now + PROGRESS_WITHIN,
            check => {
                *check = Check::Confirming { until: now + PROGRESS_WITHIN, objections: Objections::new() }
            }
        }
    }

    /// A node has been asked about the probe. One that has stayed silent says nothing against the store.
    pub fn note_answer(&self, store: usize, node: NodeId, does_object: bool, now: Instant) {
        if let Check::Confirming { until, objections } = &mut self.0.lock()[store] {
            *until = now + PROGRESS_WITHIN;
            match does_object {
                true => objections.entry(node).or_insert((now, now)).1 = now,
                false => _ = objections.remove(&node),
            }
        }
    }

    /// A node that has left the panel is not asked again, and so could never withdraw its objection.
    pub fn note_panel(&self, store: usize, is_asked: impl Fn(NodeId) -> bool) {
        if let Check::Confirming { objections, .. } = &mut self.0.lock()[store] {
            objections.retain(|&node, _| is_asked(node));
        }
    }

    /// Time in which other nodes are asked says nothing against the store.
    pub fn note_progress(&self, store: usize, now: Instant) {
        if let Check::Confirming { until, .. } = &mut self.0.lock()[store] {
            *until = now + PROGRESS_WITHIN;
        }
    }

    pub fn note_passed(&self, store: usize) {
        self.0.lock()[store] = Check::Passed;
    }

    /// Whether a store that needs confirming is likely to get that soon.
    pub fn is_awaited(&self, store: usize, now: Instant) -> bool {
        match &self.0.lock()[store] {
            Check::NotBegun | Check::Passed => true,
            Check::FirstProbe { until } => now < *until,
            Check::Confirming { until, objections } => {
                now < *until && objections.values().all(|&(first, last)| last < first + LASTING_OBJECTION)
            }
            Check::ProbeFailed => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_known_bug::known_bug;
    use tollgate_topology::timeouts::CLAIM_LIMIT;

    use super::*;

    const PEER: NodeId = NodeId(2);

    #[test]
    fn only_a_store_that_takes_probes_is_waited_for_and_not_for_ever() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let waits = || [1, 5, 12, 30].map(|seconds| stores.is_awaited(0, at(seconds)));
        stores.begin(0, start);
        assert_eq!(waits(), [true, false, false, false]);
        stores.note_probe(0, true, at(0));
        assert_eq!(waits(), [true, true, false, false]);
        stores.note_answer(0, PEER, false, at(9));
        assert_eq!(waits(), [true, true, true, false]);
        stores.note_probe(0, false, at(10));
        assert_eq!(waits(), [false; 4]);
    }

    #[test]
    fn an_objection_that_lasts_ends_the_wait_until_it_is_withdrawn() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        let check = |seconds, node, does_object| {
            let now = start + Duration::from_secs(seconds);
            stores.note_probe(0, true, now);
            stores.note_answer(0, node, does_object, now);
            stores.is_awaited(0, now)
        };
        assert_eq!([0, 2, 3, 9].map(|second| check(second, PEER, true)), [true, true, false, false]);
        assert!(!check(9, NodeId(3), false), "another node cannot withdraw it");
        assert!(check(10, PEER, false));
        assert_eq!([11, 14].map(|second| check(second, PEER, true)), [true, false]);
        stores.note_panel(0, |node| node != PEER);
        assert!(check(14, NodeId(3), false));
    }

    /// Silent nodes hold each check up for 5 s.
    #[test]
    fn objections_that_are_not_repeated_do_not_end_the_wait() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        for (second, node) in [(0, PEER), (6, NodeId(3)), (12, NodeId(4))] {
            let now = start + Duration::from_secs(second);
            stores.note_probe(0, true, now);
            stores.note_answer(0, node, true, now);
            assert!(stores.is_awaited(0, now + Duration::from_secs(6)));
        }
    }

    /// In each check one of two peers objects, and the other is silent for 5 s. So no check can confirm the store.
    #[test]
    fn peers_that_object_in_turn_do_not_prolong_the_wait_beyond_the_limit_on_claims() {
        let (stores, start) = (AwaitedStores::new(1), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let turns = [(PEER, NodeId(3)), (NodeId(3), PEER)].into_iter().cycle();
        let mut waited = Duration::ZERO;
        for (second, (objecting, silent)) in (0..60).step_by(5).zip(turns) {
            stores.note_probe(0, true, at(second));
            stores.note_answer(0, objecting, true, at(second));
            if !stores.is_awaited(0, at(second)) {
                break;
            }
            stores.note_answer(0, silent, false, at(second + 5));
            waited = at(second + 5) - start;
        }
        known_bug("objections-in-turn", "is still awaited", || {
            assert!(waited < CLAIM_LIMIT, "the store is still awaited after {waited:?}")
        });
    }
}
