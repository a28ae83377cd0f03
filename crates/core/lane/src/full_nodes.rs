//! Which other nodes have lately said that they are full, in memory or on disk.
//!
//! That is a fact about a node, and not about the shard that its message names. So it holds for a shard that the node has
//! yet to split off, and not for one that the node has left without knowing so.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{GroupId, NodeId, Now, Route};

/// A node counts as full for this long after it last said so.
const FULL_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct FullNodes {
    until: BTreeMap<NodeId, Now>,
}

impl FullNodes {
    pub fn hear(&mut self, now: Now, node: NodeId) {
        self.until.insert(node, now + FULL_FOR);
    }

    pub fn tick(&mut self, now: Now) {
        self.until.retain(|_, until| now < *until);
    }

    /// Whether one of them is a member of the group, going by these routes.
    pub fn have_member_of(&self, group: GroupId, routes: &[Route]) -> bool {
        let is_member = |&node| routes.iter().any(|it| it.group == group && it.membership.on(node).is_some());
        self.until.keys().any(is_member)
    }
}
