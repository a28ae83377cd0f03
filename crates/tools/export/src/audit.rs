//! Audits of the ledger at the archive's lowest watermark, which need no cluster and no pause in its payments.

use std::path::Path;

use futures::future::try_join_all;
use tollgate_payment::{Ledger, PublicKey};
use tollgate_topology::FineRange;

use crate::tasks::spawn;
use crate::{Books, Coins, Limits, Result, Source, Tally, Totals, Unspent, Violation};

/// Checks that each spend since the latest export has its coin, and that the coins that are left add up.
pub async fn audit_books(source: &Source, scratch: &Path, limits: Limits) -> Result<Books> {
    let time = source.lowest_watermark().await?;
    let unspent = Unspent::at(source, time, scratch, limits).await?;
    let count = |range| {
        let unspent = unspent.clone();
        async move { unspent.tally(range).await }
    };
    unspent.totals().check(over_all_ranges(limits, count).await?)?;
    Ok(Books { epoch: source.epoch().number, time, totals: unspent.totals() })
}

/// Checks the same since the ledger began, and every hash and signature. The latest export must then agree.
///
/// A shard that has stopped holds the watermark back, so coins that are spent twice are also sought beyond it.
pub async fn audit_history(
    source: &Source,
    issuer: PublicKey,
    scratch: &Path,
    limits: Limits,
) -> Result<Books> {
    let (ledger, time) = (Ledger { id: source.ledger(), issuer }, source.lowest_watermark().await?);
    // Each range is merged twice at once.
    let limits = Limits { runs: limits.runs.div_ceil(2).max(2), ..limits };
    let verified = Unspent::verified(source, ledger, time, scratch, limits).await?;
    let exported = match source.manifests(time).await?.is_empty() {
        true => verified.clone(),
        false => Unspent::at(source, time, scratch, limits).await?,
    };
    let totals = verified.totals();
    let check = |range| {
        let (verified, exported) = (verified.clone(), exported.range(range));
        async move {
            let tally = compare(verified.range(range), exported).await?;
            verified.check_later_spends(range).await.map(|()| tally)
        }
    };
    totals.check(over_all_ranges(limits, check).await?)?;
    if (Totals { last_issuer: totals.last_issuer.clone(), ..exported.totals() }) != totals {
        return Err(Violation::WrongExport.into());
    }
    Ok(Books { epoch: source.epoch().number, time, totals })
}

async fn over_all_ranges<F>(limits: Limits, count: impl Fn(FineRange) -> F) -> Result<Tally>
where
    F: Future<Output = Result<Tally>> + Send + 'static,
{
    let start = |n: usize| ((n as u128) << 64) / limits.tasks as u128;
    let ranges =
        (0..limits.tasks).map(|n| FineRange { first: start(n) as u64, last: (start(n + 1) - 1) as u64 });
    let mut sum = Tally::default();
    try_join_all(ranges.map(count).map(spawn)).await?.into_iter().for_each(|tally| sum += tally);
    Ok(sum)
}

async fn compare(mut verified: Coins, mut exported: Coins) -> Result<Tally> {
    let mut unmatched = Vec::new();
    while let Some(coins) = verified.next().await? {
        while unmatched.len() < coins.len() {
            unmatched.extend(exported.next().await?.ok_or(Violation::WrongExport)?);
        }
        if !unmatched.drain(..coins.len()).eq(coins) {
            return Err(Violation::WrongExport.into());
        }
    }
    let has_ended = unmatched.is_empty() && exported.next().await?.is_none();
    if has_ended { Ok(verified.tally()) } else { Err(Violation::WrongExport.into()) }
}
