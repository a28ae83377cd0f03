//! The peer port. Anyone can connect to it, so what a connection may hold is bounded until it has
//! proved a certificate.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tollgate_topology::Now;

use crate::{
    handshake::{CALL_WITHIN, HandshakeReply, HandshakeRequest, Hello, TlsSession, invalid},
    hub::Hub,
};

/// The most handshakes in progress. One more evicts the oldest, so that idle connections cannot lock out a
/// real node.
const MAX_HANDSHAKES: usize = 256;
const MAX_CALLS: usize = 256;
const WARN_EVERY: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

struct Port {
    hub: Arc<Hub>,
    calls: Semaphore,
    next_warning: Mutex<Now>,
}

pub async fn serve(hub: Arc<Hub>, listener: TcpListener) {
    let port = Arc::new(Port { hub, calls: Semaphore::new(MAX_CALLS), next_warning: Mutex::default() });
    let mut handshakes: VecDeque<AbortHandle> = VecDeque::new();
    loop {
        match listener.accept().await {
            Ok((socket, source)) => {
                handshakes.retain(|handshake| !handshake.is_finished());
                if handshakes.len() == MAX_HANDSHAKES {
                    handshakes.pop_front().inspect(AbortHandle::abort);
                }
                handshakes.push_back(port.hub.spawn(port.clone().shake_hands(socket, source)));
            }
            // Most likely the process is out of file descriptors, which passes.
            Err(error) => {
                if port.may_warn() {
                    tracing::warn!(%error, "the peer port cannot accept");
                }
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

impl Port {
    async fn shake_hands(self: Arc<Self>, socket: TcpStream, source: SocketAddr) {
        let (session, opening) = match TlsSession::accept(&self.hub.identity, socket).await {
            Ok(accepted) => accepted,
            Err(error) => return self.report(source, error),
        };
        // A task of its own, which newer handshakes do not push out.
        self.hub.clone().spawn(async move {
            let served = match opening {
                HandshakeRequest::Link(hello) => self.welcome(session, hello).await,
                HandshakeRequest::Call(request) => self.answer_calls(session, request).await,
            };
            served.unwrap_or_else(|error| self.report(source, error));
        });
    }

    async fn welcome(&self, mut session: TlsSession, hello: Hello) -> io::Result<()> {
        let (ledger, node) = (self.hub.config.ledger, self.hub.config.node);
        let refusal = if (hello.ledger, hello.to) != (ledger, node) {
            Some(format!("this is {node} of ledger {ledger}, not {} of {}", hello.to, hello.ledger))
        } else {
            self.hub.identity.check_id(&session.peer, hello.from).err().map(|refusal| refusal.to_string())
        };
        if let Some(reason) = refusal {
            session.reply(HandshakeReply::Refused(reason.clone())).await?;
            return Err(invalid(reason));
        }
        session.reply(HandshakeReply::Welcome).await?;
        let peer = self.hub.meet(hello.from, hello.address);
        self.hub.run_link(&peer, session, hello.from).await;
        Ok(())
    }

    async fn answer_calls(&self, mut session: TlsSession, first: Bytes) -> io::Result<()> {
        self.answer(&mut session, first).await?;
        while let Some(request) = session.next_call().await {
            // The certificate may have been revoked since the handshake.
            self.hub.identity.admit(session.stream.get_ref().1).map_err(invalid)?;
            self.answer(&mut session, request).await?;
        }
        Ok(())
    }

    async fn answer(&self, session: &mut TlsSession, request: Bytes) -> io::Result<()> {
        let Ok(_permit) = self.calls.try_acquire() else {
            return session.reply(HandshakeReply::Refused("too many calls at once".into())).await;
        };
        let answer =
            timeout(CALL_WITHIN, self.hub.handler.answer(session.peer.name.clone(), request)).await?;
        session.reply(HandshakeReply::Answer(answer.into())).await
    }

    fn report(&self, source: SocketAddr, error: io::Error) {
        if error.kind() == io::ErrorKind::InvalidData && self.may_warn() {
            tracing::warn!(%source, %error, "refused a connection to the peer port");
        } else {
            tracing::debug!(%source, %error, "a connection to the peer port failed");
        }
    }

    /// Rate-limits warnings, so that unauthenticated connections cannot flood the log.
    fn may_warn(&self) -> bool {
        let (now, mut next) = (self.hub.now(), self.next_warning.lock());
        let allowed = *next <= now;
        if allowed {
            *next = now + WARN_EVERY;
        }
        allowed
    }
}
