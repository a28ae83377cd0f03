//! When to split a shard, and where. Shards never merge, so every rule here has a size below which it splits no
//! further.

use std::collections::BTreeMap;

use tollgate_topology::{ChangeKind, GroupId, IdRange};

use super::round::PlanningRound;
use crate::cluster::{ClusterModel, GroupInfo};
use crate::monitor::{HOT, width};

const SLOT: u64 = 1 << 16;
/// How far above the mean of its zone a node may stay.
const TOLERANCE_PERCENT: u64 = 115;

/// Splits the shards that hold too many coins: between slots while they have several, and then inside one.
pub(super) fn for_size(round: &mut PlanningRound) {
    let cluster = round.cluster;
    let limit = cluster.settings.split_coins;
    for group in cluster.groups.iter().filter(|group| group.coins() > limit) {
        // The other voters have extra work just now, and the missing one would come back to need a snapshot.
        if cluster.has_outage || !round.is_healthy(group) && group.coins() - limit <= limit / 8 {
            continue;
        }
        let range = group.route.range;
        let at = group.report.and_then(|report| report.split_by_coins).unwrap_or(middle(range));
        let inside = || (range.first < range.last).then(|| at.clamp(range.first + 1, range.last));
        split(round, group, slot_boundary_near(at, range).or_else(inside));
    }
}

/// Splits the shards that weigh over 1.5 times what they should in a cluster of this size, because the cluster has
/// grown or they are hot. Returns whether it split any.
pub(super) fn for_weight(round: &mut PlanningRound) -> bool {
    let cluster = round.cluster;
    let (hosts, replication) = (cluster.hosts.wanted().count(), cluster.hosts.replication);
    let shards = (hosts * cluster.settings.replicas_for(hosts, replication)).div_ceil(replication).max(1);
    // The extra slots allow for founding ranges, whose widths differ by one slot.
    let heaviest = width(IdRange::ALL) / shards as u64 * 3 / 2 + 2 * SLOT;
    let before = round.orders.len();
    for group in cluster.groups.iter().filter(|group| group.weight > heaviest) {
        // A split makes each replica write the whole shard out at full speed, while those that are up have extra work. And it
        // spreads no load until a move follows, which would wait for the missing voter.
        if round.is_healthy(group) {
            split(round, group, cut_for_load(cluster, group));
        }
    }
    round.orders.len() > before
}

/// Splits the heaviest shard of each node that is still too busy. Called once no move would help any more.
pub(super) fn for_balance(round: &mut PlanningRound) {
    let (cluster, hosts) = (round.cluster, &round.cluster.hosts);
    let loads = cluster.comparable_loads(|group| group.weight);
    let mut zones: BTreeMap<usize, (u64, u64)> = BTreeMap::new();
    for host in hosts.wanted().filter(|host| host.is_up()) {
        let (total, size) = zones.entry(host.zone).or_default();
        (*total, *size) = (*total + loads[host.id], *size + 1);
    }
    let mean = cluster.mean_load();
    // Nodes that share a group with a slow node are meant to be busier for a while.
    let mut near_slow = hosts.each(false);
    for group in cluster.groups.iter().filter(|group| !group.slow_voters().is_empty()) {
        group.voters().for_each(|node| near_slow[node] = true);
    }
    let mut heaviest: BTreeMap<_, &GroupInfo> = BTreeMap::new();
    for group in cluster
        .groups
        .iter()
        .filter(|group| group.weight > mean / 10 && cut_for_load(cluster, group).is_some())
    {
        if cluster.has_outage
            || !group.voters().all(|node| hosts[node].wanted && hosts[node].steady && !near_slow[node])
        {
            continue;
        }
        for node in group.voters() {
            let (total, size) = zones[&hosts[node].zone];
            let too_busy = loads[node] * 100 > mean.max(total / size) * TOLERANCE_PERCENT;
            if too_busy && heaviest.get(&node).is_none_or(|other| other.weight < group.weight) {
                heaviest.insert(node, group);
            }
        }
    }
    heaviest.into_values().for_each(|group| split(round, group, cut_for_load(cluster, group)));
}

fn split(round: &mut PlanningRound, group: &GroupInfo, at: Option<u32>) {
    if let Some(at) = at.filter(|_| group.route.group != GroupId::DIRECTORY) {
        round.order(group, ChangeKind::Split(at));
    }
}

/// Where to split a shard to share out its load. That is between slots if it can be, so that a payment stays on the shard of its first
/// input. A slot is cut only if the shard has more load than a node should lead. If all the load is on one coin, there is no such point.
fn cut_for_load(cluster: &ClusterModel, group: &GroupInfo) -> Option<u32> {
    let range = group.route.range;
    if group.heat < HOT {
        return slot_boundary_near(middle(range), range);
    }
    let at = group.report?.split_by_load?;
    let is_too_much = group.weight > width(IdRange::ALL) / cluster.hosts.wanted().count().max(1) as u64;
    (u64::from(at) % SLOT == 0 || is_too_much).then_some(at)
}

fn middle(range: IdRange) -> u32 {
    range.first + (width(range) / 2) as u32
}

/// The slot boundary nearest to `at` that leaves part of the range on each side.
fn slot_boundary_near(at: u32, range: IdRange) -> Option<u32> {
    let (lowest, highest) = (u64::from(range.first) / SLOT + 1, u64::from(range.last) / SLOT);
    (lowest <= highest).then(|| (((u64::from(at) + SLOT / 2) / SLOT).clamp(lowest, highest) * SLOT) as u32)
}
