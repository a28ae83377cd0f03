//! `tollgate index`: balances, statements and webhooks for every owner.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tokio::process::Child;
use tollgate_client::ConnectArgs;
use tollgate_export::Source;
use tollgate_index::{Export, Settings};
use tollgate_local::LocalCluster;
use tollgate_process::LogFormat;

use crate::stores::{self, StoreArgs};

/// Keep every owner's balance, coins and payments, serve them over HTTP, and send webhooks
///
/// It reads the feed, so its token needs the scopes `pay` and `feed`, for all owners. It may be killed at any moment, and
/// goes on from where it was.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Fill empty databases from the archive's export. They then have no payments from before it
    #[arg(long, conflicts_with = "api_only")]
    from_export: bool,
    /// Where --from-export sorts the payments since the last export [default: the system's temporary folder]
    #[arg(long, value_name = "DIR", requires = "from_export")]
    scratch: Option<PathBuf>,
    /// Copy the webhooks of the index's former token, which is in this file, from the archive to its present token, and stop
    #[arg(long, value_name = "FILE", conflicts_with_all = ["api_only", "from_export"])]
    copy_webhooks_of: Option<PathBuf>,
    /// For a parent process: exit when standard input closes
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    stores: StoreArgs,
}

pub async fn run(args: Args) -> Result<()> {
    tollgate_process::start_logging(LogFormat::Text, "info")?;
    tollgate_process::allow_many_files();
    if args.supervised {
        tollgate_process::end_with_parent()?;
    }
    if let Some(file) = &args.copy_webhooks_of {
        let token = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        let stores = args.stores.locations()?.iter().map(|it| it.store()).collect::<Result<_, _>>()?;
        let count = tollgate_index::copy_webhooks(token.trim(), stores, args.connect.endpoints()?).await?;
        println!("Copied {count} changes of webhooks. Start the index without this flag.");
        return Ok(());
    }
    let export = async || {
        let source = Source::open(stores::open(&args.stores.locations()?)?, None).await?;
        Ok(Export { source, scratch: args.scratch.clone().unwrap_or_else(std::env::temp_dir) })
    };
    tollgate_index::run(args.settings, args.connect.endpoints()?, args.from_export.then_some(export)).await
}

/// Runs an index for as long as the result is kept. Like the cluster, it is for this machine alone, so its webhooks may go there.
pub fn start_beside(cluster: &LocalCluster) -> Result<Child> {
    crate::up::start_beside(cluster, "index", |command| {
        command.arg("--database").arg(cluster.dir().join("index/"));
        command.args(["--listen", &cluster.index_address().to_string()]);
        command.args([
            "--allow-webhooks-to",
            "127.0.0.0/8",
            "--allow-origin",
            &cluster.endpoints().join(","),
        ]);
        if cluster.spec().secure {
            let node = cluster.node(0).dir();
            command.arg("--tls-certificate").arg(node.join(tollgate_pki::API_FILE));
            command.arg("--tls-key").arg(node.join(tollgate_pki::API_KEY_FILE));
        }
        command.env_remove("TOLLGATE_TOKEN_FILE")
    })
}
