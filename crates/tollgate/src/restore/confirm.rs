//! `tollgate restore confirm`: lets the payments go on that a restored cluster holds back.

use anyhow::Result;
use tollgate_client::ConnectArgs;
use tollgate_payment::Asset;

use crate::endpoints::Endpoints;
use crate::freeze::name_of;

/// State that an asset's frozen owners and keys are right again, and let its payments go on
///
/// A restore that has lost an order or a rotation, or may have dropped a seizure before a thaw, refuses the payments that this could
/// allow. First give those orders and rotations again. It needs an admin's token, and may be repeated.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The asset [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    asset: Asset,
    /// Confirm every asset
    #[arg(long, conflicts_with = "asset")]
    all: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let mut endpoints = Endpoints::of(&args.connect)?;
    let mut doubts = endpoints.ask(async |admin| admin.doubts().await).await?;
    for asset in doubts.assets().into_iter().filter(|it| args.all || *it == args.asset) {
        endpoints.ask(async |admin| admin.confirm(asset).await).await?;
        doubts.confirm(asset);
        println!("Confirmed {}.", name_of(asset));
    }
    match doubts.is_empty() {
        true => println!("No payment waits for a confirmation."),
        false => println!("Still refused: {doubts}. Give --asset or --all."),
    }
    Ok(())
}
