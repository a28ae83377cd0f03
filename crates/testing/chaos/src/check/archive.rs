//! Compares the archive with the answers: it must hold each accepted payment once, and no other.

use hashbrown::HashSet;

use super::{Judgement, Promise, facts::Facts};
use crate::record::{RecordEntry, ShortId};

#[derive(Default)]
pub struct ArchiveContents {
    payments: HashSet<ShortId>,
    /// A run against an outside cluster does not read the archive.
    is_complete: bool,
}

impl ArchiveContents {
    pub fn learn(&mut self, facts: &Facts, entry: &RecordEntry, judgement: &mut Judgement) {
        let mut violation = |what| judgement.violation(Promise::EveryPaymentKept, what);
        match entry {
            RecordEntry::Archived(id) if !self.payments.insert(*id) => {
                violation(format!("{id:?} is archived twice"))
            }
            RecordEntry::Archived(id) if !facts.is_accepted(id) => {
                violation(format!("{id:?} is archived, but no answer called it accepted"))
            }
            RecordEntry::ArchiveRead => self.is_complete = true,
            _ => {}
        }
    }

    pub fn judge(&self, facts: &Facts, judgement: &mut Judgement) {
        for id in facts.accepted().filter(|id| self.is_complete && !self.payments.contains(*id)) {
            judgement
                .violation(Promise::EveryPaymentKept, format_args!("{id:?} is accepted, but not archived"));
        }
    }
}
