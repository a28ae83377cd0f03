//! `tollgate node`: runs a node, and has the subcommands that add, drain and remove one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tollgate_node::DataDir;
use tollgate_node::config::NodeConfig;

use crate::operate::{self, DrainArgs, NodeArgs, RemoveArgs};
use crate::{
    block_on, folders,
    settings::{OTHER_KEYS, SettingFlags},
};

const EXAMPLES: &str = "Examples:
  tollgate node --config node-1/node.toml
  tollgate node --join a.example.com:8400 --certificates ./certs --host d.example.com --zone east --secure";

/// Run a node, or add, drain or remove one
///
/// A node with an empty data directory joins through its seeds. SIGTERM makes it hand over its leaderships
/// and finish its work before it exits.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, after_long_help = format!("{OTHER_KEYS}\n\n{EXAMPLES}"))]
pub struct Args {
    #[command(subcommand)]
    command: Option<NodeCommand>,
    /// The node's settings [default: ./node.toml, if there is one]
    #[arg(long, short, env = "TOLLGATE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// For a parent process: exit when standard input closes, and create a file `ready` beside node.toml
    #[arg(long, hide = true, requires = "config")]
    supervised: bool,
    #[command(flatten)]
    settings: SettingFlags,
}

#[derive(clap::Subcommand)]
enum NodeCommand {
    New(Box<folders::NewArgs>),
    Renew(folders::RenewArgs),
    Drain(DrainArgs),
    /// Cancel a drain, so that the node gets work again
    Undrain(NodeArgs),
    Remove(RemoveArgs),
    Rebuild(crate::rebuild::Args),
    MoveDisk(MoveDiskArgs),
}

/// Let a node keep its data after its disk has moved to this machine or path
///
/// Run it here, before the node starts. Without it the node takes the data for a copy, and joins as a new node. Run it
/// only if no process can ever again run on the data at its old place.
#[derive(clap::Args)]
struct MoveDiskArgs {
    /// The node's data directory, at its new place
    data_dir: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        None => tollgate_process::finish(serve(args)),
        Some(NodeCommand::New(args)) => folders::new(*args),
        Some(NodeCommand::Renew(args)) => folders::renew(args),
        Some(NodeCommand::Drain(args)) => block_on(operate::drain(args)),
        Some(NodeCommand::Undrain(args)) => block_on(operate::undrain(args)),
        Some(NodeCommand::Remove(args)) => block_on(operate::remove(args)),
        Some(NodeCommand::Rebuild(args)) => block_on(crate::rebuild::run(args)),
        Some(NodeCommand::MoveDisk(args)) => move_disk(args),
    }
}

fn move_disk(MoveDiskArgs { data_dir }: MoveDiskArgs) -> Result<()> {
    let (data, path) = (DataDir(data_dir.clone()), data_dir.display());
    let node = data.load()?.with_context(|| format!("{path} holds no node's data"))?.node;
    data.move_here()?;
    println!("{path} now holds the data of {node}. Start the node.");
    Ok(())
}

fn serve(args: Args) -> Result<()> {
    let path = args.config.as_deref().or(Some(Path::new("node.toml")).filter(|path| path.exists()));
    let mut config = NodeConfig::load(path, args.settings.into_table()?)?;
    tollgate_process::start_logging(config.log_format, &config.log_level)?;
    let ready_file = path.filter(|_| args.supervised).map(|path| path.with_file_name("ready"));
    if args.supervised {
        tollgate_process::end_with_parent()?;
        // A local cluster's nodes share their cores with the witnesses, the load and the user's programs.
        config.lane_priority.get_or_insert(0);
    }
    tollgate_node::run(config, move || _ = ready_file.map(std::fs::File::create))
}
