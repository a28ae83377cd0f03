//! Choosing among the ends of salvaged logs, when the witnesses are lost.
//!
//! A disk learns of a commit only after the ack, so its log may end in acked entries, or in entries that another leader has
//! replaced. Raft's rule for elections tells them apart: a log has every committed entry if a majority of the voters have stored
//! nothing further. Its replica could have been elected and have committed all the rest, so no answer contradicts any of it.
//!
//! [Annexes](crate::annex) count as they do in a running group. A voter has stored up to the end of its annex, and a log that has
//! borrowed is the start of some leader's log, like any other. It is a candidate, but casts no second vote.
//!
//! That holds for disks as their nodes left them. A backup has forgotten entries, and only witnesses could show that.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{GroupId, IdRange, LogHash, Membership, NodeId, Position, ReplicaId};

use super::salvage::SalvagedShard;
use crate::disk::{Corrupt, StoredGroup};
use crate::saved::SavedGroup;

/// No log gets this far.
const ABSTAINS: Position = Position { term: u64::MAX, index: u64::MAX };

/// What a replica has stored of each shard that begins in `range`. One that has not split yet has no entry of the new shards.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub replica: ReplicaId,
    pub range: IdRange,
    /// The furthest entry that its disk may have acknowledged, by the shard's first prefix.
    reaches: BTreeMap<u32, Position>,
}

impl Vote {
    /// The vote of a disk that has nothing in `range` but a log that ends at `last`.
    pub fn of_log(replica: ReplicaId, range: IdRange, last: Position) -> Self {
        Self { replica, range, reaches: [(range.first, last)].into() }
    }

    fn is_for<T>(&self, candidate: &Candidate<T>) -> bool {
        self.range.contains_prefix(candidate.first)
            && self.reaches.get(&candidate.first).is_none_or(|it| order(it) <= order(&candidate.last))
    }
}

fn order(position: &Position) -> (u64, u64) {
    (position.term, position.index)
}

/// Whatever a replica has forgotten, a log with an entry of its last term has all that earlier terms committed.
fn start_of(term: u64) -> Position {
    Position { term, index: 0 }
}

/// Casts the votes of one disk.
pub struct Voter {
    node: NodeId,
    /// For every shard of which the disk has a replica, or a trace of one.
    reaches: BTreeMap<GroupId, Position>,
    annexes: Vec<(GroupId, ReplicaId, Position)>,
    /// The replicas that have not voted yet, each with its term.
    silent: BTreeMap<GroupId, (ReplicaId, u64)>,
    has_abstained: bool,
}

impl Voter {
    pub fn new(node: NodeId, stored: &[StoredGroup]) -> Result<Self, Corrupt> {
        let (mut reaches, mut silent, mut annexes) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for stored in stored.iter().filter(|it| it.group.without_annex() != GroupId::DIRECTORY) {
            let saved = borsh::from_slice(&stored.state);
            let saved = saved.map_err(|_| Corrupt(format!("the state of {}", stored.group)))?;
            let logged = stored.last_index.zip(stored.terms.last());
            let logged = logged.map(|(index, first)| Position { term: first.term, index });
            let checkpointed = stored.checkpoint.as_ref().map(|it| it.position);
            let ends = [logged, checkpointed, stored.dropped_at].into_iter().flatten();
            let reach = match saved {
                SavedGroup::Annex(saved) => {
                    let end = ends.max_by_key(order).unwrap_or(ABSTAINS);
                    annexes.push((stored.group.without_annex(), saved.owner, end));
                    continue;
                }
                SavedGroup::Alive(saved) if !saved.has_met_fork => {
                    silent.insert(stored.group, (saved.id, saved.term));
                    let has_lost =
                        stored.dropped_at.is_some() || (saved.has_lost_state && checkpointed.is_none());
                    let floor = has_lost.then_some(start_of(saved.term));
                    ends.chain(floor).chain([saved.base]).max_by_key(order).expect("it has a base")
                }
                SavedGroup::Alive(_) | SavedGroup::Removed(_) => ABSTAINS,
            };
            reaches.insert(stored.group, reach);
        }
        // A start would delete the annex of an earlier replica.
        annexes.retain(|(group, owner, _)| silent.get(group).is_none_or(|(id, _)| id == owner));
        Ok(Self { node, reaches, annexes, silent, has_abstained: false })
    }

    /// Ask about a source shard first. A split that the node never applied makes a replica with no entry, which votes as such.
    pub fn of_shard<M>(&mut self, shard: &SalvagedShard<M>) -> Option<Vote> {
        self.silent.remove(&shard.group);
        let replica = if self.reaches.contains_key(&shard.group) {
            self.has_abstained |= shard.replica.is_none();
            shard.replica
        } else {
            shard.memberships[0].on(self.node).map(|it| it.id).filter(|_| !self.has_abstained)
        };
        Some(self.vote(replica?, shard.range, shard.last.0))
    }

    /// Call it last. A replica that waits for a snapshot has no shard to ask about, and may be on a new disk.
    pub fn of_stateless(&self) -> Vec<Vote> {
        let empty = self.silent.iter().map(|(&group, &(id, term))| (group, id, start_of(term)));
        let range = |group: GroupId| IdRange { first: group.first(), last: group.first() };
        let replicas = self.annexes.iter().copied().chain(empty);
        replicas.map(|(group, id, end)| self.vote(id, range(group), end)).collect()
    }

    fn vote(&self, replica: ReplicaId, range: IdRange, last: Position) -> Vote {
        let mut vote = Vote::of_log(replica, range, last);
        let annexes = self.annexes.iter().map(|(group, _, end)| (group, end));
        for (group, &end) in self.reaches.iter().chain(annexes) {
            if range.contains_prefix(group.first()) && end != Position::default() {
                let reach = vote.reaches.entry(group.first()).or_default();
                *reach = std::cmp::max_by_key(*reach, end, order);
            }
        }
        vote
    }
}

/// A whole log of the shard that begins at `first`.
pub struct Candidate<T> {
    pub first: u32,
    pub last: Position,
    pub hash: LogHash,
    /// Each one from the last entry that is known to be committed on.
    pub memberships: Vec<Membership>,
    pub content: T,
}

pub struct Election<T> {
    /// The content of each shard's winner, and of its equals.
    pub won: Vec<T>,
    /// That of each furthest log that has too few voters.
    pub undecided: Vec<T>,
    /// The shards without a winner in which a voter has stored more than any candidate has.
    pub unreached: BTreeSet<u32>,
}

impl<T> Election<T> {
    pub fn among(candidates: Vec<Candidate<T>>, votes: &[Vote]) -> Self {
        let mut shards = BTreeMap::<u32, Vec<Candidate<T>>>::new();
        candidates.into_iter().for_each(|it| shards.entry(it.first).or_default().push(it));
        let unreached = votes.iter().flat_map(|it| it.reaches.keys().copied()).collect();
        let mut election = Self { won: Vec::new(), undecided: Vec::new(), unreached };
        for (first, mut logs) in shards {
            let last = logs.iter().map(|it| it.last).max_by_key(order).expect("a shard has a candidate");
            logs.retain(|it| it.last == last);
            let (given, refused): (Vec<_>, Vec<_>) =
                votes.iter().filter(|it| it.range.contains_prefix(first)).partition(|it| it.is_for(&logs[0]));
            let has_quorum = |members: &Membership| {
                members.has_quorum(|node| {
                    given.iter().any(|it| it.replica.node == node && members.includes(it.replica))
                })
            };
            // Equal logs may differ in how much they know to be committed.
            let has_won = logs.iter().any(|it| it.memberships.iter().all(has_quorum))
                && logs.iter().all(|it| it.hash == logs[0].hash);
            if has_won || refused.is_empty() {
                election.unreached.remove(&first);
            }
            let outcome = if has_won { &mut election.won } else { &mut election.undecided };
            outcome.extend(logs.into_iter().map(|it| it.content));
        }
        election
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;
    use crate::saved::{SavedAnnex, SavedReplica};

    const SOURCE: GroupId = GroupId::shard(0, 0);
    const NEW: GroupId = GroupId::shard(1 << 31, 0);

    fn replica(node: u32) -> ReplicaId {
        ReplicaId { serial: 0, node: NodeId(node) }
    }

    /// Its machine is the number of its node.
    fn log(node: u32, term: u64, index: u64) -> SalvagedShard<u32> {
        SalvagedShard {
            group: SOURCE,
            machine: node,
            is_complete: false,
            replica: Some(replica(node)),
            range: IdRange::ALL,
            last: (Position { term, index }, LogHash::default()),
            memberships: vec![Membership::founding([1, 2, 3].map(NodeId))],
        }
    }

    fn of_new_shard(log: SalvagedShard<u32>) -> SalvagedShard<u32> {
        SalvagedShard { group: NEW, range: IdRange::ALL.split(NEW.first()).unwrap().1, ..log }
    }

    /// What node 2 keeps of a log or an annex that ends there.
    fn stored(group: GroupId, term: u64, index: u64) -> StoredGroup {
        let saved = match group.is_annex() {
            true => SavedGroup::Annex(SavedAnnex { owner: replica(2), first: index, term, commit: 0 }),
            false => SavedGroup::Alive(SavedReplica {
                term,
                ..SavedReplica::at(replica(2), Position::default(), Default::default())
            }),
        };
        let (state, terms) = (encode(&saved), vec![Position { term, index }]);
        StoredGroup { group, state, last_index: Some(index), terms, checkpoint: None, dropped_at: None }
    }

    fn elect<const N: usize>(logs: [SalvagedShard<u32>; N], mut votes: Vec<Vote>) -> Election<u32> {
        votes.extend(logs.iter().map(|it| Vote::of_log(it.replica.unwrap(), it.range, it.last.0)));
        let candidate = |SalvagedShard { range, last: (last, hash), memberships, machine, .. }| Candidate {
            first: range.first,
            last,
            hash,
            memberships,
            content: machine,
        };
        Election::among(logs.map(candidate).into(), &votes)
    }

    fn winners<const N: usize>(logs: [SalvagedShard<u32>; N]) -> Vec<u32> {
        elect(logs, Vec::new()).won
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
        let mut twin = log(2, 2, 9);
        twin.last.1 = LogHash::default().followed_by(&[&[1]]);
        assert!(winners([log(1, 2, 9), twin]).is_empty());
    }

    #[test]
    fn a_disk_that_has_logged_a_split_but_not_applied_it_votes_for_the_new_shard() {
        let vote = |groups: &[GroupId], of_source| {
            let groups = Vec::from_iter(groups.iter().map(|&it| stored(it, 2, 8)));
            let mut voter = Voter::new(NodeId(2), &groups).unwrap();
            voter.of_shard(&SalvagedShard { replica: of_source, ..log(2, 2, 8) });
            voter
                .of_shard(&SalvagedShard { replica: None, ..of_new_shard(log(2, 2, 8)) })
                .map(|it| it.replica)
        };
        assert_eq!(vote(&[SOURCE], Some(replica(2))), Some(replica(2)));
        assert_eq!(vote(&[SOURCE, NEW], Some(replica(2))), None, "it has lost its entries of the new shard");
        assert_eq!(vote(&[SOURCE], None), None, "the split may be another history's");
    }

    #[test]
    fn a_replica_that_has_not_split_votes_for_the_new_shard() {
        assert_eq!(winners([of_new_shard(log(1, 3, 12)), log(2, 2, 8)]), [1]);
    }

    #[test]
    fn an_annex_keeps_the_votes_of_its_shard_and_of_an_unsplit_source_from_shorter_logs() {
        for annexed in [SOURCE, NEW] {
            let groups = [
                stored(SOURCE, 2, 3),
                stored(annexed.annex(), 3, 9),
                stored(GroupId::DIRECTORY.annex(), 9, 9),
            ];
            let mut voter = Voter::new(NodeId(2), &groups).unwrap();
            let votes = [Vec::from_iter(voter.of_shard(&log(2, 2, 3))), voter.of_stateless()].concat();
            let of_annexed = |log| if annexed == NEW { of_new_shard(log) } else { log };
            let short = elect([of_annexed(log(1, 2, 12))], votes.clone());
            assert_eq!((short.won, short.unreached.contains(&annexed.first())), (vec![], true));
            let borrowed = elect([of_annexed(log(1, 3, 9))], votes);
            assert_eq!((borrowed.won, borrowed.unreached.contains(&annexed.first())), (vec![1], false));
        }
    }

    #[test]
    fn a_replica_that_waits_for_its_first_snapshot_votes_only_for_an_entry_of_its_last_term() {
        let waiting = StoredGroup { last_index: None, terms: Vec::new(), ..stored(NEW, 4, 0) };
        let votes = Voter::new(NodeId(2), &[waiting]).unwrap().of_stateless();
        assert!(elect([of_new_shard(log(1, 3, 12))], votes.clone()).won.is_empty());
        assert_eq!(elect([of_new_shard(log(1, 4, 10))], votes).won, [1]);
    }

    #[test]
    fn a_replica_that_has_lost_its_log_votes_only_for_an_entry_of_its_last_term() {
        let saved =
            SavedReplica { term: 4, ..SavedReplica::at(replica(2), log(2, 3, 5).last.0, Default::default()) };
        let state = encode(&SavedGroup::Alive(saved.after_loss()));
        let lost = StoredGroup { state, last_index: None, terms: Vec::new(), ..stored(SOURCE, 0, 0) };
        let mut voter = Voter::new(NodeId(2), &[lost, stored(SOURCE.annex(), 3, 9)]).unwrap();
        let votes = [Vec::from_iter(voter.of_shard(&log(2, 1, 1))), voter.of_stateless()].concat();
        assert!(elect([log(1, 3, 12)], votes.clone()).won.is_empty());
        assert_eq!(elect([log(1, 4, 10)], votes).won, [1]);
    }
}
