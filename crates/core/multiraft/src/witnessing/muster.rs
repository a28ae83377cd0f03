//! What a new leader does before it seals at witnesses that may have missed a mark, because the others are abandoned.
//!
//! Only the logs can then show what was committed, and any one voter may be the last to remember. So every voter must answer a
//! heartbeat of the new term, and the leader must have all that each of them holds. A lone voter never passes.

use std::collections::BTreeSet;

use tollgate_topology::ReplicaId;

#[derive(Default)]
pub(crate) struct Muster {
    term: u64,
    passed: BTreeSet<ReplicaId>,
}

impl Muster {
    /// Takes note that the voter has followed this leader into `term`, and holds nothing that the leader may need.
    pub fn pass(&mut self, term: u64, voter: ReplicaId) {
        if std::mem::replace(&mut self.term, term) != term {
            self.passed.clear();
        }
        self.passed.insert(voter);
    }

    pub fn awaits(&self, term: u64, voter: ReplicaId) -> bool {
        self.term != term || !self.passed.contains(&voter)
    }
}
