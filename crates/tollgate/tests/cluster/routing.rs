//! A client that routes to homes, on a real cluster.

use tollgate_client::{Client, Routing};
use tollgate_local::Spec;
use tollgate_payment::Draft;
use tollgate_trace::SpanKind;

use crate::support::{PATIENCE, TestCluster, eventually, to};

#[tokio::test]
async fn payments_are_validated_at_their_homes_and_outlive_a_leader() {
    let settings = vec![("trace_one_in".into(), "1".into())];
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let client = Client::routed(cluster.endpoints.clone(), Routing::Home).unwrap().with_deadline(PATIENCE);
    let mint_many = async |cluster: &TestCluster| {
        let mut ids = Vec::new();
        for _ in 0..30 {
            let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 10)]));
            client.submit(&mint).await.unwrap();
            ids.push(mint.id());
        }
        ids
    };

    eventually("every payment to be served by the node that took it", async || {
        let (ids, mut at_home) = (mint_many(&cluster).await, 0);
        for node in 0..3 {
            let spans = cluster.admin(node).spans(&ids).await.unwrap();
            let has = |id, kind| spans.iter().any(|span| (span.payment, span.kind) == (id, kind));
            at_home += ids
                .iter()
                .filter(|&&id| has(id, SpanKind::Signatures) && has(id, SpanKind::LeaderSync))
                .count();
        }
        (at_home == ids.len()).then_some(())
    })
    .await;

    cluster.local.node_mut(0).kill();
    mint_many(&cluster).await;
}
