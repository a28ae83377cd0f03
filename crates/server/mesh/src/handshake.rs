//! How a connection to the peer port begins.
//!
//! After TLS, in which both sides prove a node certificate, the dialler sends a [`HandshakeRequest`] and gets a
//! [`HandshakeReply`]. Each is the sender's [`Formats`] (4 bytes), a length (4 bytes) and that much borsh. Every format
//! must begin so, for a mismatch to be reported as one.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tollgate_payment::LedgerId;
use tollgate_pki::{Certificate, Identity, Role};
use tollgate_process::offered_formats;
use tollgate_topology::{Formats, NodeId};

use crate::handshake_thread;

const MAX_OPENING_BYTES: u32 = 1 << 20;
const MAX_REPLY_BYTES: u32 = 64 << 20;
/// Long enough for a resolver to give up on one server and ask the next.
const LOOKUP_WITHIN: Duration = Duration::from_secs(10);
/// Shorter than TCP's own first retry, so that a healed partition is noticed sooner.
const CONNECT_WITHIN: Duration = Duration::from_millis(500);
/// For each step after that: TLS, and the hello.
pub const STEP_WITHIN: Duration = Duration::from_secs(2);
pub const CALL_WITHIN: Duration = Duration::from_secs(30);
/// A connection is closed after this long without a call. Stores are checked every 10 s.
pub const NEXT_CALL_WITHIN: Duration = Duration::from_secs(30);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum HandshakeRequest {
    Link(Hello),
    Call(Bytes),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub ledger: LedgerId,
    pub from: NodeId,
    /// The node that the dialler expects. A machine that rejoined with an empty disk has a new ID at its old
    /// address, and must not receive messages for the old ID.
    pub to: NodeId,
    /// The address of `from`, for a peer that does not know it yet.
    pub address: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum HandshakeReply {
    Refused(String),
    Welcome,
    Answer(Bytes),
}

/// A connection to the holder of an admitted certificate.
pub struct TlsSession {
    pub stream: TlsStream<TcpStream>,
    pub peer: Certificate,
}

impl HandshakeReply {
    fn into_error(self) -> io::Error {
        match self {
            Self::Refused(reason) => io::Error::other(format!("refused: {reason}")),
            _ => invalid("the reply does not fit the request"),
        }
    }
}

impl TlsSession {
    pub async fn dial(identity: &Identity, from: IpAddr, address: &str, role: Role) -> io::Result<Self> {
        let mut session =
            handshake_thread::run(Self::shake_hands(identity.clone(), from, address.into(), role)).await?;
        handshake_thread::take_over(session.stream.get_mut().0)?;
        Ok(session)
    }

    async fn shake_hands(identity: Identity, from: IpAddr, address: String, role: Role) -> io::Result<Self> {
        let socket = connect(from, &address).await?;
        socket.set_nodelay(true)?;
        let handshake = TlsConnector::from(identity.peer_client_config()).connect(role.server_name(), socket);
        let stream: TlsStream<_> = timeout(STEP_WITHIN, handshake).await??.into();
        Ok(Self { peer: identity.admit(stream.get_ref().1).map_err(invalid)?, stream })
    }

    pub async fn accept<Opening: BorshDeserialize>(
        identity: &Identity,
        socket: TcpStream,
    ) -> io::Result<(Self, Opening)> {
        socket.set_nodelay(true)?;
        let handshake = TlsAcceptor::from(identity.peer_server_config()).accept(socket);
        let mut stream: TlsStream<_> = timeout(STEP_WITHIN, handshake).await??.into();
        let admitted = async {
            // Closing with the opening unread would reset the connection, and lose the reason for it.
            let opening = timeout(STEP_WITHIN, read(&mut stream, MAX_OPENING_BYTES)).await??;
            io::Result::Ok((identity.admit(stream.get_ref().1).map_err(invalid)?, opening))
        };
        match admitted.await {
            Ok((peer, opening)) => Ok((Self { stream, peer }, opening)),
            Err(error) => {
                _ = timeout(STEP_WITHIN, write(&mut stream, &HandshakeReply::Refused(error.to_string())))
                    .await;
                Err(error)
            }
        }
    }

    pub async fn greet(&mut self, opening: impl BorshSerialize + Sync) -> io::Result<()> {
        match timeout(STEP_WITHIN, self.ask(opening)).await?? {
            HandshakeReply::Welcome => Ok(()),
            reply => Err(reply.into_error()),
        }
    }

    /// Answers a greeting. It fails if there is a `refusal`.
    pub async fn welcome_unless(&mut self, refusal: Option<String>) -> io::Result<()> {
        self.reply(refusal.clone().map_or(HandshakeReply::Welcome, HandshakeReply::Refused)).await?;
        refusal.map_or(Ok(()), |reason| Err(invalid(reason)))
    }

    pub async fn reply(&mut self, reply: HandshakeReply) -> io::Result<()> {
        timeout(CALL_WITHIN, write(&mut self.stream, &reply)).await?
    }

    /// Fails if the other end's certificate has expired or been revoked since the handshake.
    pub fn check_peer(&self, identity: &Identity) -> io::Result<()> {
        identity.admit(self.stream.get_ref().1).map(drop).map_err(invalid)
    }

    /// The inner error is a refusal, which another connection would meet too.
    pub async fn call(&mut self, request: &[u8]) -> io::Result<io::Result<Bytes>> {
        let asking = self.ask(HandshakeRequest::Call(Bytes::copy_from_slice(request)));
        Ok(match timeout(CALL_WITHIN, asking).await?? {
            HandshakeReply::Answer(answer) => Ok(answer),
            reply => Err(reply.into_error()),
        })
    }

    /// The next request, or `None` once the caller has finished.
    pub async fn next_call(&mut self) -> Option<Bytes> {
        match timeout(NEXT_CALL_WITHIN, read(&mut self.stream, MAX_OPENING_BYTES)).await {
            Ok(Ok(HandshakeRequest::Call(request))) => Some(request),
            _ => None,
        }
    }

    async fn ask(&mut self, opening: impl BorshSerialize + Sync) -> io::Result<HandshakeReply> {
        write(&mut self.stream, &opening).await?;
        read(&mut self.stream, MAX_REPLY_BYTES).await
    }
}

/// An error for a violation of the protocol, as opposed to a network failure.
pub fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

async fn connect(from: IpAddr, address: &str) -> io::Result<TcpStream> {
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    for to in timeout(LOOKUP_WITHIN, lookup_host(address)).await?? {
        let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Firewalls and proxies tell nodes apart by source address. But binding reserves a whole port,
        // of which a large cluster on 127.0.0.1 has too few, and that source is the default there anyway.
        if !from.is_unspecified() && from != Ipv4Addr::LOCALHOST && from.is_ipv4() == to.is_ipv4() {
            socket.bind(SocketAddr::new(from, 0))?;
        }
        match timeout(CONNECT_WITHIN, socket.connect(to)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => failure = error,
            Err(late) => failure = late.into(),
        }
    }
    Err(failure)
}

async fn write(stream: &mut TlsStream<TcpStream>, body: &impl BorshSerialize) -> io::Result<()> {
    stream.write_all(&borsh::to_vec(&(offered_formats(), borsh::to_vec(body)?))?).await?;
    stream.flush().await
}

async fn read<T: BorshDeserialize>(stream: &mut TlsStream<TcpStream>, max_bytes: u32) -> io::Result<T> {
    let theirs = Formats { oldest: stream.read_u16_le().await?, newest: stream.read_u16_le().await? };
    let (ours, length) = (offered_formats(), stream.read_u32_le().await?);
    if !ours.overlaps(theirs) {
        return Err(invalid(format!(
            "the peer speaks {theirs}, and this process {ours}. See docs/upgrade-and-restore.md"
        )));
    }
    if length > max_bytes {
        return Err(invalid(format!("{length} bytes are too many for a handshake")));
    }
    let mut body = Vec::new();
    stream.take(length.into()).read_to_end(&mut body).await?;
    borsh::from_slice(&body)
}
