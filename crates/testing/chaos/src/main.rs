//! The `tollgate-chaos` command.
//!
//! It is a program of its own, so that the server's binary holds no code that wipes disks or flips bits.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tollgate_process::Build;
use tollgate_topology::{FORMAT, Formats};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Makes nodes fail under load, and checks what clients saw against every promise.
///
/// A scenario runs its nodes with the `tollgate` program that lies beside this one.
#[derive(Parser)]
#[command(name = "tollgate-chaos", version)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct ChaosCli {
    #[command(subcommand)]
    command: Option<ChaosCommand>,
    #[command(flatten)]
    args: tollgate_chaos::Args,
}

#[derive(Subcommand)]
enum ChaosCommand {
    /// Judge the records that runs left on one or more machines
    Check(tollgate_chaos::check::Args),
}

fn main() -> ExitCode {
    // The harness asks witnesses for their status, also once `rolling-upgrade` has raised the format.
    let formats = Formats { newest: FORMAT + 1, ..Formats::OF_THIS_BUILD };
    Build { formats, ..Build::of_process() }.declare();
    match run(ChaosCli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(cli: ChaosCli) -> Result<()> {
    match cli.command {
        Some(ChaosCommand::Check(args)) => tollgate_chaos::check::run(&args),
        None => tokio::runtime::Runtime::new()?.block_on(tollgate_chaos::run(&cli.args)),
    }
}
