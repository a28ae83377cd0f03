//! `tollgate give-up-store`: lets a cluster start again without a store that is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tokio::{task::spawn_blocking, time::timeout};
use tollgate_admin::{Admin, WitnessList};
use tollgate_archive::{Archive, ArchiveLimits, Recent, Waiver, WitnessCopy};
use tollgate_client::ConnectArgs;
use tollgate_node::ArchiveLocation;
use tollgate_topology::IdRange;

use crate::endpoints::Endpoints;
use crate::stores::StoreArgs;

const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// Go on without a lost store of the archive, for which the cluster waits since most witnesses have restarted
///
/// You state that no node's or witness's disk was restored, copied or reverted. If that is false, a coin can be spent twice. It
/// holds for the witnesses that run now, so replace the store before they restart again.
#[derive(clap::Args)]
pub struct Args {
    /// Every lost store, as in the settings
    #[arg(required = true, value_name = "URL|DIR")]
    lost: Vec<String>,
    /// Make that statement
    #[arg(long)]
    no_disk_went_back: bool,
    #[command(flatten)]
    stores: StoreArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let locations = args.stores.locations()?;
    let name_of = |store: &ArchiveLocation| {
        let has_namesake = locations.iter().any(|it| it != store && it.to_string() == store.to_string());
        if has_namesake { store.full_name() } else { store.to_string() }
    };
    let names = Vec::from_iter(locations.iter().map(name_of));
    for lost in &args.lost {
        ensure!(names.contains(lost), "{lost} is none of the stores, which are {}", names.join(" and "));
    }
    // While no shard answers, each request waits for seconds for its token to be confirmed. So it makes only this one.
    let cluster =
        Endpoints::of(&args.connect)?.with_key_in(&args.stores.admin_dir).ask(Admin::witnesses).await?;
    let mut left = Vec::new();
    for (location, name) in locations.into_iter().zip(&names) {
        let opened = open(location.clone(), &cluster).await;
        if args.lost.contains(name) {
            let is_readable = async { read_as_a_start_does(&location, &opened?, &cluster).await };
            ensure!(
                !matches!(timeout(ANSWER_WITHIN, is_readable).await, Ok(Ok(()))),
                "{location} answers here, so let every node and witness read it instead"
            );
        } else {
            left.push(opened.with_context(|| format!("cannot read {location} either"))?);
        }
    }
    ensure!(!left.is_empty(), "a cluster cannot start without any store");

    let mut starts = BTreeSet::new();
    for witness in cluster.witnesses {
        let name = witness.profile.name;
        match witness.process {
            Some(process) => {
                println!("{name} has been running for {} s", process.uptime_s);
                starts.insert(process.incarnation);
            }
            None => println!("{name} is down. Repeat this command if you start it"),
        }
    }
    ensure!(!starts.is_empty(), "start the witnesses first");
    ensure!(
        args.no_disk_went_back,
        "nothing was done. Add --no-disk-went-back only if no node's or witness's disk was restored, copied or reverted"
    );
    let waiver = Waiver { starts, stores: left.len() as u32 };
    for store in left {
        store.store_waiver(&waiver).await?;
    }
    println!(
        "The cluster goes on without {}. Repair or replace it before the witnesses restart again.",
        args.lost.join(" and ")
    );
    Ok(())
}

async fn open(location: ArchiveLocation, cluster: &WitnessList) -> Result<Archive> {
    let opening = async {
        let store = spawn_blocking(move || location.store()).await??;
        Ok(Archive::open(store, cluster.ledger, cluster.epoch, ArchiveLimits::default()).await?)
    };
    timeout(ANSWER_WITHIN, opening).await.context("it does not answer")?
}

/// A store that opens may still fail for a copy of marks, or for the end of a stream.
async fn read_as_a_start_does(
    location: &ArchiveLocation,
    archive: &Archive,
    cluster: &WitnessList,
) -> Result<()> {
    let store = location.store()?;
    for witness in &cluster.witnesses {
        let copy = WitnessCopy::new(store.clone(), cluster.ledger, cluster.epoch, &witness.profile.name);
        copy.read().await?;
    }
    let mut newest =
        Recent { archive, others: &[] }.payments_after(tollgate_process::wall_clock().0, &[IdRange::ALL]);
    while newest.try_next().await?.is_some() {}
    Ok(())
}
