//! Decides whether to use grid routing, and probes which relays work.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tollgate_topology::{NodeId, Now};

use crate::{Grid, MeshRouting, MeshTuning, handshake::STEP_WITHIN};

/// Together, these two are the longest that messages go on being sent through a dead relay.
const PROBE_EVERY: Duration = Duration::from_millis(100);
const ECHO_WITHIN: Duration = Duration::from_millis(200);
/// The bounds of the adaptive timeout after which a destination is dialled directly. It is short only while
/// other echoes are prompt.
pub const ECHO_TIMEOUT: RangeInclusive<Duration> = ECHO_WITHIN..=Duration::from_secs(4);
/// The two routes are compared by the packets that they would need in rounds of this length.
const SLOWEST_ROUND: Duration = Duration::from_millis(5);
/// Direct links may use this share of the packet budget for requests. Replication needs the rest.
const REQUESTS_SHARE: f64 = 0.5;
const LOAD_WINDOW: Duration = Duration::from_millis(500);
/// Turning to the grid takes this much more load than staying on it, so that a node does not flap.
const MARGIN: f64 = 1.25;
/// A node that relays much has busy grid links whatever it sends itself. So this many relayed messages count as one direct packet.
/// Under an even load a node relays fewer for each, and so nodes do not keep each other on the grid.
const RELAYED_PER_PACKET: u64 = 3;

/// The two relayed paths to one destination. They are probed end to end, and only while messages use them, so
/// it makes no difference whether the relay or one of its links is at fault.
#[derive(Default)]
pub struct Paths {
    corners: Mutex<[Option<RelayPath>; 2]>,
    /// The last round in which a direct link would have been flushed.
    round: AtomicU64,
}

struct RelayPath {
    relay: NodeId,
    next_probe: Now,
    /// When the oldest probe since the last echo was sent.
    unanswered: Option<Now>,
    has_echoed: bool,
}

pub struct PathHealth {
    pub works: bool,
    /// How long a probe has gone without an echo.
    pub silence: Duration,
    /// The path has never returned an echo, but its links may still be in their handshakes.
    pub is_new: bool,
    /// If true, the caller must send a probe.
    pub wants_probe: bool,
}

impl Paths {
    /// Looks at the first or second corner, on behalf of a message. A corner is trusted until it fails.
    pub fn check(&self, now: Now, rank: usize, relay: NodeId) -> PathHealth {
        let slot = &mut self.corners.lock()[rank];
        slot.take_if(|corner| corner.relay != relay);
        let corner =
            slot.get_or_insert(RelayPath { relay, next_probe: now, unanswered: None, has_echoed: false });
        let wants_probe = corner.next_probe <= now;
        if wants_probe {
            corner.next_probe = now + PROBE_EVERY;
            corner.unanswered.get_or_insert(now);
        }
        let silence = corner.unanswered.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        PathHealth {
            works: silence < ECHO_WITHIN,
            silence,
            is_new: !corner.has_echoed && silence < STEP_WITHIN,
            wants_probe,
        }
    }

    /// Returns the silence that this ends, if any.
    pub fn echoed(&self, now: Now, relay: NodeId) -> Option<Duration> {
        let mut corners = self.corners.lock();
        let corner = corners.iter_mut().flatten().find(|corner| corner.relay == relay)?;
        let silence = now.saturating_sub(corner.unanswered.take()?);
        corner.has_echoed = true;
        Some(silence)
    }
}

/// Chooses between direct links and the grid, by what direct links cost or would cost.
pub struct RoutingChooser {
    tuning: MeshTuning,
    using_grid: AtomicBool,
    is_pressed: AtomicBool,
    window_start: Mutex<Now>,
    /// What this node's own requests need in this window, if they go direct in the slowest rounds.
    direct_packets: AtomicU64,
    relayed_messages: AtomicU64,
}

impl RoutingChooser {
    pub fn new(tuning: MeshTuning) -> Self {
        Self {
            tuning,
            using_grid: AtomicBool::new(tuning.routing == MeshRouting::Grid),
            is_pressed: AtomicBool::new(false),
            window_start: Mutex::default(),
            direct_packets: AtomicU64::new(0),
            relayed_messages: AtomicU64::new(0),
        }
    }

    pub fn using_grid(&self) -> bool {
        self.using_grid.load(Relaxed)
    }

    /// A node that is short of processor time takes few turns, and so seems to need few packets. But direct links would add dozens to
    /// each turn, so it stays on the grid.
    pub fn set_pressed(&self, is_pressed: bool) {
        self.is_pressed.store(is_pressed, Relaxed);
    }

    /// Notes a message that may be relayed.
    pub fn count(&self, now: Now, destination: &Paths) {
        let round = now.as_micros() as u64 / SLOWEST_ROUND.as_micros() as u64;
        if destination.round.load(Relaxed) < round {
            destination.round.store(round, Relaxed);
            self.direct_packets.fetch_add(1, Relaxed);
        }
    }

    pub fn count_relayed(&self, messages: u64) {
        self.relayed_messages.fetch_add(messages, Relaxed);
    }

    /// Chooses afresh, if a window has ended.
    pub fn review(&self, now: Now, grid: &Grid) {
        let mut start = self.window_start.lock();
        if self.tuning.routing != MeshRouting::Auto || now < *start + LOAD_WINDOW {
            return;
        }
        let for_others = self.relayed_messages.swap(0, Relaxed) / RELAYED_PER_PACKET;
        let direct_per_s =
            self.direct_packets.swap(0, Relaxed).max(for_others) as f64 / (now - *start).as_secs_f64();
        *start = now;
        let to_beat =
            grid_per_s(direct_per_s, grid).max(f64::from(self.tuning.packets_per_s) * REQUESTS_SHARE);
        let using_grid = match self.using_grid() {
            true => direct_per_s > to_beat || self.is_pressed.load(Relaxed),
            false => direct_per_s > to_beat * MARGIN,
        };
        if self.using_grid.swap(using_grid, Relaxed) != using_grid {
            tracing::info!(using_grid, direct_per_s = direct_per_s.round(), "requests change their route");
        }
    }
}

/// The packets that the grid needs if all nodes are as busy as this one: each direct packet becomes two
/// hops, which fall at random into the rounds of the grid's links and share a packet when they meet.
fn grid_per_s(direct_per_s: f64, grid: &Grid) -> f64 {
    let rounds_per_s = grid.links_per_node().max(1) as f64 / SLOWEST_ROUND.as_secs_f64();
    rounds_per_s * (1.0 - (-2.0 * direct_per_s / rounds_per_s).exp())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_corner_is_avoided_until_it_echoes() {
        let (paths, relay) = (Paths::default(), NodeId(2));
        let check = |ms, relay| {
            let health = paths.check(Duration::from_millis(ms), 0, relay);
            (health.works, health.wants_probe)
        };
        assert_eq!(check(0, relay), (true, true));
        paths.echoed(Now::ZERO, relay);
        assert_eq!(check(99, relay), (true, false));
        assert_eq!(check(100, relay), (true, true));
        assert_eq!(check(299, relay), (true, true));
        assert_eq!(check(300, relay), (false, false));
        assert_eq!(check(400, relay), (false, true));
        paths.echoed(Duration::from_millis(401), relay);
        assert_eq!(check(401, relay), (true, false));
        assert_eq!(check(402, NodeId(3)), (true, true), "the grid has changed");
    }

    #[test]
    fn a_corner_is_new_until_it_echoes_or_has_had_time_to_dial() {
        let paths = Paths::default();
        let is_new = |now, rank| paths.check(now, rank, NodeId(rank as u32)).is_new;
        assert!(is_new(Now::ZERO, 0) && is_new(Now::ZERO, 1));
        paths.echoed(Now::ZERO, NodeId(0));
        assert!(!is_new(ECHO_WITHIN, 0) && is_new(ECHO_WITHIN, 1));
        assert!(!is_new(STEP_WITHIN, 1));
    }

    /// The choice after each second of requests, spread evenly over the nodes.
    fn choices<const N: usize>(nodes: u32, requests_per_s: [u32; N]) -> [bool; N] {
        let (chooser, grid) =
            (RoutingChooser::new(MeshTuning::default()), Grid::new((1..=nodes).map(NodeId)));
        let others: Vec<Paths> = (1..nodes).map(|_| Paths::default()).collect();
        let mut now = Now::ZERO;
        requests_per_s.map(|rate| {
            for destination in others.iter().cycle().take(rate as usize) {
                now += Duration::from_secs(1) / rate;
                chooser.count(now, destination);
            }
            chooser.review(now, &grid);
            chooser.using_grid()
        })
    }

    #[test]
    fn an_idle_node_keeps_to_the_grid_while_it_relays_for_a_busy_cluster() {
        let (chooser, grid) = (RoutingChooser::new(MeshTuning::default()), Grid::new((1..=64).map(NodeId)));
        let choices = [(1, 20_000), (2, 10_000), (3, 2_000)].map(|(second, relayed)| {
            chooser.count_relayed(relayed);
            chooser.review(Now::from_secs(second), &grid);
            chooser.using_grid()
        });
        assert_eq!(choices, [true, true, false]);
    }

    #[test]
    fn a_node_that_is_short_of_time_keeps_its_route() {
        let (chooser, grid) = (RoutingChooser::new(MeshTuning::default()), Grid::new((1..=64).map(NodeId)));
        let seconds = [(1, 0, true), (2, 20_000, true), (3, 0, true), (4, 0, false)];
        let choices = seconds.map(|(second, relayed, is_pressed)| {
            chooser.set_pressed(is_pressed);
            chooser.count_relayed(relayed);
            chooser.review(Now::from_secs(second), &grid);
            chooser.using_grid()
        });
        assert_eq!(choices, [false, true, true, false]);
    }

    #[test]
    fn the_grid_is_for_large_and_busy_clusters() {
        assert_eq!(choices(6, [200_000]), [false]);
        assert_eq!(choices(16, [200_000]), [true]);
        assert_eq!(choices(64, [1_000, 2_500, 20_000, 2_500, 1_000]), [false, false, true, true, false]);
        assert_eq!(choices(256, [20_000]), [true]);
        assert_eq!(choices(1_000, [5_000, 20_000]), [false, true]);
    }
}
