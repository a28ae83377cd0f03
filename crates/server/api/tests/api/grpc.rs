use std::time::SystemTime;

use futures::StreamExt;
use tollgate_client::ConnectionError;
use tollgate_pki::{Authority, Identity};
use tollgate_proto::v1::{self, tollgate_client::TollgateClient};
use tonic::{Code, Request, transport::Channel};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::{ServerReflectionRequest, server_reflection_request::MessageRequest};

use super::*;

async fn channel(api: &TestServer) -> Channel {
    Channel::from_shared(api.endpoint().url().to_owned()).unwrap().connect().await.unwrap()
}

fn authorized<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("authorization", "Bearer client".parse().unwrap());
    request
}

#[tokio::test]
async fn a_parked_payment_does_not_hold_up_its_batch() {
    let mut api = TestServer::open().await;
    let (requests, mut answers) = api.stream().await;
    let batch = vec![
        submission(10, 100),
        submission(11, 200),
        (12, ClientRequest::Status(ID)),
        (13, ClientRequest::Coin(Input::new(ID.coin(7), LEDGER.issuer, Amount::new(5).unwrap()))),
    ];
    requests.send(batch.clone()).await.unwrap();
    drop(requests);

    let (asked, replier) = api.next_asked().await;
    assert_eq!(asked, batch);
    let quick = vec![
        (13, ClientResponse::Coin(CoinStatus::SpentOrMissing)),
        (11, ACCEPTED),
        (12, ClientResponse::Status(PaymentStatus::NotFound)),
    ];
    replier.send(quick.clone());
    assert_eq!(answers.next().await.unwrap(), quick);

    replier.send(vec![(10, ACCEPTED)]);
    assert_eq!(answers.next().await.unwrap(), [(10, ACCEPTED)]);
    assert!(answers.next().await.is_err(), "the stream ends after its last answer");
}

#[tokio::test]
async fn a_busy_stream_holds_no_answer_back_for_the_sake_of_later_ones() {
    let mut api = TestServer::open().await;
    let (requests, mut answers) = api.stream().await;
    requests.send((0..100).map(|tag| submission(tag, 10))).await.unwrap();
    let (_, replier) = api.next_asked().await;
    for tag in 0..100 {
        replier.send(vec![(tag, ACCEPTED)]);
        assert_eq!(answers.next().await.unwrap(), [(tag, ACCEPTED)]);
    }
}

#[tokio::test]
async fn unary_calls_get_the_same_answers() {
    let mut api = TestServer::open().await;
    let mut grpc = TollgateClient::new(channel(&api).await);

    let request = authorized(v1::SubmitRequest { payment: vec![1; MAX_SIGNED_BYTES].into() });
    let (reply, ()) = tokio::join!(grpc.submit(request), api.answer(&[ACCEPTED]));
    assert_eq!(reply.unwrap().into_inner(), Verdict::Accepted.into());

    let request = authorized(v1::StatusRequest { payment_id: vec![1; 32].into(), wait_ms: 0 });
    let (reply, ()) = tokio::join!(
        grpc.get_status(request),
        api.answer(&[ClientResponse::Status(PaymentStatus::NotFound)])
    );
    assert_eq!(reply.unwrap().into_inner(), PaymentStatus::NotFound.into());

    let request = authorized(v1::CoinRequest { coin: vec![1; 74].into(), any_asset: false });
    let (reply, ()) =
        tokio::join!(grpc.get_coin(request), api.answer(&[ClientResponse::Coin(CoinStatus::SpentOrMissing)]));
    assert_eq!(reply.unwrap().into_inner(), CoinStatus::SpentOrMissing.into());

    // By its ID alone, a coin is sought through its parent.
    let request = authorized(v1::CoinRequest { coin: vec![1; 34].into(), any_asset: false });
    let (reply, ()) =
        tokio::join!(grpc.get_coin(request), api.answer(&[ClientResponse::Status(PaymentStatus::Expired)]));
    assert_eq!(reply.unwrap().into_inner(), CoinStatus::SpentOrMissing.into());

    let short =
        grpc.get_coin(authorized(v1::CoinRequest { coin: vec![1; 35].into(), any_asset: false })).await;
    assert_eq!(short.unwrap_err().code(), Code::InvalidArgument);
    let long = grpc.submit(authorized(v1::SubmitRequest { payment: vec![1; 1 << 20].into() })).await;
    assert_eq!(long.unwrap_err().code(), Code::OutOfRange);
}

#[tokio::test]
async fn a_clients_unary_calls_hold_only_so_many_bytes_until_they_are_answered() {
    let mut api =
        TestServer::with_limits(Limits { body_bytes_per_client: 150 << 10, ..Limits::default() }).await;
    let grpc = TollgateClient::new(channel(&api).await);
    let submit = || {
        let (mut grpc, payment) = (grpc.clone(), vec![1; 100 << 10].into());
        tokio::spawn(async move { grpc.submit(authorized(v1::SubmitRequest { payment })).await })
    };
    for _ in 0..2 {
        let first = submit();
        let (requests, replier) = api.next_asked().await;
        assert_eq!(submit().await.unwrap().unwrap_err().code(), Code::ResourceExhausted);
        replier.send(vec![(requests[0].0, ACCEPTED)]);
        first.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_malformed_or_oversized_batch_ends_its_stream_and_reaches_nobody() {
    let mut api = TestServer::open().await;
    let misshapen = v1::Questions { submit_tags: vec![1], ..Default::default() };
    let oversized =
        v1::Questions { payments: vec![0; tollgate_proto::MAX_BATCH_BYTES].into(), ..Default::default() };
    for (batch, code) in [(misshapen, Code::InvalidArgument), (oversized, Code::OutOfRange)] {
        let mut grpc = TollgateClient::new(channel(&api).await);
        let mut answers = grpc.ask(authorized(futures::stream::iter([batch]))).await.unwrap().into_inner();
        assert_eq!(answers.message().await.unwrap_err().code(), code);
    }
    assert!(api.hears_nothing().await);
}

#[tokio::test]
async fn a_question_for_the_slowness_gets_an_empty_batch_and_a_flood_of_them_gets_few() {
    let mut api = TestServer::open().await;
    let (mut grpc, began) = (TollgateClient::new(channel(&api).await), std::time::Instant::now());
    for (asks_slowness, least) in [(false, 0), (true, 1)] {
        let batches = vec![v1::Questions { asks_slowness, ..Default::default() }; 1000];
        let mut answers = grpc.ask(authorized(futures::stream::iter(batches))).await.unwrap().into_inner();
        let mut count = 0;
        while let Some(batch) = answers.message().await.unwrap() {
            assert!(batch.groups.is_empty());
            count += 1;
        }
        assert!((least..=least * (1 + began.elapsed().as_millis() / 50)).contains(&count), "{count}");
    }
    assert!(api.hears_nothing().await);
}

#[tokio::test]
async fn a_bad_credential_opens_nothing() {
    let api = TestServer::open().await;
    let anonymous = Connection::open(&api.endpoint()).await.unwrap();
    for connection in [anonymous, api.connect("guess").await, api.connect("old").await] {
        assert!(matches!(connection.ledger().await, Err(ConnectionError::Denied(_))));
        assert!(matches!(connection.stream().await, Err(ConnectionError::Denied(_))));
    }
}

#[tokio::test]
async fn a_starting_node_opens_no_stream() {
    let api = TestServer::open().await;
    let connection = api.connect("client").await;
    api.node.starting.store(true, SeqCst);
    assert!(
        matches!(connection.stream().await, Err(ConnectionError::Broken(why)) if why.contains("starting"))
    );
    api.node.starting.store(false, SeqCst);
    assert!(connection.stream().await.is_ok());
}

#[tokio::test]
async fn revoking_a_credential_ends_its_open_stream() {
    let api = TestServer::open().await;
    let (_questions, mut answers) = api.stream().await;
    api.node.revoked.store(true, SeqCst);
    assert_eq!(answers.next().await, Err(ConnectionError::Denied(Denied::Revoked.to_string())));
}

#[tokio::test]
async fn stopping_takes_no_new_work_and_answers_what_is_in_flight() {
    let mut api =
        TestServer::with_limits(Limits { stop_timeout: Duration::from_secs(600), ..Limits::default() }).await;
    let (requests, mut answers) = api.stream().await;
    requests.send([submission(1, 10)]).await.unwrap();
    let (_, replier) = api.next_asked().await;

    api.stop.cancel();
    while TcpStream::connect(api.address).await.is_ok() {}
    requests.send([submission(2, 10)]).await.unwrap();
    assert!(api.hears_nothing().await);
    assert!(!api.serving.is_finished());

    replier.send(vec![(1, ACCEPTED)]);
    assert_eq!(answers.next().await.unwrap(), [(1, ACCEPTED)]);
    assert!(answers.next().await.unwrap_err().to_string().contains("stopping"));
    api.serving.await.unwrap();
}

#[tokio::test]
async fn health_and_reflection_need_no_credential() {
    let api = TestServer::open().await;
    let request = HealthCheckRequest { service: "tollgate.v1.Tollgate".into() };
    let health = HealthClient::new(channel(&api).await).check(request).await.unwrap();
    assert_eq!(health.get_ref().status(), ServingStatus::Serving);

    let list = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut reflection = ServerReflectionClient::new(channel(&api).await);
    let mut replies =
        reflection.server_reflection_info(futures::stream::iter([list])).await.unwrap().into_inner();
    assert!(format!("{:?}", replies.message().await).contains("tollgate.v1.Tollgate"));
}

#[tokio::test]
async fn an_anonymous_client_has_only_so_many_health_and_reflection_streams() {
    let limits = Limits { health_calls_per_address: 1, reflections_per_address: 1, ..Limits::default() };
    let api = TestServer::with_limits(limits).await;
    let watch = async || HealthClient::new(channel(&api).await).watch(HealthCheckRequest::default()).await;
    let hang_up = CancellationToken::new();
    let reflect = async || {
        let mut reflection = ServerReflectionClient::new(channel(&api).await);
        let silence = futures::stream::pending().take_until(hang_up.clone().cancelled_owned());
        reflection.server_reflection_info(silence).await
    };
    let open = (watch().await.unwrap(), reflect().await.unwrap());
    assert_eq!(watch().await.unwrap_err().code(), Code::ResourceExhausted);
    assert_eq!(reflect().await.unwrap_err().code(), Code::ResourceExhausted);

    drop(open);
    hang_up.cancel();
    while watch().await.is_err() || reflect().await.is_err() {
        tokio::time::sleep(A_WHILE / 10).await;
    }
}

#[tokio::test]
async fn with_tls_a_client_must_speak_it_and_trust_the_authority() {
    let authority = Authority::generate().unwrap();
    let expires = SystemTime::now() + Duration::from_secs(3600);
    let identity = Identity::new(&authority.issue("node", &["127.0.0.1".into()], expires).unwrap()).unwrap();
    let api = TestServer::with(|server| server.tls(identity.api_server_config())).await;

    let trusting = async |authority: &Authority| {
        let endpoint = Endpoint::new(&format!("https://{}", api.address)).unwrap();
        Connection::open(&endpoint.with_ca(authority.certificate_pem()).with_token("client").unwrap()).await
    };
    assert_eq!(trusting(&authority).await.unwrap().ledger().await, Ok(LEDGER));
    assert!(trusting(&Authority::generate().unwrap()).await.is_err());
    assert!(!exchange(api.address, "GET /v1/openapi.json HTTP/1.1\r\n\r\n").await.contains("HTTP"));
}
