//! Choosing among the ends of salvaged logs, when the witnesses are lost.
//!
//! A disk learns of a commit only after the ack, so its log may end in acked entries, or in entries that another leader has
//! replaced. Raft's rule for elections tells them apart: a log has every committed entry if a majority of the voters have stored
//! nothing further. Its replica could have been elected and have committed all the rest, so no answer contradicts any of it.
//!
//! Each disk casts one [`Vote`], for all shards. An emptied disk joins as a new node, and damage takes the records of all replicas
//! or of none. So a replica of which its node's disk has no record has never stored anything.
//!
//! | the disk has | so the replica supports |
//! | --- | --- |
//! | No record of it, or one without entries | Any log. |
//! | A log, an [annex](crate::annex) or both | A log that ends no earlier. |
//! | A record of entries that were damaged | A log with an entry of that term, which has all that earlier terms committed. It may lack that term's last acks. |
//! | A tombstone | None. But the members that removed it are proved to be committed, and need no earlier ones. |
//! | Another history, of the shard or of its source | None. |
//!
//! A log that has borrowed from annexes is the start of some leader's log, and is a candidate like any other.
//!
//! That holds for disks as their nodes left them. A backup has forgotten entries, and only witnesses could show that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{GroupId, IdRange, LogHash, Membership, NodeId, Position, ReplicaId};

use super::salvage::SalvagedShard;
use crate::disk::{Corrupt, StoredGroup};
use crate::saved::SavedGroup;

/// What a node's disk has stored of each shard that begins in `range`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    node: NodeId,
    range: IdRange,
    /// By the shard's first prefix.
    traces: BTreeMap<u32, (ReplicaId, Trace)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Trace {
    /// It has acknowledged nothing beyond `end`, but for damaged entries of terms up to `lost_term`, which is zero if there are none.
    Entries {
        end: Position,
        lost_term: u64,
    },
    /// The entry at this position made a membership without it, and is committed.
    Removed(Position),
    Forked,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Support {
    None,
    /// No answer that the replica has helped to give contradicts the log.
    Consistent,
    /// The log also has every entry that the replica has helped to commit.
    Complete,
}

impl Vote {
    pub fn of_disk(node: NodeId, stored: &[StoredGroup]) -> Result<Self, Corrupt> {
        let (mut traces, mut annexes) = (BTreeMap::new(), Vec::new());
        for stored in stored.iter().filter(|it| it.group.without_annex() != GroupId::DIRECTORY) {
            let saved = borsh::from_slice(&stored.state);
            let saved = saved.map_err(|_| Corrupt(format!("the state of {}", stored.group)))?;
            let logged = stored.last_index.zip(stored.terms.last());
            let logged = logged.map(|(index, first)| Position { term: first.term, index });
            let checkpointed = stored.checkpoint.as_ref().map(|it| it.position);
            let (first, end) = (
                stored.group.without_annex().first(),
                logged.max(checkpointed).max(stored.dropped_at).unwrap_or_default(),
            );
            let trace = match saved {
                SavedGroup::Annex(saved) => {
                    annexes.push((first, saved.owner, end, if logged.is_none() { saved.term } else { 0 }));
                    continue;
                }
                SavedGroup::Alive(saved) if saved.has_met_fork => (saved.id, Trace::Forked),
                SavedGroup::Alive(saved) => {
                    let has_lost =
                        stored.dropped_at.is_some() || (saved.has_lost_state && checkpointed.is_none());
                    let lost_term = if has_lost { saved.term } else { 0 };
                    (saved.id, Trace::Entries { end: end.max(saved.base), lost_term })
                }
                SavedGroup::Removed(it) => (it.id, Trace::Removed(it.recovery_state.membership.made_by)),
            };
            traces.insert(first, trace);
        }
        for (first, owner, annex_end, annex_lost_term) in annexes {
            let empty = (owner, Trace::Entries { end: Position::default(), lost_term: 0 });
            // A start would delete the annex of an earlier replica.
            if let (id, Trace::Entries { end, lost_term }) = traces.entry(first).or_insert(empty)
                && *id == owner
            {
                (*end, *lost_term) = (annex_end.max(*end), annex_lost_term.max(*lost_term));
            }
        }
        Ok(Self { node, range: IdRange::ALL, traces })
    }

    /// The vote of one replica, with the furthest entry that it has of each shard in `range`, by the shard's first prefix.
    pub fn of_replica(replica: ReplicaId, range: IdRange, ends: BTreeMap<u32, Position>) -> Self {
        let trace = |(first, end)| (first, (replica, Trace::Entries { end, lost_term: 0 }));
        Self { node: replica.node, range, traces: ends.into_iter().map(trace).collect() }
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The replica as which a log of this disk stands, unless it may be of another history. A split that the node never applied
    /// makes a replica with no entry.
    pub fn candidate_for<M>(&self, shard: &SalvagedShard<M>) -> Option<ReplicaId> {
        let member = || shard.memberships[0].on(self.node).map(|it| it.id);
        shard.replica.or_else(member).filter(|_| !self.has_forked(shard.range.first))
    }

    /// Of a shard that has no trace, the source's counts.
    fn has_forked(&self, first: u32) -> bool {
        matches!(self.traces.range(..=first).next_back(), Some((_, (_, Trace::Forked))))
    }

    fn support<T>(&self, voter: ReplicaId, &Candidate { range, last, .. }: &Candidate<T>) -> Support {
        if voter.node != self.node || !self.range.contains_prefix(range.first) || self.has_forked(range.first)
        {
            return Support::None;
        }
        // A replica's record takes the place of an earlier one's.
        match self.traces.get(&range.first).filter(|(id, _)| id.serial >= voter.serial) {
            None => Support::Complete,
            Some(&(id, Trace::Entries { end, lost_term }))
                if id == voter && end <= last && lost_term <= last.term =>
            {
                if lost_term < last.term {
                    Support::Complete
                } else {
                    Support::Consistent
                }
            }
            Some(_) => Support::None,
        }
    }

    fn proves_committed(&self, first: u32, membership: &Membership) -> bool {
        self.traces.get(&first).is_some_and(|&(id, trace)| {
            trace == Trace::Removed(membership.made_by) && membership.has_removed(id)
        })
    }
}

/// A whole log of a shard.
pub struct Candidate<T> {
    /// The shard's range at the last entry.
    pub range: IdRange,
    pub last: Position,
    pub hash: LogHash,
    /// Each one from the last entry that is known to be committed on.
    pub memberships: Vec<Membership>,
    pub content: T,
}

impl<T> Candidate<T> {
    /// Whether a majority of each membership that may have been in force supports it at least so far.
    fn has_majority(&self, votes: &[Vote], least: Support) -> bool {
        let is_committed = |members| votes.iter().any(|it| it.proves_committed(self.range.first, members));
        let supports = |voter| votes.iter().any(|it| it.support(voter, self) >= least);
        self.memberships[self.memberships.iter().rposition(is_committed).unwrap_or(0)..]
            .iter()
            .all(|members| members.has_quorum(|node| members.on(node).is_some_and(|it| supports(it.id))))
    }
}

pub struct Election<T> {
    /// The content of each shard's winner, and of its equals.
    pub won: Vec<T>,
    /// That of each furthest log that has too few voters.
    pub undecided: Vec<T>,
    /// The ranges of the winners that are proved to have every committed entry, in order.
    pub complete: Vec<IdRange>,
}

impl<T> Election<T> {
    pub fn among(candidates: Vec<Candidate<T>>, votes: &[Vote]) -> Self {
        let mut shards = BTreeMap::<u32, Vec<Candidate<T>>>::new();
        candidates.into_iter().for_each(|it| shards.entry(it.range.first).or_default().push(it));
        let mut election = Self { won: Vec::new(), undecided: Vec::new(), complete: Vec::new() };
        for mut logs in shards.into_values() {
            let last = logs.iter().map(|it| it.last).max().expect("a shard has a candidate");
            logs.retain(|it| it.last == last);
            let are_equal = logs.iter().all(|it| it.hash == logs[0].hash);
            // Equal logs may differ in how much they know to be committed.
            let wins = |least| are_equal && logs.iter().any(|it| it.has_majority(votes, least));
            election.complete.extend(wins(Support::Complete).then_some(logs[0].range));
            let outcome = if wins(Support::Consistent) { &mut election.won } else { &mut election.undecided };
            outcome.extend(logs.into_iter().map(|it| it.content));
        }
        election
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;
    use crate::message::RecoveryState;
    use crate::saved::{SavedAnnex, SavedReplica, Tombstone};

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

    fn saved(term: u64) -> SavedReplica {
        SavedReplica { term, ..SavedReplica::at(replica(2), Position::default(), Default::default()) }
    }

    /// What node 2 keeps of a log or an annex that ends there.
    fn stored(group: GroupId, term: u64, index: u64) -> StoredGroup {
        let saved = match group.is_annex() {
            true => SavedGroup::Annex(SavedAnnex { owner: replica(2), first: index, term, commit: 0 }),
            false => SavedGroup::Alive(saved(term)),
        };
        let (state, terms) = (encode(&saved), vec![Position { term, index }]);
        StoredGroup { group, state, last_index: Some(index), terms, checkpoint: None, dropped_at: None }
    }

    fn without_entries(stored: StoredGroup) -> StoredGroup {
        StoredGroup { last_index: None, terms: Vec::new(), ..stored }
    }

    fn record(group: GroupId, saved: SavedGroup) -> StoredGroup {
        StoredGroup { state: encode(&saved), ..without_entries(stored(group, 0, 0)) }
    }

    fn elect<const N: usize>(logs: [SalvagedShard<u32>; N], mut votes: Vec<Vote>) -> Election<u32> {
        let vote = |it: &SalvagedShard<u32>| {
            Vote::of_replica(it.replica.unwrap(), it.range, [(it.range.first, it.last.0)].into())
        };
        votes.extend(logs.iter().map(vote));
        let candidate = |SalvagedShard { range, last: (last, hash), memberships, machine, .. }| Candidate {
            range,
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

    /// How the log fares beside this disk of node 2.
    fn outcome(log: SalvagedShard<u32>, disk: &[StoredGroup]) -> &'static str {
        let Election { won, complete, .. } = elect([log], vec![Vote::of_disk(NodeId(2), disk).unwrap()]);
        [["loses", "wins"][won.len()], "has all"][complete.len()]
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
    fn a_disk_that_has_no_entry_of_a_shard_votes_for_it_whatever_terms_it_has_heard_of() {
        let new = || of_new_shard(log(1, 3, 12));
        assert_eq!(winners([new(), log(2, 2, 8)]), [1]);
        assert_eq!(outcome(new(), &[stored(SOURCE, 5, 80)]), "has all");
        assert_eq!(outcome(new(), &[stored(SOURCE, 5, 80), without_entries(stored(NEW, 4, 0))]), "has all");
    }

    #[test]
    fn a_disk_of_another_history_neither_votes_nor_stands_for_a_new_shard() {
        let forked = [record(SOURCE, SavedGroup::Alive(SavedReplica { has_met_fork: true, ..saved(2) }))];
        assert_eq!(outcome(log(1, 3, 12), &forked), "loses");
        assert_eq!(outcome(of_new_shard(log(1, 3, 12)), &forked), "loses");
        let unapplied = SalvagedShard { replica: None, ..of_new_shard(log(2, 2, 8)) };
        let stands = |disk: &[_]| Vote::of_disk(NodeId(2), disk).unwrap().candidate_for(&unapplied);
        assert_eq!((stands(&[stored(SOURCE, 2, 8)]), stands(&forked)), (Some(replica(2)), None));
    }

    #[test]
    fn an_annex_keeps_the_votes_of_its_shard_and_of_an_unsplit_source_from_shorter_logs() {
        for annexed in [SOURCE, NEW] {
            let disk = [
                stored(SOURCE, 2, 3),
                stored(annexed.annex(), 3, 9),
                stored(GroupId::DIRECTORY.annex(), 9, 9),
            ];
            let of_annexed = |log| if annexed == NEW { of_new_shard(log) } else { log };
            assert_eq!(outcome(of_annexed(log(1, 2, 12)), &disk), "loses");
            assert_eq!(outcome(of_annexed(log(1, 3, 9)), &disk), "has all");
        }
    }

    #[test]
    fn a_replica_that_has_lost_entries_needs_one_of_their_term_and_vouches_only_for_a_later_term() {
        let restarted = SavedReplica { base: Position { term: 3, index: 5 }, ..saved(4) }.after_loss();
        let dropped_at = Some(Position { term: 4, index: 10 });
        for disk in [
            [record(SOURCE, SavedGroup::Alive(restarted)), stored(SOURCE.annex(), 3, 9)],
            [StoredGroup { dropped_at, ..without_entries(stored(SOURCE, 4, 0)) }, stored(NEW, 9, 9)],
            [stored(SOURCE, 2, 3), without_entries(stored(SOURCE.annex(), 4, 9))],
        ] {
            assert_eq!([3, 4, 5].map(|term| outcome(log(1, term, 10), &disk)), ["loses", "wins", "has all"]);
        }
    }

    #[test]
    fn a_removed_replica_casts_no_vote_but_proves_the_membership_that_removed_it() {
        let made_by = Position { term: 2, index: 7 };
        let alone = Membership { version: 2, made_by, ..Membership::founding([NodeId(1)]) };
        let recovery_state = RecoveryState { membership: alone.clone(), ..RecoveryState::default() };
        let removed = [record(SOURCE, SavedGroup::Removed(Tombstone { id: replica(2), recovery_state }))];
        let with = |membership| {
            let mut log = log(1, 3, 9);
            log.memberships.push(membership);
            log
        };
        assert_eq!(outcome(log(1, 3, 9), &removed), "loses");
        assert_eq!(outcome(with(alone.clone()), &removed), "has all");
        assert_eq!(
            outcome(with(Membership { made_by: Position { term: 3, index: 7 }, ..alone }), &removed),
            "loses"
        );
        let successor = SavedReplica { id: ReplicaId { serial: 4, ..replica(2) }, ..saved(3) };
        assert_eq!(outcome(log(1, 3, 9), &[record(SOURCE, SavedGroup::Alive(successor))]), "loses");
    }
}
