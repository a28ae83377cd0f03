//! What a node tells clients, so that they choose their endpoints well: the teams for those that route, and its slowness for all.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tollgate_admission::Meters;
use tollgate_api::{CATCHING_UP_SLOWNESS_US, LAST_RESORT_SLOWNESS_US, Leaders, RangeLeader};
use tollgate_directory::View;
use tollgate_topology::{NodeId, Route, Slowness, Team, Teams};

use crate::{lanes::CROWDED, lanes::NEARLY_FULL, upkeep::mesh_members};

/// Validating is the only work that can leave a crowded lane at once, so clients are told of this many waits for it.
const LANE_WAITS: u32 = 4;
/// A whole team waits for its leader's lane. Once that is crowded, its wait counts twice, and this is added. So the leader gets
/// clients only while its followers have a queue, and loses them long before it is full. Until then it is their shortest way.
const OF_A_CROWDED_LEADER_US: u32 = 3_000;
/// A follower that has just been elected still has its clients, and its team cannot wait for them to leave by steps. Later, a queue
/// is only priced, since a leader with one may still have more room than its followers.
const LONGEST_QUEUE_OF_A_NEW_LEADER: Duration = Duration::from_millis(3);
const NEW_LEADER_FOR: Duration = Duration::from_secs(3);
/// Any node can take a payment, but only this one can serve its replicas. So it adds this if its host withholds half of the time that
/// it wants, and more or less by the square of withheld to granted. Unlike a refusal, that cannot overload the others when many are starved.
const AT_HALF_STOLEN_US: u32 = 8_000;
const MOST_STOLEN_PERCENT: u32 = 75;
/// A follower's payments pass its team's leader on the way out and back. That takes time from a starved leader's shards.
const HUB_WAITS: u32 = 2;
/// Clients count four times the slowness, and a request waits in the queue only once.
const QUEUE_ONE_IN: u32 = 4;
/// Requests wait this long for a batch of signatures even on a node that keeps up.
const USUAL_QUEUE: Duration = Duration::from_millis(2);
const PAUSE_PER_QUEUE: u32 = 3;
/// A few streams make few packets, and the queue may be one flood's, for which the others must not wait.
const PAUSE_PER_STREAM: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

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
    // Nodes that share the leading are squared even if they link directly, so that a client can do with a few links.
    let grid = teams(view);
    let grid = if grid.has_followers() { grid } else { grid.squared() };
    Leaders {
        ranges: view.shards.routes().iter().map(range).collect(),
        grid_urls: grid.teams().iter().flat_map(Team::members).map(url).collect(),
        grid_columns: grid.columns() as u32,
        team_sizes: grid.teams().iter().map(|it| it.members().count() as u32).collect(),
    }
}

pub fn slowness_us(meters: &Meters, now: Instant) -> u32 {
    let (leads_since, queue) = (*meters.leads_team_since.lock(), meters.recent_queue.lock().at(now));
    let wait_us = meters.lane_wait_us.load(Relaxed);
    let is_full_leader = leads_since.is_some_and(|since| {
        Slowness(wait_us) >= NEARLY_FULL.into()
            || (now < since + NEW_LEADER_FOR && queue > LONGEST_QUEUE_OF_A_NEW_LEADER)
    });
    if meters.is_catching_up.load(Relaxed) {
        return CATCHING_UP_SLOWNESS_US;
    } else if meters.is_starved.load(Relaxed) || is_full_leader {
        return LAST_RESORT_SLOWNESS_US;
    }
    let of_lane_us = match leads_since.is_some() && Slowness(wait_us) >= CROWDED.into() {
        true => OF_A_CROWDED_LEADER_US + 2 * LANE_WAITS * wait_us,
        false => LANE_WAITS * wait_us,
    };
    let stolen = meters.stolen_percent.load(Relaxed).min(MOST_STOLEN_PERCENT);
    let parts_us = [
        meters.slowness_us.load(Relaxed),
        of_lane_us,
        Slowness::from(queue / QUEUE_ONE_IN).0,
        AT_HALF_STOLEN_US * stolen.pow(2) / (100 - stolen).pow(2),
        meters.starved_hub_us.load(Relaxed).saturating_mul(HUB_WAITS),
    ];
    parts_us.into_iter().fold(0, u32::saturating_add).min(LAST_RESORT_SLOWNESS_US)
}

/// How long the node waits between its writes to clients, and asks them to wait between small batches. A packet costs a small node as
/// much as several payments, so one that has a queue gains more by this than the wait costs. See journal/decisions/small-clients.md.
pub fn pause(meters: &Meters, now: Instant) -> Duration {
    let longest = LONGEST_PAUSE.min(PAUSE_PER_STREAM * meters.streams_answered.load(Relaxed));
    longest.min(PAUSE_PER_QUEUE * meters.recent_queue.lock().at(now).saturating_sub(USUAL_QUEUE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_teams_leader_states_more_once_it_is_crowded_and_is_a_last_resort_once_it_is_nearly_full() {
        let stated_us = |leads_since: Option<Instant>| {
            [0, 60, 1000, 9000].map(|wait_us: u32| {
                let (leads_team_since, lane_wait_us) = (leads_since.into(), wait_us.into());
                slowness_us(&Meters { leads_team_since, lane_wait_us, ..Meters::default() }, Instant::now())
            })
        };
        assert_eq!(stated_us(None), [0, 240, 4000, 36_000]);
        assert_eq!(stated_us(Some(Instant::now())), [0, 240, 11_000, 500_000]);
    }

    #[test]
    fn a_follower_states_more_if_it_or_its_leader_is_starved_and_most_while_it_catches_up() {
        let stated_ms = |meters| slowness_us(&meters, Instant::now()) / 1000;
        let of_stolen = |percent: u32| Meters { stolen_percent: percent.into(), ..Meters::default() };
        assert_eq!([0, 25, 50, 65, 100].map(of_stolen).map(stated_ms), [0, 0, 8, 27, 72]);
        let of_hub = |delay_us: u32| Meters { starved_hub_us: delay_us.into(), ..Meters::default() };
        assert_eq!([20_000, u32::MAX].map(of_hub).map(stated_ms), [40, 500]);
        assert_eq!(stated_ms(Meters { is_catching_up: true.into(), ..Meters::default() }), 10_000);
    }

    #[test]
    fn a_queue_shows_at_once_and_is_forgotten_when_the_clients_have_left() {
        let (meters, began) = (Meters::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        (0..=100)
            .for_each(|ms| meters.recent_queue.lock().note(at(ms), Duration::from_millis(ms.min(1) * 80)));
        assert_eq!([100, 200, 600].map(|ms| slowness_us(&meters, at(ms)) / 1000), [12, 4, 0]);
        meters.streams_answered.store(2, Relaxed);
        assert_eq!(pause(&meters, at(100)).as_millis(), 2);
        meters.streams_answered.store(30, Relaxed);
        assert_eq!([100, 350, 600].map(|ms| pause(&meters, at(ms)).as_millis()), [20, 6, 0]);
        *meters.leads_team_since.lock() = Some(began);
        assert_eq!([200, 600].map(|ms| slowness_us(&meters, at(ms)) / 1000), [500, 0]);
        meters.recent_queue.lock().note(at(3000), Duration::from_millis(40));
        assert_eq!(slowness_us(&meters, at(3000)) / 1000, 10, "a leader that is no longer new");
    }
}
