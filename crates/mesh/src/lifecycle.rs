//! A link's task, from the dial to the close.

use std::{convert::Infallible, io, sync::Arc};

use tokio::time::{MissedTickBehavior, interval_at, sleep};
use tollgate_topology::NodeId;

use crate::{
    Config,
    frame::{Header, Kind},
    handshake::{Hello, Session, invalid},
    hub::Hub,
    link::Link,
    peer::Peer,
    pulse::{Finding, TICK},
    receive::receive,
};

impl Hub {
    pub async fn dial(self: Arc<Self>, peer: Arc<Peer>, address: String) {
        let Config { ledger, node, .. } = self.config;
        let greeted = async {
            let mut session = Session::dial(&self.identity, self.own_ip, &address).await?;
            session
                .greet(Hello { ledger, from: node, to: peer.node, address: self.config.address.clone() })
                .await?;
            io::Result::Ok(session)
        };
        match greeted.await {
            Ok(session) => self.run_link(&peer, session, node).await,
            Err(error) => {
                let (dropped, backoff) = peer.dial_failed(error.to_string());
                self.stats.lock().messages_dropped += dropped;
                sleep(backoff).await;
                peer.dial_ended();
                self.resume(&peer);
            }
        }
    }

    /// Returns when the link has closed.
    pub async fn run_link(&self, peer: &Peer, session: Session, dialler: NodeId) {
        let (link, socket) = Link::new(session.stream);
        let link = Arc::new(link);
        self.stats.lock().links_up += 1;
        peer.link_up(self.now(), &link, dialler);
        if dialler == self.config.node {
            peer.dial_ended();
        }
        self.resume(peer);

        let error = tokio::select! {
            Err(error) = receive(self, peer.node, &link, socket) => error,
            Err(error) = self.relieve(peer, &link) => error,
            error = self.watch(peer, &link) => error,
            refusal = self.identity.until_refused(&session.peer) => invalid(refusal),
        };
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
    async fn watch(&self, peer: &Peer, link: &Arc<Link>) -> io::Error {
        // All links tick together, in one wake-up of the runtime.
        let mut ticks = interval_at(self.started, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            if link.is_congested() {
                link.pulse.lock().still_writing();
            }
            let spare = !peer.has_chosen(link);
            let finding = link.pulse.lock().tick(spare);
            match finding {
                Finding::Fine => {}
                Finding::Answer => {
                    let mut frame = Vec::new();
                    Header::signal(Kind::Heard, self.config.node, peer.node).append(&mut frame, |_| {});
                    self.write(link, &frame);
                }
                Finding::Silent => return io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent"),
                Finding::Idle => return io::Error::other("it was idle"),
            }
        }
    }
}
