//! The archive loses marks.

use std::path::PathBuf;
use std::{fs, time::Duration};

use tollgate_admin::{AlarmKind, ShardStatus};
use tollgate_archive::{Mirrors, names};
use tollgate_client::Error;
use tollgate_topology::NodeId;

use crate::archive::{copy, spec};
use crate::old_disks::wait_for_alarm;
use crate::support::*;

impl TestCluster {
    fn marks_dirs(&self) -> [PathBuf; 2] {
        self.local.archive_dirs().map(|store| store.join(names::all_marks(0)))
    }

    /// Call it while every node is stopped. The register goes with the marks.
    pub fn back_up_marks(&self) {
        for (marks, backup) in self.marks_and_backups() {
            fs::create_dir_all(&marks).unwrap();
            copy(&marks, &backup);
        }
    }

    /// The marks then agree with the disks of that time, and nothing shows that there were later ones.
    pub fn put_back_old_marks(&self) {
        for (marks, backup) in self.marks_and_backups() {
            fs::remove_dir_all(&marks).unwrap();
            fs::rename(backup, marks).unwrap();
        }
    }

    fn marks_and_backups(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        self.local.archive_dirs().into_iter().flat_map(|store| {
            let folders = [(names::all_marks(0), "old-marks"), (names::writers(0), "old-writers")];
            folders.map(|(folder, backup)| (store.join(folder), store.with_extension(backup)))
        })
    }

    /// Waits until the marks of a shard's only replica show its present term.
    pub async fn wait_until_term_is_marked(&self, node: usize, shard: &ShardStatus) {
        let log = self.local.node(node).log_tail(1_000);
        let (_, rest) = log.rsplit_once(&format!("leading group={} term=", shard.group)).unwrap();
        let term: u64 = rest.split_whitespace().next().unwrap().parse().unwrap();
        let mirrors = Mirrors::new(2);
        for (mirror, store) in mirrors.stores().iter().zip(self.local.archive_dirs()) {
            mirror.set_opened(self.open_store(&store).await);
        }
        let is_marked = async || {
            let mark = mirrors.read_marks(shard.voters[0]).await?.of(shard.group)?;
            (mark.position.term >= term).then_some(())
        };
        eventually("a mark of the term", is_marked).await;
    }

    async fn wait_for_marks_of(&self, node: NodeId) {
        for store in self.local.archive_dirs() {
            let entry = store.join(names::writer(0, node));
            eventually("the node's first marks", async || entry.exists().then_some(())).await;
        }
    }

    /// A folder is renamed, since a running node could fill it while it is being deleted.
    fn lose_marks(&self) {
        for marks in self.marks_dirs() {
            fs::rename(marks, self.local.dir().join(format!("lost-{}", rand::random::<u64>()))).unwrap();
        }
    }

    /// A node that was comparing the stores may have read these marks just before their loss, and put them back.
    fn lose_marks_again(&self, node: NodeId) {
        let folders = self.local.archive_dirs().map(|store| store.join(names::marks(0, node)));
        for marks in folders.into_iter().filter(|it| it.exists()) {
            fs::rename(marks, self.local.dir().join(format!("lost-{}", rand::random::<u64>()))).unwrap();
        }
    }
}

/// One payment was archived, and the only trace of the other was in the marks. The coins' shard is home to neither.
#[tokio::test]
async fn a_restore_without_the_marks_waits_for_an_operator_and_then_replays_the_archive() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let archived = cluster.coin_on(&shards[0], &cluster.alice).await;
    let unarchived = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    let spend = |cluster: &TestCluster, coin| cluster.sign(&with_home(&shards[1], cluster.draft(&[coin])));
    cluster.via(0).submit(&spend(&cluster, archived)).await.unwrap();
    cluster.wait_until_archived().await;
    cluster.swap_streams_with_files();
    cluster.via(0).submit(&spend(&cluster, unarchived)).await.unwrap();
    cluster.local.kill_all();
    cluster.swap_streams_with_files();

    // The first start must leave nothing that makes the second believe the disks. The third follows an accepted loss.
    for (loses_marks, accepts_loss) in [(true, false), (false, true), (true, true)] {
        cluster.put_backups_in_place();
        if loses_marks {
            cluster.lose_marks();
        }
        cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
        wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "has lost the marks of").await;
        let (client, rival) =
            (cluster.via(0).with_deadline(Duration::from_secs(2)), spend(&cluster, unarchived));
        assert!(client.submit(&rival).await.is_err(), "the coin was spent twice");
        if accepts_loss {
            cluster.accept_loss(&cluster.local.endpoints().join(",")).await;
            cluster.assert_spent(&[archived]).await;
            cluster.audit().await;
        }
    }
}

#[tokio::test]
async fn a_running_cluster_writes_its_lost_marks_again_and_waits_for_those_of_a_node_that_is_down() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let coins = cluster.coins(24).await;
    cluster.wait_for_marks_of(NodeId(3)).await;
    cluster.local.node_mut(2).kill();
    cluster.lose_marks();
    let is_held = async || {
        cluster.lose_marks_again(NodeId(3));
        let mut alarms = cluster.admin(0).own_alarms().await.ok()?;
        alarms.extend(cluster.admin(1).own_alarms().await.ok()?);
        alarms.iter().any(|it| it.message.contains("has lost the marks of node-3,")).then_some(())
    };
    eventually("the shards to wait", is_held).await;

    cluster.local.node_mut(2).start().unwrap();
    cluster.assert_spendable(&coins[..12]).await;

    // If it is gone for good, an operator decides.
    cluster.local.node_mut(2).kill();
    cluster.lose_marks();
    cluster.accept_loss(&cluster.local.endpoints()[..2].join(",")).await;
    for (number, &coin) in coins.iter().enumerate() {
        let answer = cluster.via(0).submit(&cluster.spend(&[coin])).await;
        assert!(
            if number < 12 { matches!(answer, Err(Error::Rejected(_))) } else { answer.is_ok() },
            "{answer:?}"
        );
    }
}

/// No node can vet the new store while one of the panel is down. It is a copy, so its marks may be old.
#[tokio::test]
async fn a_new_node_does_not_believe_a_replaced_store_before_the_others_do() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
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

#[tokio::test]
async fn a_restore_beside_an_earlier_copy_of_the_marks_waits_for_an_operator_too() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.local.stop().await;
    cluster.back_up_marks();
    cluster.back_up().await;
    let payment = cluster.sign(&with_home(&shards[1], cluster.draft(&[coin])));
    cluster.via(0).submit(&payment).await.unwrap();
    cluster.wait_until_archived().await;

    cluster.put_backups_in_place();
    for (marks, backup) in cluster.marks_and_backups().filter(|(folder, _)| folder.ends_with("marks")) {
        fs::remove_dir_all(&marks).unwrap();
        fs::rename(backup, marks).unwrap();
    }
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    wait_for_alarm(&cluster, AlarmKind::RejoinStalled, "has lost the marks of").await;
    cluster.accept_loss(&cluster.local.endpoints().join(",")).await;
    cluster.assert_spent(&[coin]).await;
}

/// Files of marks last for two seconds, so a copy of a store in use has a register and lacks the files that it counts. Each store
/// numbers those files by itself, and the one that stayed has got further.
#[tokio::test]
async fn no_node_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other() {
    let mut cluster = TestCluster::unwitnessed().await;
    cluster.wait_until_stores_are_known().await;
    let shards = cluster.shards().await;
    let pay_on_every_shard = async || {
        for shard in &shards {
            cluster.coin_on(shard, &cluster.alice).await;
        }
    };
    // A shard's first answer needs every store.
    pay_on_every_shard().await;
    let [kept, lost] = cluster.local.archive_dirs();
    fs::rename(&lost, lost.with_extension("lost")).unwrap();
    let entries = Vec::from_iter(shards[0].voters.iter().map(|&node| names::writer(0, node)));
    let read = |store: &PathBuf| Vec::from_iter(entries.iter().map(|it| fs::read(store.join(it)).ok()));
    let wait_for_progress = async |store| {
        let before = read(store);
        eventually("a higher floor for every node", async || {
            // After an election, a shard may wait for the store.
            _ = tokio::time::timeout(Duration::from_secs(1), cluster.coins(4)).await;
            read(store).iter().zip(&before).all(|(now, before)| now != before).then_some(())
        })
        .await
    };
    for _ in 0..3 {
        wait_for_progress(&kept).await;
    }

    let copying = lost.with_extension("copying");
    for name in entries.iter().cloned().chain([names::epoch(0), names::MANIFEST.into()]) {
        fs::create_dir_all(lost.join(&name).parent().unwrap()).unwrap();
        fs::copy(kept.join(&name), &copying).unwrap();
        fs::rename(&copying, lost.join(&name)).unwrap();
    }
    wait_for_progress(&lost).await;
    pay_on_every_shard().await;
    assert!(cluster.local.nodes_mut().iter_mut().all(|node| node.is_running()));
}
