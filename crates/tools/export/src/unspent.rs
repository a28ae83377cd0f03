//! Reading the unspent coins at one time, without writing to the archive.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::sync::Mutex;
use tollgate_archive::exports::CoinRow;
use tollgate_archive::{Accepted, AcceptedId, EpochCut};
use tollgate_payment::{Input, Ledger, PaymentId, SignedPayment};
use tollgate_topology::{FineRange, IdRange};

use crate::changes::{Changes, Rows, Sorter, Step};
use crate::manifest::{Manifest, Run, rows_in};
use crate::merge::Merge;
use crate::run::{RunWriter, Sink};
use crate::stores::Stores;
use crate::tasks::spawn;
use crate::{Error, Limits, Outline, Result, Source, Tally, Totals, Violation};

/// A merge divides its buffer among its runs, so with more than these, each request to a store would fetch very little.
const DISTANT_RUNS_AT_ONCE: usize = 32;

/// The part of the ledger that a reader wants.
#[derive(Clone)]
pub struct Slice {
    /// In order.
    pub ranges: Arc<[IdRange]>,
    pub window: Option<IdWindow>,
}

/// The accepted IDs that expire at `expiring_from` or later, of which none has a timestamp at or below `after`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdWindow {
    pub after: u64,
    pub expiring_from: u32,
}

impl IdWindow {
    pub(crate) const ALL: Self = Self { after: 0, expiring_from: 0 };

    /// The IDs from this expiry on, in a ledger with these totals.
    pub fn expiring_from(expiring_from: u32, totals: &Totals) -> Self {
        let earliest_s = u64::from(expiring_from).saturating_sub(totals.longest_lifetime.0);
        Self { after: (earliest_s * 1_000_000).saturating_sub(1), expiring_from }
    }

    pub(crate) fn has(&self, id: &PaymentId, timestamp: u64) -> bool {
        timestamp > self.after && id.expiry().0 >= self.expiring_from
    }
}

/// The ledger at one time. Cloning is cheap, and many ranges may be read at once.
#[derive(Clone)]
pub struct Unspent {
    request: Arc<Request>,
    totals: Totals,
    /// The runs in use, and the files that were found to be lost.
    state: Arc<Mutex<(Arc<Runs>, BTreeSet<String>)>>,
}

pub(crate) struct Request {
    pub source: Source,
    pub time: u64,
    pub scratch: PathBuf,
    pub limits: Limits,
    /// If it is given, no export is used and every signature is checked.
    pub ledger: Option<Ledger>,
    pub slice: Slice,
    /// One that is no later than `time`, with the stores that have its spends.
    pub outline: Option<(Outline, Stores)>,
    /// Spends beyond those of the payments.
    pub spent: Option<(Stores, Run)>,
}

struct Runs {
    runs: Vec<(Stores, Run)>,
    /// The changes of the payments after the time, if the whole history is verified.
    later: Vec<(Stores, Run)>,
    /// What they began from.
    start: Outline,
    /// Those of the slice's IDs that are later than its manifest.
    ids: Vec<AcceptedId>,
    /// How many payments those were chosen from.
    candidates: u64,
    totals: Totals,
    _scratch: TempDir,
}

impl Unspent {
    /// The coins that are left by the earlier epochs up to their cuts, by the covers, and by the payments of the
    /// source's epoch at or below `time`. That must not be above the lowest watermark.
    ///
    /// It starts from the latest manifest that is not later, if there is one. The payments since then are sorted into
    /// a temporary folder in `scratch`, at 77 bytes for each input and output.
    pub async fn at(source: &Source, time: u64, scratch: &Path, limits: Limits) -> Result<Self> {
        Self::of(Request::new(source, time, scratch, limits)).await
    }

    /// Like [`Self::at`], but it sorts only the slice's coins, and no others may be asked for. If the restore that began the
    /// epoch has left its outline, it reads only the slice's own streams of the earlier epochs.
    pub async fn of_slice(
        source: &Source,
        time: u64,
        slice: Slice,
        scratch: &Path,
        limits: Limits,
    ) -> Result<Self> {
        let outline = match source.epoch().predecessor.as_ref().map(|it| (it.epoch, &it.cut)) {
            Some((epoch, &EpochCut::Time(cut))) => Outline::published(source, epoch, cut).await?,
            _ => None,
        };
        let outline = outline.map(|it| (it, source.stores.clone()));
        Self::of(Request { slice, outline, ..Request::new(source, time, scratch, limits) }).await
    }

    /// Reads every payment since the ledger began, and checks its signatures.
    pub(crate) async fn verified(
        source: &Source,
        ledger: Ledger,
        time: u64,
        scratch: &Path,
        limits: Limits,
    ) -> Result<Self> {
        Self::of(Request { ledger: Some(ledger), ..Request::new(source, time, scratch, limits) }).await
    }

    pub(crate) async fn of(request: Request) -> Result<Self> {
        let mut lost = BTreeSet::new();
        let runs = request.prepare(&mut lost).await?;
        Ok(Self {
            request: request.into(),
            totals: runs.totals.clone(),
            state: Mutex::new((runs.into(), lost)).into(),
        })
    }

    /// The sums over the payments. Only reading every range shows that each spend has its coin.
    pub fn totals(&self) -> Totals {
        self.totals.clone()
    }

    pub fn range(&self, range: impl Into<FineRange>) -> Coins {
        Coins { unspent: self.clone(), rest: Some(range.into()), merge: None, tally: Tally::default() }
    }

    pub async fn tally(&self, range: impl Into<FineRange>) -> Result<Tally> {
        let mut coins = self.range(range);
        while coins.next_rows().await?.is_some() {}
        Ok(coins.tally())
    }

    /// Visits the IDs of the slice's window that lie in `range`, in no order. Returns how many of the payments that are late
    /// enough for the window it has read. `sorted_candidates` gives the others of the slice.
    pub async fn visit_ids(&self, range: IdRange, mut visit: impl FnMut(AcceptedId)) -> Result<u64> {
        let (runs, Request { source, slice, .. }) = (self.state.lock().await.0.clone(), &*self.request);
        let Some(window) = slice.window else { return Ok(0) };
        runs.ids.iter().filter(|it| range.contains(&it.id)).copied().for_each(&mut visit);
        let exported_until = runs.start.base.as_ref().map_or(0, |it| source.time_of(&it.frontier));
        let (mut fault, mut candidates) = (None, 0);
        let decode = |Accepted { id, serial, timestamp, signed }| {
            candidates += 1;
            match window.has(&id, timestamp).then(|| SignedPayment::decode(signed)) {
                Some(Ok(it)) if it.id() == id => {
                    visit(AcceptedId { id, serial, outputs: it.payment().output_count() })
                }
                Some(_) => fault = Some(Violation::Invalid { id, why: "its bytes are not its own".into() }),
                None => {}
            }
        };
        if window.after < exported_until {
            source.visit_payments(range, window.after + 1..=exported_until, decode).await?;
        }
        fault.map_or(Ok(candidates), |it| Err(it.into()))
    }

    /// How many of the slice's payments since the manifest are late enough for its window.
    pub(crate) async fn sorted_candidates(&self) -> u64 {
        self.state.lock().await.0.candidates
    }

    /// Checks that no payment after the time spends a coin that any other has spent. Its parent may not be archived yet, so
    /// that is all that can be asked of it.
    pub(crate) async fn check_later_spends(&self, range: FineRange) -> Result<()> {
        let runs = self.state.lock().await.0.clone();
        if runs.later.is_empty() {
            return Ok(());
        }
        let mut merge =
            Merge::open(&[&runs.runs[..], &runs.later].concat(), range, self.request.limits).await?;
        while let Some(rows) = merge.next().await? {
            let spends = Vec::from_iter(rows.iter().filter(|row| row.spent).map(|row| row.coin().coin));
            if let Some(pair) = spends.windows(2).find(|pair| pair[0] == pair[1]) {
                return Err(Violation::SpentTwice(pair[0]).into());
            }
        }
        Ok(())
    }

    /// Starts again without a file, which is damaged or has been deleted for a newer export.
    async fn do_without(&self, name: String, used: &Arc<Runs>) -> Result<()> {
        let (runs, lost) = &mut *self.state.lock().await;
        if Arc::ptr_eq(runs, used) {
            note_loss(name, &used.start, lost)?;
            *runs = self.request.prepare(lost).await?.into();
        }
        Ok(())
    }
}

/// Fails if the file was one in the scratch folder, since another start might lose another.
fn note_loss(name: String, start: &Outline, lost: &mut BTreeSet<String>) -> Result<()> {
    if start.files().all(|file| file.name != name) {
        return Err(Error::Lost { name });
    }
    tracing::warn!(
        "no store has a sound copy of {name}, so an earlier export or the streams are read instead"
    );
    lost.insert(name);
    Ok(())
}

impl Request {
    pub fn new(source: &Source, time: u64, scratch: &Path, limits: Limits) -> Self {
        let (source, slice) = (source.clone(), Slice { ranges: [IdRange::ALL].into(), window: None });
        Self {
            source,
            time,
            scratch: scratch.into(),
            limits,
            ledger: None,
            slice,
            outline: None,
            spent: None,
        }
    }

    async fn prepare(&self, lost: &mut BTreeSet<String>) -> Result<Runs> {
        loop {
            let (start, commons) = self.start(lost).await?;
            match self.prepare_from(start.clone(), commons).await {
                Err(Error::Lost { name }) => note_loss(name, &start, lost)?,
                prepared => return prepared,
            }
        }
    }

    /// The outline or the manifest that reaches furthest, with the stores that have the former's spends.
    async fn start(&self, lost: &BTreeSet<String>) -> Result<(Outline, &Stores)> {
        let manifest = match self.ledger {
            None => self.source.latest_manifest(self.time, lost).await?,
            Some(_) => None,
        };
        let reach = |it: &Manifest| (it.frontier.epoch, it.frontier.time);
        let outline = self.outline.as_ref().filter(|(it, _)| {
            Some(reach(&it.end)) > manifest.as_ref().map(reach)
                && !it.files().any(|file| lost.contains(&file.name))
        });
        Ok(outline
            .map_or((Outline::of(manifest), &self.source.stores), |(it, commons)| (it.clone(), commons)))
    }

    async fn prepare_from(&self, start: Outline, commons: &Stores) -> Result<Runs> {
        let Self { ref source, time, limits, ledger, slice: Slice { ref ranges, window }, .. } = *self;
        let (scratch, folder) = Stores::scratch(source.ledger(), &self.scratch).await?;
        let sorter = |step: &Step, rows| {
            let sink = Sink { stores: scratch.clone(), stamp: step.stamp(), limits };
            Sorter { window, ..Sorter::new(source, step.clone(), sink, rows) }
        };

        let (mut reached, mut ids, mut candidates) = (start.clone(), Vec::new(), 0);
        let exported =
            start.base.iter().flat_map(|it| &it.changes).map(|run| (source.stores.clone(), run.clone()));
        let spends = std::mem::take(&mut reached.end.changes).into_iter().map(|run| (commons.clone(), run));
        let sink = Sink { stores: scratch.clone(), stamp: reached.end.stamp(), limits };
        let mut runs = gather(exported.chain(spends).collect(), &sink, ranges).await?;
        for step in &start.steps {
            for share in sort(sorter(step, Rows::MadeIn(ranges.clone()))).await? {
                reached.end.changes.extend(share.runs);
                ids.extend(share.ids);
                candidates += share.candidates;
            }
        }
        while let Some(step) = reached.next_step(source, time) {
            let mut sorter = sorter(&step, Rows::Within(ranges.clone()));
            if let Some(ledger) = ledger {
                sorter = sorter.verifying(ledger).await?;
            }
            let mut shares = sort(sorter).await?;
            shares.iter_mut().for_each(|share| ids.append(&mut share.ids));
            candidates += shares.iter().map(|it| it.candidates).sum::<u64>();
            step.apply(&mut reached.end, shares);
            reached.steps.push(step);
        }
        let (tail, mut later) = (reached.end, Manifest::default());
        if ledger.is_some() {
            // Their signatures are left out, since an issuer may have come after the rotations were read.
            let step = Step { from: tail.frontier.clone(), to: u64::MAX, is_first: false };
            step.apply(&mut later, sort(sorter(&step, Rows::all())).await?);
        }

        runs.extend(start.base.iter().map(|it| (source.stores.clone(), it.export.clone())));
        runs.extend(self.spent.clone());
        runs.extend(tail.changes.into_iter().map(|run| (scratch.clone(), run)));
        let later = Vec::from_iter(later.changes.into_iter().map(|run| (scratch.clone(), run)));
        let (runs, later) = (merge_down(runs, &sink, ranges).await?, merge_down(later, &sink, ranges).await?);
        Ok(Runs { runs, later, start, ids, candidates, totals: tail.totals, _scratch: folder })
    }
}

async fn sort(sorter: Sorter) -> Result<Vec<Changes>> {
    let (tasks, sorter) = (sorter.sink.limits.tasks, Arc::new(sorter));
    try_join_all(Vec::from_iter((0..tasks).map(|it| spawn(sorter.clone().sort(it, tasks))))).await
}

/// Brings a slice's part of many runs to the sink, in a few large reads of each. The whole ledger would not fit there.
async fn gather(runs: Vec<(Stores, Run)>, sink: &Sink, ranges: &[IdRange]) -> Result<Vec<(Stores, Run)>> {
    if runs.len() <= DISTANT_RUNS_AT_ONCE || ranges == [IdRange::ALL] {
        return Ok(runs);
    }
    let mut gathered = Vec::new();
    for some in runs.chunks(DISTANT_RUNS_AT_ONCE.min(sink.limits.runs)) {
        gathered.push(merge_into(sink, some, ranges).await?);
    }
    Ok(gathered)
}

/// Merges the smallest runs until few enough are left to be read at once.
async fn merge_down(
    mut runs: Vec<(Stores, Run)>,
    sink: &Sink,
    ranges: &[IdRange],
) -> Result<Vec<(Stores, Run)>> {
    let limits = sink.limits;
    while runs.len() > limits.runs {
        runs.sort_by_cached_key(|(_, run)| rows_in(run));
        let smallest = Vec::from_iter(runs.drain(..limits.runs.min(runs.len() - limits.runs + 1)));
        runs.push(merge_into(sink, &smallest, ranges).await?);
    }
    Ok(runs)
}

/// It drops the rows outside the `ranges`, which ascend.
async fn merge_into(sink: &Sink, runs: &[(Stores, Run)], ranges: &[IdRange]) -> Result<(Stores, Run)> {
    let mut writer = RunWriter::new(sink);
    for neighbours in ranges.chunk_by(|a, b| a.last.checked_add(1) == Some(b.first)) {
        let mut merge = Merge::open(runs, span_of(neighbours).into(), sink.limits).await?;
        while let Some(rows) = merge.next().await? {
            writer.push(&rows).await?;
        }
    }
    Ok((sink.stores.clone(), writer.finish().await?))
}

/// From the first of some ascending ranges to the last.
pub(crate) fn span_of(ranges: &[IdRange]) -> IdRange {
    IdRange { first: ranges[0].first, last: ranges[ranges.len() - 1].last }
}

/// The unspent coins of a range, in the order of their IDs.
pub struct Coins {
    unspent: Unspent,
    rest: Option<FineRange>,
    merge: Option<(Arc<Runs>, Merge)>,
    tally: Tally,
}

impl Coins {
    /// The next few thousand coins at most. After an error, another call tries again from the same coin.
    pub async fn next(&mut self) -> Result<Option<Vec<Input>>> {
        Ok(self.next_rows().await?.map(|rows| rows.iter().map(CoinRow::coin).collect()))
    }

    /// Of the coins that have been given so far.
    pub fn tally(&self) -> Tally {
        self.tally.clone()
    }

    pub(crate) async fn next_rows(&mut self) -> Result<Option<Vec<CoinRow>>> {
        while let Some(range) = self.rest {
            let (runs, merge) = match self.merge.take() {
                Some((runs, merge)) => (runs, Ok(merge)),
                None => {
                    let runs = self.unspent.state.lock().await.0.clone();
                    (runs.clone(), Merge::open(&runs.runs, range, self.unspent.request.limits).await)
                }
            };
            let read = match merge {
                Ok(mut merge) => merge.next_unspent().await.map(|rows| (merge, rows)),
                Err(error) => Err(error),
            };
            match read {
                Ok((_, None)) => self.rest = None,
                Ok((merge, Some(rows))) => {
                    let last = rows.last().expect("a batch has a row").place();
                    self.rest = (last < range.last).then(|| FineRange { first: last + 1, ..range });
                    self.merge = Some((runs, merge));
                    rows.iter().for_each(|row| self.tally += row.coin().money());
                    return Ok(Some(rows));
                }
                Err(Error::Lost { name }) => self.unspent.do_without(name, &runs).await?,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
