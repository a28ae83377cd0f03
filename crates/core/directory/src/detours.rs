//! Reaching the nodes that have no link to the directory's leader.
//!
//! An agent that gets no answer tries the other members, which pass its message on. The leader then writes to that node both directly
//! and by way of the member. The agent goes on with whichever answers first, so a detour ends when the link is back.
//!
//! One link must not keep a node up whose replicas are cut off too, or they would never be rebuilt. So a report that comes by a
//! detour counts only while one of the node's replicas, if it has any, takes part in its group. Those that the directory's leader
//! leads cannot. If it leads them all, nothing shows how far the cut goes. Moving them is then the better guess, unless another node of
//! the zone is down: the two would pass for an outage, which holds back the repairs of both.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{NodeId, Now};

use crate::monitor::ClusterMonitor;
use crate::timeouts::{DOWN_AFTER, REPORT_EVERY};
use crate::{LaneReport, View};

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
    pub fn note(&mut self, now: Now, node: NodeId, sender: NodeId, is_credible: bool) {
        let earlier = self.0.remove(&node).map_or(Now::ZERO, |it| it.trusted_until);
        let trusted_until = if is_credible { now + TRUST_FOR } else { earlier };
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

/// Whether a report that has come by a detour shows its node to be of use.
pub(crate) fn is_credible(
    now: Now,
    (node, report): (NodeId, &LaneReport),
    view: &View,
    monitor: &ClusterMonitor,
) -> bool {
    let groups = || view.routes().filter(|it| it.membership.voters().any(|id| id.node == node));
    let zone = view.node(node).map(|it| &it.profile.zone);
    let mut neighbours = view.nodes.iter().filter(|it| {
        it.id != node
            && Some(&it.profile.zone) == zone
            && !it.lifecycle.is_retired()
            && it.profile.role.hosts_shards()
    });
    report.replicas.iter().any(|it| monitor.takes_part(now, node, it))
        || groups().next().is_none()
        || (groups().all(|it| it.leader == view.directory.leader)
            && neighbours.any(|it| monitor.is_down(now, it.id)))
}
