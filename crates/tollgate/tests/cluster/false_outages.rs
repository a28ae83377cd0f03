//! A node that may not use a store yet must not take the archive to be out, since it would then answer without marks.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use tollgate_archive::names;

use crate::archive::{copy, spec};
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

/// The peer has other stores, but says so only for a moment. Its silence then holds each check up for 5 s.
#[tokio::test]
async fn a_peer_that_objects_for_a_moment_and_falls_silent_does_not_put_the_archive_out() {
    let (mut cluster, [(node, shard), (peer, peers_shard)]) = two_hosts().await;
    cluster.local.stop().await;
    let copies = ["first", "second"].map(|name| cluster.local.dir().join(format!("{name}-copy")));
    cluster.local.archive_dirs().iter().zip(&copies).for_each(|(store, to)| copy(store, to));
    cluster.local.node_mut(peer).set("archive", copies[0].display());
    cluster.local.node_mut(peer).set("archive_mirrors", format!("[{:?}]", copies[1]));
    for (number, shard) in [(peer, peers_shard), (node, shard)] {
        let leading = format!("leading group={} ", shard.group);
        let terms = |it: &TestCluster| it.local.node(number).log_tail(10_000).matches(&leading).count();
        let before = terms(&cluster);
        cluster.local.node_mut(number).start().unwrap();
        eventually("the node to lead", async || (terms(&cluster) > before).then_some(())).await;
        if number == peer {
            cluster.local.node_mut(peer).pause();
        }
    }
    cluster.local.node_mut(peer).resume();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.local.node_mut(peer).pause();
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(!cluster.local.node(node).log_tail(10_000).contains(OUT), "a working archive counted as out");
}

/// A machine that is reverted with its memory finds its probes changed like this.
#[tokio::test]
async fn a_node_that_must_confirm_its_stores_again_does_not_take_the_archive_to_be_out() {
    let cluster = TestCluster::unwitnessed().await;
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

/// A node resolves the path of a store only once. So a test's mount point is a folder of links, which can be changed under it.
fn mount(store: &Path, mount_point: &Path) {
    fs::create_dir_all(mount_point).unwrap();
    let link = mount_point.with_extension("link");
    for entry in fs::read_dir(store).unwrap().map(Result::unwrap) {
        symlink(entry.path(), &link).unwrap();
        fs::rename(&link, mount_point.join(entry.file_name())).unwrap();
    }
}

/// No node can confirm its stores, and every voter is up. Claims last as long as the wait for a confirmation does.
#[tokio::test]
async fn payments_go_on_within_ten_seconds_when_each_node_gets_its_own_copy_of_the_stores() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    // A leader that is new in an outage may wait for its end.
    let mut settings = eventually("a status", async || cluster.admin(0).status().await.ok()).await.settings;
    settings.balancing = false;
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.stop().await;
    // No leader may have left a receipt yet. A folder that is made later has no link, so each node would have its own.
    for store in cluster.local.archive_dirs() {
        fs::create_dir_all(store.join(names::receipt(""))).unwrap();
    }
    let mut mounts = Vec::new();
    for node in 0..3 {
        let points = ["first", "second"].map(|name| cluster.local.dir().join(format!("{name}-of-{node}")));
        cluster.local.node_mut(node).set("archive", points[0].display());
        cluster.local.node_mut(node).set("archive_mirrors", format!("[{:?}]", points[1]));
        mounts.extend(cluster.local.archive_dirs().into_iter().zip(points));
    }
    mounts.iter().for_each(|(store, point)| mount(store, point));
    cluster.local.start().await.unwrap();
    let mut coins = Vec::new();
    for shard in cluster.shards().await {
        coins.push(cluster.coin_on(&shard, &cluster.alice).await);
    }
    cluster.wait_until_archived().await;

    mounts.iter().for_each(|(store, point)| copy(store, &point.with_extension("copy")));
    let began = Instant::now();
    mounts.iter().for_each(|(_, point)| mount(&point.with_extension("copy"), point));
    cluster.assert_spendable(&coins).await;
    let took = began.elapsed();
    assert!(took < Duration::from_secs(10), "the payments took {took:?}");
    cluster.own_alarm(0, "does not share its archive").await;
}
