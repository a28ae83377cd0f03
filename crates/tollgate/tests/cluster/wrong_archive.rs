//! One node has lost the archive, or has a copy in its place, while the others still have it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollgate_local::Spec;
use tollgate_payment::Expiry;

use crate::support::*;

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

#[tokio::test]
async fn a_node_whose_mount_has_become_an_old_copy_raises_an_alarm_and_loses_no_payment() {
    restart_on_an_old_copy(false).await;
}

/// The copy shares the true archive's probes, so the node notices nothing and leads. Only its witnesses save the records.
#[tokio::test]
async fn a_node_whose_mount_is_a_copy_that_it_cannot_detect_loses_no_payment() {
    restart_on_an_old_copy(true).await;
}

async fn restart_on_an_old_copy(shares_probes: bool) {
    let settings = vec![("archive_interval_s".into(), "0.2".into())];
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let (shared, folder) = (cluster.local.archive_dir(), cluster.local.dir().to_owned());
    let (mount, old_copy) = (folder.join("mount"), folder.join("old-copy"));
    let wait_until_archived = async |cluster: &TestCluster| {
        for node in 0..3 {
            let is_empty =
                async || (cluster.admin(node).stats().await.ok()?.spool_records == 0).then_some(());
            _ = timeout(Duration::from_secs(20), eventually("empty spools", is_empty)).await;
        }
    };
    cluster.local.stop().await;
    copy(&shared, &old_copy);
    if shares_probes {
        fs::remove_dir_all(old_copy.join("probes")).unwrap();
        symlink(shared.join("probes"), old_copy.join("probes")).unwrap();
    }
    symlink(&shared, &mount).unwrap();
    cluster.local.node_mut(1).set("archive", mount.display());
    cluster.local.start().await.unwrap();
    let mut coins = cluster.coins(100).await;
    sleep(Duration::from_secs(3)).await;
    wait_until_archived(&cluster).await;

    // node-2 reboots, and the same path now leads to a copy which lacks every segment.
    cluster.local.node_mut(1).kill();
    fs::remove_file(&mount).unwrap();
    symlink(&old_copy, &mount).unwrap();
    cluster.local.start().await.unwrap();
    let leads = async || {
        let me = cluster.admin(0).status().await.ok()?;
        let id = me.nodes.iter().find(|node| node.name == "node-2")?.id;
        me.shards.iter().any(|shard| shard.leader == Some(id)).then_some(())
    };
    let is_noticed = async || {
        let alarms = cluster.admin(0).status().await.ok()?.alarms;
        alarms
            .iter()
            .any(|it| it.message.starts_with("node-2") && it.message.contains("does not share"))
            .then_some(())
    };
    match shares_probes {
        true => eventually("node-2 to lead a shard", leads).await,
        false => eventually("node-2's alarm", is_noticed).await,
    }
    sleep(Duration::from_secs(3)).await;
    coins.extend(cluster.coins(100).await);
    wait_until_archived(&cluster).await;
    sleep(Duration::from_secs(15)).await;

    let mut spooled = 0;
    for node in 0..3 {
        spooled += cluster.admin(node).stats().await.unwrap().spool_records;
    }
    let client = cluster.via(0).with_deadline(Duration::from_secs(3));
    let found = join_all(coins.iter().map(|coin| client.payment(coin.coin.payment))).await;
    let lost = found.iter().filter(|it| it.is_err()).count();
    let alarms = cluster.admin(0).status().await.unwrap().alarms;
    println!(
        "{lost} of 200 acked payments cannot be read back; {spooled} records are in spools; alarms: {alarms:?}"
    );
    assert_eq!(lost, 0);
    assert!(shares_probes || spooled == 0, "the other nodes have not taken over the uploads");
}

#[tokio::test]
async fn one_node_without_the_archive_stops_neither_uploads_nor_horizons() {
    let settings = vec![("archive_interval_s".into(), "0.2".into())];
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let mount = cluster.local.dir().join("mount");
    cluster.local.stop().await;
    symlink(cluster.local.archive_dir(), &mount).unwrap();
    cluster.local.node_mut(1).set("archive", mount.display());
    cluster.local.start().await.unwrap();
    let mut settings = eventually("a status", async || cluster.admin(0).status().await.ok()).await.settings;
    settings.horizon_grace_s = 0;
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    sleep(Duration::from_secs(5)).await;

    // node-2 reboots without its mount. The other two replicas of every shard still have theirs.
    cluster.local.node_mut(1).kill();
    fs::remove_file(&mount).unwrap();
    cluster.local.start().await.unwrap();
    sleep(Duration::from_secs(20)).await;
    futures::future::join_all((0..100).map(|n| cluster.short_lived_mint(n, Duration::from_secs(3)))).await;
    sleep(Duration::from_secs(60)).await;
    let newest = cluster.shards().await.iter().map(|shard| shard.horizon).max().unwrap();
    let (lag_s, spooled) =
        (Expiry::after(Duration::ZERO).0 - newest, cluster.admin(0).stats().await.unwrap().spool_records);
    assert!(
        spooled == 0 && lag_s < 30,
        "{spooled} payments are not archived, and every horizon is {lag_s} s old"
    );
}

/// With one node down, the panel is divided. That must not clear the copy, whose newer files would then seem lost.
#[tokio::test]
async fn a_node_on_a_copy_keeps_its_alarm_when_another_node_goes_down() {
    let settings = vec![("archive_interval_s".into(), "0.2".into())];
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let [mount, old_copy] = ["mount", "old-copy"].map(|name| cluster.local.dir().join(name));
    cluster.local.stop().await;
    copy(&cluster.local.archive_dir(), &old_copy);
    symlink(cluster.local.archive_dir(), &mount).unwrap();
    cluster.local.node_mut(1).set("archive", mount.display());
    cluster.local.start().await.unwrap();
    cluster.coins(20).await;
    let is_archived = async || (cluster.admin(1).stats().await.ok()?.spool_records == 0).then_some(());
    eventually("empty spools", is_archived).await;
    let checked = cluster.local.node(1).data_dir().join("archive-checked");
    let is_known = async || fs::read_to_string(&checked).ok()?.contains("mount").then_some(());
    eventually("the check of the mount", is_known).await;

    fs::remove_file(&mount).unwrap();
    symlink(&old_copy, &mount).unwrap();
    cluster.local.node_mut(1).restart().unwrap();
    let log_path = cluster.local.node(1).log_path();
    let since_alarm =
        async || Some(fs::read_to_string(&log_path).ok()?.split_once("does not share")?.1.to_owned());
    eventually("node-2's alarm", since_alarm).await;
    cluster.local.node_mut(2).kill();
    sleep(Duration::from_secs(15)).await;
    let log = since_alarm().await.unwrap();
    assert_eq!(log.lines().find(|line| line.contains("cannot read back")), None);
    // Its answers may have been held until it had handed its shards over, and that alarm does end.
    assert_eq!(log.lines().find(|line| line.contains("an alarm is over kind=ArchiveUnusable")), None);
    // The cluster's status has one alarm of each kind, and node-1 may raise this kind too.
    let has_alarm = async || {
        let alarms = cluster.admin(1).own_alarms().await.ok()?;
        alarms.iter().any(|it| it.message.starts_with("node-2 cannot use the archive")).then_some(())
    };
    eventually("node-2's alarm to stand", has_alarm).await;
}
