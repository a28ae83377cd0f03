//! Reading clients' streams at times that the node chooses.
//!
//! A busy node sends requests on only once a beat, so reading them sooner gains nothing. It would wake a thread for every packet, each
//! time with cold caches. So the sockets of streams leave the runtime's poller for one of their own, which is asked when the node says.
//! Writing is never held back. On a node that never keeps a beat, no socket moves.

use std::io::{self, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use mio::{Events, Registry, Token, unix::SourceFd};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};
use tokio::net::TcpStream;
use tokio::task::{coop, yield_now};
use tokio_util::either::Either;

const EVENTS_AT_ONCE: usize = 1024;
/// A yield lasts until the thread has nothing else to do, or until the next of every 61 tasks that it polls. So the first may end at
/// once, and each further one covers this many messages, of about three polls each.
const SOCKETS_PER_YIELD: usize = 16;
/// A buffer is cleared before it is read into, so this bounds that work.
const MOST_READ_BYTES: usize = 16 << 10;

/// Says when the streams are read. Its owner must keep calling one of its two methods for reading.
pub struct StreamReader {
    poller: mio::Poll,
    events: Events,
    sockets: Arc<PacedSockets>,
}

pub(crate) struct PacedSockets {
    registry: Registry,
    /// The keys are the poller's tokens.
    readers: Mutex<Slab<Reader>>,
    is_pacing: AtomicBool,
}

#[derive(Default)]
struct Reader {
    may_have_input: bool,
    /// The poller says so only once, and perhaps together with the last bytes.
    has_ended: bool,
    waker: Option<Waker>,
}

impl StreamReader {
    pub fn new() -> io::Result<Self> {
        let poller = mio::Poll::new()?;
        let (registry, (readers, is_pacing)) = (poller.registry().try_clone()?, Default::default());
        let sockets = Arc::new(PacedSockets { registry, readers, is_pacing });
        Ok(Self { poller, events: Events::with_capacity(EVENTS_AT_ONCE), sockets })
    }

    pub(crate) fn sockets(&self) -> Arc<PacedSockets> {
        self.sockets.clone()
    }

    /// Has the streams read what has arrived, and nothing more until the next call. On a runtime with one thread, their
    /// requests have nearly always reached the service when it returns.
    pub async fn read_once(&mut self) {
        self.sockets.is_pacing.store(true, Relaxed);
        let woken = wake_readers(&mut self.poller, &mut self.events, &self.sockets);
        for _ in 0..usize::from(woken > 0) + woken.div_ceil(SOCKETS_PER_YIELD) {
            yield_now().await;
        }
    }

    /// Has the streams read each packet as it comes, until the future is dropped.
    pub async fn read_promptly(&mut self) -> io::Result<std::convert::Infallible> {
        self.sockets.is_pacing.store(false, Relaxed);
        #[expect(deprecated, reason = "it is unsound only for a type that does not own its descriptor")]
        let poller = AsyncFd::with_interest(self.sockets.registry.try_clone()?, Interest::READABLE)?;
        loop {
            poller.readable().await?.clear_ready();
            wake_readers(&mut self.poller, &mut self.events, &self.sockets);
        }
    }
}

/// Returns how many sockets have input.
fn wake_readers(poller: &mut mio::Poll, events: &mut Events, sockets: &PacedSockets) -> usize {
    let mut woken = 0;
    loop {
        poller.poll(events, Some(Duration::ZERO)).expect("a poll that does not wait is never interrupted");
        let (mut readers, before) = (sockets.readers.lock(), woken);
        for event in events.iter() {
            woken += 1;
            // The socket may have closed since. If another has its place, that one reads once in vain.
            let Some(reader) = readers.get_mut(event.token().0) else { continue };
            reader.may_have_input = true;
            reader.has_ended |= event.is_read_closed() || event.is_error();
            reader.waker.take().into_iter().for_each(Waker::wake);
        }
        if woken - before < EVENTS_AT_ONCE {
            return woken;
        }
    }
}

/// A client's socket, which moves to the [`StreamReader`] once it has a stream and that paces.
pub(crate) struct ClientSocket {
    /// `None` if the move has failed, which closes it.
    socket: Option<Either<TcpStream, PacedSocket>>,
    paced: Option<Arc<PacedSockets>>,
    has_stream: Arc<AtomicBool>,
}

impl ClientSocket {
    pub fn new(socket: TcpStream, paced: Option<Arc<PacedSockets>>, has_stream: Arc<AtomicBool>) -> Self {
        Self { socket: Some(Either::Left(socket)), paced, has_stream }
    }

    pub fn get(&mut self) -> io::Result<Pin<&mut Either<TcpStream, PacedSocket>>> {
        if let Some(sockets) =
            self.paced.take_if(|it| self.has_stream.load(Relaxed) && it.is_pacing.load(Relaxed))
            && let Some(Either::Left(socket)) = self.socket.take()
        {
            self.socket = Some(Either::Right(PacedSocket::new(socket.into_std()?, sockets)?));
        }
        self.socket.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Whether a read may give more. If not, the task is woken when it may.
    pub fn poll_has_input(&self, cx: &mut Context<'_>) -> bool {
        !matches!(&self.socket, Some(Either::Left(socket)) if socket.poll_read_ready(cx).is_pending())
    }
}

pub(crate) struct PacedSocket {
    /// The runtime watches it only for writing.
    socket: AsyncFd<std::net::TcpStream>,
    sockets: Arc<PacedSockets>,
    key: usize,
}

impl PacedSocket {
    fn new(socket: std::net::TcpStream, sockets: Arc<PacedSockets>) -> io::Result<Self> {
        #[expect(deprecated, reason = "it is unsound only for a type that does not own its descriptor")]
        let socket = AsyncFd::with_interest(socket, Interest::WRITABLE)?;
        let key = sockets.readers.lock().insert(Reader { may_have_input: true, ..Reader::default() });
        let paced = Self { socket, sockets, key };
        let source = &mut SourceFd(&paced.socket.as_raw_fd());
        paced.sockets.registry.register(source, Token(key), mio::Interest::READABLE)?;
        Ok(paced)
    }
}

impl Drop for PacedSocket {
    fn drop(&mut self) {
        _ = self.sockets.registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()));
        self.sockets.readers.lock().remove(self.key);
    }
}

impl AsyncRead for PacedSocket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        // Without this, a client that sends without pause could keep the thread to itself.
        let turn = ready!(coop::poll_proceed(cx));
        loop {
            let has_ended = {
                let reader = &mut self.sockets.readers.lock()[self.key];
                if !std::mem::take(&mut reader.may_have_input) {
                    reader.waker = Some(cx.waker().clone());
                    return Poll::Pending;
                }
                reader.has_ended
            };
            let room = buf.initialize_unfilled_to(buf.remaining().min(MOST_READ_BYTES));
            let (most, outcome) = (room.len(), self.socket.get_ref().read(room));
            if outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
                continue;
            }
            // A short read has emptied the socket, so the poller will tell of whatever comes next.
            if has_ended || !outcome.as_ref().is_ok_and(|bytes| (1..most).contains(bytes)) {
                self.sockets.readers.lock()[self.key].may_have_input = true;
            }
            turn.made_progress();
            return Poll::Ready(outcome.map(|bytes| buf.advance(bytes)));
        }
    }
}

impl AsyncWrite for PacedSocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut writable = ready!(self.socket.poll_write_ready(cx))?;
            if let Ok(outcome) = writable.try_io(|socket| socket.get_ref().write_vectored(bufs)) {
                return Poll::Ready(outcome);
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(std::net::Shutdown::Write))
    }
}
