//! Lets the simulator see which start of each replica counts, so that it can check the rule in [`crate::starts`] across
//! all nodes. A real node records nothing.

use std::cell::RefCell;

use tollgate_topology::{GroupId, Incarnation, ReplicaId};

#[derive(Debug, Clone, Copy)]
pub enum Participation {
    /// A replica here has completed its first recovery round.
    Rejoined { group: GroupId, replica: ReplicaId, generation: u64 },
    /// In that round, this start of `by` answered for its replica.
    Answered { group: GroupId, replica: ReplicaId, by: ReplicaId, start: Incarnation },
    /// A replica here has been given an envelope that names this start of `of`, which its table lacks.
    Heard { group: GroupId, of: ReplicaId, start: Incarnation, generation: u64 },
    /// The replica `by`, which is here, has given Raft a message from this start of the voter `from`.
    Counted { group: GroupId, by: ReplicaId, from: ReplicaId, start: Incarnation },
}

thread_local! {
    static RECORDED: RefCell<Option<Vec<Participation>>> = const { RefCell::new(None) };
}

impl Participation {
    /// Returns what this thread has recorded since the last call. Recording begins with the first call.
    pub fn take_recorded() -> Vec<Self> {
        RECORDED.replace(Some(Vec::new())).unwrap_or_default()
    }

    pub(crate) fn record(self) {
        RECORDED.with_borrow_mut(|recorded| recorded.iter_mut().for_each(|events| events.push(self)));
    }
}
