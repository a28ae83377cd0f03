//! Whether a zone, or a single node, may be restarted now.
//!
//! A replica that restarts must hear from every other voter, so a restart is safe only while every group is whole. The
//! directory's reports are seconds old, and cannot show that. So the directory only lists the groups and the nodes, and
//! every node is then asked about its replicas. Whatever is unknown counts against the restart.
//!
//! A witness that restarts counts towards a majority only once a group's roster names its new start. So every witness is
//! asked too, and compared with every leader's roster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tollgate_directory::{AlarmKind, ClusterStatus, NodeState, WitnessLifecycle, Witnesses};
use tollgate_lane::{Phase, ReplicaStatus};
use tollgate_topology::{GroupId, NodeId, Route, WitnessId};
use tollgate_witness_rules::{Roster, Standing, WitnessStart};

use crate::handles::{AdminLanes, Readiness};
use crate::operator::Operator;

/// A replica that lags by fewer entries than this counts as caught up.
pub const CLOSE_BEHIND: u64 = 64;
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// Every voter must by then have stored what its leader had applied when it was asked.
const STORED_WITHIN: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// The replicas that have caught up. None unless the node is ready.
    replicas: Vec<SoundReplica>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SoundReplica {
    route: Route,
    leads: bool,
    /// The roster of a leader that has a chosen mark there, and does not wait for its witnesses.
    marked_roster: Option<Roster>,
}

pub async fn sound_replicas(
    node: NodeId,
    lanes: &dyn AdminLanes,
    readiness: &dyn Readiness,
) -> SoundReplicas {
    let sound = |status: ReplicaStatus| {
        let takes_part = matches!(status.phase, Phase::Leading | Phase::Following);
        let is_sound = takes_part && status.has_caught_up && status.lag < CLOSE_BEHIND;
        let marked_roster =
            status.witnessing.filter(|it| it.is_roster_marked && it.wait.is_none()).map(|it| it.roster);
        Some(SoundReplica {
            route: status.route.filter(|_| is_sound)?,
            leads: status.phase == Phase::Leading,
            marked_roster,
        })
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
    let view = node.view.borrow().clone();
    // Without witnesses, a shard that lacks a voter answers only with every store of the archive.
    if let Some(alarm) = status.alarms.iter().find(|it| it.kind == AlarmKind::ArchiveUnusable)
        && view.witnesses.all.is_empty()
    {
        return Err(format!("shards need the archive during a restart, and {}", alarm.message));
    }
    let peers = status.nodes.iter().filter(|it| it.id != node.id && it.replicas > 0);
    let addresses = peers.map(|peer| peer.peer_address.clone()).collect();
    let answers = node.call_each::<SoundReplicas>(addresses, &node.sound_replicas_call, ANSWER_WITHIN);
    let (answers, own) = tokio::join!(answers, sound_replicas(node.id, &*node.lanes, &*node.readiness));
    let start_of = async |id| {
        let status =
            node.witnesses.client.status(id).await.ok().filter(|it| it.standing != Standing::Retired)?;
        Some((id, WitnessStart { id, disk: status.disk, incarnation: status.incarnation }))
    };
    let ids = Vec::from_iter(view.witnesses.present().map(|it| it.id));
    let starts = join_all(ids.into_iter().map(start_of)).await.into_iter().flatten().collect();

    let mut groups: BTreeMap<GroupId, BTreeMap<NodeId, SoundReplica>> =
        status.shards.iter().chain([&status.directory]).map(|it| (it.group, BTreeMap::new())).collect();
    for answer in answers.into_iter().flatten().chain([own]) {
        for replica in answer.replicas {
            groups.entry(replica.route.group).or_default().insert(answer.node, replica);
        }
    }
    // With one replica no restart avoids an outage, so the answer only says that the cluster is whole.
    let restart = if status.replication > 1 { restart } else { Restart::AnyNode };
    let known = BTreeSet::from_iter(groups.keys().map(|group| group.first()));
    groups.iter().try_for_each(|(&group, replicas)| {
        let subject =
            if group == GroupId::DIRECTORY { "the directory".into() } else { format!("shard {group}") };
        check_group(status, restart, &known, replicas)
            .and_then(|leader| check_witnesses(&view.witnesses, restart, &starts, leader))
            .map_err(|trouble| format!("{subject} {trouble}"))
    })
}

/// `known` holds the first prefix of every shard that is being checked. It returns the group's leader.
fn check_group<'a>(
    status: &ClusterStatus,
    restart: Restart,
    known: &BTreeSet<u32>,
    replicas: &'a BTreeMap<NodeId, SoundReplica>,
) -> Result<&'a SoundReplica, String> {
    let leaders = replicas.values().filter(|it| it.leads);
    let leader = leaders.max_by_key(|it| it.route.term).ok_or(
        "has no leader, or one that is not ready, or a replica that lags or whose disk does not sync",
    )?;
    let members = &leader.route.membership;
    if leader.route.range.last.checked_add(1).is_some_and(|next| !known.contains(&next)) {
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
        let agrees =
            |own: &SoundReplica| (own.route.term, &own.route.membership) == (leader.route.term, members);
        if !replicas.get(&voter.node).is_some_and(agrees) {
            return Err(format!("has a replica on {name} that is silent or has yet to catch up"));
        }
    }
    if restart == Restart::AnyZone {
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
        _ => Ok(leader),
    }
}

fn check_witnesses(
    witnesses: &Witnesses,
    restart: Restart,
    running: &BTreeMap<WitnessId, WitnessStart>,
    leader: &SoundReplica,
) -> Result<(), String> {
    if witnesses.all.is_empty() {
        return Ok(());
    }
    let roster = leader.marked_roster.as_ref().ok_or("waits for its witnesses")?;
    let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
    for id in roster.ids() {
        let name = witnesses.name(id);
        let record = witnesses.get(id).filter(|it| matches!(it.lifecycle, WitnessLifecycle::Active { .. }));
        let record = record.ok_or_else(|| format!("has yet to move off witness {name}"))?;
        let start = running.get(&id).ok_or_else(|| format!("uses witness {name}, which is down"))?;
        if !roster.names(*start) {
            return Err(format!("has yet to name the new start of witness {name}"));
        }
        *zones.entry(&record.profile.zone).or_default() += 1;
    }
    match zones.into_iter().find(|(_, count)| 2 * count > roster.seats.len()) {
        Some((zone, _)) if restart == Restart::AnyZone => Err(format!(
            "has no quorum of witnesses without zone {zone}. Replace one of them in another zone, or restart one process \
             at a time: see `tollgate status --restartable --one-node`"
        )),
        _ => Ok(()),
    }
}
