//! `tollgate upgrade`: raises a cluster's [format](raise), or moves one of the release 657d967a to this build.
//! `docs/upgrade-and-restore.md` is its manual.
//!
//! That release's logs hold entries that no witness has marked, so they cannot be used. The ledger instead goes through the
//! archive, as in a restore. Each step leaves a note there, so the command may be killed and repeated, from any machine.

mod departures;
mod layout;
mod old_cluster;
mod proof;
mod raise;
mod successor;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_archive::{Store, UpgradeFiles, UpgradeNote};
use tollgate_client::ConnectArgs;
use tollgate_directory::Genesis;
use tollgate_local::LocalCluster;
use tollgate_node::upgraded::encode_genesis;
use tollgate_payment::Ledger;
use tollgate_process::LogFormat;
use tollgate_restore::{Founding, OldEpoch, Plan};
use tollgate_topology::Timestamp;

use crate::{audit::saved_issuer, restore::open_all, stores::StoreArgs};
use old_cluster::{OldCluster, data_dirs_in};
use proof::{GO_BACK, Proof};
use successor::FirstWitnesses;

const EXAMPLES: &str = "Examples:
  tollgate upgrade --endpoints https://east-1.example.com:7400   # once every process runs a newer build
  tollgate upgrade     # beside a running `tollgate up` of the release 657d967a
  tollgate upgrade --admin-dir tollgate-cluster/admin --view view \\
    --witness x.example.com/east --witness y.example.com/west --witness z.example.com/north

docs/upgrade-and-restore.md has every step.";

/// Raise a running cluster's format, or move a cluster of the release 657d967a to this build
///
/// With --endpoints, it raises the format once every node and witness runs a build that has a newer one. Payments go on, and the
/// older build cannot be put back afterwards. The cluster does that by itself once all have run the build for a day, unless you
/// --hold it.
///
/// For a cluster of 657d967a, stop the clients first. It waits until all is archived, stops the old cluster from accepting more, and
/// tells you when to restart the nodes. They keep their folders and addresses. If this is cut short, run it again.
#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Keep the present format, and so the way back to the older build, until --release
    #[arg(long, requires = "endpoints", conflicts_with_all = ["release", "cancel"])]
    hold: bool,
    /// End a hold. If every process has run the newer build for a day, the format is then raised
    #[arg(long, requires = "endpoints", conflicts_with = "cancel")]
    release: bool,
    /// A new witness, on a small machine of its own. Give three, or five with five replicas [default for `up`: on this machine]
    #[arg(long = "witness", value_name = "[NAME=]HOST[/ZONE]")]
    witnesses: Vec<String>,
    /// A TOML file that lists the `witnesses`, as for `tollgate init`. Its other keys are ignored
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Where to write the witnesses' folders [default: beside --admin-dir]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The file `view` in a running node's data directory, or a copy [default: from the folders beside --admin-dir]
    #[arg(long, value_name = "FILE")]
    view: Option<PathBuf>,
    /// How long to wait for the old cluster to archive its payments
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Lift the fence of an upgrade that could not prove the archive complete. Stop every node first
    #[arg(long)]
    cancel: bool,
    /// Where to sort the payments since the last export [default: the folder for temporary files]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    scratch: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    stores: StoreArgs,
}

struct Upgrade {
    ledger: Ledger,
    stores: Vec<(String, Store)>,
    /// The same stores.
    files: Vec<UpgradeFiles>,
    old: OldCluster,
    witnesses: FirstWitnesses,
    patience: Duration,
    scratch: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    tollgate_process::start_logging(LogFormat::Text, "warn")?;
    if args.hold || args.release {
        return raise::set_hold(&args.connect, args.hold).await;
    }
    if let Some(endpoints) = raise::nodes_with_formats(&args.connect).await? {
        ensure!(!args.cancel, "this cluster is not of the release 657d967a, so there is nothing to cancel");
        return raise::run(endpoints).await;
    }
    let (stores, admin_dir) = (open_all(&args.stores.locations()?)?, args.stores.admin_dir.clone());
    let latest = OldEpoch::open(stores.clone(), Some(0)).await.context("every store must answer")?;
    let ledger = Ledger { id: latest.ledger(), issuer: saved_issuer(&admin_dir, latest.ledger())? };
    let beside = admin_dir.canonicalize()?.parent().context("--admin-dir has no parent")?.to_owned();
    let data_dirs = data_dirs_in(&beside)?;
    let views =
        args.view.clone().map_or_else(|| data_dirs.iter().map(|it| it.join("view")).collect(), |it| vec![it]);
    let upgrade = Upgrade {
        ledger,
        files: stores
            .iter()
            .map(|(_, store)| UpgradeFiles { store: store.clone(), ledger: ledger.id })
            .collect(),
        stores,
        witnesses: FirstWitnesses::described_by(&args, &beside)?,
        old: OldCluster { views, data_dirs, connect: args.connect, admin_dir },
        patience: args.wait,
        scratch: args.scratch,
    };
    let work = async { if args.cancel { upgrade.cancel().await } else { upgrade.go_on().await } };
    // Dropping the work deletes its scratch folder, which may be very large.
    tokio::select! {
        result = work => result,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("the upgrade was interrupted; run the same command again"),
    }
}

impl Upgrade {
    async fn go_on(&self) -> Result<()> {
        let was_never_old = self.old.view().is_err() && !self.files[0].has_marks().await?;
        let is_over =
            self.read(UpgradeNote::Genesis).await?.is_some() && self.files[0].has_successor_run().await?;
        if was_never_old || (is_over && !self.old.connect.endpoints.is_empty()) {
            ensure!(
                self.old.connect.endpoints.is_empty(),
                "cannot reach the cluster; check --endpoints and --ca"
            );
            println!(
                "This cluster is not of the release 657d967a. To raise its format, name a node with --endpoints."
            );
            return Ok(());
        }
        let genesis = match self.read(UpgradeNote::Genesis).await? {
            Some(genesis) => genesis,
            None => self.found(self.prove().await?).await?,
        };
        self.create(UpgradeNote::Genesis, &genesis).await?;
        let out = self.witnesses.out.display();
        match &self.witnesses.local {
            Some(_) => println!(
                "The upgrade is finished. Start the cluster with this build:\n  tollgate up --dir {out}"
            ),
            None => println!(
                "The upgrade is finished.\n\
                 1. Copy the folder of each witness in {out} to its machine, and there run `tollgate node`.\n\
                 2. Start every node with this build, in its own folder as before. It loads its coins from the archive.\n\
                 3. Run `tollgate audit`, start `tollgate export`, and let the clients go on."
            ),
        }
        Ok(())
    }

    async fn prove(&self) -> Result<Proof> {
        let proof = match self.read(UpgradeNote::Proof).await? {
            Some(proof) => proof,
            None => {
                self.withdraw_proof().await?;
                let has_begun = self.read(UpgradeNote::Begun).await?.is_some();
                self.old
                    .connect(self.ledger)
                    .await
                    .map_err(|why| if has_begun { why.context(GO_BACK) } else { why })?;
                if !has_begun {
                    self.await_quiet()
                        .await
                        .context("the upgrade has not begun, and the old cluster is as it was")?;
                }
                serde_json::to_vec(&self.fence_and_prove().await?)?
            }
        };
        self.create(UpgradeNote::Proof, &proof).await?;
        Ok(serde_json::from_slice(&proof)?)
    }

    /// Returns what the nodes start from.
    async fn found(&self, mut proof: Proof) -> Result<Vec<u8>> {
        self.witnesses.write(&self.witnesses.lay_out(self.ledger, &proof.inheritance, &proof.running)?)?;
        self.witnesses.local.iter().try_for_each(LocalCluster::save)?;
        self.await_departures(&proof).await?;
        let revoked = self.revocations().await?;
        proof.inheritance.credentials.retain(|it| !revoked.contains(&it.token_sha256));
        let mut genesis =
            Genesis { revoked, ..self.witnesses.lay_out(self.ledger, &proof.inheritance, &proof.running)? };

        let (old, complete) = (self.old_epoch().await?, (&proof.contents, Timestamp(proof.time_us)));
        let plan = Plan::of_complete_archive(&old, complete, self.ledger.issuer, &self.scratch).await?;
        plan.shape(&old, &mut genesis);
        let founding = Founding::prepare((&old, &plan), &genesis, None, &self.scratch).await?;
        founding.write(&self.stores, "upgrade").await?;
        Ok(encode_genesis(&genesis))
    }

    async fn cancel(&self) -> Result<()> {
        ensure!(
            self.read(UpgradeNote::Proof).await?.is_none(),
            "the archive is proved complete, so the upgrade can only be finished; run it without --cancel"
        );
        if self.read(UpgradeNote::Begun).await?.is_some() {
            let nodes = self.old.view()?.nodes;
            let (running, _) = self.old.running(&nodes).await?;
            ensure!(running.is_empty(), "stop {} first, or the fence would come back", running.join(", "));
            self.withdraw_proof().await?;
            for files in &self.files {
                files.lift_fence().await?;
            }
            self.delete(UpgradeNote::Begun).await?;
        }
        println!("There is no fence. Start the nodes with the release 657d967a.");
        Ok(())
    }

    async fn old_epoch(&self) -> Result<OldEpoch> {
        OldEpoch::open(self.stores.clone(), Some(0)).await
    }

    async fn revocations(&self) -> Result<BTreeSet<[u8; 32]>> {
        let mut revoked = BTreeSet::new();
        for files in &self.files {
            revoked.extend(files.revocations().await?);
        }
        Ok(revoked)
    }

    /// A note counts if any store has it.
    async fn read(&self, note: UpgradeNote) -> Result<Option<Vec<u8>>> {
        for files in &self.files {
            if let Some(contents) = files.read(note).await? {
                return Ok(Some(contents));
            }
        }
        Ok(None)
    }

    async fn create(&self, note: UpgradeNote, contents: &[u8]) -> Result<()> {
        for files in &self.files {
            ensure!(
                files.create(note, contents).await?,
                "another `tollgate upgrade` is running; let it finish"
            );
        }
        Ok(())
    }

    async fn delete(&self, note: UpgradeNote) -> Result<()> {
        for files in &self.files {
            files.delete(note).await?;
        }
        Ok(())
    }
}
