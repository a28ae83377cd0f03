//! A token may expire or be revoked between a request's headers and the end of its body, which the client can hold back.

use axum::{body::Body, http::Request, routing::post};
use futures::stream;
use prost::Message;
use tollgate_proto::v1;
use tonic::transport::Channel;
use tower::ServiceExt;

use super::*;

/// Takes every token until it has lapsed, and answers at once.
#[derive(Default)]
struct Lapsing {
    has_lapsed: AtomicBool,
    has_acted: AtomicBool,
}

impl Service for Lapsing {
    fn ledger(&self) -> Ledger {
        LEDGER
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        token.ok_or(Denied::Missing)?;
        match self.has_lapsed.load(SeqCst) {
            true => Err(Denied::Expired),
            false => Ok(Caller { client: ClientId(1), scopes: Scope::Admin.into() }),
        }
    }

    fn leaders(&self) -> tollgate_api::Leaders {
        self.has_acted.store(true, SeqCst);
        Default::default()
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        self.has_acted.store(true, SeqCst);
        let answer = |request| match request {
            ClientRequest::Submit(_) => ACCEPTED,
            ClientRequest::Status(_) => ClientResponse::Status(PaymentStatus::Accepted),
            ClientRequest::Coin(_) => ClientResponse::Coin(CoinStatus::SpentOrMissing),
        };
        replier.send(requests.into_iter().map(|(tag, request)| (tag, answer(request))).collect());
    }
}

/// Returns whether the node acted. The body follows a pause, in which the server judges the headers. If it is too slow
/// for that, the test passes and proves less.
async fn acts_on_a_late_body(path: &str, body: Vec<u8>) -> bool {
    let node = Arc::new(Lapsing::default());
    let (listener, acting) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), node.clone());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let command = post(async move |_: Bytes| acting.has_acted.store(true, SeqCst));
    let routes = require(Scope::Admin, Router::new().route("/command", command));
    tokio::spawn(ApiServer::new(node.clone()).routes(routes).serve(listener, std::future::pending()));

    let lapsing = node.clone();
    let body = stream::once(async move {
        tokio::time::sleep(A_WHILE).await;
        lapsing.has_lapsed.store(true, SeqCst);
        std::io::Result::Ok(body)
    });
    let request = Request::post(format!("{url}{path}")).header("authorization", "Bearer any");
    let request = request.body(tonic::body::Body::new(Body::from_stream(body))).unwrap();
    let channel = Channel::from_shared(url).unwrap().connect().await.unwrap();
    // The server may close the connection of a token that has lapsed, in place of an answer.
    let _ = channel.oneshot(request).await;
    node.has_acted.load(SeqCst)
}

#[tokio::test]
async fn a_token_that_lapses_before_the_end_of_a_body_does_nothing() {
    let output = Output::new(PublicKey([7; 32]), Amount::new(5).unwrap());
    let mint = Draft::mint(0, vec![output]).expiring(Expiry(1)).seal().unwrap();
    let signed = mint.with_signatures(&[[0; 64]]).unwrap().bytes().clone();
    let submission = serde_json::json!({ "encoded": hex::encode(&signed) });
    let grpc = |message: Vec<u8>| [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let stated_coin = [&ID.0[..], &[0, 0], &output.owner.0, &5_u64.to_be_bytes()].concat();
    let requests = [
        ("/command", b"{}".to_vec()),
        ("/v1/payments", submission.to_string().into()),
        ("/v1/batches", serde_json::json!({ "payments": [submission] }).to_string().into()),
        ("/tollgate.v1.Tollgate/Submit", grpc(v1::SubmitRequest { payment: signed }.encode_to_vec())),
        (
            "/tollgate.v1.Tollgate/GetStatus",
            grpc(v1::StatusRequest { payment_id: ID.0.to_vec().into(), wait_ms: 0 }.encode_to_vec()),
        ),
        (
            "/tollgate.v1.Tollgate/GetCoin",
            grpc(v1::CoinRequest { coin: stated_coin.into(), any_asset: false }.encode_to_vec()),
        ),
        ("/tollgate.v1.Tollgate/GetLeaders", grpc(Vec::new())),
    ];
    let mut served = Vec::new();
    for (path, body) in requests {
        served.extend(acts_on_a_late_body(path, body).await.then_some(path));
    }
    assert!(served.is_empty(), "an expired token was served at {served:?}");
}
