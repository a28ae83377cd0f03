//! Requests to the real server, over HTTP/2 on loopback. The first byte picks a route, and the rest is the body or
//! the end of the path. Every request must get a well-formed answer that does not blame the server.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tollgate_api::{ApiServer, Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinStatus, Ledger, PaymentStatus, SignedPayment, Verdict,
};
use tollgate_proto::v1;
use tollgate_topology::ClientId;

use crate::payment;

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Path,
    Json,
    /// One gRPC message, to which we add its length.
    Message,
    /// Any number of gRPC messages, with their lengths.
    Stream,
}

const ROUTES: [(Form, &str); 11] = [
    (Form::Json, "/v1/payments"),
    (Form::Json, "/v1/batches"),
    (Form::Path, "/v1/payments/"),
    (Form::Path, "/v1/coins/"),
    (Form::Message, "/tollgate.v1.Tollgate/Ask"),
    (Form::Stream, "/tollgate.v1.Tollgate/Ask"),
    (Form::Message, "/tollgate.v1.Tollgate/Submit"),
    (Form::Message, "/tollgate.v1.Tollgate/GetStatus"),
    (Form::Message, "/tollgate.v1.Tollgate/GetCoin"),
    (Form::Message, "/tollgate.v1.Tollgate/GetLedger"),
    (Form::Path, "/v1/"),
];

/// A service behind the API that answers at once. The simulator tests what a real node does with a request.
struct EmptyLedger;

impl Service for EmptyLedger {
    fn ledger(&self) -> Ledger {
        payment::ledger()
    }

    fn authenticate(&self, _: Option<&str>) -> Result<Caller, Denied> {
        Ok(Caller { client: ClientId(1), scopes: Scope::Pay.into() })
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        let answer = |request| match request {
            ClientRequest::Submit(_) => ClientResponse::Submit(Verdict::Accepted),
            ClientRequest::Status(_) => ClientResponse::Status(PaymentStatus::NotFound),
            ClientRequest::Coin(_) => ClientResponse::Coin(CoinStatus::NotFound),
        };
        replier.send(requests.into_iter().map(|(tag, request)| (tag, answer(request))).collect());
    }
}

static CONNECTION: LazyLock<(Runtime, http2::SendRequest<Full<Bytes>>)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let sender = runtime.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        socket.set_nodelay(true).unwrap();
        tokio::spawn(ApiServer::new(Arc::new(EmptyLedger)).serve(listener, std::future::pending()));
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        sender
    });
    (runtime, sender)
});

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds_of = |signed: SignedPayment| {
        let (id, input) = (signed.id(), signed.payment().spend(0));
        let (owner, amount) = (input.owner, input.amount.get().to_string());
        let encoded = json!({ "encoded": hex::encode(signed.bytes()) });
        let fields = json!({ "fields": {
            "kind": "transfer", "placement": "follow", "nonce": "1", "expiry": 1, "reference": "00",
            "inputs": [{ "coin": input.coin, "owner": owner, "amount": amount }],
            "outputs": [{ "owner": owner, "amount": amount }],
            "signatures": [hex::encode([1; 64])],
        }});
        let requests = [
            ClientRequest::Submit(signed.bytes().clone()),
            ClientRequest::Status(id),
            ClientRequest::Coin(input),
        ];
        let batch = v1::Questions::pack((0..).zip(requests)).next().unwrap().encode_to_vec();
        // In the order of `ROUTES`.
        let contents = [
            fields.to_string().into_bytes(),
            json!({ "payments": [encoded, fields] }).to_string().into(),
            id.to_string().into(),
            format!("{}?owner={owner}&amount={amount}", input.coin).into(),
            batch.clone(),
            with_length(&batch).repeat(2),
            signed.bytes().encode_to_vec(),
            id.0.to_vec().encode_to_vec(),
            tollgate_proto::coin_bytes(&input).encode_to_vec(),
            Vec::new(),
            "ledger".into(),
        ];
        (0..).zip(contents).map(|(route, content)| [vec![route], content].concat())
    };
    payment::examples().into_iter().flat_map(seeds_of).collect()
}

pub fn check(data: &[u8]) {
    let Some((&route, content)) = data.split_first() else { return };
    let (form, path) = ROUTES[usize::from(route) % ROUTES.len()];
    let url = format!("http://localhost{path}");
    let post = |media_type| Request::post(&url).header("content-type", media_type);
    let request = match form {
        Form::Path => Request::get([url.as_bytes(), content].concat()).body(Vec::new()),
        Form::Json => post("application/json").body(content.into()),
        Form::Message => post("application/grpc").body(with_length(content)),
        Form::Stream => post("application/grpc").body(content.into()),
    };
    let Ok(request) = request else { return };

    let (runtime, sender) = &*CONNECTION;
    let (head, body) = runtime.block_on(async {
        let (head, body) = sender.clone().send_request(request.map(Full::from)).await.unwrap().into_parts();
        (head, body.collect().await.unwrap())
    });
    assert!(!head.status.is_server_error(), "{head:?}");
    if matches!(form, Form::Message | Form::Stream) {
        assert!(body.trailers().unwrap_or(&head.headers).contains_key("grpc-status"), "{head:?}");
    } else {
        let reply: Value = serde_json::from_slice(&body.to_bytes()).expect("every reply is JSON");
        assert!(head.status.is_success() || reply["code"].is_string(), "{reply}");
    }
}

fn with_length(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}
