//! What an operator sees of the index.

use tollgate_index_rig::{Behaviour, Postgres, Receiver};

use super::running::keys_apart;
use super::*;

async fn text(api: &IndexApi, path: &str) -> Option<String> {
    api.with_token(None).request(Method::GET, path).send().await.ok()?.text().await.ok()
}

async fn await_text(api: &IndexApi, path: &str, part: &str) {
    eventually(part, async || text(api, path).await.filter(|it| it.contains(part))).await;
}

async fn await_metric(api: &IndexApi, name: &str, holds: impl Fn(f64) -> bool) {
    let head = format!("tollgate_index_{name} ");
    let value = |page: String| page.lines().find_map(|it| it.strip_prefix(&head)?.parse().ok());
    eventually(name, async || value(text(api, "/metrics").await?).filter(|it| holds(*it))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn probes_and_metrics_tell_what_has_failed() {
    let (mut cluster, first, second) = tokio::join!(small_cluster(), Postgres::new(&[]), Postgres::new(&[]));
    let (mut servers, mut address) = ([first.unwrap(), second.unwrap()], cluster.local.index_address());
    // This is the port of a second index, which this test lacks.
    address.set_port(address.port() + 11);
    let flags = [LOOPBACK[0], LOOPBACK[1], "--metrics-listen", &address.to_string()];
    let index = index_on(&cluster, 0, &servers.each_ref().map(Postgres::url), &flags);
    let (api, mut metrics) = (&index.api, index.api.clone());
    metrics.url = format!("{}:{}", api.url.rsplit_once(':').unwrap().0, address.port());

    let receiver = Receiver::start(Behaviour::Accept).await.unwrap();
    api.set_webhook(cluster.alice.public(), &receiver.url, Receiver::SECRET).await.unwrap();
    mint(&cluster, &cluster.alice, &[7], b"").await;
    await_text(api, "/readyz", "ready\n").await;
    await_text(api, "/metrics", "no_such_route").await;
    for name in [
        "ready",
        "payments_read_total",
        "request_seconds_count",
        r#"responses_total{status="200"}"#,
        r#"deliveries_total{outcome="accepted"}"#,
    ] {
        await_metric(&metrics, name, |it| it >= 1.0).await;
    }
    await_metric(&metrics, r#"lag_seconds{database="2"}"#, |it| it < 60.0).await;

    servers[1].kill();
    await_metric(&metrics, r#"database_up{database="2"}"#, |it| it == 0.0).await;
    await_metric(&metrics, r#"failures_total{task="settle"}"#, |it| it > 0.0).await;
    let stranded = cluster.alice.public().max(keys_apart(&cluster).public());
    assert_eq!(api.about(Method::GET, stranded, "balance").send().await.unwrap().status(), 503);
    await_metric(&metrics, r#"responses_total{status="503"}"#, |it| it > 0.0).await;
    await_text(api, "/readyz", "ready\n").await;

    servers[0].kill();
    await_text(api, "/readyz", "no database answers").await;
    servers[1].start().await.unwrap();
    await_text(api, "/readyz", "ready\n").await;

    cluster.local.nodes_mut()[0].kill();
    await_text(api, "/readyz", "no node answers").await;
    assert_eq!(api.request(Method::GET, "/readyz").send().await.unwrap().status(), 503);
    await_metric(&metrics, "ready", |it| it == 0.0).await;
    await_text(api, "/livez", "alive").await;
}

/// A process that is not ready gets no requests, so its probes alone must make it leave the node.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_is_ready_while_one_node_hangs() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    for node in 0..3 {
        await_text(&index.api, "/readyz", "ready\n").await;
        cluster.local.node_mut(node).pause();
        // An election may fail a look. The connection's own pings would take eight.
        let mut failed = 0;
        while text(&index.api, "/readyz").await.as_deref() != Some("ready\n") {
            failed += 1;
            assert!(failed < 5, "the index keeps asking node {node}");
        }
        cluster.local.node_mut(node).resume();
    }
}
