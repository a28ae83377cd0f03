//! No payment waits for the archive, whatever else has failed.

use crate::support::*;

#[tokio::test]
async fn a_shard_that_lacks_a_voter_goes_on_while_every_store_is_down() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(12).await;
    cluster.swap_stores_with_empty_ones();
    cluster.local.node_mut(2).kill();
    cluster.clients.truncate(2);
    cluster.assert_spendable(&coins).await;

    cluster.swap_stores_with_empty_ones();
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins).await;
    cluster.audit().await;
}
