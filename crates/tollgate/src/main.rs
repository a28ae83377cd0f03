//! The `tollgate` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded cluster that validates payments and never lets a coin be spent twice.
#[derive(Parser)]
#[command(name = "tollgate", version)]
enum Command {
    Demo(tollgate_lab::demo::Args),
    /// Make a key, mint, pay, receive and look up
    Wallet(tollgate_client::wallet::Args),
    Import(tollgate_lab::import::Args),
    Bench(Box<tollgate_lab::bench::Args>),
    /// Make nodes fail under load, and check what clients saw against every promise
    Chaos(tollgate_chaos::Args),
    /// Judge the records that `tollgate chaos` left on one or more machines
    Check(tollgate_chaos::check::Args),
    /// Print a script that completes these commands in your shell
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[tokio::main]
async fn run(command: Command) -> Result<()> {
    match command {
        Command::Wallet(args) => tollgate_client::wallet::run(args).await,
        Command::Demo(args) => tollgate_lab::demo::run(args).await,
        Command::Import(args) => tollgate_lab::import::run(args).await,
        Command::Bench(args) => tollgate_lab::bench::run(*args).await,
        Command::Chaos(args) => tollgate_chaos::run(&args).await,
        Command::Check(args) => tollgate_chaos::check::run(&args),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "tollgate", &mut std::io::stdout());
            Ok(())
        }
    }
}
