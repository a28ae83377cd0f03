//! What an operator should know about, in words that say what to do.

use std::{collections::BTreeMap, time::Duration};

use tollgate_topology::timeouts::{IDLE_TIME_INTERVAL, LEDGER_TIME_SPEED, doubt_after_start};
use tollgate_topology::{GroupId, Now};

use crate::{
    Alarm, AlarmKind, CommandError, Doubts, NodeState, NodeStatus, ShardStatus,
    cluster::{ClusterModel, GroupInfo},
    giving_up::groups_at_stake,
    room::{Fill, Resource, Rooms, Shortfall},
    timeouts::DOWN_AFTER,
};

/// A clock that is further than this from the median is wrong. A report's delay counts as an error too.
const CLOCK_TOLERANCE_S: u64 = 10;
const LEDGER_TIME_TOLERANCE_S: u64 = 30;
const _: () = assert!(
    IDLE_TIME_INTERVAL.as_secs() + DOWN_AFTER.as_secs() + CLOCK_TOLERANCE_S < LEDGER_TIME_TOLERANCE_S,
    "an idle shard whose clocks are tolerated must raise no alarm"
);

/// Returns the alarms, the most severe first. Each group raises only its most severe one.
pub(crate) fn alarms(cluster: &ClusterModel, nodes: &[NodeStatus], shards: &[ShardStatus]) -> Vec<Alarm> {
    let of_groups = cluster.groups.iter().filter_map(|group| of_group(cluster, group));
    let mut alarms: Vec<Alarm> = nodes
        .iter()
        .filter_map(|node| of_node(cluster, node))
        .chain(of_groups)
        .chain(reported(cluster))
        .collect();
    alarms.extend(nodes.iter().filter_map(of_clock).chain(of_ledger_time(shards)).chain(of_room(cluster)));
    alarms.extend(of_doubts(&cluster.view.doubts));
    alarms.sort_by_key(|alarm| alarm.kind);
    alarms
}

fn of_doubts(doubts: &Doubts) -> Option<Alarm> {
    (!doubts.is_empty()).then(|| {
        let message = format!(
            "the restore may have thawed an owner or reinstated a replaced key, so these are refused: {doubts}. Repeat the orders \
             and rotations that it lost or undid, and run `tollgate restore confirm`"
        );
        Alarm { kind: AlarmKind::RestoreUnconfirmed, node: None, group: None, message }
    })
}

/// The alarms that nodes raise themselves, one of each kind. An outage of the archive is the same at every node.
fn reported(cluster: &ClusterModel) -> Vec<Alarm> {
    let mut by_kind: BTreeMap<AlarmKind, (&Alarm, usize)> = BTreeMap::new();
    for alarm in cluster.hosts.iter().filter_map(|host| host.heard).flat_map(|heard| &heard.alarms) {
        // A node that is down, or has only just come back, is unreachable for a plainer reason.
        let is_steady = || cluster.hosts.iter().any(|host| Some(host.id) == alarm.node && host.steady);
        if alarm.kind == AlarmKind::PeerUnreachable && !is_steady() {
            continue;
        }
        if alarm.kind == AlarmKind::AwaitingWitnesses && is_only_cut_from_its_leader(cluster, alarm) {
            continue;
        }
        by_kind.entry(alarm.kind).and_modify(|(_, others)| *others += 1).or_insert((alarm, 0));
    }
    let sum_up = |(first, others): (&Alarm, usize)| match others {
        0 => first.clone(),
        _ => Alarm { message: format!("{} (and likewise {others} more)", first.message), ..first.clone() },
    };
    by_kind.into_values().map(sum_up).collect()
}

/// A follower that hears no leader finds marks that it lacks, and cannot tell whether others go on committing.
fn is_only_cut_from_its_leader(cluster: &ClusterModel, alarm: &Alarm) -> bool {
    let Some((node, group)) = alarm.node.zip(alarm.group) else { return false };
    let heard = cluster.hosts.iter().find(|host| host.id == node).and_then(|host| host.heard);
    let commits = |group: &GroupInfo| {
        group.leader.is_some() && group.report.and_then(|it| it.roster).is_some_and(|it| it.is_marked)
    };
    heard.and_then(|it| it.replica(group)).is_some_and(|it| it.route.leader.is_none())
        && cluster.groups_on(node).all(commits)
}

fn of_node(cluster: &ClusterModel, node: &NodeStatus) -> Option<Alarm> {
    let NodeStatus { name, zone, silent_s, memory, .. } = node;
    let (kind, message) = match node.state {
        NodeState::Drained | NodeState::Replaced | NodeState::Removed => return None,
        NodeState::GivenUp => {
            let advice = match &groups_at_stake(cluster, &[node.id], Now::ZERO)[..] {
                [] => {
                    let exact_name = cluster.view.exact_name(cluster.hosts[node.id].node);
                    format!("start it, or if it will never be back, run `tollgate node remove {exact_name}`")
                }
                groups => format!(
                    "start it with the disk that it had, and do not wipe or remove it: {} may need that disk",
                    CommandError::list(groups)
                ),
            };
            (AlarmKind::NodeDown, format!("{name} in zone {zone} is given up for dead; {advice}"))
        }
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

/// One for each zone that cannot rebuild the replicas of a node that has left, or of one that may die next.
fn of_room(cluster: &ClusterModel) -> Vec<Alarm> {
    let (hosts, (rooms, stuck)) = (&cluster.hosts, Rooms::foreseen(cluster));
    let mut held = hosts.each(Vec::new());
    cluster.groups.iter().for_each(|group| group.members().for_each(|node| held[node].push(group)));
    let at_risk = hosts.wanted().filter_map(|it| {
        Some((it.id, rooms.clone().evacuate(it.id, held[it.id].iter().copied(), Fill::Tight)?))
    });
    let mut by_zone = BTreeMap::new();
    for (node, Shortfall { resource, replicas, bytes }) in stuck.into_iter().chain(at_risk) {
        let (host, mib) = (&hosts[node], bytes.div_ceil(1 << 20));
        let (name, zone) = (&host.node.profile.name, &host.node.profile.zone);
        let trouble = match host.wanted {
            true => format!("if {name} died, {replicas} of its replicas could not be rebuilt"),
            false => format!("{replicas} of the replicas on {name} have nowhere to go"),
        };
        let resource = if resource == Resource::Memory { "memory" } else { "disk" };
        let message = format!("{trouble}, for lack of {mib} MiB of {resource}; add a node to zone {zone}");
        let alarm = Alarm { kind: AlarmKind::NoRoomForRepair, node: Some(node), group: None, message };
        by_zone.entry(zone).or_insert(alarm);
    }
    by_zone.into_values().collect()
}

fn of_clock(node: &NodeStatus) -> Option<Alarm> {
    let (name, seconds) = (&node.name, node.clock_offset_s.unsigned_abs());
    (seconds > CLOCK_TOLERANCE_S).then(|| {
        let side = if node.clock_offset_s > 0 { "ahead of" } else { "behind" };
        let message = format!("the clock of {name} is {seconds} s {side} the other nodes'; correct it");
        Alarm { kind: AlarmKind::ClockWrong, node: Some(node.id), group: None, message }
    })
}

/// Wrong clocks and long outages touch many shards at once, so they share one alarm, which names the worst.
fn of_ledger_time(shards: &[ShardStatus]) -> Option<Alarm> {
    let wrong = || shards.iter().filter(|shard| shard.time_offset_s.unsigned_abs() > LEDGER_TIME_TOLERANCE_S);
    let worst = wrong().max_by_key(|shard| shard.time_offset_s.unsigned_abs())?;
    let (count, seconds) = (wrong().count(), worst.time_offset_s.unsigned_abs());
    let trouble = if worst.time_offset_s > 0 {
        format!("{seconds} s ahead of the clocks, so payments expire that much early. Check the clocks")
    } else {
        format!(
            "{seconds} s behind the clocks. If they are wrong, correct them at once. If the cluster was off, it \
             will catch up by itself within {} s",
            time_to_catch_up(Duration::from_secs(seconds)).as_secs()
        )
    };
    let message = format!("ledger time is off on {count} of the shards. On {} it is {trouble}", worst.group);
    Some(Alarm { kind: AlarmKind::LedgerTimeWrong, node: None, group: Some(worst.group), message })
}

/// The doubt counts in full, since the directory does not know when the leaders started.
fn time_to_catch_up(gap: Duration) -> Duration {
    doubt_after_start(gap) + gap / (LEDGER_TIME_SPEED - 1)
}

fn of_group(cluster: &ClusterModel, group: &GroupInfo) -> Option<Alarm> {
    let id = group.route.group;
    let alarm = |kind, node, trouble: String| {
        let subject = if id == GroupId::DIRECTORY { "the directory".into() } else { format!("shard {id}") };
        Some(Alarm { kind, node, group: Some(id), message: format!("{subject} {trouble}") })
    };
    let present = || group.voters().filter(|&node| cluster.hosts[node].is_present());
    let (up, serving) =
        (present().count(), present().filter(|&node| cluster.is_serving(group, node)).count());
    let wanted = cluster.hosts.replication;

    if group.leaderless && (group.report.is_some() || group.is_never_led || 2 * up <= wanted) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_to_catch_up_includes_the_doubt_of_a_long_gap() {
        let seconds = [540, 900, 9000].map(|gap| time_to_catch_up(Duration::from_secs(gap)).as_secs());
        assert_eq!(seconds, [60, 90 + 100, 600 + 1000]);
    }
}
