//! One round of orders: the next step towards each group's goal, as far as the nodes have room for it.

use std::collections::BTreeMap;

use tollgate_probe::reached;
use tollgate_topology::{ChangeKind, GroupChange, GroupId, NodeId, Now};

use super::team_leaders::{RecentChoices, TeamLeaders};
use super::{Goals, leader_load::LeaderLoad, progress::MoveProgress, teams::Team};
use crate::NodeLifecycle;
use crate::cluster::{ClusterModel, GroupInfo, PerNode};

/// Each leadership transfer or split pauses its shard briefly, so a node is asked for only this many at once.
const PAUSES_PER_NODE: u32 = 2;
/// No shard is split while one of its nodes has this many replicas. Each takes memory, files and heartbeats, and shards
/// never merge. With the default `split_coins`, so many hold more coins than any machine does.
const MAX_REPLICAS: u32 = 2048;
/// The gap between two nodes must exceed a group's weight by a quarter, and by this share of the mean load, before
/// it is worth a handover.
const MARGIN_PERCENT: u64 = 1;

pub(super) struct PlanningRound<'a> {
    pub cluster: &'a ClusterModel<'a>,
    /// Each new order, and the leader to send it to.
    pub orders: Vec<(NodeId, GroupChange)>,
    /// The step that each group has been ordered to take, in this round or a recent one.
    steps: BTreeMap<GroupId, ChangeKind>,
    busy: PerNode<ActiveTransfers>,
    /// Each node's replicas, counting those that the splits in `steps` will make.
    replicas: PerNode<u32>,
    team_leaders: TeamLeaders,
}

#[derive(Clone, Copy, Default)]
struct ActiveTransfers {
    sending: u32,
    receiving: u32,
    pauses: u32,
}

impl<'a> PlanningRound<'a> {
    pub fn new<'b>(cluster: &'a ClusterModel, pending: impl Iterator<Item = &'b GroupChange>) -> Self {
        let steps = pending.map(|order| (order.group, order.step)).collect();
        let (busy, replicas) = (cluster.hosts.each(ActiveTransfers::default()), cluster.hosts.each(0));
        let (orders, team_leaders) = Default::default();
        let mut round = Self { cluster, orders, steps, busy, replicas, team_leaders };
        for group in &cluster.groups {
            let shards = if matches!(round.step_of(group), Some(ChangeKind::Split(_))) { 2 } else { 1 };
            group.route.membership.nodes().for_each(|node| round.replicas[node] += shards);
            // A learner that has its snapshot no longer counts as a transfer. It may wait long for a missing voter, and
            // must not hold up repairs meanwhile.
            let learner = group.route.membership.learner().map(|learner| learner.id.node);
            let copying = learner
                .filter(|&to| !cluster.is_serving(group, to))
                .map(|to| ChangeKind::Move { from: None, to });
            if let Some((leader, step)) = group.leader.zip(copying.or(round.step_of(group))) {
                round.count(leader, step);
            }
        }
        round
    }

    pub fn step_of(&self, group: &GroupInfo) -> Option<ChangeKind> {
        self.steps.get(&group.route.group).copied()
    }

    /// The group's leader, if the group can take an order: none is pending, and its last report matches its route.
    pub fn free_leader(&self, group: &GroupInfo) -> Option<NodeId> {
        let (route, reported) = (group.route, &group.report?.route);
        let current =
            (reported.range, reported.membership.version) == (route.range, route.membership.version);
        group.leader.filter(|_| current && self.step_of(group).is_none())
    }

    /// Whether the group may do work that can wait. Every voter must be serving, so that it can spare one for a moment.
    pub fn is_healthy(&self, group: &GroupInfo) -> bool {
        !self.cluster.has_outage && group.voters().all(|node| self.cluster.is_serving(group, node))
    }

    /// Gives the order, unless the group or a node is too busy for it. Returns whether it did.
    pub fn order(&mut self, group: &GroupInfo, step: ChangeKind) -> bool {
        let Some(leader) = self.free_leader(group) else { return false };
        let limit = self.cluster.settings.moves_per_node;
        let has_room = match step {
            // Neither of these copies anything, and a move that waits for a dead voter needs one of them to finish.
            ChangeKind::Drop(_) => true,
            ChangeKind::Move { to, .. } if group.route.membership.on(to).is_some() => true,
            _ if group.route.membership.is_moving() => false,
            ChangeKind::Move { to, .. } => {
                self.busy[leader].sending < limit && self.busy[to].receiving < limit
            }
            ChangeKind::Split(_) if group.voters().any(|node| self.replicas[node] >= MAX_REPLICAS) => false,
            ChangeKind::Lead(_) | ChangeKind::Split(_) | ChangeKind::Witnesses { .. } => {
                self.busy[leader].pauses < PAUSES_PER_NODE
            }
        };
        if has_room {
            let route = group.route;
            self.count(leader, step);
            if matches!(step, ChangeKind::Split(_)) {
                group.voters().for_each(|node| self.replicas[node] += 1);
            }
            self.steps.insert(route.group, step);
            let order = GroupChange {
                group: route.group,
                range: route.range,
                version: route.membership.version,
                step,
            };
            self.orders.push((leader, order));
        }
        has_room
    }

    fn count(&mut self, leader: NodeId, step: ChangeKind) {
        match step {
            ChangeKind::Move { to, .. } => {
                self.busy[leader].sending += 1;
                self.busy[to].receiving += 1;
            }
            ChangeKind::Lead(_) | ChangeKind::Split(_) | ChangeKind::Witnesses { .. } => {
                self.busy[leader].pauses += 1
            }
            ChangeKind::Drop(_) => {}
        }
    }

    pub fn choose_team_leaders(
        &mut self,
        now: Now,
        recent: &mut RecentChoices,
        teams: &[Team],
        goals: &Goals,
    ) {
        if self.cluster.has_team_leaders {
            self.team_leaders =
                TeamLeaders::choose((now, recent), self.cluster, (teams, goals), |it| self.next_leader(it));
        }
    }

    /// Undoes the moves that have stalled or whose new nodes lack room, and in an outage the copying that can wait.
    pub fn undo_moves(&mut self, progress: &MoveProgress) {
        let cluster = self.cluster;
        for group in &cluster.groups {
            let members = &group.route.membership;
            let Some(to) = members.learner().map(|it| it.id.node) else { continue };
            let can_wait = members.leaving.is_some() && !group.voters().any(|it| cluster.hosts[it].lost);
            let is_put_off = cluster.has_outage && can_wait && !cluster.is_serving(group, to);
            if progress.avoids(group, to) || is_put_off {
                reached("directory: undoing a move");
                if self.order(group, ChangeKind::Drop(to)) && is_put_off {
                    tracing::info!(group = %group.route.group, %to, "undoing a move that can wait for an outage to end");
                }
            }
        }
    }

    /// Repairs go first, then drains, then the groups that have the least way left to go.
    pub fn move_replicas(&mut self, goals: &Goals, lapsed: &BTreeMap<GroupId, Now>) {
        let cluster = self.cluster;
        let with_goal = |group: &'a GroupInfo| Some((group, goals.get(&group.route.group)?));
        let mut misplaced: Vec<_> =
            cluster.groups.iter().filter_map(with_goal).filter(|(g, goal)| !g.is_at(goal)).collect();
        misplaced.sort_by_cached_key(|(group, goal)| {
            let all_wanted = group.voters().all(|node| cluster.hosts[node].wanted);
            let copies = group.voters().filter(|&node| !cluster.hosts[node].lost).count();
            let way_left = group.voters().filter(|node| !goal.contains(node)).count();
            (copies, all_wanted, lapsed.get(&group.route.group), way_left)
        });
        let mut leader_load = LeaderLoad::new(cluster);
        for group in &cluster.groups {
            self.next_leader(group).into_iter().for_each(|leader| leader_load.add(leader, group));
        }
        for (group, goal) in misplaced {
            let Some(step) = self.next_step(group, goal, &leader_load) else { continue };
            if let (true, ChangeKind::Lead(successor)) = (self.order(group, step), step) {
                leader_load.add(successor, group);
            }
        }
    }

    fn next_step(&self, group: &GroupInfo, goal: &[NodeId], leading: &LeaderLoad) -> Option<ChangeKind> {
        let (leader, hosts) = (self.free_leader(group)?, &self.cluster.hosts);
        let members = &group.route.membership;
        let leaving: Vec<NodeId> = group.voters().filter(|node| !goal.contains(node)).collect();
        let lost: Vec<NodeId> =
            leaving.iter().copied().filter(|&it| hosts[it].lost && it != leader).collect();

        // A restarted replica must hear from every voter, so one that can never come back is dropped at once. Any other
        // keeps its vote until its successor has caught up: even a disk that was replaced may only be unmounted.
        if let Some(&gone) = lost.iter().find(|&&node| hosts[node].node.lifecycle == NodeLifecycle::Removed) {
            reached("directory: dropping a lost replica");
            return Some(ChangeKind::Drop(gone));
        }
        if let Some(learner) = members.learner() {
            let is_repair = members.leaving.is_none_or(|leaving| hosts[leaving.node].lost);
            return Some(ChangeKind::Move {
                from: Some(*lost.first().filter(|_| !is_repair)?),
                to: learner.id.node,
            });
        }
        let short = group.voters().count() < hosts.replication;
        if !lost.is_empty() {
            reached("directory: replacing a silent replica");
            return self.best_move(group, goal, if short { &[] } else { &lost }, leading);
        }
        // A missing replica cannot wait for an outage to end. After a rebuild, the lost nodes never come back.
        let all_serve = group.voters().all(|node| self.cluster.is_serving(group, node));
        if !all_serve || (self.cluster.has_outage && !short) {
            return None;
        }
        // Move the leadership first, so that the new leader sends the remaining snapshots and spares the old nodes when
        // the cluster grows. But not while a replica is missing: each new leader of the directory plans from scratch,
        // and might hand the leadership straight back instead of repairing.
        let successors =
            group.voters().filter(|&node| goal.contains(&node) && self.cluster.may_lead(group, node));
        if let Some(successor) = successors
            .min_by_key(|&node| {
                (
                    Some(node) != self.team_leaders.of(group),
                    !self.cluster.is_in_leader_zone(node),
                    leading.at(node, group),
                )
            })
            .filter(|_| leaving.contains(&leader) && !short && !self.team_leaders.follows_its_anchor(group))
        {
            return Some(ChangeKind::Lead(successor));
        }
        self.best_move(group, goal, if short { &[] } else { &leaving }, leading)
    }

    /// A move to a node of the goal, which replaces one of `leaving` if there are any.
    fn best_move(
        &self,
        group: &GroupInfo,
        goal: &[NodeId],
        leaving: &[NodeId],
        leading: &LeaderLoad,
    ) -> Option<ChangeKind> {
        let (leader, hosts) = (group.leader?, &self.cluster.hosts);
        let arriving = goal.iter().copied().filter(|&node| group.route.membership.on(node).is_none());
        let moves = arriving.filter(|&to| hosts[to].wanted && hosts[to].steady).map(|to| {
            let rank =
                |&&from: &&NodeId| (hosts[from].zone != hosts[to].zone, hosts[from].wanted, from == leader);
            (leaving.iter().min_by_key(rank).copied(), to)
        });
        let limit = self.cluster.settings.moves_per_node;
        let (from, to) = moves.min_by_key(|&(from, to)| {
            let staying: Vec<NodeId> = group.voters().filter(|&node| Some(node) != from).collect();
            let receiving = self.busy[to].receiving;
            (
                !hosts.admits(&staying, to),
                receiving >= limit,
                from.map(|from| hosts[from].wanted),
                // The shard then arrives with its new team's leader, and does not draw the team to another.
                self.team_leaders.of(group).is_some_and(|chosen| chosen != to),
                from == Some(leader),
                receiving,
                leading.at(to, group),
            )
        })?;
        Some(ChangeKind::Move { from, to })
    }

    /// Hands leaderships from busy nodes and lanes to idle ones, counting every group as already at its goal.
    pub fn move_leaders(&mut self, goals: &Goals) {
        let (cluster, hosts) = (self.cluster, &self.cluster.hosts);
        let mut leader_load = LeaderLoad::new(cluster);
        // While a node is still receiving groups, it is too early to tell which it will lead.
        let mut filling = hosts.each(false);
        let mut at_goal = Vec::new();
        for group in &cluster.groups {
            let Some(goal) = goals.get(&group.route.group) else { continue };
            for node in goal.iter().copied().chain(self.next_leader(group).filter(|node| goal.contains(node)))
            {
                leader_load.add(node, group);
                filling[node] |= hosts[node].is_up() && group.route.membership.on(node).is_none();
            }
            at_goal.extend((group.weight > 0 && group.is_at(goal)).then_some(group));
        }

        let margin = cluster.mean_load() * MARGIN_PERCENT / 100;
        for group in at_goal {
            if cluster.has_team_leader(group.voters()) {
                self.gather(group);
                continue;
            }
            let Some(leader) = group.leader.filter(|&leader| !filling[leader]) else { continue };
            let is_allowed = |node| cluster.settings.leader_zone.is_none() || cluster.is_in_leader_zone(node);
            let fit =
                |&node: &NodeId| hosts[node].wanted && is_allowed(node) && cluster.may_lead(group, node);
            let rank = |node, extra| (!cluster.is_in_leader_zone(node), leader_load.at(node, group) + extra);
            let Some(successor) = group.voters().filter(fit).min_by_key(|&node| rank(node, 0)) else {
                continue;
            };
            let gains = rank(successor, group.weight + margin.max(group.weight / 4)) < rank(leader, 0);
            if gains && self.order(group, ChangeKind::Lead(successor)) {
                leader_load.remove(leader, group);
                leader_load.add(successor, group);
            }
        }
    }

    fn gather(&mut self, group: &GroupInfo) {
        let is_due = |&chosen: &NodeId| {
            group.leader != Some(chosen)
                && self.cluster.may_lead(group, chosen)
                && !self.team_leaders.follows_its_anchor(group)
        };
        if let Some(chosen) = self.team_leaders.of(group).filter(is_due) {
            self.order(group, ChangeKind::Lead(chosen));
        }
    }

    fn next_leader(&self, group: &GroupInfo) -> Option<NodeId> {
        if let Some(ChangeKind::Lead(successor)) = self.step_of(group) {
            Some(successor)
        } else {
            group.leader
        }
    }
}
