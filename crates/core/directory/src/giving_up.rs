//! The one rule for giving up a node's disk, whether it is removed, replaced or set aside.
//!
//! **Nothing is given up until every group that it held has a serving majority without it, by evidence newer than the
//! request.** Such a majority holds everything that the group has committed, and can rebuild the missing replica.
//!
//! - A partner counts only once its replica is current. One that has restarted is up, but may be waiting for this very
//!   disk, or may lack entries that only this disk has.
//! - Nor does one count whose log hangs, that has stopped, or that does not hear its leader. It keeps its leader's term,
//!   but stores nothing.
//! - Nor does one that contradicts the archive. This disk may have the payments that it has forgotten.
//! - A report counts only if it was made after the request arrived. The reports of partners that stopped together with
//!   the node look fresh for some seconds more.

use tollgate_topology::{GroupId, NodeId, Now, Route};

use crate::{
    ReplicaReport, ReplicaState,
    cluster::{ClusterModel, GroupInfo},
};

/// The groups that are not shown, by reports made after `since`, to have a serving majority without these nodes.
pub(crate) fn groups_at_stake(cluster: &ClusterModel, nodes: &[NodeId], since: Now) -> Vec<GroupId> {
    let is_held = |group: &&GroupInfo| {
        // A leader's report can be ahead of the view.
        let routes = [group.route].into_iter().chain(group.report.map(|report| &report.route));
        routes.flat_map(|route| route.membership.nodes()).any(|member| nodes.contains(&member))
    };
    let held = cluster.groups.iter().filter(is_held);
    held.filter(|group| !serves_without(cluster, group.route, nodes, since))
        .map(|it| it.route.group)
        .collect()
}

fn serves_without(cluster: &ClusterModel, route: &Route, nodes: &[NodeId], since: Now) -> bool {
    let witness = |node: NodeId| -> Option<&ReplicaReport> {
        let host = &cluster.hosts[cluster.view.node(node)?.id];
        let report = host.heard?.replica_since(route.group, since)?;
        let is_serving = matches!(report.state, ReplicaState::Leading | ReplicaState::Following { .. });
        (host.is_present() && !nodes.contains(&node) && is_serving && report.is_dependable).then_some(report)
    };
    let leaders = route.membership.nodes().filter_map(witness).filter(|it| it.state == ReplicaState::Leading);
    let Some(led) = leaders.map(|leader| &leader.route).max_by_key(|led| led.term) else { return false };
    let follows = |it: &ReplicaReport| (it.route.term, it.route.leader) == (led.term, led.leader);
    // If the ranges differ, the view may lack a shard that has just been split off.
    led.range == route.range
        && !route.membership.is_newer_than(&led.membership)
        && led.membership.has_quorum(|node| witness(node).is_some_and(follows))
}
