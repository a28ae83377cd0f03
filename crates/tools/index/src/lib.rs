//! `tollgate index`: a reader of the feed that keeps every owner's money, serves it over HTTP, makes the bodies of transfers, and sends webhooks.
//!
//! Its state is in the databases, whose rules are in `tollgate-index-store`. They cache the feed and a log of webhooks. So any
//! number of processes may run, and any may be killed. `docs/balances.md` describes the API, and how to run it.

mod api;
mod meters;
mod opening;
mod present;
mod reader;
mod settings;
mod transfers;
mod webhooks;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Endpoint, Error};
use tollgate_index_store::{Database, Layout};
use tollgate_payment::LedgerId;

use crate::meters::{Meters, Task};
pub use crate::opening::Export;
use crate::present::Clock;
pub use crate::settings::Settings;
pub use crate::webhooks::former_log::copy_webhooks;
use crate::webhooks::{Guard, log::Log};

/// How often a task that has found no work looks again.
const POLL_EVERY: Duration = Duration::from_millis(40);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A question to the cluster gets this long, which is enough to try another node.
const ASK_WITHIN: Duration = Duration::from_secs(8);
/// A stop waits no longer for the databases, since a kill is safe too.
const CLOSE_WITHIN: Duration = Duration::from_secs(60);

/// What the tasks of one process share.
struct Index {
    ledger: LedgerId,
    databases: Vec<Database>,
    /// For each database, whether it had its tables when this process first reached it.
    first_looks: Vec<OnceCell<bool>>,
    readers: u32,
    endpoints: Vec<Endpoint>,
    client: Client,
    clock: Clock,
    guard: Guard,
    log: Log,
    meters: Meters,
}

/// Returns at SIGTERM or SIGINT, or if the index cannot go on. `export` is called only if a database is empty.
pub async fn run(
    settings: Settings,
    endpoints: Vec<Endpoint>,
    export: Option<impl AsyncFnOnce() -> Result<Export>>,
) -> Result<()> {
    let locations = settings.locations()?;
    let (count, readers) = (locations.len() as u32, settings.readers);
    ensure!(
        settings.reader.is_none_or(|it| it < readers),
        "--reader counts from 0, so it must be below --readers"
    );
    let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
    let open =
        |(location, number): (&String, u32)| Database::new(location, Layout { number, databases: count });
    let databases = locations.iter().zip(0..).map(open).collect::<Result<_>>()?;
    let listener = api::Listener::bind(&settings).await?;
    let client = Client::new(endpoints.clone())?.with_deadline(ASK_WITHIN);
    let index = Arc::new(Index {
        ledger: ledger_of(&client).await?,
        databases,
        first_looks: vec![OnceCell::new(); locations.len()],
        readers,
        log: Log::new(client.clone(), endpoints[0].token(), locations.len()),
        endpoints,
        clock: Clock::new(client.clone()),
        client,
        guard: Guard::new(settings.allow_webhooks_to.clone()),
        meters: Meters::new(),
    });
    let mut tasks = JoinSet::new();
    if !settings.api_only {
        opening::prepare(&index, export).await?;
        let is_mine = |reader: u32| settings.reader.is_none_or(|it| it == reader % readers);
        (0..readers).filter(|it| is_mine(*it)).for_each(|it| _ = tasks.spawn(reader::run(index.clone(), it)));
        let partitions = index.databases.iter().enumerate();
        let partitions =
            partitions.flat_map(|(number, it)| (0..it.partitions()).map(move |part| (number, part)));
        for ((database, partition), _) in partitions.zip(0..).filter(|(_, turn)| is_mine(*turn)) {
            tasks.spawn(settle(index.clone(), database, partition));
        }
        if is_mine(0) {
            tasks.spawn(transfers::earlier::run(index.clone()));
        }
        for database in 0..index.databases.len() {
            tasks.spawn(webhooks::run(index.clone(), database));
            tasks.spawn(webhooks::watch(index.clone(), database));
            tasks.spawn(webhooks::log::run(index.clone(), database));
            tasks.spawn(webhooks::log::run_mending(index.clone(), database));
        }
    }
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // Reading and settling compute for milliseconds at a time, during which their runtime may not look at its sockets.
    let requests = runtime::Builder::new_multi_thread().thread_name("requests").enable_all().build()?;
    tasks.spawn_on(api::serve(index.clone(), listener, settings.allow_origin), requests.handle());
    let _requests = scopeguard::guard(requests, Runtime::shutdown_background);
    tokio::select! {
        ended = tasks.join_next() => return ended.context("there are no tasks")??,
        () = index.clock.run() => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tasks.abort_all();
    let closed = timeout(CLOSE_WITHIN, join_all(index.databases.iter().map(Database::close))).await;
    closed.context("an SQLite file is still in use, and is not whole without its log")?.into_iter().collect()
}

async fn ledger_of(client: &Client) -> Result<LedgerId> {
    loop {
        match client.ledger().await {
            Err(error @ Error::Unavailable(_)) => tracing::warn!("{error}"),
            ledger => return Ok(ledger?.id),
        }
    }
}

async fn settle(index: Arc<Index>, database: usize, partition: u32) -> Result<()> {
    loop {
        match index.databases[database].settle(partition).await {
            Ok(true) => {}
            Ok(false) => sleep(POLL_EVERY).await,
            Err(error) => {
                index.meters.note_failure(Task::Settle);
                tracing::warn!("cannot settle partition {partition} of {}: {error:#}", name(database));
                sleep(RETRY_AFTER).await;
            }
        }
    }
}

/// A database's URL may hold its password, so messages give its number.
fn name(database: usize) -> String {
    format!("database {}", database + 1)
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
