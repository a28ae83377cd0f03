//! The starts of this node that came before this process.
//!
//! Each group [orders the starts](crate::starts) of its members by itself. A hung process may wake and join a new shard, and so
//! outrank its stand-in there, while its older groups refuse it. Both would exit. So what a replica learns as the process starts
//! holds for every group of the host: the process outranks an earlier one wherever it meets it.

use std::collections::BTreeMap;

use tollgate_topology::{Incarnation, Now};

use crate::timeouts::OUTRANK_EARLIER_START_FOR;

/// Each with the time at which it first outranked this process, if it has.
#[derive(Default)]
pub(crate) struct EarlierStarts(BTreeMap<Incarnation, Option<Now>>);

impl EarlierStarts {
    pub fn add(&mut self, start: Incarnation) {
        self.0.entry(start).or_default();
    }

    pub fn contains(&self, start: Incarnation) -> bool {
        self.0.contains_key(&start)
    }

    /// Two processes that start together may each take the other for the earlier. The lower incarnation then gives way first.
    pub fn must_outrank(&mut self, now: Now, own: Incarnation, rival: Incarnation) -> bool {
        let patience = OUTRANK_EARLIER_START_FOR * if own > rival { 2 } else { 1 };
        self.0.get_mut(&rival).is_some_and(|since| now < *since.get_or_insert(now) + patience)
    }
}
