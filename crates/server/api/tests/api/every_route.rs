//! Goes through every route that the gRPC descriptors and the OpenAPI description list. A new route fails these tests
//! until [`sample`] knows how to call it.

use std::collections::BTreeSet;

use axum::{body::Body, http::Request};
use futures::{StreamExt, future::BoxFuture, stream, stream::BoxStream};
use http_body_util::BodyExt;
use prost::Message;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tollgate_feed::{FeedBatch, FeedError, FeedRequest};
use tollgate_proto::v1;
use tonic::transport::Channel;
use tower::ServiceExt;

use super::*;

const PAYEE: PublicKey = PublicKey([7; 32]);
const SHOP: PublicKey = PublicKey([8; 32]);
const QUOTA_BYTES: usize = 2000;
const PATIENCE: Duration = Duration::from_secs(60);

/// The one payment of the ledger. It is not the shop's.
fn payment() -> SignedPayment {
    let mint = Draft::mint(0, vec![Output::new(PAYEE, Amount::new(5).unwrap())]);
    mint.expiring(Expiry(1)).seal().unwrap().with_signatures(&[[0; 64]]).unwrap()
}

/// Answers at once. A token is a client's number, and client 0 is the shop, which is limited to its own payments.
struct OnePayment;

impl Service for OnePayment {
    fn ledger(&self) -> Ledger {
        LEDGER
    }

    fn leaders(&self) -> tollgate_api::Leaders {
        let ranges = vec![tollgate_api::RangeLeader { first_prefix: 0, url: "http://leader".into() }];
        tollgate_api::Leaders { ranges, ..Default::default() }
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        let client = ClientId(token.ok_or(Denied::Missing)?.parse().unwrap());
        Ok(Caller { client, scopes: [Scope::Pay, Scope::Feed].into_iter().collect() })
    }

    fn visible_owners(&self, token: Option<&str>) -> Result<BTreeSet<PublicKey>, Denied> {
        Ok((token == Some("0")).then_some(SHOP).into_iter().collect())
    }

    fn feed(
        self: Arc<Self>,
        _: ClientId,
        request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
        let (id, signed) = (payment().id().0.to_vec().into(), payment().bytes().clone());
        let payments = vec![v1::FeedPayment { id, serial: 1, timestamp: 1, signed }];
        let batch = v1::FeedBatch { before: Some(Default::default()), payments, ..Default::default() };
        let mut batch = FeedBatch::from_message(batch).unwrap().unwrap();
        if let FeedBatch::Stream { payments, .. } = &mut batch {
            payments.retain(|payment| request.filter().wants(payment));
        }
        stream::iter([Ok(batch)]).boxed()
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        let answer = |request| match request {
            ClientRequest::Submit(_) => ACCEPTED,
            ClientRequest::Status(_) => ClientResponse::Status(PaymentStatus::Accepted),
            ClientRequest::Coin(Input { owner, amount, .. }) => {
                ClientResponse::Coin(CoinStatus::Unspent(Output::new(owner, amount)))
            }
        };
        replier.send(requests.into_iter().map(|(tag, request)| (tag, answer(request))).collect());
    }

    fn watermark(&self, _: Caller, _: PaymentId) -> BoxFuture<'_, Option<v1::Watermark>> {
        Box::pin(async { Some(v1::Watermark::default()) })
    }

    fn use_locker<'a>(
        &'a self,
        _: Option<&'a str>,
        _: tollgate_api::LockerCall,
    ) -> BoxFuture<'a, Option<tollgate_api::LockerReply>> {
        Box::pin(async {
            Some(tollgate_api::LockerReply { items: vec![PAYEE.0.to_vec().into()], ..Default::default() })
        })
    }

    fn reserve(&self, _: Caller, _: PaymentId, _: [u8; 32]) -> BoxFuture<'_, Option<v1::Reservation>> {
        Box::pin(async { Some(v1::Reservation::default()) })
    }

    fn record(self: Arc<Self>, _: ClientId, _: PaymentId) -> tollgate_api::RecordRead {
        Box::pin(async { Ok(PaymentRecord { signed: payment().bytes().clone(), timestamp_us: 1 }) })
    }
}

/// The path and the body of the request that gets the most out of a route.
fn sample(route: &str) -> (String, Bytes) {
    let (id, signed) = (payment().id(), payment().bytes().clone());
    let grpc = |message: Vec<u8>| [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let submission = json!({ "encoded": hex::encode(&signed) });
    let body = match route.trim_start_matches("POST /tollgate.v1.") {
        "Tollgate/GetLedger" | "Tollgate/GetLeaders" | "Feed/Read" => grpc(Vec::new()),
        "Tollgate/Submit" => grpc(v1::SubmitRequest { payment: signed }.encode_to_vec()),
        "Tollgate/Reserve" => {
            grpc(v1::ReserveRequest { key: id.0.to_vec().into(), value: vec![0; 32].into() }.encode_to_vec())
        }
        "Tollgate/GetStatus" | "Tollgate/GetPayment" | "Tollgate/GetWatermark" => {
            grpc(v1::StatusRequest { payment_id: id.0.to_vec().into(), wait_ms: 0 }.encode_to_vec())
        }
        "Tollgate/UseLocker" => {
            grpc(v1::LockerRequest { key: vec![0; 16].into(), ..Default::default() }.encode_to_vec())
        }
        "Tollgate/GetAccess" => {
            grpc(v1::AccessRequest { owner: SHOP.0.to_vec().into(), ..Default::default() }.encode_to_vec())
        }
        "Tollgate/GetCoin" => grpc(
            v1::CoinRequest { coin: [&id.0[..], &[0, 0]].concat().into(), any_asset: false }.encode_to_vec(),
        ),
        "Tollgate/Ask" => {
            let requests = [(1, ClientRequest::Submit(signed)), (2, ClientRequest::Status(id))];
            grpc(v1::Questions::pack(requests).next().unwrap().encode_to_vec())
        }
        "POST /v1/payments" => submission.to_string().into(),
        "POST /v1/batches" => json!({ "payments": [submission] }).to_string().into(),
        "GET /v1/ledger" | "GET /v1/coins/{id}" => Vec::new(),
        "GET /v1/payments/{id}" | "GET /v1/payments/{id}/record" => Vec::new(),
        _ => panic!("add a sample request for {route}"),
    };
    let path = route.split_once(' ').unwrap().1.replace("coins/{id}", "coins/{id}:0");
    (path.replace("{id}", &id.to_string()), body.into())
}

struct Site {
    address: SocketAddr,
    /// Each is a method and a path.
    routes: Vec<String>,
}

impl Site {
    async fn open(limits: Limits) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut routes) = (listener.local_addr().unwrap(), Vec::new());
        tokio::spawn(
            ApiServer::new(Arc::new(OnePayment)).limits(limits).serve(listener, std::future::pending()),
        );
        for file in prost_types::FileDescriptorSet::decode(v1::DESCRIPTORS).unwrap().file {
            for service in &file.service {
                let name = format!("{}.{}", file.package(), service.name());
                routes.extend(service.method.iter().map(|method| format!("POST /{name}/{}", method.name())));
            }
        }
        let description = call(address, None, "GET /v1/openapi.json", "").await.json;
        for (path, methods) in description["paths"].as_object().unwrap() {
            routes.extend(
                methods.as_object().unwrap().keys().map(|it| format!("{} {path}", it.to_uppercase())),
            );
        }
        assert!(routes.len() >= 14, "{routes:?}");
        Self { address, routes }
    }

    /// With `window` bytes of room for each response that is not being read.
    async fn connect(&self, window: u32) -> Channel {
        let endpoint = tonic::transport::Endpoint::new(format!("http://{}", self.address)).unwrap();
        endpoint.initial_stream_window_size(window).connect().await.unwrap()
    }
}

type Reply = axum::http::Response<tonic::body::Body>;

async fn send(channel: &Channel, client: usize, route: &str, body: Body) -> Option<Reply> {
    let request = Request::builder().method(route.split_once(' ').unwrap().0).uri(sample(route).0);
    let kind = if route.contains("tollgate.v1") { "application/grpc" } else { "application/json" };
    let request = request.header("Authorization", format!("Bearer {client}")).header("Content-Type", kind);
    channel.clone().oneshot(request.body(tonic::body::Body::new(body)).unwrap()).await.ok()
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Served { names_payee: bool },
    Forbidden,
    OverQuota,
    Other(String),
}

async fn read(reply: Option<Reply>) -> Outcome {
    let Some((head, body)) = reply.map(Reply::into_parts) else { return Outcome::Other("reset".into()) };
    let Ok(body) = body.collect().await else { return Outcome::Other("reset".into()) };
    let status = body.trailers().unwrap_or(&head.headers).get("grpc-status").cloned();
    let body = body.to_bytes();
    let has = |text: &[u8]| body.windows(text.len()).any(|part| part == text);
    match (head.status.as_u16(), status.as_ref().map(|it| it.to_str().unwrap())) {
        (200, None | Some("0")) => {
            Outcome::Served { names_payee: has(&PAYEE.0) || has(hex::encode(PAYEE.0).as_bytes()) }
        }
        (403, _) | (_, Some("7")) => Outcome::Forbidden,
        (429, _) | (_, Some("8")) => Outcome::OverQuota,
        other => Outcome::Other(format!("{other:?}")),
    }
}

async fn ask(channel: &Channel, client: usize, route: &str) -> Outcome {
    read(send(channel, client, route, sample(route).1.into()).await).await
}

#[tokio::test]
async fn no_route_shows_a_payment_to_a_token_that_is_limited_to_other_owners() {
    let site = Site::open(Limits::default()).await;
    let (channel, mut revealing) = (site.connect(1 << 20).await, 0);
    for route in &site.routes {
        let Outcome::Served { names_payee } = ask(&channel, 1, route).await else { panic!("{route} failed") };
        revealing += usize::from(names_payee);
        let shops = ask(&channel, 0, route).await;
        let is_right =
            shops == Outcome::Served { names_payee: false } || (names_payee && shops == Outcome::Forbidden);
        assert!(is_right, "{route}: {shops:?}");
    }
    assert_eq!(revealing, 6, "the feed, the locker, and a payment and a coin by either protocol");
}

#[tokio::test]
async fn unread_responses_of_every_route_count_against_their_client_alone() {
    let limits =
        Limits { response_bytes_per_client: QUOTA_BYTES, feeds_per_client: 128, ..Limits::default() };
    let site = Site::open(Limits { streams_per_client: 1000, ..limits }).await;
    let reading = site.connect(1 << 20).await;
    for (route, hoarder) in site.routes.iter().zip(2..) {
        let mut unread = Vec::new();
        // A response has at least five bytes, and a connection takes 256 requests.
        for _ in 0..2 {
            let deaf = site.connect(0).await;
            for _ in 0..QUOTA_BYTES / 8 {
                unread.push(send(&deaf, hoarder, route, sample(route).1.into()).await);
            }
        }
        assert_eq!(ask(&reading, hoarder, "GET /v1/ledger").await, Outcome::OverQuota, "after {route}");
        assert_eq!(ask(&reading, hoarder, route).await, Outcome::OverQuota, "{route}");
        assert!(matches!(ask(&reading, 1, route).await, Outcome::Served { .. }), "{route}");

        drop(unread);
        let served_again = async {
            while ask(&reading, hoarder, route).await == Outcome::OverQuota {
                sleep(A_WHILE / 10).await;
            }
        };
        timeout(PATIENCE, served_again).await.unwrap();
    }
}

#[tokio::test]
async fn no_route_reads_more_of_a_request_than_its_client_has_room_for() {
    let site = Site::open(Limits { body_bytes_per_client: QUOTA_BYTES, ..Limits::default() }).await;
    let channel = site.connect(1 << 20).await;
    for route in &site.routes {
        // As gRPC, this is the beginning of a message of 64 KiB. The body never ends, so a route that waited for it would hang.
        let beginning = Bytes::from([&[0, 0, 1, 0, 0][..], &[0; 2 * QUOTA_BYTES]].concat());
        let chunks =
            stream::iter([beginning.clone(), beginning].map(std::io::Result::Ok)).chain(stream::pending());
        let outcome = timeout(PATIENCE, async {
            read(send(&channel, 1, route, Body::from_stream(chunks)).await).await
        });
        let outcome = outcome.await.unwrap();
        let is_unread = route.starts_with("GET") && outcome != Outcome::OverQuota;
        assert!(is_unread || outcome == Outcome::OverQuota, "{route}: {outcome:?}");
        assert!(matches!(ask(&channel, 2, route).await, Outcome::Served { .. }), "{route}");
    }
}
