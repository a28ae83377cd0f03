//! A network that loses, copies, reorders and delays messages, and may be cut in one direction or both.

use std::time::Duration;

use tollgate_lane::LaneMessage;
use tollgate_ledger::{Op, Write};
use tollgate_mesh::Grid;
use tollgate_topology::{GroupId, NodeId};

use crate::rng::SimRng;
use crate::server::SimInput;
use crate::world::{Event, World};

/// The share of messages that go through their encoding. The rest are spared it for speed.
const ENCODED_SHARE: f64 = 0.03;

/// What happens to messages while no fault is aimed at them.
#[derive(Debug, Clone, Copy)]
pub struct NetworkConditions {
    latency: Duration,
    /// Added at random, so that messages overtake each other.
    jitter: Duration,
    lost_share: f64,
    copied_share: f64,
    /// Of messages and copies that take seconds: long enough to outlive their sender.
    late_share: f64,
    relayed: bool,
}

impl NetworkConditions {
    pub fn draw(rng: &mut SimRng) -> Self {
        Self {
            latency: rng.millis(0.05..=5.0),
            jitter: rng.millis(0.01..=20.0),
            lost_share: rng.pick(&[0.0, 0.0, 0.002, 0.02, 0.1]),
            copied_share: rng.pick(&[0.0, 0.01, 0.1]),
            late_share: rng.pick(&[0.0, 0.002, 0.02, 0.05]),
            relayed: rng.chance(0.3),
        }
    }

    pub fn fair(rng: &mut SimRng) -> Self {
        let mut conditions = Self { jitter: rng.millis(0.01..=1.0), relayed: false, ..Self::draw(rng) };
        conditions.clear_up();
        conditions
    }

    pub fn clear_up(&mut self) {
        (self.lost_share, self.copied_share, self.late_share) = (0.0, 0.0, 0.0);
    }
}

/// Messages that do not get through.
#[derive(Debug, Clone, PartialEq)]
pub struct Cut {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    /// Only those among the replicas of this group.
    pub only: Option<GroupId>,
}

impl Cut {
    fn lies_in_the_way(&self, sender: NodeId, receiver: NodeId, message: &LaneMessage) -> bool {
        let group = if let LaneMessage::Replica(message) = message { Some(message.group()) } else { None };
        self.from.contains(&sender)
            && self.to.contains(&receiver)
            && (self.only.is_none() || self.only == group)
    }
}

/// Keeps a copy of all that is sent one way, whether or not it gets through.
pub struct Tap {
    pub way: Cut,
    pub copies: Vec<Packet>,
}

#[derive(Debug, Clone)]
pub struct Packet {
    pub from: NodeId,
    to: NodeId,
    /// A relay that it has yet to pass.
    via: Option<NodeId>,
    pub message: LaneMessage,
}

impl World {
    pub fn send(&mut self, from: NodeId, to: NodeId, mut message: LaneMessage) {
        if self.rng.chance(ENCODED_SHARE) {
            let bytes = borsh::to_vec(&message).expect("writing to memory cannot fail");
            let decoded: LaneMessage = borsh::from_slice(&bytes).expect("a message can be read back");
            assert_eq!(borsh::to_vec(&decoded).ok(), Some(bytes), "a message changed on the wire");
            message = decoded;
        }
        let via =
            if self.mix.conditions.relayed && message.may_relay() { self.relay(from, to) } else { None };
        self.transmit(from, Packet { from, to, via, message });
    }

    /// The mesh takes a while to notice that a relay is dead, and so loses messages to it.
    fn relay(&self, from: NodeId, to: NodeId) -> Option<NodeId> {
        let grid = Grid::new(self.servers.iter().filter_map(|server| server.node));
        grid.corners(from, to).find(|&corner| self.seems_alive(corner))
    }

    fn transmit(&mut self, sender: NodeId, packet: Packet) {
        let (conditions, receiver) = (self.mix.conditions, packet.via.unwrap_or(packet.to));
        let is_in_the_way = |cut: &Cut| cut.lies_in_the_way(sender, receiver, &packet.message);
        if let Some(tap) = self.tap.as_mut().filter(|tap| is_in_the_way(&tap.way)) {
            tap.copies.push(packet.clone());
        }
        let is_cut = self.cuts.iter().any(is_in_the_way);
        if sender != receiver && (is_cut || self.rng.chance(conditions.lost_share)) {
            return;
        }
        // A claim has ten seconds from the end of the storm, so it must have come by then. The rest may come later.
        let latest = if holds_claim(&packet.message) { self.rest_of_storm() } else { Duration::MAX };
        let copy = self.rng.chance(conditions.copied_share).then(|| (packet.clone(), 5.0));
        for (packet, lateness) in copy.into_iter().chain([(packet, 1.0)]) {
            let delay = match self.rng.chance(lateness * conditions.late_share) {
                true => self.rng.millis(50.0..=12_000.0).min(latest),
                false => conditions.latency + self.rng.up_to(conditions.jitter),
            };
            self.event_queue.plan(delay, Event::Arrive(packet));
        }
    }

    /// What leaves one group without a majority, and all else as it is.
    pub fn silence(&self, group: GroupId) -> Cut {
        Cut { from: self.nodes(), to: self.nodes(), only: Some(group) }
    }

    pub fn arrive(&mut self, packet: Packet) {
        let Some(server) = self.server_of(packet.via.unwrap_or(packet.to)) else { return };
        match packet.via {
            Some(relay) if self.servers[server].is_awake() => {
                tollgate_probe::reached("network: relayed");
                self.transmit(relay, Packet { via: None, ..packet });
            }
            Some(_) => tollgate_probe::reached("network: lost with its relay"),
            None => self.reach(server, packet.from, |world| {
                world.feed(server, packet.message.lane_key(), SimInput::Message(packet.from, packet.message));
            }),
        }
    }
}

fn holds_claim(message: &LaneMessage) -> bool {
    let LaneMessage::Requests { requests, .. } = message else { return false };
    requests.iter().any(|request| matches!(request.op, Op::Write(Write::Claim { .. })))
}
