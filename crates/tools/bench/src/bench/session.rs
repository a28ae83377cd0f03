//! One benchmark, from an empty folder to its results.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tollgate_admin::Admin;
use tollgate_bulk::bar;
use tollgate_client::{Client, Endpoint};
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::Expiry;
use tollgate_trace::Sampling;

use super::args::{BenchOptions, LocalArgs};
use super::figures::Figures;
use super::machine::{self, Machine};
use super::results::{Measurement, Results, Setup};
use super::{capacity, traces, usage};
use crate::display::{millis, whole};
use crate::minting::{await_all_parts, mint_idle_coins};
use crate::{
    Conduct, Load, Plan, RunningLoad, Signing, Stock, Tokens, Workload, audit_when_quiet, endpoints_of,
    ensure_worthless, mint_stock,
};

/// A hung node must not make the next run miss its start.
const TRACES_WITHIN: Duration = Duration::from_secs(5);
/// A log gets a line of progress this often.
const LOG_EVERY_S: u64 = 10;
/// About half of what a thread can send on a slow processor, so that it soon catches up after a stall.
const RATE_PER_THREAD: u64 = 40_000;
/// The same for a thread whose payments are already signed.
const SIGNED_RATE_PER_THREAD: u64 = 125_000;
/// Payments are signed ahead only if they fit in this share of the memory.
const MEMORY_ONE_IN: u64 = 4;
/// And only if they last this long, since it is only estimated when the signing will end.
const SHORTEST_LIFETIME_S: u64 = 240;
const MOST_THREADS: u64 = 8;
/// A second's outputs, about two for each payment, must fit in half of the coins.
const FEWEST_COINS_PER_RATE: u64 = 5;
/// A gateway needs one link. The room that is planned for links can be stretched by a quarter.
const LEAST_ROOM_FOR_LINKS: f64 = 0.8;
/// The clients' tokens outlast the runs that were asked for by this much, which leaves time to search for the capacity.
const TOKENS_LAST_S: u64 = 86_400;

struct BenchSession<'a> {
    options: &'a BenchOptions,
    /// The local cluster, or `None` if endpoints were given.
    cluster: Option<LocalCluster>,
    endpoints: Vec<Endpoint>,
    admins: BTreeMap<String, Admin>,
    tokens: Tokens,
}

pub async fn run(options: &BenchOptions) -> Result<Results> {
    let workload = Workload::find(&options.workload)?;
    let (machine, reference_verify_us) = (Machine::this_one(), machine::reference_verify_us());
    // Hundreds of gateways can need more sockets than the usual soft limit allows.
    tollgate_process::allow_many_files();
    let mut session = BenchSession::open(options, &workload).await?;
    session.check_room(&workload).await?;

    if let Some(cluster) = session.cluster.as_ref().filter(|_| !options.asset.is_founding()) {
        session.admins[session.endpoints[0].url()]
            .register_own(&(&cluster.issuer()?).into(), options.asset, 2)
            .await?;
    }
    let ledger = Client::new(session.endpoints.clone())?.ledger().await?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let stock = match session.cluster {
        Some(_) => Stock::new(ledger, &workload, options.coins, seed)?,
        None => {
            ensure_worthless(ledger.id, options.remote.worthless_ledger.as_deref())?;
            Stock::guarded(ledger, &workload, options.coins, seed, &options.remote.issuer.read()?.keys[0])?
        }
    };
    let expiry = options.remote.import_expiry.map_or(stock.expiry(), Expiry);
    let stock = Arc::new(stock.expiring(expiry).of(options.asset));
    let mut load =
        Load::new(workload.clone(), stock.clone(), options.remote.part, threads(options, &workload))?;
    let notes = options.remote.resume.as_deref();
    let import_s = match notes.filter(|notes| notes.exists()) {
        Some(notes) => resume(&mut load, notes).map(|()| None)?,
        None if options.remote.skip_import => None,
        None => Some(session.import(&stock).await?),
    };

    let setup = Setup {
        label: options.label.clone(),
        workload: Path::new(&options.workload).file_stem().unwrap_or_default().display().to_string(),
        workload_definition: workload,
        nodes: session.count_nodes().await,
        coins: options.coins + options.idle_coins,
        owners: stock.owners(),
        seed,
        ledger: ledger.id,
        parts: vec![options.remote.part.to_string()],
        secure: session.endpoints[0].url().starts_with("https:"),
        settings: options
            .local
            .set
            .iter()
            .cloned()
            .chain(options.local.discard_archive.then(|| "--discard-archive".into()))
            .chain(
                options.local.stores.first().map(|_| format!("--stores {}", options.local.stores.join(" "))),
            )
            .chain((!options.asset.is_founding()).then(|| format!("--asset {}", options.asset)))
            .chain(options.local.store_latency_ms.map(|ms| format!("--store-latency-ms {ms}")))
            .collect(),
        import_s,
        commit: env!("TOLLGATE_COMMIT").into(),
        machine,
        reference_verify_us,
    };
    let mut results = Results { setup, runs: Vec::new(), audit_failures: None };
    if !options.remote.import_only {
        session.prepare_clients(&results.setup.workload_definition, &stock).await?;
        session.measure_all(load, &mut results).await?;
    }
    Ok(Results { audit_failures: session.audit().await, ..results })
}

impl<'a> BenchSession<'a> {
    async fn open(options: &'a BenchOptions, workload: &Workload) -> Result<Self> {
        let cluster = if options.connect.endpoints.is_empty() {
            Some(start_cluster(&options.local, options.trace_one_in, workload.has_own_tokens()).await?)
        } else {
            None
        };
        let endpoints = match &cluster {
            Some(cluster) => endpoints_of(cluster)?,
            None => options.connect.endpoints()?,
        };
        let admin = |endpoint: &Endpoint| Ok((endpoint.url().to_owned(), Admin::new(endpoint.clone())?));
        let admins: BTreeMap<_, _> = endpoints.iter().map(admin).collect::<Result<_>>()?;
        let nodes = admins[endpoints[0].url()].status().await.map(|status| status.nodes).unwrap_or_default();
        let with_zone =
            |endpoint: Endpoint| match nodes.iter().find(|node| node.api_address == endpoint.url()) {
                Some(node) => endpoint.in_zone(node.zone.to_string()),
                None => endpoint,
            };
        let endpoints = endpoints.into_iter().map(with_zone).collect();
        Ok(Self { options, cluster, endpoints, admins, tokens: Tokens::default() })
    }

    /// Refuses a workload whose clients this cluster cannot tell apart, or would not let in.
    async fn check_room(&self, workload: &Workload) -> Result<()> {
        ensure!(
            !workload.has_own_tokens() || self.endpoints[0].token().is_some(),
            "this workload's clients have tokens of their own, so it needs a secure cluster and an admin's token"
        );
        let (nodes, machines) = (self.count_nodes().await, self.options.remote.part.count());
        for (name, group) in workload.all_groups().filter(|(_, group)| group.gateways.is_some()) {
            ensure!(
                workload.room_for_links(group, nodes, machines) >= LEAST_ROOM_FOR_LINKS,
                "{nodes} nodes have no room for the gateways of the group {name}. Each has room for 250 for each \
                 of a group's `tokens`, 500 from one load machine, and 1,750 in all"
            );
        }
        Ok(())
    }

    /// Issues the clients' tokens, and waits for the coins that this process did not import itself.
    async fn prepare_clients(&mut self, workload: &Workload, stock: &Stock) -> Result<()> {
        let BenchOptions { rate, warm_up, seconds, remote, .. } = self.options;
        if workload.has_own_tokens() {
            let valid_for = Duration::from_secs(TOKENS_LAST_S + rate.len() as u64 * (warm_up + seconds));
            self.tokens = Tokens::issue(&self.endpoints, workload, remote.part, valid_for).await?;
        }
        if remote.skip_import || remote.part.count() > 1 {
            let start_at = remote.start_at.map(|time| UNIX_EPOCH + Duration::from_secs(time));
            await_all_parts(&self.endpoints, stock, remote.part, start_at).await?;
        }
        Ok(())
    }

    /// Counts the cluster's nodes, which may be more than the endpoints that we send to.
    async fn count_nodes(&self) -> usize {
        match self.admins[self.endpoints[0].url()].status().await {
            Ok(status) if self.cluster.is_none() => status.nodes.iter().filter(|node| node.up).count(),
            _ => self.endpoints.len(),
        }
    }

    /// A client for every node of the cluster, since a payment also leaves spans on nodes that we do not send to.
    async fn every_node(&self) -> Vec<Admin> {
        let first = &self.endpoints[0];
        match self.admins[first.url()].status().await {
            Ok(status) if status.nodes.iter().filter(|node| node.up).count() > self.admins.len() => {
                let admin = |url| Admin::new(self.options.connect.endpoint(url).ok()?).ok();
                status
                    .nodes
                    .iter()
                    .filter(|node| node.up)
                    .filter_map(|node| admin(&node.api_address))
                    .collect()
            }
            _ => self.admins.values().cloned().collect(),
        }
    }

    /// Returns the seconds that it took.
    async fn import(&self, stock: &Arc<Stock>) -> Result<f64> {
        let issuer = match &self.cluster {
            Some(cluster) => (&cluster.issuer()?).into(),
            None => self.options.remote.issuer.read()?,
        };
        let (part, started) = (self.options.remote.part, Instant::now());
        let coins = part.among(stock.coins());
        let what = format!("{} coins", whole(coins as f64));
        mint_stock(&self.endpoints, issuer.clone(), stock, part, &bar(&format!("Importing {what}"), coins))
            .await?;
        eprintln!("Imported {what} in {:.1} s.", started.elapsed().as_secs_f64());
        if let idle_coins @ 1.. = self.options.idle_coins {
            let (coins, started) = (part.among(idle_coins), Instant::now());
            let what = format!("{} idle coins", whole(coins as f64));
            let bar = bar(&format!("Importing {what}"), coins);
            mint_idle_coins(&self.endpoints, issuer, stock, part, idle_coins, &bar).await?;
            eprintln!("Imported {what} in {:.1} s.", started.elapsed().as_secs_f64());
        }
        Ok(started.elapsed().as_secs_f64())
    }

    async fn measure_all(&self, mut load: Load, results: &mut Results) -> Result<()> {
        let notes = self.options.remote.resume.as_deref();
        while let Some(rate) = self.next_rate(results) {
            if self.options.remote.part.among(self.options.coins) < FEWEST_COINS_PER_RATE * rate {
                eprintln!(
                    "With so few coins for this rate, they are spent again sooner than the workload says."
                );
            }
            let run;
            (load, run) = self.measure(load, self.plan(rate, results)).await?;
            eprintln!("{}", Figures::of(&run));
            results.runs.push(run);
            // Save now, so that this run's results survive if a later run fails.
            self.options.output.out.iter().try_for_each(|path| results.write(path))?;
        }
        if let Some(notes) = notes {
            let mut file = BufWriter::new(File::create(notes)?);
            load.save(&mut file)?;
            file.flush()?;
        }
        Ok(())
    }

    fn next_rate(&self, results: &Results) -> Option<u64> {
        if let Some(rate) = self.options.rate.get(results.runs.len()) {
            return Some(*rate);
        }
        let tried = results.figures().into_iter().map(|figures| (figures.rate, figures.held));
        capacity::next_rate(tried).filter(|_| self.options.capacity && results.violations() == 0)
    }

    fn plan(&self, rate: u64, results: &Results) -> Plan {
        let BenchOptions { seconds, warm_up, ref remote, .. } = *self.options;
        let after_first_s = results.runs.len() as u64 * (warm_up + seconds + remote.pause);
        let plan = Plan {
            warm_up_s: warm_up,
            tokens: self.tokens.clone(),
            signing: signing(self.options, &results.setup.workload_definition, rate),
            lifetime: Duration::from_secs(self.options.expire_after),
            sampling: Sampling::one_in(self.options.trace_one_in),
            start_at: remote.start_at.map(|first| UNIX_EPOCH + Duration::from_secs(first + after_first_s)),
            ..Plan::new(rate, seconds)
        };
        // Half of a pause is left for connecting again.
        let pause = Duration::from_secs(remote.pause);
        Plan { patience: if plan.start_at.is_some() { pause / 2 } else { plan.patience }, ..plan }
    }

    async fn measure(&self, load: Load, plan: Plan) -> Result<(Load, Measurement)> {
        let Plan { rate, seconds, warm_up_s, .. } = plan;
        let nodes = self.count_nodes().await;
        let first = &self.admins[self.endpoints[0].url()];
        let witnesses =
            first.witnesses().await.map_or(0, |all| all.witnesses.iter().filter(|it| it.up).count());
        let conduct = Conduct::Sdk { nodes, links: self.options.links.map(usize::from) };
        if plan.signing == Signing::Beforehand {
            eprintln!("Signing the payments of {} s.", warm_up_s + seconds);
        }
        let run = load.start(&self.endpoints, Plan { conduct, ..plan }).await?;
        if let Some(notes) = &self.options.remote.resume {
            // The file is emptied once the run is sure to begin, since a run that dies would leave it naming spent coins.
            File::create(notes).with_context(|| format!("cannot write {}", notes.display()))?;
        }
        let start = run.window_starts();
        let unix_time_s =
            (SystemTime::now() + (start - Instant::now())).duration_since(UNIX_EPOCH)?.as_secs_f64();
        let sampling = async {
            Ok(tokio::join!(
                usage::of_servers(&self.admins, start, seconds),
                usage::of_witnesses(first, start, seconds),
                usage::of_generator(start, seconds)
            ))
        };
        let following = async {
            follow(&run, seconds, bar(&format!("Sending {} a second", whole(rate as f64)), seconds)).await;
            run.finish().await
        };
        let ((mut servers, of_witnesses, generator_cpu), (load, tally)) =
            tokio::try_join!(sampling, following)?;
        servers.extend(of_witnesses);
        let fetching = async { traces::summarize(&self.every_node().await, &tally.sampled).await };
        let traces = tokio::time::timeout(TRACES_WITHIN, fetching).await.ok().flatten();
        let generator_cpu_s = generator_cpu.as_secs_f64();
        Ok((
            load,
            Measurement {
                rate,
                nodes,
                witnesses,
                missing_parts: self.options.remote.part.count() - 1,
                warm_up_s,
                unix_time_s,
                tally,
                servers,
                generator_cpu_s,
                traces,
            },
        ))
    }

    /// Audits the ledger, but only on a local cluster, since other load machines may still be using any other.
    async fn audit(&mut self) -> Option<Vec<String>> {
        let mut failures = Vec::new();
        for node in self.cluster.as_mut()?.nodes_mut() {
            if let Some(status) = node.exit_status() {
                failures.push(format!(
                    "{} ended with {status}. Its log ends:\n{}",
                    node.name,
                    node.log_tail(10)
                ));
            }
        }
        match audit_when_quiet(&self.endpoints[0]).await {
            Ok(audit) if audit.problems.is_empty() => {
                eprintln!("The audit passed: {} coins are unspent.", whole(audit.coins as f64))
            }
            Ok(audit) => failures.extend(audit.problems),
            Err(error) => failures.push(format!("the audit could not be made: {error:#}")),
        }
        Some(failures)
    }
}

/// Signing beforehand leaves a local cluster the cores that signing would take. A load machine has cores of its own.
fn signing(options: &BenchOptions, workload: &Workload, rate: u64) -> Signing {
    let bytes = (options.warm_up + options.seconds) as f64 * workload.bytes_signed_ahead(rate);
    let is_worth_it = options.connect.endpoints.is_empty()
        && options.expire_after >= SHORTEST_LIFETIME_S
        && bytes <= (tollgate_process::limits::memory_bytes() / MEMORY_ONE_IN) as f64;
    if is_worth_it { Signing::Beforehand } else { Signing::Alongside }
}

/// Each thread sends a batch every millisecond or two, so more of them than the rate needs only make packets.
fn threads(options: &BenchOptions, workload: &Workload) -> usize {
    let shares_the_machine = options.connect.endpoints.is_empty();
    let room = if shares_the_machine { machine::cores() / 4 } else { machine::cores() * 3 / 4 };
    let needed = match options.rate.iter().max() {
        Some(rate) if !options.capacity && options.remote.resume.is_none() => {
            let is_light =
                signing(options, workload, *rate) == Signing::Beforehand && workload.gateways.is_none();
            let top_rate = (*rate as f64 * workload.top_level()) as u64;
            top_rate.div_ceil(if is_light { SIGNED_RATE_PER_THREAD } else { RATE_PER_THREAD })
        }
        _ => MOST_THREADS,
    };
    options.threads.map_or(room.min(needed.min(MOST_THREADS) as usize).max(1), usize::from)
}

async fn start_cluster(local: &LocalArgs, trace_one_in: u32, needs_tokens: bool) -> Result<LocalCluster> {
    let setting = |text: &String| {
        let (key, value) = text.split_once('=').with_context(|| format!("--set {text} is not KEY=VALUE"))?;
        Ok((key.to_owned(), value.to_owned()))
    };
    let delay = local.store_latency_ms.map(|ms| format!("archive_delay_ms={ms}"));
    let settings = [format!("trace_one_in={trace_one_in}")]
        .iter()
        .chain(&delay)
        .chain(&local.set)
        .map(setting)
        .collect::<Result<_>>()?;
    let spec = Spec {
        witnesses: local.witnesses,
        shards: local.shards,
        secure: local.secure || needs_tokens,
        settings,
        archive: local.stores.first_chunk().cloned(),
        discards_payments: local.discard_archive,
        ..Spec::new(local.nodes)
    };
    let replicas = spec.replicas;
    let mut cluster = LocalCluster::temporary(spec)?;
    if local.keep {
        cluster.keep_files();
    }
    eprintln!(
        "Starting {} nodes and {} witnesses, with {replicas} replicas of each shard, in {}",
        local.nodes,
        local.witnesses,
        cluster.dir().display()
    );
    if machine::is_in_memory(cluster.dir()) {
        eprintln!("That folder is in memory, where syncing is free. For true figures, set TMPDIR to a disk.");
    }
    cluster.start().await?;
    Ok(cluster)
}

fn resume(load: &mut Load, notes: &Path) -> Result<()> {
    let mut read = || {
        ensure!(
            fs::metadata(notes)?.len() > 0,
            "the run that used it last did not finish; take a new seed and file"
        );
        load.resume(BufReader::new(File::open(notes)?))
    };
    read().with_context(|| format!("cannot resume from {}", notes.display()))
}

/// Shows each second of the window as it passes.
async fn follow(run: &RunningLoad, seconds: u64, bar: ProgressBar) {
    bar.set_message("warming up");
    for second in 1..=seconds {
        // The drivers close each second within a tick of its end.
        tokio::time::sleep_until((run.window_starts() + Duration::from_millis(1000 * second + 50)).into())
            .await;
        if run.has_ended() {
            return;
        }
        let progress = run.progress();
        let (latest, wrong) = (&progress.latest, progress.violations);
        let ([accepted, backlog], p99) =
            ([latest.accepted, latest.backlog].map(|n| whole(n as f64)), millis(latest.quantile_ms(0.99)));
        let line = format!("{accepted} accepted a second, p99 {p99}, {backlog} waiting, {wrong} wrong");
        if bar.is_hidden() && second % LOG_EVERY_S == 0 {
            eprintln!("{second:>5} s  {line}");
        }
        bar.set_position(second);
        bar.set_message(line);
    }
}
