//! Putting messages into outboxes.

use std::sync::Arc;

use tollgate_flow::LinkTraffic;
use tollgate_topology::{NodeId, Now};

use crate::{
    frame::{FrameHeader, FrameKind},
    hub::{Hub, PeerTable},
    pacer::Class,
    peer::{Peer, PushOutcome},
};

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
    to_list: Vec<(NodeId, Class)>,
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
            to_list: Vec::new(),
            sent: 0,
            relayed: 0,
            dropped: 0,
        }
    }

    /// Queues what `write` appends. It runs under the outbox's lock, so it should only copy or encode.
    pub fn send(&mut self, to: NodeId, lane_key: u8, options: SendOptions, write: impl FnOnce(&mut Vec<u8>)) {
        self.send_as(LinkTraffic::other(options.may_relay, lane_key), to, lane_key, options, write);
    }

    /// Whether messages to this node may have to wait, so that it is worth telling their kinds of traffic apart. On a grid
    /// they may take either relay.
    pub fn is_congested(&self, to: NodeId) -> bool {
        let is_congested = |node| self.peer(node).is_some_and(Peer::is_congested);
        is_congested(to)
            || (self.hub.chooser.using_grid()
                && self.peer_table.grid.corners(self.hub.config.node, to).any(is_congested))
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
        let hop = if options.may_relay { self.relay_to(to).unwrap_or(to) } else { to };
        let header = FrameHeader { kind, lane_key, from: self.hub.config.node, to };
        self.sent += u64::from(self.push(hop, header, (class, traffic), write));
    }

    /// Passes on another node's frame.
    pub(crate) fn relay(&mut self, header: FrameHeader, payload: &[u8]) {
        let class = if header.kind == FrameKind::Lazy { Class::Lazy } else { Class::Request };
        let traffic = LinkTraffic::Relayed(header.lane_key);
        let queued = self.push(header.to, header, (class, traffic), |bytes| bytes.extend_from_slice(payload));
        self.relayed += u64::from(queued && header.kind.is_message());
    }

    /// Sends a probe or an echo.
    pub(crate) fn signal(&mut self, kind: FrameKind, relay: NodeId, to: NodeId) {
        let header = FrameHeader::signal(kind, self.hub.config.node, to);
        self.push(relay, header, (Class::Request, LinkTraffic::Probes), |_| {});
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

    /// Chooses a working relay to `to`, if grid routing is in use: the first corner, unless it is clearly the slower.
    /// A direct link is better than a starved relay.
    fn relay_to(&mut self, to: NodeId) -> Option<NodeId> {
        self.hub.chooser.count(self.now, &self.peer(to)?.paths);
        if !self.hub.chooser.using_grid() {
            return None;
        }
        let (mut starved, mut last_resort) = (None, None);
        let mut ranked = self.peer_table.grid.corners(self.hub.config.node, to).enumerate();
        let mut corners = [ranked.next(), ranked.next()];
        if let [Some((_, first)), Some((_, second))] = corners
            && self.peer(first)?.condition().delay().is_clearly_above(self.peer(second)?.condition().delay())
        {
            corners.reverse();
        }
        for (rank, relay) in corners.into_iter().flatten() {
            let health = self.peer(to)?.paths.check(self.now, rank, relay);
            if health.wants_probe {
                self.signal(FrameKind::Probe, relay, to);
            }
            if self.peer(relay)?.is_unreachable() {
                continue;
            }
            if health.works && !self.peer(relay)?.condition().is_starved {
                return Some(relay);
            }
            if health.works {
                starved.get_or_insert(relay);
            }
            // A cluster that is merely slow would only be slowed further by N² direct dials.
            if rank == 0 && health.is_new || health.silence < self.hub.echo_timeout.limit() {
                last_resort.get_or_insert(relay);
            }
        }
        match starved {
            Some(relay) => self.peer(to)?.is_unreachable().then_some(relay),
            None => last_resort,
        }
    }

    fn push(
        &mut self,
        hop: NodeId,
        header: FrameHeader,
        class: (Class, LinkTraffic),
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        match self.peer(hop).map_or(PushOutcome::Dropped, |peer| peer.push(self.now, header, class, write)) {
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
            self.hub.chooser.count_relayed(self.relayed);
            let mut stats = self.hub.stats.lock();
            stats.messages_sent += self.sent;
            stats.messages_relayed += self.relayed;
            stats.messages_dropped += self.dropped;
        }
    }
}
