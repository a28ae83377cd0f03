//! What the mesh's tasks share, and the flusher: the task that writes the rounds that no lane does.

use std::{net::IpAddr, sync::Arc};

use hashbrown::HashMap;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::coop,
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;
use tollgate_pki::Identity;
use tollgate_topology::{NodeId, Now};

use crate::{
    Grid, Handler, MeshConfig, MeshStats,
    adaptive_timeout::AdaptiveTimeout,
    condition::Condition,
    frame::{FrameHeader, FrameKind},
    lifecycle::Dials,
    link::Link,
    pacer::{Class, Pacer, Taken},
    peer::{Flush, Peer},
    receive::Inbox,
    relay::{ECHO_TIMEOUT, RoutingChooser},
    timetable::CommonClock,
};

pub struct Hub {
    pub config: MeshConfig,
    pub identity: Identity,
    pub handler: Arc<dyn Handler>,
    pub inbox: Inbox,
    pub chooser: RoutingChooser,
    /// How long to wait for an echo through the relays before a direct link is dialled instead.
    pub echo_timeout: AdaptiveTimeout,
    pub dials: Dials,
    pub stats: Mutex<MeshStats>,
    pub condition: Mutex<Condition>,
    pub clock: CommonClock,
    pub own_ip: IpAddr,
    pub started: Instant,
    peer_table: Mutex<Arc<PeerTable>>,
    pub pacer: Mutex<Pacer>,
    /// The outboxes being flushed. One thread flushes at a time, so that a link's messages stay in order.
    flushing: Mutex<Taken>,
    wake_flusher: Notify,
    runtime: Handle,
    pub stopped: CancellationToken,
}

/// Copied when it changes, so that a batch reads it without a lock.
#[derive(Clone)]
pub struct PeerTable {
    /// The members, and any non-members that have dialled this node.
    pub peers: HashMap<NodeId, Arc<Peer>>,
    /// The members only.
    pub grid: Grid,
}

impl PeerTable {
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
            chooser: RoutingChooser::new(config.tuning),
            echo_timeout: AdaptiveTimeout::new(ECHO_TIMEOUT),
            dials: Dials::new(),
            stats: Mutex::default(),
            condition: Mutex::default(),
            clock: CommonClock::default(),
            own_ip,
            peer_table: Mutex::new(Arc::new(PeerTable { peers: HashMap::new(), grid: Grid::new([]) })),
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
        MeshStats { using_grid: self.chooser.using_grid(), ..*self.stats.lock() }
    }

    pub fn peer_table(&self) -> Arc<PeerTable> {
        self.peer_table.lock().clone()
    }

    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let addresses: Vec<_> = addresses.into_iter().collect();
        let grid = Grid::new(addresses.iter().map(|(node, _)| *node));
        let mut current = self.peer_table.lock();
        // A node that is not a member stays while a link or a dial holds it: it may be joining or leaving.
        let kept =
            current.peers.iter().filter(|(node, peer)| grid.contains(**node) || Arc::strong_count(peer) > 1);
        let mut peer_table =
            PeerTable { peers: kept.map(|(node, peer)| (*node, peer.clone())).collect(), grid };
        for (node, address) in addresses {
            peer_table.enter(node, address);
        }
        self.pacer.lock().set_row(peer_table.grid.row_of(self.config.node));
        *current = Arc::new(peer_table);
    }

    /// Returns the peer that has dialled this node. The address that it states is used only if it is not a
    /// member.
    pub fn meet(&self, node: NodeId, address: String) -> Arc<Peer> {
        let mut peer_table = self.peer_table.lock();
        if !peer_table.grid.contains(node) {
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
        tollgate_payment::record!("pk", std::time::Duration::from_millis(round.len() as u64));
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
        self.chooser.review(now, &peer_table.grid);
    }

    /// Writes one packet: these frames, and this node's condition.
    pub fn write(&self, link: &Link, to: NodeId, mut frames: Vec<u8>) {
        let condition = *self.condition.lock();
        FrameHeader::signal(FrameKind::Heard, self.config.node, to).append(&mut frames, |bytes| {
            borsh::to_writer(bytes, &(condition, self.clock.reading_us(self.now()))).expect("a vector takes any bytes")
        });
        link.write(&frames);
        let mut stats = self.stats.lock();
        stats.packets_sent += 1;
        stats.bytes_sent += frames.len() as u64;
    }
}
