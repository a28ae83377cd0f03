//! What a node tells clients, so that they choose their endpoints well: the teams for those that route, and its slowness for all.

use std::sync::atomic::Ordering::Relaxed;

use tollgate_admission::Meters;
use tollgate_api::{LAST_RESORT_SLOWNESS_US, Leaders, RangeLeader};
use tollgate_directory::View;
use tollgate_topology::{NodeId, Route, Team, Teams};

use crate::upkeep::mesh_members;

/// Validating is the only work that can leave a crowded lane at once, so clients are told of this many waits for it.
const LANE_WAITS: u32 = 4;
/// A whole team waits for its leader's lanes, so that node tells of this many more, up to a limit. An idle leader is a client's
/// shortest way and adds nothing. One whose lanes work a fifth of the time adds 4 ms, which clients count four times.
const TEAM_LANE_WAITS: u32 = 64;
const MOST_FOR_A_TEAM_US: u32 = 10_000;

fn teams(view: &View) -> Teams {
    Teams::new(view.shards.routes(), mesh_members(view).map(|it| it.id))
}

pub fn leaders(view: &View) -> Leaders {
    let url = |node: NodeId| {
        let profile = view.node(node).map(|it| &it.profile).filter(|it| it.role.validates());
        profile.map(|it| it.api_address.clone()).unwrap_or_default()
    };
    let range = |route: &Route| RangeLeader {
        first_prefix: route.range.first,
        url: route.serving_node().map(url).unwrap_or_default(),
    };
    let grid = teams(view).squared();
    Leaders {
        ranges: view.shards.routes().iter().map(range).collect(),
        grid_urls: grid.teams().iter().flat_map(Team::members).map(url).collect(),
        grid_columns: grid.columns() as u32,
        team_sizes: grid.teams().iter().map(|it| it.members().count() as u32).collect(),
    }
}

pub fn has_followers(view: &View, node: NodeId) -> bool {
    teams(view).team_of(node).is_some_and(|team| team.leader == node && !team.followers.is_empty())
}

pub fn slowness_us(meters: &Meters) -> u32 {
    if meters.is_starved.load(Relaxed) {
        return LAST_RESORT_SLOWNESS_US;
    }
    let wait_us = meters.lane_wait_us.load(Relaxed);
    let team_waits = if meters.has_followers.load(Relaxed) { TEAM_LANE_WAITS } else { 0 };
    let for_lanes_us = LANE_WAITS * wait_us + MOST_FOR_A_TEAM_US.min(team_waits * wait_us);
    meters.slowness_us.load(Relaxed).saturating_add(for_lanes_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_teams_leader_turns_clients_away_only_as_it_gets_busy() {
        let stated_ms = |has_followers: bool| {
            [0, 10, 60, 1000].map(|wait_us: u32| {
                let (has_followers, lane_wait_us) = (has_followers.into(), wait_us.into());
                slowness_us(&Meters { has_followers, lane_wait_us, ..Meters::default() }) / 1000
            })
        };
        assert_eq!([false, true].map(stated_ms), [[0, 0, 0, 4], [0, 0, 4, 14]]);
    }
}
