//! The `tollgate-sim` command.

use std::{ops::Range, process::ExitCode};

use anyhow::{Context, ensure};
use clap::{Parser, builder::PossibleValuesParser};
use indicatif::ProgressBar;
use tollgate_sim::{Scenario, SimReport, run_all};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Tollgate's own code on simulated time, networks and disks, under faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Args {
    /// One seed, or the range FROM..TO, which excludes TO.
    #[arg(long, default_value = "0..1000", value_parser = seeds)]
    seeds: Range<u64>,
    /// Run this scripted scenario instead of random faults.
    #[arg(long, value_parser = PossibleValuesParser::new(Scenario::attacks().map(|it| it.0)))]
    attack: Option<String>,
    /// Draw random faults that are mostly twins: hung processes that wake after a stand-in has run.
    #[arg(long, conflicts_with = "attack")]
    twins: bool,
    /// Draw hostile clients, amid many moves, splits and horizons, and only faults that lose no data.
    #[arg(long, conflicts_with_all = ["attack", "twins"])]
    hostile: bool,
    /// Draw nine to twelve small machines, so that each team has one leader.
    #[arg(long, conflicts_with_all = ["attack", "twins", "hostile"])]
    teams: bool,
    /// Register assets during the storm, and then mint, exchange and redeem them.
    #[arg(long, conflicts_with_all = ["attack", "twins", "hostile", "teams", "old_format"])]
    assets: bool,
    /// As with assets, and freeze, thaw and seize too.
    #[arg(long, conflicts_with_all = ["attack", "twins", "hostile", "teams", "old_format", "assets"])]
    freezes: bool,
    /// Log what happens in one seed: faults and leaders (info), client requests too (debug), or everything (trace).
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "info")]
    trace: Option<tracing::Level>,
    /// Draw random faults in a cluster that has not yet raised its format from the one before this build's.
    #[arg(long, conflicts_with_all = ["attack", "twins", "hostile"])]
    old_format: bool,
    /// Start no more seeds once this many have failed.
    #[arg(long, value_name = "VIOLATIONS", default_value_t = 100)]
    stop_after: usize,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// List how often each rare branch was reached.
    #[arg(long)]
    reached: bool,
    /// End with the report as one JSON object.
    #[arg(long)]
    json: bool,
}

fn seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse()?..to.parse()?,
        None => text.parse()?..text.parse::<u64>()?.checked_add(1).context("too large")?,
    };
    ensure!(!seeds.is_empty(), "the range of seeds is empty");
    Ok(seeds)
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let count = args.seeds.end - args.seeds.start;
    if let Some(level) = args.trace {
        ensure!(count == 1, "--trace takes a single seed");
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    } else {
        // A panic is reported as a violation of its seed, so it need not be printed too. With --trace it is.
        std::panic::set_hook(Box::new(|_| {}));
    }
    rayon::ThreadPoolBuilder::new().num_threads(args.threads.unwrap_or(0)).build_global()?;

    let scenario = match Scenario::attacks().find(|it| args.attack.as_deref() == Some(it.0.get_name())) {
        Some((_, attack)) => attack,
        None if args.old_format => Scenario::StormInFormat(tollgate_topology::FORMAT - 1),
        None if args.twins => Scenario::Twins,
        None if args.hostile => Scenario::Hostile,
        None if args.assets => Scenario::Assets,
        None if args.freezes => Scenario::Freezes,
        None if args.teams => Scenario::Teams,
        None => Scenario::Storm,
    };
    let progress = if count == 1 { ProgressBar::hidden() } else { ProgressBar::new(count) };
    let report = run_all(args.seeds, args.stop_after, |seed| {
        let report = scenario.run(seed);
        report.failures.iter().for_each(|failure| progress.suspend(|| println!("{failure}")));
        progress.inc(1);
        report
    });
    progress.finish_and_clear();

    if args.reached {
        report.reached.iter().for_each(|(branch, count)| println!("{count:>12}  {branch}"));
    }
    let SimReport { seeds, accepted, faults, violations, lost_majorities, simulated_s, .. } = report;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!(
            "{seeds} seeds, {simulated_s} simulated seconds, {accepted} payments accepted, {faults} faults"
        );
        println!("{lost_majorities} runs lost a majority or a marked entry for good");
        println!("{violations} violations");
    }
    Ok(if violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
