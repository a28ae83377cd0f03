//! Passing the right to the [shortcut](super::release) from one term to a later one, with no round.
//!
//! A new leader makes a round because an entry that an earlier round released may have been overwritten since, unnoticed. A
//! majority had that entry, and one of them has forgotten nothing. That voter either has it still, or remembers that it was
//! overwritten. So a leader can do without a round, and so without the archive, if all of these hold.
//!
//! 1. Every voter has acknowledged an entry of its term, and so has nothing that the leader lacks.
//! 2. No voter has had an entry overwritten above the leader's released position. Every envelope names the highest such entry.
//! 3. That position is of the present era, and lies beyond the last change of members.
//! 4. Some leader has had the shortcut with the voters' [present runs](super::new_starts).
//! 5. Every voter *testifies* that it has helped to elect nobody else in this term. A second leader of the term could win a later
//!    one with a log that seems as new, and no mark would stop it.
//!
//! A deposed leader leaves out the entries that it made and had not applied. Only it could have counted its own copy of those.
//! After a crash it does not know how far it had got, so it may leave them out only if it had saved that before it released
//! anything by a round. It keeps a promise to that effect on disk while any store is down, which is when it matters. A round that
//! misses a store keeps the promise, since it releases only what every voter has.

use borsh::{BorshDeserialize, BorshSerialize};
use raft::eraftpb::Message;
use raft::{StateRole, Storage};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Position, ReplicaId, era};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::starts::Start;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Inheritance {
    /// The highest entry that this replica, or any that it has heard from, has stored and then given up. One that has
    /// rejoined on the word of the marks alone counts the entry after its fence, since it may have forgotten that.
    pub overwritten: Position,
    /// This replica has made all its entries from this index on.
    own_from: Option<u64>,
    /// Set while it may release entries by rounds. It is the log job from which the disk says so, by having no `own_from`.
    #[borsh(skip)]
    uses_rounds_from: Option<u64>,
    /// The last term in which it has voted, and the start that got the vote. A twin of that candidate would get it too.
    backed: Option<(u64, Start)>,
    /// The starts that have testified to this leader, each with the term. A later start may have lost what an earlier one knew.
    #[borsh(skip)]
    witnesses: Vec<(u64, Start)>,
}

impl Inheritance {
    pub fn to_save(&self) -> Self {
        let own_from =
            self.own_from.filter(|_| self.uses_rounds_from.is_none() || planted(Bug::DisownReleased));
        Self { overwritten: self.overwritten, own_from, backed: self.backed, ..Self::default() }
    }

    /// For a replica that has lost its log, which ended at `last`.
    pub fn after_loss(&self, last: Position) -> Self {
        Self { overwritten: self.overwritten.max(last), backed: self.backed, ..Self::default() }
    }
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Gives Raft the message, and takes note if that wins this replica's vote.
    pub(super) fn step_raft(&mut self, message: Message, sender: Start) {
        let (before, from) = (self.raft.hard_state(), message.from);
        self.raft.step(message);
        let after = self.raft.hard_state();
        if after.vote == from && (after.term, after.vote) != (before.term, before.vote) {
            self.inheritance.backed = Some((after.term, sender));
        }
    }

    /// Called before a term and a vote are saved.
    pub(super) fn note_candidacy(&mut self) {
        if matches!(self.raft.role(), StateRole::Candidate | StateRole::Leader) {
            self.inheritance.backed = Some((self.raft.term(), self.own_start()));
        }
    }

    /// The term for which it testifies. It does once it has an entry of the term, since it can then vote for no candidate in it.
    /// If this start has stood in the term itself, it has lost, or it would have refused that entry.
    pub(super) fn testimony_for(&self, to: ReplicaId) -> Option<u64> {
        let term = self.raft.term();
        let is_due = term > self.released().term && term == self.raft.last_position().term;
        let is_loyal = self.inheritance.backed.is_none_or(|(voted_in, start)| {
            voted_in < term || start == self.own_start() || Some(start) == self.starts.of(to)
        });
        (is_due && self.raft.leader() == Some(to) && (is_loyal || planted(Bug::InheritBesideRival)))
            .then_some(term)
    }

    pub fn hear_testimony(&mut self, from: ReplicaId, term: u64) {
        let witnesses = &mut self.inheritance.witnesses;
        witnesses.retain(|it| it.0 == self.raft.term());
        witnesses
            .extend(self.starts.of(from).map(|start| (term, start)).filter(|it| !witnesses.contains(it)));
    }

    /// Called just before the stored log is replaced from `index` on, by entries or by a snapshot. If `is_own`, this replica
    /// has made them all.
    pub(super) fn note_append(&mut self, index: u64, is_own: bool) {
        let log = self.raft.store();
        let last = log.last_index().expect("a log has an end");
        let counted = self.inheritance.own_from.map_or(last, |first| last.min(first - 1));
        if index <= counted && counted > self.raft.applied_index() {
            reached("held: a follower's entry was overwritten");
            let term = log.term(counted).expect("unapplied entries are kept");
            self.hear_of_overwritten(Position { term, index: counted });
        }
        let own_from = self.inheritance.own_from.map_or(index, |first| first.min(index));
        self.inheritance.own_from = is_own.then_some(own_from);
        let before = Position { term: self.raft.term(), index: index - 1 };
        self.lone_after = is_own.then(|| self.lone_after.unwrap_or(before));
        self.missing_at_rejoin.retain(|_, _| is_own);
    }

    pub fn hear_of_overwritten(&mut self, entry: Position) {
        self.inheritance.overwritten = self.inheritance.overwritten.max(entry);
    }

    /// Whether nothing of this term is released yet, and some voter has given up an entry that an earlier round may have released.
    pub(super) fn may_have_overwritten_released(&self) -> bool {
        self.released().term < self.raft.term() && self.inheritance.overwritten > self.released()
    }

    /// Makes the promise while rounds miss a store, and takes it back when one `has_answer` from all of them.
    pub(super) fn update_use_of_rounds(&mut self, io: &mut HostContext<D>, has_answer: bool) {
        let leads = self.raft.role() == StateRole::Leader && self.holds_answers();
        let uses_rounds = leads && (has_answer || !io.archive.misses_a_store(io.now));
        if self.is_active() && uses_rounds != self.inheritance.uses_rounds_from.is_some() {
            self.inheritance.uses_rounds_from = uses_rounds.then_some(io.sequence);
            self.save(io);
        }
    }

    pub(super) fn may_release_by_round(&self, io: &HostContext<D>) -> bool {
        self.inheritance.uses_rounds_from.is_some_and(|job| job <= io.logged)
    }

    /// The third condition, for a leader that has just applied the first entry of its term.
    pub(super) fn has_released_with_these_members(&self) -> bool {
        let (released, changed_at) = (self.released(), self.membership().map_or(0, |it| it.made_by.index));
        // A founding group begins at index one, which nobody has released.
        era(released.term) == era(self.raft.term()) && released.index > changed_at.max(1)
    }

    /// The other conditions, for a leader whose voters have all stored its log up to `everywhere`.
    pub(super) fn may_inherit(&self, everywhere: u64) -> bool {
        let term = self.raft.term();
        let has_testified = |start| self.inheritance.witnesses.contains(&(term, start));
        self.raft.term_at(everywhere) == Some(term)
            && self.other_voters().all(|id| self.starts.of(id).is_some_and(has_testified))
            && (self.inheritance.overwritten <= self.released() || planted(Bug::InheritOverwritten))
            && self.are_starts_marked()
    }
}
