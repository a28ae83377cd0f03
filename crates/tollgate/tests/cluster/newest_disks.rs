//! A whole cluster is started from a backup by mistake, and refuses. The runbook's remedy is to start it on its newest disks.

use std::time::Duration;

use tollgate_admin::AlarmKind;
use tollgate_client::PaymentState;
use tollgate_known_bug::known_bug_async;
use tollgate_local::{LocalNode, Spec};
use tollgate_payment::Draft;

use crate::archive::copy;
use crate::backups::{COPIES_OF_MARKS, backup_of};
use crate::old_disks::ALL;
use crate::support::{TestCluster, eventually, to, with_home};

#[tokio::test]
async fn the_newest_disks_serve_after_a_start_from_a_backup() {
    let mut cluster = TestCluster::start_with_shards(12, Spec::new(3)).await;
    cluster.wait_for_new_rosters().await;
    let (shards, coins) = (cluster.shards().await, cluster.coins(1).await);
    cluster.wait_until_archived().await;
    cluster.wait_until_marks_are_copied().await;
    cluster.local.processes().for_each(LocalNode::pause);
    tokio::time::sleep(Duration::from_millis(100)).await;
    cluster.local.processes().for_each(|it| copy(&it.data_dir(), &backup_of(it)));
    for store in cluster.local.archive_dirs() {
        copy(&store.join(COPIES_OF_MARKS), &store.with_extension("old-marks"));
    }
    cluster.local.processes().for_each(LocalNode::resume);
    let acked = cluster.spend(&coins);
    cluster.via(0).submit(&acked).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.wait_until_archived().await;
    cluster.local.cut_power();

    // As if the witnesses had not reached the stores since the backup.
    cluster.put_back_old_marks();
    cluster.swap_disks(&ALL, &ALL);
    cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, "").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.local.cut_power();
    cluster.swap_disks(&ALL, &ALL);

    let mint = Draft::mint(0, vec![to(&cluster.alice, 1)]);
    let mints = Vec::from_iter(shards.iter().map(|shard| cluster.sign(&with_home(shard, mint.clone()))));
    let client = cluster.via(0).with_deadline(Duration::from_secs(5));
    let serves = async || {
        (client.status(acked.id()).await.ok()? == PaymentState::Accepted).then_some(())?;
        futures::future::try_join_all(mints.iter().map(|mint| client.submit(mint))).await.ok().map(drop)
    };
    let every_shard_serves = eventually("every shard to serve", serves);
    known_bug_async("newest-disks-after-a-backup", "every shard to serve", every_shard_serves).await;
}
