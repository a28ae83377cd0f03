//! Which other nodes have lately said that they are full, in memory or on disk, or how nearly so.
//!
//! That is a fact about a node, and not about the shard that its message names. So it holds for a shard that the node has
//! yet to split off, and not for one that the node has left without knowing so.
//!
//! Only voters count. A shard does not need its learner, and the directory undoes a move to a node that lacks room.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{GroupId, Membership, NodeId, Now, Route};

/// A node counts as full for this long after it last said so.
const FULL_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct FullNodes<T = ()> {
    /// What each said, and until when that holds.
    said: BTreeMap<NodeId, (T, Now)>,
}

impl<T: Copy> FullNodes<T> {
    pub fn hear(&mut self, now: Now, node: NodeId, what: T) {
        self.said.insert(node, (what, now + FULL_FOR));
    }

    pub fn tick(&mut self, now: Now) {
        self.said.retain(|_, (_, until)| now < *until);
    }

    pub fn include(&self, node: NodeId) -> bool {
        self.said.contains_key(&node)
    }

    /// What the group's voters have said, going by these routes.
    pub fn of_voters(&self, group: GroupId, routes: &[Route]) -> impl Iterator<Item = T> {
        let is_voter =
            move |node| memberships_of(group, routes).flat_map(Membership::voters).any(|it| it.node == node);
        self.said.iter().filter(move |(node, _)| is_voter(**node)).map(|(_, &(what, _))| what)
    }

    pub fn have_voter_of(&self, group: GroupId, routes: &[Route]) -> bool {
        self.of_voters(group, routes).next().is_some()
    }
}

pub(crate) fn memberships_of(group: GroupId, routes: &[Route]) -> impl Iterator<Item = &Membership> {
    routes.iter().filter(move |route| route.group == group).map(|route| &route.membership)
}

pub(crate) fn members_of(group: GroupId, routes: &[Route]) -> impl Iterator<Item = NodeId> {
    memberships_of(group, routes).flat_map(Membership::nodes)
}

/// Node 1 is in both, node 2 only in the first, and node 3 only in the second.
#[cfg(test)]
pub(crate) fn two_shards() -> [Route; 2] {
    use tollgate_topology::IdRange;
    [(0, [1, 2]), (1 << 31, [1, 3])].map(|(first, nodes)| {
        let (group, membership) = (GroupId::shard(first, 0), Membership::founding(nodes.map(NodeId)));
        Route { group, range: IdRange::ALL, membership, term: 1, leader: None }
    })
}
