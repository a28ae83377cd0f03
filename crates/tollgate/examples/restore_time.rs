//! Times a restore: `cargo build --release && cargo run --release -p tollgate --example restore_time -- --coins 200000000`.
//!
//! It mints the coins on a local cluster, exports them, and kills every node. The clock then runs from `restore plan --retire`
//! until a new cluster has loaded every coin and is ready. It works in `TMPDIR`, which needs about 450 bytes for each coin.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tollgate_admin::Admin;
use tollgate_archive::Store;
use tollgate_bench::{LoadPart, ProgressBar, Stock, Workload, endpoints_of, mint_idle_coins, mint_stock};
use tollgate_export::Source;
use tollgate_local::{LocalCluster, Spec};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000_000)]
    coins: u64,
    /// How many of them come from mints of four, and not from wide ones. No mint has expired, so a restore reads them all
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=100))]
    narrow_percent: u64,
    /// Of each cluster
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// Restore from the payments alone
    #[arg(long)]
    without_export: bool,
    /// How many processes share the reading
    #[arg(long, default_value_t = 1)]
    workers: usize,
    /// Also time an audit of the archive, and a second one that goes on from its record
    #[arg(long)]
    audit: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let examples = std::env::current_exe()?.parent().context("a program is in a folder")?.to_owned();
    let spec = || Spec { binary: examples.with_file_name("tollgate"), ..Spec::new(args.nodes) };
    let mut old = LocalCluster::temporary(spec())?;
    old.start().await?;
    let unspent = fill(&old, args.coins, args.coins * args.narrow_percent / 100).await?;
    old.kill_all();
    old.nodes().iter().try_for_each(|node| std::fs::remove_dir_all(node.data_dir()))?;
    if !args.without_export {
        run(&old, &["export", "--once"])?;
    }

    let workers = &args.workers.to_string();
    let start_worker = |number: usize| {
        let mut command = tokio::process::Command::from(old.command());
        command.args(["export", "--tasks", "1", "--workers", workers, "--worker", &number.to_string()]);
        command.current_dir(old.dir()).kill_on_drop(true).spawn()
    };
    let _workers = (1..args.workers).map(start_worker).collect::<Result<Vec<_>, _>>()?;
    for which in ["first", "next"].into_iter().filter(|_| args.audit) {
        let began = Instant::now();
        run(&old, &["audit", "--offline", "--record", "audited.json", "--workers", workers])?;
        println!("the {which} audit took {:.1} s", began.elapsed().as_secs_f64());
    }

    let began = Instant::now();
    let printed = run(&old, &["restore", "plan", "--retire", "--workers", workers])?;
    let hash =
        printed.split_whitespace().skip_while(|it| *it != "--approve").nth(1).context("there is no plan")?;
    let planned = began.elapsed();
    let plan = old.dir().join("restore-plan.json").display().to_string();
    let found = ["restore", "found", "--plan", &plan, "--approve", hash, "--workers", workers];
    let create = |folder: &Path, spec| LocalCluster::create_by(folder, spec, &found);
    let mut new = LocalCluster::temporary_by(spec(), create)?;
    let founded = began.elapsed();
    new.start().await?;
    let ready = began.elapsed();

    let audit = Admin::new(endpoints_of(&new)?.remove(0))?.audit().await?;
    ensure!(audit.unspent == unspent && audit.problems.is_empty(), "the new cluster has {audit:?}");
    let [plan, found, load, all] =
        [planned, founded - planned, ready - founded, ready].map(|it| it.as_secs_f64());
    println!("plan {plan:.1} s, found {found:.1} s, load {load:.1} s");
    println!("{} coins restored in {all:.1} s", audit.coins);
    Ok(())
}

/// Returns the sum of the coins, once they are archived.
async fn fill(cluster: &LocalCluster, coins: u64, narrow: u64) -> Result<u128> {
    let mut endpoints = endpoints_of(cluster)?;
    let stock = Arc::new(Stock::new(cluster.ledger()?, &Workload::find("retail")?, narrow, 1)?);
    let (issuer, progress) = (cluster.issuer()?, ProgressBar::hidden());
    mint_stock(&endpoints, &issuer, &stock, LoadPart::WHOLE, &progress).await?;
    mint_idle_coins(&endpoints, &issuer, &stock, LoadPart::WHOLE, coins - narrow, &progress).await?;
    let minted = UNIX_EPOCH.elapsed()?.as_micros() as u64;
    for store in cluster.archive_dirs() {
        let source = Source::open(vec![Store::directory(&store)?], None).await?;
        while source.lowest_watermark().await? < minted {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    Ok(Admin::new(endpoints.remove(0))?.audit().await?.unspent)
}

fn run(cluster: &LocalCluster, words: &[&str]) -> Result<String> {
    let output =
        cluster.command().current_dir(cluster.dir()).args(words).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "`tollgate {}` has failed", words.join(" "));
    Ok(String::from_utf8(output.stdout)?)
}
