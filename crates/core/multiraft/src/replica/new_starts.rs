//! Giving up the [shortcut](super::release) when a voter has a new start.
//!
//! The earlier start may only hang. If it wakes beside a voter whose disk is old, the two know nothing of the new start, or
//! of what every voter has acknowledged since. So the shortcut needs a round that covers an entry which the leader appended
//! when it knew of the present starts. No earlier start has that entry, so none can pass a round of its own.
//!
//! A start that continues a [run](Disk::run) needs no round. The earlier one has ended, and has left it all that it had synced,
//! so the restart is no different from a pause. But a twin may have had its turn between two starts of one run, and only one
//! voter may have seen it. So replicas count the *breaks* between runs, and pass the count on.
//!
//! A run says nothing of copies of the disk, on which the group may have gone on meanwhile. Only the voters that have stayed up
//! can rule that out. So a replica also counts a break if another voter restarts before it has rejoined, if it rejoins
//! by a vouch, or if it has no other.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{LogHash, Membership, ReplicaId};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::{HostContext, encode};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct NewStarts {
    /// The term in which `breaks` last rose, and the index of the next entry.
    #[borsh(skip)]
    changed_before: (u64, u64),
    /// It rises when this replica sees a voter change its run, and follows any higher count that it hears of.
    pub breaks: u64,
    /// The [hash](Replica::hash_of_starts) of the starts with which some leader last had the shortcut.
    pub marked: Option<LogHash>,
    #[borsh(skip)]
    is_marked_unsaved: bool,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Called when the table of starts has risen for `member`, to a start that is a break.
    pub(super) fn note_new_run(&mut self, member: ReplicaId) {
        if self.other_voters().any(|id| id == member) && !planted(Bug::ShortcutWithNewStart) {
            reached("held: a voter had a new start");
            self.count_break();
        }
    }

    /// Takes the shortcut away from every leader that hears from this replica, until it has made a round.
    pub(super) fn count_break(&mut self) {
        self.hear_of_breaks(self.new_starts.breaks + 1);
    }

    /// The count need not be saved before the next entry is.
    pub(super) fn hear_of_breaks(&mut self, breaks: u64) {
        if breaks > self.new_starts.breaks {
            self.new_starts.breaks = breaks;
            self.new_starts.changed_before = (self.raft.term(), self.raft.last_index() + 1);
        }
    }

    /// The first entry that a leader has appended, or will append, knowing of every voter's present start. It is zero if they
    /// have not changed in this term.
    pub(super) fn first_entry_of_starts(&self) -> u64 {
        let (term, index) = self.new_starts.changed_before;
        if term == self.raft.term() { index } else { 0 }
    }

    /// Covers the voters' runs, and the count of breaks.
    pub(super) fn hash_of_starts(&self) -> LogHash {
        let voters = self.membership().into_iter().flat_map(Membership::voters);
        let starts = Vec::from_iter(voters.map(|id| (id, self.starts.of(id).map(|start| start.run))));
        LogHash::default().followed_by(&[&encode(&(starts, self.new_starts.breaks))])
    }

    /// Whether a leader may [inherit](super::inherit) the shortcut with the present starts.
    pub(super) fn are_starts_marked(&self) -> bool {
        self.new_starts.marked == Some(self.hash_of_starts()) || planted(Bug::InheritWithNewStart)
    }

    /// Takes what a leader says of the starts with which the group has had the shortcut.
    pub fn hear_of_marked_starts(&mut self, marked: LogHash) {
        self.new_starts.is_marked_unsaved |= self.new_starts.marked.replace(marked) != Some(marked);
    }

    /// An idle replica would otherwise lose them in a restart, and the released position with them.
    pub(super) fn save_marked_starts(&mut self, io: &mut HostContext<D>) {
        if self.is_active() && std::mem::take(&mut self.new_starts.is_marked_unsaved) {
            self.save(io);
        }
    }
}
