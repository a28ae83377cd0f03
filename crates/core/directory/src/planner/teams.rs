//! Teams: disjoint sets of nodes, each with one node for every replica of a group. The literature calls them copysets.
//!
//! A node whose groups all lie on its own team replicates only within that team, so with three replicas its Raft
//! traffic shares two links however large the cluster is. Where the zones are uneven some teams are *short* of nodes,
//! and their groups borrow nodes from other teams.

use std::{cmp::Reverse, collections::BTreeMap};

use tollgate_topology::NodeId;

use crate::{
    NodeRecord, Settings,
    cluster::{GroupInfo, ShardHosts},
};

pub(super) type Team = Vec<NodeId>;

/// A short team makes the nodes that it borrows the busiest of all. So empty nodes that are left over stay spare,
/// ready for the next repair, as long as they are no more than one in this many.
const NODES_PER_SPARE: usize = 16;

/// Divides the wanted nodes into teams. It keeps the `earlier` teams where it can, and then follows the members
/// of the groups, so that as little as possible has to move.
pub(super) fn form(hosts: &ShardHosts, earlier: &[Team], groups: &[GroupInfo]) -> Vec<Team> {
    let mut counts: BTreeMap<Team, usize> = BTreeMap::new();
    for group in groups {
        let mut members: Team = group.members().collect();
        members.sort();
        *counts.entry(members).or_default() += 1;
    }
    let mut commonest: Vec<&Team> = counts.keys().collect();
    commonest.sort_by_key(|&members| Reverse(counts[members]));
    let seeds = || earlier.iter().chain(commonest.iter().copied());

    let (mut pool, wanted) = (Pool::new(hosts), hosts.wanted().count());
    let mut teams = Vec::new();
    // First keep the complete teams, then fill up incomplete ones, and last form teams of nodes that hold nothing.
    for seed in seeds() {
        if pool.free_part(seed).len() == hosts.replication {
            teams.push(pool.take_team(seed));
        }
    }
    let mut broken: Vec<&Team> = seeds().collect();
    broken.sort_by_cached_key(|seed| Reverse(pool.free_part(seed).len()));
    for seed in broken {
        if !pool.free_part(seed).is_empty() {
            teams.push(pool.take_team(seed));
        }
    }
    while !pool.zones.is_empty() {
        let left_over: usize = pool.zones.values().map(Vec::len).sum();
        let team = pool.take_team(&[]);
        if team.len() < hosts.replication && left_over * NODES_PER_SPARE <= wanted {
            break;
        }
        teams.push(team);
    }
    teams
}

/// The wanted nodes that have no team yet, in ID order by zone. No zone here is empty.
struct Pool<'a> {
    hosts: &'a ShardHosts<'a>,
    zones: BTreeMap<usize, Vec<NodeId>>,
}

impl<'a> Pool<'a> {
    fn new(hosts: &'a ShardHosts<'a>) -> Self {
        let mut zones: BTreeMap<usize, Vec<NodeId>> = BTreeMap::new();
        hosts.wanted().for_each(|host| zones.entry(host.zone).or_default().push(host.id));
        Self { hosts, zones }
    }

    /// As many of `seed` as are free and may share a group.
    fn free_part(&self, seed: &[NodeId]) -> Team {
        let mut team = Team::new();
        for &node in seed {
            let free =
                self.zones.get(&self.hosts[node].zone).is_some_and(|zone| zone.binary_search(&node).is_ok());
            if free && self.hosts.admits(&team, node) {
                team.push(node);
            }
        }
        team
    }

    /// Fills up the free part of `seed` from the largest zones, which leaves the fewest nodes over.
    fn take_team(&mut self, seed: &[NodeId]) -> Team {
        let mut team = self.free_part(seed);
        team.iter().for_each(|&node| self.take(node));
        loop {
            let zones = self.zones.values().filter(|zone| self.hosts.admits(&team, zone[0]));
            let Some(&[node, ..]) = zones.min_by_key(|zone| Reverse(zone.len())).map(Vec::as_slice) else {
                return team;
            };
            self.take(node);
            team.push(node);
        }
    }

    fn take(&mut self, node: NodeId) {
        self.zones.entry(self.hosts[node].zone).or_default().retain(|&other| other != node);
        self.zones.retain(|_, zone| !zone.is_empty());
    }
}

/// The members of each founding shard, its leader first. A node leads a run of neighbouring shards.
pub(crate) fn found(nodes: &[NodeRecord], replication: usize, settings: &Settings) -> Vec<Vec<NodeId>> {
    let hosts = ShardHosts::new(nodes, replication);
    let each = settings.replicas_for(hosts.wanted().count(), replication);
    let mut borrowed = hosts.each(0);
    let mut shards = Vec::new();
    for team in form(&hosts, &[], &[]) {
        for shard in 0..each {
            let mut members = team.clone();
            members.rotate_left(shard * team.len() / each);
            while members.len() < replication {
                let candidates =
                    hosts.wanted().map(|host| host.id).filter(|&node| hosts.admits(&members, node));
                let node =
                    candidates.min_by_key(|&node| borrowed[node]).expect("there is a host for every replica");
                borrowed[node] += 1;
                members.push(node);
            }
            shards.push(members);
        }
    }
    shards
}

/// For each node of a founding team, the one that leads first if the team has one leader. The zones take turns.
pub(crate) fn founding_leaders(nodes: &[NodeRecord], replication: usize) -> BTreeMap<NodeId, NodeId> {
    let teams = form(&ShardHosts::new(nodes, replication), &[], &[]);
    let seats = teams.iter().enumerate();
    seats.flat_map(|(turn, team)| team.iter().map(move |&node| (node, team[turn % team.len()]))).collect()
}
