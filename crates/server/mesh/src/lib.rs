//! The transport between nodes. Messages are opaque here, and may be lost, duplicated or reordered.
//!
//! A packet costs more than all the work on the payment inside it, so the mesh exists to send few:
//!
//! - A message is appended, as a `frame`, to the outbox of a `peer`.
//! - The `pacer` says when to flush: at once while the packet budget lasts, and in rounds after that.
//!   A lane that joins a [`Round`] writes it on its own thread.
//! - A flush is one write on the pair's one `link`, which is dialled on demand, opened by a `handshake`
//!   with certificates on both sides, and watched by its `keepalive`.
//! - While a link is congested, messages wait in a [fair queue](tollgate_flow::LinkQueue) instead.
//! - A team that is busy, by its `load`, sends its requests through the [`Teams`]' leaders, each of which is a `relay`.
//! - Every packet's `trailer` says how slow its sender is, who leads that node's team, and whether the team is busy.
//! - Busy nodes keep their rounds to one `timetable`.
//! - A node times `round_trips` to its partners, to learn whether its own link is bad.
//!
//! Nothing is ever sent again. A full outbox or a dead link drops messages, and the protocols above
//! repeat what still matters.
//!
//! A [`Channel`] is one such link by itself, with no pacer. Nodes reach witnesses over channels.

mod adaptive_timeout;
mod batch;
mod caller;
mod channel;
mod condition;
mod config;
pub mod frame;
mod gate;
mod handshake;
mod handshake_thread;
mod hub;
mod keepalive;
mod lifecycle;
mod link;
mod load;
mod pacer;
mod peer;
mod port;
mod receive;
mod relay;
mod round;
mod round_trips;
mod stats;
mod timetable;
mod trailer;
mod waiting_room;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, pin::Pin, time::Instant, vec};

pub use batch::{SendBatch, SendOptions};
use bytes::Bytes;
pub use caller::{Caller, call};
pub use channel::{Channel, ChannelReader, Messages};
pub use config::{MeshConfig, MeshRouting, MeshTuning};
pub use frame::MAX_MESSAGE_BYTES;
pub use handshake_thread::HANDSHAKE_THREAD;
use hub::Hub;
pub use round::{FinishedTurn, Round};
pub use round_trips::LinkFault;
pub use stats::MeshStats;
use tokio::{net::TcpListener, runtime::Handle};
use tollgate_pki::Identity;
use tollgate_topology::{Membership, NodeId, Slowness, Teams};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MeshMessage {
    pub from: NodeId,
    /// If true, no certificate proves `from`: only the relay asserts it.
    pub relayed: bool,
    /// If true, the lane should not leave it for its next round.
    pub is_hurried: bool,
    pub lane_key: u8,
    /// The mesh stops reading while 64 MiB of payloads are alive, so a queue of messages needs no bound
    /// of its own. Decode a payload and drop it; never keep a slice of it.
    pub payload: Bytes,
}

/// The node, as the mesh sees it.
pub trait Handler: Send + Sync + 'static {
    /// Takes what one read brought. It runs on the runtime, so it must not block.
    fn deliver(&self, messages: vec::Drain<'_, MeshMessage>);

    /// Answers a [`call`] from the holder of the certificate named `caller`.
    fn answer(&self, caller: String, request: Bytes) -> Pin<Box<dyn Future<Output = Vec<u8>> + Send + '_>>;
}

/// One node's end of the mesh. Share it in an `Arc`; dropping it closes the port and every link.
pub struct Mesh {
    hub: Arc<Hub>,
}

impl Mesh {
    /// Serves `listener`. Links and calls run on the current tokio runtime, once their handshakes are over.
    pub fn start(
        config: MeshConfig,
        listener: TcpListener,
        identity: Identity,
        handler: Arc<dyn Handler>,
    ) -> io::Result<Self> {
        Self::start_with_links_on(Handle::current(), config, listener, identity, handler)
    }

    /// Like [`Self::start`], but only calls run on the current runtime.
    pub fn start_with_links_on(
        runtime: Handle,
        config: MeshConfig,
        listener: TcpListener,
        identity: Identity,
        handler: Arc<dyn Handler>,
    ) -> io::Result<Self> {
        let hub = Arc::new(Hub::new(runtime, config, listener.local_addr()?.ip(), identity, handler));
        port::open(&hub, listener)?;
        hub.spawn(hub.clone().flush_when_due());
        Ok(Self { hub })
    }

    /// Replaces the address book, which should list every member, this node included.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        self.hub.set_addresses(addresses);
    }

    /// Names the nodes that are in other zones than this one. Bytes to them are counted apart, since clouds charge for those.
    pub fn set_other_zones(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.hub.set_other_zones(nodes.into_iter().collect());
    }

    /// Replaces the teams, by which requests are routed. Until the first call they all go directly.
    pub fn set_teams(&self, teams: Teams) {
        self.hub.set_teams(teams);
    }

    /// Names the leader of this node's own shards. That overrides the teams, here and at every node that hears from this one.
    pub fn set_own_hub(&self, hub: Option<NodeId>) {
        self.hub.set_own_hub(hub);
    }

    /// Those of the view, with the leaders that members have named since.
    pub fn teams(&self) -> Arc<Teams> {
        self.hub.peer_table().teams.clone()
    }

    /// The addresses of the nodes that have dialled this one, and are not in its address book.
    pub fn newcomers(&self) -> Vec<String> {
        let table = self.hub.peer_table();
        table
            .peers
            .values()
            .filter(|peer| !table.members.contains(&peer.node))
            .map(|peer| peer.address())
            .collect()
    }

    /// Queues what `write` appends, from any thread, without blocking.
    pub fn send(&self, to: NodeId, lane_key: u8, options: SendOptions, write: impl FnOnce(&mut Vec<u8>)) {
        self.batch().send(to, lane_key, options, write);
    }

    /// For many messages at once: they are flushed together when the batch is dropped.
    pub fn batch(&self) -> SendBatch<'_> {
        SendBatch::new(&self.hub)
    }

    /// Has the next round of packets wait for this lane's turn.
    pub fn join_round(&self, lane: usize) -> Round<'_> {
        Round::join(&self.hub, lane)
    }

    /// When the lane should next make its messages. Sooner than that, they would only wait in their outboxes.
    pub fn round_due(&self, lane: usize) -> Instant {
        self.hub.started.into_std() + self.hub.pacer.lock().turn_due(lane)
    }

    /// Has the coming round pay for the log entries that this node has made since the last.
    pub fn note_entries(&self) {
        self.hub.pacer.lock().note_entries();
    }

    /// Says that entries have just committed. Their replies may go with the next flush of replication.
    pub fn note_commit(&self) {
        self.hub.pacer.lock().note_commit();
    }

    /// Sends the messages of replication now. The coming round pays for them.
    pub fn flush_replication(&self) {
        self.hub.flush(pacer::Pacer::take_replication);
    }

    /// Sets what this node's packets say of its slowness. Other nodes avoid a slow one as a relay.
    pub fn set_slowness(&self, slowness: Slowness) {
        self.hub.condition.lock().slowness = slowness;
    }

    /// Sets how long this node waits for a processor. Returns whether it is starved. That wait makes it so only if it uses relays among
    /// many, and a full lane only if it leads a team.
    pub fn set_lateness(&self, lateness: Slowness) -> bool {
        let table = self.hub.peer_table();
        let is_late = (table.teams.rows() > 1 || table.teams.teams().len() > condition::FEW_TEAMS)
            && self.hub.uses_relays(&table)
            && condition::is_starved(
                self.hub.now(),
                lateness,
                // A follower whose mate is down has twice the load, and hears only its leader.
                if table.teams.has_followers() { 2 } else { 1 },
                table.peers.values().map(|it| it.last_heard()),
            );
        let hubs = table.teams.teams().iter().filter_map(|it| table.peers.get(&it.leader));
        let (hubs, wait) = (hubs.map(|it| it.last_heard()), self.hub.condition.lock().lane_wait);
        let is_starved =
            is_late || (self.has_followers() && condition::is_fuller_than_most(self.hub.now(), wait, hubs));
        let mut condition = self.hub.condition.lock();
        (condition.lateness, condition.is_starved) = (lateness, is_starved);
        is_starved
    }

    /// Probes the direct links to the other voters of the `groups` of `me`, and returns whose fault it is if they are lossy or full. Call
    /// it a few times a second.
    pub fn probe_links(&self, me: NodeId, groups: &[&Membership]) -> LinkFault {
        let (table, mut batch, now) = (self.hub.peer_table(), self.batch(), self.hub.now());
        let voters = BTreeSet::from_iter(groups.iter().flat_map(|it| it.voters()).map(|it| it.node));
        let peers =
            Vec::from_iter(voters.iter().filter(|&&it| it != me).filter_map(|it| table.peers.get(it)));
        let links = peers.iter().map(|it| (it.node, it.round_trips.lock().quality(now))).collect();
        let complains = round_trips::must_complain(groups, &links);
        for peer in &peers {
            if peer.round_trips.lock().begin_probe(now, peer.last_heard().1) {
                batch.probe_directly(peer.node, complains);
            }
        }
        let others = peers.iter().filter(|it| it.round_trips.lock().has_peer_complained(now));
        round_trips::whose_fault(
            me,
            groups,
            &others.map(|it| it.node).chain(complains.then_some(me)).collect(),
        )
    }

    /// Sets how long input waits for a lane, which packets add to the slowness.
    ///
    /// Call it often, since the node then takes up the beat or leaves it, and follows the common clock.
    pub fn set_lane_wait(&self, wait: Slowness) {
        self.hub.condition.lock().lane_wait = wait;
        self.hub.review_beat();
    }

    /// When the node next makes entries, if it keeps to the timetable.
    pub fn next_entries(&self, after: Instant) -> Option<Instant> {
        let started = self.hub.started.into_std();
        Some(started + self.hub.pacer.lock().next_entries(after.saturating_duration_since(started))?)
    }

    /// Makes rounds several times shorter, unless the node keeps to the timetable.
    pub fn set_haste(&self, is_in_haste: bool) {
        self.hub.pacer.lock().is_in_haste = is_in_haste;
    }

    /// When a follower that keeps to the timetable next writes to its leader.
    pub fn next_team_stop(&self, after: Instant) -> Option<Instant> {
        let is_follower = self.hub.pacer.lock().is_follower_on_beat();
        self.next_entries(after).filter(|_| is_follower)
    }

    /// Whether the node's team has the load that calls for relays and the beat.
    pub fn is_busy(&self) -> bool {
        self.hub.load.is_busy()
    }

    /// Whether this node is the hub of a team that has other members.
    pub fn has_followers(&self) -> bool {
        let (table, me) = (self.hub.peer_table(), self.hub.config.node);
        table.teams.team_of(me).is_some_and(|team| team.leader == me && !team.followers.is_empty())
    }

    /// How long a request waits at this node's hub, if that is another node and has lately said that it is starved. Otherwise zero.
    pub fn delay_of_starved_hub(&self) -> Slowness {
        let (table, me) = (self.hub.peer_table(), self.hub.config.node);
        let hub = table.teams.team_of(me).map(|team| team.leader).filter(|&it| it != me);
        let heard = hub.and_then(|it| table.peers.get(&it)).map(|it| it.last_heard());
        heard.map(|it| condition::delay_if_starved(self.hub.now(), it)).unwrap_or_default()
    }

    /// The median of what the other hubs have lately stated.
    pub fn slowness_of_hubs(&self) -> Slowness {
        let table = self.hub.peer_table();
        let hubs = table.teams.teams().iter().filter_map(|it| table.peers.get(&it.leader));
        condition::usual_slowness(self.hub.now(), hubs.map(|it| it.last_heard()))
    }

    /// Whether a direct link to this node is up.
    pub fn has_link(&self, node: NodeId) -> bool {
        self.hub.peer_table().peers.get(&node).is_some_and(|it| it.has_link())
    }

    pub fn stats(&self) -> MeshStats {
        self.hub.stats()
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.hub.stop();
    }
}
