//! Proving that the payments which a plan keeps are a ledger, and counting each new shard's part of it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use tollgate_archive::{Accepted, OpeningShard, Root};
use tollgate_export::{Tally, Violation};
use tollgate_payment::PaymentId;

use crate::closure::Survivor;
use crate::progress::step;
use crate::survivors::Survivors;
use crate::{OldEpoch, Plan};

const SHARDS_AT_ONCE: usize = 4;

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
    plan.visit_unsealed_ids(old, |id| shards[root_of(roots, &id)].ids += 1).await?;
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

    let (unspent, spent) = (old.unspent(plan.cut, scratch).await?, Arc::new(spent));
    let progress = step(&format!("Counting {} coins", unspent.totals().coins()), "coins");
    let tally = |root: &Root| {
        let (mut coins, spent, progress) = (unspent.range(root.range), spent.clone(), progress.clone());
        tokio::spawn(async move {
            let mut left = Tally::default();
            while let Some(batch) = coins.next().await? {
                batch.iter().filter(|it| spent.get(&it.coin) != Some(it)).for_each(|it| left += it.money());
                progress.inc(batch.len() as u64);
            }
            anyhow::Ok((coins.tally(), left))
        })
    };
    let (mut tallies, mut at_cut) =
        (stream::iter(roots).map(tally).buffered(SHARDS_AT_ONCE), Tally::default());
    for shard in &mut shards {
        let (all, left) = tallies.next().await.expect("each root has a tally")??;
        (shard.coins, shard.amount) = (left.coins, left.sums.iter().map(|(_, sum)| sum).sum());
        at_cut += all;
    }
    let found = at_cut.coins - shards.iter().map(|it| it.coins).sum::<u64>();
    unspent.totals().check(at_cut)?;
    ensure!(
        found == spent.len() as u64,
        "a payment that the plan keeps spends a coin that the archive lacks"
    );
    for coin in made.values() {
        let shard = &mut shards[root_of(roots, &coin.coin.payment)];
        (shard.coins, shard.amount) = (shard.coins + 1, shard.amount + u128::from(coin.amount.get()));
    }
    Ok(shards)
}
