//! Giving up the [shortcut](super::release) when a voter has a new start.
//!
//! The earlier start may only hang. If it wakes beside a voter whose disk is old, the two know nothing of the new start, or
//! of what every voter has acknowledged since. So the shortcut needs a round that covers an entry which the leader appended
//! when it knew of the present starts. No earlier start has that entry, so none can pass a round of its own.

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{LogHash, Membership, ReplicaId};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::encode;

#[derive(Default)]
pub(super) struct NewStarts {
    /// The term in which a voter's start last changed, and the index of the next entry.
    changed_before: (u64, u64),
    /// The [hash](Replica::hash_of_starts) of the starts with which some leader last had the shortcut.
    pub marked: Option<LogHash>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Called when the table of starts has risen for `member`.
    pub(super) fn note_new_start(&mut self, member: ReplicaId) {
        if self.other_voters().any(|id| id == member) && !planted(Bug::ShortcutWithNewStart) {
            reached("held: a voter had a new start");
            self.new_starts.changed_before = (self.raft.term(), self.raft.last_index() + 1);
        }
    }

    /// The first entry that a leader has appended, or will append, knowing of every voter's present start. It is zero if they
    /// have not changed in this term.
    pub(super) fn first_entry_of_starts(&self) -> u64 {
        let (term, index) = self.new_starts.changed_before;
        if term == self.raft.term() { index } else { 0 }
    }

    /// Covers the incarnations alone, since a new shard numbers its generations afresh.
    pub(super) fn hash_of_starts(&self) -> LogHash {
        let voters = self.membership().into_iter().flat_map(Membership::voters);
        let starts = Vec::from_iter(voters.map(|id| (id, self.starts.of(id).map(|start| start.incarnation))));
        LogHash::default().followed_by(&[&encode(&starts)])
    }

    /// Whether a leader may [inherit](super::inherit) the shortcut with the present starts.
    pub(super) fn are_starts_marked(&self) -> bool {
        self.new_starts.marked == Some(self.hash_of_starts()) || planted(Bug::InheritWithNewStart)
    }

    /// Takes what a leader says of the starts with which the group has had the shortcut.
    pub fn hear_of_marked_starts(&mut self, marked: LogHash) {
        self.new_starts.marked = Some(marked);
    }
}
