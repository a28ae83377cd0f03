//! Audits of the ledger at the archive's lowest watermark, which need no cluster and no pause in its payments.

use std::path::Path;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tollgate_archive::Epoch;
use tollgate_payment::{Ledger, PublicKey};
use tollgate_topology::{FineRange, IdRange, Timestamp};

use crate::chore::Task;
use crate::digest::{Digest, DigestKey};
use crate::manifest::Manifest;
use crate::seals::Expired;
use crate::tasks::spawn;
use crate::{
    Books, Coins, Crew, Error, IdWindow, Limits, Result, Source, Tally, Totals, Unspent, Violation, Worker,
};

/// What an audit has proved, and so where the next may begin. The auditor keeps it, outside the archive.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditRecord {
    ledger: Ledger,
    key: DigestKey,
    /// Of the unspent coins.
    digest: Digest,
    /// It has no files. Its frontier's hashes stand for all earlier payments.
    reached: Manifest,
    /// The sealed files of all earlier expiries have been compared with the streams.
    #[serde(default)]
    compared_below: u32,
}

impl AuditRecord {
    pub fn books(&self) -> Books {
        self.reached.books()
    }
}

/// Checks that each spend since the latest export has its coin, and that the coins that are left add up.
pub async fn audit_books(crew: &Crew) -> Result<Books> {
    Ok(count_coins(crew, crew.lowest_watermark().await?, None).await?.0)
}

/// Also checks every hash and signature since the `earlier` audit, or else since the ledger began. The coins must be just those
/// that the earlier audit had and those payments leave, so an export that was forged meanwhile does not pass. A payment that
/// was accepted twice shows once its ID is sealed, since a sealed file lists it once.
pub async fn audit_since(
    crew: &Crew,
    issuer: PublicKey,
    earlier: Option<AuditRecord>,
) -> Result<AuditRecord> {
    let source = crew.source();
    let (ledger, time) = (Ledger { id: source.ledger(), issuer }, crew.lowest_watermark().await?);
    if earlier.as_ref().is_some_and(|it| it.ledger != ledger || !source.passes(it.reached.stamp(), time)) {
        return Err(Error::OtherHistory);
    }
    let mut has_begun = earlier.is_some();
    let AuditRecord { key, mut digest, mut reached, compared_below, .. } =
        earlier.unwrap_or_else(|| AuditRecord {
            ledger,
            key: DigestKey(rand::random()),
            digest: Digest::default(),
            reached: Manifest::default(),
            compared_below: 0,
        });
    let new_epochs = source.lineage.iter().map(|it| &it.0).filter(|it| it.number > reached.frontier.epoch);
    // A restore seals some expiries again.
    let resealed_from = new_epochs.map(Epoch::ids_from).min();
    while let Some(step) = source.step_after(has_begun.then_some(&reached.frontier), time) {
        let shares = crew.shares_of(&step);
        let shares = crew.run(Task::Verify { step: step.clone(), shares, ledger, key }).await?;
        shares.iter().for_each(|it| digest += it.changes.digest);
        step.apply(&mut reached, shares.into_iter().map(|it| it.changes).collect());
        has_begun = true;
    }
    source.check_ends(&reached.frontier).await?;
    source.check_last_changes(issuer).await?;
    let (Books { totals, .. }, found) = count_coins(crew, time, Some(key)).await?;
    if found != digest
        || (Totals { last_issuer: reached.totals.last_issuer.clone(), ..totals }) != reached.totals
    {
        return Err(Violation::WrongExport.into());
    }
    if compared_below == 0 || resealed_from.is_some() {
        crew.check_opening().await?;
    }
    let from = resealed_from.unwrap_or(u32::MAX).min(compared_below);
    let unsealed = source.first_unsealed().await?;
    crew.check_seals(Expired { window: IdWindow::expiring_from(from, &reached.totals), time }).await?;
    let compared_below = unsealed.min(u32::try_from(Timestamp(time).seconds()).unwrap_or(u32::MAX));
    Ok(AuditRecord { ledger, key, digest, reached, compared_below })
}

async fn count_coins(crew: &Crew, time: u64, key: Option<DigestKey>) -> Result<(Books, Digest)> {
    let outline = crew.outline(time).await?;
    let firsts = Vec::from_iter(outline.end.frontier.streams.iter().map(|it| it.cursor.shard()));
    let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([u32::MAX]);
    let ranges = Vec::from_iter(firsts.iter().zip(lasts).map(|(&first, last)| IdRange { first, last }));
    let counts = crew.count_with(&outline, &ranges, Vec::new(), (None, key)).await;
    crew.discard(&outline).await;
    let (mut tally, mut digest) = (Tally::default(), Digest::default());
    for count in counts? {
        tally += count.tally;
        digest += count.digest;
    }
    outline.end.totals.check(tally)?;
    Ok((Books { epoch: crew.source().epoch().number, time, ..outline.books() }, digest))
}

/// Sorts every coin since the ledger began on this machine, and checks every hash and signature. The latest export and the sealed IDs must then agree.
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
    let crew = Crew::new(source, Worker::ALONE, scratch, limits).await?;
    source.check_last_changes(issuer).await?;
    crew.check_opening().await?;
    crew.check_seals(Expired { window: IdWindow::ALL, time }).await?;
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
