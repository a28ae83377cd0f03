//! `tollgate-index-bench`: times a real index on a real cluster. `docs/balances.md` gives the method.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until};
use tollgate_bench::{Load, LoadPart, Plan, ProgressBar, Stock, Workload, endpoints_of, mint_stock};
use tollgate_client::Client;
use tollgate_index_rig::{Behaviour, IndexApi, IndexProcess, Postgres, Receiver, number};
use tollgate_index_store::{Database, FILES_IN_FOLDER, Layout};
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{
    Amount, DEFAULT_LIFETIME, Draft, Expiry, Input, LedgerId, Output, PaymentId, PublicKey, SecretKey,
};

const MERCHANT: PublicKey = PublicKey([7; 32]);
const COINS_AT_ONCE: u64 = 200_000;
const BALANCES_PER_S: u64 = 1000;
const TOKEN_CHECKS_PER_S: u64 = 100;
const WEBHOOKS_PER_S: u64 = 100;
/// Each has a receiver that answers, and one that hangs.
const HOOKED_OWNERS: usize = 50;
const POSTGRES_SETTINGS: [&str; 4] =
    ["shared_buffers=8GB", "wal_buffers=256MB", "max_wal_size=16GB", "checkpoint_timeout=30min"];

/// Measure how many payments an index takes a second, and how quick its balances and webhooks are under load
#[derive(Parser)]
struct Args {
    /// How many PostgreSQL servers to start, or 0 for SQLite
    #[arg(long, default_value_t = 0)]
    postgres: u32,
    /// Among how many files SQLite divides the owners
    #[arg(long, default_value_t = FILES_IN_FOLDER, conflicts_with = "postgres", value_parser = clap::value_parser!(u32).range(1..))]
    sqlite_files: u32,
    /// How many owners the index has before the workload's. One more has a tenth as many coins
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(10..))]
    owners: u64,
    /// How many payments the index has to catch up with
    #[arg(long, default_value_t = 1_000_000)]
    payments: u64,
    /// How many coins the workload starts with
    #[arg(long, default_value_t = 4_000_000)]
    coins: u64,
    /// `retail`, `pairs` or a workload file
    #[arg(long, default_value = "retail")]
    workload: String,
    /// Payments a second while those are made
    #[arg(long, default_value_t = 50_000)]
    fill_rate: u64,
    /// Payments a second while latencies are measured [default: half of what the index takes]
    #[arg(long)]
    rate: Option<u64>,
    /// How long to measure latencies
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The `tollgate` binary [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let binary = args.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("tollgate"));
    let mut cluster = LocalCluster::temporary(Spec { binary, secure: true, ..Spec::new(3) })?;
    cluster.start().await?;
    let servers = try_join_all((0..args.postgres).map(|_| Postgres::new(&POSTGRES_SETTINGS))).await?;
    let mut databases = Vec::from_iter(servers.iter().map(Postgres::url));
    if args.postgres == 0 {
        let file = |number| cluster.dir().join(format!("index-{number}.sqlite")).display().to_string();
        databases.extend((0..args.sqlite_files).map(file));
    }
    let (endpoints, workload) = (endpoints_of(&cluster)?, Workload::find(&args.workload)?);
    let (client, readers) = (Client::new(endpoints.clone())?, args.postgres.max(1).to_string());

    eprintln!("Giving the index {} owners, and the ledger {} coins", args.owners, args.coins);
    let ledger = cluster.ledger()?.id;
    let fills = (0..databases.len())
        .map(|number| tokio::spawn(populate(ledger, databases.clone(), number, args.owners)));
    try_join_all(fills).await?.into_iter().collect::<Result<()>>()?;
    let stock = Arc::new(Stock::new(cluster.ledger()?, &workload, args.coins, 1)?);
    mint_stock(&endpoints, &cluster.issuer()?, &stock, LoadPart::WHOLE, &ProgressBar::hidden()).await?;
    let flags = ["--allow-webhooks-to", "127.0.0.1/32", "--readers", &readers];
    let mut index = IndexProcess::new(&cluster, 0, &databases, &flags)?;
    let (receiver, dead) =
        (Receiver::start(Behaviour::Accept).await?, Receiver::start(Behaviour::Hang).await?);
    let hooked = Vec::from_iter((0..HOOKED_OWNERS).map(|_| SecretKey::from_seed(&rand::random()).public()));
    for (owner, url) in hooked.iter().flat_map(|owner| [(owner, &receiver.url), (owner, &dead.url)]) {
        index.api.set_webhook(*owner, url, Receiver::SECRET).await?;
    }
    catch_up(&index.api, client.present().await?.latest().1).await?;
    index.kill();

    eprintln!("Making {} payments, which the index then catches up with", args.payments);
    let plan = |rate, seconds| Plan { warm_up_s: 0, ..Plan::new(rate, seconds) };
    let load = Load::new(workload, stock, LoadPart::WHOLE, 4)?;
    let (load, tally) =
        load.run(&endpoints, plan(args.fill_rate, args.payments.div_ceil(args.fill_rate))).await?;
    ensure!(tally.violations == 0, "{:?}", tally.examples);
    let (payments, filled_us) =
        (tally.window().planned - tally.window().unanswered(), client.present().await?.latest().1);
    let servers_cpu = || servers.iter().map(Postgres::cpu_time).sum::<Duration>();
    let (began, cpu_before) = (Instant::now(), servers_cpu());
    index.start()?;
    catch_up(&index.api, filled_us).await?;
    let payments_per_s = (payments as f64 / began.elapsed().as_secs_f64()) as u64;
    let [index_us, postgres_us] = [index.cpu_time(), servers_cpu().saturating_sub(cpu_before)]
        .map(|it| it.as_micros() as u64 / payments);

    let rate = args.rate.unwrap_or(payments_per_s / 2);
    eprintln!(
        "It takes {payments_per_s} a second, at {index_us} + {postgres_us} µs each. Measuring latencies at {rate}"
    );
    let running = load.start(&endpoints, plan(rate, args.seconds)).await?;
    let (balances, checks, webhooks) = tokio::try_join!(
        time_balances(&index.api, &args),
        time_token_checks(&client, args.seconds),
        time_webhooks(&cluster, &client, &hooked, &receiver, args.seconds)
    )?;
    running.finish().await?;
    let (merchants, others): (Vec<_>, Vec<_>) =
        balances.into_iter().partition(|(owner, _)| *owner == MERCHANT);
    let figures = json!({
        "postgres": args.postgres,
        "databases": databases.len(),
        "owners": args.owners,
        "payments": payments,
        "payments_per_s": payments_per_s,
        "index_cpu_us_per_payment": index_us,
        "postgres_cpu_us_per_payment": postgres_us,
        "rate": rate,
        "balance_ms": quantiles(others.into_iter().map(|it| it.1)),
        "merchant_balance_ms": quantiles(merchants.into_iter().map(|it| it.1)),
        "token_check_ms": quantiles(checks.into_iter()),
        "webhook_ms": quantiles(webhooks.into_iter()),
    });
    println!("{figures}");
    Ok(())
}

/// The owners are spread evenly over the keys, and ascend with their numbers.
fn owner(number: u64, owners: u64) -> PublicKey {
    let mut key = [1; 32];
    key[..8].copy_from_slice(&(number * (u64::MAX / owners)).to_be_bytes());
    key[4] = number as u8;
    PublicKey(key)
}

/// Loads made-up coins as an export's would be. The ledger does not have them, and nothing spends them.
async fn populate(ledger: LedgerId, databases: Vec<String>, number: usize, owners: u64) -> Result<()> {
    let layout = Layout { number: number as u32, databases: databases.len() as u32 };
    let database = Database::new(&databases[number], layout)?;
    let mut creation = database.create().await?.context("the database is not empty")?;
    let all = owners + owners / 10;
    for first in (0..all).step_by(COINS_AT_ONCE as usize) {
        let coins = (first..all.min(first + COINS_AT_ONCE)).map(|it| {
            Input::new(
                PaymentId(rand::random()).coin(0),
                if it < owners { owner(it, owners) } else { MERCHANT },
                Amount::new(1).expect("it is not zero"),
            )
        });
        let is_here = |it: &Input| Layout::database_of(&it.owner, databases.len()) == number;
        creation.add(&Vec::from_iter(coins.filter(is_here))).await?;
    }
    creation.finish(ledger, layout.databases, 0, 1).await
}

async fn catch_up(api: &IndexApi, time_us: u64) -> Result<()> {
    while number(&api.status().await?["complete_until_us"]) < time_us.into() {
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Starts a task at each planned time, whatever has become of the earlier ones.
async fn at_rate<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    per_s: u64,
    seconds: u64,
    task: impl Fn(u64) -> F,
) -> Result<Vec<T>> {
    let (began, mut tasks) = (tokio::time::Instant::now(), Vec::new());
    for number in 0..per_s * seconds {
        sleep_until(began + Duration::from_micros(number * 1_000_000 / per_s)).await;
        tasks.push(tokio::spawn(task(number)));
    }
    try_join_all(tasks).await?.into_iter().collect()
}

async fn time_balances(api: &IndexApi, args: &Args) -> Result<Vec<(PublicKey, Duration)>> {
    at_rate(BALANCES_PER_S, args.seconds, |turn| {
        let (api, owners, asked) = (api.clone(), args.owners, Instant::now());
        let (owner, truth) = if turn % 10 == 0 {
            (MERCHANT, owners / 10)
        } else {
            (owner(rand::random_range(0..owners), owners), 1)
        };
        async move {
            let answer = api.get(owner, "balance").await?;
            ensure!(number(&answer["balance"]) == truth.into(), "{owner} has {truth}, and not {answer}");
            Ok((owner, asked.elapsed()))
        }
    })
    .await
}

/// The part of a balance that a node takes.
async fn time_token_checks(client: &Client, seconds: u64) -> Result<Vec<Duration>> {
    at_rate(TOKEN_CHECKS_PER_S, seconds, |_| {
        let (client, asked) = (client.clone(), Instant::now());
        async move { Ok(client.access(None, MERCHANT).await.map(|_| asked.elapsed())?) }
    })
    .await
}

async fn time_webhooks(
    cluster: &LocalCluster,
    client: &Client,
    owners: &[PublicKey],
    receiver: &Receiver,
    seconds: u64,
) -> Result<Vec<Duration>> {
    let (ledger, issuer) = (cluster.ledger()?, cluster.issuer()?);
    let acks = at_rate(WEBHOOKS_PER_S, seconds, |turn| {
        let output =
            Output::new(owners[turn as usize % owners.len()], Amount::new(1).expect("it is not zero"));
        let (client, issuer) = (client.clone(), issuer.clone());
        async move {
            let mint = Draft::mint(turn, vec![output]).expiring(Expiry::after(DEFAULT_LIFETIME));
            let mint = mint.seal()?.sign(&ledger, &[&issuer])?;
            client.submit(&mint).await?;
            Ok((json!(mint.id()).to_string(), Instant::now()))
        }
    });
    let (acks, ended) = (acks.await?, Instant::now());
    loop {
        let arrivals = receiver
            .accepted()
            .into_iter()
            .rev()
            .map(|(at, it)| (it["data"]["payment"]["id"].to_string(), at));
        let arrivals = HashMap::<_, _>::from_iter(arrivals);
        if let Some(delays) = acks.iter().map(|(id, acked)| Some(*arrivals.get(id)? - *acked)).collect() {
            return Ok(delays);
        }
        ensure!(ended.elapsed() < Duration::from_secs(120), "some webhooks have not arrived");
        sleep(Duration::from_millis(200)).await;
    }
}

fn quantiles(times: impl Iterator<Item = Duration>) -> Value {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_micros() as f64 / 1000.0;
    json!({ "p50": at(0.5), "p99": at(0.99), "max": at(1.0) })
}
