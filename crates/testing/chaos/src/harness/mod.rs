//! The harness in which a scenario runs: a local cluster under recorded load.
//!
//! Nodes are numbered from zero, in the cluster and among the endpoints alike. Time passes through
//! [`Harness::wait`], which also notices nodes that stop by themselves.

mod archive;
mod ending;
mod feed;
mod inject;
mod watch;
mod witnesses;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tollgate_bench::{Tally, endpoints_of};
use tollgate_client::Timeouts;
use tollgate_local::{LocalCluster, Spec};
use tollgate_topology::IdRange;

use self::feed::CrashingReader;
use self::watch::ClaimWatch;
pub use self::witnesses::check_rosters;
use crate::Args;
use crate::check::{self, Promise};
use crate::drill::drill;
use crate::faults::network::{Network, Party};
use crate::operator::Operator;
use crate::record::{Micros, Outage, RecordEntry};
use crate::recording_client::RecordingClient;
use crate::report::ScenarioReport;
use crate::scenarios::{Scenario, USUAL_SECONDS, measure_rest};
use crate::traffic::{LoadArgs, RecordedLoad};

const WARM_UP_S: f64 = 2.0;
const ANNOUNCED_WITHIN: Micros = 2_000_000;
/// Node settings that make even a short run write checkpoints, truncate logs, catch replicas up by snapshot and
/// upload often.
const FREQUENT_UPKEEP: [(&str, &str); 3] =
    [("checkpoint_after", "64KiB"), ("log_file_size", "2MiB"), ("archive_interval_s", "2")];

pub struct Harness {
    pub cluster: LocalCluster,
    pub operator: Operator,
    pub traffic: RecordedLoad,
    pub recording_client: Arc<RecordingClient>,
    pub report: ScenarioReport,
    pub random: Xoshiro256PlusPlus,
    pub hot_rate: u64,
    /// The build under test, which the nodes run unless they have yet to be upgraded.
    pub binary: PathBuf,
    /// The build that a rolling upgrade brings.
    pub next_binary: PathBuf,
    /// The archive's epoch, which an upgrade raises.
    pub epoch: u32,
    /// How long the scenario is meant to last.
    pub seconds: u64,
    /// Nodes that are expected to stop by themselves. They are started again, as a supervisor would.
    pub may_stop: BTreeSet<usize>,
    network: Network,
    claims: ClaimWatch,
    feed: Option<CrashingReader>,
    /// Nodes that were killed or paused and should come back.
    absent: BTreeSet<usize>,
    last_round_starts: Instant,
    /// When the first fault came since the cluster was last healthy.
    disturbed_since: Option<Micros>,
    record: std::path::PathBuf,
    /// When the cluster was [ended](Self::end_cluster), after which there are no closing checks.
    ended: Option<Micros>,
}

/// Plays one scenario on a cluster of its own, and judges the record.
pub async fn perform(scenario: &Scenario, args: &Args) -> Result<ScenarioReport> {
    let machine = std::thread::available_parallelism()?.get();
    let frequent_upkeep =
        FREQUENT_UPKEEP.iter().filter(|_| !scenario.is_timed).map(|&(key, value)| (key.into(), value.into()));
    let nodes = if scenario.is_large { args.nodes.into() } else { scenario.nodes };
    let mut spec = Spec {
        witnesses: scenario.witnesses,
        secure: args.tokens.unwrap_or(scenario.has_tokens()),
        proxied: !scenario.is_timed && !scenario.is_large,
        settings: frequent_upkeep.chain(args.node_settings.clone()).collect(),
        cores_per_node: Some((machine / (nodes + scenario.spare_nodes)).max(1)),
        binary: crate::server_binary(&std::env::current_exe()?)?,
        ..Spec::new(nodes)
    };
    if let Some(binary) = &args.binary {
        spec.binary = binary.clone();
    }
    let binary = spec.binary.clone();
    if scenario.needs_release {
        spec.binary = std::path::absolute(args.release.as_ref().context("this scenario needs --release")?)?;
    }
    (scenario.adjust)(&mut spec);
    let mut cluster = LocalCluster::temporary(spec)?;
    if args.keep {
        cluster.keep_files();
        eprintln!("{}: the nodes' logs are in {}", scenario.name, cluster.dir().display());
    }
    let record = args.record.clone().unwrap_or_else(|| cluster.dir().join("record"));
    let founders = cluster.nodes().len();
    for _ in 0..scenario.spare_nodes {
        cluster.add_node()?;
    }
    let mut network = Network::default();
    for node in cluster.nodes().iter().filter(|_| cluster.spec().proxied) {
        network.proxy(node.peer_address, node.peer_listen).await?;
    }
    for (number, witness) in cluster.witnesses().iter().enumerate().filter(|_| cluster.spec().proxied) {
        network.proxy_for(Party::Witness(number), witness.peer_address, witness.peer_listen).await?;
    }
    let started = Instant::now();
    (0..scenario.witnesses).try_for_each(|number| cluster.witness_mut(number).start())?;
    cluster.nodes_mut()[..founders].iter_mut().try_for_each(|node| node.start())?;
    cluster.wait_until_ready().await?;

    let endpoints = endpoints_of(&cluster)?;
    let operator = Operator::new(&endpoints)?;
    let (coins, seconds) = (args.load.coins, args.seconds.unwrap_or(scenario.seconds));
    let mut report = ScenarioReport {
        scenario: scenario.name,
        seed: args.seed,
        coins,
        is_long: seconds >= USUAL_SECONDS,
        ..ScenarioReport::default()
    };
    if scenario.is_large {
        report.figure("nodes", nodes as f64);
        report.figure("formed_s", started.elapsed().as_secs_f64());
        measure_rest(&operator, &mut report).await?;
        eprintln!("{} at rest: {:?}", scenario.name, report.figures);
    }
    let threads = if scenario.is_timed { (machine / 5).max(2) } else { args.load.threads() };
    let load =
        LoadArgs { expire_after: args.load.expire_after.or(scenario.expire_after), ..args.load.clone() };
    let mut traffic =
        RecordedLoad::prepare(endpoints, cluster.issuer()?, &load, threads, args.seed, &record, false)
            .await?;
    if scenario.advances_clocks {
        traffic.recording_client.distrust_clocks();
    }
    let rate = match args.heat.capacity {
        _ if !scenario.is_timed => args.load.rate,
        Some(capacity) => capacity / 2,
        None => traffic.find_capacity(args.load.rate).await? / 2,
    };
    let mut harness = Harness {
        claims: ClaimWatch::start(&operator, &traffic.recording_client),
        recording_client: traffic.recording_client.clone(),
        report: ScenarioReport { rate, ..report },
        random: Xoshiro256PlusPlus::seed_from_u64(args.seed),
        hot_rate: args.heat.hot_rate,
        next_binary: args
            .next_binary
            .clone()
            .unwrap_or(std::env::current_exe()?.with_file_name("tollgate-next")),
        binary,
        epoch: 0,
        seconds,
        feed: None,
        may_stop: BTreeSet::new(),
        absent: BTreeSet::new(),
        last_round_starts: Instant::now(),
        disturbed_since: None,
        record: record.clone(),
        ended: None,
        cluster,
        operator,
        traffic,
        network,
    };
    harness.traffic.start(rate, None).await?;
    harness.wait(WARM_UP_S).await;
    harness.last_round_starts = Instant::now() + Duration::from_secs(seconds);
    if let Err(error) = (scenario.play)(&mut harness).await {
        harness.fail(Promise::Scenario, format_args!("{error:#}"));
    }
    for what in harness.report.broken_promises() {
        harness.fail(Promise::Scenario, what);
    }
    if let Err(error) = harness.close().await {
        harness.fail(Promise::Recovers, format_args!("{error:#}"));
    }

    harness.record_disturbance();
    harness.note("the checks are over");
    if scenario.changes_the_cluster {
        harness.end_with_the_drill().await;
    }
    let Harness { mut cluster, recording_client, mut report, .. } = harness;
    cluster.cut_power();
    recording_client.record.finish()?;
    report.judgement = check::judge(&[record])?;
    if args.keep || report.judgement.violations > 0 {
        cluster.keep_files();
        report.kept = Some(cluster.dir().to_owned());
    }
    Ok(report)
}

impl Harness {
    /// Whether there is time for another round of faults.
    pub fn goes_on(&self) -> bool {
        Instant::now() < self.last_round_starts
    }

    pub fn now(&self) -> Micros {
        self.recording_client.record.now()
    }

    pub fn seconds_since(&self, time: Micros) -> f64 {
        (self.now() - time) as f64 / 1e6
    }

    /// Adds a line to the timeline.
    pub fn note(&mut self, what: impl Display) {
        let line = format!("{:.1} s: {what}", self.seconds_since(0));
        eprintln!("{} {line}", self.report.scenario);
        self.report.timeline.push(line);
    }

    /// Counts a fault of a node, a link or a store, and adds it to the timeline. It lasts until [`Harness::recover`].
    pub fn fault(&mut self, what: impl Display) {
        // Some faults are announced just after they were injected.
        self.disturbed_since.get_or_insert(self.now().saturating_sub(ANNOUNCED_WITHIN));
        self.attack(what);
    }

    /// Counts something that clients do, and adds it to the timeline. Unlike a fault, it excuses no refused status.
    pub fn attack(&mut self, what: impl Display) {
        self.report.faults += 1;
        self.note(what);
    }

    /// Records a violation, and goes on. An error that a scenario returns is also a violation, and ends the scenario.
    pub fn fail(&mut self, promise: Promise, what: impl Display) {
        self.note(format_args!("VIOLATION: {what}"));
        self.recording_client.fail(promise, what.to_string());
    }

    fn record_disturbance(&mut self) {
        if let Some(from) = self.disturbed_since.take() {
            self.recording_client.record.write(&RecordEntry::Disturbed(from, self.now()));
        }
    }

    /// Records that these ranges have certainly had no majority since `from`.
    pub fn outage_since(&self, from: Micros, ranges: &[IdRange]) {
        let outage = Outage { from, until: self.now(), ranges: ranges.to_vec(), is_certain: true };
        self.recording_client.record.write(&RecordEntry::Outage(outage));
    }

    /// Records that these ranges may have had no majority for some or all of this time.
    pub fn possible_outage(&self, time: Range<Micros>, ranges: &[IdRange]) {
        let outage = Outage { from: time.start, until: time.end, ranges: ranges.to_vec(), is_certain: false };
        self.recording_client.record.write(&RecordEntry::Outage(outage));
    }

    /// Ends the load, and reports its figures. A scenario that has no use for them need not call it.
    pub async fn stop_load(&mut self) -> Result<Tally> {
        let tally = self.traffic.stop().await?;
        self.report.load(&tally);
        Ok(tally)
    }

    /// An honest payment fails if it has no final answer within a client's usual deadline.
    pub fn demand_no_failed_payments(&mut self, tally: &Tally) {
        let (window, deadline) = (tally.window(), Timeouts::default().deadline);
        let failed = window.unanswered() + window.latencies.slower_than(deadline);
        self.report.figure("failed_payments", failed as f64);
        if failed > 0 {
            let what = format!("{failed} payments expired or took longer than {deadline:?}");
            self.fail(Promise::Scenario, format_args!("{what}; {} expired", tally.expired));
        }
    }

    async fn end_with_the_drill(&mut self) {
        self.note("a full stop and start, and the loss of each zone");
        self.claims.stop();
        let began = self.now();
        if let Err(error) = drill(&mut self.cluster, &self.recording_client).await {
            self.fail(Promise::Recovers, format_args!("{error:#}"));
        }
        self.report.figure("drill_s", self.seconds_since(began));
    }

    async fn close(&mut self) -> Result<()> {
        if let Some(ended) = self.ended {
            self.possible_outage(ended..self.now(), &[IdRange::ALL]);
            return self.read_what_outlived().await;
        }
        let recovered = self.recover().await;
        if self.traffic.run().is_some() {
            self.stop_load().await?;
        }
        self.note("the closing checks");
        let endpoints = self.recording_client.endpoints();
        self.recording_client.use_only(self.running().into_iter().filter(|&it| it < endpoints).collect());
        self.recording_client.close(self.report.rate).await;
        self.note("the audit, the archive and the feed");
        self.audit().await;
        if let Err(error) = self.read_archive().await {
            self.fail(Promise::EveryPaymentKept, format_args!("{error:#}"));
        }
        if let Err(error) = self.finish_feed().await {
            self.fail(Promise::EveryPaymentFed, format_args!("{error:#}"));
        }
        self.wait(0.0).await;
        recovered.map(drop)
    }
}
