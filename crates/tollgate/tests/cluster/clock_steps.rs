//! A node's wall clock steps ahead.

use std::time::{Duration, Instant};

use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, PaymentStatus};

use crate::feed::clock_an_hour_ahead;
use crate::plain_stream::PlainStream;
use crate::scattered_expiries::shift_clock;
use crate::support::{TestCluster, eventually};

#[tokio::test]
async fn a_node_tells_the_status_of_an_acked_payment_while_its_clock_steps_ahead() {
    let mut cluster = TestCluster::start_with_shards(12, Spec { secure: true, ..Spec::new(3) }).await;
    let node = cluster.local.node_mut(0);
    node.kill();
    let shifted = clock_an_hour_ahead(node.dir());
    node.env.extend(shifted.map(|(name, path)| (name.into(), path.display().to_string())));
    shift_clock(&cluster, 0, 0);
    cluster.local.start().await.unwrap();
    cluster.wait_for_new_rosters().await;
    let acked = cluster.coins(1).await[0].coin.payment;
    let stream = PlainStream::open(&cluster.endpoints[0]).await;
    let is_told = async || {
        let answers = stream.ask(vec![ClientRequest::Status(acked)]).await;
        answers[0].0 == ClientResponse::Status(PaymentStatus::Accepted)
    };
    eventually("the status", async || is_told().await.then_some(())).await;

    for minutes in 1..=20 {
        tokio::time::sleep(Duration::from_millis(1100)).await;
        shift_clock(&cluster, 0, 60 * minutes);
        let stepped = Instant::now();
        while stepped.elapsed() < Duration::from_millis(300) {
            assert!(is_told().await, "the status of an acked payment was refused");
        }
    }
}
