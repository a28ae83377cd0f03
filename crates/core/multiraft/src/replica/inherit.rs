//! Passing the right to the [shortcut](super::release) from one term to the next, with no round.
//!
//! A new leader makes a round because an entry that an earlier round released may have been overwritten since, unnoticed. It
//! can do without one, and so without the archive, if both of these hold.
//!
//! 1. It knows that the term just before its own released an entry under the present members. So nothing that was released
//!    until then was missing from the log of that term's leader.
//! 2. Every other voter *testifies* that it has voted for nobody else in this term, and came into it with a log that the
//!    leader's contains. A deposed leader leaves out the entries that it had not committed. Nobody has counted its copy of
//!    those, and nobody but the new leader can now.
//!
//! Any other leader of this term would have needed one of those voters. So would any entry that an earlier one may yet
//! release, and this log then has it. That covers a handover, and the first leader of a new shard.
//!
//! A voter may testify before it has synced the term, and lose it in a crash. That is safe only because its
//! [new start](super::new_starts) takes the shortcut away.

use raft::StateRole;
use raft::eraftpb::{HardState, Message};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{Position, ReplicaId};

use super::{HashedPosition, Replica};
use crate::StateMachine;
use crate::disk::Disk;
use crate::starts::Start;

/// A term, and the last entry that a voter had when it came into that term.
pub(crate) type Testimony = (u64, HashedPosition);

#[derive(Default)]
pub(super) struct Inheritance {
    /// Set if this replica had rejoined and reached its fence when a message brought it into the term.
    testimony: Option<Testimony>,
    /// The start that got its vote in that term. A twin of that candidate would get it too.
    backed: Option<Start>,
    /// The last term in which this start has led, and has committed an entry.
    pub led: Option<u64>,
    /// The voters that have testified to this leader, each with the term.
    witnesses: Vec<(u64, ReplicaId)>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Gives Raft the message, and takes note if that brings this replica into a new term, or wins its vote.
    pub(super) fn step_raft(&mut self, message: Message, sender: Start) {
        let before = self.raft.hard_state();
        let may_enter = message.term > before.term && !self.recovery.is_fenced();
        let last = may_enter.then(|| self.last_counted());
        self.raft.step(message);
        let HardState { term, vote, .. } = self.raft.hard_state();
        if term > before.term {
            (self.inheritance.testimony, self.inheritance.backed) = (last.map(|it| (term, it)), None);
        }
        if vote != raft::INVALID_ID && (term, vote) != (before.term, before.vote) {
            self.inheritance.backed = Some(sender);
        }
    }

    /// For a serving leader that hears of a later term from outside its group.
    pub(super) fn enter_term(&mut self, term: u64) {
        (self.inheritance.testimony, self.inheritance.backed) = (Some((term, self.last_counted())), None);
        self.raft.step_down(term);
    }

    /// The last entry whose commit may rest on this replica's copy.
    fn last_counted(&self) -> HashedPosition {
        let has_led = self.inheritance.led == Some(self.raft.term());
        let last = if has_led { self.raft.commit_position() } else { self.raft.last_position() };
        (last, self.hash_at(last.index).unwrap_or_default())
    }

    /// It is given once this replica has an entry of the term, since it can then vote for no other candidate in it.
    pub(super) fn testimony_for(&self, to: ReplicaId) -> Option<Testimony> {
        let testimony = self.inheritance.testimony.filter(|&(term, _)| term > self.released().term)?;
        let HardState { term, vote, .. } = self.raft.hard_state();
        let has_backed_it = vote == to.to_raft() && self.inheritance.backed == self.starts.of(to);
        let is_due = term == testimony.0 && term == self.raft.last_position().term;
        (is_due && self.raft.leader() == Some(to) && (vote == raft::INVALID_ID || has_backed_it))
            .then_some(testimony)
    }

    pub fn hear_testimony(&mut self, from: ReplicaId, (term, last): Testimony) {
        let is_leading = self.raft.role() == StateRole::Leader && term == self.raft.term();
        if !is_leading || self.inheritance.witnesses.contains(&(term, from)) {
            return;
        }
        let is_contained =
            last.0 == Position::default() || (self.raft.has_entry(last.0) && !self.differs_at(last));
        if is_contained || planted(Bug::InheritOverwritten) {
            self.inheritance.witnesses.retain(|it| it.0 == term);
            self.inheritance.witnesses.push((term, from));
        }
    }

    /// The first condition, for a leader that has just applied the first entry of its term.
    pub(super) fn follows_a_released_term(&self) -> bool {
        let (released, changed_at) = (self.released(), self.membership().map_or(0, |it| it.made_by.index));
        // A founding group begins at index one, which nobody has released.
        released.term + 1 == self.raft.term() && released.index > changed_at.max(1)
    }

    pub(super) fn has_every_witness(&self) -> bool {
        self.other_voters().all(|id| self.inheritance.witnesses.contains(&(self.raft.term(), id)))
    }
}
