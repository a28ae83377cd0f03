//! What a node tells clients, so that they choose their endpoints well: the teams for those that route, and its slowness for all.

use std::sync::atomic::Ordering::Relaxed;

use tollgate_admission::Meters;
use tollgate_api::{LAST_RESORT_SLOWNESS_US, Leaders, RangeLeader};
use tollgate_directory::View;
use tollgate_topology::{NodeId, Route, Slowness, Team, Teams};

use crate::{lanes::CROWDED, upkeep::mesh_members};

/// Validating is the only work that can leave a crowded lane at once, so clients are told of this many waits for it.
const LANE_WAITS: u32 = 4;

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

/// A whole team waits for its leader's lane. So that node takes clients only as a last resort once the lane is crowded. Until then it is
/// their shortest way.
pub fn slowness_us(meters: &Meters) -> u32 {
    let wait_us = meters.lane_wait_us.load(Relaxed);
    let is_needed_by_team = meters.has_followers.load(Relaxed) && Slowness(wait_us) >= CROWDED.into();
    match is_needed_by_team || meters.is_starved.load(Relaxed) || meters.is_catching_up.load(Relaxed) {
        true => LAST_RESORT_SLOWNESS_US,
        false => meters.slowness_us.load(Relaxed).saturating_add(LANE_WAITS * wait_us),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_teams_leader_turns_clients_away_only_once_it_is_crowded() {
        let stated_us = |has_followers: bool| {
            [0, 60, 1000].map(|wait_us: u32| {
                let (has_followers, lane_wait_us) = (has_followers.into(), wait_us.into());
                slowness_us(&Meters { has_followers, lane_wait_us, ..Meters::default() })
            })
        };
        assert_eq!([false, true].map(stated_us), [[0, 240, 4000], [0, 240, LAST_RESORT_SLOWNESS_US]]);
    }
}
