//! Every node and witness starts again, on disks that may be old ones, and only the archive can tell.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use futures::future::join_all;
use tollgate_admin::AlarmKind;
use tollgate_archive::names;
use tollgate_bench::endpoints_of;
use tollgate_client::{Client, Error};
use tollgate_local::Spec;
use tollgate_node::DataDir;
use tollgate_payment::{Input, SignedPayment};

use crate::archive::{copy, spec, tables};
use crate::backups::{A_WHILE, COPIES_OF_MARKS, swap_disk};
use crate::commands::{refusal_of, tollgate};
use crate::old_disks::{ALL, spend_after_a_backup};
use crate::programs::run;
use crate::support::*;

impl TestCluster {
    /// Does not wait until they are ready.
    fn power_on(&mut self) {
        self.local.processes().for_each(|it| it.start().unwrap());
    }

    /// Every node is there to be asked when the first shard is elected.
    async fn start_nodes_and_then_witnesses(&mut self) {
        self.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
        for node in 0..self.local.nodes().len() {
            eventually("a node", async || self.admin(node).metrics().await.ok()).await;
        }
        ALL.iter().for_each(|&witness| self.local.witness_mut(witness).start().unwrap());
    }

    async fn archive_metric(&self, node: usize, name: &str, kind: &str) -> f64 {
        let metrics = eventually("the metrics", async || self.admin(node).metrics().await.ok()).await;
        let name = format!("tollgate_archive_{name}_total{{kind=\"{kind}\"}} ");
        metrics.lines().find_map(|it| it.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    async fn assert_waits_for(&self, store: &Path, payment: &SignedPayment) {
        let words = format!("until every store has been read: at {},", store.display());
        self.wait_for_alarm(AlarmKind::ArchiveUnusable, &words).await;
        let answer = self.via(0).with_deadline(A_WHILE).submit(payment).await;
        assert!(!matches!(answer, Ok(()) | Err(Error::Rejected(_))), "{answer:?}");
    }
}

async fn after_a_power_cut() -> (TestCluster, Vec<Input>) {
    cut_the_power_of(TestCluster::start_as(spec(&[])).await).await
}

async fn cut_the_power_of(mut cluster: TestCluster) -> (TestCluster, Vec<Input>) {
    let coins = cluster.coins(24).await;
    cluster.wait_until_stores_are_known().await;
    cluster.wait_until_marks_are_copied().await;
    cluster.local.cut_power();
    (cluster, coins)
}

#[tokio::test]
async fn a_cluster_that_went_back_waits_for_the_only_store_that_knows_better() {
    let (mut cluster, _, [first, rival]) = spend_after_a_backup(&[]).await;
    cluster.local.cut_power();
    let [knowing, behind] = cluster.local.archive_dirs();
    fs::remove_dir_all(behind.join("epochs/000000/streams")).unwrap();
    copy(&behind.with_extension("old-marks"), &behind.join(COPIES_OF_MARKS));
    fs::rename(&knowing, knowing.with_extension("away")).unwrap();
    cluster.swap_disks(&ALL, &ALL);
    cluster.wait_for_alarm(AlarmKind::ArchiveUnusable, &knowing.display().to_string()).await;
    cluster.assert_refuses(0, first.id(), &rival).await;
    cluster.assert_waits_for(&knowing, &rival).await;

    fs::rename(knowing.with_extension("away"), &knowing).unwrap();
    for witness in ALL {
        cluster.local.witness_mut(witness).wait_until_ready().await.unwrap();
    }
    cluster.assert_refuses(0, first.id(), &rival).await;
}

/// The witnesses read both stores, and the nodes only one.
#[tokio::test]
async fn shards_wait_for_a_store_that_only_the_nodes_lack_until_it_is_back() {
    let (mut cluster, coins) = after_a_power_cut().await;
    ALL.iter().for_each(|&witness| cluster.local.witness_mut(witness).start().unwrap());
    cluster.local.wait_until_ready().await.unwrap();
    let store = cluster.local.archive_dir();
    fs::rename(&store, store.with_extension("away")).unwrap();
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    cluster.assert_waits_for(&store, &cluster.spend(&coins[..1])).await;
    // A write that was under way may have made the folder again.
    _ = fs::remove_dir_all(&store);
    fs::rename(store.with_extension("away"), &store).unwrap();
    cluster.assert_spendable(&coins[1..]).await;
}

#[tokio::test]
async fn a_lost_store_is_given_up_for_one_start_of_the_witnesses_until_it_is_replaced() {
    let (mut cluster, coins) = cut_the_power_of(TestCluster::start().await).await;
    let [lost, kept] = cluster.local.archive_dirs();
    fs::remove_dir_all(&lost).unwrap();
    let give_up = |cluster: &TestCluster, store: &Path, word| {
        tollgate(cluster, &format!("give-up-store {}{word}", store.display()))
    };
    cluster.power_on();
    cluster.assert_waits_for(&lost, &cluster.spend(&coins[..1])).await;
    let both = format!("give-up-store {} {} --no-disk-went-back", lost.display(), kept.display());
    assert!(refusal_of(tollgate(&cluster, &both)).contains("answers here"));
    assert!(refusal_of(give_up(&cluster, &lost, "")).contains("nothing was done"));
    run(&mut give_up(&cluster, &lost, " --no-disk-went-back"));
    cluster.assert_spendable(&coins[2..14]).await;

    cluster.wait_for_new_rosters().await;
    cluster.local.cut_power();
    cluster.power_on();
    cluster.assert_waits_for(&lost, &cluster.spend(&coins[1..2])).await;
    copy(&kept, &lost.with_extension("new"));
    fs::rename(lost.with_extension("new"), &lost).unwrap();
    run(&mut tollgate(&cluster, "move-archive"));
    cluster.assert_spent(&coins[2..14]).await;
    cluster.assert_spendable(&coins[14..]).await;
}

/// A link to itself fails as a bad inode does.
#[tokio::test]
async fn a_store_that_fails_for_one_copy_of_marks_can_be_given_up() {
    let (mut cluster, coins) = after_a_power_cut().await;
    let store = cluster.local.archive_dir();
    for marks in names::witness_copies(0, "witness-1").map(|it| store.join(it)) {
        fs::remove_file(&marks).and_then(|()| symlink(&marks, &marks)).unwrap();
    }
    cluster.power_on();
    cluster.own_alarm(0, "cannot read the archive").await;
    run(&mut tollgate(&cluster, &format!("give-up-store {} --no-disk-went-back", store.display())));
    cluster.assert_spendable(&coins).await;
}

/// The power failed while each witness was replacing a file in each store, and the stores hide those files or cannot read them.
#[tokio::test]
async fn files_of_marks_that_a_power_cut_has_spoilt_hold_up_no_payment() {
    let (mut cluster, coins) = after_a_power_cut().await;
    let stores = cluster.local.archive_dirs();
    for (number, witness) in cluster.local.witnesses().iter().enumerate() {
        let files = stores.each_ref().map(|it| it.join(&names::witness_copies(0, &witness.name)[number % 2]));
        files.iter().for_each(|it| fs::remove_file(it).unwrap());
        symlink(&files[0], &files[0]).unwrap();
    }
    cluster.power_on();
    cluster.assert_spendable(&coins).await;
}

/// The coin's shard has nothing new in its own stream.
#[tokio::test]
async fn a_shard_that_went_back_notices_that_another_shards_payment_spent_its_coin() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    let [first, rival] = [1, 0].map(|home| cluster.spend_at(&shards[home], coin));
    cluster.via(0).submit(&first).await.unwrap();
    for store in cluster.local.archive_dirs() {
        eventually("the uploads", async || (cluster.payments_in(&store).await? == 2).then_some(())).await;
    }
    cluster.local.cut_power();
    cluster.put_back_old_marks();

    // The first start must not move the shard's watermark past the payment.
    for swapped in [&ALL[..], &[]] {
        cluster.local.cut_power();
        cluster.swap_disks(swapped, swapped);
        cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, "").await;
        cluster.assert_refuses(0, first.id(), &rival).await;
    }
    cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, &format!("payment {}", first.id())).await;
    cluster.coin_on(&shards[2], &cluster.alice).await;

    // A segment that no store shows soundly is not an empty one, and one sound copy is enough.
    cluster.local.cut_power();
    let stream = names::stream(0, shards[1].group.first());
    let segments = cluster.local.archive_dirs().map(|store| tables(&store.join(&stream)).remove(0));
    let sound = fs::read(&segments[0]).unwrap();
    segments.iter().for_each(|segment| fs::write(segment, vec![0; sound.len()]).unwrap());
    cluster.power_on();
    cluster.wait_for_alarm(AlarmKind::ArchiveUnusable, "until every store has been read").await;
    cluster.assert_refuses(0, first.id(), &rival).await;
    fs::write(&segments[0], sound).unwrap();
    cluster.coin_on(&shards[2], &cluster.alice).await;
}

#[tokio::test]
async fn drained_nodes_that_are_switched_off_hold_up_neither_payments_nor_uploads() {
    let mut cluster = TestCluster::start_with_shards(1, spec(&[])).await;
    let added = ALL.map(|_| cluster.local.add_node().unwrap());
    cluster.local.start().await.unwrap();
    for node in ALL {
        run(&mut tollgate(&cluster, &format!("node drain {}", cluster.local.node(node).name)));
    }
    for node in added {
        let has_saved_the_moves = async || {
            let view = DataDir(cluster.local.node(node).data_dir()).load().ok()??.view;
            let routes = view.shards.routes().iter().chain([&view.directory]);
            routes.flat_map(|it| it.membership.nodes()).all(|it| it.0 > 3).then_some(())
        };
        eventually("a saved view without the drained nodes", has_saved_the_moves).await;
    }
    cluster.local.cut_power();
    for (witness, node) in ALL.into_iter().zip(added) {
        cluster.local.witness_mut(witness).start().unwrap();
        cluster.local.node_mut(node).start().unwrap();
    }
    cluster.clients = vec![
        Client::new(endpoints_of(&cluster.local).unwrap().split_off(3)).unwrap().with_deadline(PATIENCE),
    ];
    cluster.coins(1).await;
    let store = cluster.local.archive_dir();
    eventually("the upload", async || (cluster.payments_in(&store).await? == 1).then_some(())).await;
}

#[tokio::test]
async fn full_stores_are_read_for_a_start_and_for_old_statuses() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let old = cluster.short_lived_mints(3).await;
    cluster.local.cut_power();
    let [library, full] = ["full_stores.so", "full"].map(|name| cluster.local.dir().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/full_stores.c");
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    fs::write(&full, "").unwrap();
    for process in cluster.local.processes() {
        let variables = [("LD_PRELOAD", &library), ("FULL_WHILE", &full)];
        process.env.extend(variables.map(|(name, path)| (name.into(), path.display().to_string())));
    }
    cluster.power_on();
    cluster.coins(12).await;
    cluster.assert_accepted(&old).await;
    cluster.own_alarm(0, "cannot be written").await;

    fs::remove_file(full).unwrap();
    cluster.wait_until_archived().await;
}

#[tokio::test]
async fn a_shard_that_comes_back_late_need_not_read_what_the_others_have_accepted_meanwhile() {
    let mut cluster = TestCluster::start_as(Spec { replicas: 1, ..spec(&[]) }).await;
    let (late, early): (Vec<_>, Vec<_>) =
        cluster.shards().await.into_iter().partition(|it| it.voters == [tollgate_topology::NodeId(3)]);
    let coin = cluster.coin_on(&late[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.local.cut_power();
    cluster.local.processes().filter(|it| it.name != "node-3").for_each(|it| it.start().unwrap());
    for _ in 0..100 {
        let outputs = Vec::from_iter((0..200).map(|_| to(&new_key(), 1)));
        let mint = cluster.sign(&with_home(&early[0], tollgate_payment::Draft::mint(0, outputs)));
        cluster.via(0).submit(&mint).await.unwrap();
    }
    for node in 0..2 {
        let is_empty = async || (cluster.admin(node).stats().await.ok()?.spool_records == 0).then_some(());
        eventually("empty spools", is_empty).await;
    }

    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&[coin]).await;
    // As the newest node, it reads the first store itself.
    let read = cluster.archive_metric(2, "bytes", "read").await;
    assert!(read < f64::from(100 * 200 * 32), "it has read them all");
}

/// The validators are the newest nodes, and so the readers.
fn with_readers() -> Spec {
    Spec { validators: 2, ..spec(&[("log_level", "info,tollgate_archiver::readings=debug")]) }
}

#[tokio::test]
async fn leaders_list_only_their_own_streams_after_a_power_cut() {
    let mut cluster = TestCluster::start_with_shards(48, with_readers()).await;
    let (shards, alice) = (cluster.shards().await, &cluster.alice);
    let coins = join_all(shards.iter().map(|it| cluster.coin_on(it, alice))).await;
    cluster.wait_until_archived().await;
    cluster.wait_until_marks_are_copied().await;
    cluster.local.cut_power();
    let cut = Instant::now();
    cluster.start_nodes_and_then_witnesses().await;
    cluster.assert_spendable(&coins).await;
    // The metric of listings would also count those of seals, which may come at any time.
    let logs = cluster.local.nodes().iter().map(|it| fs::read_to_string(it.log_path()).unwrap());
    let shards_served = |line: &str| -> Option<usize> {
        line.split_once("read the ends of store")?.1.split_whitespace().nth(2)?.parse().ok()
    };
    let rounds = Vec::from_iter(logs.map(|log| Vec::from_iter(log.lines().filter_map(shards_served))));
    let readings = Vec::from_iter(rounds.iter().map(Vec::len));
    assert!(readings[..3] == [0; 3] && readings[3..].iter().sum::<usize>() >= 2, "{readings:?}");
    // A round first gathers questions for 10 ms for each shard. Each of two stores may have watermarks in two spans.
    let most = 2 * 2 * cut.elapsed().as_millis() as usize / (10 * shards.len());
    assert!(readings.iter().all(|it| *it <= most), "{readings:?} are more than {most}");
    assert!(rounds.concat().iter().any(|it| *it > 1), "no round is shared: {rounds:?}");
}

#[tokio::test]
async fn a_shard_that_went_back_learns_so_from_its_readers_and_does_not_believe_those_with_old_copies() {
    let mut cluster = TestCluster::start_as(with_readers()).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    let [copy, mirrors_copy] = cluster.copy_stores();
    let [first, rival] = [1, 0].map(|home| cluster.spend_at(&shards[home], coin));
    cluster.via(0).submit(&first).await.unwrap();
    for store in cluster.local.archive_dirs() {
        eventually("the uploads", async || (cluster.payments_in(&store).await? == 2).then_some(())).await;
    }
    cluster.local.cut_power();
    cluster.put_back_old_marks();
    cluster.local.processes().for_each(swap_disk);

    for have_copies in [false, true] {
        cluster.local.cut_power();
        for reader in [3, 4].into_iter().filter(|_| have_copies) {
            cluster.local.node_mut(reader).set("archive", copy.display());
            cluster.local.node_mut(reader).set("archive_mirrors", format!("[{mirrors_copy:?}]"));
        }
        cluster.start_nodes_and_then_witnesses().await;
        cluster.wait_for_alarm(AlarmKind::ArchiveMismatch, &format!("payment {}", first.id())).await;
        cluster.assert_refuses(0, first.id(), &rival).await;
    }
}

#[tokio::test]
async fn readers_that_are_frozen_or_dead_hold_up_no_shard() {
    let (mut cluster, coins) = cut_the_power_of(TestCluster::start_as(with_readers()).await).await;
    cluster.local.node_mut(4).start().unwrap();
    eventually("the reader", async || cluster.admin(4).metrics().await.ok()).await;
    cluster.local.node_mut(4).pause();
    for number in ALL {
        cluster.local.node_mut(number).start().unwrap();
        cluster.local.witness_mut(number).start().unwrap();
    }
    cluster.clients.truncate(3);
    cluster.assert_spendable(&coins).await;
}

/// The first reader of the first store finds every probe, and then waits for each segment.
#[tokio::test]
async fn a_reader_whose_reading_goes_on_and_on_holds_up_no_shard_for_long() {
    let cluster = TestCluster::start_as(with_readers()).await;
    let coins = cluster.coins(24).await;
    cluster.wait_until_archived().await;
    let (mut cluster, _) = cut_the_power_of(cluster).await;
    let [library, link] = ["hung_mount.so", "hung"].map(|name| cluster.local.dir().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/hung_mount.c");
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    symlink(cluster.local.archive_dir().join(names::streams(0)), &link).unwrap();
    let variables = [("LD_PRELOAD", &library), ("HUNG_MOUNT", &link)];
    let variables = variables.map(|(name, path)| (name.into(), path.display().to_string()));
    cluster.local.node_mut(4).env.extend(variables);
    cluster.start_nodes_and_then_witnesses().await;
    cluster.assert_spendable(&coins).await;
    let log = fs::read_to_string(cluster.local.node(4).log_path()).unwrap();
    assert!(!log.contains("read the ends of store 0"), "its reading did not hang");
}
