//! The view combined with the latest reports: the model from which the leader plans and answers status requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Index, IndexMut},
};

use tollgate_topology::{GroupId, NodeId, Now, Route};

use crate::{
    DiskUsage, MemoryUsage, NodeLifecycle, NodeRecord, ReplicaReport, ReplicaState, Settings, Traffic, View,
    monitor::{ClusterMonitor, LastReport, RelativeLoad, width},
};

/// A value for every node. Node IDs count from 1 without gaps, so they serve as indexes.
#[derive(Debug, Clone)]
pub(crate) struct PerNode<T>(pub Vec<T>);

impl<T> Index<NodeId> for PerNode<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.0[node.0 as usize - 1]
    }
}

impl<T> IndexMut<NodeId> for PerNode<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut self.0[node.0 as usize - 1]
    }
}

pub(crate) struct ClusterModel<'a> {
    pub view: &'a View,
    pub settings: &'a Settings,
    pub hosts: ShardHosts<'a>,
    /// The shards in ID order, then the directory.
    pub groups: Vec<GroupInfo<'a>>,
    /// Whether nodes with one lane keep their teams' leaders together.
    pub has_team_leaders: bool,
    /// Most of a zone or a third of the cluster is down. The others then need all their strength for payments.
    pub has_outage: bool,
}

pub(crate) struct ShardHosts<'a> {
    all: PerNode<ShardHost<'a>>,
    pub replication: usize,
    /// The most replicas of one group that a zone may hold: one, unless there are too few zones. A zone counts
    /// until its last node is removed, so losing one does not crowd its replicas into the others.
    pub per_zone: usize,
}

pub(crate) struct ShardHost<'a> {
    pub id: NodeId,
    pub node: &'a NodeRecord,
    pub zone: usize,
    /// True if the planner should keep replicas on this node, even while it is briefly down.
    pub wanted: bool,
    /// True if the node is not expected back, so its replicas are replaced ahead of any other move.
    pub lost: bool,
    /// True if the node has been silent for some seconds. One that has only just joined is neither up nor down.
    pub is_down: bool,
    /// True if the node may be given leaderships.
    pub steady: bool,
    /// The node's last report, or `None` if the node is not up.
    pub heard: Option<&'a LastReport>,
    /// For a draining node, how many replicas it keeps of groups that it has left.
    pub leftovers: u32,
}

pub(crate) struct GroupInfo<'a> {
    pub route: &'a Route,
    pub leader: Option<NodeId>,
    /// No leader has reported for a while, or ever.
    pub leaderless: bool,
    /// None has ever reported, and the group is not just new to this leader of the directory.
    pub is_never_led: bool,
    /// Its leader's last report, however old.
    pub report: Option<&'a ReplicaReport>,
    pub heat: f64,
    /// The group's share of the work: the width of its range times its [heat](crate::monitor). IDs are hashes, so the
    /// width predicts the load without noise, even before there is any load.
    pub weight: u64,
}

impl<'a> ClusterModel<'a> {
    pub fn new(now: Now, view: &'a View, replication: u8, monitor: &'a ClusterMonitor) -> Self {
        let mut hosts = ShardHosts::new(&view.nodes, replication.into());
        for host in &mut hosts.all.0 {
            host.heard = monitor.heard(now, host.id);
            host.is_down = monitor.is_down(now, host.id);
            host.steady = monitor.is_steady(now, host.id);
            if host.node.lifecycle == NodeLifecycle::Draining {
                let is_member =
                    |group| view.routes().any(|it| it.group == group && it.membership.on(host.id).is_some());
                host.leftovers = monitor.held_by(now, host.id).filter(|&it| !is_member(it)).count() as u32;
            }
            host.lost = match host.node.lifecycle {
                NodeLifecycle::Active => false,
                NodeLifecycle::Draining => monitor.is_overdue(now, host.id, view),
                NodeLifecycle::GivenUp => !host.is_up(),
                NodeLifecycle::Replaced | NodeLifecycle::Removed => true,
            };
        }
        let group = |route: &'a Route| {
            let figures = monitor.figures(route.group);
            let heat = figures.map_or(RelativeLoad::NORMAL, |figures| figures.heat).value;
            let weight =
                if route.group == GroupId::DIRECTORY { 0.0 } else { width(route.range) as f64 * heat };
            let leader = figures.and_then(|figures| figures.leader(now, route));
            GroupInfo {
                route,
                leader,
                leaderless: !figures.is_some_and(|figures| figures.is_fresh(now)),
                is_never_led: monitor.is_never_led(now, route.group),
                report: figures.map(|figures| &figures.report),
                heat,
                weight: weight as u64,
            }
        };
        let (groups, has_team_leaders) =
            (view.routes().map(group).collect(), view.has_team_leaders(replication, 1));
        Self {
            view,
            settings: &view.settings,
            hosts,
            groups,
            has_team_leaders,
            has_outage: monitor.has_outage,
        }
    }

    pub fn is_in_leader_zone(&self, node: NodeId) -> bool {
        self.settings.leader_zone.as_ref() == Some(&self.hosts[node].node.profile.zone)
    }

    /// Whether the node is up, and hands its shards to its team's leader by itself.
    pub fn follows_anchors(&self, node: NodeId) -> bool {
        self.has_team_leaders && self.hosts[node].is_up() && self.hosts[node].lanes() == 1
    }

    /// Whether one of these nodes should lead all their shards. One small node decides that, since it would undo any other plan.
    pub fn has_team_leader(&self, mut team: impl Iterator<Item = NodeId>) -> bool {
        team.any(|node| self.follows_anchors(node))
    }

    /// Like [`Self::loads`], but a team that is meant to have one leader shares that leader's load, so that only teams are compared.
    pub fn comparable_loads(&self, weigh: impl Fn(&GroupInfo) -> u64) -> PerNode<u64> {
        let is_shared = |group: &GroupInfo| {
            self.has_team_leader(group.voters()) || group.voters().any(|it| self.is_in_leader_zone(it))
        };
        let mut loads = self.loads(|group| if is_shared(group) { 0 } else { weigh(group) });
        for group in self.groups.iter().filter(|group| is_shared(group)) {
            let weight = weigh(group);
            group.voters().for_each(|node| loads[node] += weight + weight / self.hosts.replication as u64);
        }
        loads
    }

    /// Each node's load: the sum of its groups' weights, counted twice where it leads.
    pub fn loads(&self, weigh: impl Fn(&GroupInfo) -> u64) -> PerNode<u64> {
        let mut loads = self.hosts.each(0);
        for group in &self.groups {
            group.voters().chain(group.leader).for_each(|node| loads[node] += weigh(group));
        }
        loads
    }

    /// What each wanted node would carry if the work were even.
    pub fn mean_load(&self) -> u64 {
        let total: u64 = self.groups.iter().map(|group| group.weight).sum();
        total * (self.hosts.replication as u64 + 1) / self.hosts.wanted().count().max(1) as u64
    }

    pub fn groups_on(&self, node: NodeId) -> impl Iterator<Item = &GroupInfo<'a>> {
        self.groups.iter().filter(move |group| group.route.membership.on(node).is_some())
    }

    /// The state of one replica, if its node is up and has reported it.
    pub fn state(&self, group: &GroupInfo, node: NodeId) -> Option<&'a ReplicaState> {
        Some(&self.hosts[node].heard?.replica(group.route.group)?.state)
    }

    pub fn is_serving(&self, group: &GroupInfo, node: NodeId) -> bool {
        matches!(self.state(group, node), Some(ReplicaState::Leading | ReplicaState::Following { .. }))
    }

    /// Whether the node's replica is far enough along to be made leader. A new leader answers nothing until it has
    /// applied its whole log, so it must not be far behind. Nor may it be slow, or it would hand the leadership on.
    pub fn may_lead(&self, group: &GroupInfo, node: NodeId) -> bool {
        const CLOSE_BEHIND: u64 = 64;
        let is_close = matches!(
            self.state(group, node),
            Some(ReplicaState::Leading | ReplicaState::Following { lag: ..CLOSE_BEHIND })
        );
        is_close && self.hosts[node].steady && !group.slow_voters().contains(&node)
    }
}

impl<'a> ShardHosts<'a> {
    /// The hosts as they are before any has reported.
    pub fn new(nodes: &'a [NodeRecord], replication: usize) -> Self {
        let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        let host = |node: &'a NodeRecord| {
            let unused = zones.len();
            let zone = *zones.entry(&node.profile.zone).or_insert(unused);
            // A node that has joined in another's place gets nothing while that one's disk is still needed. The operator
            // is about to put that disk back, and whatever this one held would go with it.
            let has_its_place = !node.lifecycle.is_retired()
                && names.insert(&node.profile.name) & addresses.insert(&node.profile.peer_address);
            let wanted =
                has_its_place && node.lifecycle == NodeLifecycle::Active && node.profile.role.hosts_shards();
            ShardHost {
                id: node.id,
                node,
                zone,
                wanted,
                lost: false,
                is_down: false,
                steady: false,
                heard: None,
                leftovers: 0,
            }
        };
        let mut hosts = Self { all: PerNode(nodes.iter().map(host).collect()), replication, per_zone: 1 };
        let counts =
            |host: &ShardHost| host.node.profile.role.hosts_shards() && !host.node.lifecycle.is_retired();
        while hosts.per_zone < replication && hosts.seats(counts) < replication {
            hosts.per_zone += 1;
        }
        hosts
    }

    pub fn iter(&self) -> impl Iterator<Item = &ShardHost<'a>> {
        self.all.0.iter()
    }

    pub fn wanted(&self) -> impl Iterator<Item = &ShardHost<'a>> {
        self.iter().filter(|host| host.wanted)
    }

    pub fn each<T: Clone>(&self, value: T) -> PerNode<T> {
        PerNode(vec![value; self.all.0.len()])
    }

    /// The most replicas of one group that the chosen hosts could hold between them.
    pub fn seats(&self, chosen: impl Fn(&ShardHost) -> bool) -> usize {
        let mut sizes: BTreeMap<usize, usize> = BTreeMap::new();
        self.iter().filter(|host| chosen(host)).for_each(|host| *sizes.entry(host.zone).or_default() += 1);
        sizes.values().map(|&size| size.min(self.per_zone)).sum()
    }

    /// Whether a group with these members has room for `node`, both in all and in that node's zone.
    pub fn admits(&self, members: &[NodeId], node: NodeId) -> bool {
        members.len() < self.replication
            && !members.contains(&node)
            && members.iter().filter(|&&member| self[member].zone == self[node].zone).count() < self.per_zone
    }
}

impl<'a> Index<NodeId> for ShardHosts<'a> {
    type Output = ShardHost<'a>;

    fn index(&self, node: NodeId) -> &ShardHost<'a> {
        &self.all[node]
    }
}

impl ShardHost<'_> {
    pub fn is_up(&self) -> bool {
        self.heard.is_some()
    }

    /// Whether an operator may count on this node. Being up is not enough, since the last report from a disk that has
    /// been replaced stays fresh for some seconds.
    pub fn is_present(&self) -> bool {
        self.is_up() && !self.node.lifecycle.is_retired()
    }

    pub fn build(&self) -> Option<String> {
        self.heard.map(|heard| heard.build.clone())
    }

    pub fn memory(&self) -> MemoryUsage {
        self.heard.map(|heard| heard.memory).unwrap_or_default()
    }

    pub fn disk(&self) -> Option<DiskUsage> {
        self.heard?.disk
    }

    pub fn is_disk_nearly_full(&self) -> bool {
        self.heard
            .is_some_and(|heard| heard.alarms.iter().any(|it| it.kind == crate::AlarmKind::DiskNearlyFull))
    }

    pub fn traffic(&self) -> Traffic {
        self.heard.map(|heard| heard.traffic).unwrap_or_default()
    }

    pub fn lanes(&self) -> usize {
        self.heard.map_or(1, |heard| heard.lanes.len())
    }
}

impl GroupInfo<'_> {
    /// Whether its voters are exactly these nodes.
    pub fn is_at(&self, goal: &[NodeId]) -> bool {
        self.voters().count() == goal.len() && self.voters().all(|node| goal.contains(&node))
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.route.membership.voters().map(|replica| replica.node)
    }

    pub fn has_voter_on(&self, node: NodeId) -> bool {
        self.voters().any(|it| it == node)
    }

    /// Its members once the move under way is over.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.route.membership.new_voters().map(|replica| replica.node)
    }

    pub fn slow_voters(&self) -> &[NodeId] {
        self.report.map_or(&[], |report| &report.slow_voters)
    }

    pub fn bytes(&self) -> u64 {
        self.report.map_or(0, |report| report.bytes)
    }

    pub fn coins(&self) -> u64 {
        self.report.map_or(0, |report| report.coins)
    }

    /// The group's current load, in requests a second.
    pub fn load(&self) -> u32 {
        self.leader.and(self.report).map_or(0, |report| report.load)
    }

    /// The group's lane on a node that has this many lanes.
    pub fn lane(&self, lanes: usize) -> usize {
        usize::from(self.route.group.lane_key()) % lanes
    }
}
