//! Keeps the leaders of a team's shards on one node, without asking the directory.
//!
//! **The shards that have the same voters follow the leader of the first of them,** which is the team's *anchor*. So whatever
//! moves the anchor moves the whole team to one and the same node: an election, a slow leader, a stop or an order. Only the
//! anchor judges who is the quickest. A shard that is being moved belongs to no team, and nor does the directory.
//!
//! All this only chooses successors for handovers, on which Raft's safety does not depend.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::time::Duration;

use tollgate_probe::reached;
use tollgate_topology::{GroupId, NodeId, Now, ReplicaId};

use super::leadership::Leadership;
use crate::disk::Disk;
use crate::timeouts::{FOLLOW_A_SLOWER_AFTER, FOLLOW_AFTER, HAND_OVER_AGAIN_AFTER};

/// The wait between two tries to follow one leader doubles at most this many times.
const MOST_DOUBLINGS: u32 = 4;

/// What a replica is to its team.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum TeamRole {
    /// The nodes share the leading, or the group belongs to no team.
    #[default]
    Alone,
    Anchor,
    /// It follows the anchor's leader, if there is one.
    Member(Option<TeamLeader>),
}

/// The node that leads an anchor, or to which it is being handed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct TeamLeader {
    pub node: NodeId,
    /// The anchor's term under that node.
    pub term: u64,
}

/// The anchors that a host has met so far, while it goes through its replicas in the order of their groups.
#[derive(Default)]
pub(crate) struct Anchors(BTreeMap<BTreeSet<NodeId>, Option<TeamLeader>>);

impl Anchors {
    /// Gives `tick` the role of a replica with these voters. `tick` returns that replica's leader.
    pub fn visit(
        &mut self,
        voters: Option<BTreeSet<NodeId>>,
        tick: impl FnOnce(TeamRole) -> Option<TeamLeader>,
    ) {
        match voters.map(|voters| self.0.entry(voters)) {
            None => _ = tick(TeamRole::Alone),
            Some(Entry::Vacant(first)) => _ = first.insert(tick(TeamRole::Anchor)),
            Some(Entry::Occupied(anchor)) => _ = tick(TeamRole::Member(*anchor.get())),
        }
    }
}

/// Decides when a member hands over to its team's leader.
#[derive(Default)]
pub(super) struct TeamMember {
    role: TeamRole,
    /// The team's last known leader. It is kept through the anchor's elections.
    pursuit: Option<Pursuit>,
}

struct Pursuit {
    leader: TeamLeader,
    /// The anchor has gone straight from this node to that one.
    has_left_here: bool,
    /// Since when this replica has led without the anchor.
    apart_since: Option<Now>,
    tries: u32,
    again_at: Now,
}

impl TeamMember {
    pub fn set_role(&mut self, me: NodeId, role: TeamRole) {
        self.role = role;
        let known = self.pursuit.as_ref().map(|it| it.leader);
        if let Some(leader) = self.leader().filter(|&it| Some(it) != known) {
            let has_left_here = known.is_some_and(|it| it.node == me);
            self.pursuit =
                Some(Pursuit { leader, has_left_here, apart_since: None, tries: 0, again_at: Now::ZERO });
        }
    }

    pub fn is_anchor(&self) -> bool {
        self.role == TeamRole::Anchor
    }

    /// Whether the anchor is led by `node`. A member there leaves it to the anchor to find a quicker node.
    pub fn is_led_by(&self, node: NodeId) -> bool {
        self.leader().is_some_and(|it| it.node == node)
    }

    fn leader(&self) -> Option<TeamLeader> {
        if let TeamRole::Member(leader) = self.role { leader } else { None }
    }

    /// Returns the follower to which a `leader` should now hand over. `is_slower` says whether a node is clearly slower than this
    /// one, or gives `None` if it cannot lead.
    pub fn tick<D: Disk>(
        &mut self,
        group: GroupId,
        leader: Option<Leadership<D>>,
        is_slower: impl FnOnce(NodeId) -> Option<bool>,
    ) -> Option<ReplicaId> {
        let wanted = self.leader();
        let pursuit = self.pursuit.as_mut()?;
        let Some((leader, wanted)) = leader.zip(wanted).filter(|(it, wanted)| it.id.node != wanted.node)
        else {
            pursuit.apart_since = None;
            return None;
        };
        let (now, apart_since) = (leader.now, *pursuit.apart_since.get_or_insert(leader.now));
        let wait = match is_slower(wanted.node)? {
            _ if pursuit.has_left_here => Duration::ZERO,
            true => FOLLOW_A_SLOWER_AFTER,
            false => FOLLOW_AFTER,
        };
        let successor = leader.membership.on(wanted.node)?.id;
        let is_ready = leader.can_soon_succeed(successor);
        if now < pursuit.again_at.max(apart_since + wait) || !is_ready || leader.raft.is_changing() {
            return None;
        }
        // If the shard stays or comes back, something keeps that node from leading it, and each try pauses it.
        pursuit.again_at = now + HAND_OVER_AGAIN_AFTER * (1 << pursuit.tries.min(MOST_DOUBLINGS));
        pursuit.tries += 1;
        tracing::info!(%group, to = %wanted.node, "handing over to the team's leader");
        reached("team: a shard followed its anchor");
        Some(successor)
    }
}
