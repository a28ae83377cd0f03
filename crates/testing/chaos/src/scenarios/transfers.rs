//! Callers repeat each other's keys, stall and die, while the index, its database and nodes are killed, and the database is
//! put back from a backup or lost. The ledger must then have exactly one payment for each key, or each part of a payout,
//! and it must be the one that every caller was told of.
//!
//! It then measures transfers among many wallets and from one merchant who starts with one coin, a payout to all those wallets,
//! and a transfer of a whole balance of small coins. Their sizes follow `--rate`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tollgate_bench::endpoints_of;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_client::index::{Index, refund_reference};
use tollgate_client::{
    Account, Client, Endpoint, KeyError, Message, Refund, SigningKey, TransferError, Transfers,
};
use tollgate_index_rig::{IndexProcess, Postgres, number};
use tollgate_payment::{Address, Amount, Draft, Output, Payment, PaymentId, PublicKey, SecretKey, Signer};

use super::Scenario;
use crate::harness::Harness;
use crate::record::{RecordEntry, RecordedExchange, RecordedReply, RecordedRequest};
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    adjust: |spec| spec.proxied = false,
    ..Scenario::new(
        "transfers",
        "Repeat transfers while callers, nodes and the index fail, and its database goes back",
        |it| Box::pin(play(it)),
    )
};

const PAYERS: usize = 24;
const CALLERS: u64 = 64;
/// Callers choose among so many of the latest keys, and a new one comes with every third call.
const OPEN_KEYS: u64 = 40;
const SALE: u64 = 100;
const REFUND: u64 = 15;
const SALES: usize = 30;
/// The default rate gives a million.
const SMALL_COINS_PER_RATE: usize = 50;
const PART_PAYEES: usize = 1_000;
/// A database that has gone back stops transfers for about 35 s.
const PATIENCE: Duration = Duration::from_secs(240);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Index,
    PausedIndex,
    Database,
    Node,
    /// The index's processes run on, and are not told.
    DatabaseFromBackup,
    DatabaseLostWithIndex,
}

/// What a key stands for. It follows from the seed and the key's number.
struct Job {
    payer: usize,
    payees: Vec<(Address, Amount)>,
    sale: Option<PaymentId>,
}

/// The callers, and all that they have been told.
struct World {
    seed: u64,
    payers: Vec<SecretKey>,
    /// They paid the first payer.
    sales: Vec<PaymentId>,
    /// One for each process of the index.
    doors: Vec<Transfers>,
    calls: AtomicU64,
    told: Mutex<HashMap<u64, HashSet<Vec<PaymentId>>>>,
    wrong: Mutex<Vec<String>>,
    is_over: AtomicBool,
}

/// A signer that sleeps first.
struct Slow(SecretKey, Duration);

impl SigningKey for Slow {
    fn key_name(&self) -> Signer {
        self.0.key_name()
    }

    fn sign_message(&self, message: Message) -> BoxFuture<'_, Result<Vec<u8>, KeyError>> {
        Box::pin(async move {
            sleep(self.1).await;
            self.0.sign_message(message).await
        })
    }
}

async fn play(harness: &mut Harness) -> Result<()> {
    // The callers are the load.
    harness.stop_load().await?;
    let client = Client::new(endpoints_of(&harness.cluster)?)?.with_deadline(PATIENCE);
    let mut server = Postgres::new(&["shared_buffers=1GB", "max_wal_size=4GB"]).await?;
    let process = |number, flags| IndexProcess::new(&harness.cluster, number, &[server.url()], flags);
    let mut processes = [process(0, &[])?, process(1, &["--api-only"])?];
    let door = |it: &IndexProcess| {
        Ok(Transfers::new(client.clone(), Index::new(Endpoint::new(&it.api.url)?)?).with_deadline(PATIENCE))
    };
    let doors = processes.iter().map(door).collect::<Result<Vec<_>>>()?;

    let payers = new_keys(harness, PAYERS);
    // Half have one coin, and the others many that differ, so that a second body need not conflict with the first.
    let coins = payers
        .iter()
        .zip(0..)
        .flat_map(|(key, at)| (0..1 + at % 2 * 60).map(move |it| (key, 1_000_000 + it)));
    let mut told = mint(harness, &client, coins).await?;
    let mut sales = Vec::new();
    for _ in 0..SALES {
        sales.extend(mint(harness, &client, [(&payers[0], SALE)].into_iter()).await?);
    }
    told.extend(&sales);
    let world = Arc::new(World {
        seed: harness.random.random(),
        payers,
        sales,
        doors: doors.clone(),
        calls: AtomicU64::default(),
        told: Mutex::default(),
        wrong: Mutex::default(),
        is_over: AtomicBool::default(),
    });
    let callers = JoinSet::from_iter((0..CALLERS).map(|it| world.clone().call_at_random(it)));
    world.progress().await?;
    inject_faults(harness, &world, &mut server, &mut processes).await?;
    world.is_over.store(true, Relaxed);
    callers.join_all().await;
    harness.recover().await?;
    world.finish().await?;

    let (rate, seconds) = (harness.report.rate as usize, (harness.seconds / 2).max(2));
    let (wallets, merchant) = (new_keys(harness, 5 * rate), new_keys(harness, 1));
    told.extend(mint(harness, &client, wallets.iter().chain(&merchant).map(|it| (it, 1 << 40))).await?);
    let hoarder = new_keys(harness, 1).remove(0);
    told.extend(mint(harness, &client, [(&hoarder, wallets.len() as u64)].into_iter()).await?);
    let payees = Arc::<[Address]>::from_iter(wallets.iter().map(|it| Address(it.public())));
    let owners = HashSet::from_iter(
        world.payers.iter().chain(&wallets).chain(&merchant).chain([&hoarder]).map(SecretKey::public),
    );
    for (payers, callers, [per_s, p50, p99, lag, index_cpu, postgres_cpu], aim) in [
        (
            wallets,
            rate / 5,
            [
                "transfers_per_s",
                "transfer_p50_ms",
                "transfer_p99_ms",
                "index_lag_s",
                "index_cpu_us",
                "postgres_cpu_us",
            ],
            20_000.0,
        ),
        (
            merchant,
            rate / 20,
            [
                "hot_transfers_per_s",
                "hot_p50_ms",
                "hot_p99_ms",
                "hot_index_lag_s",
                "hot_index_cpu_us",
                "hot_postgres_cpu_us",
            ],
            5_000.0,
        ),
    ] {
        let reader = &processes[0].api;
        reader.get(payers[0].public(), "balance?wait_for=now").await?;
        harness.note(format_args!("{} callers pay from {} wallets", callers.max(1), payers.len()));
        let (accounts, cpu) = (payers.into_iter().map(Account::from).collect(), || {
            [processes[0].cpu_time(), server.cpu_time()]
        });
        let (began, cpu_before) = (Instant::now(), cpu());
        let mut done =
            race(&doors[0], accounts, &payees, callers.max(1), Duration::from_secs(seconds)).await?;
        harness.report.at_least(Limit::Aim, per_s, done.len() as f64 / began.elapsed().as_secs_f64(), aim);
        let behind_us = i128::from(client.present().await?.latest().1)
            - number(&reader.status().await?["complete_until_us"]);
        harness.report.figure(lag, behind_us as f64 / 1e6);
        for (name, (after, before)) in
            [index_cpu, postgres_cpu].into_iter().zip(cpu().into_iter().zip(cpu_before))
        {
            harness.report.figure(name, after.saturating_sub(before).as_micros() as f64 / done.len() as f64);
        }
        done.sort_unstable();
        for (name, share) in [(p50, 50), (p99, 99)] {
            harness.report.figure(name, done[done.len() * share / 100].0.as_secs_f64() * 1e3);
        }
        told.extend(done.iter().map(|it| it.1));
    }

    let (from, began) = (Account::from(hoarder.clone()), Instant::now());
    let list = Vec::from_iter(payees.iter().map(|it| (*it, amount(1))));
    told.extend(doors[0].payout(&from, &list, "payout").await?);
    harness.report.figure("payout_payees", list.len() as f64);
    harness.report.figure("payout_s", began.elapsed().as_secs_f64());
    let dust = SMALL_COINS_PER_RATE * rate;
    told.extend(mint(harness, &client, std::iter::repeat_n((&hoarder, 1), dust)).await?);
    processes[0].api.get(hoarder.public(), "balance?wait_for=now").await?;
    let began = Instant::now();
    told.push(doors[0].transfer(&from, payees[0], amount(dust as u64), "all").await?);
    harness.report.figure("small_coins", dust as f64);
    harness.report.figure("small_coins_s", began.elapsed().as_secs_f64());
    judge(harness, &client, &world, &owners, told).await
}

async fn inject_faults(
    harness: &mut Harness,
    world: &World,
    server: &mut Postgres,
    processes: &mut [IndexProcess; 2],
) -> Result<()> {
    use Fault::*;
    let faults = [Index, Database, Node, DatabaseFromBackup, PausedIndex, Index, DatabaseLostWithIndex];
    for (round, fault) in faults.into_iter().cycle().enumerate() {
        if round >= faults.len() && !harness.goes_on() {
            break;
        }
        if let DatabaseFromBackup = fault {
            tokio::task::block_in_place(|| server.back_up())?;
            world.progress().await?;
        }
        let (node, one) = (harness.any_node(), harness.random.random_range(0..2));
        harness.fault(format_args!("{fault:?} fails"));
        match fault {
            Index => processes[one].kill(),
            PausedIndex => processes[one].signal(Signal::STOP),
            Database => server.kill(),
            Node => harness.kill(&[node]),
            DatabaseFromBackup => server.put_back()?,
            DatabaseLostWithIndex => {
                processes.iter_mut().for_each(IndexProcess::kill);
                server.run("DROP SCHEMA public CASCADE; CREATE SCHEMA public")?;
            }
        }
        let seconds = harness.random.random_range(0.2..2.0);
        harness.wait(seconds).await;
        harness.end_faults()?;
        server.start().await?;
        for process in processes.iter_mut() {
            ensure!(!process.has_exited(), "the index has stopped by itself: {}", process.log());
            process.signal(Signal::CONT);
            process.start()?;
        }
        harness.wait_until_ready(&[node]).await?;
        let name = if let DatabaseFromBackup | DatabaseLostWithIndex = fault {
            "wait_after_loss_s"
        } else {
            "wait_after_kill_s"
        };
        harness.report.worst(name, world.progress().await?);
    }
    Ok(())
}

fn new_keys(harness: &mut Harness, count: usize) -> Vec<SecretKey> {
    (0..count).map(|_| SecretKey::from_seed(&harness.random.random())).collect()
}

fn amount(units: u64) -> Amount {
    Amount::new(units).expect("an amount is positive")
}

async fn mint(
    harness: &Harness,
    client: &Client,
    coins: impl Iterator<Item = (&SecretKey, u64)>,
) -> Result<Vec<PaymentId>> {
    let outputs = Vec::from_iter(coins.map(|(key, units)| Output::new(key.public(), amount(units))));
    let mut ids = Vec::new();
    for outputs in outputs.chunks(PART_PAYEES) {
        let mint = harness.recording_client.sign(&Draft::mint(rand::random(), outputs.into()));
        client.submit(&mint).await?;
        ids.push(mint.id());
    }
    Ok(ids)
}

impl World {
    fn job(&self, key: u64) -> Job {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed ^ key);
        let (kind, payer) = (random.random_range(0..200), random.random_range(0..PAYERS));
        let mut payee = |payer: usize, units: u64| {
            (Address(self.payers[(payer + random.random_range(1..PAYERS)) % PAYERS].public()), amount(units))
        };
        match kind {
            0 => Job { payer, payees: (0..PART_PAYEES + 50).map(|_| payee(payer, 2)).collect(), sale: None },
            1..30 => Job { payer: 0, payees: vec![payee(0, REFUND)], sale: Some(self.sales[kind % SALES]) },
            _ => Job { payer, payees: vec![payee(payer, 1 + key % 90)], sale: None },
        }
    }

    async fn call(&self, key: u64, door: usize, stall: Duration) -> Result<(), TransferError> {
        let (Job { payer, payees, sale }, door) = (self.job(key), &self.doors[door]);
        let account = Account::of(Slow(self.payers[payer].clone(), stall)).expect("the key is sound");
        let paid = match sale {
            Some(sale) => {
                let refund = Refund { sale, amount: Some(payees[0].1), to: Some(payees[0].0) };
                door.refund(&account, refund, key.to_string()).await.map(|it| vec![it])
            }
            None => door.payout(&account, &payees, key.to_string()).await,
        };
        let paid = match paid {
            Err(TransferError::Refused { code, .. }) if code == "refund_exceeds_sale" => Vec::new(),
            paid => paid?,
        };
        self.told.lock().entry(key).or_default().insert(paid);
        Ok(())
    }

    async fn call_at_random(self: Arc<Self>, caller: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!self.seed ^ caller);
        let mut stalled = JoinSet::new();
        while !self.is_over.load(Relaxed) {
            let key = self.calls.fetch_add(1, Relaxed) / 3 + random.random_range(0..OPEN_KEYS);
            let (door, world) = (random.random_range(0..self.doors.len()), self.clone());
            let (stall_ms, life_ms) = match random.random_range(0..100) {
                0..4 => (random.random_range(0..25_000), 26_000),
                4..20 => (0, random.random_range(0..100)),
                _ => (0, 4_000),
            };
            let call = async move {
                let call = world.call(key, door, Duration::from_millis(stall_ms));
                if let Ok(Err(error)) = timeout(Duration::from_millis(life_ms), call).await {
                    world.wrong.lock().push(format!("key {key}: {error}"));
                }
            };
            if stall_ms > 0 {
                drop(stalled.spawn(call))
            } else {
                call.await
            }
            sleep(Duration::from_millis(random.random_range(0..200))).await;
        }
        stalled.join_all().await;
    }

    /// Waits until keys that nobody has used yet are paid, and returns the seconds that this took.
    async fn progress(&self) -> Result<f64> {
        let (began, fresh) = (Instant::now(), self.calls.load(Relaxed) / 3 + OPEN_KEYS);
        while self
            .told
            .lock()
            .iter()
            .filter(|(key, told)| **key >= fresh && !told.contains(&Vec::new()))
            .count()
            < 100
        {
            ensure!(began.elapsed() < PATIENCE, "transfers have stopped");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(began.elapsed().as_secs_f64())
    }

    /// Repeats every key that any caller may have used.
    async fn finish(&self) -> Result<()> {
        let keys = 0..self.calls.load(Relaxed) / 3 + OPEN_KEYS;
        let calls =
            stream::iter(keys).map(|key| self.call(key, key as usize % self.doors.len(), Duration::ZERO));
        Ok(calls.buffer_unordered(200).try_collect().await?)
    }
}

/// Each caller makes one transfer after another. Returns how long each took, and its ID.
async fn race(
    door: &Transfers,
    payers: Arc<[Account]>,
    payees: &Arc<[Address]>,
    callers: usize,
    time: Duration,
) -> Result<Vec<(Duration, PaymentId)>> {
    let end = Instant::now() + time;
    let callers = JoinSet::from_iter((0..callers).map(|caller| {
        let (door, payers, payees, mut done) = (door.clone(), payers.clone(), payees.clone(), Vec::new());
        async move {
            while done.is_empty() || Instant::now() < end {
                let (payer, began) = (rand::random_range(0..payers.len()), Instant::now());
                let payee = payees[(payer + rand::random_range(1..payees.len())) % payees.len()];
                let key = format!("{caller} {}", done.len());
                let id =
                    door.transfer(&payers[payer], payee, amount(rand::random_range(1..10_000)), key).await?;
                done.push((began.elapsed(), id));
            }
            anyhow::Ok(done)
        }
    }));
    Ok(callers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

/// `told` has the mints, and the transfers whose keys were used once.
async fn judge(
    harness: &mut Harness,
    client: &Client,
    world: &World,
    owners: &HashSet<PublicKey>,
    told: Vec<PaymentId>,
) -> Result<()> {
    let (present, mut ledger) = (client.present().await?, HashMap::new());
    let mut feed =
        FeedReader::new(endpoints_of(&harness.cluster)?, FeedCursor::default(), OwnerFilter::default())?;
    while !present.is_reached_by(feed.cursor()) {
        let payments = feed.next().await?.into_iter().map(|it| Payment::of_valid_bytes(it.signed));
        ledger.extend(payments.filter(|it| owners.contains(&it.output(0).owner)).map(|it| (it.id(), it)));
    }
    let is_merge =
        |it: &&Payment| it.input_count() > 0 && it.outputs().all(|to| to.owner == it.input(0).owner);
    let merges = Vec::from_iter(ledger.values().filter(is_merge).map(Payment::id));
    // The harness holds the archive against what the callers were told, too.
    let now = harness.now();
    let mut confirm = |id: &PaymentId| {
        let payment =
            ledger.remove(id).with_context(|| format!("{id} is confirmed twice, or is not in the ledger"))?;
        let (request, reply) = (RecordedRequest::submit(&payment, false), RecordedReply::Accepted);
        let exchange = RecordedExchange { asked: now, answered: now, endpoint: 0, request, reply };
        harness.recording_client.record.write(&RecordEntry::Exchange(exchange));
        anyhow::Ok(payment)
    };
    told.iter().chain(&merges).try_for_each(|id| confirm(id).map(drop))?;
    let (keys, mut refunded, mut refused) =
        (std::mem::take(&mut *world.told.lock()), HashMap::new(), Vec::new());
    for (key, answers) in &keys {
        let (Job { payer, payees, sale }, mut paid) = (world.job(*key), Vec::new());
        let (payer, reference) =
            (world.payers[payer].public(), sale.map(refund_reference).unwrap_or_default());
        for id in answers.iter().max().into_iter().flatten() {
            let payment = confirm(id)?;
            let is_right =
                payment.inputs().all(|it| it.owner == payer) && payment.reference() == reference.as_bytes();
            ensure!(is_right, "{id} has another payer or reference than key {key}");
            paid.extend(
                payment.outputs().filter(|it| it.owner != payer).map(|it| (Address(it.owner), it.amount)),
            );
        }
        ensure!(paid == payees || (paid.is_empty() && sale.is_some()), "key {key} has paid {paid:?}");
        match paid.is_empty() {
            true => refused.push(sale),
            false => *refunded.entry(sale).or_insert(0) += REFUND,
        }
    }
    harness.report.figure("keys", keys.len() as f64);
    harness.report.figure("calls", world.calls.load(Relaxed) as f64);
    harness.report.figure("paid_twice", ledger.len() as f64);
    ensure!(ledger.is_empty(), "some keys have paid twice, as by {:?}", ledger.keys().next());
    let torn = keys.iter().find(|it| it.1.len() > 1);
    ensure!(torn.is_none(), "callers were told different things: {torn:?}");
    ensure!(
        refunded.iter().all(|(sale, sum)| sale.is_none() || *sum <= SALE),
        "refunds exceed a sale: {refunded:?}"
    );
    ensure!(
        refused.iter().all(|it| refunded.get(it) > Some(&(SALE - REFUND))),
        "a refund that fitted was refused"
    );
    let wrong = world.wrong.lock();
    ensure!(wrong.is_empty(), "{} calls have failed, such as {}", wrong.len(), wrong[0]);
    Ok(())
}
