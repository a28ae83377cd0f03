//! Voters that are dropped before they have a successor, and the runs that this may not excuse.
//!
//! The planner drops only a node that has been removed, whose disk can never come back. The simulated operator drops
//! any voter at any time, to test that doing so gives no wrong answer. No real operator can give that order, so a copy
//! that it gives up counts as lost. One that the planner gives up does not.

use tollgate_topology::{ChangeKind, GroupId, Membership, NodeId};

use crate::world::World;

/// An order of the operator to drop a voter. It is void once the membership has another version.
#[derive(PartialEq, Eq)]
pub struct OrderedDrop {
    group: GroupId,
    version: u32,
    voter: NodeId,
}

impl World {
    pub fn order_drop(&mut self, group: GroupId, voter: NodeId) {
        let version = self.raft_checker.groups[&group].membership.version;
        self.ordered_drops.push(OrderedDrop { group, version, voter });
        self.order(group, ChangeKind::Drop(voter));
    }

    /// Whether the disks that exist and have forgotten nothing would be a majority, had the planner dropped no voter
    /// without a successor.
    pub fn had_a_majority_of_true_disks(&self, id: GroupId, members: &Membership) -> bool {
        let group = &self.raft_checker.groups[&id];
        let is_whole = |it: &&Membership| it.old_voters().count() >= self.mix.replication.into();
        let mut earlier = group.memberships().rev().filter(|it| it.version <= members.version);
        let Some(whole) = earlier.find(is_whole) else { return false };
        let is_given_up = |voter| {
            let order = OrderedDrop { group: id, version: whole.version, voter };
            members.on(voter).is_none() && self.ordered_drops.contains(&order)
        };
        let remembers = |node| whole.on(node).is_some_and(|it| !group.has_forgotten(it.id));
        whole.has_quorum(|node| self.server_of(node).is_some() && remembers(node) && !is_given_up(node))
    }
}
