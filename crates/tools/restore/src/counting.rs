//! Proving that the payments which a plan keeps are a ledger, and counting each new shard's part of it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use tollgate_archive::{Accepted, OpeningShard, Root};
use tollgate_export::{Error, Tally, Violation};
use tollgate_payment::PaymentId;

use crate::closure::Survivor;
use crate::progress::step;
use crate::survivors::Survivors;
use crate::{OldEpoch, Plan};

impl Plan {
    /// Makes every check that founding a cluster by this plan will make of the archive.
    pub async fn check_coins(&self, old: &OldEpoch, scratch: &Path) -> Result<()> {
        let roots = Vec::from_iter(
            self.streams.iter().map(|it| Root { range: it.held.range, serial: it.held.serial }),
        );
        count(old, self, &roots, &self.read_carried(old).await?.wanted, scratch).await.map(drop)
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

/// Reads every coin at the cut. It fails unless they add up, and each input of a kept payment has its coin.
pub(crate) async fn count(
    old: &OldEpoch,
    plan: &Plan,
    roots: &[Root],
    kept: &[Survivor],
    scratch: &Path,
) -> Result<Vec<OpeningShard>> {
    let mut shards = vec![OpeningShard::default(); roots.len()];
    // The coins that the kept payments leave, and those of the cut that they spend.
    let (mut made, mut spent) = (HashMap::new(), HashMap::new());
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
    let _progress = step(&format!("Counting {} coins", totals.coins()), "");
    let counts =
        match crew.count(&outline, &ranges, spent.values().copied().collect(), plan.unsealed_ids()).await {
            Err(Error::Violation(
                Violation::NoCoin(coin) | Violation::Misstated(coin) | Violation::SpentTwice(coin),
            )) if spent.contains_key(&coin) => {
                bail!("a payment that the plan keeps spends a coin that the archive lacks: {coin}")
            }
            counts => counts?,
        };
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
    Ok(shards)
}
