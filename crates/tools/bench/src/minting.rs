//! Minting the coins that a load starts with.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;
use tollgate_bulk::mint_all;
use tollgate_client::{Client, Endpoint, PaymentState};
use tollgate_payment::{Issuer, MAX_OUTPUTS};

use crate::{LoadPart, Stock};

/// An import ends with its highest mints, in no fixed order. So many of each part stand for its end.
const LAST_MINTS: u64 = 8;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Creates the starting coins, or `part` of them while other machines do the rest. `progress` counts coins.
pub async fn mint_stock(
    endpoints: &[Endpoint],
    issuer: impl Into<Issuer>,
    stock: &Arc<Stock>,
    part: LoadPart,
    progress: &ProgressBar,
) -> Result<()> {
    let (ledger, stock) = (*stock.ledger(), stock.clone());
    let mints = (0..part.among(stock.mints())).map(move |n| Ok(stock.mint(part.nth(n))));
    mint_all(endpoints, ledger, issuer, mints, progress).await
}

/// Creates `part` of `idle_coins` coins that only fill the ledger. The mints follow from the stock, so doing it again
/// adds none.
pub async fn mint_idle_coins(
    endpoints: &[Endpoint],
    issuer: impl Into<Issuer>,
    stock: &Arc<Stock>,
    part: LoadPart,
    idle_coins: u64,
    progress: &ProgressBar,
) -> Result<()> {
    let (ledger, stock) = (*stock.ledger(), stock.clone());
    let mints = 0..part.among(idle_coins.div_ceil(MAX_OUTPUTS as u64));
    mint_all(
        endpoints,
        ledger,
        issuer,
        mints.map(move |n| Ok(stock.idle_mint(part.nth(n), idle_coins))),
        progress,
    )
    .await
}

/// Waits until every part's import has ended, but not beyond `start_at`. A load spends coins of all parts' mints.
pub(crate) async fn await_all_parts(
    endpoints: &[Endpoint],
    stock: &Stock,
    part: LoadPart,
    start_at: Option<SystemTime>,
) -> Result<()> {
    let client = Client::new(endpoints.to_vec())?.with_deadline(ANSWER_WITHIN);
    let (mut mint, mut awaited) = (stock.mints().saturating_sub(LAST_MINTS * part.count()), None);
    while mint < stock.mints() {
        let part = format!("{}/{}", mint % part.count() + 1, part.count());
        match client.status(stock.mint_id(mint)).await {
            Ok(PaymentState::Accepted) => mint += 1,
            Ok(PaymentState::NotFound) => {
                let is_in_time = start_at.is_none_or(|time| SystemTime::now() < time);
                ensure!(is_in_time, "part {part} was not imported by the start time");
                if awaited.replace(part.clone()).as_ref() != Some(&part) {
                    eprintln!("Waiting for the import of part {part}.");
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Ok(_) => bail!("part {part} was never imported with these --coins, --seed and --import-expiry"),
            // A ledger that discards its archive cannot say what became of old mints.
            Err(_) => break,
        }
    }
    Ok(())
}
