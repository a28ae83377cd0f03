//! What each worker tells the nodes of its part of the scrub.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tollgate_archive_rules::names;

use super::{Scrub, ScrubbedStores};
use crate::{Archive, Error, Result};

/// A worker reports its other suspects once these are repaired.
const MAX_SUSPECTS: usize = 1024;
const MAX_WORKERS: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubReport {
    /// How many share the scrub.
    pub workers: usize,
    /// See [`Scrub::all_read_since`].
    pub all_read_since: u64,
    pub suspects: BTreeSet<String>,
}

impl ScrubReport {
    pub fn of<'a>(scrubs: impl Iterator<Item = &'a Scrub> + Clone, workers: usize, now: u64) -> Self {
        let all_read_since = scrubs.clone().map(Scrub::all_read_since).fold(now, u64::min);
        let suspects = scrubs.flat_map(Scrub::suspects).take(MAX_SUSPECTS).cloned().collect();
        Self { workers, all_read_since, suspects }
    }

    pub async fn write(&self, stores: &ScrubbedStores, worker: usize) -> Result<()> {
        stores.write(name(worker), self).await
    }

    /// The reports in one store as one. A worker that has made none for its present part has read nothing since the ledger began.
    pub async fn read_all(archive: &Archive) -> Result<Self> {
        let founded = u64::from(archive.ledger().founded());
        let (mut all, mut worker) =
            (Self { workers: 1, all_read_since: u64::MAX, suspects: BTreeSet::new() }, 0);
        while worker < all.workers {
            let report = match archive.exports().read_json::<Self>(&name(worker)).await {
                Err(Error::Damaged { .. }) => None,
                report => report?.filter(|it| worker == 0 || it.workers == all.workers),
            };
            all.all_read_since =
                all.all_read_since.min(report.as_ref().map_or(founded, |it| it.all_read_since));
            if let Some(Self { workers, suspects, .. }) = report {
                all.workers = workers.clamp(1, MAX_WORKERS);
                all.suspects
                    .extend(suspects.into_iter().filter(|it| names::is_permanent(it)).take(MAX_SUSPECTS));
            }
            worker += 1;
        }
        archive.check_present().await.map(|()| all)
    }
}

fn name(worker: usize) -> String {
    names::scrub(&format!("worker-{worker}"))
}
