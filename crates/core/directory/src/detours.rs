//! Reaching the nodes that have no link to the directory's leader.
//!
//! An agent that gets no answer tries the other members, which pass its message on. The leader then writes to that node both directly
//! and by way of the member. The agent goes on with whichever answers first, so a detour ends when the link is back.
//!
//! One link must not keep a node up whose replicas are cut off too, or they would never be rebuilt. So a report that comes by a
//! detour counts only while one of the node's replicas, if it has any, takes part in its group. Those that the directory's leader
//! leads cannot.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{NodeId, Now};

use crate::timeouts::{DOWN_AFTER, REPORT_EVERY};

/// One lane's evidence holds for the node's other lanes until it has reported again, even if a report is lost.
const TRUST_FOR: Duration = REPORT_EVERY.saturating_mul(3);

#[derive(Default)]
pub(crate) struct Detours(BTreeMap<NodeId, Detour>);

struct Detour {
    /// The member that last passed on a report of the node's, and when.
    via: NodeId,
    at: Now,
    trusted_until: Now,
}

impl Detours {
    pub fn note(&mut self, now: Now, node: NodeId, sender: NodeId, takes_part: bool) {
        let earlier = self.0.remove(&node).map_or(Now::ZERO, |it| it.trusted_until);
        let trusted_until = if takes_part { now + TRUST_FOR } else { earlier };
        self.0.extend((sender != node).then_some((node, Detour { via: sender, at: now, trusted_until })));
    }

    pub fn doubts(&self, now: Now, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| now >= it.trusted_until)
    }

    pub fn expire(&mut self, now: Now) {
        self.0.retain(|_, it| now < it.at + DOWN_AFTER);
    }

    pub fn to(&self, node: NodeId) -> Option<NodeId> {
        Some(self.0.get(&node)?.via)
    }
}
