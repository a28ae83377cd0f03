//! What the mesh's tasks share, and the flusher: the task that writes the rounds that no lane does.

use std::{net::IpAddr, sync::Arc};

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::coop,
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;
use tollgate_pki::Identity;
use tollgate_topology::{NodeId, Now, Teams};

use crate::{
    Handler, MeshConfig, MeshRouting, MeshStats,
    adaptive_timeout::AdaptiveTimeout,
    condition::Condition,
    frame::{FrameHeader, FrameKind},
    lifecycle::Dials,
    link::Link,
    load::Load,
    pacer::{Class, Pacer, Taken},
    peer::{Flush, Peer},
    receive::Inbox,
    relay::ECHO_TIMEOUT,
    timetable::{Beat, CommonClock},
    trailer::{TeamWord, Trailer},
};

/// The most nodes for which a way back is kept.
const MAX_STRANGERS: usize = 1024;

pub struct Hub {
    pub config: MeshConfig,
    pub identity: Identity,
    pub handler: Arc<dyn Handler>,
    pub inbox: Inbox,
    pub load: Load,
    /// How long to wait for a relay's echo before going round it.
    pub echo_timeout: AdaptiveTimeout,
    pub dials: Dials,
    pub stats: Mutex<MeshStats>,
    pub condition: Mutex<Condition>,
    pub clock: CommonClock,
    pub own_ip: IpAddr,
    pub started: Instant,
    peer_table: Mutex<Arc<PeerTable>>,
    /// For each unknown node whose message was relayed here, the link by which it came.
    ways_back: Mutex<HashMap<NodeId, NodeId>>,
    pub pacer: Mutex<Pacer>,
    /// The outboxes being flushed. One thread flushes at a time, so that a link's messages stay in order.
    flushing: Mutex<Taken>,
    wake_flusher: Notify,
    runtime: Handle,
    pub stopped: CancellationToken,
}

/// Copied when it changes, so that a batch reads it without a lock.
#[derive(Clone, Default)]
pub struct PeerTable {
    /// The members, and any non-members that have dialled this node.
    pub peers: HashMap<NodeId, Arc<Peer>>,
    pub members: HashSet<NodeId>,
    pub other_zones: Arc<HashSet<NodeId>>,
    /// Those of the view, with the leaders that members have named since.
    pub teams: Arc<Teams>,
    teams_of_view: Arc<Teams>,
    /// The leader that most of this node's own replicas follow.
    own_hub: Option<NodeId>,
}

impl PeerTable {
    /// Whether any request could take a relay.
    fn has_relays(&self) -> bool {
        self.teams.rows() > 1 || self.teams.has_followers()
    }

    fn enter(&mut self, node: NodeId, address: String) {
        self.peers.entry(node).or_insert_with(|| Arc::new(Peer::new(node))).set_address(address);
    }
}

impl Hub {
    pub fn new(
        runtime: Handle,
        config: MeshConfig,
        own_ip: IpAddr,
        identity: Identity,
        handler: Arc<dyn Handler>,
    ) -> Self {
        Self {
            identity,
            handler,
            inbox: Inbox::new(),
            load: Load::new(config.tuning.packets_per_s),
            echo_timeout: AdaptiveTimeout::new(ECHO_TIMEOUT),
            dials: Dials::new(),
            stats: Mutex::default(),
            condition: Mutex::default(),
            clock: CommonClock::default(),
            own_ip,
            peer_table: Mutex::default(),
            ways_back: Mutex::default(),
            pacer: Mutex::new(Pacer::new(config.tuning.packets_per_s)),
            flushing: Mutex::default(),
            wake_flusher: Notify::new(),
            started: Instant::now(),
            runtime,
            stopped: CancellationToken::new(),
            config,
        }
    }

    /// Runs `task` until [`Hub::stop`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        runtime.spawn(self.stopped.child_token().run_until_cancelled_owned(task));
    }

    pub fn stop(&self) {
        self.stopped.cancel();
    }

    pub fn now(&self) -> Now {
        self.started.elapsed()
    }

    pub fn stats(&self) -> MeshStats {
        MeshStats { using_grid: self.uses_relays(&self.peer_table()), ..*self.stats.lock() }
    }

    /// Whether this node's own requests go through relays.
    pub fn uses_relays(&self, table: &PeerTable) -> bool {
        let wants_them = match self.config.tuning.routing {
            MeshRouting::Direct => false,
            MeshRouting::Grid => true,
            // In a large cluster, most of a quiet node's direct requests would each need a handshake.
            MeshRouting::Auto => self.load.is_busy() || table.teams.are_many(),
        };
        wants_them && table.has_relays()
    }

    /// Takes up the beat or leaves it, and follows the common clock.
    pub fn review_beat(&self) {
        let (table, now) = (self.peer_table(), self.now());
        let beat = Beat::of(&table.teams).filter(|_| self.load.is_busy());
        self.pacer.lock().keep_to(now, beat.map(|it| self.clock.timetable(it)));
    }

    pub fn set_teams(&self, teams: Teams) {
        let teams =
            Arc::new(if self.config.tuning.routing == MeshRouting::Grid { teams.squared() } else { teams });
        let mut current = self.peer_table.lock();
        if current.teams_of_view != teams {
            let table = Arc::make_mut(&mut current);
            // A view that brings news of one team may still name the dead leader of another.
            let mut known = Teams::clone(&teams);
            for hub in teams.teams().iter().map(|it| it.leader) {
                let is_old_news = table.teams_of_view.hub_of(hub) == Some(hub);
                table
                    .teams
                    .hub_of(hub)
                    .filter(|_| is_old_news)
                    .into_iter()
                    .for_each(|it| known.promote(hub, it));
            }
            (table.teams_of_view, table.teams) = (teams, known.into());
            self.seat_own_hub(table);
        }
    }

    pub fn set_own_hub(&self, hub: Option<NodeId>) {
        let mut current = self.peer_table.lock();
        let table = Arc::make_mut(&mut current);
        table.own_hub = hub;
        self.seat_own_hub(table);
    }

    /// Takes what a `peer` says of its team. Of this node's own team, its replicas know best.
    pub fn hear_of_team(&self, now: Now, peer: NodeId, TeamWord { hub, is_busy }: TeamWord) {
        let mut current = self.peer_table.lock();
        if let Some(hub) = hub.filter(|&it| current.teams.is_follower_with(it, peer)) {
            let table = Arc::make_mut(&mut current);
            Arc::make_mut(&mut table.teams).promote(peer, hub);
            self.seat_own_hub(table);
        }
        if current.teams.hub_of(self.config.node) == Some(peer) {
            self.load.adopt(now, is_busy);
        }
    }

    fn seat_own_hub(&self, table: &mut PeerTable) {
        let me = self.config.node;
        table.own_hub.into_iter().for_each(|hub| Arc::make_mut(&mut table.teams).promote(me, hub));
        self.pacer.lock().set_place(&table.teams, me);
    }

    pub fn note_way_back(&self, stranger: NodeId, link: NodeId) {
        let mut ways = self.ways_back.lock();
        if ways.len() >= MAX_STRANGERS {
            ways.clear();
        }
        ways.insert(stranger, link);
    }

    pub fn way_back(&self, stranger: NodeId) -> Option<NodeId> {
        self.ways_back.lock().get(&stranger).copied()
    }

    pub fn peer_table(&self) -> Arc<PeerTable> {
        self.peer_table.lock().clone()
    }

    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let addresses: Vec<_> = addresses.into_iter().collect();
        let members = HashSet::from_iter(addresses.iter().map(|(node, _)| *node));
        let mut current = self.peer_table.lock();
        // A node that is not a member stays while a link or a dial holds it: it may be joining or leaving.
        let kept = current
            .peers
            .iter()
            .filter(|(node, peer)| members.contains(*node) || Arc::strong_count(peer) > 1);
        let peers = kept.map(|(node, peer)| (*node, peer.clone())).collect();
        let mut peer_table = PeerTable { peers, members, ..PeerTable::clone(&current) };
        for (node, address) in addresses {
            peer_table.enter(node, address);
        }
        *current = Arc::new(peer_table);
    }

    pub fn set_other_zones(&self, nodes: HashSet<NodeId>) {
        Arc::make_mut(&mut self.peer_table.lock()).other_zones = Arc::new(nodes);
    }

    /// Returns the peer that has dialled this node. The address that it states is used only if it is not a
    /// member.
    pub fn meet(&self, node: NodeId, address: String) -> Arc<Peer> {
        let mut peer_table = self.peer_table.lock();
        if !peer_table.members.contains(&node) {
            Arc::make_mut(&mut peer_table).enter(node, address);
        }
        peer_table.peers[&node].clone()
    }

    /// Tells the pacer of outboxes to flush.
    pub fn list(&self, now: Now, outboxes: &[(NodeId, Class)]) {
        let mut pacer = self.pacer.lock();
        outboxes.iter().for_each(|&(node, class)| pacer.add(now, node, class));
        let wake = pacer.must_wake();
        drop(pacer);
        if wake {
            self.wake_flusher.notify_one();
        }
    }

    /// Has the flusher look again at an outbox that was waiting for its link.
    pub fn resume(&self, peer: &Peer) {
        self.list(self.now(), &[(peer.node, Class::Replication)]);
    }

    pub async fn flush_when_due(self: Arc<Self>) {
        loop {
            self.flush(Pacer::take_overdue_round);
            let alarm = self.pacer.lock().set_alarm();
            match alarm {
                Some(alarm) if alarm <= self.now() => coop::consume_budget().await,
                Some(alarm) => _ = timeout_at(self.started + alarm, self.wake_flusher.notified()).await,
                None => self.wake_flusher.notified().await,
            }
        }
    }

    /// Writes the outboxes that `take` gets from the pacer. It never waits for a socket.
    pub fn flush(self: &Arc<Self>, take: fn(&mut Pacer, Now, &mut Taken)) {
        let round = &mut *self.flushing.lock();
        let now = self.now();
        take(&mut self.pacer.lock(), now, round);
        // Read after the round is taken, so that it is no older than the table of any sender in that round.
        let peer_table = self.peer_table();
        let mut dropped = 0;
        for peer in round.drain(..).filter_map(|(_, node)| peer_table.peers.get(&node)) {
            let write = |link: &Link, frames| {
                link.keepalive.lock().wrote_messages();
                self.write(link, peer.node, frames);
            };
            // This ends when the backlog is empty or the socket is full.
            loop {
                match peer.flush(now, &mut dropped) {
                    Flush::WritePart(link, frames) => {
                        write(&link, frames);
                        continue;
                    }
                    Flush::Write(link, frames) => write(&link, frames),
                    Flush::Dial(address) => self.spawn(self.clone().dial(peer.clone(), address)),
                    Flush::Nothing => {}
                }
                break;
            }
        }
        if dropped > 0 {
            self.stats.lock().messages_dropped += dropped;
        }
        self.load.review(now);
    }

    /// Writes one packet: these frames, and a trailer.
    pub fn write(&self, link: &Link, to: NodeId, mut frames: Vec<u8>) {
        let (table, condition) = (self.peer_table(), *self.condition.lock());
        let team = TeamWord { hub: table.own_hub, is_busy: self.load.is_busy() };
        let clock_us = self.clock.reading_us(self.now());
        let trailer = Trailer { condition, clock_us, team: Some(team) };
        FrameHeader::signal(FrameKind::Heard, self.config.node, to)
            .append(&mut frames, |it| trailer.append(it));
        link.write(&frames);
        let mut stats = self.stats.lock();
        stats.packets_sent += 1;
        stats.bytes_sent += frames.len() as u64;
        if table.other_zones.contains(&to) {
            stats.bytes_to_other_zones += frames.len() as u64;
        }
    }
}
