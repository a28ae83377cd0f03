//! What anybody who can reach the public port can do to it, without ever sending a payment.
//!
//! The attackers write HTTP/2 frames by hand, since a library would behave too well. Each connects again as soon as
//! its connection is closed.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore, client::Resumption};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::{task::spawn_blocking, time::sleep};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::harness::Harness;

/// The attackers come from this many loopback addresses, which no other client uses.
const ADDRESSES: usize = 4;
const RECONNECT_AFTER: Duration = Duration::from_millis(10);
/// Nearly as many requests as a node lets one connection have under way.
const REQUESTS_PER_BURST: usize = 250;
const OPENAPI: &str = "/v1/openapi.json";

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

#[derive(Clone)]
pub enum PortAttack {
    /// Sends the request in bursts, and reads the responses. With a message, it is a gRPC call.
    Requests {
        method: &'static str,
        path: &'static str,
        token: String,
        message: Option<&'static [u8]>,
    },
    /// Cancels each request as soon as it is sent.
    Resets,
    Pings,
    /// Hangs up after the TLS handshake.
    Handshakes,
    /// Sends this many requests, and leaves no room in its window for the responses.
    Unread {
        requests: usize,
        token: String,
    },
}

impl PortAttack {
    /// Three attacks that read no responses: as many requests as HTTP/2 allows, with and without a token, and so few
    /// that an anonymous connection stays open.
    pub fn unread(pay_token: &str) -> [Self; 3] {
        [(REQUESTS_PER_BURST, ""), (REQUESTS_PER_BURST, pay_token), (30, "")]
            .map(|(requests, token)| Self::Unread { requests, token: token.into() })
    }

    pub fn floods(metrics_token: &str) -> Vec<Self> {
        let ask = |method, path, token: &str, message| Self::Requests {
            method,
            path,
            token: token.into(),
            message,
        };
        let list_services: &[u8] = b"\x3a\x00";
        let mut floods = vec![
            ask("GET", OPENAPI, "", None),
            ask("GET", "/console/main.js", "", None),
            ask("GET", "/readyz", "", None),
            ask("GET", "/v1/ledger", "tg_guess", None),
            ask("GET", "/metrics", metrics_token, None),
            ask("POST", "/grpc.health.v1.Health/Check", "", Some(b"")),
            ask("POST", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "", Some(list_services)),
            Self::Resets,
            Self::Pings,
            Self::Handshakes,
        ];
        // This request causes the most work at the node for each byte that the attacker sends and receives, so it is
        // used most.
        floods.extend(vec![ask("HEAD", OPENAPI, "", None); 5]);
        floods
    }
}

#[derive(Clone)]
pub struct AnonymousAttackers {
    tls: TlsConnector,
    nodes: Arc<[SocketAddr]>,
    handshakes: Arc<AtomicUsize>,
}

impl AnonymousAttackers {
    pub fn new(harness: &Harness) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(harness.cluster.ca_path())?)?;
        let mut tls = ClientConfig::builder_with_provider(tollgate_pki::provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        (tls.alpn_protocols, tls.resumption) = (vec![b"h2".to_vec()], Resumption::disabled());
        let nodes = harness.cluster.nodes().iter().map(|node| node.api_address).collect();
        Ok(Self { tls: Arc::new(tls).into(), nodes, handshakes: Arc::default() })
    }

    /// Keeps `per_node` connections open to each of the nodes, and divides the attacks among them.
    pub async fn attack(
        &self,
        nodes: &[usize],
        attacks: &[PortAttack],
        per_node: usize,
        time: Duration,
    ) -> Result<()> {
        self.handshakes.store(0, Relaxed);
        // Opening a socket can block its thread for tens of milliseconds, while Linux doubles the table of open files. On the
        // harness's runtime that would stop the clients that are measured, and pass for the cluster's latency.
        let attackers = tokio::runtime::Runtime::new()?;
        for (node, number) in nodes.iter().flat_map(|&node| (0..per_node).map(move |number| (node, number))) {
            let (anonymous, attack) = (self.clone(), attacks[number % attacks.len()].clone());
            let from = Ipv4Addr::new(127, 0, 1, 1 + (number / attacks.len() % ADDRESSES) as u8);
            attackers.spawn(async move {
                loop {
                    let _ = anonymous.attack_once(from, node, &attack).await;
                    sleep(RECONNECT_AFTER).await;
                }
            });
        }
        sleep(time).await;
        spawn_blocking(move || drop(attackers)).await?;
        ensure!(self.handshakes.load(Relaxed) > 0, "no attacker could connect");
        Ok(())
    }

    async fn attack_once(&self, from: Ipv4Addr, node: usize, attack: &PortAttack) -> Result<()> {
        let (socket, to) = (TcpSocket::new_v4()?, self.nodes[node]);
        socket.bind((from, 0).into())?;
        // Closed connections must not linger, and use up the address's ports.
        socket.set_zero_linger()?;
        let socket = self.tls.connect(to.ip().into(), socket.connect(to).await?).await?;
        self.handshakes.fetch_add(1, Relaxed);
        let mut http2 = Http2 { socket: BufReader::new(socket), out: Vec::new(), next_stream: 1 };
        http2.send_preface(if matches!(attack, PortAttack::Unread { .. }) { 0 } else { 1 << 20 });
        loop {
            let awaited = match attack {
                PortAttack::Handshakes => return Ok(()),
                PortAttack::Requests { method, path, token, message } => {
                    (0..REQUESTS_PER_BURST).for_each(|_| _ = http2.request(method, path, token, *message));
                    REQUESTS_PER_BURST
                }
                PortAttack::Resets => {
                    for _ in 0..REQUESTS_PER_BURST {
                        let stream = http2.request("GET", OPENAPI, "", None);
                        http2.frame(RESET, 0, stream, &8u32.to_be_bytes());
                    }
                    http2.frame(PING, 0, 0, &[0; 8]);
                    1
                }
                PortAttack::Pings => {
                    (0..REQUESTS_PER_BURST).for_each(|_| http2.frame(PING, 0, 0, &[0; 8]));
                    REQUESTS_PER_BURST
                }
                PortAttack::Unread { requests, token } => {
                    (0..*requests).for_each(|_| _ = http2.request("GET", OPENAPI, token, None));
                    usize::MAX
                }
            };
            http2.exchange(awaited).await?;
        }
    }
}

struct Http2 {
    socket: BufReader<TlsStream<TcpStream>>,
    out: Vec<u8>,
    next_stream: u32,
}

impl Http2 {
    fn send_preface(&mut self, stream_window: u32) {
        self.out.extend(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        self.frame(SETTINGS, 0, 0, &[&[0, 4], &stream_window.to_be_bytes()[..]].concat());
        self.frame(SETTINGS, ACK, 0, &[]);
        self.frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes());
    }

    /// Only a connection's first request spells its headers out. Later ones repeat each in one byte, by HPACK.
    fn request(&mut self, method: &str, path: &str, token: &str, message: Option<&[u8]>) -> u32 {
        let (stream, bearer) = (self.next_stream, format!("Bearer {token}"));
        self.next_stream += 2;
        let mut headers =
            vec![(":method", method), (":scheme", "https"), (":authority", "localhost"), (":path", path)];
        headers.extend((!token.is_empty()).then_some(("authorization", &*bearer)));
        headers.extend(message.map(|_| ("content-type", "application/grpc")));
        let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let block: Vec<u8> = match stream {
            1 => headers
                .iter()
                .flat_map(|(name, value)| [vec![0x40], literal(name), literal(value)].concat())
                .collect(),
            _ => (0..headers.len() as u8).rev().map(|age| 0x80 | (62 + age)).collect(),
        };
        self.frame(HEADERS, END_HEADERS | if message.is_none() { END_STREAM } else { 0 }, stream, &block);
        if let Some(message) = message {
            self.frame(DATA, END_STREAM, stream, &[&[0, 0, 0, 0, message.len() as u8], message].concat());
        }
        stream
    }

    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.out.extend([&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat());
    }

    /// Sends all frames, and reads until so many streams have ended or pings have been answered.
    async fn exchange(&mut self, mut awaited: usize) -> Result<()> {
        while awaited > 0 {
            if !self.out.is_empty() {
                self.socket.write_all(&std::mem::take(&mut self.out)).await?;
                self.socket.flush().await?;
            }
            let mut head = [0; 9];
            self.socket.read_exact(&mut head).await?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.socket.read_exact(&mut payload).await?;
            match (head[3], head[4] & 1) {
                (DATA | HEADERS, END_STREAM) | (PING, ACK) | (RESET, _) => awaited -= 1,
                (PING, _) => self.frame(PING, ACK, 0, &payload),
                _ => {}
            }
        }
        Ok(())
    }
}
