//! One ledger goes through all that the manual describes, under load. After each step, each store alone restores every ack.

use std::cell::{Cell, RefCell};
use std::fs;
use std::time::Duration;

use futures::future::join_all;
use tokio::task::{JoinSet, LocalSet, spawn_blocking};
use tollgate_archive::names;
use tollgate_client::{FoundPayment, feed::FeedCursor};
use tollgate_payment::{Appointment, Draft, Expiry, Input, Issuer, Placement, SignedPayment};

use super::issuers::rotation;
use super::*;
use crate::archive::copy;
use crate::feed::clock_an_hour_ahead;
use crate::support::{new_key, to};

const CHAINS: usize = 4;
/// It keeps the load from growing with the machine's speed.
const BETWEEN_PAYMENTS: Duration = Duration::from_millis(100);

struct Life {
    cluster: TestCluster,
    stores: [PathBuf; 2],
    /// The unspent coin of each chain of payments.
    coins: Vec<Input>,
    expected: Expected,
    /// That of the clusters which are restored.
    spec: Spec,
    /// Each has stores of its own, so it is checked while life goes on.
    drills: JoinSet<()>,
}

#[derive(Clone)]
struct Expected {
    acked: Vec<SignedPayment>,
    /// All that has been minted.
    money: u128,
    issuer: SecretKey,
}

#[tokio::test]
async fn each_store_alone_restores_every_ack_all_through_a_ledgers_life() {
    LocalSet::new().run_until(Box::pin(live())).await;
}

async fn live() {
    let cluster = TestCluster::start_with_shards(2, spec(3)).await;
    let (stores, coins) = (cluster.local.archive_dirs(), cluster.coins(CHAINS).await);
    let expected = Expected { acked: Vec::new(), money: 10 * CHAINS as u128, issuer: cluster.issuer.clone() };
    let mut life = Life {
        cluster,
        stores,
        coins,
        expected,
        spec: Spec { shards: Some(2), ..spec(1) },
        drills: JoinSet::new(),
    };

    life.step("upgrade", Life::upgrade).await;
    life.step("rotate", Life::rotate).await;
    life.step("seal", Life::seal).await;
    life.step("export", async |it| it.run("export --once").await).await;
    life.step("move the archive", Life::move_archive).await;
    for store in 0..2 {
        life.step("replace a store", async |it| it.replace_store(store).await).await;
    }
    life.step("stop for an hour", Life::stop_for_an_hour).await;
    // The first cluster's folder holds the stores.
    let _first = life.restore().await;
    life.step("restore, and replace a store", async |it| it.replace_store(0).await).await;
    life.restore().await;
    life.step("restore again, and export", async |it| it.run("export --once").await).await;
    life.expected.check(&life.cluster).await;
    life.drills.join_all().await;
}

impl Life {
    async fn step(&mut self, name: &str, step: impl AsyncFnOnce(&mut Self)) {
        println!("{name}");
        let client = Client::new(self.cluster.endpoints.clone()).unwrap().with_deadline(2 * PATIENCE);
        let (ledger, alice) = (self.cluster.ledger, self.cluster.alice.clone());
        let (is_over, acked) = (Cell::new(false), RefCell::new(Vec::new()));
        let expiry = Expiry((present(&client).await / 1_000_000) as u32 + 3_000);
        let chain = async |mut coin| loop {
            let draft = Draft::repeatable_transfer(vec![coin], vec![to(&alice, 10)]);
            let draft = Draft { placement: Placement::Scatter, ..draft.expiring(expiry) };
            let payment = draft.seal().unwrap().sign(&ledger, &[&alice]).unwrap();
            client.submit(&payment).await.unwrap();
            coin = payment.payment().spend(0);
            acked.borrow_mut().push(payment);
            if is_over.get() {
                return coin;
            }
            tokio::time::sleep(BETWEEN_PAYMENTS).await;
        };
        let load = join_all(self.coins.clone().into_iter().map(chain));
        let step = async {
            step(self).await;
            is_over.set(true);
        };
        self.coins = tokio::join!(load, Box::pin(step)).0;
        self.expected.acked.extend(acked.take());

        let present = present(&client).await;
        for local in join_all(self.stores.iter().map(|store| self.drill(store, present))).await {
            let expected = self.expected.clone();
            self.drills.spawn_local(async move {
                expected.check(&start(local, &expected.issuer, &new_key()).await).await
            });
        }
    }

    async fn drill(&self, store: &Path, present: u64) -> LocalCluster {
        let source = Source::open(vec![Store::directory(store).unwrap()], None).await.unwrap();
        eventually("the uploads", async || {
            (source.lowest_watermark().await.unwrap() >= present).then_some(())
        })
        .await;
        let (folder, only) = (self.cluster.local.dir().to_owned(), format!("--archive {}", store.display()));
        self.run(&format!("audit --offline {only}")).await;
        let spec = self.spec.clone();
        let found = move || Plan::make(&folder, &format!("--drill {only}")).found(spec, &[]).unwrap();
        spawn_blocking(found).await.unwrap()
    }

    async fn run(&self, words: &str) {
        let mut command = tokio::process::Command::from(self.cluster.local.command());
        let output = command.args(words.split(' ')).kill_on_drop(true).output().await.unwrap();
        assert!(output.status.success(), "{words}: {output:?}");
    }

    /// The build stays the same. `released` upgrades what earlier ones have stored.
    async fn upgrade(&mut self) {
        for node in 0..3 {
            self.cluster.local.node_mut(node).restart().unwrap();
            self.cluster.local.wait_until_ready().await.unwrap();
        }
        self.run("upgrade").await;
    }

    async fn rotate(&mut self) {
        let old = std::mem::replace(&mut self.cluster.issuer, new_key());
        self.expected.issuer = self.cluster.issuer.clone();
        let rotation =
            rotation(self.cluster.ledger, 1, &Issuer::from(&old), &Issuer::from(&self.cluster.issuer));
        eventually("the rotation", async || self.cluster.admin(0).rotate(&rotation).await.ok()).await;
    }

    async fn seal(&mut self) {
        let cluster = &self.cluster;
        let short_lived = async || {
            let draft = Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]);
            let mint = draft.expiring(Expiry::after(Duration::from_secs(2))).seal().unwrap();
            let mint = Issuer::from(&cluster.issuer).propose(cluster.ledger, mint).finish().unwrap();
            cluster.via(0).submit(&mint).await.ok().map(|()| mint)
        };
        let mint = eventually("a mint before its expiry", short_lived).await;
        cluster.move_horizons_past(mint.id().expiry()).await;
        self.expected.acked.push(mint);
        self.expected.money += 1;
    }

    async fn move_archive(&mut self) {
        self.cluster.wait_until_stores_are_known().await;
        self.cluster.local.cut_power();
        self.stores = self.cluster.copy_stores();
        self.name_the_stores().await;
        for process in self.cluster.local.processes() {
            process.set("archive", self.stores[0].display());
            process.set("archive_mirrors", format!("[{:?}]", self.stores[1]));
        }
        self.cluster.local.start().await.unwrap();
        self.wait_until_believed().await;
    }

    async fn replace_store(&mut self, lost: usize) {
        self.wait_until_believed().await;
        let (store, other) = (&self.stores[lost], &self.stores[1 - lost]);
        let new = store.with_extension("new");
        for epoch in fs::read_dir(other.join(names::EPOCHS)).unwrap().map(Result::unwrap) {
            let folder = new.join(names::EPOCHS).join(epoch.file_name());
            eventually("the notes", async || epoch.path().join("notes").exists().then_some(())).await;
            copy(&epoch.path().join("notes"), &folder.join("notes"));
            fs::copy(epoch.path().join("epoch.json"), folder.join("epoch.json")).unwrap();
        }
        fs::copy(other.join(names::MANIFEST), new.join(names::MANIFEST)).unwrap();
        // A write that is under way may create the lost store's folder again.
        while fs::rename(&new, store).is_err() {
            fs::rename(store, store.with_extension(format!("lost-{}", rand::random::<u32>()))).unwrap();
        }
        self.name_the_stores().await;
        self.wait_until_believed().await;
    }

    async fn name_the_stores(&self) {
        let [first, second] = self.stores.each_ref().map(|it| it.display());
        self.run(&format!("move-archive --archive {first} --archive {second}")).await;
    }

    async fn wait_until_believed(&self) {
        for store in &self.stores {
            let identity = self.cluster.open_store(store).await.identity().await.unwrap();
            for node in self.cluster.local.nodes() {
                let checked = node.data_dir().join("archive-checked");
                let knows_it = async || fs::read_to_string(&checked).ok()?.contains(&identity).then_some(());
                eventually("the store to be believed", knows_it).await;
            }
        }
    }

    async fn stop_for_an_hour(&mut self) {
        self.cluster.local.cut_power();
        let clock = clock_an_hour_ahead(self.cluster.local.dir());
        self.spec.env.extend(clock.map(|(name, path)| (name.into(), path.display().to_string())));
        self.cluster.local.processes().for_each(|process| process.env.extend(self.spec.env.clone()));
        self.cluster.local.start().await.unwrap();
    }

    /// Returns the old cluster.
    async fn restore(&mut self) -> TestCluster {
        self.cluster.local.kill_all();
        let local = Plan::make(self.cluster.local.dir(), "--retire").found(self.spec.clone(), &[]).unwrap();
        self.cluster.local.cut_power();
        let new = start(local, &self.cluster.issuer, &self.cluster.alice).await;
        std::mem::replace(&mut self.cluster, new)
    }
}

impl Expected {
    async fn check(&self, restored: &TestCluster) {
        let client = restored.via(0);
        for some in self.acked.chunks(64) {
            for (acked, found) in
                some.iter().zip(join_all(some.iter().map(|it| client.payment(it.id()))).await)
            {
                assert!(
                    matches!(&found, Ok(FoundPayment::Accepted { signed, .. }) if **signed == *acked),
                    "{found:?}"
                );
            }
        }
        let (mut reader, present, mut fed) =
            (restored.reader(FeedCursor::default()), present(client).await, 0);
        while reader.complete_until() < present {
            fed +=
                tokio::time::timeout(PATIENCE, reader.next()).await.expect("the feed goes on").unwrap().len();
        }
        assert_eq!(fed, CHAINS + self.acked.len());
        assert_eq!(restored.audit().await.unspent, self.money);
        let issuers = eventually("the issuers", async || restored.admin(0).issuers().await.ok()).await;
        assert_eq!(Appointment::latest(&restored.ledger, &issuers.rotations).issuer, self.issuer.public());
    }
}

/// A ledger time that no ack so far is beyond.
async fn present(client: &Client) -> u64 {
    client.present().await.unwrap().latest().1
}
