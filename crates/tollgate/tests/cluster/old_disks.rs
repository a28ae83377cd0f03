//! So many disks go back in time that only the witnesses, or only the archive, can show it.

use std::fs;

use tollgate_admin::AlarmKind;
use tollgate_client::feed::{FeedReader, OwnerFilter};
use tollgate_node::DataDir;
use tollgate_payment::{Input, SignedPayment};

use crate::archive::{copy, spec, tables};
use crate::backups::{COPIES_OF_MARKS, backup_of, swap_disk};
use crate::feed::{assert_exactly, read_to_now};
use crate::support::{PATIENCE, TestCluster, eventually, new_key};

pub const ALL: [usize; 3] = [0, 1, 2];

/// Returns a coin that is unspent in every backup, and two rival payments of it. The first has since been accepted and archived,
/// without the `absent` nodes. All nodes are stopped.
pub async fn spend_after_a_backup(absent: &[usize]) -> (TestCluster, Input, [SignedPayment; 2]) {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;

    absent.iter().for_each(|&node| cluster.local.node_mut(node).kill());
    let rivals = [(); 2].map(|()| cluster.spend_at(&shards[0], coin));
    cluster.via(0).submit(&rivals[0]).await.unwrap();
    // A group that had forgotten nothing would go on with the backups, and its disks from before them would then be old.
    for shard in &shards[1..] {
        cluster.coin_on(shard, &cluster.alice).await;
    }
    let mut settings = eventually("a status", async || cluster.admin(0).status().await.ok()).await.settings;
    settings.grace_s += 1;
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    for store in cluster.local.archive_dirs() {
        eventually("the uploads", async || (cluster.payments_in(&store).await? == 7).then_some(())).await;
    }
    cluster.local.kill_all();
    (cluster, coin, rivals)
}

async fn assert_refuses(cluster: &TestCluster, [first, second]: &[SignedPayment; 2]) {
    cluster.assert_refuses(0, first.id(), second).await;
}

async fn assert_that_the_audit_fails(cluster: &TestCluster) {
    let problems = cluster.admin(0).audit().await.unwrap().problems;
    assert_eq!(problems.iter().filter(|it| it.contains("has no leader")).count(), 6, "{problems:?}");
}

async fn assert_that_the_newest_disks_end_the_wait(mut cluster: TestCluster, nodes: &[usize], coin: Input) {
    cluster.swap_disks(nodes, &[]);
    cluster.assert_spent(&[coin]).await;
    cluster.audit().await;
}

#[tokio::test]
async fn a_majority_on_old_disks_refuses_until_the_newest_are_back() {
    let (mut cluster, coin, rivals) = spend_after_a_backup(&[2]).await;
    // The other witnesses' marks are enough.
    cluster.swap_disks(&[0, 1], &[0]);
    cluster.wait_until_a_loss_is_noticed().await;
    assert_refuses(&cluster, &rivals).await;
    assert_that_the_newest_disks_end_the_wait(cluster, &[0, 1], coin).await;
}

#[tokio::test]
async fn nodes_that_are_all_on_their_backups_refuse_and_fail_the_audit() {
    let (mut cluster, _, rivals) = spend_after_a_backup(&[]).await;
    cluster.swap_disks(&ALL, &[]);
    cluster.wait_until_a_loss_is_noticed().await;
    assert_refuses(&cluster, &rivals).await;
    assert_that_the_audit_fails(&cluster).await;
}

/// The second store has no mark from after the backup, and the first is unmounted when the disks go back.
#[tokio::test]
async fn old_disks_are_noticed_although_a_witness_is_as_old_and_the_only_store_with_the_mark_is_down() {
    let (mut cluster, _, rivals) = spend_after_a_backup(&[]).await;
    cluster.local.cut_power();
    let [first, second] = cluster.local.archive_dirs();
    fs::remove_dir_all(second.join(COPIES_OF_MARKS)).unwrap();
    copy(&second.with_extension("old-marks"), &second.join(COPIES_OF_MARKS));
    fs::rename(&first, first.with_extension("away")).unwrap();
    // Two witnesses have the mark, so one of those that are left does.
    cluster.swap_disks(&ALL, &[0]);
    cluster.wait_for_alarm(AlarmKind::ArchiveUnusable, "until every store has been read").await;
    assert_refuses(&cluster, &rivals).await;
    fs::rename(first.with_extension("away"), &first).unwrap();
    cluster.wait_until_a_loss_is_noticed().await;
    assert_refuses(&cluster, &rivals).await;
}

#[tokio::test]
async fn old_disks_on_every_node_and_witness_are_noticed_by_the_marks_in_one_store() {
    let (mut cluster, coin, rivals) = spend_after_a_backup(&[]).await;
    cluster.local.start().await.unwrap();
    cluster.wait_until_marks_are_copied().await;
    cluster.local.cut_power();
    fs::remove_dir_all(cluster.local.archive_dir().join(COPIES_OF_MARKS)).unwrap();
    cluster.swap_disks(&ALL, &ALL);
    cluster.wait_until_a_loss_is_noticed().await;
    assert_refuses(&cluster, &rivals).await;
    assert_that_the_newest_disks_end_the_wait(cluster, &ALL, coin).await;
}

/// The operator keeps the folders that `init` made, and nothing in them shows that the ledger has been founded.
#[tokio::test]
async fn founders_that_are_installed_again_do_not_found_the_ledger_twice() {
    let (mut cluster, coin, rivals) = spend_after_a_backup(&[]).await;
    for node in cluster.local.nodes() {
        let mut founder = DataDir(node.data_dir()).load().unwrap().unwrap();
        founder.view = founder.genesis.view();
        let unused = DataDir(backup_of(node));
        fs::remove_dir_all(&unused.0).unwrap();
        unused.stamp(&founder).unwrap();
    }
    cluster.swap_disks(&ALL, &[]);
    cluster.wait_until_a_loss_is_noticed().await;
    assert_refuses(&cluster, &rivals).await;
    assert_that_the_audit_fails(&cluster).await;
    assert_that_the_newest_disks_end_the_wait(cluster, &ALL, coin).await;
}

/// The holder has kept its memory, and knows that its payments were acked. None of them has reached the archive.
#[tokio::test]
async fn two_old_disks_wait_for_the_third_and_its_feed_then_gives_every_ack() {
    let mut cluster = TestCluster::start().await;
    let shard = cluster.shards().await.remove(0);
    cluster.swap_streams_with_files();
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.pause());
    cluster.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &backup_of(node)));
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.resume());
    let mut coins = Vec::new();
    for _ in 0..10 {
        coins.push(cluster.coin_on(&shard, &cluster.alice).await);
    }
    // No group commits without the third node from now on, so it lacks no marked entry.
    cluster.local.node_mut(0).kill();
    eventually("a status", async || cluster.admin(2).status().await.ok()).await;
    cluster.admin(2).audit_when_quiet(PATIENCE).await.unwrap();
    swap_disk(cluster.local.node_mut(1));
    cluster.local.node_mut(2).pause();
    swap_disk(cluster.local.node_mut(0));
    cluster.swap_streams_with_files();
    (0..2).for_each(|node| cluster.local.node_mut(node).start().unwrap());
    cluster.wait_until_a_loss_is_noticed().await;
    cluster.assert_refuses(0, coins[0].coin.payment, &cluster.spend_at(&shard, coins[0])).await;

    cluster.local.node_mut(2).resume();
    coins.push(cluster.coin_on(&shard, &cluster.alice).await);
    let only_there = [cluster.endpoints[2].clone()];
    let mut reader = FeedReader::new(only_there, Default::default(), OwnerFilter::default()).unwrap();
    assert_exactly(&read_to_now(&mut reader).await.unwrap(), coins.iter().map(|it| it.coin.payment));
}

/// Every node and witness is on an old disk that no mark exposes, and every replica has found the archive ahead of it.
async fn contradict_the_archive() -> (TestCluster, [SignedPayment; 2]) {
    let (mut cluster, _, rivals) = spend_after_a_backup(&[]).await;
    cluster.local.cut_power();
    cluster.put_back_old_marks();
    cluster.swap_disks(&ALL, &ALL);
    cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, "has stopped serving").await;
    // A replica is left out of the audit once it knows.
    let all_know = async || {
        let audit = cluster.admin(0).audit().await.ok()?;
        let is_led = !audit.problems.iter().any(|it| it.contains("has no leader"));
        (is_led && audit.replicas == 0).then_some(())
    };
    eventually("every replica to know", all_know).await;
    (cluster, rivals)
}

#[tokio::test]
async fn with_old_marks_a_shard_that_finds_the_archive_ahead_of_it_refuses() {
    let (cluster, rivals) = contradict_the_archive().await;
    assert_refuses(&cluster, &rivals).await;
}

#[tokio::test]
async fn the_feed_follows_the_archive_and_not_a_shard_that_contradicts_it() {
    let (cluster, [first, _]) = contradict_the_archive().await;
    let mut reader = cluster.reader(Default::default());
    let reading = async { while reader.next().await.unwrap().iter().all(|it| it.id != first.id()) {} };
    tokio::time::timeout(PATIENCE, reading).await.expect("the feed left out an archived payment");
}

/// The stopped node may have the only disk with the payments that the others have forgotten.
#[tokio::test]
async fn a_node_is_not_removed_on_the_word_of_partners_that_contradict_the_archive() {
    let (mut cluster, _) = contradict_the_archive().await;
    cluster.local.node_mut(2).kill();
    let is_led_without_it = async || {
        let is_down = !cluster.admin(0).status().await.ok()?.nodes[2].up;
        let problems = cluster.admin(0).audit().await.ok()?.problems;
        (is_down && !problems.iter().any(|it| it.contains("has no leader"))).then_some(())
    };
    eventually("the others to lead every shard", is_led_without_it).await;
    let refusal = cluster.admin(0).remove("node-3").await.expect_err("the node was removed");
    assert!(matches!(refusal, tollgate_admin::Error::Refused { .. }), "{refusal}");
    assert!(refusal.to_string().contains("00000000"), "it names no shard: {refusal}");
}

/// Everything but the streams goes back, so the same positions are given to other payments.
#[tokio::test]
async fn a_mismatch_raises_an_alarm_and_stops_the_trimming() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shard = cluster.shards().await.remove(0);
    cluster.back_up().await;
    cluster.coin_on(&shard, &new_key()).await;
    cluster.wait_until_archived().await;
    cluster.local.stop().await;
    let streams = cluster.local.archive_dir().join("epochs/000000/streams");
    let segments = || Vec::from_iter(tables(&streams).iter().map(|it| fs::read(it).unwrap()));
    let archived = segments();

    // The shard would refuse if it found its marks or its segment, or could not look for those.
    cluster.put_back_old_marks();
    let stream = format!("epochs/000000/streams/{}", shard.group);
    let stores = cluster.local.archive_dirs();
    stores.iter().for_each(|store| fs::rename(store.join(&stream), store.join("hidden")).unwrap());
    cluster.swap_disks(&ALL, &ALL);
    cluster.wait_for_new_rosters().await;
    cluster.swap_streams_with_files();
    cluster.coin_on(&shard, &new_key()).await;
    for store in &stores {
        let place = store.with_extension("hidden").join(shard.group.to_string());
        _ = fs::remove_dir_all(&place);
        fs::rename(store.join("hidden"), place).unwrap();
    }
    cluster.swap_streams_with_files();
    assert_eq!(cluster.alarm(AlarmKind::ArchiveMismatch).await.group, Some(shard.group));
    let is_kept = async || (cluster.spool_records().await? == 3).then_some(());
    eventually("the record to stay on every replica", is_kept).await;
    assert_eq!(segments(), archived);
}
