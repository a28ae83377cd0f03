//! Tracks the true state of each Raft group, by observing every disk and every replica.
//!
//! It checks that nothing is applied before a majority has synced it, that a term has one leader, and that
//! replicas agree. It also knows which disks have forgotten something, so that the faults can stay within
//! what is promised.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use tollgate_lane::{Lane, Phase, ShardAudit};
use tollgate_multiraft::{ReplicaStatus, disk::Position};
use tollgate_probe::reached;
use tollgate_topology::{GroupId, IdRange, Incarnation, Membership, NodeId, ReplicaId, Route};

use crate::disk::{Drive, SimDisk};
use crate::mix::{Forgetful, Mix};

/// Replicas are compared at every index that this divides. An audit is too slow to do at each.
const AUDIT_EVERY: u64 = 16;

#[derive(Default)]
pub struct RaftChecker {
    pub is_witnessed: bool,
    forgetful: Forgetful,
    /// The groups that have ever been without a majority of disks that remember, and their new shards.
    overstepped: BTreeSet<GroupId>,
    pub groups: BTreeMap<GroupId, GroupRecord>,
    /// Nodes with two running processes, neither of which holds everything that the node has acknowledged.
    pub twinned: BTreeSet<NodeId>,
    /// The nodes that have ever synced each entry, keyed by its group, index and term.
    synced: BTreeMap<(GroupId, u64, u64), BTreeSet<NodeId>>,
    /// The term of each entry at which a group's applied index has stood, as the first replica to get there saw it.
    applied_terms: BTreeMap<(GroupId, u64), u64>,
    /// The latest start of each node.
    starts: BTreeMap<NodeId, ObservedStart>,
}

struct ObservedStart {
    incarnation: Incarnation,
    /// The groups in which this start has logged `this replica is current`.
    announced: BTreeSet<GroupId>,
    /// The entries, by group, index and term, that this start may lack because the operator vouched for its disk.
    waived: BTreeSet<(GroupId, u64, u64)>,
    /// The entries that this start may lack because nobody could tell it of them. See [`RaftChecker::note_hidden`].
    hidden: BTreeSet<(GroupId, u64, u64)>,
}

/// A group as of the last entry that anybody has applied.
pub struct GroupRecord {
    pub applied: u64,
    pub range: IdRange,
    pub membership: Membership,
    /// The entry after a change may have been committed by the members from before it.
    pub earlier_membership: Membership,
    /// Every membership that has been replaced, with an index by which that had happened.
    replaced: Vec<(u64, Membership)>,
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
        Self { is_witnessed: mix.witnesses > 0, forgetful: mix.forgetful, ..Self::default() }
    }

    pub fn has_overstepped(&self, group: GroupId) -> bool {
        self.overstepped.contains(&group)
    }

    /// An entry that is applied has been checked already.
    pub fn was_on_a_majority(&self, id: GroupId, position: Position) -> bool {
        let group = &self.groups[&id];
        position.index <= group.applied
            || group.memberships().any(|it| it.has_quorum(|node| self.has_synced(node, id, position)))
    }

    pub fn synced(&mut self, node: NodeId, group: GroupId, Position { term, index }: Position) {
        self.synced.entry((group, index, term)).or_default().insert(node);
    }

    /// Whether the node has ever synced this entry.
    pub fn has_synced(&self, node: NodeId, group: GroupId, Position { term, index }: Position) -> bool {
        self.synced.get(&(group, index, term)).is_some_and(|nodes| nodes.contains(&node))
    }

    /// The highest index that the node has ever synced in the group.
    pub fn last_synced(&self, node: NodeId, id: GroupId) -> u64 {
        let mut entries = self.synced.range((id, 0, 0)..=(id, u64::MAX, 0));
        entries.rfind(|(_, nodes)| nodes.contains(&node)).map_or(0, |(entry, _)| entry.1)
    }

    /// Whether the group has gone on without an entry above `released` that one of the chosen voters had synced as a follower.
    pub fn has_overwritten(
        &self,
        id: GroupId,
        released: Position,
        is_chosen: impl Fn(NodeId, u64) -> bool,
    ) -> bool {
        let group = &self.groups[&id];
        self.synced.range((id, released.index + 1, 0)..=(id, u64::MAX, 0)).any(
            |(&(_, index, term), nodes)| {
                let applied = self.applied_terms.range((id, 0)..=(id, index)).next_back();
                let followers =
                    group.membership.voters().filter(|it| group.leaders.get(&term) != Some(&it.node));
                term >= released.term
                    && applied.is_some_and(|(_, &applied_term)| applied_term > term)
                    && followers.map(|it| it.node).any(|node| nodes.contains(&node) && is_chosen(node, index))
            },
        )
    }

    /// Looks at a lane that has just been polled.
    pub fn watch(&mut self, node: NodeId, lane: &Lane<SimDisk>) {
        for ReplicaStatus { group: id, route, phase, applied, applied_term, .. } in lane.statuses() {
            if matches!(phase, Phase::Rejoining { .. }) {
                self.note_hidden(node, id);
            }
            let Some(route) = route else { continue };
            if self.groups.get(&id).is_none_or(|group| applied > group.applied) {
                self.advance(&route, applied);
                self.applied_terms.insert((id, applied), applied_term);
            }
            let group = self.groups.get_mut(&id).expect("it was just added");
            if applied == group.applied {
                assert_eq!(
                    (route.range, &route.membership),
                    (group.range, &group.membership),
                    "{id} on {node}"
                );
            }
            // With witnesses, a voter that has forgotten may elect a second leader. That one must commit nothing.
            if route.leader == Some(node) && (!self.is_witnessed || phase == Phase::Leading) {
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

    pub fn started(&mut self, node: NodeId, incarnation: Incarnation) {
        let (announced, waived, hidden) = Default::default();
        self.starts.insert(node, ObservedStart { incarnation, announced, waived, hidden });
    }

    /// Notes the entries that a rejoining node once synced, that no majority has synced, and whose other holders all
    /// have twins. The twins may answer in their place, and such an entry can still be committed later, without the
    /// node's help. An entry that reaches a majority while the node is still rejoining is not excused.
    fn note_hidden(&mut self, node: NodeId, id: GroupId) {
        let (Some(start), Some(group)) = (self.starts.get_mut(&node), self.groups.get(&id)) else { return };
        for (entry, nodes) in self.synced.range((id, group.applied + 1, 0)..=(id, u64::MAX, 0)) {
            let has_twin_or_is_node = |it: &NodeId| *it == node || self.twinned.contains(it);
            if group.membership.has_quorum(|it| nodes.contains(&it)) {
                start.hidden.remove(entry);
            } else if nodes.len() > 1 && nodes.contains(&node) && nodes.iter().all(has_twin_or_is_node) {
                start.hidden.insert(*entry);
            }
        }
        start.hidden.retain(|entry| entry.0 != id || entry.1 > group.applied);
    }

    /// Notes a vouch for a group that does not count the disk as stale. The disk may still lack entries that the group
    /// never needed from it: its replica has been removed, or it rejoined before they were committed. The node cannot
    /// know of those, since a vouch tells it not to ask.
    pub fn vouched(&mut self, node: NodeId, group: GroupId, drive: &Drive) {
        let Some(start) = self.starts.get_mut(&node) else { return };
        let beyond = self.synced.range((group, drive.durable_index(group) + 1, 0)..=(group, u64::MAX, 0));
        start.waived.extend(beyond.filter(|(_, nodes)| nodes.contains(&node)).map(|(&entry, _)| entry));
    }

    /// Checks the line `this replica is current` at the moment that it is logged: the disk must hold every committed
    /// entry that the node has ever synced, on any disk. A process cannot know what a twin is doing, so only a node's
    /// latest start is held to that, and only while it runs alone. A waived or hidden entry is excused only if the
    /// other nodes that synced it are a majority by themselves.
    pub fn check_current(
        &mut self,
        node: NodeId,
        start: Incarnation,
        lane: &Lane<SimDisk>,
        drive: &RefCell<Drive>,
    ) {
        let latest =
            self.starts.get_mut(&node).filter(|latest| latest.incarnation == start && !self.is_witnessed);
        let Some(ObservedStart { announced, waived, hidden, .. }) = latest else {
            return;
        };
        let current = Vec::from_iter(lane.statuses().filter(|status| status.is_current));
        for ReplicaStatus { group: id, route, .. } in current {
            if !announced.insert(id) || route.is_none() || self.twinned.contains(&node) {
                continue;
            }
            let drive = &mut *drive.borrow_mut();
            drive.current_since_restore.iter_mut().for_each(|groups| _ = groups.insert(id));
            let (group, durable) = (&self.groups[&id], drive.durable_index(id));
            if group.stale.keys().any(|replica| replica.node == node) {
                reached("rejoin: an old disk said to be current");
            }
            let beyond = self.synced.range((id, durable + 1, 0)..);
            for (entry @ (_, index, term), nodes) in
                beyond.take_while(|(entry, _)| (entry.0, entry.1) <= (id, group.applied))
            {
                // Even a majority's entry can be overwritten before it commits. Terms never fall along a log, so
                // this one was if the group has applied a later term at or before its index.
                let applied = self.applied_terms.range((id, 0)..=(id, *index)).next_back();
                if applied.is_some_and(|(_, applied_term)| applied_term > term) {
                    reached("rejoin: an entry that a node lacks was overwritten");
                    continue;
                }
                let is_lost = nodes.contains(&node) && group.membership.has_quorum(|it| nodes.contains(&it));
                let is_excused = (waived.contains(entry) || hidden.contains(entry))
                    && group.could_commit(*index, |it| it != node && nodes.contains(&it));
                assert!(
                    !is_lost || is_excused,
                    "{node} says that it is current in {id}, but has lost entry {index}"
                );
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
            group.replaced.push((applied, group.membership.clone()));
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
        for group in self.groups.values_mut().filter(|_| is_tolerated) {
            group.stale.extend(group.membership.on(node).map(|member| (member.id, None)));
            group.removed.iter_mut().for_each(|(replica, is_stale)| *is_stale |= replica.node == node);
        }
        is_tolerated
    }

    /// Returns the node's groups for which its disk still holds everything that it acknowledged.
    pub fn current_groups_of(&self, node: NodeId) -> Vec<GroupId> {
        let remembers =
            |it: &GroupRecord| it.membership.on(node).is_some_and(|me| !it.stale.contains_key(&me.id));
        self.groups.iter().filter(|(_, group)| remembers(group)).map(|(&id, _)| id).collect()
    }

    /// Returns the groups in which an old disk may have brought a removed replica back to the node. `knows` says
    /// whether the node has heard that a replica was removed, after which it neither keeps nor creates it.
    pub fn revivable_groups_of(
        &self,
        node: NodeId,
        knows: impl Fn(GroupId, ReplicaId) -> bool,
    ) -> Vec<GroupId> {
        let is_revivable = |id: &GroupId| {
            self.groups[id]
                .removed
                .iter()
                .any(|(&it, &is_stale)| it.node == node && is_stale && !knows(*id, it))
        };
        self.groups.keys().copied().filter(is_revivable).collect()
    }

    /// Whether every group that the node is in already counts its disk as stale.
    pub fn is_stale_in_all_groups(&self, node: NodeId) -> bool {
        self.groups
            .values()
            .all(|group| group.membership.on(node).is_none_or(|it| group.stale.contains_key(&it.id)))
    }

    /// Whether the node's disk holds everything that it ever acknowledged to the groups that it is in.
    pub fn is_current(&self, node: NodeId) -> bool {
        self.groups.values().flat_map(|group| group.stale.keys()).all(|replica| replica.node != node)
    }
}

impl GroupRecord {
    /// Every membership that the group has had, the oldest first.
    pub fn memberships(&self) -> impl DoubleEndedIterator<Item = &Membership> {
        self.replaced.iter().map(|(_, members)| members).chain([&self.membership])
    }

    /// Whether the disk of a member, or of a former one, has lost some of what it acknowledged.
    pub fn has_forgotten(&self, replica: ReplicaId) -> bool {
        self.stale.contains_key(&replica) || self.removed.get(&replica) == Some(&true)
    }

    /// Whether the holders are a majority of some membership that has been in force since the entry before `index`.
    fn could_commit(&self, index: u64, holds: impl Fn(NodeId) -> bool) -> bool {
        let since = self.replaced.iter().filter(|(until, _)| until + 1 >= index).map(|(_, members)| members);
        since.chain([&self.membership]).any(|members| members.has_quorum(&holds))
    }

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
        if self.stale.get_mut(&replica).is_some_and(|goal| applied >= *goal.get_or_insert(self.applied)) {
            self.stale.remove(&replica);
        }
    }
}
