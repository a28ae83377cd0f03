//! `tollgate-chaos`

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser};
use futures::future::select_ok;
use serde_json::json;
use tollgate_bench::ensure_worthless;
use tollgate_client::{Client, ConnectArgs, Connection};
use tollgate_payment::SecretKey;

use crate::record::RecordEntry;
use crate::report::ScenarioReport;
use crate::scenarios::{HotArgs, Scenario};
use crate::traffic::{LoadArgs, RecordedLoad};
use crate::{check, harness, scenarios};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// What to do to a local cluster that is made for the purpose
    #[arg(long, value_parser = scenario_names(), required_unless_present = "issuer")]
    scenario: Option<String>,
    /// Chooses the payments, and the victims and times of faults
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    #[command(flatten)]
    pub(crate) load: LoadArgs,
    /// How long to go on starting rounds of faults. A scenario always finishes its first [default: 20, and 30
    /// for hot coins and overload]
    #[arg(long)]
    pub(crate) seconds: Option<u64>,
    /// For the scenario `thousand`. A node takes about 60 MB of memory
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(3..))]
    pub(crate) nodes: u16,
    /// Keep the record in this file, for `tollgate-chaos check`
    #[arg(long, value_name = "FILE")]
    pub(crate) record: Option<PathBuf>,
    /// Keep the cluster's folder, with the nodes' logs and data, even if there is no violation
    #[arg(long)]
    pub(crate) keep: bool,
    /// A key of node.toml and its value, for every node of the local cluster
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = key_and_value)]
    pub(crate) node_settings: Vec<(String, String)>,
    /// Whether the cluster has TLS and tokens [default: it depends on the scenario]
    #[arg(long, value_name = "BOOL")]
    pub(crate) tokens: Option<bool>,
    /// Run the nodes from another build of `tollgate`, such as one from before a fix [default: this one]
    #[arg(long, value_name = "FILE")]
    pub(crate) binary: Option<PathBuf>,
    /// For the scenario `rolling-upgrade`: a build with the next format [default: `tollgate-next`, which stands in for one]
    #[arg(long, value_name = "FILE")]
    pub(crate) next_binary: Option<PathBuf>,
    /// For the scenario `upgrade`: a build of `tollgate` at the commit 657d967a
    #[arg(long, value_name = "FILE")]
    pub(crate) release: Option<PathBuf>,
    /// Print a JSON object for each scenario, and one for their sum if there are several
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub(crate) heat: HotArgs,

    /// Instead of a scenario, load the cluster at --endpoints while somebody else causes the faults. This is
    /// its issuer's key: each run mints coins of its own, so several can share a cluster. Never use a ledger
    /// that holds real money
    #[arg(long, value_name = "FILE", conflicts_with = "scenario", requires = "record")]
    #[arg(help_heading = "An outside cluster")]
    issuer: Option<PathBuf>,
    /// The ledger's ID, to confirm that it holds nothing of value
    #[arg(long, value_name = "ID", requires = "issuer", help_heading = "An outside cluster")]
    worthless_ledger: Option<String>,
    /// Start the load at this Unix time, in seconds
    #[arg(long, requires = "issuer", help_heading = "An outside cluster")]
    start_at: Option<u64>,
    #[command(flatten)]
    connect: ConnectArgs,
}

fn scenario_names() -> PossibleValuesParser {
    let each = scenarios::ALL.iter().map(|scenario| PossibleValue::new(scenario.name).help(scenario.about));
    each.chain([PossibleValue::new("all")
        .help("Every scenario in turn, but for `thousand`, and `upgrade` only with --release")])
        .into()
}

fn key_and_value(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

/// The `tollgate` program in the same folder as `program`.
pub fn server_binary(program: &Path) -> Result<PathBuf> {
    let server = program.with_file_name("tollgate");
    ensure!(server.exists(), "{} is missing: build it with `cargo build --release`", server.display());
    Ok(server)
}

/// Fails if a promise was broken.
pub async fn run(args: &Args) -> Result<()> {
    let mut reports = Vec::new();
    let mut publish = |report: ScenarioReport| {
        println!("{}", if args.json { json!(report).to_string() } else { report.to_string() });
        reports.push(report);
    };
    match &args.scenario {
        Some(name) => {
            if !args.connect.endpoints.is_empty() {
                eprintln!("a scenario makes a cluster of its own, and leaves the given endpoints alone");
            }
            let is_usual = |it: &Scenario| !it.is_large && (args.release.is_some() || !it.needs_release);
            let is_chosen = |it: &&Scenario| name == it.name || name == "all" && is_usual(it);
            for scenario in scenarios::ALL.iter().filter(is_chosen) {
                publish(harness::perform(scenario, args).await.context(scenario.name)?);
            }
        }
        None => publish(watch_outside_cluster(args).await?),
    }

    let sum = |figure: fn(&ScenarioReport) -> u64| reports.iter().map(figure).sum::<u64>();
    let violations = sum(|report| report.judgement.violations);
    if args.json && reports.len() > 1 {
        let claims = reports.iter().map(|report| report.judgement.longest_claim_s);
        let all = json!({
            "scenario": "all",
            "accepted": sum(|report| report.judgement.accepted),
            "faults": sum(|report| report.faults),
            "longest_claim_s": claims.fold(0.0, f64::max),
            "violations": violations,
        });
        println!("{all}");
    }
    ensure!(violations == 0, "{violations} violations");
    Ok(())
}

async fn watch_outside_cluster(args: &Args) -> Result<ScenarioReport> {
    let (issuer, record) = args.issuer.as_ref().zip(args.record.as_ref()).expect("clap requires them");
    let text = std::fs::read_to_string(issuer).with_context(|| format!("reading {}", issuer.display()))?;
    let mut secret = [0; 32];
    hex::decode_to_slice(text.trim(), &mut secret).context("the issuer's file holds no key")?;
    // Draw a new seed, since one that was used on this ledger before would name coins that are spent.
    let (issuer, seed) = (SecretKey::from_seed(&secret), rand::random::<u32>().into());

    let (endpoints, threads) = (args.connect.endpoints()?, args.load.threads());
    ensure_worthless(Client::new(endpoints.clone())?.ledger().await?.id, args.worthless_ledger.as_deref())?;
    let mut traffic =
        RecordedLoad::prepare(endpoints, issuer, &args.load, threads, seed, record, true).await?;
    traffic.recording_client.record.write(&RecordEntry::FaultsUnknown);
    let leaders = async |endpoint| Connection::open(endpoint).await?.leaders().await;
    let (shards, _) = select_ok(traffic.endpoints.iter().map(|it| Box::pin(leaders(it)))).await?;
    let firsts = shards.iter().map(|shard| shard.first_prefix).collect();
    traffic.recording_client.record.write(&RecordEntry::Shards(firsts));
    let start_at = args.start_at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
    traffic.start(args.load.rate, start_at).await?;
    let seconds = args.seconds.unwrap_or(scenarios::USUAL_SECONDS);
    eprintln!("the load is running for {seconds} s");
    tokio::time::sleep(Duration::from_secs(seconds)).await;

    let LoadArgs { rate, coins, .. } = args.load;
    let mut report = ScenarioReport { scenario: "outside", seed, rate, coins, ..ScenarioReport::default() };
    report.load(&traffic.stop().await?);
    eprintln!("running the closing checks");
    traffic.recording_client.close(rate).await;
    traffic.recording_client.record.finish()?;
    drop(traffic);
    report.judgement = check::judge(std::slice::from_ref(record))?;
    Ok(report)
}
