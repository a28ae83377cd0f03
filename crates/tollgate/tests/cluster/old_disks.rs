//! So many disks go back in time that only the archive can show it.

use std::{fs, time::Duration};

use tollgate_admin::{AlarmKind, VouchHere};
use tollgate_archive::names;
use tollgate_client::{Error, PaymentState};
use tollgate_known_bug::known_bug_async;
use tollgate_local::Spec;
use tollgate_node::DataDir;
use tollgate_payment::{Input, SignedPayment};

use crate::archive::copy;
use crate::support::{PATIENCE, TestCluster, eventually, with_home};

/// A shard that had wrongly rejoined would have answered by then.
const A_WHILE: Duration = Duration::from_secs(4);

/// Returns a coin that is unspent in every node's backup, and two rival payments of it. The first has since been accepted
/// and archived, without the `absent` nodes. All nodes are stopped.
async fn spend_after_a_backup(absent: &[usize]) -> (TestCluster, Input, [SignedPayment; 2]) {
    let settings = vec![("archive_interval_s".into(), "0.2".into())];
    let mut cluster = TestCluster::unwitnessed_as(Spec { settings, ..Spec::new(3) }).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.local.stop().await;
    cluster.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("other")));
    cluster.back_up_marks();
    cluster.local.start().await.unwrap();

    absent.iter().for_each(|&node| cluster.local.node_mut(node).kill());
    let rivals = [(); 2].map(|()| cluster.sign(&with_home(&shards[0], cluster.draft(&[coin]))));
    cluster.via(0).submit(&rivals[0]).await.unwrap();
    // A shard that had forgotten nothing would go on with the backups, and its disks from before them would then be old.
    for shard in &shards[1..] {
        cluster.coin_on(shard, &cluster.alice).await;
    }
    for (shard, store) in shards.iter().flat_map(|it| cluster.local.archive_dirs().map(|store| (it, store))) {
        // The first shard's first segment holds the coin's mint.
        let (group, at) = (shard.group, u8::from(shard.group == shards[0].group));
        let segment =
            store.join(format!("epochs/000000/streams/{group}/{:016}/{at:020}-{at:020}.parquet", 0));
        eventually("the payments to be archived", async || segment.exists().then_some(())).await;
    }
    cluster.local.kill_all();
    (cluster, coin, rivals)
}

/// Puts each node's backup in place of its disk, or the disk back again, and starts every node.
fn swap_disks(cluster: &mut TestCluster, nodes: &[usize]) {
    cluster.local.kill_all();
    for node in nodes.iter().map(|&node| cluster.local.node(node)) {
        let [disk, other, aside] = [node.data_dir(), node.dir().join("other"), node.dir().join("aside")];
        for (from, to) in [(&disk, &aside), (&other, &disk), (&aside, &other)] {
            fs::rename(from, to).unwrap();
        }
    }
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
}

/// Waits until some node raises an alarm of this kind that says this.
pub async fn wait_for_alarm(cluster: &TestCluster, kind: AlarmKind, words: &str) {
    let is_raised = async || {
        let mut alarms = Vec::new();
        for node in 0..3 {
            alarms.extend(cluster.admin(node).own_alarms().await.ok()?);
        }
        alarms.iter().any(|it| it.kind == kind && it.message.contains(words)).then_some(())
    };
    eventually(words, is_raised).await;
}

async fn assert_refuses(cluster: &TestCluster, [first, second]: &[SignedPayment; 2]) {
    let client = cluster.via(0).with_deadline(A_WHILE);
    let (status, answer) = tokio::join!(client.status(first.id()), client.submit(second));
    assert!(status.is_err(), "the status of the first spend is {status:?}");
    assert!(!matches!(answer, Ok(()) | Err(Error::Rejected(_))), "the second spend was answered {answer:?}");
}

#[tokio::test]
async fn a_majority_on_old_disks_refuses_until_the_newest_are_back() {
    let (mut cluster, coin, rivals) = spend_after_a_backup(&[2]).await;
    // The other store's marks are enough.
    fs::remove_dir_all(cluster.local.archive_dir().join("epochs/000000/marks")).unwrap();
    swap_disks(&mut cluster, &[0, 1]);
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "with its newest disk").await;
    assert_refuses(&cluster, &rivals).await;

    swap_disks(&mut cluster, &[0, 1]);
    cluster.assert_spent(&[coin]).await;
    cluster.audit().await;
}

#[tokio::test]
async fn a_cluster_that_is_restored_from_a_backup_refuses_and_fails_its_audit() {
    let (mut cluster, _, rivals) = spend_after_a_backup(&[]).await;
    swap_disks(&mut cluster, &[0, 1, 2]);
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "the archive shows that node-").await;
    assert_refuses(&cluster, &rivals).await;
    let problems = cluster.admin(0).audit().await.unwrap().problems;
    assert!(problems.iter().any(|it| it.contains("has no leader")), "{problems:?}");
}

/// The second store gets no mark after the backup, and the first is unmounted when the disks go back.
#[tokio::test]
async fn a_restore_is_noticed_although_the_only_store_with_the_mark_is_down() {
    let mut cluster = TestCluster::unwitnessed().await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.stop().await;
    cluster.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("other")));
    let [first, second] = cluster.local.archive_dirs();
    let old_marks = [(names::all_marks(0), "old-marks"), (names::writers(0), "old-writers")]
        .map(|(folder, backup)| (second.join(folder), second.with_extension(backup)));
    old_marks.iter().for_each(|(folder, backup)| copy(folder, backup));
    cluster.local.start().await.unwrap();
    let rivals = [(); 2].map(|()| cluster.sign(&with_home(&shards[0], cluster.draft(&[coin]))));
    cluster.via(0).submit(&rivals[0]).await.unwrap();

    cluster.local.kill_all();
    for (folder, backup) in old_marks {
        fs::remove_dir_all(&folder).and_then(|()| fs::rename(backup, folder)).unwrap();
    }
    fs::rename(&first, first.with_extension("away")).unwrap();
    swap_disks(&mut cluster, &[0, 1, 2]);
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "one store of the archive does not answer").await;
    assert_refuses(&cluster, &rivals).await;
    fs::rename(first.with_extension("away"), &first).unwrap();
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "with its newest disk").await;
}

/// Kills every node, and deletes the files in shared memory that prove their runs.
fn cut_power(cluster: &mut TestCluster) {
    let descriptors = |pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let open = cluster.local.nodes().iter().flat_map(|node| descriptors(node.pid().unwrap()));
    let open = open.filter_map(|it| fs::read_link(it.path()).ok());
    let proofs = Vec::from_iter(open.filter(|it| it.to_string_lossy().starts_with("/dev/shm/tollgate-run-")));
    cluster.local.kill_all();
    proofs.iter().for_each(|proof| fs::remove_file(proof).unwrap());
}

#[tokio::test]
async fn a_cluster_that_has_rebooted_goes_on_once_a_lost_store_is_replaced() {
    let mut cluster = TestCluster::unwitnessed().await;
    let coins = cluster.coins(12).await;
    cluster.wait_until_stores_are_known().await;
    cut_power(&mut cluster);
    let [lost, kept] = cluster.local.archive_dirs();
    fs::remove_dir_all(&lost).unwrap();
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "replace one that is lost for good").await;

    for name in [names::epoch(0), names::MANIFEST.into()] {
        fs::create_dir_all(lost.join(&name).parent().unwrap()).unwrap();
        fs::copy(kept.join(&name), lost.join(&name)).unwrap();
    }
    cluster.assert_spendable(&coins).await;
}

/// The operator keeps the folders that `init` made, and nothing in them shows that the ledger has been founded.
#[tokio::test]
async fn founders_that_are_installed_again_do_not_found_the_ledger_twice() {
    let (mut cluster, coin, rivals) = spend_after_a_backup(&[]).await;
    for node in cluster.local.nodes() {
        let mut founder = DataDir(node.data_dir()).load().unwrap().unwrap();
        founder.view = founder.genesis.view();
        let unused = DataDir(node.dir().join("other"));
        fs::remove_dir_all(&unused.0).unwrap();
        unused.stamp(&founder).unwrap();
    }
    swap_disks(&mut cluster, &[0, 1, 2]);
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "the archive shows that node-").await;
    assert_refuses(&cluster, &rivals).await;
    let problems = cluster.admin(0).audit().await.unwrap().problems;
    assert!(problems.iter().any(|it| it.contains("has no leader")), "{problems:?}");

    swap_disks(&mut cluster, &[0, 1, 2]);
    cluster.assert_spent(&[coin]).await;
}

/// Every node is on an old disk that no mark exposes, and every replica has found the archive ahead of it.
async fn contradict_the_archive() -> (TestCluster, [SignedPayment; 2]) {
    let (mut cluster, _, rivals) = spend_after_a_backup(&[]).await;
    cluster.put_back_old_marks();
    swap_disks(&mut cluster, &[0, 1, 2]);
    wait_for_alarm(&cluster, AlarmKind::ArchiveMismatch, "has stopped serving").await;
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
    assert!(refusal.to_string().contains("--accept-loss"), "{refusal}");
}

#[tokio::test]
async fn a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin() {
    let mut cluster = TestCluster::unwitnessed().await;
    let coins = cluster.coins(12).await;
    let has_confirmed_all = |log: String| log.matches("this replica is current").count() >= 7;
    let is_current =
        async || cluster.local.nodes().iter().all(|it| has_confirmed_all(it.log_tail(1_000))).then_some(());
    eventually("every replica to be current", is_current).await;
    // These payments' syncs come after those that record it.
    cluster.coins(12).await;
    cluster.local.stop().await;
    cluster.swap_stores_with_empty_ones();
    cluster.local.start().await.unwrap();
    let is_led = async || {
        let problems = cluster.admin(0).audit().await.ok()?.problems;
        problems.iter().all(|it| !it.contains("has no")).then_some(())
    };
    eventually("every shard to have a leader and a majority", is_led).await;

    let payment = cluster.spend(&coins[..1]);
    known_bug_async("restarts-together-in-an-outage", "the payment had no final answer", async {
        let answer = cluster.via(0).with_deadline(A_WHILE).submit(&payment).await;
        assert!(matches!(answer, Ok(()) | Err(Error::Rejected(_))), "the payment had no final answer");
    })
    .await;

    cluster.swap_stores_with_empty_ones();
    cluster.via(0).submit(&payment).await.unwrap();
    cluster.assert_spendable(&coins[1..]).await;
}

#[tokio::test]
async fn a_cluster_that_is_restored_from_a_backup_can_be_brought_back() {
    let (mut cluster, _, [first, _]) = spend_after_a_backup(&[]).await;
    swap_disks(&mut cluster, &[0, 1, 2]);
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "the archive shows that node-").await;
    let last_resort = VouchHere { shard: None, seconds: 600, accept_loss: true };
    for node in 0..3 {
        eventually("a vouch", async || cluster.admin(node).vouch_here(&last_resort).await.ok()).await;
    }
    let has_ended = async || {
        let alarms = cluster.admin(0).status().await.ok()?.alarms;
        assert!(alarms.iter().all(|it| it.kind != AlarmKind::ArchiveMismatch), "its shard has stopped");
        let status = cluster.via(0).with_deadline(Duration::from_secs(1)).status(first.id()).await;
        matches!(status, Ok(PaymentState::Accepted)).then_some(())
    };
    eventually("the archived payment to be known", has_ended).await;
}
