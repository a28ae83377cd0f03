//! Compares the archive, or the feed, with the answers: it must have each accepted payment once, and no other.

use hashbrown::HashSet;

use super::{Judgement, Promise, facts::Facts};
use crate::record::ShortId;

pub struct PaymentList {
    promise: Promise,
    /// The word that messages use for a payment that is on the list.
    listed: &'static str,
    payments: HashSet<ShortId>,
    /// Whether the whole list was read. A run against an outside cluster does not read the archive, and most scenarios
    /// do not read the feed.
    pub is_complete: bool,
}

impl PaymentList {
    pub fn new(promise: Promise, listed: &'static str) -> Self {
        Self { promise, listed, payments: HashSet::new(), is_complete: false }
    }

    pub fn add(&mut self, facts: &Facts, id: &ShortId, judgement: &mut Judgement) {
        let Self { promise, listed, .. } = *self;
        if !self.payments.insert(*id) {
            judgement.violation(promise, format_args!("{id:?} is {listed} twice"));
        } else if !facts.is_accepted(id) {
            judgement
                .violation(promise, format_args!("{id:?} is {listed}, but no answer called it accepted"));
        }
    }

    pub fn judge(&self, facts: &Facts, judgement: &mut Judgement) {
        for id in facts.accepted().filter(|id| self.is_complete && !self.payments.contains(*id)) {
            judgement.violation(self.promise, format_args!("{id:?} is accepted, but not {}", self.listed));
        }
    }
}
