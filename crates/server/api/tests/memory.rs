//! Many tokens together cannot fill a node. This measures the process's real memory, so it is a program of its own.
//!
//! The attackers write HTTP/2 frames by hand, and keep nothing but their sockets.

use std::{io, net::SocketAddr, sync::Arc};

use bytes::Bytes;
use procfs::process::{ClearRefs, Process};
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tollgate_api::{ApiServer, Caller, Denied, Limits, Replier, Scope, Service, Tag};
use tollgate_client::{Connection, Endpoint};
use tollgate_payment::*;
use tollgate_proto::v1;
use tollgate_topology::ClientId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LIMIT_BYTES: usize = 32 << 20;
/// Each tries to hold about 8 MiB, which is far below the quotas of one client.
const TOKENS: u32 = 48;

const SUBMIT: &str = "/tollgate.v1.Tollgate/Submit";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
/// A server must ignore a frame of a kind that it does not know.
const UNKNOWN: u8 = 99;
const END_HEADERS: u8 = 4;
const ZEROS: &[u8] = &[0; 65_000];

#[derive(Debug, Clone, Copy)]
enum Attack {
    /// Fills the windows of streams that are not read, because their answers are not.
    Windows,
    /// Begins requests with large headers, and never sends their bodies.
    Headers,
    /// Sends an unread stream single bytes. Each keeps alive the whole buffer into which it was read.
    BytesOfAStream,
    /// The same for a body that is being read.
    BytesOfABody,
    /// The same for the paths of requests.
    Paths,
    /// Sends an unread stream as many frames of one byte as the library allows. Each takes a place in a table.
    Frames,
}

/// Accepts everything at once. A token is a client's number.
struct AcceptAll;

impl Service for AcceptAll {
    fn ledger(&self) -> Ledger {
        Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) }
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        Ok(Caller {
            client: ClientId(token.ok_or(Denied::Missing)?.parse().unwrap()),
            scopes: Scope::Pay.into(),
        })
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        let accept = |(tag, _)| (tag, ClientResponse::Submit(Verdict::Accepted));
        replier.send(requests.into_iter().map(accept).collect());
    }
}

#[tokio::test]
async fn many_tokens_hold_no_more_than_the_limit_and_leave_room_for_another() {
    use Attack::*;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let server =
        ApiServer::new(Arc::new(AcceptAll)).limits(Limits { memory_bytes: LIMIT_BYTES, ..Limits::default() });
    tokio::spawn(server.serve(listener, std::future::pending()));
    let endpoint = Endpoint::new(&format!("http://{address}")).unwrap().with_token("0").unwrap();
    let open = async || Connection::open(&endpoint).await.unwrap().stream().await.unwrap();
    let (mut honest, process) = (open().await, Process::myself().unwrap());
    let before_kb = process.status().unwrap().vmrss.unwrap();

    for attack in [Windows, Headers, BytesOfAStream, BytesOfABody, Paths, Frames] {
        // If the system does not allow this, the peak includes the earlier attacks, which is only stricter.
        let _ = process.clear_refs(ClearRefs::PeakRSS);
        let mut attackers = Vec::new();
        for token in 1..=TOKENS {
            for _ in 0..attack.connections() {
                // An error means that the server has closed the connection.
                attackers.push(attack.play(address, token).await);
            }
            // The honest client holds less than an equal share at any time, and sends many times that in all.
            for (requests, answers) in [&mut honest, &mut open().await] {
                requests.send([(1, ClientRequest::Submit(vec![0; 40_000].into()))]).await.unwrap();
                assert_eq!(answers.next().await.unwrap().len(), 1);
            }
        }
        let grown_mb = (process.status().unwrap().vmhwm.unwrap() - before_kb) as usize >> 10;
        println!("{attack:?}: {TOKENS} tokens held {grown_mb} MiB");
        // The rest is for the allocator's slack, and for the buffers that every connection has.
        assert!(grown_mb << 20 <= 5 * LIMIT_BYTES, "{attack:?}: {TOKENS} tokens held {grown_mb} MiB");
    }
}

impl Attack {
    fn connections(self) -> usize {
        if let Self::Headers | Self::Paths | Self::Frames = self { 2 } else { 1 }
    }

    async fn play(self, address: SocketAddr, token: u32) -> io::Result<Attacker> {
        let mut attacker = Attacker::connect(address, token).await?;
        match self {
            Self::Windows => {
                for _ in 0..16 {
                    let stream = attacker.unread_stream().await?;
                    for _ in 0..8 {
                        attacker.send(DATA, 0, stream, ZEROS).await?;
                    }
                }
            }
            Self::Headers => {
                // The value's length of 15,487 takes three bytes.
                let header = [&[0, 1, b'x', 127, 128, 120][..], &[b'x'; 15_487]].concat();
                for _ in 0..250 {
                    attacker.request(SUBMIT, &header).await?;
                }
            }
            Self::BytesOfAStream | Self::BytesOfABody => {
                let stream = match self {
                    Self::BytesOfAStream => attacker.unread_stream().await?,
                    _ => attacker.request("/v1/payments", &[]).await?,
                };
                for _ in 0..1000 {
                    attacker.send(UNKNOWN, 0, 0, &ZEROS[..8000]).await?;
                    attacker.send(DATA, 0, stream, b" ").await?;
                }
            }
            Self::Paths => {
                for _ in 0..250 {
                    attacker.request(SUBMIT, &[]).await?;
                    attacker.send(UNKNOWN, 0, 0, &ZEROS[..8000]).await?;
                }
            }
            Self::Frames => {
                let stream = attacker.unread_stream().await?;
                attacker.socket.write_all(&frame(DATA, 0, stream, b" ").repeat(16_000)).await?;
            }
        }
        attacker.ping().await?;
        Ok(attacker)
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

struct Attacker {
    socket: TcpStream,
    token: u32,
    next_stream: u32,
}

impl Attacker {
    /// Leaves the server no window for its responses.
    async fn connect(address: SocketAddr, token: u32) -> io::Result<Self> {
        let mut attacker = Self { socket: TcpStream::connect(address).await?, token, next_stream: 1 };
        attacker.socket.set_nodelay(true)?;
        attacker.socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await?;
        attacker.send(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]).await?;
        attacker.ping().await?;
        attacker.send(SETTINGS, 1, 0, &[]).await?;
        Ok(attacker)
    }

    /// Sends the headers of a request, followed by `more` that are already encoded. Returns its stream.
    async fn request(&mut self, path: &str, more: &[u8]) -> io::Result<u32> {
        let (stream, bearer) = (self.next_stream, format!("Bearer {}", self.token));
        self.next_stream += 2;
        let headers = [(":method", "POST"), (":scheme", "http"), (":path", path), ("authorization", &bearer)];
        let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let block = headers.map(|(name, value)| [vec![0], text(name), text(value)].concat()).concat();
        self.send(HEADERS, END_HEADERS, stream, &[&block, more].concat()).await?;
        Ok(stream)
    }

    /// Opens a stream, and sends a payment. The server stops reading when it cannot send the answer.
    async fn unread_stream(&mut self) -> io::Result<u32> {
        let stream = self.request("/tollgate.v1.Tollgate/Ask", &[]).await?;
        let batch = v1::Questions::pack([(1, ClientRequest::Submit(Bytes::new()))]).next().unwrap();
        let batch = batch.encode_to_vec();
        self.send(DATA, 0, stream, &[&[0, 0, 0, 0, batch.len() as u8][..], &batch].concat()).await?;
        self.receive(HEADERS).await?;
        self.ping().await?;
        Ok(stream)
    }

    /// Returns when the server has read all that was sent.
    async fn ping(&mut self) -> io::Result<()> {
        self.send(PING, 0, 0, &[0; 8]).await?;
        self.receive(PING).await
    }

    async fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) -> io::Result<()> {
        self.socket.write_all(&frame(kind, flags, stream, payload)).await
    }

    async fn receive(&mut self, kind: u8) -> io::Result<()> {
        let mut head = [0; 9];
        loop {
            self.socket.read_exact(&mut head).await?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.socket.read_exact(&mut payload).await?;
            if head[3] == kind {
                return Ok(());
            }
        }
    }
}
