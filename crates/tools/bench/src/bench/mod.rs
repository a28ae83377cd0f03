//! `tollgate bench`: import coins, run a load at one rate after another, audit, and report.

mod args;
mod capacity;
mod chart;
mod figures;
mod machine;
mod report;
mod results;
mod session;
mod traces;
mod usage;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

pub use self::args::Args;
use self::args::{BenchCommand, OutputArgs};
pub use self::capacity::next_rate;
use self::results::Results;
use crate::display::whole;
use crate::target::unless_interrupted;

pub async fn run(Args { command, options }: Args) -> Result<()> {
    match command {
        None => {
            check_replaceable(&options.output)?;
            conclude(&unless_interrupted(session::run(&options)).await?, &options.output)
        }
        Some(BenchCommand::Merge { files, output }) => {
            check_replaceable(&output)?;
            conclude(&merge(&files)?, &output)
        }
        Some(BenchCommand::Report(args)) => report::run(args),
    }
}

fn check_replaceable(output: &OutputArgs) -> Result<()> {
    let Some(path) = &output.out else { return Ok(()) };
    let is_ours = tollgate_durable::head(path)?.is_empty() || Results::read(path).is_ok();
    ensure!(is_ours, "{} holds something other than results; choose another --out", path.display());
    Ok(())
}

fn merge(files: &[PathBuf]) -> Result<Results> {
    let mut sum = Results::read(&files[0])?;
    for file in &files[1..] {
        sum.merge(Results::read(file)?).with_context(|| format!("cannot merge {}", file.display()))?;
    }
    sum.figures().iter().for_each(|figures| eprintln!("{figures}"));
    Ok(sum)
}

fn conclude(results: &Results, output: &OutputArgs) -> Result<()> {
    if results.runs.len() > 1 {
        match results.figures().iter().filter(|figures| figures.held).map(|figures| figures.rate).max() {
            Some(rate) => eprintln!("The highest rate that held is {} a second.", whole(rate as f64)),
            None => eprintln!("No rate held."),
        }
    }
    results.examples().for_each(|example| eprintln!("violation: {example}"));
    if output.json {
        println!("{}", results.summary());
    }
    if let Some(path) = &output.out {
        results.write(path)?;
    }
    ensure!(results.violations() == 0, "there were {} violations", results.violations());
    Ok(())
}
