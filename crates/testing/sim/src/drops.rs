//! Voters that are dropped before they have a successor, and the runs that this may not excuse.
//!
//! The planner drops only a node that has been removed, whose disk can never come back. The simulated operator drops
//! any voter, to test that doing so gives no wrong answer. That gives a sound copy up, so it counts as the loss of one,
//! and like every other loss it must stay within what the group can bear.

use std::time::Duration;

use tollgate_topology::{ChangeKind, GroupId, Membership, NodeId};

use crate::event_queue::Time;
use crate::world::World;

/// A leader that has not acted on an order in this time has discarded it, even if its clock is slow.
const ORDER_LASTS: Duration = Duration::from_secs(2);
const PROPOSED: &str = "move: a voter dropped";

/// An order of the operator to drop a voter whose disk exists.
pub struct OrderedDrop {
    group: GroupId,
    version: u32,
    voter: NodeId,
    at: Time,
    /// How many drops leaders had proposed by then.
    proposed: u64,
}

impl World {
    pub fn order_drop(&mut self, group: GroupId, voter: NodeId) {
        if self.server_of(voter).is_some() {
            let version = self.raft_checker.groups[&group].membership.version;
            let (at, proposed) = (self.event_queue.now(), self.drops_proposed());
            let drop = OrderedDrop { group, version, voter, at, proposed };
            if !self.is_bearable(&drop, None, false) {
                return;
            }
            self.ordered_drops.push(drop);
        }
        self.order(group, ChangeKind::Drop(voter));
    }

    /// Like [`crate::raft_checker::RaftChecker::try_to_lose_data`], but it also counts the drops that may yet take
    /// effect. `is_destroyed` says whether the whole disk is to be lost.
    pub fn try_to_lose_data(&mut self, node: NodeId, is_destroyed: bool) -> bool {
        let mut pending = self.ordered_drops.iter().filter(|drop| self.may_take_effect(drop));
        pending.all(|drop| self.is_bearable(drop, Some(node), is_destroyed))
            && self.raft_checker.try_to_lose_data(node)
    }

    /// Whether the disks that exist and have forgotten nothing would be a majority, had no voter been dropped without a successor.
    pub fn had_a_majority_of_true_disks(&self, id: GroupId, members: &Membership) -> bool {
        let group = &self.raft_checker.groups[&id];
        let is_whole = |it: &&Membership| it.old_voters().count() >= self.mix.replication.into();
        let whole = group.memberships().rev().filter(|it| it.version <= members.version).find(is_whole);
        whole.is_some_and(|whole| {
            whole.has_quorum(|node| {
                self.server_of(node).is_some() && whole.on(node).is_some_and(|it| !group.has_forgotten(it.id))
            })
        })
    }

    fn may_take_effect(&self, drop: &OrderedDrop) -> bool {
        let may_be_waiting = self.event_queue.now() < drop.at + ORDER_LASTS
            || self.servers.iter().any(|server| server.process.is_some() && !server.is_awake());
        self.raft_checker.groups[&drop.group].membership.version == drop.version
            && (may_be_waiting || self.drops_proposed() > drop.proposed)
    }

    /// Whether the voters that remain could still get a majority back, if the `victim` lost data too.
    fn is_bearable(&self, drop: &OrderedDrop, victim: Option<NodeId>, is_destroyed: bool) -> bool {
        let group = &self.raft_checker.groups[&drop.group];
        let staying = Vec::from_iter(group.membership.voters().filter(|it| it.node != drop.voter));
        let exists = |node| self.server_of(node).is_some() && !(is_destroyed && Some(node) == victim);
        let sound = staying.iter().filter(|it| Some(it.node) != victim && !group.has_forgotten(**it));
        staying.iter().all(|it| exists(it.node)) || 2 * sound.count() > staying.len()
    }

    fn drops_proposed(&self) -> u64 {
        self.steps_taken.get(PROPOSED).copied().unwrap_or(0)
    }
}
