//! Chooses each group's goal: the nodes on which it belongs.
//!
//! The search starts from the earlier goals, and changes one only for a clear gain. After every change, both teams or
//! nodes involved are lighter than the heavier of them was before, so the search terminates.

use std::{cmp::Reverse, collections::BTreeSet, mem};

use tollgate_topology::NodeId;

use super::{Goals, leader_load::LeaderLoad, progress::MoveProgress, teams::Team};
use crate::cluster::{ClusterModel, GroupInfo};
use crate::room::{Fill, Rooms};

/// A move must narrow the gap between two nodes by this share of the mean load, on top of its own weight.
const MARGIN_PERCENT: u64 = 6;

pub(super) fn choose_goals(
    cluster: &ClusterModel,
    teams: &[Team],
    earlier: &Goals,
    progress: &MoveProgress,
) -> Goals {
    let mut draft = DraftPlacement::new(cluster, teams, earlier, progress);
    draft.assign_all();
    if !teams.is_empty() {
        draft.balance_teams();
        while draft.balance_borrowed() {}
    }
    cluster.groups.iter().map(|group| group.route.group).zip(draft.goals).collect()
}

/// The goals while they are being chosen. Groups and teams are identified by their indexes.
struct DraftPlacement<'a> {
    cluster: &'a ClusterModel<'a>,
    teams: &'a [Team],
    margin: u64,
    /// The goal of each group.
    goals: Vec<Vec<NodeId>>,
    /// The groups given to each team.
    team_loads: Vec<TeamLoad>,
    /// The load that these goals put on each node, without the extra load of leading.
    loads: LeaderLoad,
    rooms: Rooms<'a>,
    progress: &'a MoveProgress,
}

#[derive(Clone, Default)]
struct TeamLoad {
    groups: Vec<usize>,
    weight: u64,
}

impl<'a> DraftPlacement<'a> {
    fn new(
        cluster: &'a ClusterModel,
        teams: &'a [Team],
        earlier: &Goals,
        progress: &'a MoveProgress,
    ) -> Self {
        let mut draft = Self {
            cluster,
            teams,
            margin: cluster.mean_load() * MARGIN_PERCENT / 100,
            goals: vec![Vec::new(); cluster.groups.len()],
            team_loads: vec![TeamLoad::default(); teams.len()],
            loads: LeaderLoad::new(cluster),
            rooms: Rooms::new(cluster),
            progress,
        };
        for (position, group) in cluster.groups.iter().enumerate() {
            let goal = earlier.get(&group.route.group).cloned();
            draft.set_goal(position, goal.unwrap_or_else(|| group.members().collect()));
        }
        draft
    }

    /// Gives each group to the team that already has most of its replicas, or else to the lightest team.
    fn assign_all(&mut self) {
        let mut team_of = self.cluster.hosts.each(None);
        for (position, team) in self.teams.iter().enumerate() {
            team.iter().for_each(|&node| team_of[node] = Some(position));
        }
        let mut unassigned = Vec::new();
        for (position, group) in self.cluster.groups.iter().enumerate() {
            let goal = &self.goals[position];
            let missing = |team: usize| self.teams[team].iter().filter(|node| !goal.contains(node)).count();
            let near = goal.iter().filter_map(|&node| team_of[node]);
            match near.min_by_key(|&team| (missing(team), self.leader_load(team, group))) {
                Some(team) => self.assign(position, Some(team)),
                None => unassigned.push((position, group)),
            }
        }
        for (position, group) in unassigned {
            self.assign(position, (0..self.teams.len()).min_by_key(|&team| self.leader_load(team, group)));
        }
    }

    fn leader_load(&self, team: usize, group: &GroupInfo) -> u64 {
        self.teams[team].iter().map(|&node| self.loads.at(node, group)).min().unwrap_or(0)
    }

    /// Chooses a group's members: first the nodes of its team, then its present members, and then the lightest other
    /// nodes. If there are still too few, a replica on a node that is not wanted is better than none.
    fn assign(&mut self, position: usize, team: Option<usize>) {
        let (group, hosts) = (&self.cluster.groups[position], &self.cluster.hosts);
        let mut earlier = self.set_goal(position, Vec::new());
        earlier.sort_by_key(|&node| self.loads.total(node));
        let team_nodes = team.map_or(&[][..], |team| &self.teams[team]);

        let mut goal = Vec::new();
        for node in team_nodes.iter().chain(&earlier).copied().chain(group.members()) {
            // A node that has begun to shed a replica needs more room to keep it after all, so that noise changes no goal.
            let fits = match earlier.contains(&node) {
                true => self.may_hold(node, group, Fill::Tight),
                false if group.has_voter_on(node) => self.may_hold(node, group, Fill::Roomy),
                false => self.may_take(node, group, Fill::Roomy),
            };
            if fits && hosts.admits(&goal, node) {
                goal.push(node);
            }
        }
        let is_repair = group.voters().filter(|&node| !hosts[node].lost).count() < hosts.replication;
        for fill in [Fill::Roomy].into_iter().chain(is_repair.then_some(Fill::Tight)) {
            while let Some(node) = self.lightest_taker(&goal, group, fill) {
                goal.push(node);
            }
        }
        let mut voters =
            Vec::from_iter(group.voters().filter(|&node| !hosts[node].node.lifecycle.is_retired()));
        // Those that have no successor in their zone come first.
        voters.sort_by_key(|&node| (!hosts.admits(&goal, node), !group.members().any(|it| it == node)));
        for node in voters {
            if goal.len() < hosts.replication && !goal.contains(&node) {
                goal.push(node);
            }
        }
        self.set_goal(position, goal);
        if let Some(team) = team {
            self.team_loads[team].groups.push(position);
            self.team_loads[team].weight += group.weight;
        }
    }

    /// Passes groups from the heaviest teams to the lightest. A team with a node down neither gives nor takes.
    fn balance_teams(&mut self) {
        let is_up = |&team: &usize| self.teams[team].iter().all(|&node| self.cluster.hosts[node].is_up());
        let mut ranks: BTreeSet<(u64, usize)> =
            (0..self.teams.len()).filter(is_up).map(|team| (self.team_loads[team].weight, team)).collect();
        while let Some((_, giver)) = ranks.pop_last() {
            let Some(least) = self.weights(giver).filter(|&weight| weight > 0).min() else { continue };
            let burden = self.burden(giver, 0);
            let mut takers = ranks.iter().take_while(|(lighter, _)| lighter + least + self.margin < burden);
            let found =
                takers.find_map(|&(_, taker)| Some((taker, self.best_group_to_pass(giver, burden, taker)?)));
            let Some((taker, group)) = found else { continue };

            ranks.remove(&(self.team_loads[taker].weight, taker));
            self.team_loads[giver].groups.retain(|&other| other != group);
            self.team_loads[giver].weight -= self.cluster.groups[group].weight;
            self.assign(group, Some(taker));
            ranks.extend([giver, taker].map(|team| (self.team_loads[team].weight, team)));
        }
    }

    /// A team's weight after adding a group of weight `extra`. The result is raised if one group is so heavy that its
    /// leader would be the team's busiest node, whichever nodes led the other groups.
    fn burden(&self, team: usize, extra: u64) -> u64 {
        let (weight, heaviest) =
            (self.team_loads[team].weight + extra, self.weights(team).fold(extra, u64::max));
        let seats = self.cluster.hosts.replication as u64;
        weight.max((weight + heaviest) * seats / (seats + 1))
    }

    fn weights(&self, team: usize) -> impl Iterator<Item = u64> {
        self.team_loads[team].groups.iter().map(|&group| self.cluster.groups[group].weight)
    }

    /// Chooses the group to move from `giver` to `taker`. It prefers first the group that needs the fewest replicas
    /// copied, then one that goes from the giver's busiest lane to the taker's idlest, and last the one that best evens
    /// out their weights.
    fn best_group_to_pass(&self, giver: usize, burden: u64, taker: usize) -> Option<usize> {
        let groups = &self.cluster.groups;
        let gap = self.team_loads[giver].weight - self.team_loads[taker].weight;
        let helps = |&&position: &&usize| {
            let group = &groups[position];
            let fits = |&node: &NodeId| {
                self.goals[position].contains(&node) || self.may_take(node, group, Fill::Roomy)
            };
            let gains = group.weight > 0 && self.burden(taker, group.weight) + self.margin < burden;
            gains && self.teams[taker].iter().all(fits)
        };
        let merit = |&&position: &&usize| {
            let group = &groups[position];
            let held_by =
                |team: usize| group.members().filter(|node| self.teams[team].contains(node)).count() as i32;
            let lanes = (self.leader_load(taker, group), Reverse(self.leader_load(giver, group)));
            (held_by(giver) - held_by(taker), lanes, group.weight.abs_diff(gap / 2))
        };
        self.team_loads[giver].groups.iter().filter(helps).min_by_key(merit).copied()
    }

    /// Spreads the replicas that short teams place on other nodes over the lightest nodes. Returns whether it moved
    /// any.
    fn balance_borrowed(&mut self) -> bool {
        let mut changed = false;
        for (team, team_nodes) in self.teams.iter().enumerate() {
            for position in self.team_loads[team].groups.clone() {
                let group = &self.cluster.groups[position];
                let borrowed = self.goals[position].iter().filter(|node| !team_nodes.contains(node));
                let swap = borrowed.filter(|&&node| self.cluster.hosts[node].is_up()).find_map(|&heavy| {
                    let mut goal: Vec<NodeId> =
                        self.goals[position].iter().copied().filter(|&n| n != heavy).collect();
                    let light = self.lightest_taker(&goal, group, Fill::Roomy)?;
                    goal.push(light);
                    (self.loads.total(light) + group.weight + self.margin < self.loads.total(heavy))
                        .then_some(goal)
                });
                if let Some(goal) = swap.filter(|_| group.weight > 0) {
                    self.set_goal(position, goal);
                    changed = true;
                }
            }
        }
        changed
    }

    fn lightest_taker(&self, members: &[NodeId], group: &GroupInfo, fill: Fill) -> Option<NodeId> {
        let hosts = &self.cluster.hosts;
        if members.len() == hosts.replication {
            return None;
        }
        let takers = hosts
            .wanted()
            .map(|host| host.id)
            .filter(|&n| hosts.admits(members, n) && self.may_take(n, group, fill));
        takers.min_by_key(|&node| (self.loads.total(node), self.loads.at(node, group)))
    }

    fn may_hold(&self, node: NodeId, group: &GroupInfo, fill: Fill) -> bool {
        let has_room = || self.rooms.lack(node, group, fill).is_none();
        // Whether a move under way has the room to go on is for `progress` to say.
        let goes_on = fill == Fill::Tight && group.route.membership.on(node).is_some();
        self.cluster.hosts[node].wanted
            && match group.has_voter_on(node) {
                true => !self.cluster.settings.balancing || has_room(),
                false => !self.progress.avoids(group, node) && (goes_on || has_room()),
            }
    }

    fn may_take(&self, node: NodeId, group: &GroupInfo, fill: Fill) -> bool {
        self.cluster.hosts[node].is_up() && self.may_hold(node, group, fill)
    }

    /// Sets a group's goal, and returns the previous one.
    fn set_goal(&mut self, position: usize, goal: Vec<NodeId>) -> Vec<NodeId> {
        let group = &self.cluster.groups[position];
        for &node in &self.goals[position] {
            self.loads.remove(node, group);
            self.rooms.remove(node, group);
        }
        for &node in &goal {
            self.loads.add(node, group);
            self.rooms.add(node, group);
        }
        mem::replace(&mut self.goals[position], goal)
    }
}
