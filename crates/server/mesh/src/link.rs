//! One TLS connection.
//!
//! It drives rustls by hand, for two reasons. The flusher can write to every due link without waking a
//! task for each. And a read takes all that has arrived in one system call, where rustls would ask for
//! 4 KiB at a time.

use std::{
    future::poll_fn,
    io::{self, BufRead, IoSlice, Write},
    mem::MaybeUninit,
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    task::ready,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Notify,
};
use tokio_rustls::TlsStream;

use crate::{handshake::invalid, keepalive::Keepalive};

const READ_BYTES: usize = 64 << 10;
/// The kernel takes no more while it has this much that it has not sent. It would otherwise take megabytes, which are
/// seconds on a narrow link, and in which nothing can overtake.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;

pub struct Link {
    tls: Mutex<rustls::Connection>,
    socket: OwnedWriteHalf,
    /// The socket has not taken all of the last write, so the next should wait in the outbox.
    congested: AtomicBool,
    became_congested: Notify,
    pub keepalive: Mutex<Keepalive>,
}

impl Link {
    pub fn new(stream: TlsStream<TcpStream>) -> (Self, OwnedReadHalf) {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        // Without this the link still works, so an error is ignored.
        #[cfg(target_os = "linux")]
        let _ = tune(&socket);
        // It holds one outbox at most.
        tls.set_buffer_limit(None);
        let (reader, socket) = socket.into_split();
        let link = Self {
            tls: Mutex::new(tls),
            socket,
            congested: AtomicBool::new(false),
            became_congested: Notify::new(),
            keepalive: Mutex::default(),
        };
        (link, reader)
    }

    pub fn is_congested(&self) -> bool {
        self.congested.load(SeqCst)
    }

    /// Never waits. What the socket does not take, and any error, is left to [`Link::relieve`].
    pub fn write(&self, frames: &[u8]) {
        let mut tls = self.tls.lock();
        if tls.writer().write_all(frames).and_then(|()| self.push(&mut tls)).is_err() {
            self.congested.store(true, SeqCst);
            self.became_congested.notify_one();
        }
    }

    /// Waits for the link to become congested, and writes until it no longer is.
    pub async fn relieve(&self) -> io::Result<()> {
        self.became_congested.notified().await;
        loop {
            self.socket.writable().await?;
            let mut tls = self.tls.lock();
            match self.push(&mut tls) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                pushed => return pushed.map(|()| self.congested.store(false, SeqCst)),
            }
        }
    }

    /// Waits for bytes, and appends their plaintext to `plain`.
    pub async fn read(&self, socket: &mut OwnedReadHalf, plain: &mut Vec<u8>) -> io::Result<()> {
        // The buffer is on the stack of one poll, so that a quiet link holds none.
        poll_fn(|context| {
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut cipher = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut cipher))?;
            match cipher.filled() {
                [] => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed it")),
                cipher => self.decrypt(cipher, plain),
            }
            .into()
        })
        .await
    }

    /// With no `cipher`, it gives what came in along with the handshake.
    pub fn decrypt(&self, mut cipher: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        // A few sizes of buffer are quicker to allocate than many.
        plain.reserve(cipher.len().next_power_of_two());
        let mut tls = self.tls.lock();
        loop {
            let end = plain.len() + tls.process_new_packets().map_err(invalid)?.plaintext_bytes_to_read();
            let mut reader = tls.reader();
            while plain.len() < end {
                let record = reader.fill_buf()?;
                plain.extend_from_slice(record);
                let taken = record.len();
                reader.consume(taken);
            }
            if cipher.is_empty() {
                return Ok(());
            }
            if tls.read_tls(&mut cipher)? == 0 {
                return Err(invalid("the peer wrote after closing"));
            }
        }
    }

    fn push(&self, tls: &mut rustls::Connection) -> io::Result<()> {
        while tls.wants_write() {
            tls.write_tls(&mut WithoutWaiting(&self.socket))?;
        }
        Ok(())
    }
}

/// BBR spreads a write over the time that the link's mean rate would need. A beat's entries are a burst, for which a commit waits.
#[cfg(target_os = "linux")]
fn tune(socket: &TcpStream) -> io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    if socket.tcp_congestion()?.starts_with(b"bbr") {
        // Only the second is open to every user.
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))?;
    }
    Ok(())
}

struct WithoutWaiting<'a>(&'a OwnedWriteHalf);

impl Write for WithoutWaiting<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(records)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
