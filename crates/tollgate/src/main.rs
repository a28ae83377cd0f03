//! The `tollgate` command.

mod audit;
mod authority;
mod credential;
mod endpoints;
mod export;
mod feed;
mod folders;
mod follow;
mod founders;
mod freeze;
mod give_up_store;
mod index;
mod init;
mod issuers;
mod last_resort;
mod move_archive;
mod new_cluster;
mod node;
mod operate;
mod proposal;
mod rebuild;
mod restore;
mod settings;
mod status;
mod stores;
mod up;
mod upgrade;
mod witness;
mod witness_addresses;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use tollgate_payment::FreezeAction;
use tollgate_process::Build;
use tollgate_topology::Formats;

const BUILD: Build = Build {
    version: env!("CARGO_PKG_VERSION"),
    commit: env!("TOLLGATE_COMMIT"),
    formats: Formats::OF_THIS_BUILD,
};
static VERSION: LazyLock<String> = LazyLock::new(|| format!("{BUILD} ({})", BUILD.formats));

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded cluster that validates payments and never lets a coin be spent twice.
#[derive(Parser)]
#[command(name = "tollgate", version = &**VERSION)]
enum Command {
    Demo(tollgate_bench::demo::Args),
    Up(up::Args),
    /// Make a key, mint, pay, receive and look up
    Wallet(tollgate_client::wallet::Args),
    /// Print a policy's address. Keep the policy: without it, its coins cannot be spent
    #[command(after_help = "Example:\n  tollgate policy \"at_least(2, $ANN, $BEN, $CAT)\"")]
    Policy {
        /// ADDRESS, p256:HEX, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...), or a file that holds that
        #[arg(value_parser = tollgate_client::wallet::read_policy)]
        policy: tollgate_payment::Policy,
    },
    #[command(subcommand)]
    Proposal(proposal::ProposalCommand),
    Issuers(issuers::Args),
    /// Stop owners from spending an asset, as its freeze authority. It needs an admin's token too
    ///
    /// Once it has returned, no payment that spends their coins of that asset is newly accepted, even after a restore.
    Freeze(freeze::orders::Args),
    /// Let frozen owners spend again. Their payments that have not expired can then be accepted
    Thaw(freeze::orders::Args),
    Seize(freeze::seizure::Args),
    Freezes(freeze::listing::Args),
    Feed(feed::Args),
    Index(Box<index::Args>),
    Init(init::Args),
    Node(Box<node::Args>),
    #[command(subcommand)]
    Witness(Box<witness::WitnessCommand>),
    Status(status::Args),
    Audit(audit::Args),
    Export(export::Args),
    Follow(follow::Args),
    MoveArchive(move_archive::Args),
    GiveUpStore(give_up_store::Args),
    #[command(subcommand)]
    Restore(Box<restore::RestoreCommand>),
    Upgrade(Box<upgrade::Args>),
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
    #[command(subcommand)]
    Authority(authority::AuthorityCommand),
    Configure(operate::ConfigureArgs),
    Import(tollgate_bulk::import::Args),
    Bench(Box<tollgate_bench::bench::Args>),
    /// Print a script that completes these commands in your shell
    #[command(after_help = "Example, for ~/.bashrc:\n  source <(tollgate completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    BUILD.declare();
    end_quietly_when_the_reader_does();
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(args) => block_on(tollgate_bench::demo::run(args, index::start_beside)),
        Command::Up(args) => block_on(up::run(args)),
        Command::Wallet(args) => block_on(tollgate_client::wallet::run(args)),
        Command::Policy { policy } => {
            println!("{}", tollgate_payment::Address(policy.owner()));
            Ok(())
        }
        Command::Proposal(command) => block_on(proposal::run(command)),
        Command::Issuers(args) => block_on(issuers::run(args)),
        Command::Freeze(args) => block_on(freeze::orders::run(FreezeAction::Freeze, args)),
        Command::Thaw(args) => block_on(freeze::orders::run(FreezeAction::Thaw, args)),
        Command::Seize(args) => block_on(freeze::seizure::run(args)),
        Command::Freezes(args) => block_on(freeze::listing::run(args)),
        Command::Feed(args) => block_on(feed::run(args)),
        Command::Index(args) => tollgate_process::finish(block_on(index::run(*args))),
        Command::Init(args) => init::run(args),
        Command::Node(args) => node::run(*args),
        Command::Witness(command) => block_on(witness::run(*command)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Audit(args) => tollgate_process::finish(block_on(audit::run(args))),
        Command::MoveArchive(args) => block_on(move_archive::run(args)),
        Command::GiveUpStore(args) => tollgate_process::finish(block_on(give_up_store::run(args))),
        Command::Export(args) => tollgate_process::finish(block_on(export::run(args))),
        Command::Follow(args) => block_on(follow::run(args)),
        Command::Restore(command) => tollgate_process::finish(block_on(restore::run(*command))),
        Command::Upgrade(args) => tollgate_process::finish(block_on(upgrade::run(*args))),
        Command::Credential(command) => block_on(credential::run(command)),
        Command::Authority(command) => block_on(authority::run(command)),
        Command::Configure(args) => block_on(operate::configure(args)),
        Command::Import(args) => block_on(tollgate_bulk::import::run(args)),
        Command::Bench(args) => block_on(tollgate_bench::bench::run(*args)),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "tollgate", &mut std::io::stdout());
            Ok(())
        }
    }
}

/// Exits quietly when the reader of standard output has gone, as in `tollgate status | head`. `println!` would panic.
fn end_quietly_when_the_reader_does() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(message) if message.contains("Broken pipe") => std::process::exit(1),
        _ => report(panic),
    }));
}

/// Each command gets its own runtime, because `tollgate node` sizes its runtimes from its settings.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}
