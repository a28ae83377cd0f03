//! Checks that an entry is released only once it cannot be forgotten unnoticed, and that nobody hears of it before.
//!
//! The reference ledger takes a payment as soon as it is applied, so a storm never has a group forget a committed entry.
//! These checks show instead that any such loss, at any moment, would have been noticed or have cost no answer.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_lane::Lane;
use tollgate_payment::PaymentId;
use tollgate_topology::{GroupId, IdRange, Marks, NodeId, Position};

use crate::disk::SimDisk;
use crate::raft_checker::RaftChecker;

#[derive(Default)]
pub struct ReleaseChecker {
    shards: BTreeMap<GroupId, ShardRecord>,
    /// The highest index that a round has written to every store.
    marked: BTreeMap<GroupId, u64>,
    /// The latest term in which a round has written to any store.
    marked_terms: BTreeMap<GroupId, u64>,
    /// The last index that a node had synced when it began its present run. Its disk may have forgotten any up to there.
    forgettable: BTreeMap<(NodeId, GroupId), u64>,
    /// The nodes that have had two processes, either of which may lack what the other synced.
    twinned: BTreeSet<NodeId>,
    /// Shards in which a voter has begun a new run since the last round, each with the last index that it had synced.
    unmarked_runs: BTreeMap<GroupId, u64>,
    /// The home of each accepted payment, and an index that was applied before it.
    accepted_after: BTreeMap<PaymentId, (GroupId, u64)>,
    told: BTreeSet<PaymentId>,
}

struct ShardRecord {
    /// The shard that it was split from, and the index of that split.
    source: Option<GroupId>,
    birth: u64,
    range: IdRange,
    applied: u64,
    released: u64,
    released_term: u64,
    /// The most that each node has applied, which it may have done from a snapshot.
    applied_on: BTreeMap<NodeId, u64>,
}

impl ReleaseChecker {
    pub fn written(&mut self, marks: &Marks, is_in_every_store: bool) {
        let raise = |highest: &mut u64, to| *highest = (*highest).max(to);
        for (group, mark) in marks.iter() {
            self.unmarked_runs.remove(&group);
            raise(self.marked_terms.entry(group).or_default(), mark.position.term);
            if is_in_every_store {
                raise(self.marked.entry(group).or_default(), mark.position.index);
            }
        }
    }

    /// A process starts, and cannot prove that it continues an earlier one. If it `has_twin`, that may go on in its place.
    pub fn began_run(&mut self, node: NodeId, has_twin: bool, raft: &RaftChecker) {
        self.forgettable.extend(raft.groups.keys().map(|&id| ((node, id), raft.last_synced(node, id))));
        self.twinned.extend(has_twin.then_some(node));
        for (&id, group) in raft.groups.iter().filter(|_| !has_twin) {
            let memberships = [&group.membership, &group.earlier_membership];
            if memberships.iter().all(|members| members.voters().any(|voter| voter.node == node)) {
                self.unmarked_runs.entry(id).or_insert(raft.last_synced(node, id).max(group.applied));
            }
        }
    }

    /// A process that a script has kept hidden goes on in place of its stand-in.
    pub fn woke_twin(&mut self, node: NodeId) {
        self.unmarked_runs.clear();
        self.twinned.insert(node);
    }

    /// Call it when a replica applies the payment, before [`Self::watch`] sees the same poll.
    pub fn accepted(&mut self, payment: PaymentId) {
        if let Some((&home, shard)) = self.shards.iter().rfind(|(_, it)| it.range.contains(&payment)) {
            self.accepted_after.entry(payment).or_insert((home, shard.applied));
        }
    }

    /// `whom` has just been told that the payment is accepted.
    pub fn check_told(&mut self, payment: PaymentId, whom: &str) {
        self.told.insert(payment);
        let Some((home, before)) = self.accepted_after.get(&payment) else { return };
        assert!(self.shards[home].released > *before, "{whom} heard of {payment} before it was released");
    }

    pub fn was_told(&self, payment: PaymentId) -> bool {
        self.told.contains(&payment)
    }

    /// Looks at a lane that has just been polled, after the Raft checker has.
    pub fn watch(&mut self, node: NodeId, lane: &Lane<SimDisk>, raft: &RaftChecker) {
        for status in lane.statuses().filter(|it| it.group != GroupId::DIRECTORY && it.route.is_some()) {
            let (id, group, released) = (status.group, &raft.groups[&status.group], status.released);
            // A shard's first state is for its source to release.
            let (range, applied) = (group.range, group.applied);
            let source = self.shards.range(..id).next_back().map(|(&it, _)| it).filter(|_| applied > 1);
            let first = ShardRecord {
                source,
                birth: applied,
                range,
                applied,
                released: applied,
                released_term: status.applied_term,
                applied_on: BTreeMap::new(),
            };
            let shard = self.shards.entry(id).or_insert(first);
            (shard.range, shard.applied) = (range, applied);
            let applied_here = shard.applied_on.entry(node).or_default();
            *applied_here = status.applied.max(*applied_here);
            let birth = shard.birth;
            if let Some(source) = shard.source.filter(|_| applied > birth) {
                assert!(self.shards[&source].released >= birth, "{id} began before its split was released");
            }
            let shard = self.shards.get_mut(&id).expect("it was just added");
            if released.index <= shard.released {
                continue;
            }
            let before = Position { term: shard.released_term, index: shard.released };
            let remembers = |node, index| {
                !self.twinned.contains(&node) && self.forgettable.get(&(node, id)) < Some(&index)
            };
            let may_inherit = released.term == before.term || !raft.has_overwritten(id, before, remembers);
            (shard.released, shard.released_term) = (released.index, released.term);
            let is_marked = self.marked.get(&id) >= Some(&released.index);
            let has_it = |node| {
                raft.has_synced(node, id, released) || shard.applied_on.get(&node) >= Some(&released.index)
            };
            let is_everywhere = [&group.membership, &group.earlier_membership]
                .iter()
                .any(|members| members.voters().all(|voter| has_it(voter.node)));
            assert!(
                is_marked || is_everywhere,
                "{id} has released {released:?}, which a majority could forget"
            );
            assert!(
                is_marked || self.unmarked_runs.get(&id).is_none_or(|&synced| released.index <= synced),
                "{id} has released {released:?} with no round since a voter began a new run"
            );
            assert!(
                may_inherit || self.marked_terms.get(&id) >= Some(&released.term),
                "{id} has released {released:?} with no round in that term"
            );
        }
    }
}
