//! The latest start of each member of a group, which tells a superseded process from a current one.
//!
//! Two processes may have one identity: a node hangs, a replacement starts from a backup, and the first one wakes. It
//! knows nothing of what the replacement has done since. Both answer a fresh hello, so
//! starts must be *ordered*. A disk cannot number them, since it may be a copy. The group numbers them, with what the
//! literature calls a crash vector (Michael et al., "Recovering shared objects without stable storage", 2017):
//!
//! 1. Every replica keeps the highest [`Start`] that it knows of each member, on disk and in every envelope.
//! 2. A starting replica takes a generation above any that it hears of for itself, and asks its partners afresh.
//! 3. A voter syncs that generation before it answers, and from then on refuses envelopes from any lower start.
//! 4. A replica that all voters know of does not raise its generation. If it hears of a higher one, it is superseded.
//! 5. A replica that learns of a later start discards what the earlier one has given towards any quorum still open.
//!
//! The start that is named by the log entry which made the replica a member, in a move or a split, takes generation zero. So it
//! is below every other. A generation therefore belongs to one replica of one group, and is never copied to another.
//!
//! A voter that is rolled back learns the table again from its partners. A member stays in the table until the replica has applied
//! its removal. The witnesses keep answers right whatever twins do. These rules end their rivalry, since one of them exits.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, ReplicaId};

/// Starts are ordered by generation. The incarnation breaks a tie between copies of one disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub generation: u64,
    pub incarnation: Incarnation,
}

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplicaStarts(Vec<(ReplicaId, Start)>);

impl ReplicaStarts {
    pub fn of(&self, replica: ReplicaId) -> Option<Start> {
        self.iter().find(|(id, _)| *id == replica).map(|(_, start)| start)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReplicaId, Start)> {
        self.0.iter().copied()
    }

    pub fn set(&mut self, replica: ReplicaId, start: Start) {
        self.retain(|id| id != replica);
        self.0.push((replica, start));
    }

    pub fn retain(&mut self, keep: impl Fn(ReplicaId) -> bool) {
        self.0.retain(|(id, _)| keep(*id));
    }
}
