//! A node comes back on a disk that is so old that only its payments can show whose history it has.

use std::fs;

use tollgate_admin::{AlarmKind, NodeState};
use tollgate_local::Spec;

use crate::archive::{copy, spec};
use crate::backups::backup_of;
use crate::support::{TestCluster, eventually};

/// More entries than a lineage has hashes of, and than lie between two checkpoints.
const PAYMENTS: usize = 6000;

#[tokio::test]
async fn an_old_disk_is_compared_with_a_spool_in_an_outage_and_later_with_the_archive() {
    let settings = [("spool_memory", "1KiB"), ("checkpoint_after", "64KiB")];
    let mut cluster = TestCluster::start_with_shards(1, spec(&settings)).await;
    let (shard, stores) = (cluster.shards().await.remove(0), cluster.local.archive_dirs());
    cluster.wait_until_archived().await;
    stores.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
    let mut coins = cluster.coins(10).await;
    for _ in 0..50 {
        coins.push(cluster.coin_on(&shard, &cluster.alice).await);
    }
    let node = cluster.local.node_mut(2);
    node.kill();
    copy(&node.data_dir(), &backup_of(node));
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    for _ in 0..PAYMENTS {
        cluster.coin_on(&shard, &cluster.alice).await;
    }

    for returns in 1..=2 {
        let node = cluster.local.node_mut(2);
        node.kill();
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(&backup_of(node), &node.data_dir());
        if returns == 2 {
            stores.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
        }
        node.start().unwrap();
        if returns == 2 {
            cluster.wait_for_alarm(AlarmKind::UnderReplicated, "compare its payments with the archive").await;
            stores.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
        }
        let has_caught_up = async || {
            let log = fs::read_to_string(cluster.local.node(2).log_path()).unwrap();
            let after = log.split("comparing this replica's payments").nth(returns)?;
            after
                .split_once("has all of this replica's payments")?
                .1
                .contains("installed a snapshot")
                .then_some(())
        };
        eventually("a comparison and a snapshot", has_caught_up).await;
        if returns == 1 {
            stores.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
            cluster.wait_until_archived().await;
        }
    }
    cluster.assert_spendable(&coins).await;
    cluster.audit().await;
}

/// Nodes 0 and 3 share a zone.
#[tokio::test]
async fn a_node_is_not_drained_while_it_keeps_a_replica_in_doubt() {
    let settings = spec(&[("spool_memory", "1KiB"), ("checkpoint_after", "64KiB")]).settings;
    let mut cluster = TestCluster::start_with_shards(1, Spec { settings, ..Spec::new(4) }).await;
    let (shard, stores, admin) =
        (cluster.shards().await.remove(0), cluster.local.archive_dirs(), cluster.admin(1));
    let [spare, name] = [0, 3].map(|it| cluster.local.node(it).name.clone());
    let drained = async |name: &str| {
        admin
            .status()
            .await
            .ok()?
            .nodes
            .into_iter()
            .find(|it| it.name == name && it.state == NodeState::Drained)
    };
    eventually("the drain to begin", async || admin.drain(&spare).await.ok()).await;
    eventually("the spare to be drained", async || drained(&spare).await).await;
    let take_away = || stores.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
    let bring_back = || stores.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
    cluster.wait_until_archived().await;
    take_away();
    for _ in 0..50 {
        cluster.coin_on(&shard, &cluster.alice).await;
    }
    let node = cluster.local.node_mut(3);
    node.kill();
    copy(&node.data_dir(), &backup_of(node));
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    for _ in 0..PAYMENTS {
        cluster.coin_on(&shard, &cluster.alice).await;
    }
    bring_back();
    cluster.wait_until_archived().await;
    let node = cluster.local.node_mut(3);
    node.kill();
    fs::remove_dir_all(node.data_dir()).unwrap();
    copy(&backup_of(node), &node.data_dir());
    take_away();
    node.start().unwrap();
    cluster.wait_for_alarm(AlarmKind::UnderReplicated, "compare its payments with the archive").await;

    eventually("the spare's return", async || admin.undrain(&spare).await.ok()).await;
    eventually("the drain to begin", async || admin.drain(&name).await.ok()).await;
    let has_left = async || {
        let status = admin.status().await.ok()?;
        let node = status.nodes.into_iter().find(|it| it.name == name)?;
        let is_voter = status.shards.iter().chain([&status.directory]).any(|it| it.voters.contains(&node.id));
        (!is_voter && status.moves.is_empty() && node.replicas <= 1).then_some(node)
    };
    assert_eq!(eventually("its replicas to be moved", has_left).await.state, NodeState::Draining);
    bring_back();
    eventually("the drain to end", async || drained(&name).await).await;
    let log = fs::read_to_string(cluster.local.node(3).log_path()).unwrap();
    assert!(log.contains("has all of this replica's payments"));
}
