//! Finds the moves that have stopped making progress, or whose new nodes have run out of room, though those are alive.
//!
//! Such a move holds a slot of two nodes, and keeps its group from being repaired. So the planner undoes it, and for a while
//! gives that replica to another node. The patience doubles with each stall, so a move that is merely very slow ends at last.

use std::{cell::LazyCell, collections::BTreeMap, time::Duration};

use tollgate_topology::{GroupId, NodeId, Now, ReplicaId};

use crate::ReplicaState;
use crate::cluster::{ClusterModel, GroupInfo};
use crate::room::{Fill, Rooms};

const LEAST_PATIENCE: Duration = Duration::from_secs(60);
/// Nothing is copied until the sender has written a checkpoint, perhaps behind others. So the patience grows with the shard.
const SLOWEST_BYTES_PER_S: u64 = 4 << 20;
const MOST_DOUBLINGS: u32 = 6;
/// A node's use of memory and disk has peaks, as when it writes a checkpoint. A move outlasts a lack of room that is this short.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
/// Undoing a move frees room on its node, which would otherwise be given the same replica at once.
const AVOID_CROWDED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct MoveProgress {
    learners: BTreeMap<GroupId, Learner>,
    /// For the groups that have had such moves, and no other move since.
    stalls: BTreeMap<GroupId, Stalls>,
}

struct Learner {
    id: ReplicaId,
    /// The furthest that it has come, and when. A snapshot that begins again and again is no progress.
    furthest: u64,
    since: Now,
    had_room_at: Now,
}

#[derive(Default)]
struct Stalls {
    count: u32,
    /// Each node that stalled or lacked room, and until when it is passed over.
    avoided: BTreeMap<NodeId, Now>,
}

impl MoveProgress {
    /// Returns whether a move is newly to be undone.
    pub fn update(&mut self, now: Now, cluster: &ClusterModel) -> bool {
        let (mut earlier, mut has_failed) = (std::mem::take(&mut self.learners), false);
        let rooms = LazyCell::new(|| Rooms::new(cluster));
        self.stalls.values_mut().for_each(|it| it.avoided.retain(|_, until| now < *until));
        for group in &cluster.groups {
            let known = earlier.remove(&group.route.group);
            let Some(id) = group.route.membership.learner().map(|it| it.id) else {
                if known.is_some_and(|it| group.has_voter_on(it.id.node)) {
                    self.stalls.remove(&group.route.group);
                }
                continue;
            };
            let mut learner = known.filter(|it| it.id == id).unwrap_or(Learner {
                id,
                furthest: 0,
                since: now,
                had_room_at: now,
            });
            let reached = match cluster.state(group, id.node) {
                Some(&ReplicaState::Receiving { bytes }) => bytes,
                Some(&ReplicaState::Following { lag }) => u64::MAX.saturating_sub(lag),
                _ => 0,
            };
            // One that has its copy may have to wait for a voter, and holds no slot meanwhile.
            let is_excused = group.leader.is_none()
                || cluster.is_serving(group, id.node)
                    && !group.voters().all(|it| cluster.is_serving(group, it));
            if reached > learner.furthest || is_excused {
                (learner.furthest, learner.since) = (learner.furthest.max(reached), now);
            }
            let patience = self.patience(group);
            if now >= learner.since + patience {
                tracing::warn!(group = %group.route.group, to = %id.node, "undoing a move that makes no progress");
                let stalls = self.stalls.entry(group.route.group).or_default();
                stalls.count += 1;
                stalls.avoided.insert(id.node, now + patience);
                (learner.since, has_failed) = (now, true);
            }
            let lack = rooms.lack(id.node, group, Fill::Tight);
            if lack.is_none() {
                learner.had_room_at = now;
            }
            let lasting = lack.filter(|_| now >= learner.had_room_at + ROOM_PATIENCE);
            if let Some(lacks) = rooms.urgent_lack(id.node, group).or(lasting)
                && !self.avoids(group, id.node)
            {
                let host = &cluster.hosts[id.node];
                tracing::warn!(
                    group = %group.route.group, to = %id.node, ?lacks, memory = ?host.memory(), disk = ?host.disk(),
                    "undoing a move to a node that lacks room"
                );
                let stalls = self.stalls.entry(group.route.group).or_default();
                stalls.avoided.insert(id.node, now + AVOID_CROWDED_FOR);
                has_failed = true;
            }
            self.learners.insert(group.route.group, learner);
        }
        has_failed
    }

    pub fn avoids(&self, group: &GroupInfo, node: NodeId) -> bool {
        self.stalls.get(&group.route.group).is_some_and(|it| it.avoided.contains_key(&node))
    }

    fn patience(&self, group: &GroupInfo) -> Duration {
        let doublings = self.stalls.get(&group.route.group).map_or(0, |it| it.count.min(MOST_DOUBLINGS));
        (LEAST_PATIENCE + Duration::from_secs(group.bytes() / SLOWEST_BYTES_PER_S)) * (1 << doublings)
    }
}
