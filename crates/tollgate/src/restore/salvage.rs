//! `tollgate restore salvage`: stores the payments of a surviving disk in the archive, for the next plan.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tollgate_node::DataDir;
use tollgate_restore::OldEpoch;

use super::open_all;
use crate::stores::StoreArgs;

/// Save the payments that an old node's disk has, and the archive lacks
///
/// Run it on each machine whose disk survives, once the cluster is retired and the node is stopped. Then plan again. It leaves
/// the disk as it is, and may be repeated.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The node's data directory [default: that of --config]
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data_dir: Option<PathBuf>,
    /// The witnesses are lost, so a shard's last acks are kept only if most of its disks are salvaged
    #[arg(long)]
    without_witnesses: bool,
    /// Where to keep a copy of the data directory meanwhile [default: the folder for temporary files]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    scratch: PathBuf,
    #[command(flatten)]
    stores: StoreArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let old = OldEpoch::open(open_all(&args.stores.locations()?)?, None).await;
    let old = old.context("every store must answer; if one is lost, name the others with --archive")?;
    let data_dir = args.data_dir.map_or_else(|| args.stores.config().map(|it| it.data_dir), Ok)?;
    let data_dir = std::path::absolute(data_dir)?;
    let salvage = async {
        let own = DataDir(data_dir.clone()).load()?.context("it holds no node's data")?;
        old.check_own(&own.genesis)?;
        let marks = match old.read_marks().await? {
            Some(marks) => marks,
            None if args.without_witnesses => Default::default(),
            None => bail!(
                "the cluster is not retired. Run `tollgate restore plan --retire` first, or give --without-witnesses if \
                 they are lost"
            ),
        };
        let name = own.view.nodes.iter().find(|it| it.id == own.node).map(|it| it.profile.name.clone());
        let name = name.unwrap_or_else(|| own.node.to_string());
        old.salvage((&own.genesis, own.node, &name), marks, &data_dir, &args.scratch).await
    };
    let disk = salvage.await.with_context(|| format!("cannot salvage {}", data_dir.display()))?;
    for shard in &disk.shards {
        let rest = if shard.is_complete() { "up to its last" } else { "and another disk may have more" };
        let rest = match disk.unproved(shard.group) {
            0 => rest.to_owned(),
            more => format!("and {more} that need most of the shard's disks"),
        };
        println!("{}  {} payments, {rest}", shard.group, shard.payments());
    }
    disk.damaged
        .iter()
        .for_each(|group| println!("{group}  damaged, so another disk must have its payments"));
    for group in disk.annexed() {
        println!(
            "{group}  stored an annex. The plan will name any disk that must be salvaged again to use it"
        );
    }
    println!("Salvaged {}. Plan again once every surviving disk is salvaged.", data_dir.display());
    Ok(())
}
