//! The archive's two stores lose files, or nodes mount copies of both.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tollgate_admin::AlarmKind;
use tollgate_archive::{Archive, ArchiveLimits, Depth, Store, names};
use tollgate_client::{FoundPayment, PaymentState};
use tollgate_known_bug::known_bug_async;
use tollgate_local::Spec;
use tollgate_payment::{
    ClientRequest, ClientResponse, Draft, Expiry, PaymentStatus, RetryReason, SignedPayment,
};
use tollgate_topology::IdRange;

use crate::archive::{copy, spec, tables};
use crate::commands::tollgate;
use crate::support::*;

impl TestCluster {
    /// Mints that are accepted, and that soon pass the horizon.
    pub async fn short_lived_mints(&self, count: usize) -> Vec<SignedPayment> {
        let expiry = Expiry::after(Duration::from_secs(10));
        let mint = |_| self.sign(&Draft::mint(rand::random(), vec![to(&self.alice, 1)]).expiring(expiry));
        let mints = Vec::from_iter((0..count).map(mint));
        self.accept_all(&mints).await;
        self.move_horizons_past(expiry).await;
        mints
    }

    pub async fn move_horizons_past(&self, expiry: Expiry) {
        let mut settings = eventually("a status", async || self.admin(0).status().await.ok()).await.settings;
        settings.horizon_grace_s = 0;
        eventually("the setting", async || self.admin(0).configure(&settings).await.ok()).await;
        let has_passed =
            async || self.shards().await.iter().all(|shard| shard.horizon > expiry.0).then_some(());
        eventually("every horizon to pass the mints", has_passed).await;
    }

    pub async fn own_alarm(&self, node: usize, words: &str) {
        let has_alarm = async || {
            let alarms = self.admin(node).own_alarms().await.ok()?;
            alarms.iter().any(|alarm| alarm.message.contains(words)).then_some(())
        };
        eventually(&format!("an alarm that says {words:?}"), has_alarm).await;
    }

    pub async fn open_store(&self, path: &Path) -> Archive {
        Archive::open(Store::directory(path).unwrap(), self.ledger.id, 0, ArchiveLimits::default())
            .await
            .unwrap()
    }

    /// The payments that a reader finds in one store before any gap.
    pub async fn payments_in(&self, store: &Path) -> Option<u64> {
        let survey = self.open_store(store).await.survey(Depth::Everything).await.ok()?;
        Some(survey.streams.iter().map(|stream| stream.end.serial - stream.origin.serial).sum())
    }

    pub fn copy_stores(&self) -> [PathBuf; 2] {
        self.local.archive_dirs().map(|store| {
            copy(&store, &store.with_extension("copy"));
            store.with_extension("copy")
        })
    }

    pub async fn wait_until_stores_are_known(&self) {
        for node in self.local.nodes() {
            let checked = node.data_dir().join("archive-checked");
            eventually("the first check", async || checked.exists().then_some(())).await;
        }
    }

    /// Restarts the nodes, which then find `stores` at their usual paths.
    pub async fn mount(&mut self, nodes: &[usize], stores: &[PathBuf; 2]) {
        nodes.iter().for_each(|&node| self.local.node_mut(node).kill());
        for &node in nodes {
            let mounts = ["first", "second"].map(|name| self.local.dir().join(format!("{name}-of-{node}")));
            for (mount, store) in mounts.iter().zip(stores) {
                _ = fs::remove_file(mount);
                symlink(store, mount).unwrap();
            }
            self.local.node_mut(node).set("archive", mounts[0].display());
            self.local.node_mut(node).set("archive_mirrors", format!("[{:?}]", mounts[1]));
        }
        self.local.start().await.unwrap();
    }
}

#[test]
fn init_refuses_a_single_store_unless_it_is_said_to_be_replicated() {
    let init = |flags: &[&str]| {
        let (mut init, folder) = (Command::new(env!("CARGO_BIN_EXE_tollgate")), TempDir::new().unwrap());
        init.current_dir(&folder).args(["init", "--node", "a", "--replicas", "1", "--archive", "one"]);
        let output = init.args(crate::setting_up::WITNESSES.split(' ')).args(flags).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    assert!(init(&[]).unwrap_err().contains("needs a second store"));
    assert!(init(&["--archive-mirror", "one/within"]).unwrap_err().contains("not apart"));
    init(&["--archive-mirror", "two"]).unwrap();
    init(&["--archive-is-replicated"]).unwrap();
}

#[tokio::test]
async fn either_store_may_lose_every_file_and_is_filled_again_from_the_other() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    let mints = cluster.short_lived_mints(30).await;
    for store in cluster.local.archive_dirs() {
        let files = tables(&store);
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
        for mint in &mints {
            let found = cluster.via(1).payment(mint.id()).await.unwrap();
            assert!(
                matches!(&found, FoundPayment::Accepted { signed, .. } if **signed == *mint),
                "{found:?}"
            );
        }
        eventually("the files to be restored", async || files.iter().all(|it| it.exists()).then_some(()))
            .await;
        assert_eq!(cluster.payments_in(&store).await, Some(30));
    }
}

#[tokio::test]
async fn a_node_with_an_empty_disk_starts_while_either_store_is_unmounted() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    // A mount point may be gone, or be an empty folder.
    for (store, leaves_a_folder) in cluster.local.archive_dirs().into_iter().zip([false, true]) {
        let coins = cluster.coins(3).await;
        let (mut mounts, mount) = (cluster.local.archive_dirs(), store.with_extension("mount"));
        mounts.iter_mut().filter(|it| **it == store).for_each(|it| it.clone_from(&mount));
        if leaves_a_folder {
            fs::create_dir(&mount).unwrap();
        }
        cluster.local.node_mut(2).kill();
        fs::remove_dir_all(cluster.local.node(2).data_dir()).unwrap();
        cluster.mount(&[2], &mounts).await;
        cluster.own_alarm(2, "is missing").await;
        cluster.via(2).submit(&cluster.spend(&coins)).await.unwrap();

        _ = fs::remove_dir(&mount);
        symlink(&store, &mount).unwrap();
        cluster.wait_until_stores_are_known().await;
    }
}

#[tokio::test]
async fn a_node_with_an_empty_disk_starts_and_restarts_while_every_store_is_unmounted() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let coins = cluster.coins(2).await;
    cluster.swap_stores_with_empty_ones();
    cluster.local.node_mut(2).kill();
    fs::remove_dir_all(cluster.local.node(2).data_dir()).unwrap();
    for coin in coins {
        cluster.local.node_mut(2).kill();
        cluster.local.start().await.unwrap();
        cluster.own_alarm(2, "is missing").await;
        cluster.via(2).submit(&cluster.spend(&[coin])).await.unwrap();
    }

    cluster.swap_stores_with_empty_ones();
    cluster.wait_until_stores_are_known().await;
    cluster.wait_until_archived().await;
    for store in cluster.local.archive_dirs() {
        assert_eq!(cluster.payments_in(&store).await, Some(4));
    }
}

#[tokio::test]
async fn the_stores_are_compared_at_their_own_pace_however_seldom_shards_upload() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.coins(60).await;
    cluster.wait_until_archived().await;
    cluster.local.kill_all();
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.set("archive_interval_s", 3600));
    let [_, store] = cluster.local.archive_dirs();
    let files = tables(&store.join("epochs/000000/streams"));
    cluster.local.start().await.unwrap();
    // A new leader's first check comes without a pause, so the first losses are undone at any pace.
    for _ in 0..4 {
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
        eventually("the files to be restored", async || files.iter().all(|it| it.exists()).then_some(()))
            .await;
    }
}

/// It reads every file back within 10 s, until the result is dropped.
fn start_exporter(cluster: &TestCluster) -> tokio::process::Child {
    let mut command = tokio::process::Command::from(cluster.local.command());
    command.args(["export", "--read-back-s", "10"]).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn a_node_repairs_what_the_exporter_reports_and_raises_an_alarm_if_it_cannot() {
    let cluster = TestCluster::start_as(spec(&[("archive_read_back_s", "10")])).await;
    cluster.coins(3).await;
    cluster.wait_until_archived().await;
    // Nodes look only at their own streams, so only the scrub comes to this one, as to those of an ended epoch.
    let segment = tables(&cluster.local.archive_dir().join(names::streams(0))).remove(0);
    let stray = format!("{}/{:016}/{}", names::stream(0, 1), 0, segment.file_name().unwrap().display());
    for store in cluster.local.archive_dirs() {
        fs::create_dir_all(store.join(&stray).parent().unwrap()).unwrap();
        fs::write(store.join(&stray), "rot").unwrap();
    }
    let _exporter = start_exporter(&cluster);
    cluster.wait_for_alarm(tollgate_admin::AlarmKind::ArchiveDamaged, &stray).await;

    let origin = names::origin(0, 1);
    let [one, other] = cluster.local.archive_dirs().map(|it| it.join(&origin));
    fs::copy(segment.ancestors().nth(2).unwrap().join("origin"), &one).unwrap();
    eventually("the repair", async || other.exists().then_some(())).await;
}

/// Nothing is read back while a store is away, or no exporter runs.
#[tokio::test]
async fn an_alarm_lasts_while_files_are_overdue_to_be_read_back() {
    let mut cluster = TestCluster::start_as(spec(&[("archive_read_back_s", "10")])).await;
    cluster.coins(3).await;
    cluster.wait_until_archived().await;
    let [_, store] = cluster.local.archive_dirs();
    let progress = store.join(names::scrub("000000-ids-0"));
    let is_behind = async |cluster: &TestCluster| {
        let mut alarms = Vec::new();
        for node in 0..3 {
            alarms.extend(cluster.admin(node).own_alarms().await.ok()?);
        }
        Some(alarms.iter().any(|alarm| alarm.message.contains("behind in reading the archive back")))
    };
    eventually("the alarm for want of an exporter", async || is_behind(&cluster).await.filter(|&it| it))
        .await;
    let exporter = start_exporter(&cluster);
    eventually("the reading back to begin", async || progress.exists().then_some(())).await;
    eventually("that alarm to end", async || is_behind(&cluster).await.filter(|&it| !it)).await;

    fs::rename(&store, store.with_extension("away")).unwrap();
    eventually("the alarm", async || is_behind(&cluster).await.filter(|&it| it)).await;
    cluster.local.kill_all();
    { exporter }.kill().await.unwrap();
    _ = fs::remove_dir_all(&store);
    fs::rename(store.with_extension("away"), &store).unwrap();
    let before = fs::read(&progress).unwrap();
    cluster.local.start().await.unwrap();
    let _exporter = start_exporter(&cluster);
    let has_gone_on = async || (fs::read(&progress).ok()? != before).then_some(());
    eventually("the reading back to go on", has_gone_on).await;
    eventually("the alarm to end", async || is_behind(&cluster).await.filter(|&it| !it)).await;
}

#[tokio::test]
async fn a_shard_whose_last_segment_every_store_has_lost_archives_again_once_the_loss_is_accepted() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    let shard = cluster.shards().await.remove(0);
    cluster.coin_on(&shard, &new_key()).await;
    cluster.wait_until_archived().await;
    let streams = |store: &Path| tables(&store.join(names::streams(0)));
    cluster.in_every_store(|store| streams(store).iter().for_each(|file| fs::remove_file(file).unwrap()));
    cluster.alarm(AlarmKind::ArchiveUnusable).await;
    cluster.coin_on(&shard, &new_key()).await;

    cluster.in_every_store(|store| fs::write(store.join(names::ACCEPT_LOSS), "").unwrap());
    cluster.wait_until_archived().await;
    cluster.own_alarm(0, "Delete that file").await;
    assert_eq!(streams(&cluster.local.archive_dir()).len(), 1);
}

/// The fork is what a cluster that was started from an early backup would write: it has sealed no payment.
#[tokio::test]
async fn a_node_on_a_fork_of_the_archive_calls_no_accepted_payment_expired() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let (stores, fork) = (cluster.local.archive_dirs(), cluster.copy_stores());
    cluster.mount(&[0], &stores).await;
    let mint = cluster.short_lived_mints(1).await.remove(0);
    for store in &fork {
        fs::remove_dir_all(store.join(names::ids(0))).unwrap_or_default();
        let store = cluster.open_store(store).await;
        let until = (mint.id().expiry().0 + 1).next_multiple_of(store.manifest().period_seconds);
        store.seal(IdRange::ALL, 0..until, Vec::new()).await.unwrap();
    }
    let status_at = async |cluster: &TestCluster, node| {
        let answer = cluster.via(node).ask_once(ClientRequest::Status(mint.id())).await.ok()?;
        let ClientResponse::Status(status) = answer else { panic!("{answer:?}") };
        assert!(matches!(status, PaymentStatus::Accepted | PaymentStatus::Unavailable(_)), "{status:?}");
        (status == PaymentStatus::Accepted).then_some(())
    };

    cluster.mount(&[0], &fork).await;
    assert_eq!(status_at(&cluster, 0).await, None);
    cluster.own_alarm(0, "does not share").await;
    assert_eq!(status_at(&cluster, 0).await, None);
    eventually("another node's answer", async || status_at(&cluster, 1).await).await;

    // One true store is enough to answer from, even for a node that has never had the other since it started.
    cluster.mount(&[0], &[fork[0].clone(), stores[1].clone()]).await;
    eventually("an answer from the mirror", async || status_at(&cluster, 0).await).await;
}

/// These nodes find a fork in place of the first store, beside the true second one. The fork has sealed a long span at
/// once, as a cluster does that is started from a backup, so its file has a name that no true file has. Returns that file.
async fn mount_a_fork_of_one_store(nodes: &[usize]) -> (TestCluster, PathBuf) {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    let ([_, mirror], [fork, _]) = (cluster.local.archive_dirs(), cluster.copy_stores());
    let mint = cluster.short_lived_mints(1).await.remove(0);
    fs::remove_dir_all(fork.join(names::ids(0))).unwrap_or_default();
    let store = cluster.open_store(&fork).await;
    let span = store.manifest().period_seconds << 12;
    let start = mint.id().expiry().0 / span * span;
    store.seal(IdRange::ALL, start..start + span, Vec::new()).await.unwrap();
    let sealed = |store: &Path| {
        let files = tables(&store.join(names::ids(0)));
        Vec::from_iter(files.iter().map(|file| file.strip_prefix(store).unwrap().to_owned()))
    };
    let (denial, true_file) = (sealed(&fork).remove(0), fork.join(sealed(&mirror).remove(0)));
    assert!(!mirror.join(&denial).exists());

    cluster.mount(nodes, &[fork.clone(), mirror.clone()]).await;
    for &node in nodes {
        let status = async || match cluster.via(node).ask_once(ClientRequest::Status(mint.id())).await.ok()? {
            ClientResponse::Status(PaymentStatus::Unavailable(_)) => None,
            answer => Some(answer),
        };
        assert_eq!(eventually("an answer", status).await, ClientResponse::Status(PaymentStatus::Accepted));
    }
    // Each node may restore this file in its first comparison, so the later ones show that one of those has ended.
    for _ in 0..4 {
        eventually("a comparison of the stores", async || fs::remove_file(&true_file).ok()).await;
    }
    assert!(!mirror.join(&denial).exists(), "the true store has been given the fork's sealed file");
    (cluster, fork.join(denial))
}

#[tokio::test]
async fn a_fork_of_one_store_at_two_nodes_of_three_answers_nothing_and_spoils_no_other_store() {
    mount_a_fork_of_one_store(&[1, 2]).await;
}

#[tokio::test]
async fn a_fork_of_one_store_at_every_node_is_believed_only_once_it_has_no_file_of_its_own() {
    let (cluster, denial) = mount_a_fork_of_one_store(&[0, 1, 2]).await;
    cluster.own_alarm(0, "may be a fork").await;

    fs::remove_file(denial).unwrap();
    let [_, mirror] = cluster.local.archive_dirs();
    let identity =
        cluster.open_store(&cluster.local.dir().join("first-of-0")).await.identity().await.unwrap();
    for node in cluster.local.nodes() {
        let checked = node.data_dir().join("archive-checked");
        let knows_it = async || fs::read_to_string(&checked).ok()?.contains(&identity).then_some(());
        eventually("the new store to be believed", knows_it).await;
    }
    let lost = tables(&mirror).remove(0);
    // The set-up took this very file from the new store, perhaps after the last comparison had listed it.
    let copy = cluster.local.dir().join("first-of-0").join(lost.strip_prefix(&mirror).unwrap());
    eventually("the new store to have that file again", async || copy.exists().then_some(())).await;
    fs::remove_file(&lost).unwrap();
    eventually("a file from the new store", async || lost.exists().then_some(())).await;
}

#[tokio::test]
async fn a_node_that_cannot_read_which_stores_it_knew_believes_only_those_that_another_does() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    let records =
        Vec::from_iter(cluster.local.nodes().iter().map(|it| it.data_dir().join("archive-checked")));
    let sound = fs::read(&records[0]).unwrap();
    let damaged = [&[sound[0] | 0x80], &sound[1..]].concat();
    cluster.local.node_mut(0).kill();
    fs::write(&records[0], &damaged).unwrap();
    cluster.local.start().await.unwrap();
    eventually("a sound record", async || (fs::read(&records[0]).ok()? == sound).then_some(())).await;

    cluster.local.kill_all();
    records.iter().for_each(|record| fs::write(record, &damaged).unwrap());
    turn_into_a_copy(&cluster.local.archive_dir());
    cluster.local.start().await.unwrap();
    cluster.coins(6).await;
    for (node, record) in records.iter().enumerate() {
        cluster.own_alarm(node, "cannot read which stores it has used").await;
        assert_eq!(fs::read(record).unwrap(), damaged, "the node believes the copy");
    }

    cluster.local.kill_all();
    records.iter().for_each(|record| fs::remove_file(record).unwrap());
    cluster.local.start().await.unwrap();
    cluster.coins(6).await;
    cluster.wait_until_archived().await;
}

/// To the nodes, a store whose manifest is another file is a copy.
fn turn_into_a_copy(store: &Path) {
    fs::copy(store.join(names::MANIFEST), store.join("copied")).unwrap();
    fs::rename(store.join("copied"), store.join(names::MANIFEST)).unwrap();
}

#[tokio::test]
async fn a_store_that_was_replaced_is_believed_once_it_has_been_compared() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.stop().await;
    let [first, second] = cluster.local.archive_dirs();
    cluster.local.start().await.unwrap();
    let mint = cluster.short_lived_mints(1).await.remove(0);

    turn_into_a_copy(&first);
    let identity = cluster.open_store(&first).await.identity().await.unwrap();
    for node in cluster.local.nodes() {
        let checked = node.data_dir().join("archive-checked");
        let knows_it = async || fs::read_to_string(&checked).ok()?.contains(&identity).then_some(());
        eventually("the new store to be believed", knows_it).await;
    }

    fs::rename(&second, second.with_extension("lost")).unwrap();
    for node in 0..3 {
        let status = async || cluster.via(node).status(mint.id()).await.ok();
        assert_eq!(eventually("an answer from the new store", status).await, PaymentState::Accepted);
    }
}

/// The nodes see just what they would if the copy were a fork.
#[tokio::test]
async fn a_complete_copy_answers_for_old_payments_if_the_other_store_is_lost_before_they_are_compared() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    cluster.wait_until_stores_are_known().await;
    let mint = cluster.short_lived_mints(1).await.remove(0);
    let [first, second] = cluster.local.archive_dirs();
    let is_refused = async || {
        let answer = cluster.via(0).ask_once(ClientRequest::Status(mint.id())).await.ok()?;
        Some(answer.retry().is_some_and(|retry| retry.reason == RetryReason::ArchiveUnavailable))
    };
    fs::rename(&second, second.with_extension("lost")).unwrap();
    turn_into_a_copy(&first);
    known_bug_async("store-lost-before-a-copy-is-believed", "the copy is not read", async {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            assert_ne!(is_refused().await, Some(true), "the copy is not read");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn two_nodes_of_three_drop_nothing_into_complete_copies_of_both_stores() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let (stores, shard) = (cluster.local.archive_dirs(), cluster.shards().await.remove(0));
    cluster.wait_until_stores_are_known().await;
    // The payment is kept in the spool.
    cluster.swap_streams_with_files();
    cluster.coin_on(&shard, &new_key()).await;
    cluster.local.stop().await;
    cluster.swap_streams_with_files();
    let copies = cluster.copy_stores();
    cluster.mount(&[1, 2], &copies).await;
    for node in [1, 2] {
        cluster.own_alarm(node, "no store is an original").await;
    }

    cluster.mount(&[1, 2], &stores).await;
    cluster.wait_until_archived().await;
    for store in &stores {
        assert_eq!(cluster.payments_in(store).await, Some(1));
    }
}

#[tokio::test]
async fn a_node_that_restarts_while_most_of_the_panel_is_dead_uses_the_archive() {
    let mut cluster = TestCluster::start_as(Spec { validators: 4, ..spec(&[]) }).await;
    let mint = cluster.short_lived_mints(1).await.remove(0);
    cluster.wait_until_stores_are_known().await;
    // Three of the panel's five die. Those that are left are no majority of all nodes either.
    [2, 3, 4, 6].into_iter().for_each(|node| cluster.local.node_mut(node).kill());
    cluster.local.node_mut(5).restart().unwrap();
    assert_eq!(cluster.via(5).status(mint.id()).await.unwrap(), PaymentState::Accepted);

    // After a power cut no node has passed, but most nodes are back.
    cluster.local.kill_all();
    [0, 1, 5, 6].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    let has_passed =
        async || cluster.local.node(6).log_tail(1_000).contains("the panel is silent").then_some(());
    eventually("the other nodes to confirm a store", has_passed).await;
}

/// Some file systems number their files anew at each mount.
#[tokio::test]
async fn remounted_stores_are_used_while_a_node_of_the_panel_is_dead() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shard = cluster.shards().await.remove(0);
    cluster.wait_until_stores_are_known().await;
    cluster.local.node_mut(2).kill();
    cluster.in_every_store(|store| {
        fs::copy(store.join(names::MANIFEST), store.join("renumbered")).unwrap();
        fs::rename(store.join("renumbered"), store.join(names::MANIFEST)).unwrap();
    });
    let mut move_archive = tollgate(&cluster, "move-archive --archive archive --archive archive-mirror");
    assert!(move_archive.output().unwrap().status.success());
    known_bug_async("dead-panel-nodes", "node-3 have not moved", async {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            for alarm in cluster.admin(0).own_alarms().await.unwrap_or_default() {
                assert!(!alarm.message.contains("node-3 have not moved"), "{}", alarm.message);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;

    // Until then no store is confirmed, so nothing is uploaded.
    eventually("the removal", async || cluster.admin(0).remove("node-3").await.ok()).await;
    cluster.coin_on(&shard, &new_key()).await;
    for store in cluster.local.archive_dirs() {
        eventually("the payment in the store", async || {
            cluster.payments_in(&store).await.filter(|&it| it == 1)
        })
        .await;
    }
}
