//! What a node's routine requests to two buckets cost.

use std::time::{Duration, Instant};

use tempfile::TempDir;
use tollgate_local::Spec;

use crate::archive::in_buckets;
use crate::programs::start_s3;
use crate::support::*;

/// S3 Standard's list prices, in dollars a request.
const PRICES: [(&str, f64); 3] = [("write", 5e-6), ("list", 5e-6), ("read", 4e-7)];
const MONTH: Duration = Duration::from_secs(30 * 86_400);
/// Just under the time between a shard's seals, so that none is counted twice.
const WINDOW: Duration = Duration::from_secs(60);
const NODES: usize = 3;

async fn requests(cluster: &TestCluster) -> [f64; 3] {
    let mut counts = [0.0; 3];
    for node in 0..NODES {
        let page = cluster.admin(node).metrics().await.unwrap();
        for (count, (kind, _)) in counts.iter_mut().zip(PRICES) {
            let series = format!("tollgate_archive_requests_total{{kind=\"{kind}\"}} ");
            *count += page.lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok()).unwrap();
        }
    }
    counts
}

/// A shard uploads every 10 s, whether it takes one payment in that time or 20,000. So four shards for each node make as many
/// requests under this trickle as at 8,000 payments a second.
#[tokio::test]
async fn a_loaded_node_costs_at_most_25_dollars_a_month_in_requests() {
    let folder = TempDir::new().unwrap();
    let (_server, endpoint) = start_s3(folder.path());
    let cluster = TestCluster::start_with_shards(4 * NODES, in_buckets(&endpoint, Spec::new(NODES))).await;
    let shards = cluster.shards().await;
    let pay_every_shard = async || {
        for shard in &shards {
            cluster.coin_on(shard, &cluster.alice).await;
        }
    };
    // The first seal covers all time so far, in a hundred files, and a stream's first segment has its origin too.
    pay_every_shard().await;
    cluster.wait_until_archived().await;
    let has_horizons = async || cluster.shards().await.iter().all(|shard| shard.horizon > 0).then_some(());
    eventually("every shard to seal", has_horizons).await;

    let (began, before) = (Instant::now(), requests(&cluster).await);
    while began.elapsed() < WINDOW {
        pay_every_shard().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let (after, windows) = (requests(&cluster).await, MONTH.div_duration_f64(began.elapsed()));
    let dollars =
        [0, 1, 2].map(|kind| (after[kind] - before[kind]) * PRICES[kind].1 * windows / NODES as f64);
    println!("a node's writes, listings and reads cost {dollars:.2?} dollars a month");
    assert!(dollars[0] > 9.0, "the segments alone cost more than {dollars:?}");
    assert!(dollars.iter().sum::<f64>() <= 25.0, "{dollars:?}");
}
