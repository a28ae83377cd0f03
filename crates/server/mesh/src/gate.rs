//! The way in at a peer port. Anyone can connect, so what a connection may hold is bounded until it has proved a certificate.
//!
//! Until then it stays on [a thread that carries no messages](crate::handshake_thread). A connection whose first bytes show
//! the nodes' [pass](tollgate_pki::Identity::shows_pass) gets its handshake at once, and no stranger can push it out. The
//! others take turns, which keeps them to a small part of that thread.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Mutex as FairMutex,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;
use tollgate_pki::Identity;

use crate::{
    handshake::{STEP_WITHIN, TlsSession},
    handshake_thread,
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
const WARN_EVERY: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

/// `Opening` is what a dialler sends first.
struct Gate<Opening> {
    identity: Identity,
    strangers: WaitingRoom,
    with_pass: WaitingRoom,
    next_stranger: FairMutex<Instant>,
    next_warning: Mutex<Instant>,
    runtime: Handle,
    stopped: CancellationToken,
    serve: Box<dyn Fn(TlsSession, Opening) -> BoxFuture<'static, io::Result<()>> + Send + Sync>,
}

/// Until `stopped`, runs `serve` on the current runtime for each connection that proves a certificate.
pub fn open<Opening: BorshDeserialize + Send + 'static>(
    identity: Identity,
    listener: TcpListener,
    stopped: CancellationToken,
    serve: impl Fn(TlsSession, Opening) -> BoxFuture<'static, io::Result<()>> + Send + Sync + 'static,
) -> io::Result<()> {
    let runtime = Handle::current();
    let (listener, _context) = (listener.into_std()?, handshake_thread::runtime().enter());
    let gate = Arc::new(Gate {
        identity,
        strangers: WaitingRoom::default(),
        with_pass: WaitingRoom::default(),
        next_stranger: FairMutex::new(Instant::now()),
        next_warning: Mutex::new(Instant::now()),
        runtime,
        stopped,
        serve: Box::new(serve),
    });
    gate.spawn_on(handshake_thread::runtime(), gate.clone().accept(TcpListener::from_std(listener)?));
    Ok(())
}

/// One in `parts` of the files that the process may have open.
pub fn share_of_files(parts: u64) -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / parts) as usize
}

impl<Opening: BorshDeserialize + Send + 'static> Gate<Opening> {
    fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        runtime.spawn(self.stopped.child_token().run_until_cancelled_owned(task));
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, source)) => {
                    let seat = self.strangers.enter(source.ip(), MAX_STRANGERS.min(share_of_files(8)));
                    self.spawn_on(handshake_thread::runtime(), self.clone().admit(socket, source, seat));
                    // A connection that has lost its seat keeps its file until its task has run.
                    tokio::task::yield_now().await;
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
            seat = self.with_pass.enter(source.ip(), MAX_HANDSHAKES.min(share_of_files(16)));
        }
        match seat.wait_for(TlsSession::accept(&self.identity, socket)).await {
            Some(Ok((session, opening))) => self.clone().spawn_on(&self.runtime.clone(), async move {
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
        } else if self.identity.shows_pass(&hello[..length]) {
            return Ok(true);
        }
        let mut next = self.next_stranger.lock().await;
        sleep_until(*next).await;
        *next = Instant::now() + STRANGER_GAP;
        Ok(false)
    }

    async fn serve(&self, mut session: TlsSession, opening: Opening) -> io::Result<()> {
        handshake_thread::take_over(session.stream.get_mut().0)?;
        (self.serve)(session, opening).await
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
        let (now, mut next) = (Instant::now(), self.next_warning.lock());
        let allowed = *next <= now;
        if allowed {
            *next = now + WARN_EVERY;
        }
        allowed
    }
}
