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
    /// Make a key, mint, pay, receive and look up
    Wallet(tollgate_client::wallet::Args),
    /// Print a script that completes these commands in your shell
    Completions { shell: clap_complete::Shell },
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
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "tollgate", &mut std::io::stdout());
            Ok(())
        }
    }
}
