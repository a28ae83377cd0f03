//! Whether a zone, or a single node, may be restarted now.
//!
//! A replica that restarts must hear from every other voter, so a restart is safe only while every group is whole. The
//! directory's reports are seconds old, and cannot show that. So the directory only lists the groups and the nodes, and
//! every node is then asked about its replicas. Whatever is unknown counts against the restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tollgate_directory::{AlarmKind, ClusterStatus, NodeState};
use tollgate_lane::{Phase, ReplicaStatus};
use tollgate_topology::{GroupId, NodeId, Route};

use crate::handles::{AdminLanes, Readiness};
use crate::operator::Operator;

/// A replica that lags by fewer entries than this counts as caught up.
pub const CLOSE_BEHIND: u64 = 64;
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// Every voter must by then have stored what its leader had applied when it was asked.
const STORED_WITHIN: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CALLS_AT_ONCE: usize = 128;

/// What the operator wants to restart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    AnyZone,
    AnyNode,
}

/// What a node says of itself at the moment that it is asked.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SoundReplicas {
    /// The process at a node's address may have joined under a new ID.
    node: NodeId,
    /// The replicas that have rejoined and caught up, each with whether it leads. None unless the node is ready.
    replicas: Vec<(Route, bool)>,
}

pub async fn sound_replicas(
    node: NodeId,
    lanes: &dyn AdminLanes,
    readiness: &dyn Readiness,
) -> SoundReplicas {
    let sound = |status: ReplicaStatus| {
        let takes_part = matches!(status.phase, Phase::Leading | Phase::Following);
        let is_sound = takes_part && status.has_caught_up && status.lag < CLOSE_BEHIND;
        Some((status.route.filter(|_| is_sound)?, status.phase == Phase::Leading))
    };
    let (mut replicas, deadline) = (lanes.stats_if_loaded().await.replicas, Instant::now() + STORED_WITHIN);
    // A voter whose disk hangs lags by few entries while payments are few, and yet can acknowledge none.
    let led = replicas.iter().map(|it| &it.status).filter(|it| it.phase == Phase::Leading);
    let mut unstored = BTreeMap::from_iter(led.map(|it| (it.group, it.applied)));
    loop {
        for ReplicaStatus { group, applied, lag, .. } in replicas.iter().map(|it| &it.status) {
            if unstored.get(group).is_some_and(|&index| applied.saturating_sub(*lag) >= index) {
                unstored.remove(group);
            }
        }
        if unstored.is_empty() || Instant::now() >= deadline {
            break;
        }
        sleep(POLL_INTERVAL).await;
        replicas = lanes.stats_if_loaded().await.replicas;
    }
    replicas.retain(|it| readiness.is_ready() && !unstored.contains_key(&it.status.group));
    SoundReplicas { node, replicas: replicas.into_iter().filter_map(|it| sound(it.status)).collect() }
}

/// Returns the first reason not to restart, if there is one.
pub async fn check(node: &Operator, status: &ClusterStatus, restart: Restart) -> Result<(), String> {
    // A shard that lacks a voter answers only with every store of the archive.
    if let Some(alarm) = status.alarms.iter().find(|it| it.kind == AlarmKind::ArchiveUnusable) {
        return Err(format!("shards need the archive during a restart, and {}", alarm.message));
    }
    let ask = async |address: String| -> Option<SoundReplicas> {
        let call = tollgate_mesh::call(&node.identity, node.peer_ip, &address, &node.sound_replicas_call);
        borsh::from_slice(&timeout(ANSWER_WITHIN, call).await.ok()?.ok()?).ok()
    };
    let peers = status.nodes.iter().filter(|it| it.id != node.id && it.replicas > 0);
    let calls = Vec::from_iter(peers.map(|peer| ask(peer.peer_address.clone())));
    let answers = stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect::<Vec<_>>();
    let (answers, own) = tokio::join!(answers, sound_replicas(node.id, &*node.lanes, &*node.readiness));

    let mut groups: BTreeMap<GroupId, BTreeMap<NodeId, (Route, bool)>> =
        status.shards.iter().chain([&status.directory]).map(|it| (it.group, BTreeMap::new())).collect();
    for answer in answers.into_iter().flatten().chain([own]) {
        for replica in answer.replicas {
            groups.entry(replica.0.group).or_default().insert(answer.node, replica);
        }
    }
    let known = BTreeSet::from_iter(groups.keys().map(|group| group.first()));
    groups.iter().try_for_each(|(&group, replicas)| {
        let subject =
            if group == GroupId::DIRECTORY { "the directory".into() } else { format!("shard {group}") };
        check_group(status, restart, &known, replicas).map_err(|trouble| format!("{subject} {trouble}"))
    })
}

/// `known` holds the first prefix of every shard that is being checked.
fn check_group(
    status: &ClusterStatus,
    restart: Restart,
    known: &BTreeSet<u32>,
    replicas: &BTreeMap<NodeId, (Route, bool)>,
) -> Result<(), String> {
    let leaders = replicas.values().filter(|(_, leads)| *leads).map(|(route, _)| route);
    let leader = leaders.max_by_key(|route| route.term).ok_or(
        "has no leader, or one that is not ready, or a replica that lags or whose disk does not sync",
    )?;
    let members = &leader.membership;
    if leader.range.last.checked_add(1).is_some_and(|next| !known.contains(&next)) {
        return Err("is being split".into());
    }
    if members.is_moving() {
        return Err("is moving a replica".into());
    }
    for voter in members.voters() {
        let record = status.nodes.iter().find(|it| it.id == voter.node);
        let name = record.map_or(voter.node.to_string(), |it| it.name.clone());
        if record.is_none_or(|it| matches!(it.state, NodeState::Replaced | NodeState::Removed)) {
            return Err(format!("still counts on a disk that {name} no longer has"));
        }
        let agrees = |(own, _): &(Route, bool)| (own.term, &own.membership) == (leader.term, members);
        if !replicas.get(&voter.node).is_some_and(agrees) {
            return Err(format!("has a replica on {name} that is silent or has yet to catch up"));
        }
    }
    // With one replica no restart avoids an outage, so the answer only says that the cluster is whole.
    if restart == Restart::AnyZone && status.replication > 1 {
        let zone_of = |node| status.nodes.iter().find(|it| it.id == node).map(|it| &it.zone);
        let is_needed = |zone: &&String| !members.has_quorum(|node| zone_of(node) != Some(zone));
        if let Some(zone) = members.nodes().filter_map(zone_of).find(is_needed) {
            return Err(format!(
                "has no majority without zone {zone}. Add nodes in another zone, or restart one node at a time: see \
                 `tollgate status --restartable --one-node`"
            ));
        }
    }
    match members.voters().count() {
        count if count < status.replication.into() => {
            Err(format!("has {count} of {} replicas", status.replication))
        }
        _ => Ok(()),
    }
}
