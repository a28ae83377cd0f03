//! Chooses which node of each team leads all its shards, where [the cluster's shape](crate::View::has_team_leaders) calls for that.
//!
//! The nodes keep a team's leaders together by themselves: the shards that have the same voters follow the first of them, their
//! *anchor*. So the planner orders only anchors about, and leaves a team's leader alone unless its zone leads too many teams,
//! or it is outside the `leader_zone`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_topology::{GroupId, NodeId, Now};

use super::{Goals, teams::Team};
use crate::cluster::{ClusterModel, GroupInfo};

/// A node that was chosen for its zone's sake is not chosen again for this long. It may look well as a follower, and be too slow to lead.
const CHOOSE_AGAIN_AFTER: Duration = Duration::from_secs(300);
/// The same in the `leader_zone`, where each team that stays away slows many payments.
const PREFER_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// Until then the choice stands, since an order may be lost.
const CHOICE_STANDS_FOR: Duration = Duration::from_secs(10);

/// One zone may lead one team more than another, and one more for every so many teams. Otherwise each slow or dead leader would cost
/// a second team a handover.
const TEAMS_PER_SLACK: usize = 9;

/// When each node was last chosen for its zone's sake.
#[derive(Default)]
pub(super) struct RecentChoices(BTreeMap<NodeId, Now>);

#[derive(Default)]
pub(super) struct TeamLeaders {
    /// The node that should lead each shard once that is at its goal.
    chosen: BTreeMap<GroupId, NodeId>,
    /// The shards whose leaders would soon undo an order to hand over.
    following: BTreeSet<GroupId>,
}

impl TeamLeaders {
    /// `next_leader` gives a group's leader once the orders under way have taken effect.
    pub fn choose(
        (now, recent): (Now, &mut RecentChoices),
        cluster: &ClusterModel,
        (teams, goals): (&[Team], &Goals),
        next_leader: impl Fn(&GroupInfo) -> Option<NodeId>,
    ) -> Self {
        let hosts = &cluster.hosts;
        let mut team_of = hosts.each(None);
        for (position, team) in teams.iter().enumerate() {
            team.iter().for_each(|&node| team_of[node] = Some(position));
        }
        let (mut plan, mut anchored) = (Self::default(), BTreeSet::new());
        let mut seats = Vec::from_iter(teams.iter().map(|nodes| Seat { nodes, ..Seat::default() }));
        for group in cluster.groups.iter().filter(|group| group.route.group != GroupId::DIRECTORY) {
            let (id, is_moving) = (group.route.group, group.route.membership.is_moving());
            let is_member = !is_moving && !anchored.insert(BTreeSet::from_iter(group.voters()));
            if is_member && group.leader.is_some_and(|it| cluster.follows_anchors(it)) {
                plan.following.insert(id);
            }
            // A goal names the nodes of its team first, and then those that it borrows.
            let Some(goal) = goals.get(&id).filter(|goal| cluster.has_team_leader(goal.iter().copied()))
            else {
                continue;
            };
            let Some(seat) = team_of[goal[0]].map(|team| &mut seats[team]) else { continue };
            seat.groups.push(id);
            seat.held.extend((group.is_at(goal) && !is_moving).then_some(group));
        }
        seats.retain(|seat| !seat.groups.is_empty());
        for seat in &mut seats {
            seat.leader =
                seat.held.first().and_then(|it| next_leader(it)).filter(|it| seat.nodes.contains(it));
        }
        recent.0.retain(|&node, at| match cluster.is_in_leader_zone(node) {
            // One that has been down did not leave for being slow.
            true => now < *at + PREFER_AGAIN_AFTER && hosts[node].steady,
            false => now < *at + CHOOSE_AGAIN_AFTER,
        });
        spread_over_zones(now, recent, cluster, &mut seats);
        for seat in seats {
            plan.chosen.extend(seat.groups.iter().filter_map(|&group| Some((group, seat.leader?))));
        }
        plan
    }

    pub fn of(&self, group: &GroupInfo) -> Option<NodeId> {
        self.chosen.get(&group.route.group).copied()
    }

    pub fn follows_its_anchor(&self, group: &GroupInfo) -> bool {
        self.following.contains(&group.route.group)
    }
}

#[derive(Default)]
struct Seat<'a> {
    nodes: &'a [NodeId],
    /// The shards that belong on the team, and those of them that are there.
    groups: Vec<GroupId>,
    held: Vec<&'a GroupInfo<'a>>,
    leader: Option<NodeId>,
}

/// Gives a leader to each team that lacks one, and another to each that is led from the wrong zone.
fn spread_over_zones(now: Now, recent: &mut RecentChoices, cluster: &ClusterModel, seats: &mut [Seat]) {
    let zone = |node: NodeId| cluster.hosts[node].zone;
    let mut led: BTreeMap<usize, usize> = BTreeMap::new();
    seats.iter().filter_map(|seat| seat.leader).for_each(|node| *led.entry(zone(node)).or_default() += 1);
    // A team in an election has no leader to count, and would make the others look uneven.
    let is_count_whole =
        seats.iter().all(|seat| seat.held.first().is_none_or(|group| group.leader.is_some()));
    seats.sort_by_key(|seat| seat.leader.is_some());
    let slack = 1 + seats.len() / TEAMS_PER_SLACK;
    for seat in seats {
        let count = |node: NodeId| led.get(&zone(node)).copied().unwrap_or(0);
        let has_had_its_turn = |node| recent.0.get(&node).is_some_and(|&at| now >= at + CHOICE_STANDS_FOR);
        let is_fit = |&node: &NodeId| {
            seat.held.iter().all(|group| cluster.may_lead(group, node))
                && (seat.leader.is_none() || !has_had_its_turn(node))
        };
        let Some(best) = seat
            .nodes
            .iter()
            .copied()
            .filter(is_fit)
            .min_by_key(|&node| (!cluster.is_in_leader_zone(node), count(node)))
        else {
            continue;
        };
        // The only follower of a team that lacks a node has all its clients, and could not lead as well. They take a while to leave it.
        let may_move = is_count_whole && seat.nodes.iter().all(|&node| cluster.hosts[node].steady);
        let is_better = |leader| match cluster.settings.leader_zone {
            Some(_) => cluster.is_in_leader_zone(best) && !cluster.is_in_leader_zone(leader),
            None => may_move && count(best) + slack < count(leader),
        };
        if seat.leader.is_none_or(is_better) {
            if let Some(earlier) = seat.leader.replace(best) {
                *led.entry(zone(earlier)).or_default() -= 1;
                recent.0.entry(best).or_insert(now);
            }
            *led.entry(zone(best)).or_default() += 1;
        }
    }
}
