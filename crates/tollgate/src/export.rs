//! `tollgate export`: keeps the list of unspent coins in the archive.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use tokio::process::Child;
use tokio::time::sleep;
use tollgate_export::{Books, Error, Exporter, Limits, Source, Worker, keep_scrubbing, show_time};
use tollgate_local::LocalCluster;
use tollgate_process::LogFormat;

use crate::stores::{self, MOST_WORKERS, StoreArgs};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A listing is a bucket's dearest call, so many idle workers together look for work only this often.
const ANY_LOOKS_EVERY: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Keep a list of the unspent coins in the archive, so that a restore or an audit need not read every payment
///
/// It talks only to the archive, and never to a node. It may be killed at any moment, and goes on from the last
/// work that it finished. It exits with an error if the archive has a double spend.
///
/// It also reads every file back from every store within --read-back-s, and has the nodes repair what is damaged.
#[derive(clap::Args)]
pub struct Args {
    /// Make an export of all that the archive has now, print its sums, and exit
    #[arg(long, conflicts_with_all = ["every", "worker"])]
    once: bool,
    /// How often to add the latest changes
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    every: Duration,
    /// How many processes share the work
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=MOST_WORKERS))]
    workers: u16,
    /// Which of them this is, from 0. Worker 0 leads, and also does the work of any that is late. The others also help a restore or an
    /// audit that is given --workers
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    worker: u16,
    /// How many sorts or merges to run at once. Each takes about a core, and up to 1 GiB
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    tasks: u16,
    /// The seconds within which every file is read back [default: the setting archive_read_back_s]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(10..))]
    read_back_s: Option<u32>,
    /// Where to sort the coins that it counts for a restore or an audit [default: the folder for temporary files]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    scratch: PathBuf,
    /// For a parent process: exit when standard input closes
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    stores: StoreArgs,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.worker < args.workers, "--worker counts from 0, so it must be below --workers");
    ensure!((0.1..=1800.0).contains(&args.every.as_secs_f64()), "--every must be from 100ms to 30m");
    tollgate_process::start_logging(LogFormat::Text, if args.once { "warn" } else { "info" })?;
    if args.supervised {
        tollgate_process::end_with_parent()?;
    }
    let worker = Worker { number: args.worker.into(), count: args.workers.into(), ..Worker::ALONE };
    let limits = Limits { tasks: args.tasks.into(), ..Limits::default() };
    let start = async |stores| {
        Source::open(stores, None)
            .await
            .map(|it| Exporter::new(it, worker, limits).with_scratch(args.scratch.clone()))
    };
    let locations = args.stores.locations()?;
    let mut stores = stores::open(&locations)?;
    let mut exporter = start(stores.clone()).await?;
    if args.once {
        let Books { time, totals, .. } = exporter.export_now().await?;
        println!("Exported {} in {} coins, as of {}.", totals.unspent(), totals.coins(), show_time(time));
        return Ok(());
    }
    let (all, usual) = (locations.clone(), args.stores.config()?.archive_read_back());
    let limit = args.read_back_s.map_or(usual, |seconds| Duration::from_secs(seconds.into()));
    let scrub =
        keep_scrubbing(move || all.iter().map(|it| it.store()).collect(), worker, limits.tasks, limit);
    // The command of a restore waits 15 s for a worker.
    let look_every = (ANY_LOOKS_EVERY * args.workers.into()).clamp(LOOK_EVERY, RETRY_AFTER);
    let export = async {
        loop {
            let pause = match exporter.catch_up(args.every).await {
                Ok(books) => {
                    let next = SystemTime::UNIX_EPOCH
                        + Duration::from_micros(books.map_or(0, |it| it.time))
                        + args.every;
                    next.duration_since(SystemTime::now()).unwrap_or_default().max(look_every)
                }
                Err(Error::Violation(violation)) => {
                    return Err(violation).context("the archive is not a sound ledger");
                }
                // Stores come back, and nodes repair their files.
                Err(error) => {
                    tracing::error!("{error}");
                    RETRY_AFTER
                }
            };
            sleep(pause.min(args.every)).await;
            if stores.len() < locations.len()
                && let Some(more) = stores::open(&locations).ok().filter(|it| it.len() > stores.len())
            {
                (exporter, stores) = (start(more.clone()).await?, more);
            }
        }
    };
    tokio::select! {
        never = scrub => match never {},
        failure = export => failure,
    }
}

/// Runs an exporter for as long as the result is kept.
pub fn start_beside(cluster: &LocalCluster) -> Result<Child> {
    let config = cluster.node(0).dir().join("node.toml");
    crate::up::start_beside(cluster, "export", |command| {
        let mut settings = cluster.node(0).settings.iter();
        if let Some((_, seconds)) = settings.rfind(|(key, _)| key == "archive_read_back_s") {
            command.args(["--read-back-s", seconds]);
        }
        command.args(["--tasks", "1", "--config"]).arg(config)
    })
}
