//! The latest start of each member of a group, by which a superseded process is told from a current one.
//!
//! Two processes may have one identity: a node hangs, a stand-in starts from a backup, and the first one wakes. It has
//! already rejoined, and knows nothing of what the stand-in has promised since. Both answer a fresh hello, so starts
//! must be *ordered*. A disk cannot number them, since it may be a copy. The group does, with what the literature calls
//! a crash vector (Michael et al., "Recovering shared objects without stable storage", 2017):
//!
//! 1. Every replica keeps the highest [`Start`] that it knows of each member, on disk and in every letter.
//! 2. A replica that is rejoining claims a generation above any that it hears of for itself, and asks afresh.
//! 3. A voter syncs that claim before it answers, and from then on refuses letters from any lower start.
//! 4. A replica that has rejoined never raises its claim. If it hears of a higher one, it is superseded.
//!
//! A voter that is rolled back learns the table again as it rejoins, and a new member learns it with the log. A replica
//! that need not rejoin claims generation zero if it was added during this start, or its parent's if it was split off.
//! A child is made by a split, from its parent's table, or by a letter, which brings the table along.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, ReplicaId};

/// The derived order is the one that counts. The incarnation settles a tie between copies of one disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub generation: u64,
    pub incarnation: Incarnation,
}

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Starts(Vec<(ReplicaId, Start)>);

impl Starts {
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
