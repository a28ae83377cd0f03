//! What has truly become of each Raft group, pieced together by watching every disk and every replica.
//!
//! It checks that nothing is applied before a majority has synced it, that a term has one leader, and that
//! replicas agree. It also knows which disks have forgotten something, so that the faults can stay within
//! what is promised.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_lane::{Lane, Phase, ShardAudit};
use tollgate_multiraft::{ReplicaStatus, disk::Position};
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, ReplicaId, Route};

use crate::disk::SimDisk;

/// Replicas are compared at every index that this divides. An audit is too slow to do at each.
const AUDIT_EVERY: u64 = 16;

#[derive(Default)]
pub struct RaftChecker {
    pub groups: BTreeMap<GroupId, GroupRecord>,
    /// Nodes with two processes awake, neither of which holds all that the node has promised.
    pub twinned: BTreeSet<NodeId>,
    /// Who has ever synced each entry, by its group, index and term.
    synced: BTreeMap<(GroupId, u64, u64), BTreeSet<NodeId>>,
}

/// A group as of the last entry that anybody has applied.
pub struct GroupRecord {
    pub applied: u64,
    pub range: IdRange,
    pub membership: Membership,
    /// The entry after a change may have been committed by the members from before it.
    pub earlier_membership: Membership,
    /// Members whose disks are old or gone. Once one has rejoined, this holds the index that it must reach.
    pub forgetful: BTreeMap<ReplicaId, Option<u64>>,
    /// Of each term.
    leaders: BTreeMap<u64, NodeId>,
    audits: BTreeMap<u64, (ShardAudit, BTreeSet<NodeId>)>,
}

impl RaftChecker {
    pub fn synced(&mut self, node: NodeId, group: GroupId, Position { term, index }: Position) {
        self.synced.entry((group, index, term)).or_default().insert(node);
    }

    /// Looks at a lane that has just been polled.
    pub fn watch(&mut self, node: NodeId, lane: &Lane<SimDisk>) {
        for ReplicaStatus { group: id, route, phase, applied, .. } in lane.statuses() {
            let Some(route) = route else { continue };
            if self.groups.get(&id).is_none_or(|group| applied > group.applied) {
                self.advance(&route, applied);
            }
            let group = self.groups.get_mut(&id).expect("it was just added");
            if applied == group.applied {
                assert_eq!(
                    (route.range, &route.membership),
                    (group.range, &group.membership),
                    "{id} on {node}"
                );
            }
            if route.leader == Some(node) {
                let first = *group.leaders.entry(route.term).or_insert(node);
                assert!(first == node, "{first} and {node} both led {id} in term {}", route.term);
            }
            if applied.is_multiple_of(AUDIT_EVERY) && id != GroupId::DIRECTORY {
                group.compare(node, applied, || lane.inspection(id).expect("it has a state").audit);
            }
            let takes_part = matches!(phase, Phase::Following | Phase::Leading);
            if !group.forgetful.is_empty() && takes_part && !self.twinned.contains(&node) {
                group.note_progress(route.membership.on(node).expect("it is a member").id, applied);
            }
        }
    }

    fn advance(&mut self, route: &Route, applied: u64) {
        let Route { group: id, range, membership, .. } = route.clone();
        let Some(group) = self.groups.get_mut(&id) else {
            // Whoever has forgotten the parent may have forgotten the child.
            let parent =
                self.groups.range(..id).next_back().filter(|_| applied > 1).map(|(_, parent)| parent);
            let forgetful = parent.map(|parent| parent.forgetful.clone()).unwrap_or_default();
            let (earlier_membership, (leaders, audits)) = (membership.clone(), Default::default());
            self.groups.insert(
                id,
                GroupRecord { applied, range, membership, earlier_membership, forgetful, leaders, audits },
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
            group.forgetful.retain(|&replica, _| !membership.has_removed(replica));
            group.earlier_membership = std::mem::replace(&mut group.membership, membership);
        }
    }

    /// Notes that the node's disk is about to be rolled back or lost, unless some group would then be left
    /// without a majority that remembers.
    pub fn try_to_forget(&mut self, node: NodeId) -> bool {
        let bears_it = |group: &GroupRecord| {
            let members = &group.membership;
            let margin =
                |id: ReplicaId| if id.node == node || group.forgetful.contains_key(&id) { -1 } else { 1 };
            // The learner's promotion may be on its way already, so the voters after the move must bear it too.
            members.on(node).is_none()
                || members.old_voters().map(margin).sum::<i32>() > 0
                    && members.new_voters().map(margin).sum::<i32>() > 0
        };
        let bearable = self.groups.values().all(bears_it);
        for group in self.groups.values_mut().filter(|_| bearable) {
            group.forgetful.extend(group.membership.on(node).map(|member| (member.id, None)));
        }
        bearable
    }

    /// The groups that the node is in, and to which its disk still holds all that it promised.
    pub fn groups_remembered_by(&self, node: NodeId) -> Vec<GroupId> {
        let remembers =
            |it: &GroupRecord| it.membership.on(node).is_some_and(|me| !it.forgetful.contains_key(&me.id));
        self.groups.iter().filter(|(_, group)| remembers(group)).map(|(&id, _)| id).collect()
    }

    /// Whether every group that the node is in counts it as forgetful.
    pub fn may_have_forgotten_all(&self, node: NodeId) -> bool {
        self.groups
            .values()
            .all(|group| group.membership.on(node).is_none_or(|it| group.forgetful.contains_key(&it.id)))
    }

    /// Whether the node's disk holds all that it ever promised to the groups that it is in.
    pub fn is_current(&self, node: NodeId) -> bool {
        self.groups.values().flat_map(|group| group.forgetful.keys()).all(|replica| replica.node != node)
    }
}

impl GroupRecord {
    fn compare(&mut self, node: NodeId, applied: u64, audit: impl FnOnce() -> ShardAudit) {
        if self.audits.get(&applied).is_some_and(|(_, nodes)| nodes.contains(&node)) {
            return;
        }
        let audit = audit();
        let (first, nodes) = self.audits.entry(applied).or_insert((audit, BTreeSet::new()));
        assert_eq!(audit, *first, "{node} disagrees with {nodes:?} at index {applied}");
        nodes.insert(node);
    }

    fn note_progress(&mut self, replica: ReplicaId, applied: u64) {
        if self.forgetful.get_mut(&replica).is_some_and(|goal| applied >= *goal.get_or_insert(self.applied)) {
            self.forgetful.remove(&replica);
        }
    }
}
