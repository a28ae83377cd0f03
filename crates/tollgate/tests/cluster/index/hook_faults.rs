//! Shops change their webhooks and are paid, while processes die and pause, databases go back, and stores are down in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;
use tollgate_index_rig::{Behaviour, Disk, Receiver};

use super::copies::{block_locker, unblock_locker};
use super::webhooks::told;
use super::*;

const FAULTS: usize = 14;

struct Shop {
    key: SecretKey,
    random: Xoshiro256PlusPlus,
    paid: BTreeSet<String>,
    /// While its webhook is set, each receiver has the payments since that was confirmed.
    receivers: Vec<(Receiver, Option<BTreeSet<String>>)>,
}

impl Shop {
    /// Gives the status, which is 409 if an earlier try may have been served.
    async fn ask(&self, api: &IndexApi, method: Method, rest: &str, url: &str) -> (u16, Value) {
        let revision = &api.get(self.key.public(), "webhooks").await.unwrap()["revision"];
        let request = api.about(method, self.key.public(), &format!("webhooks{rest}?revision={revision}"));
        IndexApi::answer(request.json(&json!({ "url": url, "secret": Receiver::SECRET }))).await.unwrap()
    }

    /// A removal comes after a setting, so that it has an ID even if a store hides the webhook. Returns once it is confirmed.
    async fn change(&mut self, apis: &[IndexApi]) {
        let (number, keeps) = (self.random.random_range(0..2), self.random.random_bool(0.75));
        loop {
            let (api, url) = (&apis[self.random.random_range(0..2)], &self.receivers[number].0.url);
            let (mut status, hook) = self.ask(api, Method::POST, "", url).await;
            if status == 200 && !keeps {
                status =
                    self.ask(api, Method::DELETE, &format!("/{}", hook["id"].as_str().unwrap()), url).await.0;
            }
            assert!(matches!(status, 200 | 204 | 404 | 409), "{status}");
            if status < 300 {
                let owed = &mut self.receivers[number].1;
                return *owed = keeps.then(|| owed.take().unwrap_or_default());
            }
        }
    }

    async fn be_paid(&mut self, cluster: &TestCluster) -> String {
        let id = mint(cluster, &self.key, &[1], b"").await.id().to_string();
        self.receivers.iter_mut().flat_map(|it| &mut it.1).for_each(|owed| _ = owed.insert(id.clone()));
        self.paid.insert(id.clone());
        id
    }

    async fn check(&mut self, cluster: &TestCluster, apis: &[IndexApi]) {
        let set = BTreeSet::from_iter(
            self.receivers.iter().filter(|it| it.1.is_some()).map(|it| json!(it.0.url).to_string()),
        );
        for api in apis {
            let is_right = async || {
                let list = api.get(self.key.public(), "webhooks").await.unwrap();
                let urls = list["webhooks"].as_array()?.iter().map(|it| it["url"].to_string());
                (BTreeSet::from_iter(urls) == set).then_some(())
            };
            eventually("the confirmed webhooks", is_right).await;
        }
        let last = self.be_paid(cluster).await;
        for api in apis {
            let balance = api.get(self.key.public(), "balance?wait_for=now").await.unwrap();
            assert_eq!(number(&balance["balance"]), self.paid.len() as i128);
        }
        for (receiver, owed) in &self.receivers {
            let has_all = async || owed.iter().all(|it| it.is_subset(&told(receiver))).then_some(());
            eventually("every payment since the webhook was set", has_all).await;
        }
        for (receiver, owed) in &self.receivers {
            assert!(told(receiver).is_subset(&self.paid));
            assert_eq!(told(receiver).contains(&last), owed.is_some());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmed_changes_stand_and_no_payment_is_missed() {
    let seeds = std::env::var("TOLLGATE_WEBHOOK_SEEDS").map_or(1, |it| it.parse().unwrap());
    for seed in 0..seeds {
        eprintln!("seed {seed}");
        run(Xoshiro256PlusPlus::seed_from_u64(seed)).await;
    }
}

async fn run(mut random: Xoshiro256PlusPlus) {
    let (cluster, mut shops) = (small_cluster().await, Vec::new());
    for _ in 0..6 {
        let receivers =
            join_all([(); 2].map(async |()| (Receiver::start(Behaviour::Accept).await.unwrap(), None))).await;
        let random = Xoshiro256PlusPlus::seed_from_u64(random.random());
        shops.push(Shop { key: new_key(), random, paid: BTreeSet::new(), receivers });
    }
    // Each process has a file of its own, and both may use the server. A database that was left for a while is an old one.
    let mut disks =
        Vec::from_iter(join_all([false, false, true].map(Disk::empty)).await.into_iter().map(Result::unwrap));
    let start = |number: usize, disk: &Disk| index_on(&cluster, number as u16, &[disk.location()], &LOOPBACK);
    let mut indexes = [0, 1].map(|it| start(it, &disks[2]));
    let (apis, is_over) = (indexes.each_ref().map(|it| it.api.clone()), std::cell::Cell::new(false));
    let trade = join_all(shops.iter_mut().map(async |shop| {
        while !is_over.get() {
            shop.change(&apis).await;
            shop.be_paid(&cluster).await;
            sleep(Duration::from_millis(shop.random.random_range(0..3000))).await;
        }
    }));
    let faults = async {
        let (stores, mut down) = (cluster.local.archive_dirs(), None);
        for _ in 0..FAULTS {
            sleep(Duration::from_millis(random.random_range(300..1500))).await;
            let number = random.random_range(0..2);
            match random.random_range(0..7) {
                0..3 => {
                    down.take().into_iter().for_each(unblock_locker);
                    down = random.random_bool(0.8).then(|| block_locker(&stores[number]));
                }
                3 => {
                    indexes[number].signal(Signal::STOP);
                    sleep(Duration::from_millis(random.random_range(0..2000))).await;
                    indexes[number].signal(Signal::CONT);
                }
                fault => {
                    indexes[number].kill();
                    if fault == 4 {
                        disks[number] = Disk::empty(false).await.unwrap();
                    }
                    indexes[number] = start(number, &disks[if fault == 6 { 2 } else { number }]);
                }
            }
        }
        down.into_iter().for_each(unblock_locker);
        is_over.set(true);
    };
    tokio::join!(trade, faults);
    join_all(shops.iter_mut().map(|it| it.check(&cluster, &apis))).await;
}
