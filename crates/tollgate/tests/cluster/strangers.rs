//! A client with no token fills neither a node's log nor its memory.

use std::fs;
use std::future::poll_fn;

use axum::{body::Body, http::Request};
use bytes::Bytes;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tollgate_local::Spec;
use tonic::codegen::Service;

use crate::support::{TestCluster, eventually};

#[tokio::test]
async fn acknowledgements_of_pings_that_were_never_sent_are_not_logged() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let node = cluster.local.node(0);
    let ping = |flags: u8, payload: &[u8; 8]| [&[0, 0, 8, 6, flags, 0, 0, 0, 0][..], payload].concat();
    let opening = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &[0, 0, 0, 4, 0, 0, 0, 0, 0]].concat();
    let mut socket = TcpStream::connect(node.api_address).await.unwrap();
    socket
        .write_all(&[opening, ping(1, b"stray...").repeat(2000), ping(0, b"the last")].concat())
        .await
        .unwrap();
    let mut received = Vec::new();
    while !received.windows(8).any(|bytes| bytes == b"the last") {
        received.push(socket.read_u8().await.unwrap());
    }
    let lines = fs::read_to_string(node.log_path()).unwrap().lines().count();
    assert!(lines < 1000, "the log has {lines} lines");
}

/// Each call counts as 66 KiB, so they come to twice the eighth of the node's memory that all clients may hold.
#[tokio::test]
async fn the_bound_on_what_strangers_hold_follows_the_memory_limit() {
    let settings = vec![("memory_limit".into(), "1GiB".into())];
    let cluster = TestCluster::start_as(Spec { secure: true, settings, ..Spec::new(1) }).await;
    let hold = async |number: u8| {
        // One address may have only a thousand of these calls.
        let from = [127, 0, 3, 1 + number % 8].into();
        let mut connection = cluster.grpc(0).local_address(Some(from)).connect().await.ok()?;
        let mut calls = Vec::new();
        for _ in 0..30 {
            let call =
                (0..400).fold(Request::post("/grpc.health.v1.Health/Check"), |call, _| call.header("a", ""));
            let body = Body::from_stream(futures::stream::pending::<std::io::Result<Bytes>>());
            poll_fn(|context| connection.poll_ready(context)).await.ok()?;
            calls.push(connection.call(call.body(tonic::body::Body::new(body)).unwrap()));
        }
        // They end when the connection is closed, or when the node has waited long enough for their bodies.
        Some(join_all(calls).await)
    };
    let strangers = async {
        loop {
            join_all((0..130).map(hold)).await;
        }
    };
    let is_bounded =
        async || cluster.local.node(0).log_tail(50).contains("clients hold too much memory").then_some(());
    tokio::select! { () = strangers => {}, () = eventually("a connection to be closed", is_bounded) => {} }
}
