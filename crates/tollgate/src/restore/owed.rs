//! `tollgate restore owed`: the list by which the issuer can repay what a restore has dropped.

use std::collections::BTreeSet;
use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tollgate_archive::Archive;
use tollgate_client::ConnectArgs;
use tollgate_node::config::NodeConfig;
use tollgate_payment::{Address, Asset};
use tollgate_restore::Owed;
use toml::Table;

use super::{PLAN, PlanFile};
use crate::freeze::unregistered;

/// List what each owner has lost by the dropped payments, as a file for `tollgate import`
///
/// It asks the new cluster which of them were sent again, so it works only once all have expired. What an owner has received since
/// may be a repayment, and so makes that much of its loss unsure. docs/upgrade-and-restore.md explains the columns.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The plan that was approved
    #[arg(long, value_name = "FILE", default_value = PLAN)]
    plan: PathBuf,
    /// A store of the archive, if this machine reaches none under the plan's names. S3 is set up by the AWS_* variables
    #[arg(long, value_name = "URL|DIR")]
    archive: Option<String>,
    /// The asset to list [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    asset: Asset,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let file = PlanFile::read(&args.plan)?;
    if !file.plan.is_drill() {
        let is_approved = approved_hash(&file, args.archive).await? == file.plan.hash();
        ensure!(is_approved, "{} is not the plan that was approved", args.plan.display());
    }
    let client = args.connect.client()?;
    let mut owed = file.plan.owed(&client, args.connect.endpoints()?).await?;
    // A restore may have lost an asset's registration.
    let mut known = client.assets().await?.into_iter().map(|it| it.asset).chain(owed.keys().map(|it| it.0));
    ensure!(known.any(|it| it == args.asset), unregistered(args.asset));
    let others = BTreeSet::from_iter(owed.extract_if(.., |key, _| key.0 != args.asset).map(|(key, _)| key.0));
    let mut list = BufWriter::new(stdout().lock());
    // `import` refuses an amount that has a number beside it, since the two may be one. It also refuses rows of another asset.
    writeln!(list, "asset,regained,unsure,owner,amount")?;
    for ((asset, owner), Owed { amount, unsure, regained }) in &owed {
        writeln!(list, "{asset},{regained},{unsure},{},{amount}", Address(*owner))?;
    }
    list.flush()?;
    let total = |column: fn(&Owed) -> u128| args.asset.show(owed.values().map(column).sum::<u128>());
    eprintln!(
        "Importing this list mints {}. A further {} is unsure, and owners have regained {}.\n\
         It counts the payments until now, so import it at once.",
        total(|it| it.amount),
        total(|it| it.unsure),
        total(|it| it.regained)
    );
    for asset in others {
        let how =
            if asset.is_founding() { "without --asset".into() } else { format!("with --asset {asset}") };
        eprintln!("Another asset has a list too: repeat this {how}.");
    }
    Ok(())
}

/// A plan from before the last salvage lacks some payments, and so lists owners who had passed the money on.
async fn approved_hash(PlanFile { stores, plan, .. }: &PlanFile, given: Option<String>) -> Result<String> {
    let mut stores =
        given.map_or_else(|| stores.clone(), |it| Table::from_iter([("archive".into(), it.into())]));
    // A reader needs no second store.
    stores.insert("archive_is_replicated".into(), true.into());
    let hint = "name a store of the new cluster with --archive";
    for store in crate::stores::open(&NodeConfig::from_table(stores)?.required_archive()?).context(hint)? {
        if let Ok(archive) = Archive::open(store, plan.ledger.id, plan.epoch + 1, Default::default()).await
            && let Some(opening) = &archive.epoch().opening
        {
            return Ok(opening.plan.clone());
        }
    }
    bail!(
        "no store answers with the restored epoch, so that plan may not be the approved one; if it is, {hint}"
    )
}
