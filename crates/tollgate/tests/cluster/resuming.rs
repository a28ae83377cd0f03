//! Where the fault model has a cluster wait, it acks nothing and says why. Every shard acks within 10 s of the cause's end.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout_at};
use tollgate_admin::{AlarmKind, ShardStatus};
use tollgate_client::Error;
use tollgate_local::Spec;
use tollgate_payment::{Draft, Input};

use crate::archive::spec;
use crate::backups::{A_WHILE, swap_disk};
use crate::commands::{refusal_of, tollgate};
use crate::programs::run;
use crate::support::*;

const LIMIT: Duration = Duration::from_secs(10);

/// A cluster, and the coins that it has spent on every shard.
struct Scene {
    cluster: TestCluster,
    shards: Vec<ShardStatus>,
    spent: Vec<Input>,
}

impl Scene {
    async fn start(witnesses: usize) -> Self {
        Self::start_as(Spec { witnesses, ..spec(&[]) }).await
    }

    async fn start_as(spec: Spec) -> Self {
        let cluster = TestCluster::start_as(spec).await;
        cluster.wait_until_stores_are_known().await;
        cluster.wait_for_new_rosters().await;
        let shards = cluster.shards().await;
        let mut scene = Self { cluster, shards, spent: Vec::new() };
        scene.every_shard_acks_within(PATIENCE, Instant::now()).await;
        scene
    }

    async fn every_shard_acks_within(&mut self, limit: Duration, since: Instant) {
        let cluster = &self.cluster;
        let mints = join_all(self.shards.iter().map(|shard| cluster.coin_on(shard, &cluster.alice)));
        let coins = timeout_at(since + limit, mints).await.expect("some shard has acked nothing in time");
        cluster.assert_spent(&self.spent).await;
        cluster.assert_spendable(&coins).await;
        self.spent.extend(coins);
    }

    async fn goes_on(&mut self) {
        self.every_shard_acks_within(LIMIT, Instant::now()).await;
    }

    /// Neither a new payment nor a second spend is accepted.
    async fn acks_nothing(&self) {
        let cluster = &self.cluster;
        let client = cluster.via(0).with_deadline(A_WHILE);
        let mint = |shard| cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&new_key(), 1)])));
        let second_spends = self.spent.iter().map(|&coin| cluster.spend(&[coin]));
        let payments = Vec::from_iter(self.shards.iter().map(mint).chain(second_spends));
        let answers = join_all(payments.iter().map(|payment| client.submit(payment))).await;
        assert!(answers.iter().all(Result::is_err), "{answers:?}");
        let is_rejected = |it: &Result<(), Error>| matches!(it, Err(Error::Rejected(_)));
        assert!(!answers[..self.shards.len()].iter().any(is_rejected), "{answers:?}");
    }

    fn start_the_stopped(&mut self) {
        self.cluster.local.processes().filter(|it| it.pid().is_none()).for_each(|it| it.start().unwrap());
    }

    /// Starts the stopped cluster without that store.
    async fn waits_for_store(&mut self, number: usize) -> PathBuf {
        let store = self.cluster.local.archive_dirs()[number].clone();
        fs::rename(&store, store.with_extension("away")).unwrap();
        self.start_the_stopped();
        self.cluster.wait_for_alarm(AlarmKind::ArchiveUnusable, &store.display().to_string()).await;
        self.acks_nothing().await;
        store
    }

    /// The first trio's witnesses are 0 to 2, and witness 3 is a spare in the zone of witness 0.
    async fn kill_witnesses_in_turn(&mut self) {
        self.wait_until_unused(3).await;
        self.cluster.local.witness_mut(0).kill();
        self.goes_on().await;
        self.wait_until_unused(0).await;
        self.cluster.local.witness_mut(1).kill();
        self.goes_on().await;
        fs::remove_dir_all(self.cluster.local.witness(0).data_dir()).unwrap();
        self.cluster.local.witness_mut(0).start().unwrap();
        self.cluster.local.witness_mut(0).wait_until_ready().await.unwrap();
        self.goes_on().await;
    }

    async fn wait_until_unused(&self, number: usize) {
        let is_unused = async || {
            let status = self.cluster.admin(0).status().await.ok()?;
            (status.groups_of(status.witnesses[number].id) == 0).then_some(())
        };
        eventually("a spare to be in", is_unused).await;
    }
}

fn bring_back(store: &Path) {
    fs::rename(store.with_extension("away"), store).unwrap();
}

#[tokio::test]
async fn after_a_power_cut_beside_a_silent_store_payments_go_on_once_it_is_back() {
    let mut scene = Scene::start(3).await;
    scene.cluster.wait_until_marks_are_copied().await;
    scene.cluster.local.cut_power();
    bring_back(&scene.waits_for_store(1).await);
    scene.goes_on().await;
}

/// With tokens, each request of the command first waits for a shard to confirm its token.
#[tokio::test]
async fn after_a_power_cut_beside_a_silent_store_payments_go_on_once_it_is_given_up() {
    let mut scene = Scene::start_as(Spec { secure: true, ..spec(&[]) }).await;
    scene.cluster.wait_until_marks_are_copied().await;
    scene.cluster.local.cut_power();
    let lost = scene.waits_for_store(1).await;
    let give_up = |stores| tollgate(&scene.cluster, &format!("give-up-store {stores} --no-disk-went-back"));
    let both = format!("{} {}", scene.cluster.local.archive_dir().display(), lost.display());
    assert!(refusal_of(give_up(both)).contains("answers here"));

    let began = Instant::now();
    run(&mut give_up(lost.display().to_string()));
    scene.every_shard_acks_within(LIMIT, began).await;
}

#[tokio::test]
async fn a_full_start_with_old_disks_goes_on_and_waits_only_for_a_silent_store() {
    let mut scene = Scene::start(3).await;
    scene.cluster.back_up().await;
    scene.every_shard_acks_within(PATIENCE, Instant::now()).await;
    scene.cluster.local.cut_power();
    swap_disk(scene.cluster.local.witness_mut(0));
    scene.start_the_stopped();
    scene.goes_on().await;

    scene.cluster.wait_for_new_rosters().await;
    scene.cluster.local.cut_power();
    swap_disk(scene.cluster.local.witness_mut(0));
    swap_disk(scene.cluster.local.node_mut(1));
    bring_back(&scene.waits_for_store(0).await);
    scene.goes_on().await;
}

#[tokio::test]
async fn with_spares_in_two_zones_payments_outlast_a_dead_witness_in_every_zone() {
    let mut scene = Scene::start(5).await;
    scene.kill_witnesses_in_turn().await;
    scene.wait_until_unused(1).await;
    scene.cluster.local.witness_mut(2).kill();
    scene.goes_on().await;

    scene.cluster.local.start().await.unwrap();
    scene.cluster.wait_for_new_rosters().await;
    scene.cluster.local.cut_power();
    scene.start_the_stopped();
    scene.goes_on().await;
}

#[tokio::test]
async fn the_two_witnesses_of_one_zone_commit_nothing_until_the_others_are_back() {
    let mut scene = Scene::start(4).await;
    scene.kill_witnesses_in_turn().await;
    scene.cluster.local.witness_mut(2).kill();
    scene.cluster.wait_for_alarm(AlarmKind::AwaitingWitnesses, "").await;
    scene.acks_nothing().await;
    scene.start_the_stopped();
    scene.goes_on().await;
}
