//! How soon a follower stores new payments while it still has much to read back.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use tollgate_archive::{Store, Tails};
use tollgate_local::Spec;
use tollgate_payment::Draft;

use crate::support::{TestCluster, eventually, to};

/// A follower starts with 20 MB to read back, from nodes whose `feed_rate` is scaled down with the ledger.
async fn median_delay() -> Duration {
    let spec = Spec { settings: vec![("feed_rate".into(), "256KiB".into())], ..Spec::new(3) };
    let cluster = TestCluster::start_with_shards(12, spec).await;
    let mint = |outputs| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); outputs]));
    for _ in 0..25 {
        cluster.accept_all(&[500; 40].map(mint)).await;
    }
    let folder = cluster.local.dir().join("standby");
    fs::create_dir(&folder).unwrap();
    let mut follow = tokio::process::Command::from(cluster.local.command());
    follow.env("TOLLGATE_ENDPOINTS", cluster.endpoints[0].url()).args(["follow", "--to"]).arg(&folder);
    let _follower = follow.kill_on_drop(true).spawn().unwrap();
    let tails = Tails::of(Store::directory(&folder).unwrap(), cluster.ledger.id, 0);
    let names = async || BTreeSet::from_iter(tails.list().await.unwrap().into_iter().map(|(name, _)| name));
    eventually("the follower's first write", async || names().await.pop_first()).await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let mut delays = Vec::new();
    for _ in 0..5 {
        let (before, payment) = (names().await, mint(1));
        cluster.via(0).submit(&payment).await.unwrap();
        let acked = Instant::now();
        let is_stored = async || {
            for name in names().await.difference(&before) {
                let mut payments = tails.read(name).await.unwrap().into_iter().flat_map(|it| it.payments);
                if payments.any(|it| it.id == payment.id()) {
                    return Some(());
                }
            }
            None
        };
        eventually("the follower to store a payment", is_stored).await;
        delays.push(acked.elapsed());
    }
    delays.sort();
    delays[2]
}

#[tokio::test]
async fn new_payments_do_not_wait_for_a_followers_read_back() {
    // Whether a read at the present meets a queue depends on timing.
    for _ in 0..4 {
        let median = median_delay().await;
        assert!(median <= Duration::from_secs(1), "new payments waited {median:.2?} for the follower");
    }
}
