//! Nodes, the index's readers and its databases are killed while shards split. Every balance that the index gave meanwhile
//! must be right for its time, every balance must end as the ledger's, and every webhook must arrive.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::task::JoinSet;
use tollgate_bench::{audit_when_quiet, endpoints_of};
use tollgate_client::Client;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_index_rig::{Behaviour, IndexApi, IndexProcess, Postgres, Receiver, number};
use tollgate_payment::{Address, Payment, PublicKey};

use super::Scenario;
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new("index", "Kill nodes, the index's readers and its databases, during splits", |harness| {
        Box::pin(play(harness))
    })
};

const WATCHED_OWNERS: usize = 40;
const CHECKS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Reader,
    Database,
    Node,
    /// The receiver of the webhooks answers with errors.
    Receiver,
    All,
}

/// An owner, a time, and the balance that the index gave for it.
type Sample = (PublicKey, u64, i128);

/// The ledger, added up from the feed with none of the index's code.
#[derive(Default)]
struct Books {
    /// Each owner's balance and count of coins.
    totals: HashMap<PublicKey, (i128, i64)>,
    /// For each watched owner, each payment's timestamp, ID and gain.
    histories: HashMap<PublicKey, Vec<(u64, String, i128)>>,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let endpoints = endpoints_of(&harness.cluster)?;
    // The harness checks the feed against the acks, and this scenario checks the index against the feed.
    harness.read_feed(endpoints.clone());
    let (client, receiver) = (Client::new(endpoints)?, Receiver::start(Behaviour::Accept).await?);
    let mut servers = [Postgres::new(&[]).await?, Postgres::new(&[]).await?];
    let reader = |number: u16| {
        let flags =
            ["--allow-webhooks-to", "127.0.0.1/32", "--readers", "2", "--reader", &number.to_string()];
        IndexProcess::new(&harness.cluster, number, &servers.each_ref().map(Postgres::url), &flags)
    };
    let mut readers = [reader(0)?, reader(1)?];
    let (api, keys) = (readers[0].api.clone(), harness.recording_client.stock.keys());
    let watched = Vec::from_iter(keys.iter().skip(5).step_by(3).take(WATCHED_OWNERS).map(|key| key.public()));
    for owner in &watched {
        api.set_webhook(*owner, &receiver.url, Receiver::SECRET).await?;
    }
    let (_, hooked_us) = client.present().await?.latest();
    let (samples, mut samplers) = (Arc::default(), JoinSet::new());
    readers
        .iter()
        .for_each(|it| _ = samplers.spawn(sample(it.api.clone(), watched.clone(), Arc::clone(&samples))));

    let founding_shards = harness.operator.status().await?.shards.len();
    let split_coins = (harness.report.coins / (3 * founding_shards as u64)).max(1);
    harness.operator.configure(|settings| settings.split_coins = split_coins).await?;
    let faults = [Fault::Reader, Fault::Database, Fault::Node, Fault::Receiver, Fault::All];
    for (round, fault) in faults.into_iter().cycle().enumerate() {
        if round >= faults.len() && !harness.goes_on() {
            break;
        }
        let (node, one) = (harness.any_node(), harness.random.random_range(0..2));
        harness.fault(format_args!("{fault:?} fails"));
        match fault {
            Fault::Reader => readers[one].kill(),
            Fault::Database => servers[one].kill(),
            Fault::Node => harness.kill(&[node]),
            Fault::Receiver => receiver.behave(Behaviour::Fail),
            Fault::All => {
                harness.kill(&[node]);
                servers.iter_mut().for_each(Postgres::kill);
                readers.iter_mut().for_each(IndexProcess::kill);
            }
        }
        let seconds = harness.random.random_range(0.2..2.0);
        harness.wait(seconds).await;
        harness.end_faults()?;
        receiver.behave(Behaviour::Accept);
        for server in &mut servers {
            server.start().await?;
        }
        for reader in &mut readers {
            ensure!(!reader.has_exited(), "a reader has stopped by itself: {}", reader.log());
            reader.start()?;
        }
        harness.wait_until_ready(&[node]).await?;
        harness.wait(1.0).await;
    }
    harness.settle().await?;
    ensure!(
        harness.operator.status().await?.shards.len() > founding_shards,
        "no shard split, so that was not tested"
    );
    harness.stop_load().await?;
    samplers.shutdown().await;

    let books = Books::read(harness, &client, &watched).await?;
    let samples = std::mem::take(&mut *samples.lock());
    books.check_samples(&samples)?;
    books.check_balances(&api).await?;
    let due = books.histories.iter().flat_map(|(owner, history)| {
        history.iter().filter(|it| it.0 > hooked_us).map(|it| (Address(*owner).to_string(), it.1.clone()))
    });
    let due = HashSet::from_iter(due);
    ensure!(
        !due.is_empty() && !samples.is_empty(),
        "no watched owner was paid or seen, so that was not tested"
    );
    let missing = async |_: &Harness| {
        let count = due.difference(&told(&receiver)).count();
        (count > 0).then(|| format!("{count} of {} webhooks have not arrived", due.len()))
    };
    harness.wait_until(missing).await?;
    let real = books
        .histories
        .iter()
        .flat_map(|(owner, all)| all.iter().map(|it| (Address(*owner).to_string(), it.1.clone())));
    ensure!(
        told(&receiver).is_subset(&real.collect()),
        "a webhook has told of a payment that was not accepted"
    );
    harness.report.figure("balances", books.totals.len() as f64);
    harness.report.figure("balances_during_faults", samples.len() as f64);
    harness.report.figure("webhooks", due.len() as f64);
    Ok(())
}

async fn sample(api: IndexApi, owners: Vec<PublicKey>, samples: Arc<Mutex<Vec<Sample>>>) {
    for &owner in owners.iter().cycle() {
        if let Ok(answer) = api.get(owner, "balance").await {
            samples.lock().push((
                owner,
                number(&answer["complete_until_us"]) as u64,
                number(&answer["balance"]),
            ));
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// The owner and the payment of each webhook.
fn told(receiver: &Receiver) -> HashSet<(String, String)> {
    let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
    receiver
        .accepted()
        .iter()
        .map(|(_, it)| (text(&it["data"]["owner"]), text(&it["data"]["payment"]["id"])))
        .collect()
}

impl Books {
    async fn read(harness: &Harness, client: &Client, watched: &[PublicKey]) -> Result<Self> {
        let endpoints = endpoints_of(&harness.cluster)?;
        let (audit, present) = (audit_when_quiet(&endpoints[0]).await?, client.present().await?);
        let mut feed = FeedReader::new(endpoints, FeedCursor::default(), OwnerFilter::default())?;
        let mut books =
            Self { histories: watched.iter().map(|it| (*it, Vec::new())).collect(), ..Self::default() };
        while !present.is_reached_by(feed.cursor()) {
            for accepted in feed.next().await? {
                let payment = Payment::of_valid_bytes(accepted.signed);
                for (coin, sign) in
                    payment.inputs().map(|it| (it, -1)).chain(payment.coins().map(|it| (it, 1)))
                {
                    let (gain, totals) = (
                        i128::from(sign) * i128::from(coin.amount.get()),
                        books.totals.entry(coin.owner).or_default(),
                    );
                    *totals = (totals.0 + gain, totals.1 + sign);
                    if let Some(history) = books.histories.get_mut(&coin.owner) {
                        history.push((accepted.timestamp, accepted.id.to_string(), gain));
                    }
                }
            }
        }
        let sums = books.totals.values().fold((0, 0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
        ensure!(
            sums == (audit.unspent as i128, audit.coins as i64),
            "the feed adds up to {sums:?}, unlike {audit:?}"
        );
        Ok(books)
    }

    fn check_samples(&self, samples: &[Sample]) -> Result<()> {
        for (owner, time_us, balance) in samples {
            let truth: i128 = self.histories[owner].iter().filter(|it| it.0 <= *time_us).map(|it| it.2).sum();
            ensure!(truth == *balance, "{owner} had {truth} at {time_us}, and the index said {balance}");
        }
        Ok(())
    }

    async fn check_balances(&self, api: &IndexApi) -> Result<()> {
        // One owner of each database waits, and all the others then need not.
        for owner in [self.totals.keys().min(), self.totals.keys().max()].into_iter().flatten() {
            api.get(*owner, "balance?wait_for=now").await?;
        }
        let check = async |(owner, truth): (&PublicKey, &(i128, i64))| {
            let answer = api.get(*owner, "balance").await?;
            let is_right = (number(&answer["balance"]), answer["coins"].as_i64()) == (truth.0, Some(truth.1));
            ensure!(is_right, "{owner} has {truth:?}, and the index says {answer}");
            Ok(())
        };
        stream::iter(&self.totals).map(check).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }
}
