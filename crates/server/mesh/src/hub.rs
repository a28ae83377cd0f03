//! What the mesh's tasks share, and the flusher: the one task that writes outboxes to links.

use std::{net::IpAddr, sync::Arc};

use hashbrown::HashMap;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::{AbortHandle, coop},
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;
use tollgate_pki::Identity;
use tollgate_topology::{NodeId, Now};

use crate::{
    Config, Grid, Handler, Stats,
    lifecycle::Dials,
    link::Link,
    pacer::{Class, Pacer},
    patience::Patience,
    peer::{Flush, Peer},
    receive::Inbox,
    relay::{Chooser, ECHO_PATIENCE},
};

pub struct Hub {
    pub config: Config,
    pub identity: Identity,
    pub handler: Arc<dyn Handler>,
    pub inbox: Inbox,
    pub chooser: Chooser,
    /// With silent corners, before a direct link is dialled instead.
    pub echo_patience: Patience,
    pub dials: Dials,
    pub stats: Mutex<Stats>,
    pub own_ip: IpAddr,
    pub started: Instant,
    book: Mutex<Arc<Book>>,
    pacer: Mutex<Pacer>,
    wake_flusher: Notify,
    runtime: Handle,
    stopped: CancellationToken,
}

/// Copied when it changes, so that a batch reads it without a lock.
#[derive(Clone)]
pub struct Book {
    /// The members, and the strangers that have dialled this node.
    pub peers: HashMap<NodeId, Arc<Peer>>,
    /// The members only.
    pub grid: Grid,
}

impl Book {
    fn enter(&mut self, node: NodeId, address: String) {
        self.peers.entry(node).or_insert_with(|| Arc::new(Peer::new(node))).set_address(address);
    }
}

impl Hub {
    pub fn new(config: Config, own_ip: IpAddr, identity: Identity, handler: Arc<dyn Handler>) -> Self {
        Self {
            identity,
            handler,
            inbox: Inbox::new(),
            chooser: Chooser::new(config.tuning),
            echo_patience: Patience::new(ECHO_PATIENCE),
            dials: Dials::new(),
            stats: Mutex::default(),
            own_ip,
            book: Mutex::new(Arc::new(Book { peers: HashMap::new(), grid: Grid::new([]) })),
            pacer: Mutex::new(Pacer::new(config.tuning.share_per_s())),
            wake_flusher: Notify::new(),
            started: Instant::now(),
            runtime: Handle::current(),
            stopped: CancellationToken::new(),
            config,
        }
    }

    /// Runs `task` until [`Hub::stop`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        self.runtime.spawn(self.stopped.child_token().run_until_cancelled_owned(task)).abort_handle()
    }

    pub fn stop(&self) {
        self.stopped.cancel();
    }

    pub fn now(&self) -> Now {
        self.started.elapsed()
    }

    pub fn stats(&self) -> Stats {
        Stats { using_grid: self.chooser.using_grid(), ..*self.stats.lock() }
    }

    pub fn book(&self) -> Arc<Book> {
        self.book.lock().clone()
    }

    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let addresses: Vec<_> = addresses.into_iter().collect();
        let grid = Grid::new(addresses.iter().map(|(node, _)| *node));
        let mut current = self.book.lock();
        // A node that is not a member stays while a link or a dial holds it: it may be joining or leaving.
        let kept =
            current.peers.iter().filter(|(node, peer)| grid.contains(**node) || Arc::strong_count(peer) > 1);
        let mut book = Book { peers: kept.map(|(node, peer)| (*node, peer.clone())).collect(), grid };
        for (node, address) in addresses {
            book.enter(node, address);
        }
        *current = Arc::new(book);
    }

    /// The peer that has dialled this node. Its own word for its address counts only if it is a stranger.
    pub fn meet(&self, node: NodeId, address: String) -> Arc<Peer> {
        let mut book = self.book.lock();
        if !book.grid.contains(node) {
            Arc::make_mut(&mut book).enter(node, address);
        }
        book.peers[&node].clone()
    }

    /// Tells the pacer of outboxes to flush.
    pub fn list(&self, now: Now, outboxes: &[(NodeId, Class)]) {
        let mut pacer = self.pacer.lock();
        let wake = outboxes.iter().fold(false, |wake, &(node, class)| pacer.add(now, node, class) | wake);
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
        let mut round = Vec::new();
        loop {
            self.flush_round(&mut round);
            let alarm = self.pacer.lock().set_alarm(self.now());
            match alarm {
                Some(alarm) if alarm <= self.now() => coop::consume_budget().await,
                Some(alarm) => _ = timeout_at(self.started + alarm, self.wake_flusher.notified()).await,
                None => self.wake_flusher.notified().await,
            }
        }
    }

    fn flush_round(self: &Arc<Self>, round: &mut Vec<(Class, NodeId)>) {
        let now = self.now();
        self.pacer.lock().take_round(now, round);
        // Taken after the round, so that it is no older than the book of any sender in it.
        let book = self.book();
        for peer in round.drain(..).filter_map(|(_, node)| book.peers.get(&node)) {
            match peer.flush() {
                Flush::Write(link, frames) => {
                    link.pulse.lock().wrote_messages();
                    self.write(&link, &frames);
                }
                Flush::Dial(address) => _ = self.spawn(self.clone().dial(peer.clone(), address)),
                Flush::Nothing => {}
            }
        }
        self.chooser.review(now, &book.grid);
    }

    pub fn write(&self, link: &Link, frames: &[u8]) {
        link.write(frames);
        let mut stats = self.stats.lock();
        stats.packets_sent += 1;
        stats.bytes_sent += frames.len() as u64;
    }
}
