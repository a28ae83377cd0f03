//! The few bytes that the disk keeps beside each group's log.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::ReplicaId;

use crate::disk::Position;
use crate::message::RecoveryState;
use crate::starts::ReplicaStarts;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SavedGroup {
    Alive(SavedReplica),
    Removed(Tombstone),
    /// Since format 27. It is saved under [the annex's own ID](tollgate_topology::GroupId::annex).
    Annex(SavedAnnex),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedAnnex {
    pub owner: ReplicaId,
    pub first: u64,
    pub term: u64,
    pub commit: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedReplica {
    pub id: ReplicaId,
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The entry before the log's first.
    pub base: Position,
    pub starts: ReplicaStarts,
    pub displaced: ReplicaStarts,
    /// The replica has lost a state to damage, so it must not begin again from the founding.
    pub has_lost_state: bool,
    /// The replica has stopped for another history.
    pub has_met_fork: bool,
}

impl SavedReplica {
    /// The record of this replica once it has lost its state and its log. It keeps its term and its vote.
    pub fn after_loss(self) -> Self {
        let has_lost_state = self.has_lost_state || self.base != Position::default();
        Self { base: Position::default(), commit: 0, has_lost_state, has_met_fork: false, ..self }
    }

    /// The record of a replica whose log is empty and starts after `base`.
    pub fn at(id: ReplicaId, base: Position, starts: ReplicaStarts) -> Self {
        Self {
            id,
            term: base.term,
            vote: 0,
            commit: base.index,
            base,
            starts,
            displaced: ReplicaStarts::default(),
            has_lost_state: false,
            has_met_fork: false,
        }
    }
}

/// What is left of a removed replica. It keeps late messages from creating the replica again, and tells a member that
/// returns on an old disk who the group's members now are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tombstone {
    pub id: ReplicaId,
    pub recovery_state: RecoveryState,
}
