//! What a node tells clients, so that they choose their endpoints well: the teams for those that route, and its slowness for all.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tollgate_admission::Meters;
use tollgate_api::{LAST_RESORT_SLOWNESS_US, Leaders, RangeLeader};
use tollgate_directory::View;
use tollgate_topology::{NodeId, Route, Slowness, Team, Teams};

use crate::{lanes::CROWDED, upkeep::mesh_members};

/// Validating is the only work that can leave a crowded lane at once, so clients are told of this many waits for it.
const LANE_WAITS: u32 = 4;
/// A whole team waits for its leader's lane. Once that is crowded, its wait counts twice, and this is added. So the leader gets
/// clients only while its followers have a queue, and loses them long before it is full. Until then it is their shortest way.
const OF_A_CROWDED_LEADER_US: u32 = 3_000;
/// Clients count four times the slowness, and a request waits in the queue only once.
const QUEUE_ONE_IN: u32 = 4;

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

pub fn slowness_us(meters: &Meters, now: Instant) -> u32 {
    if meters.is_starved.load(Relaxed) && ({ static V: std::sync::LazyLock<u8> = std::sync::LazyLock::new(|| std::env::var("TG_LAST").map_or(1, |it| it.parse().unwrap())); *V }) == 1 {
        return LAST_RESORT_SLOWNESS_US;
    }
    let wait_us = meters.lane_wait_us.load(Relaxed);
    let of_lane_us = match meters.has_followers.load(Relaxed) && Slowness(wait_us) >= CROWDED.into() {
        true => ({ static V: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("TG_LEADER_US").map_or(OF_A_CROWDED_LEADER_US, |it| it.parse().unwrap())); *V }) + 2 * LANE_WAITS * wait_us,
        false => LANE_WAITS * wait_us,
    };
    let of_queue = Slowness::from(meters.recent_queue.lock().at(now) / QUEUE_ONE_IN);
    meters.slowness_us.load(Relaxed).saturating_add(of_lane_us).saturating_add(of_queue.0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_teams_leader_states_more_only_once_it_is_crowded() {
        let stated_us = |has_followers: bool| {
            [0, 60, 1000].map(|wait_us: u32| {
                let (has_followers, lane_wait_us) = (has_followers.into(), wait_us.into());
                slowness_us(&Meters { has_followers, lane_wait_us, ..Meters::default() }, Instant::now())
            })
        };
        assert_eq!([false, true].map(stated_us), [[0, 240, 4000], [0, 240, 11_000]]);
    }

    #[test]
    fn a_queue_shows_at_once_and_is_forgotten_when_the_clients_have_left() {
        let (meters, began) = (Meters::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        (0..=100).for_each(|ms| meters.recent_queue.lock().note(at(ms), Duration::from_millis(ms.min(1) * 80)));
        assert_eq!([100, 200, 600].map(|ms| slowness_us(&meters, at(ms)) / 1000), [12, 4, 0]);
    }
}
