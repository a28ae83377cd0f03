//! Payments below the horizon, and what holds the horizon back.

use std::iter::repeat_with;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_client::{Client, Timeouts};
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Expiry, PaymentId, PaymentStatus};

use crate::archive::spec;
use crate::support::*;

/// A node reads 2,000 a second, so the last of these waits for longer than the usual deadline of a request.
#[tokio::test]
async fn a_burst_of_old_statuses_is_delayed_and_none_is_refused() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    let mints = cluster.short_lived_mints(10).await;
    let timeouts = Timeouts { deadline: PATIENCE, patience: PATIENCE };
    // One client alone would keep its backlog to itself.
    let clients = [(); 8].map(|()| Client::in_order([cluster.endpoints[0].clone()], timeouts).unwrap());
    // Requests for one ID would share a read.
    let invented = || (PaymentId(rand::random()).with_expiry(mints[0].id().expiry()), PaymentStatus::Expired);
    let accepted = mints.iter().map(|mint| (mint.id(), PaymentStatus::Accepted));
    let turns = repeat_with(invented).take(7990).chain(accepted).zip(clients.iter().cycle());
    let asked = turns.map(|((id, status), client)| async move {
        (client.ask_once(ClientRequest::Status(id)).await.unwrap(), ClientResponse::Status(status))
    });
    let answers = join_all(asked).await;
    let refused = answers.iter().filter(|(answer, expected)| answer != expected);
    assert_eq!(refused.clone().next(), None, "{} were refused", refused.count());
}

#[tokio::test]
async fn a_stalled_shard_holds_back_no_other_shards_horizon() {
    let mut cluster = TestCluster::start_as(Spec { replicas: 1, ..spec(&[]) }).await;
    cluster.short_lived_mints(1).await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let keeper = status.directory.voters[0].0 as usize - 1;
    cluster.local.node_mut((keeper + 1) % 3).kill();
    let killed_at = Expiry::after(Duration::from_secs(1)).0;
    let has_passed = async || {
        let shards = cluster.admin(keeper).status().await.ok()?.shards;
        shards.iter().any(|shard| shard.horizon > killed_at).then_some(())
    };
    let moved = timeout(Duration::from_secs(15), eventually("a horizon", has_passed)).await;
    assert!(moved.is_ok(), "no horizon has moved");
}

#[tokio::test]
async fn a_node_that_is_cut_from_a_leader_reads_its_payments_back() {
    let cluster = TestCluster::start_as(Spec { validators: 1, proxied: true, ..spec(&[]) }).await;
    let coins = cluster.coins(30).await;
    cluster.cut_off(3, &[0]);
    for found in join_all(coins.iter().map(|it| cluster.via(3).payment(it.coin.payment))).await {
        found.unwrap();
    }
}
