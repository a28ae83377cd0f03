//! The planner turns a [`ClusterModel`] into orders that repair the cluster and balance its load.
//!
//! It first decides where every group belongs, which is the group's *goal*, and then moves towards that a few steps at
//! a time:
//!
//! - [`teams`] divides the nodes into disjoint sets, each able to hold a whole group;
//! - [`placement`] gives every group to a team, so that the teams carry the same weight;
//! - [`team_leaders`] gives each team of small machines one leader, and spreads those over the zones;
//! - [`round`] orders the next move for as many groups as the nodes have room for, and evens out the leaders;
//! - [`progress`] finds the moves that have stalled or run out of room;
//! - [`splits`] splits the shards that are too large, too hot or too coarse to be shared out;
//! - [`trios`] gives every group its witnesses.
//!
//! During [an outage](ClusterModel::has_outage) it copies and splits nothing but what a repair needs.
//!
//! The planner's own state only keeps its decisions stable, and is not replicated. A new leader starts with none, and
//! works the teams out again from where the replicas are.

mod leader_load;
mod placement;
mod progress;
mod round;
mod splits;
mod team_leaders;
mod teams;
mod trios;

use std::{collections::BTreeMap, time::Duration};

use progress::MoveProgress;
use round::PlanningRound;
use team_leaders::RecentChoices;
use teams::Team;
pub(crate) use teams::{found, founding_leaders};
use tollgate_topology::{ChangeKind, GroupChange, GroupId, NodeId, Now};
pub(crate) use trios::TrioPlanner;

use crate::cluster::{ClusterModel, GroupInfo};

/// Nodes tend to come and go in batches, so the planner waits this long after the last change before it sets new goals.
const NODE_CHANGE_DELAY: Duration = Duration::from_secs(2);
const SET_GOALS_EVERY: Duration = Duration::from_secs(2);
/// An order that has shown no effect in this time is assumed to be lost.
const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
/// Its group then waits behind those that are as urgent, for this long at most.
const WAIT_BEHIND_FOR: Duration = Duration::from_secs(60);
/// If the planner has had nothing to do for this long, any imbalance that remains can be cured only by splitting
/// shards.
const CALM_AFTER: Duration = Duration::from_secs(3);

/// The nodes on which each group belongs.
type Goals = BTreeMap<GroupId, Vec<NodeId>>;

#[derive(Default)]
pub(crate) struct Planner {
    /// The nodes that should hold replicas, as of the planner's last round, and since when that set has been unchanged.
    wanted: Vec<NodeId>,
    wanted_since: Now,
    teams: Vec<Team>,
    goals: Goals,
    set_goals_at: Now,
    /// Orders that have not taken effect yet, and when each was given.
    pending: BTreeMap<GroupId, (GroupChange, Now)>,
    /// When each group last let an order pass without effect, as a shard does while its split is open. It waits behind the others.
    lapsed: BTreeMap<GroupId, Now>,
    recent_leaders: RecentChoices,
    progress: MoveProgress,
    busy_at: Now,
    settled: bool,
}

impl Planner {
    /// Returns the orders to give now, each with the leader to send it to.
    pub fn plan(&mut self, now: Now, cluster: &ClusterModel) -> Vec<(NodeId, GroupChange)> {
        if !self.knows_the_nodes(cluster) {
            self.wanted = cluster.hosts.wanted().map(|host| host.id).collect();
            (self.wanted_since, self.set_goals_at, self.busy_at) =
                (now, now + NODE_CHANGE_DELAY, now + NODE_CHANGE_DELAY);
        }
        self.lapsed.retain(|_, at| now < *at + WAIT_BEHIND_FOR);
        let still_pending = |group: &GroupInfo| {
            let &(order, at) = self.pending.get(&group.route.group)?;
            if has_taken_effect(&order, group) {
                self.lapsed.remove(&order.group);
                return None;
            }
            self.lapsed.extend((now >= at + ORDER_TIMEOUT).then_some((order.group, now)));
            (now < at + ORDER_TIMEOUT).then_some((order.group, (order, at)))
        };
        self.pending = cluster.groups.iter().filter_map(still_pending).collect();

        let may_balance = cluster.settings.balancing && now >= self.wanted_since + NODE_CHANGE_DELAY;
        let mut round = PlanningRound::new(cluster, self.pending.values().map(|(order, _)| order));
        splits::for_size(&mut round);
        if may_balance && splits::for_weight(&mut round) {
            // Let the splits finish before setting goals, since smaller shards are cheaper to move and easier to
            // balance.
            self.set_goals_at = self.set_goals_at.max(now + NODE_CHANGE_DELAY / 2);
        }
        if self.progress.update(now, cluster) || now >= self.set_goals_at {
            self.set_goals_at = now + SET_GOALS_EVERY;
            self.set_goals(cluster);
        }
        round.choose_team_leaders(now, &mut self.recent_leaders, &self.teams, &self.goals);
        round.undo_moves(&self.progress);
        round.move_replicas(&self.goals, &self.lapsed);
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

    fn set_goals(&mut self, cluster: &ClusterModel) {
        if cluster.settings.balancing {
            self.teams = teams::form(&cluster.hosts, &self.teams, &cluster.groups);
        } else {
            // With no teams and no earlier goals, a replica moves only if it cannot stay.
            (self.teams, self.goals) = Default::default();
        }
        self.goals = placement::choose_goals(cluster, &self.teams, &self.goals, &self.progress);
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
