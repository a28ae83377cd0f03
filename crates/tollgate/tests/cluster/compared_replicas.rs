//! A node comes back on a disk that is so old that only its payments can show whose history it has.

use std::fs;

use tollgate_admin::AlarmKind;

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
