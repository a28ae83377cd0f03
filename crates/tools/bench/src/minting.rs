//! Minting the coins that a load starts with.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;
use tollgate_bulk::mint_all;
use tollgate_client::Endpoint;
use tollgate_payment::{Issuer, MAX_OUTPUTS};

use crate::{LoadPart, Stock};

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
