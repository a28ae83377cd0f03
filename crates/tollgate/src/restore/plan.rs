//! `tollgate restore plan`: retires the old cluster, and says what a restore will keep and lose.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_directory::Settings;
use tollgate_payment::Address;
use tollgate_pki::Authority;
use tollgate_restore::{Choice, OldAdmin, OldCluster, OldEpoch, Plan, Statements, Succession, Testimony};

use super::{Files, PlanFile, add_followers, open_all};
use crate::folders::{SHARED_SETTINGS, read_table, write_text};
use crate::follow::{FollowerStore, parse_option};
use crate::{
    audit::saved_issuer,
    stores::{StoreArgs, WorkersArg},
    witness_addresses,
};

/// Work out what a restore keeps and loses, and write that plan for your approval
///
/// Without --retire, --old-cluster-is-stopped or --drill, it only shows what would be lost.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Retire the old cluster's witnesses, after which it accepts no payment. THIS CANNOT BE UNDONE
    #[arg(long)]
    retire: bool,
    /// State that no old node runs or ever will, if too few witnesses can be retired. A false statement can spend a coin twice
    #[arg(long)]
    old_cluster_is_stopped: bool,
    /// State that the stores and witnesses which do not answer are destroyed, and hide no other restore and no abandonment. A false
    /// statement can spend a coin twice
    #[arg(long)]
    nothing_else_survives: bool,
    /// State that no cluster runs, or ever will, from the earlier plan that a refusal has given this name. It may be repeated
    #[arg(long, value_name = "NAME", requires = "nothing_else_survives")]
    give_up_plan: Vec<String>,
    /// Plan a rehearsal, which leaves the cluster running and only reads its archive
    #[arg(long, conflicts_with_all = ["retire", "old_cluster_is_stopped"])]
    drill: bool,
    /// Drop every payment with a later timestamp, such as 2027-01-31T09:00:00Z. It is best taken from the feed
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    until: Option<u64>,
    /// Go by timestamps even if they were behind the clocks at that time. Give it if the time is from the feed
    #[arg(long, requires = "until")]
    by_timestamp: bool,
    /// Go on although every store has lost a rotation. Nothing is then minted until `restore confirm`
    #[arg(long)]
    without_lost_rotation: bool,
    /// Go on although every store has lost an order that froze or thawed owners. No asset that can be frozen is then spent
    /// until `restore confirm`
    #[arg(long)]
    without_lost_orders: bool,
    /// The store of a `tollgate follow`, as one more source of payments. It may be repeated
    #[arg(long, value_name = "URL|DIR")]
    follower: Vec<String>,
    /// A key of `archive_options` for those stores, such as their endpoint. It may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_option, requires = "follower")]
    follower_option: Vec<(String, String)>,
    /// The peer address of an old witness. Repeat it for each [default: witnesses.toml in --admin-dir]
    #[arg(long = "witness", value_name = "HOST:PORT")]
    witnesses: Vec<String>,
    /// The address or public key of the founding issuer [default: from ledger.json in --admin-dir]
    #[arg(long, value_name = "KEY", value_parser = Address::parse_or_key)]
    issuer: Option<Address>,
    /// The old cluster's setting of that name. Without witnesses, it bounds the expiries of lost payments
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::default().max_lifetime_s)]
    max_lifetime_s: u32,
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    workers: WorkersArg,
    #[command(flatten)]
    stores: StoreArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let locations = args.stores.locations()?;
    let old = async { OldEpoch::open(open_all(&locations)?, None).await };
    let mut old =
        old.await.context("every store must answer; if one is lost, name the others with --archive")?;
    old.share_among(args.workers.count());
    let followers = args.follower.iter().map(|name| FollowerStore::new(name, &args.follower_option));
    let followers = followers.collect::<Result<Vec<_>>>()?;
    add_followers(&mut old, &followers).await?;
    let saved = || saved_issuer(&args.stores.admin_dir, old.ledger());
    let issuer = args.issuer.map_or_else(saved, |address| Ok(address.0))?;
    ensure!(saved().ok().is_none_or(|it| it == issuer), "ledger.json in --admin-dir names another issuer");
    let make = async |old_cluster, testimony: &Testimony| {
        let (max_lifetime, clock) =
            (Duration::from_secs(args.max_lifetime_s.into()), tollgate_process::wall_clock());
        let choice = Choice {
            issuer,
            until: args.until,
            is_by_timestamp: args.by_timestamp,
            does_without_rotation: args.without_lost_rotation,
            does_without_orders: args.without_lost_orders,
            max_lifetime,
            clock,
        };
        Plan::make(&old, (old_cluster, testimony), choice, &args.files.scratch).await
    };

    let last_probes = if args.old_cluster_is_stopped { Some(old.last_probes().await?) } else { None };
    let (mut witnesses, mut counted) = (None, None);
    let plan = if args.drill {
        make(OldCluster::LeftRunning, &Testimony::default()).await?
    } else {
        let stated = Statements {
            old_cluster_is_stopped: args.old_cluster_is_stopped,
            nothing_else_survives: args.nothing_else_survives,
            given_up_plans: args.give_up_plan.clone(),
        };
        let admin = old_admin(&args.stores.admin_dir, args.witnesses.clone())?;
        let mut succession = Succession::look(&old, args.stores.names()?, admin, stated).await?;
        let old_cluster =
            if args.old_cluster_is_stopped { OldCluster::StatedStopped } else { OldCluster::Retired };
        let plan = if succession.testimony().are_retired() {
            let plan = make(old_cluster, succession.testimony()).await?;
            succession.take_over().await.map(|()| plan)?
        } else if args.retire || args.old_cluster_is_stopped {
            eprintln!("Checking that the archive can be restored, before anything is retired.");
            let trial = make(OldCluster::LeftRunning, succession.testimony()).await?;
            counted = trial.check_coins(&old, &args.files.scratch).await?;
            succession.take_over().await?;
            make(old_cluster, succession.testimony()).await?
        } else {
            report(&make(old_cluster, succession.testimony()).await?, args.until);
            println!("Nothing has changed. To stop the old cluster for good and write a plan, add --retire.");
            return Ok(());
        };
        if old_cluster == OldCluster::Retired {
            old.write_marks(&succession.testimony().last_marks()).await?;
        }
        let answering = Vec::from_iter(succession.testimony().addresses().map(String::from));
        witnesses =
            (!answering.is_empty()).then_some((std::path::absolute(&args.stores.admin_dir)?, answering));
        plan
    };
    let store_ids = if args.drill { Vec::new() } else { old.store_ids().await? };
    let file = PlanFile {
        stores: args.stores.settings()?,
        store_ids,
        followers,
        last_probes,
        witnesses,
        counted,
        plan,
    };
    write_text(&args.files.plan, &serde_json::to_string_pretty(&file)?)?;
    let (plan, path) = (&file.plan, args.files.plan.display().to_string());
    report(plan, args.until);
    if !plan.misses_nothing() && !plan.is_drill() {
        println!(
            "Old disks may have missing payments. Run `tollgate restore salvage` on each that survives, and plan again."
        );
    }
    println!(
        "{path} lists the holes and the dropped payments. To approve it, run:\n  \
         tollgate restore found --plan {} --approve {} --from cluster.toml --out NEW",
        shlex::try_quote(&path)?,
        plan.hash()
    );
    Ok(())
}

/// A time ago would go by this machine's clock, and would move between one plan and the next.
fn parse_timestamp(text: &str) -> Result<u64> {
    tollgate_client::index::read_time(text).context(
        "give a timestamp of the feed, as 2030-01-31T09:00:00Z or in Unix microseconds. \
         A time ago will not do, since ledger time lags behind clocks after an outage",
    )
}

fn report(plan: &Plan, until: Option<u64>) {
    println!("{plan}");
    if let Some(until) = until {
        println!(
            "Every payment with a timestamp up to {until} is kept. Check that the first payment to drop has a later one in the feed."
        );
    }
}

fn old_admin(folder: &Path, mut addresses: Vec<String>) -> Result<OldAdmin> {
    if addresses.is_empty() {
        addresses.extend(witness_addresses::read(folder)?.into_values());
    }
    let authority = (!addresses.is_empty()).then(|| Authority::load(folder)).transpose();
    let authority = authority.context("only the old cluster's --admin-dir can reach its witnesses")?;
    let path = folder.join(SHARED_SETTINGS);
    let settings = path.try_exists()?.then(|| read_table(&path)).transpose()?.unwrap_or_default();
    let mirrors = settings.get("archive_mirrors").and_then(toml::Value::as_array).map_or(0, Vec::len);
    Ok(OldAdmin { witnesses: authority.map(|it| (it, addresses)), stores: 1 + mirrors })
}

#[cfg(test)]
mod tests {
    #[test]
    fn until_takes_no_time_by_this_machines_clock() {
        for text in ["2030-01-31T09:00:00Z", "1896080400000000"] {
            assert_eq!(super::parse_timestamp(text).unwrap(), 1_896_080_400_000_000);
        }
        for text in ["10min", "now"] {
            assert!(super::parse_timestamp(text).is_err(), "{text}");
        }
    }
}
