//! Slow, greedy and oversized clients hold bounded resources, and stall only themselves.

use axum::{body::Body, http::Request};
use futures::{SinkExt, StreamExt, channel::mpsc::channel};
use tokio::time::{sleep, timeout};
use tollgate_proto::v1::{self, tollgate_client::TollgateClient};
use tower::ServiceExt;

use super::*;

const POST: &str = "POST /v1/payments HTTP/1.1\r\nAuthorization: Bearer client\r\nConnection: close\r\n";

fn impatient() -> Limits {
    Limits { idle_timeout: A_WHILE, request_timeout: A_WHILE, stop_timeout: A_WHILE, ..Limits::default() }
}

#[tokio::test]
async fn a_stream_is_not_read_while_too_much_is_unanswered() {
    let mut api = TestServer::with_limits(Limits { stream_requests: 2, ..Limits::default() }).await;
    let (greedy, _answers) = api.stream().await;
    greedy.send([submission(1, 10), submission(2, 10)]).await.unwrap();
    greedy.send([submission(3, 10)]).await.unwrap();
    let (_, replier) = api.next_asked().await;
    assert!(api.hears_nothing().await);

    let (other, _answers) = api.stream().await;
    other.send([submission(9, 10)]).await.unwrap();
    assert_eq!(api.next_asked().await.0, [submission(9, 10)]);

    replier.send(vec![(1, ACCEPTED)]);
    assert_eq!(api.next_asked().await.0, [submission(3, 10)]);
}

#[tokio::test]
async fn one_parked_payment_counts_for_the_whole_batch_that_it_keeps_in_memory() {
    let mut api = TestServer::with_limits(Limits { stream_bytes: 1000, ..Limits::default() }).await;
    let (requests, _answers) = api.stream().await;
    requests.send([submission(1, 10), submission(2, 990)]).await.unwrap();
    requests.send([submission(3, 10)]).await.unwrap();
    let (mut parked, replier) = api.next_asked().await;
    parked.truncate(1);
    replier.send(vec![(2, ACCEPTED)]);
    assert!(api.hears_nothing().await);

    drop(parked);
    assert_eq!(api.next_asked().await.0, [submission(3, 10)]);
}

#[tokio::test]
async fn a_client_that_does_not_read_is_not_read_either() {
    let mut api = TestServer::open().await;
    let (requests, mut answers) = api.stream().await;
    tokio::spawn(
        async move { while requests.send((0..10_000).map(|tag| submission(tag, 0))).await.is_ok() {} },
    );

    let mut answered = 0;
    while let Ok((asked, replier)) = timeout(3 * A_WHILE, api.next_asked()).await {
        answered += asked.len();
        assert!(answered < 1_000_000, "the answers must be piling up somewhere");
        replier.send(asked.iter().map(|(tag, _)| (*tag, ACCEPTED)).collect());
    }

    tokio::spawn(async move { while answers.next().await.is_ok() {} });
    api.next_asked().await;
}

#[tokio::test]
async fn a_stream_that_is_refused_is_read_only_a_few_times_as_fast_as_it_is_served() {
    let mut api = TestServer::open().await;
    let (requests, mut answers) = api.stream().await;
    tokio::spawn(async move { while answers.next().await.is_ok() {} });
    requests.send([submission(0, 10)]).await.unwrap();
    let overloaded = ClientResponse::Submit(Verdict::Retry(Retry::new(RetryReason::Overloaded, 100)));
    api.answer(&[overloaded]).await;

    // A batch that has been read is passed on whole, and the next waits until it has been paid for.
    requests.send((0..16_000).map(|tag| submission(tag, 10))).await.unwrap();
    requests.send([submission(16_000, 10)]).await.unwrap();
    let (batch, replier) = api.next_asked().await;
    assert_eq!(batch.len(), 16_000);
    let began = std::time::Instant::now();
    replier.send(vec![(0, overloaded)]);
    // A slow machine may take so long that the limit has lapsed.
    assert!(api.hears_nothing().await || began.elapsed() >= Duration::from_secs(1));
    replier.send((1..1000).map(|tag| (tag, ACCEPTED)).collect());
    assert_eq!(api.next_asked().await.0, [submission(16_000, 10)]);
}

#[tokio::test]
async fn an_idle_stream_counts_for_the_buffer_of_its_largest_batch() {
    let limits = Limits { stream_buffer_bytes_per_client: 150_000, ..Limits::default() };
    let mut api = TestServer::with_limits(limits).await;
    let (idle, _answers) = api.stream().await;
    idle.send([submission(1, 100_000)]).await.unwrap();
    api.answer(&[ACCEPTED]).await;

    let (second, mut answers) = api.stream().await;
    second.send([submission(2, 100_000)]).await.unwrap();
    assert!(answers.next().await.unwrap_err().to_string().contains("too much at once"));
}

#[tokio::test]
async fn each_client_has_only_so_many_streams() {
    let api = TestServer::with_limits(Limits { streams_per_client: 1, ..Limits::default() }).await;
    let first = api.stream().await;
    let connection = api.connect("client").await;
    assert!(connection.stream().await.unwrap_err().to_string().contains("too many streams"));
    assert!(api.connect("admin").await.stream().await.is_ok());

    drop(first);
    while connection.stream().await.is_err() {
        sleep(A_WHILE / 10).await;
    }
}

#[tokio::test]
async fn each_address_has_only_so_many_connections() {
    let api = TestServer::with_limits(Limits { connections_per_address: 1, ..Limits::default() }).await;
    let _first = api.stream().await;
    assert_eq!(exchange(api.address, "GET /v1/ledger HTTP/1.1\r\n\r\n").await, "");
}

#[tokio::test]
async fn connections_that_never_finish_a_request_are_closed_and_make_room() {
    let api = TestServer::with_limits(Limits { connections: 1, ..impatient() }).await;
    let http2_preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    let stalled = ["", "GET /v1/led", POST, http2_preface].map(|start| exchange(api.address, start));
    futures::future::join_all(stalled).await;
}

#[tokio::test]
async fn headers_that_trickle_in_do_not_keep_a_connection() {
    let api = TestServer::with_limits(impatient()).await;
    let mut socket = TcpStream::connect(api.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\nSlow: ").await.unwrap();
    for _ in 0..1000 {
        if socket.write_all(b"z").await.is_err() {
            return;
        }
        sleep(A_WHILE / 10).await;
    }
    panic!("the connection is still open");
}

#[tokio::test]
async fn a_quiet_stream_keeps_its_connection() {
    let mut api = TestServer::with_limits(Limits {
        idle_timeout: 3 * A_WHILE,
        stop_timeout: Duration::ZERO,
        ..Limits::default()
    })
    .await;
    let (requests, _answers) = api.stream().await;
    sleep(6 * A_WHILE).await;
    requests.send([submission(1, 10)]).await.unwrap();
    assert_eq!(api.next_asked().await.0, [submission(1, 10)]);
}

#[tokio::test]
async fn a_body_that_never_comes_times_out() {
    let api = TestServer::with_limits(Limits { request_timeout: A_WHILE, ..Limits::default() }).await;
    let response = exchange(api.address, &format!("{POST}Content-Length: 10\r\n\r\n{{")).await;
    assert_eq!(RawResponse::parse(&response).error(), (408, "timeout"));
}

#[tokio::test]
async fn oversized_requests_are_refused() {
    let api = TestServer::open().await;
    let announced = exchange(api.address, &format!("{POST}Content-Length: 5000000\r\n\r\n")).await;
    assert_eq!(RawResponse::parse(&announced).error(), (413, "too_large"));

    let chunk = " ".repeat((4 << 20) + 1);
    let chunked = format!("{POST}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{chunk}", chunk.len());
    assert_eq!(RawResponse::parse(&exchange(api.address, &chunked).await).error(), (413, "too_large"));

    let long_header =
        exchange(api.address, &format!("GET /v1/openapi.json HTTP/1.1\r\nLong: {chunk}\r\n\r\n")).await;
    assert!(!long_header.contains("200 OK"));
}

#[tokio::test]
async fn an_oversized_body_on_http2_is_refused_without_a_reset() {
    let api = TestServer::open().await;
    assert_eq!(post_on_http2(&connect(&api).await, "Bearer client", 1 << 20).await, Some(413));
}

/// An anonymous connection is read only so far. A larger body on one is tested in `anonymous`.
#[tokio::test]
async fn an_anonymous_body_on_http2_is_refused_without_a_reset() {
    let api = TestServer::open().await;
    assert_eq!(post_on_http2(&connect(&api).await, "Bearer stranger", 4 << 10).await, Some(401));
}

#[tokio::test]
async fn an_anonymous_large_body_on_a_clients_connection_is_refused_without_a_reset() {
    let api = TestServer::open().await;
    let http2 = connect(&api).await;
    assert_eq!(post_on_http2(&http2, "Bearer client", 1).await, Some(400));
    assert_eq!(post_on_http2(&http2, "Bearer stranger", 1 << 20).await, Some(401));
}

async fn connect(api: &TestServer) -> tonic::transport::Channel {
    tonic::transport::Endpoint::new(format!("http://{}", api.address)).unwrap().connect().await.unwrap()
}

/// Sends 16 chunks. Returns the status, unless the stream was reset first.
async fn post_on_http2(
    http2: &tonic::transport::Channel,
    authorization: &str,
    chunk_bytes: usize,
) -> Option<u16> {
    let (mut chunks, body) = channel::<std::io::Result<Bytes>>(0);
    let body = tonic::body::Body::new(Body::from_stream(body));
    let request = Request::post("/v1/payments").header("Authorization", authorization).body(body).unwrap();
    let response = tokio::spawn(http2.clone().oneshot(request));

    for _ in 0..16 {
        chunks.send(Ok(vec![b' '; chunk_bytes].into())).await.ok()?;
    }
    drop(chunks);
    Some(response.await.unwrap().unwrap().status().as_u16())
}

#[tokio::test]
async fn a_client_may_have_only_so_many_bytes_of_bodies_under_way() {
    let api = TestServer::with_limits(Limits { body_bytes_per_client: 100, ..Limits::default() }).await;
    let mut holder = TcpStream::connect(api.address).await.unwrap();
    holder
        .write_all(format!("{POST}Expect: 100-continue\r\nContent-Length: 100\r\n\r\n").as_bytes())
        .await
        .unwrap();
    holder.read_u8().await.unwrap();

    assert_eq!(
        call(api.address, Some("client"), "POST /v1/payments", "{}").await.error(),
        (429, "rate_limited")
    );
    assert_eq!(
        call(api.address, Some("admin"), "POST /v1/payments", "{}").await.error(),
        (400, "bad_request")
    );
}

#[tokio::test]
async fn one_client_cannot_take_all_the_connections() {
    let api = TestServer::with_limits(Limits { connections_per_client: 2, ..Limits::default() }).await;
    let streams = [api.stream().await, api.stream().await];
    let ask = async |token| call(api.address, Some(token), "GET /v1/ledger", "").await;
    assert_eq!(ask("client").await.error(), (429, "rate_limited"));
    assert_eq!(ask("admin").await.status, 200);

    drop(streams);
    while ask("client").await.status != 200 {
        tokio::time::sleep(A_WHILE / 10).await;
    }
}

#[tokio::test]
async fn clients_that_take_every_connection_cannot_keep_an_admin_out() {
    let few = Limits { connections_per_client: 4, anonymous_connections: 2, ..Limits::default() };
    for limits in [Limits { connections: 7, ..few }, Limits { connections_per_address: 7, ..few }] {
        let mut api = TestServer::with_limits(limits).await;
        let (modest, _answers) = api.connect("shop").await.stream().await.unwrap();
        let mut held = Vec::new();
        for token in ["client", "client", "client", "client", "shop", "shop"] {
            held.push(api.connect(token).await.stream().await.unwrap());
            if held.len() == 4 {
                // Clients now want one connection too many, and the one that has the most gives way.
                modest.send([submission(1, 10)]).await.unwrap();
                assert_eq!(api.next_asked().await.0, [submission(1, 10)]);
            }
        }
        let response =
            timeout(Duration::from_secs(30), call(api.address, Some("admin"), "GET /admin", "")).await;
        assert_eq!(response.expect("the admin is kept waiting").status, 200);
    }
}

#[tokio::test]
async fn the_length_that_a_grpc_message_announces_counts_at_once() {
    let api = TestServer::with_limits(Limits { body_bytes_per_client: 100_000, ..Limits::default() }).await;
    let prefix = Bytes::from([&[0][..], &200_000u32.to_be_bytes()].concat());
    let body = futures::stream::iter([std::io::Result::Ok(prefix)]).chain(futures::stream::pending());
    let request = Request::post("/tollgate.v1.Tollgate/Submit").header("Authorization", "Bearer client");
    let request = request.body(tonic::body::Body::new(Body::from_stream(body))).unwrap();
    let response = connect(&api).await.oneshot(request).await.unwrap();
    let status = tonic::Status::from_header_map(response.headers());
    assert_eq!(status.map(|it| it.code()), Some(tonic::Code::ResourceExhausted));
}

#[tokio::test]
async fn a_client_is_not_harmed_by_another_that_shares_its_proxys_connection() {
    let mut api = TestServer::with_limits(Limits { memory_bytes: 1 << 20, ..Limits::default() }).await;
    let proxy = connect(&api).await;
    let mut request = tonic::Request::new(v1::SubmitRequest { payment: vec![0; 10].into() });
    request.metadata_mut().insert("authorization", "Bearer shop".parse().unwrap());
    let mut modest = TollgateClient::new(proxy.clone());
    let verdict = tokio::spawn(async move { modest.submit(request).await });
    let (requests, replier) = api.next_asked().await;

    let hoard = Request::post("/v1/payments").header("Authorization", "Bearer client");
    _ = proxy.oneshot(hoard.body(tonic::body::Body::new(Body::from(vec![b' '; 2 << 20]))).unwrap()).await;
    replier.send(vec![(requests[0].0, ACCEPTED)]);
    assert!(verdict.await.unwrap().is_ok(), "the modest client lost its answer");
}

/// The stream is not read, so the connection is charged for all that arrives behind it. No refusal would free that.
#[tokio::test]
async fn a_stream_gets_its_answers_although_another_client_fills_their_connections_backlog() {
    let stop_timeout = Duration::from_secs(600);
    let limits = Limits { memory_bytes: 1 << 20, stream_requests: 1, stop_timeout, ..Limits::default() };
    let mut api = TestServer::with_limits(limits).await;
    let (proxy, (mut batches, sent)) = (connect(&api).await, channel(1));
    batches.send(v1::Questions::pack([submission(7, 10)]).next().unwrap()).await.unwrap();
    let mut request = tonic::Request::new(sent);
    request.metadata_mut().insert("authorization", "Bearer shop".parse().unwrap());
    let mut answers = TollgateClient::new(proxy.clone()).ask(request).await.unwrap().into_inner();
    let (_, replier) = api.next_asked().await;

    for _ in 0..40 {
        let hoard = Request::post("/v1/payments").header("Authorization", "Bearer client");
        let body = tonic::body::Body::new(Body::from(vec![b' '; 100_000]));
        let sent = proxy.clone().oneshot(hoard.body(body).unwrap());
        // One may be sent just after the node has stopped reading.
        _ = timeout(A_WHILE, tokio::spawn(sent)).await;
    }
    replier.send(vec![(7, ACCEPTED)]);
    assert_eq!(answers.message().await.unwrap(), Some(v1::Answers::pack(vec![(7, ACCEPTED)])));
    assert_eq!(answers.message().await.unwrap_err().code(), tonic::Code::Unavailable);
}

/// The end of one batch and the prefix of the next often arrive together.
#[tokio::test]
async fn a_stream_is_read_although_what_it_has_announced_is_half_of_the_clients_quota() {
    let limits = Limits { body_bytes_per_client: 100_000, ..Limits::default() };
    let mut api = TestServer::with_limits(limits).await;
    let framed = |tag, bytes| {
        let batch =
            prost::Message::encode_to_vec(&v1::Questions::pack([submission(tag, bytes)]).next().unwrap());
        [&[0][..], &(batch.len() as u32).to_be_bytes(), &batch].concat()
    };
    let (small, large) = (framed(1, 10), framed(2, 60_000));
    let (mut sender, body) = channel::<std::io::Result<Bytes>>(2);
    sender.send(Ok([&small, &large[..5]].concat().into())).await.unwrap();
    let request = Request::post("/tollgate.v1.Tollgate/Ask").header("Authorization", "Bearer client");
    let request = request.body(tonic::body::Body::new(Body::from_stream(body))).unwrap();
    let _answers = connect(&api).await.oneshot(request).await.unwrap();
    api.answer(&[ACCEPTED]).await;

    sender.send(Ok(large[5..].to_vec().into())).await.unwrap();
    let asked = timeout(Duration::from_secs(20), api.next_asked()).await;
    assert_eq!(asked.expect("the stream is never read again").0, [submission(2, 60_000)]);
}

/// The batch is more than may be refused at once. The smaller quota has no room for refusals to wait.
#[tokio::test]
async fn refusals_that_have_to_wait_all_arrive_though_nothing_is_served() {
    let overloaded = ClientResponse::Submit(Verdict::Retry(Retry::new(RetryReason::Overloaded, 100)));
    for stream_buffer_bytes_per_client in [128 << 20, 1_400_000] {
        let limits = Limits { stream_buffer_bytes_per_client, ..Limits::default() };
        let mut api = TestServer::with_limits(limits).await;
        let (requests, mut answers) = api.stream().await;
        requests.send((0..16_000).map(|tag| submission(tag, 10))).await.unwrap();
        api.next_asked().await.1.send((0..16_000).map(|tag| (tag, overloaded)).collect());
        let mut heard = answers.next().await.unwrap();
        assert!(heard.len() < 16_000 || stream_buffer_bytes_per_client < 2 << 20, "none had to wait");
        while heard.len() < 16_000 {
            heard.extend(answers.next().await.unwrap());
        }
        assert_eq!(heard, Vec::from_iter((0..16_000).map(|tag| (tag, overloaded))));
    }
}

#[tokio::test]
async fn look_ups_wait_while_all_of_a_clients_streams_together_have_too_many() {
    let mut api = TestServer::with_limits(Limits { look_ups: 8, ..Limits::default() }).await;
    let status = |tag| (tag, ClientRequest::Status(ID));
    let ((first, _answers), (second, _more_answers)) = (api.stream().await, api.stream().await);
    first.send((0..4).map(status)).await.unwrap();
    let (_, replier) = api.next_asked().await;
    second.send([submission(8, 10)]).await.unwrap();
    assert_eq!(api.next_asked().await.0, [submission(8, 10)]);
    second.send([status(9)]).await.unwrap();
    assert!(api.hears_nothing().await);

    replier.send(vec![(0, ClientResponse::Status(PaymentStatus::Accepted))]);
    assert_eq!(api.next_asked().await.0, [status(9)]);
}
