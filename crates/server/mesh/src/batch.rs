//! Putting messages into outboxes.

use std::sync::Arc;

use tollgate_flow::LinkTraffic;
use tollgate_topology::{MOST_RELAYS, NodeId, Now, Stage};

use crate::{
    frame::{FrameHeader, FrameKind},
    hub::{Hub, PeerTable},
    pacer::Class,
    peer::{Peer, PushOutcome},
    relay::{BUSY_HUB_MISSED_AFTER, Health, PROBE_EVERY},
};

/// The lane key of the probes that tell whether a link can serve as a hop, and of their echoes. Those that time round trips have 0.
pub(crate) const HOP_PROBE: u8 = 1;

/// How one message travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendOptions {
    /// A message that is not urgent is sent with the next urgent one, or after about 20 ms.
    pub urgent: bool,
    /// Set for requests and replies, which go to many nodes; not for replication, which goes to few.
    pub may_relay: bool,
}

/// A batch of messages. The flusher is notified once, when this is dropped. Drop it soon: other threads'
/// messages to the same peers may wait for it.
pub struct SendBatch<'a> {
    hub: &'a Hub,
    peer_table: Arc<PeerTable>,
    now: Now,
    is_column_next: bool,
    to_list: Vec<(NodeId, Class)>,
    /// The refusals that this batch has sent: to whom, and of which destination.
    refused: Vec<(NodeId, NodeId)>,
    sent: u64,
    relayed: u64,
    dropped: u64,
}

impl<'a> SendBatch<'a> {
    pub(crate) fn new(hub: &'a Hub) -> Self {
        Self {
            hub,
            peer_table: hub.peer_table(),
            now: hub.now(),
            is_column_next: hub.pacer.lock().is_column_next(),
            to_list: Vec::new(),
            refused: Vec::new(),
            sent: 0,
            relayed: 0,
            dropped: 0,
        }
    }

    /// Queues what `write` appends. It runs under the outbox's lock, so it should only copy or encode.
    pub fn send(&mut self, to: NodeId, lane_key: u8, options: SendOptions, write: impl FnOnce(&mut Vec<u8>)) {
        self.send_as(LinkTraffic::other(options.may_relay, lane_key), to, lane_key, options, write);
    }

    /// Whether messages to this node may have to wait, so that it is worth telling their kinds of traffic apart. They
    /// may take any relay.
    pub fn is_congested(&self, to: NodeId) -> bool {
        let is_congested = |node| self.peer(node).is_some_and(Peer::is_congested);
        is_congested(to)
            || (self.hub.uses_relays(&self.peer_table)
                && self
                    .peer_table
                    .teams
                    .stages(self.hub.config.node, to)
                    .into_iter()
                    .flat_map(|(_, relays)| relays)
                    .flatten()
                    .any(is_congested))
    }

    /// Whether a large batch is a burst, which may congest a link that was idle. On a busy team's links it is usual.
    pub fn fears_bursts(&self) -> bool {
        !self.hub.load.is_busy()
    }

    /// Like [`Self::send`], for a message whose kind of traffic is known.
    pub fn send_as(
        &mut self,
        traffic: LinkTraffic,
        to: NodeId,
        lane_key: u8,
        options: SendOptions,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let (kind, class) = match options {
            SendOptions { urgent: false, .. } => (FrameKind::Lazy, Class::Lazy),
            SendOptions { may_relay: true, .. } => (FrameKind::Urgent, Class::Request),
            SendOptions { may_relay: false, .. } => (FrameKind::Replication, Class::Replication),
        };
        let mut header = FrameHeader { lane_key, ..FrameHeader::signal(kind, self.hub.config.node, to) };
        let mut hop = to;
        if options.may_relay {
            self.count_load(to);
            if self.hub.uses_relays(&self.peer_table) || self.peer(to).is_none() {
                header.relays_left = MOST_RELAYS;
                hop = self.choose_relay(header, header.from).unwrap_or(to);
            }
        }
        self.sent += u64::from(self.push(hop, header, (class, traffic), write));
    }

    /// Passes on another node's frame, which came by the link to `previous`.
    pub(crate) fn relay(&mut self, previous: NodeId, header: FrameHeader, payload: &[u8]) {
        let class = if header.kind == FrameKind::Lazy { Class::Lazy } else { Class::Request };
        let header = FrameHeader { relays_left: header.relays_left.min(MOST_RELAYS - 1), ..header };
        let hop = self.choose_relay(header, previous).unwrap_or(header.to);
        if hop == header.to && self.check_link(hop) == Health::Dead {
            self.refuse(previous, header.to);
        }
        self.count_load(header.to);
        let traffic = LinkTraffic::Relayed(header.lane_key);
        let queued = self.push(hop, header, (class, traffic), |bytes| bytes.extend_from_slice(payload));
        self.relayed += u64::from(queued && header.kind.is_message());
    }

    fn count_load(&self, to: NodeId) {
        self.peer(to).into_iter().for_each(|it| self.hub.load.count_message(self.now, &it.direct_round));
    }

    /// Answers a probe that came by the link to `previous`.
    pub(crate) fn echo(&mut self, previous: NodeId, probe: FrameHeader) {
        let echo = FrameHeader::signal(FrameKind::Echo, self.hub.config.node, probe.from);
        let class = if probe.lane_key == HOP_PROBE { Class::Lazy } else { Class::Request };
        self.push(
            previous,
            FrameHeader { lane_key: probe.lane_key, ..echo },
            (class, LinkTraffic::Probes),
            |_| {},
        );
    }

    fn refuse(&mut self, previous: NodeId, to: NodeId) {
        if !self.refused.contains(&(previous, to)) {
            self.refused.push((previous, to));
            let header = FrameHeader::signal(FrameKind::NoWay, self.hub.config.node, previous);
            self.push(previous, header, (Class::Request, LinkTraffic::Probes), |it| {
                it.extend(to.0.to_le_bytes())
            });
        }
    }

    pub(crate) fn probe_directly(&mut self, to: NodeId, complains: bool) {
        let header = FrameHeader::signal(FrameKind::Probe, self.hub.config.node, to);
        self.push(to, header, (Class::Request, LinkTraffic::Probes), |bytes| {
            bytes.extend(complains.then_some(1))
        });
    }

    pub(crate) fn peer(&self, node: NodeId) -> Option<&Peer> {
        self.peer_table.peers.get(&node).map(Arc::as_ref)
    }

    /// Chooses the next relay of a frame, from the first stage that works. Of two corners it takes the one whose stop comes next,
    /// or else the row's, unless that is clearly the slower, or is missed. Any later stage is better than a starved corner.
    fn choose_relay(&mut self, header: FrameHeader, previous: NodeId) -> Option<NodeId> {
        let FrameHeader { from, to, relays_left: 1.., .. } = header else { return None };
        if self.peer(to).is_none() {
            return self.hub.way_back(to).filter(|&it| it != previous);
        }
        let (me, mut starved) = (self.hub.config.node, None);
        for (stage, mut relays) in self.peer_table.teams.stages(me, to) {
            // Whoever sent it here takes this node for a hub.
            if stage == Stage::OwnHub && from != me {
                continue;
            }
            let condition = |batch: &Self, node| batch.peer(node).map(Peer::condition).unwrap_or_default();
            if self.is_column_next {
                relays.reverse();
            }
            if let [Some(first), Some(second)] = relays
                && self.is_worse_corner(first, second)
            {
                relays.reverse();
            }
            let mut doubtful = None;
            for relay in relays.into_iter().flatten().filter(|&it| it != from && it != previous) {
                match self.check_relay(relay, header) {
                    Health::Good if stage == Stage::Corner && condition(self, relay).is_starved => {
                        starved = starved.or(Some(relay));
                    }
                    Health::Good => return Some(relay),
                    Health::Doubtful => doubtful = doubtful.or(Some(relay)),
                    Health::Dead => {}
                }
            }
            if doubtful.is_some() && starved.is_none() {
                return doubtful;
            }
        }
        starved.filter(|_| self.check_link(to) == Health::Dead)
    }

    fn is_worse_corner(&mut self, first: NodeId, second: NodeId) -> bool {
        let [(its, heard), (others, other_heard)] =
            [first, second].map(|node| self.peer(node).map(Peer::last_heard).unwrap_or_default());
        if !self.hub.load.is_busy() || heard.abs_diff(other_heard) < BUSY_HUB_MISSED_AFTER {
            return its.delay().is_clearly_above(others.delay());
        }
        // Only a probe can show that it is back, or that it has a successor.
        self.check_link(if heard < other_heard { first } else { second });
        heard < other_heard
    }

    fn check_relay(&mut self, relay: NodeId, header: FrameHeader) -> Health {
        let health = self.check_link(relay);
        let refusal = self.peer(relay).and_then(|it| it.hop.lock().check_refusal(self.now, header.to));
        if refusal == Some(true) {
            let probe = FrameHeader { kind: FrameKind::Probe, from: self.hub.config.node, ..header };
            self.push(relay, probe, (Class::Request, LinkTraffic::Probes), |_| {});
        }
        if refusal.is_some() { Health::Dead } else { health }
    }

    fn check_link(&mut self, node: NodeId) -> Health {
        let Some(peer) = self.peer(node) else { return Health::Dead };
        let (health, wants_probe) = peer.hop.lock().check(self.now, || self.hub.echo_timeout.limit());
        let health = if peer.is_unreachable() { Health::Dead } else { health };
        if wants_probe {
            let is_missed = health == Health::Dead
                || peer.hop.lock().silence(self.now) >= self.hub.echo_timeout.limit()
                || self.hub.load.is_busy() && self.now > peer.last_heard().1 + PROBE_EVERY;
            self.probe_hop(node, Class::Lazy);
            if is_missed {
                self.seek_successor(node);
            }
        }
        health
    }

    /// Probes the followers of `hub`, if it leads another team.
    fn seek_successor(&mut self, hub: NodeId) {
        let (table, me) = (self.peer_table.clone(), self.hub.config.node);
        let team = table.teams.team_of(hub).filter(|it| it.leader == hub && !it.followers.contains(&me));
        for &follower in team.into_iter().flat_map(|it| &it.followers) {
            self.probe_hop(follower, Class::Request);
        }
    }

    fn probe_hop(&mut self, node: NodeId, class: Class) {
        let probe = FrameHeader::signal(FrameKind::Probe, self.hub.config.node, node);
        self.push(node, FrameHeader { lane_key: HOP_PROBE, ..probe }, (class, LinkTraffic::Probes), |_| {});
    }

    /// The `header` has the relays that the frame may pass from here on, which include `hop`.
    fn push(
        &mut self,
        hop: NodeId,
        header: FrameHeader,
        class: (Class, LinkTraffic),
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let relays_left = if hop == header.to { 0 } else { header.relays_left.saturating_sub(1) };
        let header = FrameHeader { relays_left, ..header };
        let outcome =
            self.peer(hop).map_or(PushOutcome::Dropped, |it| it.push(self.now, header, class, write));
        match outcome {
            PushOutcome::List(class) => self.to_list.push((hop, class)),
            PushOutcome::AlreadyListed => {}
            PushOutcome::Dropped => {
                self.dropped += u64::from(header.kind.is_message());
                return false;
            }
        }
        true
    }
}

impl Drop for SendBatch<'_> {
    fn drop(&mut self) {
        if !self.to_list.is_empty() {
            self.hub.list(self.now, &self.to_list);
        }
        if self.sent + self.relayed + self.dropped > 0 {
            let mut stats = self.hub.stats.lock();
            stats.messages_sent += self.sent;
            stats.messages_relayed += self.relayed;
            stats.messages_dropped += self.dropped;
        }
    }
}
