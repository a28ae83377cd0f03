//! `tollgate issuers`: who could mint when.

use anyhow::Result;
use tollgate_client::ConnectArgs;
use tollgate_export::show_time;
use tollgate_payment::{Address, Appointment, Ledger, Rotation};

use crate::operate::{connect, print_json};

/// List the ledger's issuers, past and present. `tollgate proposal rotate` replaces one
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let issuers = connect(&args.connect).await?.issuers().await?;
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
    let later = rotations.iter().map(|it| {
        (it.appointment, it.since_us.map_or("a time to come".into(), |it| show_time(it).to_string()))
    });
    for (appointment, since) in
        [(Appointment::founding(ledger), "the founding".to_owned())].into_iter().chain(later)
    {
        let Appointment { number, issuer, recovery } = appointment;
        println!(
            "{number}: from {since}\n  issuer    {}\n  recovery  {}",
            Address(issuer),
            Address(recovery)
        );
    }
}
