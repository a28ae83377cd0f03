//! Minting the coins that a load starts with.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;
use tollgate_bulk::mint_all;
use tollgate_client::Endpoint;
use tollgate_payment::SecretKey;

use crate::{LoadPart, Stock};

/// Creates the starting coins, or `part` of them while other machines do the rest. `progress` counts coins.
pub async fn mint_stock(
    endpoints: &[Endpoint],
    issuer: &SecretKey,
    stock: &Arc<Stock>,
    part: LoadPart,
    progress: &ProgressBar,
) -> Result<()> {
    let (ledger, stock) = (*stock.ledger(), stock.clone());
    let mints = (0..part.among(stock.mints())).map(move |n| Ok(stock.mint(part.nth(n))));
    mint_all(endpoints, ledger, issuer, mints, progress).await
}
