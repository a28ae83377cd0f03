//! The planner: from a picture of the [`ClusterModel`], the orders that bring it nearer to even, safe and whole.
//!
//! It first decides where everything belongs, and then walks there a few steps at a time:
//!
//! - [`teams`] divides the nodes into disjoint sets, each able to hold a whole group;
//! - [`aim`] gives every group to a team, so that the teams carry the same weight;
//! - [`round`] orders the next move for as many groups as the nodes have room for, and evens out the leaders;
//! - [`splits`] cuts the shards that are too large, too hot or too coarse to be shared out.
//!
//! What it remembers only keeps it from changing its mind. A new leader starts with nothing, and works the
//! teams out again from where the replicas are.

mod aim;
mod leader_load;
mod round;
mod splits;
mod teams;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use aim::TAKE_UP_TO_PERCENT;
use round::PlanningRound;
use teams::Team;
pub(crate) use teams::found;
use tollgate_topology::{ChangeKind, GroupChange, GroupId, NodeId, Now};

use crate::cluster::{ClusterModel, GroupInfo};

/// Nodes tend to come and go in batches, so it waits for this long after the last before it aims again.
const PAUSE: Duration = Duration::from_secs(2);
const AIM_EVERY: Duration = Duration::from_secs(2);
/// An order that has shown no effect in this time is taken for lost.
const ORDER_LASTS: Duration = Duration::from_secs(3);
/// After this long with nothing to do, whatever is still uneven needs finer shards.
const CALM_AFTER: Duration = Duration::from_secs(3);

/// The nodes on which each group belongs.
type Goals = BTreeMap<GroupId, Vec<NodeId>>;

#[derive(Default)]
pub(crate) struct Planner {
    /// The nodes that were wanted when it last looked, and since when.
    wanted: Vec<NodeId>,
    wanted_since: Now,
    teams: Vec<Team>,
    goals: Goals,
    aim_at: Now,
    /// Orders that have not taken effect yet, and when each was given.
    pending: BTreeMap<GroupId, (GroupChange, Now)>,
    busy_at: Now,
    settled: bool,
}

impl Planner {
    /// Each order, and the leader to send it to.
    pub fn plan(&mut self, now: Now, cluster: &ClusterModel) -> Vec<(NodeId, GroupChange)> {
        if !self.knows_the_nodes(cluster) {
            self.wanted = cluster.hosts.wanted().map(|host| host.id).collect();
            (self.wanted_since, self.aim_at, self.busy_at) = (now, now + PAUSE, now + PAUSE);
        }
        let still_pending = |group: &GroupInfo| {
            let &(order, at) = self.pending.get(&group.route.group)?;
            (now < at + ORDER_LASTS && !has_taken_effect(&order, group)).then_some((order.group, (order, at)))
        };
        self.pending = cluster.groups.iter().filter_map(still_pending).collect();

        let may_balance = cluster.settings.balancing && now >= self.wanted_since + PAUSE;
        let mut round = PlanningRound::new(cluster, self.pending.values().map(|(order, _)| order));
        splits::for_size(&mut round);
        if may_balance && splits::for_grain(&mut round) {
            // Halves are cheaper to move than wholes, and share out better.
            self.aim_at = self.aim_at.max(now + PAUSE / 2);
        }
        if now >= self.aim_at {
            self.aim_at = now + AIM_EVERY;
            self.aim(cluster);
        }
        round.move_replicas(&self.goals);
        if may_balance {
            round.move_leaders(&self.goals);
        }

        let idle = self.pending.is_empty() && self.moves_left(cluster) == 0;
        if may_balance && idle && round.orders.is_empty() && now >= self.busy_at + CALM_AFTER {
            splits::for_balance(&mut round);
        }
        if !idle || !round.orders.is_empty() {
            self.busy_at = self.busy_at.max(now);
        }
        self.settled = now >= self.busy_at + CALM_AFTER;
        self.pending.extend(round.orders.iter().map(|&(_, order)| (order.group, (order, now))));
        round.orders
    }

    fn aim(&mut self, cluster: &ClusterModel) {
        if cluster.settings.balancing {
            self.teams = teams::form(&cluster.hosts, &self.teams, &cluster.groups);
        } else {
            // With no teams and no earlier goals, a replica moves only if it cannot stay.
            (self.teams, self.goals) = Default::default();
        }
        self.goals = aim::aim(cluster, &self.teams, &self.goals);
    }

    /// Replicas yet to be copied, those under way included.
    pub fn moves_left(&self, cluster: &ClusterModel) -> usize {
        let left = |group: &GroupInfo| {
            let goal = self.goals.get(&group.route.group).map_or(&[][..], Vec::as_slice);
            let missing = goal.iter().filter(|&&node| !group.members().any(|member| member == node));
            missing.count() + usize::from(group.route.membership.is_moving())
        };
        cluster.groups.iter().map(left).sum()
    }

    pub fn is_settled(&self, cluster: &ClusterModel) -> bool {
        self.settled && self.knows_the_nodes(cluster)
    }

    fn knows_the_nodes(&self, cluster: &ClusterModel) -> bool {
        cluster.hosts.wanted().map(|host| &host.id).eq(&self.wanted)
    }
}

fn has_taken_effect(order: &GroupChange, group: &GroupInfo) -> bool {
    let void = (order.range, order.version) != (group.route.range, group.route.membership.version);
    void || group.leader.is_some_and(|leader| order.step == ChangeKind::Lead(leader))
}
