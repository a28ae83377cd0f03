//! Ending an HTTP/1 connection so that its client gets the last response (RFC 9112, section 9.6).
//!
//! A request can be refused before its body is read, and the connection then cannot be used again. Closing a
//! socket with unread input resets it, so a client that sends its whole body before it reads would see only a
//! broken connection. So the socket is closed for writing first, and what still arrives is discarded.
//!
//! Nothing is decrypted or kept. An anonymous connection discards only in its turns, and can still be displaced.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::body::{Bytes, HttpBody};
use hyper::body::{Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, ReadBuf};
use tollgate_proto::MAX_BATCH_BYTES;

/// The most that is discarded of a refused body.
pub(crate) const MOST_DISCARDED_BYTES: usize = 16 * MAX_BATCH_BYTES;
const BYTES_PER_READ: usize = 64 << 10;

/// Whether the body of a connection's latest HTTP/1 request has yet to be read to its end.
#[derive(Clone, Default)]
pub(crate) struct UnreadBody(Arc<AtomicBool>);

pub(crate) struct WatchedBody {
    body: Incoming,
    unread: UnreadBody,
}

/// Discards a socket's input as it closes.
pub(crate) struct Linger {
    unread: UnreadBody,
    discarded: usize,
}

impl UnreadBody {
    pub fn watch(&self, body: Incoming) -> WatchedBody {
        self.0.store(!body.is_end_stream(), Relaxed);
        WatchedBody { body, unread: self.clone() }
    }

    pub fn exists(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl HttpBody for WatchedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if frame.is_none() || self.body.is_end_stream() {
            self.unread.0.store(false, Relaxed);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Linger {
    pub fn new(unread: UnreadBody) -> Self {
        Self { unread, discarded: 0 }
    }

    /// Reads at most once in each poll, and is ready when the socket may be dropped. A client that neither
    /// sends nor closes is left to the connection's idle timeout.
    pub fn poll_discard(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.unread.exists() || self.discarded >= MOST_DISCARDED_BYTES {
            return Poll::Ready(Ok(()));
        }
        let mut scratch = [MaybeUninit::uninit(); BYTES_PER_READ];
        let mut scratch = ReadBuf::uninit(&mut scratch);
        ready!(socket.poll_read(cx, &mut scratch))?;
        if scratch.filled().is_empty() {
            return Poll::Ready(Ok(()));
        }
        self.discarded += scratch.filled().len();
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
