//! The end of a log from before an accepted loss.
//!
//! Raft lets a new leader commit whatever its log ends in, since a majority would remember any other entries at those indexes.
//! After a loss that no longer holds. The winner may be a deposed leader, whose last entries the lost history had replaced. They
//! are applied all the same, and released with the first entry of the [era]. So:
//!
//! - The machine is told whether the marks show any history that could have replaced them. It must then undo what it cannot confirm.
//! - Marks can be lost, so it is also told of each **lone** entry, which it must undo whatever they show. That is one which this
//!   process made and never saw committed. If marks were missing when the replica rejoined, it is also one that no other voter had
//!   reached then. An acked entry is on a majority of the disks, so none is lone if every voter has answered from its newest.
//! - Only the era's first leader can judge them, so it does not hand over for balance or speed until the machine has decided.
//! - A follower hears that they are released only once it is sent the era's first entry too.
//! - A split cannot be undone, so a replica drops one that it does not know to be committed. If it has applied one, the new shard waits
//!   until the machine has confirmed it, and then begins an era of its own.

use tollgate_probe::reached;
use tollgate_topology::{Mark, Membership, Position, Slowness, era, last_term_of_era};

use super::Replica;
use super::apply::GroupEntry;
use crate::StateMachine;
use crate::disk::{Disk, Entry};
use crate::io::HostContext;

/// What the rounds of a leader have shown of the entries before its era, until it has released one of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum OldTail {
    Unknown,
    /// Every mark in every store is in this log, or continues its last term.
    Uncontested,
    Contested,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Marks that are [missing](super::missing_marks) contest nothing. The disks are then usually the newest, and their tails
    /// hold acked payments. What a deposed leader never committed is [lone](Self::is_lone).
    pub(super) fn judge_old_tail(&self, marks: &[Mark], is_from_every_store: bool) -> OldTail {
        let released = self.released();
        if released.term == self.raft.term() {
            return OldTail::Unknown;
        }
        // An earlier leader of this era may have released an entry, and its marks then hide the lost ones.
        let Some(last) = self.end_of_earlier_era() else { return OldTail::Contested };
        let agrees = |mark: &Mark| {
            mark.position <= released
                || self.hash_at(mark.position.index) == Some(mark.hash)
                || (mark.position.term == last.term && mark.position.index > last.index)
        };
        match (marks.iter().all(agrees), is_from_every_store) {
            (false, _) => OldTail::Contested,
            (true, true) => OldTail::Uncontested,
            (true, false) => OldTail::Unknown,
        }
    }

    /// Whether this leader must not hand over just yet. A successor would count the tail as contested, and undo acked payments.
    /// A node that is unfit to lead may be unable to read the archive, so its machine would never decide.
    pub(super) fn stays_for_old_tail(&self, io: &HostContext<D>) -> bool {
        self.may_keep_old_tail()
            && self.state().is_some_and(|state| state.machine.doubts_old_tail())
            && io.slowness != Some(Slowness::WORST)
    }

    /// The last entry before this leader's term, if that term begins an era.
    pub(super) fn end_of_earlier_era(&self) -> Option<Position> {
        let term = self.raft.term();
        let position = |index| Some(Position { term: self.raft.term_at(index)?, index });
        let before = (0..=self.raft.last_index()).rev().map_while(position).find(|it| it.term != term);
        before.filter(|it| era(it.term) < era(term))
    }

    /// For a replica that is rejoining: the furthest that another voter, or the `highest` mark, shows a log to have reached.
    /// `None` if no marks are missing, since they tell more, or if this replica is the sole voter and so commits alone.
    ///
    /// A sole voter stays exempt during its move, since nobody is elected without it until it has left. Its successor is not:
    /// the sole voter may have lost an entry that it had already sent, and written another in its place.
    pub(super) fn end_of_shared_log(
        &self,
        io: &HostContext<D>,
        members: &Membership,
        highest: Position,
    ) -> Option<Position> {
        if members.old_voters().eq([self.id]) {
            return None;
        }
        let round = self.recovery.round().filter(|_| !self.members_without_marks(io).is_empty())?;
        let ends = members.voters().filter_map(|id| round.answer(id)).map(|it| it.last);
        Some(ends.fold(highest.max(members.made_by), Position::max))
    }

    /// For the entry that is applied next. Only the leader that commits it can say yes, since a follower has taken entries
    /// from another since.
    pub(super) fn is_lone(&self, entry: &Entry) -> bool {
        self.lone_after.is_some_and(|shared| Position { term: entry.term, index: entry.index } > shared)
            && era(entry.term) < era(self.raft.commit_position().term)
    }

    /// A leader proposes nothing after a split until that is committed, so no write is dropped with it. If the split was
    /// committed after all, a replay makes it again. A restart brings the entry back, until another has replaced it.
    pub(super) fn drop_uncommitted_split(&mut self) {
        let is_between_eras = self.raft.term() == self.excused.term && self.state().is_some();
        if !is_between_eras || self.raft.last_index() == self.raft.commit_index() {
            return;
        }
        let entries = self.raft.unapplied_entries();
        let last = entries.iter().rfind(|it| !it.data.is_empty() || GroupEntry::of(it).is_some());
        if let Some(entry) = last.filter(|it| matches!(GroupEntry::of(it), Some(GroupEntry::Split { .. })))
            && self.raft.drop_uncommitted_from(entry.index)
        {
            reached("old tail: a split dropped");
            tracing::warn!(group = %self.group, "dropping a split from before the accepted loss, which is not known to be committed");
        }
    }

    /// For a new shard whose split was first known to be released in the term `of_source`. If that is of a later era, the lost
    /// history may have lacked the split. It has then left no marks of this shard, whatever it did with its range.
    pub(super) fn follow_era_of_source(&mut self, io: &mut HostContext<D>, of_source: u64) {
        if era(of_source) > era(self.raft.term()) && self.raft.term() < last_term_of_era(self.raft.term()) {
            reached("old tail: a new shard followed its source into an era");
            self.raft.step_down(last_term_of_era(self.raft.term()));
            self.save(io);
        }
    }
}
