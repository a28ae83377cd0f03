//! Reaching the nodes that have no link to the directory's leader.
//!
//! An agent that gets no answer tries the other members, which pass its message on. The leader then writes to that node both directly
//! and by way of the member. The agent goes on with whichever answers first, so a detour ends when the link is back.

use std::collections::BTreeMap;

use tollgate_topology::{NodeId, Now};

use crate::timeouts::DOWN_AFTER;

/// For each such node, the member that last passed on a message of its, and when.
#[derive(Default)]
pub(crate) struct Detours(BTreeMap<NodeId, (NodeId, Now)>);

impl Detours {
    pub fn note(&mut self, now: Now, node: NodeId, sender: NodeId) {
        _ = if sender == node { self.0.remove(&node) } else { self.0.insert(node, (sender, now)) };
    }

    pub fn expire(&mut self, now: Now) {
        self.0.retain(|_, (_, at)| now < *at + DOWN_AFTER);
    }

    pub fn to(&self, node: NodeId) -> Option<NodeId> {
        Some(self.0.get(&node)?.0)
    }
}
