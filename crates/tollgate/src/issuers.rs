//! `tollgate issuers`: who could mint when.

use anyhow::Result;
use tollgate_admin::Admin;
use tollgate_client::ConnectArgs;
use tollgate_export::show_time;
use tollgate_payment::{Address, Appointment, Charter, Ledger, Rotation};

use crate::endpoints::Endpoints;
use crate::operate::print_json;

/// List the ledger's assets and their issuers, past and present. `tollgate proposal` registers and replaces them
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let issuers = Endpoints::of(&args.connect)?.ask(Admin::issuers).await?;
    if args.json {
        return print_json(&issuers);
    }
    print(&issuers.ledger, &issuers.rotations);
    if issuers.is_unfinished {
        println!(
            "The last rotation has yet to finish. It needs every shard, and every store of the archive."
        );
    }
    Ok(())
}

pub fn print(ledger: &Ledger, rotations: &[Rotation]) {
    let since = |time_us| match time_us {
        // `init` can make the first rotation.
        Some(0) => "the founding".into(),
        Some(time_us) => show_time(time_us).to_string(),
        None => "a time to come".into(),
    };
    let later = rotations.iter().map(|it| (it.appointment, since(it.since_us)));
    for (appointment, since) in [(Appointment::founding(ledger), since(Some(0)))].into_iter().chain(later) {
        println!("{}: from {since}", appointment.number);
        offices(&appointment).lines().for_each(|line| println!("  {line}"));
    }
}

/// Who acts for the appointment's asset, one to a line.
pub fn offices(appointment: &Appointment) -> String {
    let (issuer, recovery) = (Address(appointment.issuer), Address(appointment.recovery));
    let Some(Charter { asset, decimals, redeemer, authority, may_seize }) = appointment.charter else {
        return format!("issuer    {issuer}\nrecovery  {recovery}");
    };
    let asset = if asset.is_founding() {
        "the founding one".into()
    } else {
        format!("{asset}, with {decimals} decimals")
    };
    let powers = if may_seize { "may freeze and seize" } else { "may freeze, but not seize" };
    let authority =
        authority.map(|it| format!("\nauthority {}, which {powers}", Address(it))).unwrap_or_default();
    format!(
        "asset     {asset}\nissuer    {issuer}\nredeemer  {}\nrecovery  {recovery}{authority}",
        Address(redeemer)
    )
}
