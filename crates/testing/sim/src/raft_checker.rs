//! Tracks the true state of each Raft group, by observing every disk and every replica.
//!
//! It checks that nothing is applied before a majority has synced it, that a term has one leader, and that
//! replicas agree. It also knows which disks have forgotten something, so that the faults can stay within
//! what is promised.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_lane::{Lane, Phase, ShardAudit};
use tollgate_multiraft::{ReplicaStatus, disk::Position};
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, ReplicaId, Route};

use crate::disk::SimDisk;
use crate::mix::{Forgetful, Mix};

/// Replicas are compared at every index that this divides. An audit is too slow to do at each.
const AUDIT_EVERY: u64 = 16;

#[derive(Default)]
pub struct RaftChecker {
    forgetful: Forgetful,
    /// The groups that have ever been without a majority of disks that remember, and their new shards.
    overstepped: BTreeSet<GroupId>,
    /// Who has lost each entry after syncing it, while nobody had applied it, and has not synced it again.
    lost_unapplied: BTreeMap<(GroupId, u64, u64), BTreeSet<NodeId>>,
    pub groups: BTreeMap<GroupId, GroupRecord>,
    /// Nodes with two running processes, neither of which holds everything that the node has acknowledged.
    pub twinned: BTreeSet<NodeId>,
    /// The nodes that have ever synced each entry, keyed by its group, index and term.
    synced: BTreeMap<(GroupId, u64, u64), BTreeSet<NodeId>>,
}

/// A group as of the last entry that anybody has applied.
pub struct GroupRecord {
    pub applied: u64,
    /// What was applied when the group was first seen. The split that made it is no later.
    pub first_applied: u64,
    pub range: IdRange,
    pub membership: Membership,
    /// The entry after a change may have been committed by the members from before it.
    pub earlier_membership: Membership,
    /// Every membership that has been replaced.
    replaced: Vec<Membership>,
    /// Members whose disks were rolled back or lost. Once one has rejoined, the value is the index that it must apply
    /// to count as current again.
    pub stale: BTreeMap<ReplicaId, Option<u64>>,
    /// Every replica that has been removed, and whether its node's disk may have forgotten some of what it promised.
    removed: BTreeMap<ReplicaId, bool>,
    /// The leader of each term.
    leaders: BTreeMap<u64, NodeId>,
    audits: BTreeMap<u64, (ShardAudit, BTreeSet<NodeId>)>,
}

impl RaftChecker {
    pub fn new(mix: &Mix) -> Self {
        Self { forgetful: mix.forgetful, ..Self::default() }
    }

    pub fn has_overstepped(&self, group: GroupId) -> bool {
        self.overstepped.contains(&group)
    }

    /// A member counts as current again once it has applied all that anybody has, which leaves out an entry that is marked and
    /// nowhere applied. So a majority can lose such an entry in turn, even in a run that lets only a minority forget.
    /// The last holder may even have applied it first, when a late reply of the other arrived.
    pub fn was_lost_in_turn(&self, id: GroupId, position: Position) -> bool {
        let group = &self.groups[&id];
        let is_stale_holder =
            |node| group.stale.keys().any(|it| it.node == node) && self.has_synced(node, id, position);
        let losers = self.lost_unapplied.get(&(id, position.index, position.term));
        losers
            .is_some_and(|it| group.membership.has_quorum(|node| it.contains(&node) || is_stale_holder(node)))
    }

    /// An entry that is applied has been checked already.
    pub fn was_on_a_majority(&self, id: GroupId, position: Position) -> bool {
        let group = &self.groups[&id];
        position.index <= group.applied
            || group.memberships().any(|it| it.has_quorum(|node| self.has_synced(node, id, position)))
    }

    pub fn synced(&mut self, node: NodeId, group: GroupId, Position { term, index }: Position) {
        self.synced.entry((group, index, term)).or_default().insert(node);
        if let Some(losers) = self.lost_unapplied.get_mut(&(group, index, term)) {
            losers.remove(&node);
        }
    }

    /// Whether the node has ever synced this entry.
    fn has_synced(&self, node: NodeId, group: GroupId, Position { term, index }: Position) -> bool {
        self.synced.get(&(group, index, term)).is_some_and(|nodes| nodes.contains(&node))
    }

    /// Looks at a lane that has just been polled.
    pub fn watch(&mut self, node: NodeId, lane: &Lane<SimDisk>, statuses: &[ReplicaStatus]) {
        for &ReplicaStatus { group: id, ref route, ref phase, applied, .. } in statuses {
            let Some(route) = route else { continue };
            if self.groups.get(&id).is_none_or(|group| applied > group.applied) {
                self.advance(route, applied);
            }
            let group = self.groups.get_mut(&id).expect("it was just added");
            if applied == group.applied {
                assert_eq!(
                    (route.range, &route.membership),
                    (group.range, &group.membership),
                    "{id} on {node}"
                );
            }
            // A voter that has forgotten may elect a second leader. That one must commit nothing.
            if *phase == Phase::Leading {
                let first = *group.leaders.entry(route.term).or_insert(node);
                assert!(first == node, "{first} and {node} both led {id} in term {}", route.term);
            }
            if applied.is_multiple_of(AUDIT_EVERY) && id != GroupId::DIRECTORY {
                group.compare(node, applied, || lane.inspection(id).expect("it has a state").audit);
            }
            let takes_part = matches!(phase, Phase::Following | Phase::Leading);
            if !group.stale.is_empty() && takes_part && !self.twinned.contains(&node) {
                group.note_progress(route.membership.on(node).expect("it is a member").id, applied);
            }
        }
    }

    fn advance(&mut self, route: &Route, applied: u64) {
        let Route { group: id, range, membership, .. } = route.clone();
        let Some(group) = self.groups.get_mut(&id) else {
            // A member that lost data of the source shard may have lost data of the new shard too.
            let source = self.groups.range(..id).next_back().filter(|_| applied > 1);
            self.overstepped.extend(source.is_some_and(|it| self.overstepped.contains(it.0)).then_some(id));
            let stale = source.map(|(_, source)| source.stale.clone()).unwrap_or_default();
            let (earlier_membership, (removed, leaders, audits)) = (membership.clone(), Default::default());
            self.groups.insert(
                id,
                GroupRecord {
                    applied,
                    first_applied: applied,
                    range,
                    membership,
                    earlier_membership,
                    replaced: Vec::new(),
                    stale,
                    removed,
                    leaders,
                    audits,
                },
            );
            return;
        };
        for index in group.applied + 1..=applied {
            let memberships = [&group.earlier_membership, &group.membership, &membership];
            let mut candidates = self.synced.range((id, index, 0)..(id, index + 1, 0));
            let durable = candidates
                .any(|(_, nodes)| memberships.iter().any(|it| it.has_quorum(|node| nodes.contains(&node))));
            assert!(durable, "entry {index} of {id} was applied before a majority had synced it");
        }
        (group.applied, group.range) = (applied, range);
        if membership != group.membership {
            let removed = group.membership.members.iter().filter(|it| membership.has_removed(it.id));
            group.removed.extend(removed.map(|it| (it.id, group.stale.contains_key(&it.id))));
            group.stale.retain(|&replica, _| !membership.has_removed(replica));
            group.replaced.push(group.membership.clone());
            group.earlier_membership = std::mem::replace(&mut group.membership, membership);
        }
    }

    /// Records that the node's disk is about to be rolled back or lost, and returns true. Returns false instead if that
    /// would leave some group without a majority of current disks, unless the run allows that.
    pub fn try_to_lose_data(&mut self, node: NodeId) -> bool {
        let tolerates_it = |group: &GroupRecord| {
            let members = &group.membership;
            let margin =
                |id: ReplicaId| if id.node == node || group.stale.contains_key(&id) { -1 } else { 1 };
            // The learner's promotion may be in flight already, so the voters after the move must tolerate the loss
            // too.
            members.on(node).is_none()
                || members.old_voters().map(margin).sum::<i32>() > 0
                    && members.new_voters().map(margin).sum::<i32>() > 0
        };
        let mut harmed = self.groups.iter().filter(|it| !tolerates_it(it.1)).map(|it| *it.0);
        let is_tolerated = match self.forgetful {
            Forgetful::Minority => harmed.next().is_none(),
            Forgetful::AnyReplicas => {
                self.overstepped.extend(harmed);
                true
            }
            Forgetful::Witnesses => false,
        };
        for (&id, group) in self.groups.iter_mut().filter(|_| is_tolerated) {
            let unapplied = self.synced.range((id, group.applied + 1, 0)..=(id, u64::MAX, u64::MAX));
            for (&entry, _) in unapplied.filter(|(_, nodes)| nodes.contains(&node)) {
                self.lost_unapplied.entry(entry).or_default().insert(node);
            }
            group.stale.extend(group.membership.on(node).map(|member| (member.id, None)));
            group.removed.iter_mut().for_each(|(replica, is_stale)| *is_stale |= replica.node == node);
        }
        is_tolerated
    }

    /// Whether every group that the node is in already counts its disk as stale.
    pub fn is_stale_in_all_groups(&self, node: NodeId) -> bool {
        self.groups
            .values()
            .all(|group| group.membership.on(node).is_none_or(|it| group.stale.contains_key(&it.id)))
    }
}

impl GroupRecord {
    /// Every membership that the group has had, the oldest first.
    pub fn memberships(&self) -> impl DoubleEndedIterator<Item = &Membership> {
        self.replaced.iter().chain([&self.membership])
    }

    /// Whether the disk of a member, or of a former one, has lost some of what it acknowledged.
    pub fn has_forgotten(&self, replica: ReplicaId) -> bool {
        self.stale.contains_key(&replica) || self.removed.get(&replica) == Some(&true)
    }

    fn compare(&mut self, node: NodeId, applied: u64, audit: impl FnOnce() -> ShardAudit) {
        if self.audits.get(&applied).is_some_and(|(_, nodes)| nodes.contains(&node)) {
            return;
        }
        let audit = audit();
        let (first, nodes) = self.audits.entry(applied).or_insert_with(|| (audit.clone(), BTreeSet::new()));
        assert_eq!(audit, *first, "{node} disagrees with {nodes:?} at index {applied}");
        nodes.insert(node);
    }

    fn note_progress(&mut self, replica: ReplicaId, applied: u64) {
        if self.stale.get_mut(&replica).is_some_and(|goal| applied >= *goal.get_or_insert(self.applied)) {
            self.stale.remove(&replica);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_synced_an_entry_again_has_not_lost_it() {
        let (group, position) = (GroupId::DIRECTORY, Position { term: 1, index: 2 });
        let nodes = [1, 2, 3].map(NodeId);
        let route = Route {
            group,
            range: IdRange::ALL,
            membership: Membership::founding(nodes),
            term: 1,
            leader: None,
        };
        let mut checker = RaftChecker::default();
        checker.advance(&route, 1);
        let mut lose_in_turn = |node, syncs_again| {
            checker.synced(node, group, position);
            assert!(checker.try_to_lose_data(node));
            if syncs_again {
                checker.synced(node, group, position);
            }
            checker.groups.get_mut(&group).unwrap().stale.clear();
            checker.was_lost_in_turn(group, position)
        };
        assert!(!lose_in_turn(nodes[0], true));
        assert!(!lose_in_turn(nodes[1], false));
        assert!(lose_in_turn(nodes[0], false));
    }
}
