//! Builds the reply to [`crate::DirectoryCommand::Status`].

use std::collections::{BTreeMap, BTreeSet};

use tollgate_topology::{NodeId, Now, Timestamp};

use crate::{
    ClusterStatus, MoveStatus, NodeLifecycle, NodeState, NodeStatus, ReplicaReport, ReplicaState,
    ShardStatus, Traffic, ZoneStatus,
    alarms::alarms,
    cluster::{ClusterModel, GroupInfo, ShardHost},
    monitor::{ClusterMonitor, LastReport},
    planner::Planner,
};

pub(crate) fn survey(
    now: Now,
    cluster: &ClusterModel,
    monitor: &ClusterMonitor,
    planner: &Planner,
) -> ClusterStatus {
    let median_clock = monitor.median_clock(now);
    let nodes = nodes(now, cluster, monitor, median_clock);
    let mut shards: Vec<ShardStatus> =
        cluster.groups.iter().map(|group| shard(cluster, group, median_clock)).collect();
    let alarms = alarms(cluster, &nodes, &shards);
    ClusterStatus {
        replication: cluster.hosts.replication as u8,
        settings: cluster.settings.clone(),
        format: cluster.view.format.as_opened(),
        traffic: cluster.hosts.iter().map(ShardHost::traffic).sum::<Traffic>().status(),
        zones: zones(&nodes),
        witnesses: Vec::new(),
        directory: shards.pop().expect("the directory is the last group"),
        shards,
        balance: balance(cluster),
        moves: cluster.groups.iter().filter_map(|group| move_under_way(cluster, group)).collect(),
        moves_left: planner.moves_left(cluster) as u32,
        settled: planner.is_settled(cluster)
            && cluster.groups.iter().all(|group| is_whole(cluster, group))
            && !alarms.iter().any(|it| it.kind.stops_shards()),
        alarms,
        nodes,
    }
}

/// Whether the group serves, with all its replicas on nodes that are up and may keep them.
fn is_whole(cluster: &ClusterModel, group: &GroupInfo) -> bool {
    let stays = |&node: &NodeId| cluster.hosts[node].wanted && !cluster.hosts[node].is_down;
    let serves = |it: &ReplicaReport| it.is_dependable && it.roster.is_none_or(|roster| roster.is_marked);
    group.voters().filter(stays).count() >= cluster.hosts.replication && group.report.is_some_and(serves)
}

#[derive(Clone, Default)]
struct NodeTotals {
    replicas: u32,
    leaders: u32,
    coins: u64,
    partners: BTreeSet<NodeId>,
}

fn nodes(
    now: Now,
    cluster: &ClusterModel,
    monitor: &ClusterMonitor,
    median_clock: Option<Timestamp>,
) -> Vec<NodeStatus> {
    let mut holdings = cluster.hosts.each(NodeTotals::default());
    for group in &cluster.groups {
        for node in group.route.membership.nodes() {
            let held = &mut holdings[node];
            held.replicas += 1;
            held.leaders += u32::from(group.leader == Some(node));
            held.coins += group.coins();
            held.partners.extend(group.route.membership.nodes().filter(|&other| other != node));
        }
    }
    let loads = cluster.loads(|group| group.load().into());
    let status = |host: &ShardHost| {
        let (held, profile) = (&holdings[host.id], host.node.profile.clone());
        let replicas = held.replicas + host.leftovers;
        let is_known = host.heard.map_or(host.is_down, LastReport::has_all_lanes);
        let state = match host.node.lifecycle {
            NodeLifecycle::Active => NodeState::Active,
            NodeLifecycle::Draining if replicas == 0 && is_known => NodeState::Drained,
            NodeLifecycle::Draining => NodeState::Draining,
            NodeLifecycle::GivenUp => NodeState::GivenUp,
            NodeLifecycle::Replaced | NodeLifecycle::Removed if held.replicas == 0 => return None,
            NodeLifecycle::Replaced => NodeState::Replaced,
            NodeLifecycle::Removed => NodeState::Removed,
        };
        Some(NodeStatus {
            id: host.id,
            name: profile.name,
            zone: profile.zone,
            peer_address: profile.peer_address,
            api_address: profile.api_address,
            role: profile.role,
            state,
            up: host.is_present(),
            silent_s: monitor.silence(now, host.id).as_secs(),
            clock_offset_s: offset_s(monitor.wall_clock(now, host.id), median_clock),
            replicas,
            leaders: held.leaders,
            partners: held.partners.len() as u32,
            coins: held.coins,
            load: if host.is_up() { loads[host.id] } else { 0 },
            build: host.build(),
            memory: host.memory(),
            traffic: host.traffic().status(),
        })
    };
    cluster.hosts.iter().filter_map(status).collect()
}

fn zones(nodes: &[NodeStatus]) -> Vec<ZoneStatus> {
    let mut zones = BTreeMap::new();
    for node in nodes {
        let empty = || ZoneStatus { name: node.zone.clone(), nodes: 0, up: 0, load: 0 };
        let zone = zones.entry(&node.zone).or_insert_with(empty);
        zone.nodes += 1;
        zone.up += u32::from(node.up);
        zone.load += node.load;
    }
    zones.into_values().collect()
}

/// Zero unless both times are known.
fn offset_s(time: Option<Timestamp>, reference: Option<Timestamp>) -> i64 {
    time.zip(reference)
        .map_or(0, |(time, reference)| time.0.wrapping_sub(reference.0).cast_signed() / 1_000_000)
}

fn shard(cluster: &ClusterModel, group: &GroupInfo, median_clock: Option<Timestamp>) -> ShardStatus {
    let ledger_time = group.leader.and(group.report).map(|report| report.ledger_time);
    let lag = |node| match cluster.state(group, node) {
        Some(&ReplicaState::Following { lag }) => lag,
        _ => 0,
    };
    ShardStatus {
        group: group.route.group,
        range: group.route.range,
        leader: group.leader,
        voters: group.voters().collect(),
        witnesses: group
            .report
            .and_then(|report| report.roster)
            .iter()
            .flat_map(|it| it.witnesses.iter())
            .collect(),
        coins: group.coins(),
        bytes: group.bytes(),
        load: group.load(),
        lag: group.voters().map(lag).max().unwrap_or(0),
        horizon: group.report.map_or(0, |report| report.horizon.0),
        time_offset_s: offset_s(ledger_time.filter(|&time| time != Timestamp::ZERO), median_clock),
    }
}

fn balance(cluster: &ClusterModel) -> f64 {
    /// With fewer requests a second than this for each shard, chance decides which node is busiest.
    const IDLE_BELOW: usize = 10;
    let total: usize = cluster.groups.iter().map(|group| group.load() as usize).sum();
    let idle = total < IDLE_BELOW * cluster.groups.len();
    let loads = cluster.comparable_loads(|group| if idle { group.weight } else { group.load().into() });
    let loads: Vec<u64> = cluster.hosts.wanted().map(|host| loads[host.id]).collect();
    match loads.iter().max() {
        Some(&busiest @ 1..) => busiest as f64 * loads.len() as f64 / loads.iter().sum::<u64>() as f64,
        _ => 1.0,
    }
}

fn move_under_way(cluster: &ClusterModel, group: &GroupInfo) -> Option<MoveStatus> {
    let membership = &group.route.membership;
    let newest =
        membership.members.iter().max_by_key(|member| member.id.serial).filter(|_| membership.is_moving())?;
    let copied_bytes = match cluster.state(group, newest.id.node) {
        Some(&ReplicaState::Receiving { bytes }) => bytes,
        _ if newest.voter => group.bytes(),
        _ => 0,
    };
    Some(MoveStatus {
        group: group.route.group,
        from: membership.leaving.map(|leaving| leaving.node),
        to: newest.id.node,
        copied_bytes,
        total_bytes: group.bytes().max(copied_bytes),
    })
}
