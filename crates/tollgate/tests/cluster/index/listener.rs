//! The index's socket has the guards of a node's.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tollgate_api::Limits;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn anonymous_connections_beyond_a_nodes_limit_are_closed() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    assert_eq!(balance(&index, cluster.alice.public()).await, 0);
    let Limits { anonymous_connections, idle_timeout, .. } = Limits::default();
    let crowd = async || {
        let mut ends = FuturesUnordered::new();
        for _ in 0..anonymous_connections + 50 {
            let mut socket = TcpStream::connect(&index.api.url["https://".len()..]).await.unwrap();
            ends.push(async move { socket.read_u8().await });
        }
        ends.by_ref().take(50).count().await
    };
    // They are closed for their number, and not for being idle.
    let soon = || Instant::now() + idle_timeout - Duration::from_secs(1);
    eventually("room to be made", async || tokio::time::timeout_at(soon(), crowd()).await.ok()).await;
    assert_eq!(balance(&index, cluster.alice.public()).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_certificate_is_shown_without_a_restart() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    let shown = async || {
        let authority = reqwest::Certificate::from_pem(&std::fs::read(cluster.local.ca_path()).unwrap());
        let http = reqwest::Client::builder().no_proxy().tls_info(true).tls_certs_only(authority);
        let answer = http.build().unwrap().get(&index.api.url).send().await.ok()?;
        answer.extensions().get::<reqwest::tls::TlsInfo>()?.peer_certificate().map(Vec::from)
    };
    let old = eventually("the index", shown).await;
    let renewal = cluster.local.command().args(["node", "renew"]).arg(cluster.local.node(0).dir()).output();
    assert!(renewal.unwrap().status.success());
    eventually("the new certificate", async || shown().await.filter(|it| *it != old)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_is_answered_although_it_is_the_last_request_of_an_anonymous_connection() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    eventually("the index", async || index.log().find("serving on")).await;
    for _ in 0..31 {
        index.api.request(Method::GET, "/").send().await.unwrap().bytes().await.unwrap();
    }
    let wait =
        index.api.about(Method::GET, cluster.alice.public(), "payments?wait_for_match=true&timeout_s=7");
    wait.send().await.unwrap();
}
