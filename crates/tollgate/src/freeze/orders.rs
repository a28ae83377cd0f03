//! Giving orders to freeze and thaw.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tollgate_admin::{Admin, Error};
use tollgate_client::ConnectArgs;
use tollgate_payment::{
    Address, Asset, FreezeAction, FreezeOrder, MAX_FROZEN, MAX_ORDER_OWNERS, PublicKey, SignedOrder,
};

use super::{AuthorityKeys, name_of, owners};
use crate::endpoints::{Endpoints, may_pass, refusal_code};

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The most owners, with room for the ends of lines and for repeats.
const MAX_LIST_BYTES: u64 = 128 * MAX_FROZEN as u64;

/// Whom an order names, and why.
#[derive(clap::Args)]
pub struct Targets {
    /// The owners' addresses
    #[arg(value_name = "ADDRESS", required_unless_present = "from_file", value_parser = Address::parse_or_key)]
    addresses: Vec<Address>,
    /// A file with one address on each line
    #[arg(long, value_name = "FILE")]
    from_file: Option<PathBuf>,
    /// The asset. The owners' other assets are not affected [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    pub asset: Asset,
    /// A note of up to 64 bytes, such as a case's number, which is signed and archived with the order
    #[arg(long, value_name = "TEXT", default_value_t, hide_default_value = true)]
    reference: String,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
    #[command(flatten)]
    keys: AuthorityKeys,
    /// How long to keep trying for each order, which names up to 16,384 owners
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    deadline: u32,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl Targets {
    /// The orders that name them all, with no serials yet.
    pub fn orders(&self, action: FreezeAction) -> Result<Vec<FreezeOrder>> {
        let mut all = Vec::from_iter(self.addresses.iter().map(|it| it.0));
        if let Some(path) = &self.from_file {
            all.extend(read_list(path).with_context(|| format!("cannot read {}", path.display()))?);
        }
        // Neighbours share the parts of a shard's set, so an order of them copies little.
        all.sort_unstable();
        all.dedup();
        ensure!(!all.is_empty(), "no owner is named");
        ensure!(all.len() <= MAX_FROZEN as usize, "a ledger has at most {MAX_FROZEN} frozen owners");
        let order = |owners: &[PublicKey]| {
            let (asset, reference) = (self.asset, self.reference.clone());
            let order =
                FreezeOrder { asset, serial: 0, action, reference, owners: owners.to_vec().try_into()? };
            Ok(order.check().map(|()| order)?)
        };
        all.chunks(MAX_ORDER_OWNERS).map(order).collect()
    }
}

fn read_list(path: &Path) -> Result<Vec<PublicKey>> {
    let text = std::io::read_to_string(std::io::Read::take(std::fs::File::open(path)?, MAX_LIST_BYTES + 1))?;
    ensure!(
        text.len() as u64 <= MAX_LIST_BYTES,
        "it is too long: a ledger has at most {MAX_FROZEN} frozen owners"
    );
    let lines = (1..)
        .zip(text.trim_start_matches('\u{feff}').lines().map(str::trim))
        .filter(|(_, it)| !it.is_empty());
    lines
        .map(|(number, it): (u32, _)| {
            Ok(Address::parse_or_key(it).with_context(|| format!("line {number}"))?.0)
        })
        .collect()
}

pub async fn run(action: FreezeAction, args: Args) -> Result<()> {
    let (orders, authority, asset) = (args.targets.orders(action)?, args.keys.read()?, args.targets.asset);
    let mut endpoints = Endpoints::of(&args.connect)?;
    let new_deadline = || Instant::now() + Duration::from_secs(args.deadline.into());
    let mut serial = next_serial(&mut endpoints, asset, new_deadline()).await?;
    let ledger = endpoints.insist(new_deadline(), Admin::issuers).await?.ledger.id;
    let (total, mut taken) = (orders.iter().map(|it| it.owners.len()).sum(), 0);
    for order in &orders {
        let (deadline, is_last) = (new_deadline(), taken + order.owners.len() == total);
        loop {
            let signed = authority.give(&ledger, FreezeOrder { serial, ..order.clone() });
            match submit(&mut endpoints, &signed, is_last, deadline).await {
                Ok(()) => break,
                // Another command has taken the serial.
                Err(error) if refusal_code(&error) == Some("out_of_turn") && Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_AFTER).await;
                    serial = next_serial(&mut endpoints, asset, deadline).await?;
                }
                Err(error) if taken == 0 => return Err(error),
                Err(error) => {
                    return Err(error.context(format!(
                        "the cluster has taken the orders for {taken} of {}",
                        owners(total)
                    )));
                }
            }
        }
        (serial, taken) = (serial + 1, taken + order.owners.len());
    }
    println!("{}", outcome(action, total, asset));
    Ok(())
}

pub fn outcome(action: FreezeAction, count: usize, asset: Asset) -> String {
    format!(
        "{} {} in {}",
        if action == FreezeAction::Freeze { "froze" } else { "thawed" },
        owners(count),
        name_of(asset)
    )
}

pub async fn next_serial(endpoints: &mut Endpoints, asset: Asset, deadline: Instant) -> Result<u32> {
    let serials = endpoints.insist(deadline, Admin::freezes).await?.next_serials;
    serials.get(&asset).copied().with_context(|| {
        format!(
            "{} has no freeze authority, and so can never be frozen, or is not registered",
            name_of(asset)
        )
    })
}

/// Orders finish in turn, so only the last of several `awaits_end`.
pub async fn submit(
    endpoints: &mut Endpoints,
    signed: &SignedOrder,
    awaits_end: bool,
    deadline: Instant,
) -> Result<()> {
    let may_be_taken = Cell::new(false);
    let give = async |admin: &Admin| {
        let answer =
            if awaits_end { admin.give_order(signed).await } else { admin.begin_order(signed).await };
        may_be_taken.update(|it| it || answer.as_ref().is_err_and(Error::leaves_doubt));
        answer
    };
    match endpoints.insist(deadline, give).await {
        Err(open) if may_pass(&open) => Err(open.context("the order has not finished; repeat this command")),
        // To give it again under a new serial could undo a later order.
        Err(refusal) if may_be_taken.get() => {
            bail!(
                "an earlier try may have been carried out, as `tollgate freezes --orders` shows, but now {refusal}"
            )
        }
        answer => answer,
    }
}
