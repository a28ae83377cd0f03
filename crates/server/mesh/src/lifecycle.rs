//! A link's task, from the dial to the close.

use std::{convert::Infallible, io, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};
use tollgate_pki::Role;
use tollgate_topology::NodeId;

use crate::{
    MeshConfig,
    adaptive_timeout::AdaptiveTimeout,
    handshake::{HandshakeRequest, Hello, STEP_WITHIN, TlsSession, invalid},
    hub::Hub,
    keepalive::{KeepaliveVerdict, TICK},
    link::Link,
    peer::Peer,
    receive::receive,
};

const DIALS_AT_ONCE: usize = 4;
const SHORTEST_TURN: Duration = Duration::from_millis(10);
/// A dead zone's nodes that only requests want are dialled in turn, this far apart, and each at least every [`STEP_WITHIN`].
const REDIAL_GAP: Duration = Duration::from_millis(100);

/// Limits how many dials run at once, so that on a busy machine some finish in time instead of all timing
/// out.
pub struct Dials {
    turns: Semaphore,
    /// A dial that outlasts this has probably met a dead peer. It goes on, but gives up its turn.
    adaptive_timeout: AdaptiveTimeout,
}

impl Dials {
    pub fn new() -> Self {
        Self {
            turns: Semaphore::new(DIALS_AT_ONCE),
            adaptive_timeout: AdaptiveTimeout::new(SHORTEST_TURN..=STEP_WITHIN / 2),
        }
    }

    /// `None` if the peer has dialled us meanwhile.
    async fn in_turn(
        &self,
        peer: &Peer,
        dial: impl Future<Output = io::Result<TlsSession>>,
    ) -> Option<io::Result<TlsSession>> {
        // One that has just failed will most likely fail again, and must not keep others waiting.
        let turn = if peer.is_unreachable() { None } else { self.turns.acquire().await.ok() };
        if peer.has_link() {
            return None;
        }
        let (began, mut dial) = (Instant::now(), pin!(dial));
        let prompt = timeout(self.adaptive_timeout.limit(), &mut dial).await;
        drop(turn);
        let dialled = if let Ok(dialled) = prompt { dialled } else { dial.await };
        Some(dialled.inspect(|_| self.adaptive_timeout.note(began.elapsed())))
    }
}

impl Hub {
    pub async fn dial(self: Arc<Self>, peer: Arc<Peer>, address: String) {
        let MeshConfig { ledger, node, .. } = self.config;
        let greeted = async {
            let mut session = TlsSession::dial(&self.identity, self.own_ip, &address, Role::Node).await?;
            self.identity.check_id(&session.peer, peer.node).map_err(invalid)?;
            let hello = Hello { ledger, from: node, to: peer.node, address: self.config.address.clone() };
            session.greet(HandshakeRequest::Link(hello)).await?;
            io::Result::Ok(session)
        };
        match self.dials.in_turn(&peer, greeted).await {
            Some(Ok(session)) => return self.run_link(&peer, session, node).await,
            Some(Err(error)) => {
                let (dropped, backoff) = peer.dial_failed(error.to_string());
                self.stats.lock().messages_dropped += dropped;
                sleep(backoff.max(self.least_backoff(&peer))).await;
            }
            None => {}
        }
        peer.dial_ended();
        self.resume(&peer);
    }

    fn least_backoff(&self, peer: &Peer) -> Duration {
        let table = self.peer_table();
        if !self.uses_relays(&table) || !peer.is_redialled_for_requests() {
            return Duration::ZERO;
        }
        let all = table.peers.values().filter(|it| it.is_redialled_for_requests()).count();
        STEP_WITHIN.min(REDIAL_GAP * all.saturating_sub(1) as u32)
    }

    /// Returns when the link has closed.
    pub async fn run_link(&self, peer: &Peer, session: TlsSession, dialler: NodeId) {
        let (link, socket) = Link::new(session.stream);
        let link = Arc::new(link);
        self.stats.lock().links_up += 1;
        peer.link_up(self.now(), &link, dialler);
        if dialler == self.config.node {
            peer.dial_ended();
        }
        self.resume(peer);

        let upkeep = async {
            tokio::select! {
                Err(error) = self.relieve(peer, &link) => error,
                error = self.watch(peer, &link, dialler) => error,
                refusal = self.identity.until_refused(&session.peer, peer.node) => invalid(refusal),
            }
        };
        // The set polls the upkeep only when that is woken itself, and not for every packet.
        let mut upkeep = FuturesUnordered::from_iter([upkeep]);
        let error = tokio::select! {
            Err(error) = receive(self, peer.node, &link, socket) => error,
            Some(error) = upkeep.next() => error,
        };
        drop(upkeep);
        match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::TimedOut => {
                tracing::warn!(peer = %peer.node, %error, "closed a link");
            }
            _ => tracing::debug!(peer = %peer.node, %error, "a link ended"),
        }

        peer.link_down(&link);
        self.stats.lock().links_up -= 1;
        self.resume(peer);
    }

    async fn relieve(&self, peer: &Peer, link: &Link) -> io::Result<Infallible> {
        loop {
            link.relieve().await?;
            self.resume(peer);
        }
    }

    /// Returns why the link should close.
    async fn watch(&self, peer: &Peer, link: &Arc<Link>, dialler: NodeId) -> io::Error {
        // All links tick together, in one wake-up of the runtime.
        let mut ticks = interval_at(self.started, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            if link.is_congested() {
                link.keepalive.lock().still_writing();
            }
            let spare = !peer.has_chosen(link);
            // If probes are slow, keepalives are too, and replacing the link would only be slower.
            let adaptive_timeout = if self.uses_relays(&self.peer_table()) {
                2 * self.echo_timeout.limit()
            } else {
                Duration::ZERO
            };
            let finding = link.keepalive.lock().tick(spare, adaptive_timeout);
            match finding {
                KeepaliveVerdict::Fine => {}
                KeepaliveVerdict::Answer => {
                    self.write(link, peer.node, Vec::new());
                    // The preferred link has died. The peer may have changed its address, so this link is
                    // used instead of dialling again.
                    if !peer.has_link() {
                        peer.link_up(self.now(), link, dialler);
                        self.resume(peer);
                    }
                }
                KeepaliveVerdict::Silent => {
                    return io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent");
                }
                KeepaliveVerdict::Idle => return io::Error::other("it was idle"),
            }
        }
    }
}
