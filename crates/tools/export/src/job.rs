//! A job makes the next manifest. It is divided into shares, which any worker may do, any number of times.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_archive::exports::{Encoded, Folder, Stage, Stamp};
use tollgate_topology::FineRange;

use crate::changes::{Changes, Rows, Sorter, Step};
use crate::manifest::{Manifest, Run, rows_in};
use crate::merge::Merge;
use crate::run::{RunWriter, Sink};
use crate::tasks::spawn;
use crate::{Error, Limits, Result, Source, Tally};

/// A killed worker loses no more of a merge than about this many rows for each task.
const MAX_SHARE_ROWS: u64 = 1 << 26;
pub(crate) const JOB_SUFFIX: &str = ".job.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Job {
    random: u64,
    /// The manifest that it starts from, unless it is the first.
    base: Option<Manifest>,
    task: Task,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Task {
    Sort { step: Step, shares: usize },
    Merge { ranges: Vec<FineRange> },
}

/// What a share has made.
#[derive(Default, Serialize, Deserialize)]
struct Share {
    changes: Changes,
    export: Run,
    tally: Tally,
}

impl Job {
    pub fn sort(base: Option<Manifest>, step: Step, tasks: usize) -> Self {
        let shares = tasks.min(step.from.streams.len());
        Self { random: rand::random(), base, task: Task::Sort { step, shares } }
    }

    pub fn merge(base: Manifest, tasks: usize, limits: Limits) -> Self {
        let rows = rows_in(base.files());
        let shares = (rows / limits.file_rows as u64).clamp(1, tasks as u64).max(rows / MAX_SHARE_ROWS);
        Self { random: rand::random(), task: Task::Merge { ranges: divide(&base, shares) }, base: Some(base) }
    }

    /// A job that has been published for the manifest with this stamp.
    pub async fn find(source: &Source, base: Option<Stamp>) -> Result<Option<Self>> {
        let is_next = |stamp| Some(stamp) > base && source.passes(stamp, u64::MAX);
        for name in source.stores.list(Folder::Work).await? {
            if name.ends_with(JOB_SUFFIX)
                && Stamp::of_file(&name).is_some_and(is_next)
                && let Some(job) = source.read_json::<Self>(&name).await?
                && job.base.as_ref().map(Manifest::stamp) == base
            {
                return Ok(Some(job));
            }
        }
        Ok(None)
    }

    pub async fn publish(&self, source: &Source) -> Result<()> {
        Ok(source.stores.write(&Encoded::json(source.ledger(), self.name(JOB_SUFFIX), self)).await?)
    }

    pub async fn shares_left(&self, source: &Source) -> Result<Vec<usize>> {
        let done = source.stores.list(Folder::Work).await?;
        Ok((0..self.shares()).filter(|share| !done.contains(&self.share_name(*share))).collect())
    }

    pub async fn work_on(
        self: &Arc<Self>,
        source: &Source,
        shares: Vec<usize>,
        limits: Limits,
    ) -> Result<()> {
        let work = |share| spawn(self.clone().do_share(source.clone(), share, limits));
        stream::iter(shares).map(work).buffer_unordered(limits.tasks).try_collect().await
    }

    /// The next manifest, once no share is left.
    pub async fn gather(&self, source: &Source) -> Result<Manifest> {
        let (mut manifest, mut tally) = (self.base.clone().unwrap_or_default(), Tally::default());
        let (mut changes, mut export) = (Vec::new(), Run::new());
        for name in (0..self.shares()).map(|share| self.share_name(share)) {
            let share: Share = source.read_json(&name).await?.ok_or(Error::Lost { name })?;
            changes.push(share.changes);
            export.extend(share.export);
            tally += share.tally;
        }
        match &self.task {
            Task::Sort { step, .. } => step.apply(&mut manifest, changes),
            Task::Merge { .. } => {
                manifest.totals.check(tally)?;
                (manifest.export, manifest.changes) = (export, Vec::new());
            }
        }
        Ok(manifest)
    }

    async fn do_share(self: Arc<Self>, source: Source, number: usize, limits: Limits) -> Result<()> {
        let (name, mut share) = (self.share_name(number), Share::default());
        if source.read_json::<Share>(&name).await?.is_some() {
            return Ok(());
        }
        let sink = Sink { stores: source.stores.clone(), stamp: self.stamp(), limits };
        match &self.task {
            Task::Sort { step, shares } => {
                let sorter = Sorter::new(&source, step.clone(), sink, Rows::all());
                share.changes = Arc::new(sorter).sort(number, *shares).await?;
            }
            Task::Merge { ranges } => {
                let runs = self.base.iter().flat_map(Manifest::runs);
                let runs = Vec::from_iter(runs.map(|run| (source.stores.clone(), run.clone())));
                let (mut merge, mut writer) =
                    (Merge::open(&runs, ranges[number], limits).await?, RunWriter::new(&sink));
                while let Some(rows) = merge.next_unspent().await? {
                    rows.iter().for_each(|row| share.tally += row.coin().money());
                    writer.push(&rows).await?;
                }
                share.export = writer.finish().await?;
            }
        }
        Ok(source.stores.write(&Encoded::json(source.ledger(), name, &share)).await?)
    }

    fn shares(&self) -> usize {
        match &self.task {
            Task::Sort { shares, .. } => *shares,
            Task::Merge { ranges } => ranges.len(),
        }
    }

    fn stamp(&self) -> Stamp {
        match &self.task {
            Task::Sort { step, .. } => step.stamp(),
            Task::Merge { .. } => {
                Stamp { stage: Stage::Export, ..self.base.as_ref().expect("a merge has a base").stamp() }
            }
        }
    }

    fn name(&self, suffix: &str) -> String {
        format!("{}/{}-{:016x}{suffix}", Folder::Work, self.stamp(), self.random)
    }

    fn share_name(&self, share: usize) -> String {
        self.name(&format!(".{share}.json"))
    }
}

/// Divides all IDs into ranges with about as many rows each. Equal widths would not do, since clients can crowd one slot.
fn divide(manifest: &Manifest, count: u64) -> Vec<FineRange> {
    const SAMPLES_PER_FILE: u64 = 64;
    let mut samples = Vec::new();
    for file in manifest.files() {
        let FineRange { first, last } = file.span();
        samples.extend(
            (0..SAMPLES_PER_FILE).map(|n| (first + (last - first) / SAMPLES_PER_FILE * n, file.rows)),
        );
    }
    samples.sort_unstable();
    let each = (rows_in(manifest.files()) * SAMPLES_PER_FILE).div_ceil(count);
    let (mut ranges, mut first, mut passed) = (Vec::new(), 0, 0);
    for (place, weight) in samples {
        if passed >= each * (ranges.len() as u64 + 1) && place > first {
            ranges.push(FineRange { first, last: place - 1 });
            first = place;
        }
        passed += weight;
    }
    ranges.push(FineRange { first, last: u64::MAX });
    ranges
}

#[cfg(test)]
mod tests {
    use tollgate_payment::PaymentId;

    use super::*;
    use crate::manifest::CoinFile;

    #[test]
    fn a_crowded_slot_is_divided_among_the_shares() {
        let id = |start: [u8; 3]| PaymentId(std::array::from_fn(|n| start.get(n).copied().unwrap_or(0)));
        let file =
            |rows, first, last| CoinFile { name: String::new(), rows, first: id(first), last: id(last) };
        let export = (0..100).map(|n| file(1000, [7, 7, 2 * n], [7, 7, 2 * n + 1])).collect();
        let manifest =
            Manifest { export, changes: vec![vec![file(10, [0; 3], [255; 3])]], ..Manifest::default() };
        let ranges = divide(&manifest, 4);
        assert_eq!(Vec::from_iter(ranges.iter().map(|it| it.first >> 40)), [0, 0x070732, 0x070764, 0x070796]);
        assert!(ranges.windows(2).all(|pair| pair[0].last + 1 == pair[1].first));
    }
}
