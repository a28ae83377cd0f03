//! Tests of the server on real sockets. Each test plays the part of the node behind it.

mod anonymous;
mod every_route;
mod forgeries;
mod grpc;
mod held_bodies;
mod http;
mod limits;
mod paced;
mod paused;
mod waiting;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{Router, routing::get};
use bytes::Bytes;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::mpsc, task::JoinHandle};
use tokio_util::sync::CancellationToken;
use tollgate_api::{ApiServer, Caller, Denied, Limits, Replier, Scope, Service, Tag, require};
use tollgate_client::{Connection, Endpoint, RequestSender, ResponseReceiver};
use tollgate_payment::*;
use tollgate_topology::ClientId;

const LEDGER: Ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
const ID: PaymentId = PaymentId([3; 32]);
const ACCEPTED: ClientResponse = ClientResponse::Submit(Verdict::Accepted);

/// Long enough to be fairly sure that something does not happen.
const A_WHILE: Duration = Duration::from_millis(300);

type ReceivedBatch = (Vec<(Tag, ClientRequest<Bytes>)>, Replier);

struct StubService {
    asked: mpsc::UnboundedSender<ReceivedBatch>,
    revoked: AtomicBool,
    starting: AtomicBool,
}

impl Service for StubService {
    fn ledger(&self) -> Ledger {
        LEDGER
    }

    fn is_starting(&self) -> bool {
        self.starting.load(SeqCst)
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        match token.ok_or(Denied::Missing)? {
            _ if self.revoked.load(SeqCst) => Err(Denied::Revoked),
            "client" => Ok(Caller { client: ClientId(1), scopes: Scope::Pay.into() }),
            "admin" => Ok(Caller { client: ClientId(2), scopes: Scope::Admin.into() }),
            "monitor" => Ok(Caller { client: ClientId(3), scopes: Scope::Metrics.into() }),
            "shop" => Ok(Caller { client: ClientId(4), scopes: Scope::Pay.into() }),
            "signed.known" | "signed.new" => Ok(Caller { client: ClientId(5), scopes: Scope::Pay.into() }),
            "signed.forged" => Err(Denied::Forged),
            "old" => Err(Denied::Expired),
            _ => Err(Denied::Unknown),
        }
    }

    fn is_newly_signed(&self, token: &str) -> bool {
        matches!(token, "signed.new" | "signed.forged")
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        let _ = self.asked.send((requests, replier));
    }
}

struct TestServer {
    address: SocketAddr,
    node: Arc<StubService>,
    asked: mpsc::UnboundedReceiver<ReceivedBatch>,
    stop: CancellationToken,
    serving: JoinHandle<()>,
}

impl TestServer {
    async fn open() -> Self {
        Self::with(|server| server).await
    }

    async fn with_limits(limits: Limits) -> Self {
        Self::with(|server| server.limits(limits)).await
    }

    async fn with(configure: impl FnOnce(ApiServer) -> ApiServer) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, stop) = (listener.local_addr().unwrap(), CancellationToken::new());
        let (sender, asked) = mpsc::unbounded_channel();
        let node = Arc::new(StubService { asked: sender, revoked: false.into(), starting: false.into() });
        let server = ApiServer::new(node.clone())
            .routes(require(Scope::Admin, Router::new().route("/admin", get("{}"))));
        let serving = tokio::spawn(configure(server).serve(listener, stop.clone().cancelled_owned()));
        Self { address, node, asked, stop, serving }
    }

    fn endpoint(&self) -> Endpoint {
        Endpoint::new(&format!("http://{}", self.address)).unwrap()
    }

    async fn connect(&self, token: &str) -> Connection {
        Connection::open(&self.endpoint().with_token(token).unwrap()).await.unwrap()
    }

    async fn stream(&self) -> (RequestSender, ResponseReceiver) {
        self.connect("client").await.stream().await.unwrap()
    }

    async fn next_asked(&mut self) -> ReceivedBatch {
        self.asked.recv().await.unwrap()
    }

    /// Gives the next requests these answers, in order.
    async fn answer(&mut self, answers: &[ClientResponse]) {
        let (requests, replier) = self.next_asked().await;
        assert_eq!(requests.len(), answers.len());
        replier.send(requests.iter().zip(answers).map(|((tag, _), answer)| (*tag, *answer)).rev().collect());
    }

    async fn hears_nothing(&mut self) -> bool {
        tokio::time::timeout(A_WHILE, self.asked.recv()).await.is_err()
    }
}

/// Sends raw text, and returns all that comes back before the server hangs up.
async fn exchange(address: SocketAddr, request: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let _ = socket.write_all(request.as_bytes()).await;
    let mut response = Vec::new();
    let _ = socket.read_to_end(&mut response).await;
    String::from_utf8_lossy(&response).into()
}

struct RawResponse {
    status: u16,
    head: String,
    json: Value,
}

impl RawResponse {
    fn parse(text: &str) -> Self {
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        Self {
            status: head[9..12].parse().unwrap(),
            head: head.into(),
            json: serde_json::from_str(body).unwrap(),
        }
    }

    fn error(&self) -> (u16, &str) {
        (self.status, self.json["code"].as_str().unwrap())
    }
}

/// `line` is a method and a path.
async fn call(address: SocketAddr, token: Option<&str>, line: &str, body: &str) -> RawResponse {
    let authorization = token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    let head =
        format!("{line} HTTP/1.1\r\n{authorization}Connection: close\r\nContent-Length: {}", body.len());
    RawResponse::parse(&exchange(address, &format!("{head}\r\n\r\n{body}")).await)
}

fn submission(tag: Tag, bytes: usize) -> (Tag, ClientRequest<Bytes>) {
    (tag, ClientRequest::Submit(vec![0; bytes].into()))
}
