//! A network that loses, copies, reorders and delays messages, and may be cut in one direction or both.

use std::{collections::BTreeMap, time::Duration};

use tollgate_flow::LinkQueue;
use tollgate_lane::LaneMessage;
use tollgate_ledger::{Op, Write};
use tollgate_topology::{GroupId, MOST_RELAYS, NodeId, Stage, Teams};

use crate::rng::SimRng;
use crate::server::SimInput;
use crate::world::{Event, World};

/// The share of messages that are encoded and decoded, to test the wire format. The rest skip that for speed.
const ENCODED_SHARE: f64 = 0.03;
/// How long a narrow link takes to send what its buffers hold. The mesh's take about this at 400 kB/s.
const LINK_BUFFER: Duration = Duration::from_millis(150);

/// What happens to messages while no fault is aimed at them.
#[derive(Debug, Clone, Copy)]
pub struct NetworkConditions {
    latency: Duration,
    /// Added at random, so that messages overtake each other.
    jitter: Duration,
    lost_share: f64,
    copied_share: f64,
    /// The share of messages that are delayed by seconds, which is long enough for their sender to restart.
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
        conditions.make_reliable();
        conditions
    }

    /// The longest that a message takes, if it is not lost or late.
    pub fn longest_hop(&self) -> Duration {
        self.latency + self.jitter
    }

    /// One hop is always quicker than two.
    pub fn steady() -> Self {
        let (latency, jitter) = (Duration::from_millis(2), Duration::from_millis(1));
        Self { latency, jitter, lost_share: 0.0, copied_share: 0.0, late_share: 0.0, relayed: false }
    }

    /// No message overtakes another, as on a real link.
    #[cfg(test)]
    pub fn in_order(latency: Duration) -> Self {
        Self { latency, jitter: Duration::ZERO, ..Self::steady() }
    }

    /// A large cluster under load, with no faults.
    pub fn loaded() -> Self {
        Self { latency: Duration::from_millis(3), jitter: Duration::from_millis(18), ..Self::steady() }
    }

    /// A large cluster whose requests go through relays, and wait for a round at each hop.
    #[cfg(test)]
    pub fn grid() -> Self {
        Self { jitter: Duration::from_millis(5), relayed: true, ..Self::steady() }
    }

    /// The delay of each copy of a message that arrives.
    pub fn draw_arrivals(&self, rng: &mut SimRng) -> Vec<Duration> {
        if rng.chance(self.lost_share) { Vec::new() } else { self.draw_delays(rng, Duration::MAX).collect() }
    }

    fn draw_delays(&self, rng: &mut SimRng, latest: Duration) -> impl ExactSizeIterator<Item = Duration> {
        let copies: &[f64] = if rng.chance(self.copied_share) { &[5.0, 1.0] } else { &[1.0] };
        copies.iter().map(move |lateness| match rng.chance(lateness * self.late_share) {
            true => rng.millis(50.0..=12_000.0).min(latest),
            false => self.latency + rng.up_to(self.jitter),
        })
    }

    pub fn make_reliable(&mut self) {
        (self.lost_share, self.copied_share, self.late_share) = (0.0, 0.0, 0.0);
    }
}

/// A one-way partition: messages from any node in `from` to any node in `to` are dropped.
#[derive(Debug, Clone, PartialEq)]
pub struct Cut {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    /// If set, only messages between the replicas of this group are dropped.
    pub only: Option<GroupId>,
}

impl Cut {
    /// Whether it stops everything that the sender sends to the receiver.
    pub fn parts(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.only.is_none() && self.from.contains(&sender) && self.to.contains(&receiver)
    }

    fn blocks(&self, sender: NodeId, receiver: NodeId, message: &LaneMessage) -> bool {
        let group = if let LaneMessage::Replica(message, _) = message { Some(message.group()) } else { None };
        self.from.contains(&sender)
            && self.to.contains(&receiver)
            && (self.only.is_none() || self.only == group)
    }
}

/// Each link between two nodes carries only so many bytes a second. As in the mesh, it first fills a buffer in which
/// nothing can be reordered, and the rest waits in a [`LinkQueue`].
pub struct NarrowLinks {
    bytes_per_s: u32,
    links: BTreeMap<(NodeId, NodeId), NarrowLink>,
}

#[derive(Default)]
struct NarrowLink {
    busy_until: Duration,
    waiting: LinkQueue<Packet>,
    /// Whether an [`Event::LinkHasRoom`] is planned.
    is_congested: bool,
}

impl NarrowLinks {
    #[cfg(test)]
    pub fn new(bytes_per_s: u32) -> Self {
        Self { bytes_per_s, links: BTreeMap::new() }
    }
}

/// Records a copy of every message that matches `way`, whether or not it is delivered.
pub struct Tap {
    pub way: Cut,
    pub copies: Vec<Packet>,
}

#[derive(Debug, Clone)]
pub struct Packet {
    pub from: NodeId,
    to: NodeId,
    /// The relay that the packet must pass next, if any, and how many more it may pass after that.
    via: Option<(NodeId, u8)>,
    /// When it began its last hop. A packet that a script delivers has no such time.
    sent_at: Option<Duration>,
    pub message: LaneMessage,
}

impl Packet {
    fn next_hop(&self) -> NodeId {
        self.via.map_or(self.to, |(relay, _)| relay)
    }
}

impl World {
    pub fn send(&mut self, from: NodeId, to: NodeId, mut message: LaneMessage) {
        if !self.has_address(from, to) {
            return tollgate_probe::reached("network: dropped for want of an address");
        }
        crate::samples::offer("LaneMessage", &message);
        if self.rng.chance(ENCODED_SHARE) {
            let bytes = borsh::to_vec(&message).expect("writing to memory cannot fail");
            let decoded = LaneMessage::decode(&bytes.clone().into()).expect("a message can be read back");
            assert_eq!(borsh::to_vec(&decoded).ok(), Some(bytes), "a message changed on the wire");
            message = decoded;
        }
        if self.is_scrambling
            && let Some(parts) = one_by_one(&message)
        {
            for message in parts {
                for _ in 0..self.rng.pick(&[0, 1, 1, 1, 2, 2, 3]) {
                    let packet = Packet { from, to, via: None, sent_at: None, message: message.clone() };
                    self.event_queue.plan(self.rng.millis(1.0..=1_500.0), Event::Arrive(packet));
                }
            }
            return;
        }
        let is_relayed = self.mix.conditions.relayed && message.may_relay();
        let via = self.next_relay(from, from, to, if is_relayed { MOST_RELAYS } else { 0 });
        self.transmit(from, Packet { from, to, via, sent_at: None, message });
    }

    /// Picks a relay as the mesh does, by the teams that node `at` knows. The mesh takes a while to notice that a relay is dead, so
    /// this may pick a dead one.
    fn next_relay(&mut self, at: NodeId, from: NodeId, to: NodeId, relays: u8) -> Option<(NodeId, u8)> {
        let left = relays.checked_sub(1)?;
        if !self.teams.contains_key(&at) {
            let teams = self.teams_in_view_of(at);
            self.teams.insert(at, teams);
        }
        let Some(teams) = &self.teams[&at] else {
            let grid = Teams::new(&[], self.servers.iter().filter_map(|server| server.node)).squared();
            let corner = grid.corners(at, to).into_iter().flatten().find(|&it| self.seems_alive(it));
            return corner.map(|it| (it, 0));
        };
        let stages = teams.stages(at, to).into_iter().filter(|it| it.0 != Stage::OwnHub || at == from);
        let mut relays = stages.flat_map(|(_, relays)| relays).flatten();
        relays.find(|&it| it != from && self.seems_alive(it)).map(|it| (it, left))
    }

    /// `None` where the nodes share the leading.
    fn teams_in_view_of(&self, node: NodeId) -> Option<Teams> {
        let server = &self.servers[self.server_of(node)?];
        let view = server.lanes().next()?.view();
        let members = view.nodes.iter().filter(|it| !it.lifecycle.is_retired()).map(|it| it.id);
        view.has_team_leaders(self.mix.replication, server.lanes().count())
            .then(|| Teams::new(view.shards.routes(), members).squared())
    }

    /// A member's packets name its hub to every node that hears them.
    pub fn announce_hub(&mut self, member: NodeId, hub: NodeId) {
        self.teams.values_mut().flatten().for_each(|teams| teams.promote(member, hub));
    }

    fn transmit(&mut self, sender: NodeId, packet: Packet) {
        let (conditions, receiver) = (self.mix.conditions, packet.next_hop());
        let blocks_packet = |cut: &Cut| cut.blocks(sender, receiver, &packet.message);
        if let Some(tap) = self.tap.as_mut().filter(|tap| blocks_packet(&tap.way)) {
            tap.copies.push(packet.clone());
        }
        let is_cut = self.cuts.iter().any(blocks_packet);
        if sender != receiver && (is_cut || self.rng.chance(conditions.lost_share)) {
            return;
        }
        match self.narrow_links.as_mut().filter(|_| sender != receiver) {
            None => self.carry(packet, Duration::ZERO),
            Some(narrow) => {
                let link = narrow.links.entry((sender, receiver)).or_default();
                if !link.is_congested && !link.waiting.is_needed() && !packet.message.is_burst() {
                    return self.fill_link((sender, receiver), Some(packet));
                }
                for (traffic, message) in packet.message.by_traffic() {
                    let (now, bytes) = (self.event_queue.now(), length(&message));
                    link.waiting.push(now, traffic, bytes, Packet { message, ..packet });
                }
                if !link.is_congested {
                    self.fill_link((sender, receiver), None);
                }
            }
        }
    }

    /// Gives a narrow link this packet, and then those that wait, until its buffer is full.
    pub fn fill_link(&mut self, ends: (NodeId, NodeId), mut first: Option<Packet>) {
        let now = self.event_queue.now();
        while let Some(NarrowLinks { bytes_per_s, links }) = &mut self.narrow_links {
            let link = links.entry(ends).or_default();
            link.is_congested = link.busy_until > now + LINK_BUFFER;
            if link.is_congested {
                return self.event_queue.plan(link.busy_until - now - LINK_BUFFER, Event::LinkHasRoom(ends));
            }
            link.waiting.drop_stale(now);
            let Some(packet) = first.take().or_else(|| link.waiting.pop()) else { return };
            let takes = Duration::from_secs(length(&packet.message) as u64) / *bytes_per_s;
            link.busy_until = now.max(link.busy_until) + takes;
            let queued = link.busy_until - now;
            self.carry(packet, queued);
        }
    }

    /// Plans the arrival of a packet that is on its link after this delay.
    fn carry(&mut self, packet: Packet, queued: Duration) {
        let conditions = self.mix.conditions;
        // Claims must end within 10 s of the storm, so a claim is never delayed past the storm. Other messages may be.
        let latest = if holds_claim(&packet.message) { self.rest_of_storm() } else { Duration::MAX };
        let delays = conditions.draw_delays(&mut self.rng, latest);
        let packet = Packet { sent_at: Some(self.event_queue.now()), ..packet };
        for (packet, delay) in std::iter::repeat_n(packet, delays.len()).zip(delays) {
            self.event_queue.plan(queued + delay, Event::Arrive(packet));
        }
    }

    /// Returns a cut that isolates all replicas of one group from each other, and affects no other traffic.
    pub fn silence(&self, group: GroupId) -> Cut {
        Cut { from: self.nodes(), to: self.nodes(), only: Some(group) }
    }

    pub fn arrive(&mut self, packet: Packet) {
        let Some(server) = self.server_of(packet.next_hop()) else { return };
        match packet.via {
            Some((relay, left)) if self.servers[server].is_awake() => {
                tollgate_probe::reached("network: relayed");
                let via = self.next_relay(relay, packet.from, packet.to, left);
                self.transmit(relay, Packet { via, ..packet });
            }
            Some(_) => tollgate_probe::reached("network: lost with its relay"),
            None => self.reach(server, packet.from, |world| {
                let resumed_at = world.servers[server].process.as_ref().and_then(|it| it.resumed_at);
                if packet.sent_at.is_some() && packet.sent_at < resumed_at {
                    return;
                }
                world.feed(server, packet.message.lane_key(), SimInput::Message(packet.from, packet.message));
            }),
        }
    }
}

fn length(message: &LaneMessage) -> usize {
    borsh::object_length(message).expect("a message has a length")
}

/// A batch of requests or of replies, as one message for each.
fn one_by_one(message: &LaneMessage) -> Option<Vec<LaneMessage>> {
    Some(match *message {
        LaneMessage::Requests { group, from, ref requests } => requests
            .iter()
            .map(|it| LaneMessage::Requests { group, from, requests: [it].into_iter().collect() })
            .collect(),
        LaneMessage::Bundle { .. } | LaneMessage::ReplyBundle { .. } => {
            message.clone().unbundle().filter_map(|it| one_by_one(&it)).flatten().collect()
        }
        LaneMessage::Replies { group, to, ref replies, has_backpressure } => replies
            .iter()
            .map(|&it| LaneMessage::Replies { group, to, replies: vec![it], has_backpressure })
            .collect(),
        _ => return None,
    })
}

fn holds_claim(message: &LaneMessage) -> bool {
    if let LaneMessage::Bundle { .. } = message {
        return message.clone().unbundle().any(|part| holds_claim(&part));
    }
    let LaneMessage::Requests { requests, .. } = message else { return false };
    requests
        .iter()
        .any(|request| matches!(request.op, Op::Write(Write::Claim { .. }) | Op::Offer(Write::Claim { .. })))
}
