//! Choosing among the ends of salvaged logs, when the witnesses are lost.
//!
//! A disk learns of a commit only after the ack, so its log may end in acked entries, or in entries that another leader has
//! replaced. Raft's rule for elections tells them apart: the furthest log among a majority of the voters has every committed
//! entry. Its replica could have been elected and have committed all the rest, so no answer contradicts any of it.
//!
//! That holds for disks as their nodes left them. A backup has forgotten entries, and only witnesses could show that.

use std::collections::BTreeSet;

use tollgate_archive::{LogEnd, Tail};
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, ReplicaId};

/// Says in whose name a disk votes in each shard.
pub(crate) struct Voter {
    node: NodeId,
    /// Every group of which the disk has any trace.
    stored: BTreeSet<GroupId>,
    has_abstained: bool,
}

impl Voter {
    pub fn new(node: NodeId, stored: BTreeSet<GroupId>) -> Self {
        Self { node, stored, has_abstained: false }
    }

    /// Whether it has stored entries of some shard in this range ahead of its log. It then must not vote there, since the
    /// furthest log may lack those.
    pub fn has_annex_in(&self, range: IdRange) -> bool {
        let owners = self.stored.iter().filter(|it| it.is_annex()).map(|it| it.without_annex());
        owners.filter(|&it| it != GroupId::DIRECTORY).any(|it| range.contains_prefix(it.first()))
    }

    /// Ask about a source shard first. A split that the node never applied makes a replica with no entry, which votes as such.
    pub fn replica(
        &mut self,
        group: GroupId,
        saved: Option<ReplicaId>,
        members: &Membership,
    ) -> Option<ReplicaId> {
        if self.stored.contains(&group) {
            self.has_abstained |= saved.is_none();
            return saved;
        }
        members.on(self.node).map(|it| it.id).filter(|_| !self.has_abstained)
    }
}

#[derive(Default)]
pub(crate) struct Election {
    /// The payments of each shard's winner.
    pub taken: Vec<Tail>,
    /// Those of each furthest log that has too few voters.
    pub undecided: Vec<Tail>,
}

impl Election {
    pub fn among(mut logs: Vec<LogEnd>) -> Self {
        logs.sort_by_key(|it| (it.range.first, it.last.term, it.last.index));
        let mut election = Self::default();
        for shard in logs.chunk_by(|a, b| a.range.first == b.range.first) {
            let furthest = shard.last().expect("a chunk is not empty");
            let equals = || shard.iter().filter(|it| it.last == furthest.last);
            // A replica of the source shard that has not split yet has no entry of this one.
            let voters =
                Vec::from_iter(logs.iter().filter(|it| it.range.contains_prefix(furthest.range.first)));
            let has_quorum = |members: &Membership| {
                members.has_quorum(|node| {
                    voters.iter().any(|it| it.replica.node == node && members.includes(it.replica))
                })
            };
            // Equal logs may differ in how much they know to be committed.
            match equals().find(|it| it.memberships.iter().all(has_quorum)) {
                Some(winner) if equals().all(|it| it.hash == winner.hash) => {
                    election.taken.extend(winner.tails.clone())
                }
                _ => election.undecided.extend(furthest.tails.clone()),
            }
        }
        election
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{LogHash, Position};

    use super::*;

    /// Its one tail names the node.
    fn log(node: u32, term: u64, index: u64) -> LogEnd {
        LogEnd {
            replica: ReplicaId { serial: 0, node: NodeId(node) },
            range: IdRange::ALL,
            last: Position { term, index },
            hash: LogHash::default(),
            memberships: vec![Membership::founding([1, 2, 3].map(NodeId))],
            tails: vec![Tail {
                range: IdRange::ALL,
                after: node.into(),
                payments: Vec::new(),
                is_last: false,
            }],
        }
    }

    fn winners<const N: usize>(logs: [LogEnd; N]) -> Vec<u64> {
        Election::among(logs.into()).taken.iter().map(|it| it.after).collect()
    }

    #[test]
    fn the_furthest_log_of_a_majority_wins_and_a_later_term_beats_a_longer_log() {
        assert_eq!(winners([log(1, 2, 9), log(2, 2, 8)]), [1]);
        assert_eq!(winners([log(1, 2, 9), log(2, 3, 8)]), [2]);
    }

    #[test]
    fn nothing_is_taken_without_a_majority_of_each_membership_or_from_twins() {
        assert!(winners([log(1, 2, 9), log(1, 2, 8)]).is_empty(), "two copies of one disk");
        assert!(winners([log(1, 2, 9), log(4, 2, 8)]).is_empty(), "a stranger");
        let mut moving = log(1, 2, 9);
        moving.memberships.push(Membership::founding([1, 3, 4].map(NodeId)));
        assert!(winners([moving, log(2, 2, 8)]).is_empty());
        let twin = LogEnd { hash: LogHash::default().followed_by(&[&[1]]), ..log(2, 2, 9) };
        assert!(winners([log(1, 2, 9), twin]).is_empty());
    }

    #[test]
    fn a_disk_that_has_logged_a_split_but_not_applied_it_votes_for_the_new_shard() {
        let (source, LogEnd { replica, memberships, .. }) = (GroupId::shard(0, 0), log(2, 2, 8));
        let new = source.new_shard_at(1 << 31);
        let vote = |stored: &[GroupId], of_source| {
            let mut voter = Voter::new(replica.node, stored.iter().copied().collect());
            voter.replica(source, of_source, &memberships[0]);
            voter.replica(new, None, &memberships[0])
        };
        assert_eq!(vote(&[source], Some(replica)), Some(replica));
        assert_eq!(vote(&[source, new], Some(replica)), None, "it has lost its entries of the new shard");
        assert_eq!(vote(&[source], None), None, "the split may be another history's");
    }

    #[test]
    fn an_annex_bars_the_votes_of_its_shard_and_of_a_source_that_has_not_split() {
        let (lower, upper) = IdRange::ALL.split(1 << 31).unwrap();
        let stored = [GroupId::shard(0, 0), GroupId::shard(1 << 31, 0).annex(), GroupId::DIRECTORY.annex()];
        let voter = Voter::new(NodeId(1), stored.into());
        assert_eq!([lower, upper, IdRange::ALL].map(|it| voter.has_annex_in(it)), [false, true, true]);
    }

    #[test]
    fn a_replica_that_has_not_split_votes_for_the_new_shard() {
        let (_, range) = IdRange::ALL.split(1 << 31).unwrap();
        assert_eq!(winners([LogEnd { range, ..log(1, 3, 12) }, log(2, 2, 8)]), [1]);
    }
}
