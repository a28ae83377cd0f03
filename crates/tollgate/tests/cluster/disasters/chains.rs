//! Seeded chains of restores and drills, beside exporters. After each, the new cluster knows every ack, and nothing is spent again.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::process::Child;
use tollgate_client::PaymentState;
use tollgate_export::show_time;
use tollgate_payment::{Draft, Expiry, Input, SignedPayment};

use super::*;
use crate::support::to;

const RESTORES: usize = 3;
/// The exporter's steps end at multiples of these.
const PERIODS: [&str; 4] = ["300ms", "1m", "30m", "30m"];

struct Chain {
    random: StdRng,
    cluster: TestCluster,
    /// The first one's folder holds the stores.
    ended: Vec<TestCluster>,
    stores: [PathBuf; 2],
    exporters: Vec<Child>,
    mints: Vec<SignedPayment>,
    spends: Vec<SignedPayment>,
    spent: Vec<Input>,
}

#[tokio::test]
async fn chain_0_forgets_no_ack() {
    play(0).await;
}

#[tokio::test]
async fn chain_1_forgets_no_ack() {
    play(1).await;
}

#[tokio::test]
async fn chain_2_forgets_no_ack() {
    play(2).await;
}

/// `TOLLGATE_CHAIN_SEED` is added to each seed, to try others.
async fn play(seed: u64) {
    let seed = seed + std::env::var("TOLLGATE_CHAIN_SEED").map_or(0, |it| it.parse().unwrap());
    let cluster = TestCluster::start_with_shards(2, spec(3)).await;
    let (stores, random) = (cluster.local.archive_dirs(), StdRng::seed_from_u64(seed));
    let (ended, exporters, mints, spends, spent) = Default::default();
    let mut chain = Chain { random, cluster, ended, stores, exporters, mints, spends, spent };
    for _ in 0..RESTORES {
        chain.restart_exporters();
        chain.pay().await;
        if chain.random.random_bool(0.4) {
            Box::pin(chain.drill()).await;
        }
        Box::pin(chain.restore()).await;
        chain.check(&chain.cluster).await;
        chain.cluster.accept_all(&chain.mints).await;
        chain.cluster.assert_spent(&chain.spent).await;
        assert_eq!(chain.cluster.audit().await.minted, chain.mints.len() as u128);
    }
    wait_until_archived(&chain.stores).await;
    let audit = chain.cluster.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}

impl Chain {
    /// Those that are not stopped run on through the restore.
    fn restart_exporters(&mut self) {
        let (workers, every) = (self.random.random_range(1..=2), *PERIODS.choose(&mut self.random).unwrap());
        println!("{workers} workers export every {every}");
        let start = |worker: usize| {
            let words = format!("export --every {every} --workers {workers} --worker {worker}");
            let mut command = tokio::process::Command::from(self.cluster.local.command());
            command.args(words.split(' ')).kill_on_drop(true).spawn().unwrap()
        };
        self.exporters = (0..workers).map(start).collect();
    }

    async fn pay(&mut self) {
        let cluster = &self.cluster;
        if self.random.random_bool(0.5) {
            println!("shards split");
            let mut settings =
                eventually("a status", async || cluster.admin(0).status().await.ok()).await.settings;
            settings.split_coins = 6;
            eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
        }
        let expiry = Expiry::after(Duration::from_secs(3_000));
        let mint =
            |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]).expiring(expiry));
        let mints = Vec::from_iter((0..12).map(mint));
        cluster.accept_all(&mints).await;
        let coins = Vec::from_iter(mints.iter().step_by(2).map(|it| it.payment().spend(0)));
        let spends = Vec::from_iter(coins.iter().map(|coin| cluster.spend(&[*coin])));
        cluster.accept_all(&spends).await;
        self.mints.extend(mints);
        self.spends.extend(spends);
        self.spent.extend(coins);
        if self.random.random_bool(0.3) {
            println!("an ID is sealed");
            let mint = cluster.short_lived_mint(0, Duration::from_secs(2)).await;
            cluster.move_horizons_past(mint.id().expiry()).await;
            self.mints.push(mint);
        }
    }

    fn new_spec(&mut self) -> Spec {
        Spec { shards: Some(self.random.random_range(1..=3)), ..spec(3) }
    }

    async fn drill(&mut self) {
        println!("a drill");
        wait_until_archived(&self.stores).await;
        let local = Plan::make(self.cluster.local.dir(), "--drill").found(self.new_spec(), &[]).unwrap();
        self.check(&start(local, &self.cluster.issuer, &self.cluster.alice).await).await;
    }

    async fn restore(&mut self) {
        let workers = format!("--workers {}", self.exporters.len());
        let mut flags = format!("--retire {workers}");
        let kind = *["archived", "until", "salvaged"].choose(&mut self.random).unwrap();
        println!("a restore: {kind}");
        if kind == "until" {
            flags += &format!(
                " --by-timestamp --until {}",
                show_time(UNIX_EPOCH.elapsed().unwrap().as_micros() as u64)
            );
        }
        if kind != "salvaged" {
            wait_until_archived(&self.stores).await;
        }
        self.cluster.local.kill_all();
        let folder = self.cluster.local.dir().to_owned();
        if kind == "salvaged" {
            try_plan(&folder, &flags).unwrap();
            let mut disks = Vec::from_iter(self.cluster.local.nodes().iter().map(|it| it.data_dir()));
            disks.shuffle(&mut self.random);
            for disk in disks {
                try_restore(&folder, &format!("salvage --admin-dir admin --data-dir {}", disk.display()))
                    .unwrap();
            }
        }
        let plan = Plan::make(&folder, &flags);
        self.cluster.local.cut_power();
        let local = plan.found(self.new_spec(), &Vec::from_iter(workers.split(' '))).unwrap();
        let new = start(local, &self.cluster.issuer, &self.cluster.alice).await;
        self.ended.push(std::mem::replace(&mut self.cluster, new));
    }

    async fn check(&self, cluster: &TestCluster) {
        for payment in self.mints.iter().chain(&self.spends) {
            assert_eq!(cluster.via(0).status(payment.id()).await.unwrap(), PaymentState::Accepted);
        }
        cluster.assert_spent(&self.spent).await;
    }
}
