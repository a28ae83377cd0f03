//! The failure detector and load monitor of the directory's leader. None of its state is replicated: a new leader
//! collects reports from scratch, and gives every node its whole grace period again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tollgate_probe::reached;
use tollgate_topology::{GroupId, IdRange, Incarnation, NodeId, Now, Route, Timestamp};

use crate::{
    Alarm, DiskUsage, LaneReport, MemoryUsage, NodeLifecycle, NodeRecord, Origin, ReplicaReport,
    ReplicaState, Traffic, View, timeouts::DOWN_AFTER,
};

/// A node that has been up for this long may be given leaderships.
const STEADY_AFTER: Duration = Duration::from_secs(3);
/// Heat is the median of this many samples, so a burst of 40 s or less moves nothing.
const HEAT_SAMPLES: usize = 9;
/// Heat ignores smaller changes than this, so under a steady load the planner sees no noise at all.
const HEAT_STEP: f64 = 0.15;
/// From this heat on, halving a shard's range is unlikely to halve its load.
pub(crate) const HOT: f64 = 1.5;
const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// Requests a second that are added to both sides of a heat ratio, so that random variation at low load is ignored.
const NOISE_LOAD: f64 = 200.0;

pub(crate) struct ClusterMonitor {
    began: Now,
    nodes: BTreeMap<NodeId, LastReport>,
    /// When each node joined, for those that joined under this leader.
    joined: BTreeMap<NodeId, Now>,
    /// When each node was last seen to be part of an outage. Its grace period runs from then.
    last_in_outage: BTreeMap<NodeId, Now>,
    /// Whether there is such an outage now.
    pub has_outage: bool,
    groups: BTreeMap<GroupId, GroupFigures>,
    /// The groups for which no leader has ever reported here, and since when they have been in the view.
    unreported: BTreeMap<GroupId, Now>,
    sample_at: Now,
}

pub(crate) struct LastReport {
    incarnation: Incarnation,
    at: Now,
    pub up_since: Now,
    stopping: bool,
    pub saved_view_version: u64,
    wall_clock: Timestamp,
    pub build: String,
    pub memory: MemoryUsage,
    pub disk: Option<DiskUsage>,
    pub alarms: Vec<Alarm>,
    pub traffic: Traffic,
    pub lanes: Vec<LaneReplicas>,
}

#[derive(Clone, Default)]
pub(crate) struct LaneReplicas {
    replicas: Vec<ReplicaReport>,
    has_reported: bool,
    /// The time in the stamp that the report echoed. It was made after that, however late it arrived.
    made_after: Now,
}

/// The latest report of a group's leader.
pub(crate) struct GroupFigures {
    pub report: ReplicaReport,
    leader: NodeId,
    at: Now,
    pub heat: RelativeLoad,
}

/// A shard's *heat*: its sustained load, divided by what a range of its width would get if the load were uniform.
#[derive(Clone, Copy)]
pub(crate) struct RelativeLoad {
    pub value: f64,
    samples: [f64; HEAT_SAMPLES],
    /// It has been [shared out](Self::after_split) since the last sample.
    is_halved: bool,
}

impl RelativeLoad {
    pub const NORMAL: Self = Self { value: 1.0, samples: [1.0; HEAT_SAMPLES], is_halved: false };

    /// The heat of the part `new` of a shard that has been split, from what is `known` of its source before or after that.
    /// A hot shard is cut where its load halves, however narrow that leaves a part.
    fn after_split(self, known: IdRange, new: IdRange) -> Self {
        if known == new || self.value < HOT && !self.is_halved {
            return self;
        }
        let share = if known.contains_prefix(new.first) { 0.5 } else { 1.0 };
        let factor = share * width(known) as f64 / width(new) as f64;
        Self { value: self.value * factor, samples: self.samples.map(|it| it * factor), is_halved: true }
    }

    fn sample(&mut self, ratio: f64) {
        self.is_halved = false;
        self.samples.rotate_left(1);
        self.samples[0] = ratio;
        let mut sorted = self.samples;
        sorted.sort_by(f64::total_cmp);
        let median = sorted[HEAT_SAMPLES / 2];
        if (median / self.value - 1.0).abs() > HEAT_STEP {
            self.value = median;
        }
    }
}

impl GroupFigures {
    pub fn is_fresh(&self, now: Now) -> bool {
        now < self.at + DOWN_AFTER
    }

    /// The group's leader, if it is still heard from and `route` knows of no later one.
    pub fn leader(&self, now: Now, route: &Route) -> Option<NodeId> {
        (self.is_fresh(now) && self.report.route.term >= route.term).then_some(self.leader)
    }
}

impl ClusterMonitor {
    pub fn new(now: Now) -> Self {
        let (nodes, joined, last_in_outage, has_outage, groups, unreported) = Default::default();
        Self {
            began: now,
            nodes,
            joined,
            last_in_outage,
            has_outage,
            groups,
            unreported,
            sample_at: now + SAMPLE_EVERY,
        }
    }

    pub fn record_report(&mut self, now: Now, origin: Origin, made_after: Now, lane_report: LaneReport) {
        for report in lane_report.replicas.iter().filter(|report| report.state == ReplicaState::Leading) {
            self.record_leader_report(now, origin.node, report);
        }
        let Origin { node, incarnation, lane, lanes } = origin;
        let earlier = self.nodes.remove(&node);
        let (up_since, mut replicas) = earlier
            .filter(|heard| heard.incarnation == incarnation && now < heard.at + DOWN_AFTER)
            .map_or((now, Vec::new()), |heard| (heard.up_since, heard.lanes));
        replicas.resize(lanes.into(), LaneReplicas::default());
        replicas[usize::from(lane)] =
            LaneReplicas { replicas: lane_report.replicas, has_reported: true, made_after };
        let LaneReport {
            build, memory, disk, traffic, stopping, alarms, wall_clock, saved_view_version, ..
        } = lane_report;
        let heard = LastReport {
            incarnation,
            at: now,
            up_since,
            stopping,
            saved_view_version,
            wall_clock,
            build,
            memory,
            disk,
            alarms,
            traffic: *traffic,
            lanes: replicas,
        };
        self.nodes.insert(node, heard);
    }

    fn record_leader_report(&mut self, now: Now, leader: NodeId, report: &ReplicaReport) {
        let group = report.route.group;
        // A new shard inherits the heat of its source, which is the shard just below it.
        let nearest = self.groups.range(..=group).next_back().map(|(_, figures)| figures);
        if nearest.is_some_and(|known| {
            known.report.route.group == group && known.report.route.term > report.route.term
        }) {
            return;
        }
        let heat = nearest.map_or(RelativeLoad::NORMAL, |it| {
            it.heat.after_split(it.report.route.range, report.route.range)
        });
        self.groups.insert(group, GroupFigures { report: report.clone(), leader, at: now, heat });
    }

    /// Starts a new node's grace period.
    pub fn note_join(&mut self, now: Now, node: NodeId) {
        self.joined.insert(node, now);
    }

    pub fn tick(&mut self, now: Now, view: &View) {
        self.postpone_repairs_in_outages(now, view);
        let unreported = view.routes().map(|route| route.group).filter(|it| !self.groups.contains_key(it));
        self.unreported = unreported.map(|it| (it, *self.unreported.get(&it).unwrap_or(&now))).collect();
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_EVERY;
            self.sample_heat();
        }
    }

    /// Postpones repairs during a large outage. If most of a zone or a third of the cluster is down, it is more likely
    /// cut off than broken, and copying all its data would overload the survivors just when they carry its load.
    ///
    /// This counts machines, by their addresses. A replaced node that is active again shares one with its successor.
    fn postpone_repairs_in_outages(&mut self, now: Now, view: &View) {
        #[derive(Default)]
        struct Zone<'a> {
            machines: BTreeSet<&'a str>,
            machines_up: BTreeSet<&'a str>,
            nodes_down: Vec<NodeId>,
        }
        let mut zones: BTreeMap<&str, Zone> = BTreeMap::new();
        for node in &view.nodes {
            if node.lifecycle == NodeLifecycle::Active && node.profile.role.hosts_shards() {
                let zone = zones.entry(&node.profile.zone).or_default();
                zone.machines.insert(&node.profile.peer_address);
                if self.is_down(now, node.id) {
                    zone.nodes_down.push(node.id);
                } else {
                    zone.machines_up.insert(&node.profile.peer_address);
                }
            }
        }
        let count = |zone: &Zone| (zone.machines.len(), zone.machines.len() - zone.machines_up.len());
        let (hosts, all_down) =
            zones.values().map(count).fold((0, 0), |(a, b), (size, down)| (a + size, b + down));
        self.has_outage = false;
        for zone in zones.into_values() {
            let (size, down) = count(&zone);
            if (down > 1 && 2 * down > size) || (all_down > 1 && 3 * all_down > hosts) {
                reached("directory: outage holds repairs back");
                self.has_outage = true;
                self.last_in_outage.extend(zone.nodes_down.into_iter().map(|node| (node, now)));
            }
        }
    }

    fn sample_heat(&mut self) {
        let total: f64 = self.groups.values().map(|figures| f64::from(figures.report.load)).sum();
        let count = self.groups.len() as f64;
        for GroupFigures { report, heat, .. } in self.groups.values_mut() {
            let share = width(report.route.range) as f64 / width(IdRange::ALL) as f64;
            // The full amount would hide any load on a very narrow shard.
            let noise = NOISE_LOAD * (2.0 * share * count).min(1.0);
            heat.sample((f64::from(report.load) + noise) / (total * share + noise));
        }
    }

    /// Whether this leader has collected reports for long enough to tell which nodes are down.
    pub fn is_warm(&self, now: Now, view: &View) -> bool {
        let has_reported =
            |node: &NodeRecord| self.nodes.contains_key(&node.id) || node.lifecycle.is_retired();
        now >= self.began + DOWN_AFTER || view.nodes.iter().all(has_reported)
    }

    /// What the node last said, if it is up.
    pub fn heard(&self, now: Now, node: NodeId) -> Option<&LastReport> {
        self.nodes.get(&node).filter(|heard| now < heard.at + DOWN_AFTER)
    }

    /// The groups of which the node may still have a replica, by its own word. One that is down keeps those that were removed before
    /// it fell silent, since it had yet to show that their groups have all their payments.
    pub fn held_by(&self, now: Now, node: NodeId) -> impl Iterator<Item = GroupId> {
        let is_up = self.heard(now, node).is_some();
        let lanes = self.nodes.get(&node).into_iter().flat_map(|heard| &heard.lanes);
        let routes = lanes.flat_map(|lane| &lane.replicas).map(|report| &report.route);
        routes
            .filter(move |it| is_up || (it.membership.version > 0 && it.membership.on(node).is_none()))
            .map(|it| it.group)
    }

    /// What the node's wall clock reads by now, if it is up.
    pub fn wall_clock(&self, now: Now, node: NodeId) -> Option<Timestamp> {
        self.heard(now, node).map(|heard| heard.wall_clock + now.saturating_sub(heard.at))
    }

    /// The median of the wall clocks of the nodes that are up.
    pub fn median_clock(&self, now: Now) -> Option<Timestamp> {
        let mut clocks: Vec<_> = self.nodes.keys().filter_map(|&node| self.wall_clock(now, node)).collect();
        clocks.sort_unstable();
        clocks.get(clocks.len() / 2).copied()
    }

    pub fn is_steady(&self, now: Now, node: NodeId) -> bool {
        self.heard(now, node).is_some_and(|heard| !heard.stopping && now >= heard.up_since + STEADY_AFTER)
    }

    /// A node that has only just joined, or not yet found this leader, is neither up nor down.
    pub fn is_down(&self, now: Now, node: NodeId) -> bool {
        self.silence(now, node) >= DOWN_AFTER
    }

    pub fn silence(&self, now: Now, node: NodeId) -> Duration {
        let heard_at = self.nodes.get(&node).map(|heard| &heard.at);
        now.saturating_sub(*heard_at.or(self.joined.get(&node)).unwrap_or(&self.began))
    }

    /// Whether its grace period has run out.
    pub fn is_overdue(&self, now: Now, node: NodeId, view: &View) -> bool {
        let grace = Duration::from_secs(view.settings.grace_s.into()).max(DOWN_AFTER);
        self.silence(now, node) >= grace && self.last_in_outage.get(&node).is_none_or(|&at| now >= at + grace)
    }

    /// Whether no leader of the group has reported, though there has been time for an election and its report.
    pub fn is_never_led(&self, now: Now, group: GroupId) -> bool {
        !self.groups.contains_key(&group)
            && self.unreported.get(&group).is_some_and(|&since| now >= since + 2 * DOWN_AFTER)
    }

    /// Whether the node's replica leads, answers its leader promptly, or at least hears it and keeps up with its log.
    pub fn takes_part(&self, now: Now, node: NodeId, replica: &ReplicaReport) -> bool {
        let hears_it = |it: &GroupFigures| {
            let is_voter = it.report.route.membership.voters().any(|id| id.node == node);
            let keeps_up = replica.route.leader == Some(it.leader)
                && replica.ledger_time > Timestamp::ZERO
                && replica.ledger_time + DOWN_AFTER >= it.report.ledger_time;
            let is_prompt = !it.report.slow_voters.contains(&node);
            is_voter && it.is_fresh(now) && it.leader != node && (is_prompt || keeps_up)
        };
        replica.state == ReplicaState::Leading || self.figures(replica.route.group).is_some_and(hears_it)
    }

    pub fn figures(&self, group: GroupId) -> Option<&GroupFigures> {
        self.groups.get(&group)
    }
}

impl LastReport {
    pub fn has_all_lanes(&self) -> bool {
        self.lanes.iter().all(|lane| lane.has_reported)
    }

    pub fn replica(&self, group: GroupId) -> Option<&ReplicaReport> {
        self.lane_of(group).replicas.iter().find(|report| report.route.group == group)
    }

    /// The replica's report, if that was certainly made after `since`.
    pub fn replica_since(&self, group: GroupId, since: Now) -> Option<&ReplicaReport> {
        self.replica(group).filter(|_| self.lane_of(group).made_after > since)
    }

    fn lane_of(&self, group: GroupId) -> &LaneReplicas {
        &self.lanes[usize::from(group.lane_key()) % self.lanes.len()]
    }
}

/// The number of prefixes in the range.
pub(crate) fn width(range: IdRange) -> u64 {
    u64::from(range.last - range.first) + 1
}
