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
//! 4. A replica that all members know of does not raise its generation. If it hears of a higher one, it is superseded.
//! 5. A replica that learns of a later start discards what the earlier one has given towards any quorum still open.
//!
//! The start that is named by the log entry which made the replica a member, in a move or a split, takes generation zero. So it
//! is below every other. A generation therefore belongs to one replica of one group, and is never copied to another.
//!
//! A voter that is rolled back learns the table again from its partners. A member stays in the table until the replica has applied
//! its removal. The witnesses keep answers right whatever twins do. These rules end their rivalry, since one of them exits.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, Membership, ReplicaId};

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

/// One replica's table.
pub(crate) struct StartTable {
    own: ReplicaId,
    latest: ReplicaStarts,
    /// The start of each member that its present one displaced. An old disk could not otherwise learn of a start that it
    /// has forgotten and outranks.
    displaced: ReplicaStarts,
    /// The start of each voter whose message Raft was last given. It serves only an assertion.
    counted: ReplicaStarts,
}

/// What a member's start means to a table.
#[derive(Debug, PartialEq)]
pub(crate) enum StartNews {
    None,
    /// It is the first that the table has of that member, or the same process with a higher generation.
    Noted,
    /// It displaces another process, whose support must no longer count.
    Restarted,
}

impl StartTable {
    /// It gives this process a generation, unless the table has one for it.
    pub fn new(
        own: ReplicaId,
        incarnation: Incarnation,
        latest: ReplicaStarts,
        displaced: ReplicaStarts,
    ) -> Self {
        let earlier = latest.of(own);
        let mut table = Self { own, latest, displaced, counted: ReplicaStarts::default() };
        if earlier.is_none_or(|it| it.incarnation != incarnation) {
            table.outrank(earlier, incarnation);
        }
        table
    }

    pub fn latest(&self) -> &ReplicaStarts {
        &self.latest
    }

    pub fn displaced(&self) -> &ReplicaStarts {
        &self.displaced
    }

    pub fn own(&self) -> Start {
        self.latest.of(self.own).expect("a table begins with its own start")
    }

    /// Takes a generation above `other`'s, and above the zero of a new member's.
    pub fn outrank(&mut self, other: Option<Start>, incarnation: Incarnation) {
        let generation = other.map_or(0, |other| other.generation) + 1;
        self.latest.set(self.own, Start { generation, incarnation });
    }

    /// Takes another member's start. Hearing of a removal is not enough to forget a member, since Raft counts its votes until
    /// that is `applied`.
    pub fn learn(&mut self, id: ReplicaId, start: Start, applied: Option<&Membership>) -> StartNews {
        let (known, is_removed) = (self.latest.of(id), |id| applied.is_some_and(|it| it.has_removed(id)));
        if Some(start) <= known || is_removed(id) {
            return StartNews::None;
        }
        self.latest.retain(|id| id == self.own || !is_removed(id));
        self.latest.set(id, start);
        self.displaced.retain(|id| !is_removed(id));
        known.into_iter().for_each(|known| self.displaced.set(id, known));
        let has_restarted = known.is_some_and(|known| known.incarnation != start.incarnation);
        if has_restarted { StartNews::Restarted } else { StartNews::Noted }
    }

    /// For a planted bug alone.
    pub fn forget(&mut self, is_forgotten: impl Fn(ReplicaId) -> bool) {
        self.latest.retain(|id| id == self.own || !is_forgotten(id));
    }

    /// Asserts the rule itself as Raft is given a message, without relying on [`Self::latest`].
    pub fn count(&mut self, from: ReplicaId, start: Start, applied: Option<&Membership>) {
        let is_voter = |id| applied.is_none_or(|it| it.voters().any(|voter| voter == id));
        let last = self.counted.of(from);
        if is_voter(from) && last != Some(start) {
            assert!(
                last < Some(start),
                "an earlier start of {from} counts at {} after a later one",
                self.own
            );
            self.counted.retain(is_voter);
            self.counted.set(from, start);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::NodeId;

    use super::*;

    #[test]
    fn only_a_higher_start_displaces_one_and_only_another_process_is_a_restart() {
        let [own, other] = [1, 2].map(|node| ReplicaId { serial: 0, node: NodeId(node) });
        let start = |generation, incarnation| Start { generation, incarnation: Incarnation(incarnation) };
        let mut table = StartTable::new(own, Incarnation(9), Default::default(), Default::default());
        let news =
            [start(1, 5), start(2, 5), start(1, 7), start(3, 4)].map(|it| table.learn(other, it, None));
        assert_eq!(news, [StartNews::Noted, StartNews::Noted, StartNews::None, StartNews::Restarted]);
        assert_eq!((table.own(), table.displaced().of(other)), (start(1, 9), Some(start(2, 5))));
    }
}
