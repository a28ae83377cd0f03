//! Stands in for the next release in the scenario `rolling-upgrade`: today's node and witness, declared to have one more format.
//!
//! That format differs only in its number, so this tests how a format is raised, and no conversion. Never run it in a real cluster:
//! the real next format will have the same number.

use std::path::PathBuf;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use tollgate_node::config::{NodeConfig, merge, parse_setting};
use tollgate_process::Build;
use tollgate_topology::{FORMAT, Formats};

const BUILD: Build = Build {
    version: env!("CARGO_PKG_VERSION"),
    commit: "next",
    formats: Formats { oldest: FORMAT, newest: FORMAT + 1 },
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The one command line with which a local cluster starts its processes.
#[derive(Parser)]
#[command(name = "tollgate-next")]
enum Command {
    Node {
        #[arg(long, required = true)]
        supervised: bool,
        #[arg(long)]
        config: PathBuf,
        #[arg(long, value_parser = parse_setting)]
        set: Vec<toml::Table>,
    },
}

fn main() -> Result<()> {
    BUILD.declare();
    let version: &str = format!("{BUILD} ({})", BUILD.formats).leak();
    let Command::Node { config: path, set, .. } =
        Command::from_arg_matches(&Command::command().version(version).get_matches())?;
    let mut overrides = toml::Table::new();
    set.into_iter().for_each(|setting| merge(&mut overrides, setting));
    let config = NodeConfig::load(Some(&path), overrides)?;
    tollgate_process::start_logging(config.log_format, &config.log_level)?;
    tollgate_process::end_with_parent()?;
    tollgate_process::finish(tollgate_node::run(config, || {
        _ = std::fs::File::create(path.with_file_name("ready"))
    }))
}
