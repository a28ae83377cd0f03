//! A link outside the mesh. Its messages are written at once, by the sender's thread, in one system call.
//!
//! After the handshake, each message is a length (4 bytes) and that much Borsh. Messages arrive in order, or are lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{convert::Infallible, io, net::IpAddr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, tcp::OwnedReadHalf};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_pki::{Certificate, Identity, Role};

use crate::{
    gate,
    handshake::{TlsSession, invalid},
    keepalive::{KeepaliveVerdict, TICK},
    link::Link,
};

const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Messages are dropped once this much waits behind a write that the socket has not taken.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

/// Encoded messages, for one write.
#[derive(Default, Clone)]
pub struct Messages(Vec<u8>);

impl Messages {
    pub fn of(message: &impl BorshSerialize) -> Self {
        let mut messages = Self(Vec::with_capacity(1024));
        messages.push(message);
        messages
    }

    pub fn push(&mut self, message: &impl BorshSerialize) {
        let start = self.0.len();
        (0u32, message).serialize(&mut self.0).expect("a vector takes any bytes");
        let (length, body) = self.0[start..].split_first_chunk_mut().expect("the length is there");
        *length = (body.len() as u32).to_le_bytes();
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// Writes one message and reads one, on a channel that has no other use.
pub(crate) async fn exchange(
    session: &mut TlsSession,
    request: &(impl BorshSerialize + Sync),
) -> io::Result<Vec<u8>> {
    let stream = &mut session.stream;
    stream.write_all(&Messages::of(request).0).await?;
    stream.flush().await?;
    let mut reply = vec![0; message_length(stream.read_u32_le().await?)?];
    stream.read_exact(&mut reply).await?;
    Ok(reply)
}

fn message_length(stated: u32) -> io::Result<usize> {
    match stated as usize {
        length @ ..=MAX_MESSAGE_BYTES => Ok(length),
        length => Err(invalid(format!("{length} bytes are too many for a message"))),
    }
}

/// The end that sends. Any thread may use it.
pub struct Channel {
    link: Link,
    backlog_bytes: AtomicUsize,
    pub peer: Certificate,
}

/// The end that receives. The channel works only while this [runs](Self::run).
pub struct ChannelReader {
    socket: OwnedReadHalf,
    pub channel: Arc<Channel>,
}

impl Channel {
    /// Connects to a holder of `role`, which must welcome `hello`. `from` may be unspecified.
    pub async fn dial(
        identity: &Identity,
        from: IpAddr,
        address: &str,
        role: Role,
        hello: impl BorshSerialize + Sync,
    ) -> io::Result<ChannelReader> {
        let mut session = TlsSession::dial(identity, from, address, role).await?;
        session.greet(hello).await?;
        Ok(ChannelReader::new(session))
    }

    /// Runs `serve` on the current runtime for each dialler against whose hello `object` has nothing. Dropping the guard
    /// closes the port and its channels.
    pub fn listen<Hello: BorshDeserialize + Send + 'static, Served: Future<Output = io::Error> + Send>(
        identity: Identity,
        listener: TcpListener,
        object: impl Fn(Hello) -> Option<String> + Send + Sync + 'static,
        serve: impl Fn(ChannelReader) -> Served + Clone + Send + Sync + 'static,
    ) -> io::Result<DropGuard> {
        let stopped = CancellationToken::new();
        gate::open(identity, listener, stopped.clone(), move |mut session, hello| {
            let (refusal, serve) = (object(hello), serve.clone());
            Box::pin(async move {
                session.welcome_unless(refusal).await?;
                Err(serve(ChannelReader::new(session)).await)
            })
        })?;
        Ok(stopped.drop_guard())
    }

    /// Sends what the peer must answer, or be taken for dead. It never waits.
    pub fn ask(&self, messages: &Messages) {
        self.link.keepalive.lock().wrote_messages();
        self.answer(messages);
    }

    /// Sends what needs no answer. It never waits.
    pub fn answer(&self, messages: &Messages) {
        if !self.link.is_congested() {
            self.backlog_bytes.store(0, Relaxed);
        } else if self.backlog_bytes.fetch_add(messages.bytes(), Relaxed) >= MAX_BACKLOG_BYTES {
            return;
        }
        self.link.write(&messages.0);
    }

    async fn relieve(&self) -> io::Result<Infallible> {
        loop {
            self.link.relieve().await?;
        }
    }

    async fn watch(&self, patience: Duration) -> io::Error {
        loop {
            tokio::time::sleep(TICK).await;
            match self.link.keepalive.lock().tick(false, patience) {
                KeepaliveVerdict::Fine | KeepaliveVerdict::Answer => {}
                KeepaliveVerdict::Silent => return io::Error::new(io::ErrorKind::TimedOut, "it fell silent"),
                KeepaliveVerdict::Idle => return io::Error::other("the channel was idle"),
            }
            if self.peer.expires.elapsed().is_ok() {
                return invalid(tollgate_pki::PeerRejection::Expired(self.peer.name.clone()));
            }
        }
    }
}

impl ChannelReader {
    fn new(TlsSession { stream, peer }: TlsSession) -> Self {
        let (link, socket) = Link::new(stream);
        Self { socket, channel: Arc::new(Channel { link, backlog_bytes: AtomicUsize::new(0), peer }) }
    }

    /// Gives each message to `take`, and returns why the channel has closed. It closes if `take` fails, if it is idle for a
    /// minute, or if a question meets silence for 1.75 s, or for `patience` if that is longer.
    pub async fn run<Message: BorshDeserialize>(
        self,
        patience: Duration,
        take: impl FnMut(Message) -> io::Result<()>,
    ) -> io::Error {
        let channel = self.channel.clone();
        let upkeep = async {
            tokio::select! { Err(error) = channel.relieve() => error, error = channel.watch(patience) => error }
        };
        // The set keeps a packet from polling the upkeep.
        let mut upkeep = FuturesUnordered::from_iter([upkeep]);
        tokio::select! { Err(error) = self.read(take) => error, Some(error) = upkeep.next() => error }
    }

    async fn read<Message: BorshDeserialize>(
        mut self,
        mut take: impl FnMut(Message) -> io::Result<()>,
    ) -> io::Result<Infallible> {
        let (link, mut plain) = (&self.channel.link, Vec::new());
        link.decrypt(&[], &mut plain)?;
        loop {
            let mut rest = &plain[..];
            while let Some((length, body)) = rest.split_first_chunk() {
                let length = message_length(u32::from_le_bytes(*length))?;
                let Some((message, after)) = body.split_at_checked(length) else { break };
                take(borsh::from_slice(message)?)?;
                rest = after;
            }
            plain.drain(..plain.len() - rest.len());
            link.read(&mut self.socket, &mut plain).await?;
            link.keepalive.lock().heard_messages();
        }
    }
}
