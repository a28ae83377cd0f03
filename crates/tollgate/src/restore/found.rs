//! `tollgate restore found`: begins the epoch of an approved plan, and writes the new cluster's folders.
//!
//! An epoch must have only one cluster. So the folders appear only once all are written, and the claim on the epoch is
//! then used up.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, absolute};

use anyhow::{Context, Result, ensure};
use tollgate_durable::{create_folder, sync_name};
use tollgate_node::config::NodeConfig;
use tollgate_pki::Authority;
use tollgate_restore::{Founding, OldEpoch, OldWitnesses};

use super::{Files, PlanFile, add_followers, open_all};
use crate::folders::write_text;
use crate::founders::ADMIN;
use crate::new_cluster::{ClusterArgs, NewCluster};
use crate::stores::WorkersArg;

/// Holds the name under which this restore claims its epoch, until it has succeeded.
const CLAIM: &str = ".unfinished-restore";
const DRAFT: &str = ".unfinished-folders";
const WRITTEN: &str = ".finished-folders";

/// Begin a new epoch of the archive by an approved plan, and write the folders of a new cluster
///
/// Describe the cluster as for `tollgate init`. It may have any size and addresses, and gets new secrets. It keeps the plan's
/// stores unless you name others, which are given a copy of the archive. If this is cut short, run it again.
#[derive(clap::Args)]
#[group(skip)]
#[command(
    mut_arg("archive", |it| it.help("The new cluster's first store [default: the plan's, or for a drill `archive` in --out]")),
    mut_arg("archive_mirror", |it| it.help("A further store. It may be repeated [default: as for --archive]"))
)]
pub struct Args {
    /// The hash that `tollgate restore plan` printed
    #[arg(long, value_name = "HASH")]
    approve: String,
    /// State that no node of the cluster which a refusal names has ever run, or ever will. It may be repeated
    #[arg(long, value_name = "NAME")]
    give_up_plan: Vec<String>,
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    workers: WorkersArg,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let (path, out) = (&args.files.plan, &args.cluster.out);
    let PlanFile { mut stores, store_ids, followers, last_probes, witnesses, counted, plan } =
        PlanFile::read(path)?;
    ensure!(
        plan.hash().eq_ignore_ascii_case(&args.approve),
        "{} is not the plan with that hash; it has been changed or made again",
        path.display()
    );
    create_folder(out).with_context(|| format!("cannot create {}", out.display()))?;
    let lock = File::open(out)?;
    lock.try_lock().with_context(|| format!("another restore is writing {}", out.display()))?;
    if out.join(WRITTEN).try_exists()? {
        publish(out)?;
        println!("The restore is finished. {} has the folders of the new cluster.", out.display());
        return Ok(());
    }
    ensure!(
        !out.join(ADMIN).try_exists()?,
        "{} already holds a cluster; choose another --out",
        out.display()
    );

    let usual_stores = if plan.is_drill() { Default::default() } else { stores.clone() };
    let mut cluster = NewCluster::lay_out(&args.cluster, plan.ledger, Some(usual_stores))?;
    let genesis = &mut cluster.genesis;
    // A reader needs no second store.
    stores.insert("archive_is_replicated".into(), true.into());
    let old = open_all(&NodeConfig::from_table(stores)?.required_archive()?)?;
    let mut old = OldEpoch::open(old, Some(plan.epoch)).await?;
    old.share_among(args.workers.count());
    // Rival restores see each other's claims only in the very stores that their plans named.
    ensure!(
        store_ids.is_empty() || store_ids == old.store_ids().await?,
        "these are not the stores that the plan was made from. Mount those, or plan again"
    );
    add_followers(&mut old, &followers).await?;
    plan.shape(&old, genesis);
    let mut founding =
        Founding::prepare((&old, &plan), genesis, counted.as_ref(), &args.files.scratch).await?;
    cluster.check_stores().await?;
    if let Some(then) = last_probes {
        founding.has_old_node_run = old.last_probes().await?.iter().zip(&then).any(|(now, then)| now > then);
    }
    if let Some((admin, addresses)) = witnesses {
        let (description, given_up) = (
            format!("a cluster that was founded in {}", absolute(out)?.display()),
            args.give_up_plan.clone(),
        );
        match Authority::load(&admin) {
            Ok(authority) => {
                founding.old_witnesses = Some(OldWitnesses { authority, addresses, description, given_up })
            }
            Err(error) => eprintln!(
                "Going on without the old witnesses, since {} cannot be read: {error}",
                admin.display()
            ),
        }
    }
    founding.write(&open_all(&cluster.stores)?, &claim(out)?).await?;

    let (draft, explanation) = (out.join(DRAFT), cluster.explain(out)?);
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    cluster.write(&draft)?;
    fs::rename(&draft, out.join(WRITTEN)).and_then(|()| sync_name(&draft))?;
    publish(out)?;
    println!("{} {explanation}", if plan.is_drill() { "Restored a drill, as" } else { "Restored" });
    println!(
        "Each node loads its coins from the archive at its first start. Clients need the new ca.pem and new tokens."
    );
    Ok(())
}

fn claim(out: &Path) -> Result<String> {
    let path = out.join(CLAIM);
    if !path.try_exists()? {
        write_text(&path, &format!("{:016x}", rand::random::<u64>()))?;
    }
    Ok(fs::read_to_string(path)?)
}

fn publish(out: &Path) -> Result<()> {
    let (claim, written) = (out.join(CLAIM), out.join(WRITTEN));
    match fs::remove_file(&claim) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => sync_name(&claim)?,
    }
    for folder in fs::read_dir(&written)? {
        let name = folder?.file_name();
        fs::rename(written.join(&name), out.join(&name))
            .with_context(|| format!("cannot create {}", out.join(&name).display()))?;
    }
    Ok(fs::remove_dir(&written).and_then(|()| sync_name(&written))?)
}
