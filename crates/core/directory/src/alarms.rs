//! What an operator should know about, in words that say what to do.

use tollgate_topology::{GroupId, NodeId};

use crate::{
    Alarm, AlarmKind, NodeState, NodeStatus, ReplicaState,
    cluster::{ClusterModel, GroupInfo},
    timeouts::DOWN_AFTER,
};

/// Returns the alarms, the most severe first. Each group raises only its most severe one.
pub(crate) fn alarms(cluster: &ClusterModel, nodes: &[NodeStatus]) -> Vec<Alarm> {
    let of_groups = cluster.groups.iter().filter_map(|group| of_group(cluster, group));
    let mut alarms: Vec<Alarm> = nodes.iter().filter_map(of_node).chain(of_groups).collect();
    alarms.sort_by_key(|alarm| alarm.kind);
    alarms
}

fn of_node(node: &NodeStatus) -> Option<Alarm> {
    let NodeStatus { name, zone, silent_s, memory, .. } = node;
    let (kind, message) = match node.state {
        NodeState::Drained | NodeState::Replaced | NodeState::Removed => return None,
        NodeState::GivenUp => (
            AlarmKind::NodeDown,
            format!(
                "{name} in zone {zone} is given up for dead; start it, or run `tollgate node remove {name}`"
            ),
        ),
        _ if *silent_s >= DOWN_AFTER.as_secs() => {
            (AlarmKind::NodeDown, format!("{name} in zone {zone} has been silent for {silent_s} s"))
        }
        _ if memory.is_nearly_full() => {
            let percent = memory.used_bytes * 100 / memory.limit_bytes;
            (
                AlarmKind::MemoryNearLimit,
                format!("{name} uses {percent}% of its memory; add nodes to zone {zone}"),
            )
        }
        _ => return None,
    };
    Some(Alarm { kind, node: Some(node.id), group: None, message })
}

fn of_group(cluster: &ClusterModel, group: &GroupInfo) -> Option<Alarm> {
    let id = group.route.group;
    let alarm = |kind, node, trouble: String| {
        let subject = if id == GroupId::DIRECTORY { "the directory".into() } else { format!("shard {id}") };
        Some(Alarm { kind, node, group: Some(id), message: format!("{subject} {trouble}") })
    };
    let name = |node: NodeId| cluster.hosts[node].node.profile.name.as_str();
    let stalled = group.voters().find_map(|node| {
        let ReplicaState::Rejoining { waiting_for } = cluster.state(group, node)? else { return None };
        let absent = cluster.hosts.iter().find(|host| waiting_for.contains(&host.id) && !host.is_up())?;
        Some((node, absent.id))
    });
    let serving = group.voters().filter(|&node| cluster.is_serving(group, node)).count();
    let up = group.voters().filter(|&node| cluster.hosts[node].is_up()).count();
    let wanted = cluster.hosts.replication;

    if let Some((node, absent)) = stalled {
        let (waiter, absent) = (name(node), name(absent));
        let trouble = format!(
            "is waiting: {waiter} has restarted, and cannot prove its disk current without {absent}. Start \
             {absent}; or, if you are sure that the disk was not rolled back, run `tollgate vouch {waiter}`"
        );
        alarm(AlarmKind::RejoinStalled, Some(node), trouble)
    } else if group.leaderless && (group.report.is_some() || 2 * up <= wanted) {
        alarm(
            AlarmKind::NoLeader,
            None,
            format!("has no leader, with {serving} of {wanted} replicas serving"),
        )
    } else if up < wanted {
        alarm(AlarmKind::UnderReplicated, None, format!("has {serving} of {wanted} replicas serving"))
    } else {
        None
    }
}
