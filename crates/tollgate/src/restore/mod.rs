//! `tollgate restore`: plans the way back from a disaster, and founds the new cluster.

mod confirm;
mod found;
mod owed;
mod plan;
mod salvage;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tollgate_archive::Store;
use tollgate_node::ArchiveLocation;
use tollgate_process::LogFormat;
use tollgate_restore::{Counted, OldEpoch, Plan};

use crate::follow::FollowerStore;

const PLAN: &str = "restore-plan.json";
const EXAMPLES: &str = "Examples:
  tollgate restore plan --admin-dir old/admin             # only looks
  tollgate restore plan --admin-dir old/admin --retire    # stops the old cluster for good
  tollgate restore salvage --config node.toml             # on each machine whose disk survives
  tollgate restore plan --admin-dir old/admin             # again, with what they had
  tollgate restore found --approve HASH --from cluster.toml --out new
  tollgate restore confirm --all                          # if the plan has a line `held`
  tollgate restore owed > owed.csv                        # once the lost payments have expired

docs/upgrade-and-restore.md has every step.";

/// Found a new cluster from the archive, after a disaster or as a drill
///
/// The ledger keeps its ID, its coins and its records. Payments that no store, disk or follower has are lost.
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum RestoreCommand {
    Plan(plan::Args),
    Salvage(salvage::Args),
    Found(found::Args),
    Confirm(confirm::Args),
    Owed(owed::Args),
}

#[derive(clap::Args)]
struct Files {
    /// The file of the plan
    #[arg(long, value_name = "FILE", default_value = PLAN)]
    plan: PathBuf,
    /// Where to sort the payments since the last export [default: the folder for temporary files]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    scratch: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct PlanFile {
    /// The settings that name the stores from which it was made.
    stores: toml::Table,
    /// Empty for a drill, and in a plan of the release 9b92fcfe.
    #[serde(default)]
    store_ids: Vec<String>,
    followers: Vec<FollowerStore>,
    /// When a node had last used each store, if the old cluster is only stated to be stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_probes: Option<Vec<Option<std::time::SystemTime>>>,
    /// The old `admin` folder, and the addresses of the witnesses that have answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    witnesses: Option<(PathBuf, Vec<String>)>,
    /// What `--retire` has found of the coins, if it had workers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    counted: Option<Counted>,
    plan: Plan,
}

impl PlanFile {
    fn read(path: &Path) -> Result<Self> {
        let read =
            || anyhow::Ok(serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?);
        read().with_context(|| format!("cannot read the plan {}", path.display()))
    }
}

pub async fn run(command: RestoreCommand) -> Result<()> {
    tollgate_process::start_logging(LogFormat::Text, "warn")?;
    let restore = async {
        match command {
            RestoreCommand::Plan(args) => plan::run(args).await,
            RestoreCommand::Salvage(args) => salvage::run(args).await,
            RestoreCommand::Found(args) => found::run(args).await,
            RestoreCommand::Confirm(args) => confirm::run(args).await,
            RestoreCommand::Owed(args) => owed::run(args).await,
        }
    };
    // Dropping the work deletes its scratch folder, which may be very large.
    tokio::select! {
        result = restore => result,
        _ = tokio::signal::ctrl_c() => bail!("the restore was interrupted; run the same command again"),
    }
}

pub fn open_all(locations: &[ArchiveLocation]) -> Result<Vec<(String, Store)>> {
    let open =
        |it: &ArchiveLocation| Ok((it.full_name(), it.store().with_context(|| format!("cannot use {it}"))?));
    locations.iter().map(open).collect()
}

async fn add_followers(old: &mut OldEpoch, followers: &[FollowerStore]) -> Result<()> {
    for follower in followers {
        let add = async { old.add_follower(follower.open()?).await };
        add.await.with_context(|| format!("cannot use the follower's store {}", follower.name()))?;
    }
    Ok(())
}
