//! Connections without a credential get little, and cannot crowd out those with one.

use axum::{body::Body, http::Request};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tower::ServiceExt;

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// Limits with long timeouts, so that only the limit under test can close a connection.
fn patient() -> Limits {
    Limits { idle_timeout: 10 * PATIENCE, stop_timeout: A_WHILE, ..Limits::default() }
}

fn get_line(path: &str, token: &str) -> String {
    format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n")
}

async fn is_closed_by_server(socket: &mut TcpStream) -> bool {
    timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.is_ok()
}

/// With `window` bytes of room for each response that is not being read.
async fn http2(api: &TestServer, window: u32) -> Channel {
    let endpoint = tonic::transport::Endpoint::new(format!("http://{}", api.address)).unwrap();
    endpoint.initial_stream_window_size(window).connect().await.unwrap()
}

#[tokio::test]
async fn only_a_payers_connection_may_make_many_requests() {
    let api = TestServer::with_limits(patient()).await;
    for (token, may) in [("guess", false), ("monitor", false), ("client", true)] {
        let last = "GET /none HTTP/1.1\r\nConnection: close\r\n\r\n";
        let responses = exchange(api.address, &(get_line("/none", token).repeat(200) + last)).await;
        let served = responses.matches("404 Not Found").count();
        assert!(if may { served == 201 } else { served < 64 }, "{served} for {token}");
    }
}

#[tokio::test]
async fn a_poller_is_asked_to_reconnect_and_loses_no_request() {
    let api = TestServer::open().await;
    let http2 = http2(&api, 1 << 20).await;
    for _ in 0..200 {
        let request = Request::get("/none").body(tonic::body::Body::empty()).unwrap();
        assert_eq!(http2.clone().oneshot(request).await.unwrap().status(), 404);
    }
}

#[tokio::test]
async fn frames_that_make_no_request_are_not_read_for_long() {
    let api = TestServer::with_limits(patient()).await;
    let mut socket = TcpStream::connect(api.address).await.unwrap();
    let (settings, of_unknown_type) = ([0, 0, 0, 4, 0, 0, 0, 0, 0], [0, 0, 0, 99, 0, 0, 0, 0, 0]);
    socket.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()).await.unwrap();
    let frames = of_unknown_type.repeat(100_000);
    for _ in 0..100 {
        if socket.write_all(&frames).await.is_err() {
            return;
        }
    }
    panic!("the server has read 90 MB");
}

#[tokio::test]
async fn an_anonymous_large_body_is_answered_before_it_has_all_been_read() {
    let api = TestServer::open().await;
    let body = tonic::body::Body::new(Body::from(vec![b' '; 16 << 20]));
    let response = http2(&api, 1 << 20).await.oneshot(Request::post("/v1/payments").body(body).unwrap());
    assert_eq!(response.await.unwrap().status(), 401);
}

fn post_head(bytes: usize) -> String {
    format!("POST /v1/batches HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n")
}

#[tokio::test]
async fn an_anonymous_client_that_sends_a_whole_large_body_before_reading_gets_its_answer() {
    let api = TestServer::open().await;
    let (mut socket, body) = (TcpStream::connect(api.address).await.unwrap(), vec![b' '; 16 << 20]);
    socket.write_all(post_head(body.len()).as_bytes()).await.unwrap();
    socket.write_all(&body).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 401") && response.contains("connection: close"), "{response}");
}

#[tokio::test]
async fn a_refused_body_is_not_discarded_for_ever() {
    let api = TestServer::with_limits(patient()).await;
    let (mut socket, chunk) = (TcpStream::connect(api.address).await.unwrap(), vec![b' '; 1 << 20]);
    socket.write_all(post_head(1 << 40).as_bytes()).await.unwrap();
    for _ in 0..200 {
        if socket.write_all(&chunk).await.is_err() {
            return;
        }
    }
    panic!("the server has read 200 MB");
}

#[tokio::test]
async fn the_last_response_on_an_anonymous_connection_says_that_it_is_the_last() {
    let api = TestServer::with_limits(patient()).await;
    let responses = exchange(api.address, &get_line("/none", "guess").repeat(40)).await;
    assert!(responses.rsplit("HTTP/1.1 404").next().unwrap().contains("connection: close"), "{responses}");
}

#[tokio::test]
async fn silent_connections_displace_each_other_and_no_client() {
    let limits =
        Limits { connections: 20, anonymous_connections: 4, anonymous_grace: Duration::ZERO, ..patient() };
    let mut api = TestServer::with_limits(limits).await;
    let (requests, _answers) = api.stream().await;
    let mut silent = Vec::new();
    for _ in 0..40 {
        silent.push(TcpStream::connect(api.address).await.unwrap());
    }
    assert!(is_closed_by_server(&mut silent[0]).await);

    requests.send([submission(1, 10)]).await.unwrap();
    assert_eq!(api.next_asked().await.0, [submission(1, 10)]);
    assert_eq!(call(api.address, Some("client"), "GET /v1/ledger", "").await.status, 200);
}

#[tokio::test]
async fn a_connection_is_closed_when_its_token_is_revoked() {
    let api = TestServer::with_limits(patient()).await;
    let mut socket = TcpStream::connect(api.address).await.unwrap();
    socket.write_all(get_line("/v1/ledger", "client").as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    api.node.revoked.store(true, SeqCst);
    assert!(is_closed_by_server(&mut socket).await);
}

#[tokio::test]
async fn a_client_may_leave_only_so_many_bytes_of_responses_unread() {
    let api = TestServer::with_limits(Limits { response_bytes_per_client: 100 << 10, ..patient() }).await;
    let http2 = http2(&api, 1).await;
    let ask = async |token: &str| {
        let request = Request::get("/v1/openapi.json").header("Authorization", format!("Bearer {token}"));
        http2.clone().oneshot(request.body(tonic::body::Body::empty()).unwrap()).await.unwrap()
    };
    let mut unread = Vec::new();
    for _ in 0..20 {
        unread.push(ask("client").await);
    }
    assert_eq!([unread[0].status(), unread[19].status(), ask("admin").await.status()], [200, 429, 200]);

    drop(unread);
    while ask("client").await.status() != 200 {
        sleep(A_WHILE / 10).await;
    }
}

#[tokio::test]
async fn unread_responses_count_against_a_connections_owner_though_their_requests_had_no_token() {
    let api = TestServer::with_limits(Limits { requests_per_client: 3, ..patient() }).await;
    let http2 = http2(&api, 1).await;
    let ask = async |authorization: &str| {
        let request = Request::get("/none").header("Authorization", authorization);
        http2.clone().oneshot(request.body(tonic::body::Body::empty()).unwrap()).await
    };
    let unread = [ask("Bearer client").await.unwrap(), ask("").await.unwrap(), ask("").await.unwrap()];
    assert!(ask("").await.is_err());
    assert_eq!(call(api.address, Some("admin"), "GET /v1/ledger", "").await.status, 200);

    drop(unread);
    while ask("Bearer client").await.is_err() {
        sleep(A_WHILE / 10).await;
    }
}
