//! Readers of the feed that take no data must delay nobody else.

use std::time::Duration;

use tollgate_client::feed::FeedCursor;
use tollgate_local::Spec;
use tollgate_payment::{Draft, MAX_OUTPUTS, PaymentId};
use tollgate_proto::v1::{FeedBatch, FeedRequest, feed_client::FeedClient};
use tonic::Streaming;
use tonic::transport::Channel;

use crate::feed::{assert_exactly, mint_to, read_to_now};
use crate::support::{PATIENCE, TestCluster, eventually, to};

/// One node, whose archive has some wide payments of each of its shards.
async fn with_history(feed_rate: &str) -> (TestCluster, Vec<PaymentId>) {
    let settings = [("archive_interval_s", "1"), ("feed_rate", feed_rate)];
    let settings = settings.map(|(key, value)| (key.into(), value.into())).into();
    let cluster = TestCluster::start_with_shards(16, Spec { settings, ..Spec::new(1) }).await;
    let wide = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); MAX_OUTPUTS]));
    let mints = Vec::from_iter((0..80).map(wide));
    for some in mints.chunks(10) {
        cluster.accept_all(some).await;
    }
    wait_for_the_archive(&cluster).await;
    (cluster, mints.iter().map(|it| it.id()).collect())
}

async fn wait_for_the_archive(cluster: &TestCluster) {
    let is_trimmed = async || (cluster.admin(0).stats().await.ok()?.spool_records == 0).then_some(());
    eventually("the spools to be archived", is_trimmed).await;
}

/// A call from the ledger's beginning, whose window is full with its first payment.
async fn stalled_call(cluster: &TestCluster) -> Streaming<FeedBatch> {
    let node = Channel::from_shared(cluster.local.node(0).endpoint()).unwrap();
    let mut client = FeedClient::new(node.initial_stream_window_size(4096).connect().await.unwrap());
    let request = FeedRequest { max_version: 2, ..FeedRequest::default() };
    client.read(request).await.unwrap().into_inner()
}

#[tokio::test]
async fn the_archive_goes_on() {
    let (cluster, _) = with_history("1TiB").await;
    let mut stalled = Vec::new();
    for _ in 0..30 {
        stalled.push(stalled_call(&cluster).await);
        mint_to(&cluster, &cluster.alice, 1).await;
    }
    mint_to(&cluster, &cluster.alice, 50).await;
    wait_for_the_archive(&cluster).await;
}

#[tokio::test]
async fn another_reader_of_their_client_goes_on() {
    let (cluster, minted) = with_history("4MiB").await;
    let _stalled = futures::future::join_all((0..6).map(|_| stalled_call(&cluster))).await;
    assert_exactly(&read_to_now(&mut cluster.reader(FeedCursor::default())).await.unwrap(), minted);
}

#[tokio::test]
async fn one_that_goes_on_gets_each_payment_once() {
    let (cluster, minted) = with_history("1TiB").await;
    let mut call = stalled_call(&cluster).await;
    // Long enough for the node to drop the batches that it had read ahead.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let mut read = Vec::new();
    while read.len() < minted.len() {
        let batch = tokio::time::timeout(PATIENCE, call.message()).await.unwrap().unwrap().unwrap();
        read.extend(batch.payments.iter().map(|it| (PaymentId(it.id[..].try_into().unwrap()), it.timestamp)));
    }
    assert_exactly(&read, minted);
}
