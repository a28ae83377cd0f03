//! Moves groups to the trios that they should use, and finds the witnesses that no group needs any more.
//!
//! A change of trio is one log entry and copies nothing, so any number may be under way.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_topology::{ChangeKind, GroupChange, GroupId, NodeId, Now, WitnessId, WitnessSet};

use super::ORDER_TIMEOUT;
use crate::cluster::{ClusterModel, GroupInfo};
use crate::{WitnessLifecycle, Witnesses};

/// A leader obeys only once the new witnesses answer, and they may not be running yet.
const REPEAT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct TrioPlanner {
    /// The version of the view in which the witnesses last changed, and since when this leader has known it.
    changed: Option<(u64, Now)>,
    ordered_at: BTreeMap<GroupId, Now>,
}

impl TrioPlanner {
    /// Returns the orders to give now, each with the leader to send it to.
    pub fn plan(&mut self, now: Now, cluster: &ClusterModel, changed_in: u64) -> Vec<(NodeId, GroupChange)> {
        if self.changed.is_none_or(|(version, _)| version != changed_in) {
            self.changed = Some((changed_in, now));
        }
        self.ordered_at.retain(|_, at| now < *at + REPEAT_EVERY);
        let witnesses = &cluster.view.witnesses;
        let (trios, goals) = (witnesses.trio_ids(), witnesses.spread(cluster.view.routes()));
        // The goals follow the replicas, so they would change again.
        let may_balance =
            cluster.settings.balancing && !cluster.groups.iter().any(|it| it.route.membership.is_moving());

        let order = |group: &GroupInfo| {
            let (route, roster) = (group.route, group.report?.roster?);
            let goal = *goals.get(&route.group)?;
            let to = match heir(&trios, roster.witnesses) {
                Some(own) if own != roster.witnesses || !may_balance => own,
                _ => goal,
            };
            // After a power cut, the directory could not tell a node where the directory's own witnesses are.
            let mut members = route.membership.nodes().filter_map(|node| cluster.hosts[node].heard);
            let have_addresses = members.all(|heard| heard.saved_view_version >= changed_in);
            let is_due =
                to != roster.witnesses && have_addresses && !self.ordered_at.contains_key(&route.group);
            let step = ChangeKind::Witnesses { from: roster.number, to };
            let order = GroupChange {
                group: route.group,
                range: route.range,
                version: route.membership.version,
                step,
            };
            Some((group.leader.filter(|_| is_due)?, order))
        };
        let orders: Vec<_> = cluster.groups.iter().filter_map(order).collect();
        self.ordered_at.extend(orders.iter().map(|(_, order)| (order.group, now)));
        orders
    }

    /// The witnesses as they should be now, if a trio can be evened out, or some that were leaving can be removed.
    pub fn next_witnesses(&self, cluster: &ClusterModel) -> Option<Witnesses> {
        let known = &cluster.view.witnesses;
        let mut witnesses = known.clone();
        witnesses.even_out(&cluster.view.nodes);
        // An order from before the change may still have moved a group to a witness that now leaves.
        let in_use = LazyCell::new(|| in_use(cluster, self.changed?.1 + ORDER_TIMEOUT));
        for witness in witnesses.all.iter_mut().filter(|it| it.lifecycle == WitnessLifecycle::Leaving) {
            if in_use.as_ref().is_some_and(|it| !it.contains(&witness.id)) {
                witness.lifecycle = WitnessLifecycle::Removed;
            }
        }
        (witnesses != *known).then_some(witnesses)
    }
}

/// The trio that has the most of these witnesses, if any has one. A move there waits for the fewest newcomers.
fn heir(trios: &[WitnessSet], old: WitnessSet) -> Option<WitnessSet> {
    let shared = |trio: &WitnessSet| trio.iter().filter(|&id| old.iter().any(|it| it == id)).count();
    trios.iter().copied().filter(|trio| shared(trio) > 0).max_by_key(shared)
}

/// The witnesses that hold the groups' marks. It is `None` unless the directory and shards that cover every ID have
/// reported a chosen mark since `since`. A shard that is new from a split would otherwise be overlooked.
fn in_use(cluster: &ClusterModel, since: Now) -> Option<BTreeSet<WitnessId>> {
    let (mut in_use, mut covered) = (BTreeSet::new(), 0);
    for group in &cluster.groups {
        let report = cluster.hosts[group.leader?].heard?.replica_since(group.route.group, since)?;
        in_use.extend(report.roster.filter(|roster| roster.is_marked)?.witnesses.iter());
        if group.route.group != GroupId::DIRECTORY && u64::from(report.route.range.first) == covered {
            covered = u64::from(report.route.range.last) + 1;
        }
    }
    (covered == 1 << 32).then_some(in_use)
}
