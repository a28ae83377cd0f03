//! A restore that loses nothing, because the old cluster has archived every payment and can accept no other.
//!
//! The caller proves that. The streams are then closed at a time beyond all that the old cluster has told anybody. So the cut
//! keeps every payment under its serial, no ID is in a hole, and every reader of the feed can go on from its cursor.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_archive::Root;
use tollgate_payment::PublicKey;
use tollgate_topology::{IdRange, Timestamp};

use crate::counting::count;
use crate::{Choice, OldCluster, OldEpoch, Plan, Testimony};

/// All that an epoch's streams hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The range and the last serial of each.
    pub streams: Vec<(IdRange, u64)>,
    pub coins: u64,
    pub unspent: u128,
}

impl OldEpoch {
    /// It changes nothing, and fails unless the archived payments are a whole ledger.
    pub async fn contents(&self, issuer: PublicKey, scratch: &Path) -> Result<Contents> {
        let plan = plan_without_witnesses(self, issuer, 0, scratch).await?;
        ensure!(plan.lost_parents.is_empty(), "the archive lacks the parents of some of its payments");
        let roots = Vec::from_iter(
            plan.streams.iter().map(|it| Root { range: it.held.range, serial: it.held.serial }),
        );
        let (shards, _) =
            count((self, &plan), &roots, &plan.read_carried(self).await?.wanted, None, scratch).await?;
        Ok(Contents {
            streams: roots.iter().map(|it| (it.range, it.serial)).collect(),
            coins: shards.iter().map(|it| it.coins).sum(),
            unspent: shards.iter().map(|it| it.amount).sum(),
        })
    }
}

impl Plan {
    /// Closes the streams, which must have just these `contents`, no earlier than `time`. A repeat gives the same plan.
    pub async fn of_complete_archive(
        old: &OldEpoch,
        (contents, time): (&Contents, Timestamp),
        issuer: PublicKey,
        scratch: &Path,
    ) -> Result<Self> {
        let ends = old
            .survivors((old.source.lowest_watermark().await?, issuer), OldCluster::StatedStopped, |_| false)
            .await?
            .archived;
        let found = ends.iter().map(|it| (it.cursor.range, it.cursor.serial));
        ensure!(
            found.eq(contents.streams.iter().copied()),
            "the archive has other payments than when it was proved complete"
        );
        let cut = ends.iter().map(|it| it.watermark).fold(time.0, u64::max);
        for archive in &old.archives {
            for end in &ends {
                archive.close_stream(end.cursor, cut).await?;
            }
        }
        let mut plan = plan_without_witnesses(old, issuer, cut, scratch).await?;
        ensure!(
            plan.cut == cut && plan.survivors == 0,
            "a node of the old cluster still writes to the archive"
        );
        plan.streams.iter_mut().for_each(|stream| stream.missing = Some(0));
        (plan.old_cluster, plan.holes) = (OldCluster::Retired, Vec::new());
        Ok(plan)
    }
}

async fn plan_without_witnesses(
    old: &OldEpoch,
    issuer: PublicKey,
    time: u64,
    scratch: &Path,
) -> Result<Plan> {
    let choice = Choice {
        issuer,
        until: None,
        is_by_timestamp: false,
        does_without_rotation: false,
        does_without_orders: false,
        max_lifetime: Duration::ZERO,
        clock: Timestamp(time),
    };
    Plan::make(old, (OldCluster::StatedStopped, &Testimony::default()), choice, scratch).await
}
