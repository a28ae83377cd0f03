//! The archive loses the witnesses' copies of their marks, or a store is replaced.

use std::fs;

use tollgate_admin::AlarmKind;
use tollgate_archive::names;

use crate::archive::{copy, spec};
use crate::backups::{COPIES_OF_MARKS, backup_of};
use crate::old_disks::{ALL, spend_after_a_backup};
use crate::support::*;

/// Nothing shows that the disks are old, and nothing shows that they are not. The coin's shard has archived nothing since the backup.
async fn go_back_without_the_marks(are_witnesses_empty: bool) {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    cluster.swap_streams_with_files();
    let [first, rival] = [(); 2].map(|()| cluster.spend_at(&shards[1], coin));
    cluster.via(0).submit(&first).await.unwrap();
    cluster.local.cut_power();
    cluster.swap_streams_with_files();
    cluster.lose_copies_of_marks();
    for backup in cluster.local.witnesses().iter().map(backup_of).filter(|_| are_witnesses_empty) {
        fs::remove_dir_all(&backup).and_then(|()| fs::create_dir(backup)).unwrap();
    }

    // The first start must leave nothing that makes the second believe the disks.
    for swapped in [&ALL[..], &[]] {
        cluster.local.cut_power();
        cluster.swap_disks(swapped, swapped);
        cluster.wait_for_alarm(AlarmKind::AwaitingWitnesses, "waits for the witnesses").await;
        cluster.assert_refuses(0, first.id(), &rival).await;
    }
}

#[tokio::test]
async fn a_cluster_that_goes_back_whole_refuses_if_the_archive_has_lost_the_marks() {
    go_back_without_the_marks(false).await;
}

#[tokio::test]
async fn old_nodes_beside_empty_witnesses_refuse_if_the_archive_has_lost_the_marks() {
    go_back_without_the_marks(true).await;
}

#[tokio::test]
async fn old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks() {
    let (mut cluster, _, [first, rival]) = spend_after_a_backup(&[]).await;
    cluster.local.cut_power();
    cluster.put_back_old_marks();
    cluster.swap_disks(&ALL, &[2]);
    cluster.wait_until_a_loss_is_noticed().await;
    cluster.assert_refuses(0, first.id(), &rival).await;
}

/// Only the shards' own streams still show the payment.
#[tokio::test]
async fn a_cluster_that_goes_back_with_all_its_marks_refuses_if_its_stream_is_ahead() {
    let (mut cluster, _, [first, rival]) = spend_after_a_backup(&[]).await;
    cluster.local.cut_power();
    cluster.put_back_old_marks();
    cluster.swap_disks(&ALL, &ALL);
    cluster.assert_refuses(0, first.id(), &rival).await;
    cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, "of the stream of shard").await;
    cluster.assert_refuses(0, first.id(), &rival).await;
}

#[tokio::test]
async fn a_running_cluster_writes_its_lost_marks_again_although_a_node_and_a_witness_are_down() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let coins = cluster.coins(24).await;
    cluster.back_up().await;
    cluster.local.node_mut(2).kill();
    cluster.local.witness_mut(2).kill();
    cluster.clients.truncate(2);
    cluster.lose_copies_of_marks();
    cluster.assert_spendable(&coins[..12]).await;

    cluster.local.start().await.unwrap();
    cluster.wait_until_marks_are_copied().await;
    cluster.local.cut_power();
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins[..12]).await;
    cluster.assert_spendable(&coins[12..]).await;
}

/// No node can vet the new store while one of the panel is down. It is a copy, so its marks may be old.
#[tokio::test]
async fn a_new_node_does_not_believe_a_replaced_store_before_the_others_do() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.node_mut(2).kill();
    let [_, replaced] = cluster.local.archive_dirs();
    let (manifest, copied) = (replaced.join(names::MANIFEST), replaced.join("copied"));
    fs::copy(&manifest, &copied).unwrap();
    fs::rename(copied, manifest).unwrap();
    let identity = cluster.open_store(&replaced).await.identity().await.unwrap();

    let added = cluster.local.add_node().unwrap();
    cluster.local.node_mut(added).start().unwrap();
    let checked = cluster.local.node(added).data_dir().join("archive-checked");
    let known = eventually("the first check", async || fs::read_to_string(&checked).ok()).await;
    assert!(!known.contains(&identity), "the new node believes the store");

    cluster.local.node_mut(2).start().unwrap();
    let knows_it = async || fs::read_to_string(&checked).ok()?.contains(&identity).then_some(());
    eventually("the new store to be believed", knows_it).await;
}

/// The copy has the marks of some time ago.
#[tokio::test]
async fn no_process_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other() {
    let mut cluster = TestCluster::start().await;
    cluster.wait_until_stores_are_known().await;
    cluster.wait_until_marks_are_copied().await;
    let [kept, lost] = cluster.local.archive_dirs();
    let replacement = lost.with_extension("new");
    fs::rename(&lost, lost.with_extension("lost")).unwrap();
    copy(&kept.join(COPIES_OF_MARKS), &replacement.join(COPIES_OF_MARKS));
    for name in [names::epoch(0), names::MANIFEST.into()] {
        fs::copy(kept.join(&name), replacement.join(&name)).unwrap();
    }
    let coins = cluster.coins(30).await;

    _ = fs::remove_dir_all(&lost);
    fs::rename(replacement, lost).unwrap();
    cluster.wait_until_marks_are_copied().await;
    cluster.assert_spendable(&coins).await;
    assert!(cluster.local.processes().all(|it| it.is_running()));
}
