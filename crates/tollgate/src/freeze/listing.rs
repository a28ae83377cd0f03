//! `tollgate freezes`: who is frozen, and by which orders.

use std::collections::BTreeSet;
use std::io::{BufWriter, Write, stdout};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tollgate_admin::{Admin, FreezeSummary};
use tollgate_client::ConnectArgs;
use tollgate_export::show_time;
use tollgate_payment::{Address, Appointment, Asset, FreezeAction, OrderRecord, show_reference};

use super::{name_of, owners, unregistered};
use crate::endpoints::Endpoints;
use crate::operate::print_json;

const READS_AT_ONCE: usize = 4;

/// Say how many owners are frozen, or whether one is, or list them or the orders
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what"))]
pub struct Args {
    /// Ask a shard whether this owner is frozen now
    #[arg(value_name = "ADDRESS", group = "what", value_parser = Address::parse_or_key)]
    owner: Option<Address>,
    /// List the owners that the finished orders leave frozen, one on each line. It reads the archive
    #[arg(long, group = "what")]
    owners: bool,
    /// List the orders of all assets. It reads the archive
    #[arg(long, group = "what", conflicts_with = "asset")]
    orders: bool,
    /// The asset, for an address or --owners [default: the founding one]
    #[arg(long, value_name = "CODE", requires = "what")]
    asset: Option<Asset>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let (mut endpoints, asset) = (Endpoints::of(&args.connect)?, args.asset.unwrap_or_default());
    if let Some(Address(owner)) = args.owner {
        let is_frozen = endpoints.ask(async |admin| admin.is_frozen(owner, asset).await).await?;
        if args.json {
            return print_json(&json!({ "is_frozen": is_frozen }));
        }
        println!("{} in {}", if is_frozen { "frozen" } else { "not frozen" }, name_of(asset));
        return Ok(());
    }
    let summary = endpoints.ask(Admin::freezes).await?;
    if args.owners {
        let known = endpoints.ask(Admin::issuers).await?;
        Appointment::latest_of(asset, &known.ledger, &known.rotations)
            .with_context(|| unregistered(asset))?;
        let mut frozen = BTreeSet::new();
        read_orders(&mut endpoints, &summary, summary.finished)
            .await?
            .iter()
            .for_each(|it| it.order().apply_to(&mut frozen));
        let frozen = Vec::from_iter(frozen.into_iter().filter(|it| it.1 == asset).map(|it| Address(it.0)));
        return if args.json {
            print_json(&frozen)
        } else {
            print_lines(frozen.iter().map(Address::to_string))
        };
    }
    if args.orders {
        let records = read_orders(&mut endpoints, &summary, summary.finished + summary.unfinished).await?;
        return if args.json {
            print_json(&records)
        } else {
            print_lines(records.iter().map(|it| line(it, summary.finished)))
        };
    }
    if args.json {
        return print_json(&summary);
    }
    let FreezeSummary { frozen, max_frozen, finished, unfinished, lost, next_serials } = summary;
    let assets = Vec::from_iter(next_serials.into_keys().map(name_of));
    println!("frozen     {}, of at most {max_frozen}", owners(frozen as usize));
    println!("orders     {finished} finished, {unfinished} under way");
    println!("freezable  {}", if assets.is_empty() { "no asset".into() } else { assets.join(", ") });
    if !lost.is_empty() {
        println!("lost       orders {lost:?}, which a restore has done without");
    }
    Ok(())
}

async fn read_orders(
    endpoints: &mut Endpoints,
    summary: &FreezeSummary,
    last: u32,
) -> Result<Vec<OrderRecord>> {
    let read = async |admin: &Admin| {
        // The summary may be from another node.
        admin.catch_up().await?;
        let numbers = stream::iter((1..=last).filter(|it| !summary.lost.contains(it)));
        numbers.map(|number| admin.order(number)).buffered(READS_AT_ONCE).try_collect().await
    };
    endpoints.ask(read).await
}

fn line(record: &OrderRecord, finished: u32) -> String {
    let (order, span) = (record.order(), record.span.filter(|_| record.number <= finished));
    let time = span.map_or("under way".into(), |it| show_time(it.until_us).to_string());
    let verb = if order.action == FreezeAction::Freeze { "freezes" } else { "thaws" };
    let whom =
        if let [one] = order.owners[..] { Address(one).to_string() } else { owners(order.owners.len()) };
    let reference = show_reference(order.reference.as_bytes());
    format!("{}  {time}  {verb} {whom} in {}  {reference}", record.number, name_of(order.asset))
        .trim_end()
        .into()
}

fn print_lines(mut lines: impl Iterator<Item = String>) -> Result<()> {
    let mut out = BufWriter::new(stdout().lock());
    match lines.try_for_each(|line| writeln!(out, "{line}")).and_then(|()| out.flush()) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}
