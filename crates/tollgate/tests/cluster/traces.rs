//! Traces, as a collector receives them and as the nodes keep them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::{Router, routing::post};
use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use tokio::net::TcpListener;
use tollgate_local::Spec;
use tollgate_trace::{Stage, explain, trace_id};

use crate::support::{TestCluster, eventually};

/// Returns the URL of an OTLP/HTTP receiver, and the spans that it has decoded.
async fn collector() -> (String, Arc<Mutex<Vec<Span>>>) {
    let (listener, spans) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let (url, received) = (format!("http://{}/v1/traces", listener.local_addr().unwrap()), spans.clone());
    let receive = move |body: Bytes| async move {
        let resources = ExportTraceServiceRequest::decode(body).unwrap().resource_spans;
        let scopes = resources.into_iter().flat_map(|resource| resource.scope_spans);
        received.lock().unwrap().extend(scopes.flat_map(|scope| scope.spans));
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/traces", post(receive))).into_future());
    (url, spans)
}

#[tokio::test]
async fn a_payment_across_two_shards_is_one_trace_with_every_hop_and_sync() {
    let (url, exported) = collector().await;
    let settings = [("trace_one_in", "1"), ("otlp_traces_url", &url)];
    let settings = settings.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let (shards, alice) = (cluster.shards().await, &cluster.alice);
    let coins = [cluster.coin_on(&shards[0], alice).await, cluster.coin_on(&shards[1], alice).await];
    let (payment, sent) = (cluster.spend(&coins), Instant::now());
    cluster.via(0).submit(&payment).await.unwrap();
    let latency_us = sent.elapsed().as_micros() as u64;

    let trace = eventually("both rounds, from all three replicas", async || {
        let mut trace = exported.lock().unwrap().clone();
        trace.retain(|span| span.trace_id == trace_id(&payment.id()));
        let is_whole = |name| {
            trace.iter().filter(|span| span.name == name).any(|call| {
                let below = trace.iter().filter(|span| span.parent_span_id == call.span_id);
                let below = Vec::from_iter(below.map(|span| span.name.as_str()));
                below.contains(&"serve") && below.iter().filter(|name| name.ends_with("_sync")).count() >= 3
            })
        };
        let has_root = trace.iter().any(|span| span.name == "submission");
        (has_root && is_whole("claim") && is_whole("commit")).then_some(trace)
    })
    .await;
    assert_eq!(BTreeSet::from_iter(trace.iter().map(|span| &span.span_id)).len(), trace.len());
    assert!(trace.iter().all(|span| span.start_time_unix_nano <= span.end_time_unix_nano));

    let mut spans = Vec::new();
    for node in 0..3 {
        spans.extend(cluster.admin(node).spans(&[payment.id()]).await.unwrap());
    }
    let breakdown = explain(&spans, latency_us).unwrap();
    assert_eq!(breakdown.values().sum::<u64>(), latency_us, "{breakdown:?}");
    assert!(breakdown[&Stage::CommitSync] > 0 && breakdown.contains_key(&Stage::Signatures), "{breakdown:?}");
}
