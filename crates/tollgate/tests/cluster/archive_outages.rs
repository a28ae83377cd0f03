//! No payment waits for the archive, whatever else has failed.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use tollgate_admin::AlarmKind;
use tollgate_archive::names;
use tollgate_local::{LocalCluster, Spec};

use crate::archive::{copy, spec};
use crate::backups::two_hosts;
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

#[tokio::test]
async fn nodes_that_restart_together_go_on_while_every_store_is_down() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(24).await;
    cluster.assert_spendable(&coins[..12]).await;
    cluster.local.kill_all();
    cluster.swap_stores_with_empty_ones();
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins[..12]).await;
    cluster.assert_spendable(&coins[12..]).await;
}

/// The power is cut just after the first payments, before a node has saved a view or which stores it uses.
#[tokio::test]
async fn a_node_that_has_run_is_not_taken_for_a_founder_in_an_outage() {
    let spec =
        Spec { binary: env!("CARGO_BIN_EXE_tollgate").into(), cores_per_node: Some(2), ..Spec::new(3) };
    let local = LocalCluster::temporary(spec).unwrap();
    let data_dir = local.node(2).data_dir();
    let first_view = std::fs::read(data_dir.join("view")).unwrap();
    let mut cluster = TestCluster::start_formed(local).await;
    let coins = cluster.coins(12).await;
    eventually("the note of its stores", async || data_dir.join("archive-checked").exists().then_some(()))
        .await;
    cluster.local.kill_all();
    std::fs::write(data_dir.join("view"), first_view).unwrap();
    std::fs::remove_file(data_dir.join("archive-checked")).unwrap();

    cluster.swap_stores_with_empty_ones();
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

/// A witness that restarts then cannot read its copies, so the restart of a second one would stop payments.
#[tokio::test]
async fn zones_are_restarted_in_an_outage_only_as_long_as_payments_go_on() {
    let mut cluster = TestCluster::start().await;
    let admin = cluster.admin(0);
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
    cluster.swap_stores_with_empty_ones();
    cluster.alarm(AlarmKind::ArchiveUnusable).await;
    for zone in [1, 2] {
        if admin.check_restartable().await.is_ok() {
            cluster.local.witness_mut(zone).restart().unwrap();
            cluster.local.node_mut(zone).restart().unwrap();
        }
        cluster.coins(12).await;
    }
    cluster.swap_stores_with_empty_ones();
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
}

/// The node leads a shard by itself, and needs the other node to confirm the stores.
#[tokio::test]
async fn a_node_that_starts_before_its_peer_pays_and_archives() {
    let (mut cluster, [(early, shard), (late, _)]) = two_hosts().await;
    let coin = cluster.coin_on(&shard, &cluster.alice).await;
    cluster.local.kill_all();
    cluster.local.node_mut(early).start().unwrap();
    cluster.via(early).submit(&cluster.spend_at(&shard, coin)).await.unwrap();
    cluster.local.node_mut(late).start().unwrap();
    cluster.assert_spent(&[coin]).await;
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&cluster.local.archive_dir()).await, Some(2));
}

/// The peer has other stores, but says so only for a moment. Its silence then holds each check of the stores up for 5 s.
#[tokio::test]
async fn a_peer_that_objects_to_the_stores_for_a_moment_and_falls_silent_holds_up_no_payment() {
    let (mut cluster, [(node, shard), (peer, _)]) = two_hosts().await;
    cluster.local.kill_all();
    let copies = cluster.copy_stores();
    cluster.local.node_mut(peer).set("archive", copies[0].display());
    cluster.local.node_mut(peer).set("archive_mirrors", format!("[{:?}]", copies[1]));
    cluster.local.start().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.local.node_mut(peer).pause();
    cluster.clients = vec![cluster.via(node).with_deadline(Duration::from_secs(4))];
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(7) {
        cluster.coin_on(&shard, &cluster.alice).await;
    }
}

/// A machine that is reverted with its memory finds its probes changed like this.
#[tokio::test]
async fn nodes_that_must_confirm_their_stores_again_and_again_pay_and_archive() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    let (began, mut paid) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(4) {
        for store in cluster.local.archive_dirs() {
            for probe in fs::read_dir(store.join(names::probe(""))).unwrap() {
                _ = File::open(probe.unwrap().path()).and_then(|it| it.set_modified(SystemTime::now()));
            }
        }
        paid += cluster.coins(1).await.len() as u64;
    }
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&cluster.local.archive_dir()).await, Some(paid));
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

/// No node can confirm its stores, and every voter is up.
#[tokio::test]
async fn payments_go_on_within_ten_seconds_when_each_node_gets_its_own_copy_of_the_stores() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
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

/// A peer reads the store twice to see a probe, and used to have 5 s for that.
#[tokio::test]
async fn stores_that_take_three_seconds_a_call_are_confirmed() {
    let mut cluster = TestCluster::start_as(crate::archive::spec(&[])).await;
    cluster.coins(6).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.kill_all();
    for node in cluster.local.nodes_mut() {
        std::fs::remove_file(node.data_dir().join("archive-checked")).unwrap();
        node.set("archive_delay_ms", 3_000);
        node.start().unwrap();
    }
    cluster.wait_until_stores_are_known().await;
}
