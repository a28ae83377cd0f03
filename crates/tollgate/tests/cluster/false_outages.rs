//! A node that may not use a store yet must not take the archive to be out, since it would then answer without marks.

use std::fs::{self, File};
use std::time::{Duration, Instant, SystemTime};

use tollgate_archive::names;

use crate::restore_cases::two_hosts;
use crate::support::*;

/// A slow machine may find its rounds late, which has another wording.
const OUT: &str = "rounds in the archive fail";

impl TestCluster {
    fn has_logged(&self, text: &str) -> bool {
        self.local.nodes().iter().any(|node| node.log_tail(10_000).contains(text))
    }
}

/// The node leads a shard by itself, and needs the other node to confirm the stores.
#[tokio::test]
async fn a_node_that_starts_before_its_peer_does_not_take_the_archive_to_be_out() {
    let (mut cluster, [(early, shard), (late, _)]) = two_hosts().await;
    let coin = cluster.coin_on(&shard, &cluster.alice).await;
    cluster.local.stop().await;
    let leading = format!("leading group={} ", shard.group);
    let terms = |cluster: &TestCluster| cluster.local.node(early).log_tail(10_000).matches(&leading).count();
    let before = terms(&cluster);
    cluster.local.node_mut(early).start().unwrap();
    eventually("the node to lead", async || (terms(&cluster) > before).then_some(())).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.local.node_mut(late).start().unwrap();
    cluster.assert_spendable(&[coin]).await;
    assert!(!cluster.has_logged(OUT), "a working archive counted as out");
}

/// A machine that is reverted with its memory finds its probes changed like this.
#[tokio::test]
async fn a_node_that_must_confirm_its_stores_again_does_not_take_the_archive_to_be_out() {
    let cluster = TestCluster::start().await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(4) {
        for store in cluster.local.archive_dirs() {
            for probe in fs::read_dir(store.join(names::probe(""))).unwrap() {
                _ = File::open(probe.unwrap().path()).and_then(|it| it.set_modified(SystemTime::now()));
            }
        }
        cluster.coins(1).await;
    }
    assert!(!cluster.has_logged(OUT), "a working archive counted as out");
}
