//! Proving that the payments which a plan keeps are a ledger, and counting each new shard's part of it.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tollgate_archive::{Accepted, OpeningShard, Root};
use tollgate_export::{Count, Error, Tally, Violation};
use tollgate_payment::{Input, PaymentId};
use tollgate_topology::IdRange;

use crate::closure::Survivor;
use crate::progress::step;
use crate::survivors::Survivors;
use crate::{OldEpoch, Plan};

/// A count also shows that the new nodes can read every file, and that is true only for a while.
const COUNT_STANDS_FOR: Duration = Duration::from_secs(3600);

/// What a reading of every coin at a plan's cut has found in each range, less the coins that the kept payments spend.
#[derive(Serialize, Deserialize)]
pub struct Counted {
    at: SystemTime,
    ranges: Vec<(IdRange, Count)>,
    /// Of those, and of all that they follow from.
    digest: String,
}

impl Counted {
    fn new(plan: &Plan, spent: &[Input], at: SystemTime, ranges: Vec<(IdRange, Count)>) -> Result<Self> {
        let question = (plan.ledger, plan.epoch, plan.cut, plan.went_back, plan.unsealed_ids());
        let mut digest = Sha256::new_with_prefix(serde_json::to_vec(&(question, at, &ranges))?);
        for coin in spent {
            digest.update(serde_json::to_vec(coin)?);
        }
        Ok(Self { at, ranges, digest: hex::encode(digest.finalize()) })
    }

    /// The counts of the `wanted` ranges, if this is a recent count for that plan and divides none of them.
    fn reuse(&self, plan: &Plan, spent: &[Input], wanted: &[IdRange]) -> Option<Vec<Count>> {
        let is_recent = self.at.elapsed().is_ok_and(|age| age < COUNT_STANDS_FOR);
        if !is_recent || Self::new(plan, spent, self.at, self.ranges.clone()).ok()?.digest != self.digest {
            return None;
        }
        let sum = |whole: &IdRange| {
            let mut sum = Count::default();
            for (part, count) in self.ranges.iter().filter(|(part, _)| part.overlaps(whole)) {
                (whole.first <= part.first && part.last <= whole.last).then(|| sum += count.clone())?;
            }
            Some(sum)
        };
        wanted.iter().map(sum).collect()
    }
}

impl Plan {
    /// Makes every check that founding a cluster by this plan will make of the archive. Without workers it gives no count, since
    /// the founding must then sort the spends again anyway.
    pub async fn check_coins(&self, old: &OldEpoch, scratch: &Path) -> Result<Option<Counted>> {
        let roots = Vec::from_iter(
            self.streams.iter().map(|it| Root { range: it.held.range, serial: it.held.serial }),
        );
        let (_, counted) =
            count((old, self), &roots, &self.read_carried(old).await?.wanted, None, scratch).await?;
        // After a start from a backup, salvage can add payments below the cut.
        Ok((old.workers() > 1 && !self.went_back).then_some(counted))
    }

    /// The payments beyond the cut that are kept.
    pub(crate) async fn read_carried(&self, old: &OldEpoch) -> Result<Survivors> {
        // The old cluster may have uploaded more since the plan was made.
        let is_kept = |it: &Accepted| {
            self.carried > 0 && self.stream_of(&it.id).held.has(it.serial) && !self.dropped.contains(&it.id)
        };
        let kept = old.survivors((self.cut, self.ledger.issuer), self.old_cluster, is_kept).await?;
        ensure!(
            kept.wanted.len() as u64 == self.carried,
            "the stores no longer have the payments that the plan keeps"
        );
        Ok(kept)
    }
}

pub(crate) fn root_of(roots: &[Root], id: &PaymentId) -> usize {
    roots.partition_point(|root| root.range.last < id.prefix())
}

/// Reads every coin at the cut, unless an `earlier` count will do. It fails unless they add up, and each input of a kept payment has
/// its coin.
pub(crate) async fn count(
    (old, plan): (&OldEpoch, &Plan),
    roots: &[Root],
    kept: &[Survivor],
    earlier: Option<&Counted>,
    scratch: &Path,
) -> Result<(Vec<OpeningShard>, Counted)> {
    let mut shards = vec![OpeningShard::default(); roots.len()];
    // The coins that the kept payments leave, and those of the cut that they spend.
    let (mut made, mut spent) = (HashMap::new(), BTreeMap::new());
    for Survivor { payment, .. } in kept {
        for input in payment.inputs() {
            if made.remove(&input.coin) != Some(input) && spent.insert(input.coin, input).is_some() {
                bail!(Violation::SpentTwice(input.coin));
            }
        }
        made.extend(payment.coins().map(|it| (it.coin, it)));
        let shard = &mut shards[root_of(roots, &payment.id())];
        (shard.carried, shard.ids) = (shard.carried + 1, shard.ids + 1);
    }

    let (outline, ranges) =
        (old.outline(plan.cut, scratch).await?, Vec::from_iter(roots.iter().map(|it| it.range)));
    let (crew, totals) = (old.crew(scratch).await?, outline.books().totals);
    let spends = Vec::from_iter(spent.values().copied());
    let mut known = earlier.and_then(|it| it.reuse(plan, &spends, &ranges));
    // If a file has been lost since, the reading names it.
    if known.is_some() && (old.went_back || !old.follow(scratch).await.is_ok_and(|it| it >= plan.cut)) {
        known = None;
    }
    let read = async {
        let _progress = step(&format!("Counting {} coins", totals.coins()), "");
        crew.count(&outline, &ranges, spends.clone(), plan.unsealed_ids()).await
    };
    let counts = match known {
        Some(counts) => counts,
        None => match read.await {
            Err(Error::Violation(
                Violation::NoCoin(coin) | Violation::Misstated(coin) | Violation::SpentTwice(coin),
            )) if spent.contains_key(&coin) => {
                bail!("a payment that the plan keeps spends a coin that the archive lacks: {coin}")
            }
            counts => counts?,
        },
    };
    let counted =
        Counted::new(plan, &spends, SystemTime::now(), ranges.iter().copied().zip(counts.clone()).collect())?;
    let mut at_cut = Tally::default();
    spent.values().for_each(|coin| at_cut += coin.money());
    for (shard, count) in shards.iter_mut().zip(counts) {
        (shard.coins, shard.amount) = (count.tally.coins, count.tally.sums.iter().map(|(_, sum)| sum).sum());
        shard.ids += count.ids;
        at_cut += count.tally;
    }
    totals.check(at_cut)?;
    for coin in made.values() {
        let shard = &mut shards[root_of(roots, &coin.coin.payment)];
        (shard.coins, shard.amount) = (shard.coins + 1, shard.amount + u128::from(coin.amount.get()));
    }
    Ok((shards, counted))
}
