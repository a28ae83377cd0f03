//! What the rules for witnesses may see of a replica's log.

use tollgate_probe::{Bug, planted};
use tollgate_topology::{LogHash, Position};
use tollgate_witness_rules::{Leader, Mark, Roster, WitnessId};

use crate::StateMachine;
use crate::disk::Disk;
use crate::group_entry::GroupEntry;
use crate::hashes::HashedPosition;
use crate::raft_node::RaftNode;
use crate::state::AppliedState;

pub(crate) struct LogView<'a, M, D: Disk> {
    raft: &'a RaftNode<D>,
    state: &'a AppliedState<M>,
}

impl<'a, M: StateMachine, D: Disk> LogView<'a, M, D> {
    /// `None` unless the replica has a state.
    pub fn of(raft: &'a RaftNode<D>, state: Option<&'a AppliedState<M>>) -> Option<Self> {
        Some(Self { raft, state: state? })
    }

    pub fn commit_index(&self) -> u64 {
        self.raft.commit_index()
    }

    pub fn last(&self) -> Position {
        self.raft.last_position()
    }

    pub fn hash_at(&self, index: u64) -> Option<LogHash> {
        if index <= self.state.applied.index {
            (index == self.state.applied.index).then_some(self.state.hash)
        } else {
            self.raft.stamped_hash(index)
        }
    }

    /// An entry at or below the commit index counts as contained. Either it is, or it can never be committed.
    pub fn contains(&self, (position, hash): HashedPosition) -> bool {
        position.index <= self.commit_index() || self.hash_at(position.index) == Some(hash)
    }

    pub fn covers(&self, mark: &Mark) -> bool {
        self.contains((mark.position, mark.hash))
            || (planted(Bug::CoverWithoutHash) && self.raft.has_entry(mark.position))
    }

    /// Whether this log is known to have another entry at that index.
    pub fn differs_at(&self, (position, hash): HashedPosition) -> bool {
        self.raft.term_at(position.index).is_some_and(|own| own != position.term)
            || self.hash_at(position.index).is_some_and(|own| own != hash)
    }

    /// Whether Raft, which goes by terms, takes that entry for one of this log's.
    pub fn seems_to_have(&self, position: Position) -> bool {
        self.raft.has_entry(position)
    }

    fn unapplied_changes(&self) -> impl Iterator<Item = (u64, GroupEntry)> + use<M, D> {
        self.raft.unapplied_entries().into_iter().filter_map(|it| Some((it.index, GroupEntry::of(&it)?)))
    }

    pub fn applied_roster(&self) -> &'a Roster {
        &self.state.roster
    }

    pub fn unapplied_rosters(&self) -> impl Iterator<Item = Roster> + use<M, D> {
        self.unapplied_changes().filter_map(|(number, change)| match change {
            GroupEntry::Witnesses(seats) => Some(Roster { number, seats }),
            _ => None,
        })
    }

    pub fn committed_roster(&self) -> Roster {
        let committed = self.unapplied_rosters().take_while(|it| it.number <= self.commit_index());
        committed.last().unwrap_or_else(|| self.state.roster.clone())
    }

    /// Every roster that may be in force. A crash can lose a commit index, and the earlier witnesses may be gone by now.
    pub fn rosters(&self) -> impl Iterator<Item = Roster> + use<M, D> {
        let later = self.unapplied_rosters().filter(|_| !planted(Bug::AskOldRosterOnly));
        [self.state.roster.clone()].into_iter().chain(later)
    }

    pub fn witnesses(&self) -> Vec<WitnessId> {
        self.rosters().flat_map(|roster| roster.seats).map(|seat| seat.id).collect()
    }

    /// For a leader: the last entry that a majority has synced, if that is of its own term. Otherwise zero.
    pub fn stored_index(&self) -> u64 {
        self.raft.index_of_majority()
    }

    /// How far a leader may extend its marks. A mark stops at a change of the group until that is applied, so the entries after it
    /// are counted with the new members and marked at the new witnesses.
    pub fn markable_index(&self) -> u64 {
        let stored =
            if planted(Bug::MarkBeforeMajority) { self.raft.persisted_index() } else { self.stored_index() };
        if stored <= self.commit_index() || planted(Bug::MarkPassesChange) {
            return stored;
        }
        self.unapplied_changes().next().map_or(stored, |(change, _)| change.min(stored))
    }

    /// A mark of this log up to `index`, which is no lower than the commit index.
    pub fn mark(&self, index: u64, (roster, count): (Roster, u64), rank: u64, leader: Leader) -> Mark {
        let (mut position, mut range) = (self.state.applied, self.state.range);
        let (mut successor, mut writes) = (None, Vec::new());
        for entry in self.raft.unapplied_entries().into_iter().take_while(|entry| entry.index <= index) {
            position = Position { term: entry.term, index: entry.index };
            match GroupEntry::of(&entry) {
                Some(GroupEntry::Witnesses(seats)) if entry.index > roster.number => {
                    successor =
                        Some(Roster { number: entry.index, seats }).filter(|_| !planted(Bug::OmitSuccessor));
                }
                Some(GroupEntry::Split { at, .. }) => range.last = at - 1,
                None if !entry.data.is_empty() && !planted(Bug::BoundAppliedOnly) => writes.push(entry.data),
                _ => {}
            }
        }
        assert_eq!(position.index, index, "a leader marks only its own log");
        let hash = self.hash_at(index).expect("a marked entry is stamped");
        Mark {
            roster,
            count,
            rank,
            leader,
            position,
            hash,
            successor,
            range,
            bounds: self.state.machine.bounds(&writes),
        }
    }
}
