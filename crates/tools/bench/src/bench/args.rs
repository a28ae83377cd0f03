//! The flags of `tollgate bench`.

use std::path::PathBuf;

use clap::value_parser;
use tollgate_client::ConnectArgs;
use tollgate_client::wallet::IssuerArgs;
use tollgate_payment::{Asset, DEFAULT_LIFETIME};
use tollgate_trace::Sampling;

use super::report;
use crate::LoadPart;

const ENDPOINTS_HELP: &str = "A running cluster's nodes, separated by commas. TOLLGATE_ENDPOINTS is not read";

/// Measure throughput and latency under a workload, and check every answer
///
/// It starts a local cluster and removes it afterwards, unless it is given --endpoints. The load is
/// open-loop: latency runs from a payment's planned send time, and an unanswered payment is infinitely slow.
/// It exits with an error if any answer was wrong.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[command(mut_arg("endpoints", |flag| flag.env(None).help(ENDPOINTS_HELP)))]
pub struct Args {
    #[command(subcommand)]
    pub(super) command: Option<BenchCommand>,
    #[command(flatten)]
    pub(super) options: BenchOptions,
}

#[derive(clap::Subcommand)]
pub(super) enum BenchCommand {
    /// Add up the results of load machines that ran the parts of one benchmark
    Merge {
        /// Files that `bench --out` wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        output: OutputArgs,
    },
    /// Turn results into Markdown with charts
    Report(report::ReportArgs),
}

#[derive(clap::Args)]
pub(super) struct BenchOptions {
    /// `retail`, `gateways`, `pairs`, `payday`, `ticket-sale`, `after-outage`, or a TOML file like those in workloads/
    #[arg(long, default_value = "retail")]
    pub workload: String,
    /// How many coins to start with
    #[arg(long, default_value_t = 2_000_000)]
    pub coins: u64,
    /// The asset to pay in, which a local cluster registers [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    pub asset: Asset,
    /// How many more coins to import, which the load never spends. Wide mints create them many times faster
    #[arg(long, default_value_t = 0, value_name = "COINS")]
    pub idle_coins: u64,
    /// Payments a second from this machine, by the workload's main group. Several rates, with commas, run in turn on the same ledger
    #[arg(long, default_value = "10000", value_delimiter = ',', value_parser = value_parser!(u64).range(1..1 << 32))]
    pub rate: Vec<u64>,
    /// Then search for the highest rate with p99 within 100 ms and no growing backlog
    #[arg(long, conflicts_with = "start_at")]
    pub capacity: bool,
    /// The length of each measured window
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// Seconds of load before each window
    #[arg(long, default_value_t = 3, value_name = "SECONDS", value_parser = value_parser!(u64).range(..=86_400))]
    pub warm_up: u64,
    /// How long after it is signed a payment expires. One that does counts as unanswered
    #[arg(long, default_value_t = DEFAULT_LIFETIME.as_secs(), value_name = "SECONDS", value_parser = value_parser!(u64).range(1..))]
    pub expire_after: u64,
    /// The seed from which the owners, coins and payments are derived [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Threads that send for the main group [default: as the rate needs and the machine allows]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// How many endpoints each client uses at once [default: 3 for a gateway; otherwise enough to give each node 3 links]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub links: Option<u16>,
    /// Trace one payment in this many, or none if it is 0. A running cluster must trace at least as many
    #[arg(long, default_value_t = Sampling::USUAL_ONE_IN, value_name = "N")]
    pub trace_one_in: u32,
    /// A label that is kept with the results, and names their curve in a report
    #[arg(long, default_value = "", hide_default_value = true)]
    pub label: String,
    #[command(flatten)]
    pub output: OutputArgs,
    #[command(flatten)]
    pub local: LocalArgs,
    #[command(flatten)]
    pub remote: RemoteArgs,
    #[command(flatten)]
    pub connect: ConnectArgs,
}

#[derive(clap::Args)]
pub(super) struct OutputArgs {
    /// Print the figures as one JSON object. The latency of an unanswered payment shows as 1e9 ms
    #[arg(long)]
    pub json: bool,
    /// Keep the raw results, for `bench merge` and `bench report`
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The local cluster")]
pub(super) struct LocalArgs {
    /// Nodes, each a process, in three zones
    #[arg(long, default_value_t = 6)]
    pub nodes: usize,
    /// Witnesses, each a process. Every three form a trio
    #[arg(long, default_value_t = 3, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..))]
    pub witnesses: usize,
    /// Shards to start with [default: as `tollgate init` chooses]
    #[arg(long)]
    pub shards: Option<usize>,
    /// A key of node.toml and its value, for every node
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Use TLS and credentials on the public API too. A workload with groups or tokens implies it
    #[arg(long)]
    pub secure: bool,
    /// Encode every payment for the archive and then throw it away, for a run whose archive the disk cannot hold
    #[arg(long)]
    pub discard_archive: bool,
    /// Delay every call to the archive by this much, as a distant object store would
    #[arg(long, value_name = "N", conflicts_with_all = ["discard_archive", "endpoints"])]
    pub store_latency_ms: Option<u64>,
    /// The archive's two stores: directories, or s3:// URLs with the AWS_* variables. They are not emptied afterwards
    #[arg(long, num_args = 2, value_name = "STORE", conflicts_with_all = ["discard_archive", "endpoints"])]
    pub stores: Vec<String>,
    /// Keep the cluster's folder, which is under TMPDIR, with its logs
    #[arg(long)]
    pub keep: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A running cluster, with --endpoints")]
pub(super) struct RemoteArgs {
    #[command(flatten)]
    pub issuer: IssuerArgs,
    /// The ledger's ID, to confirm that it holds nothing of value. A benchmark mints coins, and never redeems them
    #[arg(long, value_name = "ID", requires = "endpoints")]
    pub worthless_ledger: Option<String>,
    /// When the mints of the starting coins expire. Like the seed, it decides the coins' IDs, so give the same to every
    /// run that shares them. Choose a time after the import's end, and at most an hour after its start
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub import_expiry: Option<u32>,
    /// This machine's share of the coins, when several make the load: 1/4 to 4/4
    #[arg(long, default_value_t = LoadPart::WHOLE, value_name = "I/N", requires_all = ["seed", "import_expiry", "endpoints"])]
    pub part: LoadPart,
    /// Import this part's share of the coins, and stop
    #[arg(long, requires_all = ["seed", "import_expiry", "endpoints"], conflicts_with = "skip_import")]
    pub import_only: bool,
    /// Do not import, because the coins of this seed are already on the ledger
    #[arg(long, requires_all = ["seed", "import_expiry", "endpoints"])]
    pub skip_import: bool,
    /// Save in this file which coins are left. If it exists, continue from those coins and import nothing
    #[arg(long, value_name = "FILE", requires_all = ["seed", "import_expiry", "endpoints"])]
    pub resume: Option<PathBuf>,
    /// When the first warm-up begins, the same for every part. Leave time for the set-up
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u64>,
    /// With --start-at and several rates: the time between runs, in which the last answers can arrive
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    pub pause: u64,
}
