//! The ledger at one time, short of an export: a manifest, and the spends since then.
//!
//! The coins that were made since are left in their streams. A range's coins are all in its own few streams, whereas their
//! spends may be in any. So with an outline, nobody who wants a range reads every payment.

use serde::{Deserialize, Serialize};
use tollgate_archive::exports::{Folder, Stage, Stamp};

use crate::changes::Step;
use crate::manifest::{CoinFile, Manifest};
use crate::{Books, Result, Source};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outline {
    pub(crate) base: Option<Manifest>,
    /// From there to the outline's time.
    pub(crate) steps: Vec<Step>,
    /// The frontier and the totals at that time. Its changes are the steps' spends.
    pub(crate) end: Manifest,
}

impl Outline {
    /// An outline with no steps.
    pub(crate) fn of(base: Option<Manifest>) -> Self {
        let (frontier, totals) =
            base.as_ref().map(|it| (it.frontier.clone(), it.totals.clone())).unwrap_or_default();
        Self { base, steps: Vec::new(), end: Manifest { frontier, totals, ..Manifest::default() } }
    }

    pub fn books(&self) -> Books {
        self.end.books()
    }

    pub(crate) fn next_step(&self, source: &Source, time: u64) -> Option<Step> {
        let has_begun = self.base.is_some() || !self.steps.is_empty();
        source.step_after(has_begun.then_some(&self.end.frontier), time)
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = &CoinFile> {
        self.base.iter().chain([&self.end]).flat_map(Manifest::files)
    }

    /// The exporter deletes it once it has got as far itself.
    pub(crate) fn name(epoch: u32, time: u64) -> String {
        format!("{}/{}.outline.json", Folder::Work, Stamp { epoch, time, stage: Stage::Changes })
    }

    /// The one that a restore has left in the stores for this epoch and time.
    pub(crate) async fn published(source: &Source, epoch: u32, time: u64) -> Result<Option<Self>> {
        let found = source.read_json::<Self>(&Self::name(epoch, time)).await?;
        Ok(found.filter(|it| (it.end.frontier.epoch, it.end.frontier.time) == (epoch, time)))
    }
}
