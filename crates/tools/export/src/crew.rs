//! Those who read the archive for a restore or an audit: its own process, and any of the exporter's workers.
//!
//! Alone, the process writes only to its scratch folder. With workers, it is worker 0 of each [chore](crate::chore), and passes
//! the work through `exports/`. It races any worker that is late or fails, and so meets every error itself. The first result counts, and
//! the other process drops that share. So it need not tell a slow worker from a dead one. If it has won a race, it begins that worker's
//! next shares at once.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use tollgate_archive::Store;
use tollgate_archive::exports::{CoinRow, Encoded, Folder, Stamp};
use tollgate_payment::{Amount, Input, PaymentId, PublicKey};
use tollgate_topology::IdRange;

use crate::changes::{Step, write_run};
use crate::chore::{Bench, Chore, Count, Share, Task, new_stamp};
use crate::digest::DigestKey;
use crate::manifest::{Frontier, Manifest, Run};
use crate::run::Sink;
use crate::stores::Stores;
use crate::tasks::spawn;
use crate::unspent::span_of;
use crate::{Error, IdWindow, Limits, Outline, Result, Source, Violation, Worker, tidy, walk};

/// A share sorts about this many coins at most, unless one range has more. That bounds its scratch folder.
const SHARE_COINS: u64 = 1 << 26;
const LOOK_FOR_SHARES_EVERY: Duration = Duration::from_millis(500);

pub struct Crew {
    /// For what the process reads by itself. It does its shares at the `bench`, as one of a crowd.
    source: Source,
    bench: Bench,
    workers: usize,
    patience: Duration,
    stamp: Stamp,
    /// The workers whose shares of the last chore this process has done.
    overtaken: Mutex<BTreeSet<usize>>,
    /// How far the workers have followed the streams.
    followed: Mutex<Option<Frontier>>,
    /// It holds the commons of a crew of one.
    _folder: Option<TempDir>,
}

impl Crew {
    /// The process is the first of `workers`, whose number it ignores.
    pub async fn new(source: &Source, workers: Worker, scratch: &Path, limits: Limits) -> Result<Self> {
        let (source, reader) = match workers.count {
            1 => (source.clone(), source.clone()),
            _ => (source.patient(), source.as_reader(0)),
        };
        let (commons, _folder) = match workers.count {
            1 => Stores::scratch(source.ledger(), scratch)
                .await
                .map(|(stores, folder)| (stores, Some(folder)))?,
            _ => (reader.stores.clone(), None),
        };
        let bench = Bench { source: reader, commons, scratch: scratch.into(), limits };
        let (Worker { count: workers, patience, .. }, (overtaken, followed)) = (workers, Default::default());
        Ok(Self { source, bench, workers, patience, stamp: new_stamp(), overtaken, followed, _folder })
    }

    pub(crate) fn source(&self) -> &Source {
        &self.source
    }

    /// Like [`Source::lowest_watermark`].
    pub(crate) async fn lowest_watermark(&self) -> Result<u64> {
        self.reach(&self.source.exported_until(u64::MAX).await?).await
    }

    /// The same, by the streams of these stores alone. An export may have been made from a store that had more.
    pub async fn lowest_stream_watermark(&self) -> Result<u64> {
        let mut from = self.source.exported_until(u64::MAX).await?;
        loop {
            let claimed = self.reach(&from).await?;
            if from.time == 0 {
                return Ok(claimed);
            }
            match self.source.visit_payments(IdRange::ALL, claimed..=claimed, drop).await {
                Err(Error::Incomplete { watermark, .. }) => {
                    from = self.source.exported_until(watermark.min(from.time - 1)).await?
                }
                read => return read.map(|_| claimed),
            }
        }
    }

    /// Like [`walk::reach`] to the ends. The workers only give this process a start, so it alone says that a stream goes no further.
    async fn reach(&self, from: &Frontier) -> Result<u64> {
        // After a start from a backup, a place does not hold all that its reader knew.
        if self.workers == 1 || self.source.went_back().await? {
            return walk::reach(&self.source.stores, from, u64::MAX, 0).await;
        }
        let known = self.followed.lock().clone().filter(|it| it.time == from.time);
        let start = match known {
            Some(start) => start,
            None => {
                let shares = from.streams.len().min(self.workers);
                let shares = self.run(Task::Follow { from: from.clone(), shares }).await?;
                Frontier { streams: shares.into_iter().flat_map(|it| it.changes.streams).collect(), ..*from }
            }
        };
        *self.followed.lock() = Some(start.clone());
        walk::reach(&self.source.stores, &start, u64::MAX, 0).await
    }

    /// The ledger at `time`, which must not be above the lowest watermark. It reads the payments since the last manifest.
    pub async fn outline(&self, time: u64) -> Result<Outline> {
        let source = self.source();
        let mut outline = Outline::of(source.latest_manifest(time, &BTreeSet::new()).await?);
        while let Some(step) = outline.next_step(source, time) {
            let shares = self.run(Task::Spends { step: step.clone(), shares: self.shares_of(&step) }).await?;
            step.apply(&mut outline.end, shares.into_iter().map(|it| it.changes).collect());
            outline.steps.push(step);
        }
        Ok(outline)
    }

    /// Like [`Self::outline`], but crews with workers leave it in the stores for one another.
    pub async fn shared_outline(&self, time: u64) -> Result<Outline> {
        let source = self.source();
        // After a start from a backup, salvage can add payments below a watermark.
        if self.workers == 1 || source.went_back().await? {
            return self.outline(time).await;
        }
        if let Some(outline) = Outline::published(source, source.epoch().number, time).await? {
            return Ok(outline);
        }
        let outline = self.outline(time).await?;
        self.publish_in(&source.stores, &outline).await.map(|()| outline)
    }

    /// Leaves one of this crew's outlines where the nodes of a restored cluster look for it.
    pub async fn publish(&self, outline: &Outline, stores: Vec<Store>) -> Result<()> {
        self.publish_in(&Stores::new(self.source().ledger(), stores), outline).await
    }

    async fn publish_in(&self, stores: &Stores, outline: &Outline) -> Result<()> {
        if outline.steps.is_empty() {
            return Ok(());
        }
        let names = BTreeSet::from_iter(outline.end.files().map(|it| it.name.clone()));
        let (wanted, end) = ([(Folder::Coins, &names)], &outline.end.frontier);
        let filled = stores.on_each(|archive| tidy::fill(&self.bench.commons, archive, &wanted)).await?;
        match filled.into_iter().collect() {
            // A reader can do without an outline.
            Err(Error::Lost { .. }) => Ok(()),
            Err(error) => Err(error),
            Ok(()) => {
                let file = Encoded::json(stores.ledger(), Outline::name(end.epoch, end.time), outline);
                Ok(stores.write(&file).await?)
            }
        }
    }

    /// Reads every coin, and fails unless each spend has its coin. The coins of `spent` count as spent too. The `ranges` must
    /// cover all IDs, in order.
    pub async fn count(
        &self,
        outline: &Outline,
        ranges: &[IdRange],
        spent: Vec<Input>,
        window: IdWindow,
    ) -> Result<Vec<Count>> {
        let spent = self.write(spent.into_iter().map(|coin| CoinRow::new(coin, true)).collect()).await?;
        let counts = self.count_with(outline, ranges, spent.clone(), (Some(window), None)).await;
        self.delete(&spent).await;
        counts
    }

    pub(crate) async fn count_with(
        &self,
        outline: &Outline,
        ranges: &[IdRange],
        spent: Run,
        (window, key): (Option<IdWindow>, Option<DigestKey>),
    ) -> Result<Vec<Count>> {
        let exported = outline.base.as_ref().map_or(0, |it| it.totals.coins_made);
        let unsorted = outline.end.totals.coins_made.saturating_sub(exported);
        let streams = outline.steps.iter().take(1).flat_map(|it| &it.from.streams);
        let firsts = BTreeSet::from_iter(streams.map(|it| it.cursor.shard()));
        let shares = group(ranges, self.shares_for((unsorted / SHARE_COINS) as usize), &firsts);
        let shares = shares.into_iter().map(Vec::from).collect();
        let stretches = match window {
            Some(window) => self.source.stretches(window.after, outline.end.frontier.time).await?,
            None => Vec::new(),
        };
        let task =
            Task::CountCoins { outline: outline.clone().into(), stretches, shares, spent, window, key };
        let shares = self.run(task).await?;
        if let Some(IdWindow { after, .. }) = window {
            // The nodes find their IDs by the same code, so that they agree proves nothing.
            let by_serials = shares.iter().map(|it| it.by_serials).sum();
            let read = shares.iter().map(|it| it.candidates).sum();
            if read != by_serials {
                return Err(Violation::Miscounted { after, read, by_serials }.into());
            }
        }
        Ok(shares.into_iter().flat_map(|it| it.counts).collect())
    }

    /// Those of the `sought` IDs that are not in the window up to `time`.
    pub async fn absent(
        &self,
        sought: impl Iterator<Item = PaymentId>,
        ranges: &[IdRange],
        window: IdWindow,
        time: u64,
    ) -> Result<Vec<PaymentId>> {
        // Files of coins are what workers can read a range of.
        let (owner, amount) = (PublicKey([0; 32]), Amount::new(1).expect("it is not zero"));
        let rows = sought.map(|id| CoinRow::new(Input::new(id.coin(0), owner, amount), true));
        let sought = self.write(rows.collect()).await?;
        let shares = self.spans_of(ranges);
        let found = self.run(Task::Seek { sought: sought.clone(), shares, window, time }).await;
        self.delete(&sought).await;
        Ok(found?.into_iter().flat_map(|it| it.absent).collect())
    }

    /// Deletes the spends of an outline that is no longer needed.
    pub(crate) async fn discard(&self, Outline { end: Manifest { changes, .. }, .. }: &Outline) {
        self.delete(&changes.concat()).await
    }

    /// Shares of all IDs.
    pub(crate) fn even_shares(&self) -> Vec<IdRange> {
        self.spans_of(&Vec::from_iter(self.source().epoch().roots.iter().map(|it| it.range)))
    }

    /// Joins neighbours among the `ranges` into shares.
    fn spans_of(&self, ranges: &[IdRange]) -> Vec<IdRange> {
        let firsts = self.source().epoch().roots.iter().map(|it| it.range.first).collect();
        group(ranges, self.shares_for(0), &firsts).into_iter().map(span_of).collect()
    }

    pub(crate) fn shares_of(&self, step: &Step) -> usize {
        step.from.streams.len().min(self.workers * self.bench.limits.tasks)
    }

    fn shares_for(&self, least: usize) -> usize {
        let at_once = if self.workers == 1 { self.bench.limits.tasks } else { self.workers };
        least.max(1).next_multiple_of(at_once)
    }

    async fn write(&self, mut rows: Vec<CoinRow>) -> Result<Run> {
        let Bench { commons, limits, .. } = &self.bench;
        write_run(&mut rows, &Sink { stores: commons.clone(), stamp: self.stamp, limits: *limits }).await
    }

    /// What is left, the exporter deletes after a week.
    async fn delete(&self, run: &Run) {
        let names = Vec::from_iter(run.iter().map(|it| it.name.clone()));
        _ = self.bench.commons.on_each(|archive| archive.exports().delete(Folder::Coins, &names)).await;
    }

    /// The results, in the order of the shares.
    pub(crate) async fn run(&self, task: Task) -> Result<Vec<Share>> {
        let (source, name) = (self.source(), format!("{}-{:016x}", self.stamp, rand::random::<u64>()));
        let chore = Arc::new(Chore { name, epoch: source.epoch().number, workers: self.workers, task });
        if self.workers == 1 {
            let work = |share| spawn(chore.clone().do_share(self.bench.clone(), share));
            return stream::iter(0..chore.shares())
                .map(work)
                .buffered(self.bench.limits.tasks)
                .try_collect()
                .await;
        }
        source.stores.write(&Encoded::json(source.ledger(), chore.file(), &*chore)).await?;
        let results = self.share_out(&chore).await;
        for folder in [Folder::Work, Folder::Chores] {
            _ = tidy::delete(source, folder, |name| name.contains(&chore.name)).await;
        }
        results
    }

    async fn share_out(&self, chore: &Arc<Chore>) -> Result<Vec<Share>> {
        let (source, began) = (self.source(), Instant::now());
        let left = async || {
            let done = source.stores.list(Folder::Chores).await?;
            Result::<Vec<_>>::Ok(
                (0..chore.shares()).filter(|it| !done.contains(&chore.share_file(*it))).collect(),
            )
        };
        let absent = std::mem::take(&mut *self.overtaken.lock());
        let note =
            |share: usize| self.overtaken.lock().extend(Some(share % self.workers).filter(|it| *it != 0));
        let own = Vec::from_iter([0].into_iter().chain(absent).flat_map(|it| chore.shares_of(it)));
        let others = (chore.shares() - own.len()).max(1) as u32;
        chore.work_on(&self.bench, own, note).await?;
        // The others may have smaller machines, so it waits for as long as results keep coming. The fewer are left, the less likely
        // is that the cause.
        let (took, mut late, mut last_came) = (began.elapsed(), left().await?, Instant::now());
        while !late.is_empty() && last_came.elapsed() < self.patience.max(took * late.len() as u32 / others) {
            sleep(LOOK_FOR_SHARES_EVERY).await;
            if std::mem::replace(&mut late, left().await?).len() > late.len() {
                last_came = Instant::now();
            }
        }
        if !late.is_empty() {
            let workers = BTreeSet::from_iter(late.iter().map(|share| share % self.workers));
            tracing::warn!(
                "still waiting for workers {workers:?}. This process begins their shares too, in case they are down"
            );
            late.reverse();
            let all_done = async {
                while !left().await.is_ok_and(|it| it.is_empty()) {
                    sleep(LOOK_FOR_SHARES_EVERY).await;
                }
            };
            tokio::select! {
                outcome = chore.work_on(&self.bench, late, note) => outcome?,
                () = all_done => {}
            }
        }
        let read = |share| {
            let (chore, bench) = (chore.clone(), self.bench.clone());
            spawn(async move {
                match bench.source.read_json(&chore.share_file(share)).await? {
                    Some(result) => Ok(result),
                    None => chore.do_share(bench, share).await,
                }
            })
        };
        stream::iter(0..chore.shares()).map(read).buffered(self.bench.limits.tasks).try_collect().await
    }
}

/// Divides the ranges into at most so many shares of neighbours. Two shares that divide a stream both read it up to its split. So a
/// border moves by up to half a share, if one of the streams that the reading begins with has its first prefix there.
fn group<'a>(ranges: &'a [IdRange], shares: usize, firsts: &BTreeSet<u32>) -> Vec<&'a [IdRange]> {
    let shares = shares.min(ranges.len());
    let leeway = ranges.len().div_ceil(shares) / 2;
    let border = |share: usize| {
        let even = share * ranges.len() / shares;
        let near = (even.saturating_sub(leeway)..=even + leeway).filter(|it| *it > 0);
        let near = near.filter(|&it| ranges.get(it).is_some_and(|range| firsts.contains(&range.first)));
        near.min_by_key(|it| (it.abs_diff(even), usize::MAX - it)).unwrap_or(even)
    };
    let borders = Vec::from_iter(BTreeSet::from_iter((1..shares).map(border).chain([0, ranges.len()])));
    borders.windows(2).map(|it| &ranges[it[0]..it[1]]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_has_split_is_read_by_one_share_unless_workers_would_be_idle() {
        let ranges = Vec::from_iter((0..216).map(|it| IdRange { first: it, last: it }));
        let sizes = |shares, ranges_per_stream| {
            let groups = group(&ranges, shares, &(0..216).step_by(ranges_per_stream).collect());
            assert_eq!(groups.concat(), ranges);
            Vec::from_iter(groups.iter().map(|it| it.len()))
        };
        assert_eq!(sizes(109, 2), [2; 108]);
        assert_eq!(sizes(1000, 2), [1; 216]);
        assert_eq!(sizes(4, 216), [54; 4]);
        assert_eq!(sizes(5, 8), [40, 48, 40, 48, 40]);
    }
}
