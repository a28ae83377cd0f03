//! The peer port. Anyone can connect to it, so what a connection may hold is bounded until it has proved a certificate.
//!
//! Until then it stays on [a thread that carries no messages](crate::handshake_thread). A connection whose first bytes show
//! the nodes' [pass](tollgate_pki::Identity::shows_pass) gets its handshake at once, and no stranger can push it out. The
//! others take turns, which keeps them to a small part of that thread.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex as FairMutex, Semaphore},
    time::{Instant, sleep, sleep_until, timeout},
};
use tollgate_topology::Now;

use crate::{
    handshake::{CALL_WITHIN, HandshakeReply, HandshakeRequest, Hello, STEP_WITHIN, TlsSession, invalid},
    handshake_thread,
    hub::Hub,
    waiting_room::{Seat, WaitingRoom},
};

/// The most handshakes in progress that began with the pass.
const MAX_HANDSHAKES: usize = 256;
/// The most other connections. A node's is one of them until its first bytes have been seen, so a flood must not turn
/// them all over in a moment.
const MAX_STRANGERS: usize = 1024;
/// The least time between two handshakes without the pass. One takes a millisecond or two at most.
const STRANGER_GAP: Duration = Duration::from_millis(20);
/// A node's ClientHello is much shorter, and comes in one packet.
const HELLO_BYTES: usize = 1024;
const MAX_CALLS: usize = 256;
const WARN_EVERY: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

struct Port {
    hub: Arc<Hub>,
    strangers: WaitingRoom,
    with_pass: WaitingRoom,
    next_stranger: FairMutex<Instant>,
    calls: Semaphore,
    next_warning: Mutex<Now>,
}

/// Serves the port until the hub stops.
pub fn open(hub: &Arc<Hub>, listener: TcpListener) -> io::Result<()> {
    let (listener, _context) = (listener.into_std()?, handshake_thread::runtime().enter());
    let port = Port {
        hub: hub.clone(),
        strangers: WaitingRoom::new(MAX_STRANGERS),
        with_pass: WaitingRoom::new(MAX_HANDSHAKES),
        next_stranger: FairMutex::new(Instant::now()),
        calls: Semaphore::new(MAX_CALLS),
        next_warning: Mutex::default(),
    };
    hub.spawn_on(handshake_thread::runtime(), Arc::new(port).accept(TcpListener::from_std(listener)?));
    Ok(())
}

impl Port {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, source)) => {
                    let seat = self.strangers.enter(source.ip());
                    self.hub.spawn_on(handshake_thread::runtime(), self.clone().admit(socket, source, seat));
                }
                // Most likely the process is out of file descriptors, which passes.
                Err(error) => {
                    if self.may_warn() {
                        tracing::warn!(%error, "the peer port cannot accept");
                    }
                    sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, socket: TcpStream, source: SocketAddr, mut seat: Seat) {
        let Some(Ok(Ok(has_pass))) = seat.wait_for(timeout(STEP_WITHIN, self.wait_for_turn(&socket))).await
        else {
            return;
        };
        if has_pass {
            seat = self.with_pass.enter(source.ip());
        }
        match seat.wait_for(TlsSession::accept(&self.hub.identity, socket)).await {
            Some(Ok((session, opening))) => self.hub.clone().spawn(async move {
                self.serve(session, opening).await.unwrap_or_else(|error| self.report(source, error));
            }),
            Some(Err(error)) => self.report(source, error),
            None => {}
        }
    }

    /// Returns whether the connection has shown the pass. One that says nothing takes no turn.
    async fn wait_for_turn(&self, socket: &TcpStream) -> io::Result<bool> {
        let mut hello = [0; HELLO_BYTES];
        let length = socket.peek(&mut hello).await?;
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if self.hub.identity.shows_pass(&hello[..length]) {
            return Ok(true);
        }
        let mut next = self.next_stranger.lock().await;
        sleep_until(*next).await;
        *next = Instant::now() + STRANGER_GAP;
        Ok(false)
    }

    async fn serve(&self, mut session: TlsSession, opening: HandshakeRequest) -> io::Result<()> {
        handshake_thread::take_over(session.stream.get_mut().0)?;
        match opening {
            HandshakeRequest::Link(hello) => self.welcome(session, hello).await,
            HandshakeRequest::Call(request) => self.answer_calls(session, request).await,
        }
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
