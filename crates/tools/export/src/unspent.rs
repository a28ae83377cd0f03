//! Reading the unspent coins at one time, without writing to the archive.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::sync::Mutex;
use tollgate_archive::exports::CoinRow;
use tollgate_archive::{Archive, ArchiveManifest, Store};
use tollgate_payment::{Input, Ledger};
use tollgate_topology::{FineRange, IdRange};

use crate::changes::{Sorter, Step};
use crate::manifest::{Manifest, Run, rows_in};
use crate::merge::Merge;
use crate::run::{RunWriter, Sink};
use crate::source::Leg;
use crate::stores::Stores;
use crate::tasks::spawn;
use crate::{Error, Limits, Result, Source, Tally, Totals, Violation};

/// The ledger at one time. Cloning is cheap, and many ranges may be read at once.
#[derive(Clone)]
pub struct Unspent {
    request: Arc<Request>,
    totals: Totals,
    /// The runs in use, and the files that were found to be lost.
    state: Arc<Mutex<(Arc<Runs>, BTreeSet<String>)>>,
}

struct Request {
    source: Source,
    time: u64,
    scratch: PathBuf,
    limits: Limits,
    /// If it is given, no export is used and every signature is checked.
    ledger: Option<Ledger>,
}

struct Runs {
    runs: Vec<(Stores, Run)>,
    /// The changes of the payments after the time, if the whole history is verified.
    later: Vec<(Stores, Run)>,
    /// What they began from.
    base: Manifest,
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
        Self::of(Request { source: source.clone(), time, scratch: scratch.into(), limits, ledger: None })
            .await
    }

    /// Reads every payment since the ledger began, and checks its signatures.
    pub(crate) async fn verified(
        source: &Source,
        ledger: Ledger,
        time: u64,
        scratch: &Path,
        limits: Limits,
    ) -> Result<Self> {
        Self::of(Request {
            source: source.clone(),
            time,
            scratch: scratch.into(),
            limits,
            ledger: Some(ledger),
        })
        .await
    }

    async fn of(request: Request) -> Result<Self> {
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
            note_loss(name, &used.base, lost)?;
            *runs = self.request.prepare(lost).await?.into();
        }
        Ok(())
    }
}

/// Fails if the file was one in the scratch folder, since another start might lose another.
fn note_loss(name: String, base: &Manifest, lost: &mut BTreeSet<String>) -> Result<()> {
    if base.files().all(|file| file.name != name) {
        return Err(Error::Lost { name });
    }
    tracing::warn!(
        "no store has a sound copy of {name}, so an earlier export or the streams are read instead"
    );
    lost.insert(name);
    Ok(())
}

impl Request {
    async fn prepare(&self, lost: &mut BTreeSet<String>) -> Result<Runs> {
        loop {
            let base = match self.ledger {
                None => self.source.latest_manifest(self.time, lost).await?,
                Some(_) => None,
            };
            match self.prepare_from(base.clone()).await {
                Err(Error::Lost { name }) => note_loss(name, &base.unwrap_or_default(), lost)?,
                prepared => return prepared,
            }
        }
    }

    async fn prepare_from(&self, base: Option<Manifest>) -> Result<Runs> {
        let Self { ref source, time, limits, ledger, .. } = *self;
        let rotations: Arc<[_]> = match ledger {
            Some(ledger) => source.rotations(ledger.issuer).await?.into(),
            None => [].into(),
        };
        let freezes = Arc::new(match ledger {
            Some(_) => source.freeze_history(&rotations).await?,
            None => Default::default(),
        });
        let folder = TempDir::with_prefix_in("tollgate-sort-", &self.scratch).map_err(Error::Scratch)?;
        let store = Store::directory(folder.path())?;
        Archive::create(
            &store,
            ArchiveManifest { ledger: source.ledger(), period_seconds: 1 },
            &[IdRange::ALL],
        )
        .await?;
        let scratch = Stores::new(source.ledger(), vec![store]);
        let sorter = |step: Step, ledger| {
            let sink = Sink { stores: scratch.clone(), stamp: step.stamp(), limits };
            Sorter {
                source: source.clone(),
                step,
                sink,
                ledger,
                rotations: rotations.clone(),
                freezes: freezes.clone(),
            }
        };

        let mut next = Some(source.leg_after(base.as_ref().map(|it| &it.frontier)));
        let base = base.unwrap_or_default();
        let mut tail = Manifest { totals: base.totals.clone(), ..Manifest::default() };
        while let Some(Leg { from, is_first, cut }) =
            next.filter(|it| it.is_first || it.from.time < it.cut.unwrap_or(time))
        {
            let step = Step { from, to: cut.unwrap_or(time), is_first };
            sort(sorter(step, ledger), &mut tail).await?;
            next = cut.map(|_| source.leg_after(Some(&tail.frontier)));
        }
        let mut later = Manifest::default();
        if ledger.is_some() {
            // Their signatures are left out, since an issuer may have come after the rotations were read.
            let step = Step { from: tail.frontier.clone(), to: u64::MAX, is_first: false };
            sort(sorter(step, None), &mut later).await?;
        }

        let sink = Sink { stores: scratch.clone(), stamp: tail.stamp(), limits };
        let mut runs = Vec::from_iter(base.runs().map(|run| (source.stores.clone(), run.clone())));
        runs.extend(tail.changes.into_iter().map(|run| (scratch.clone(), run)));
        let later = Vec::from_iter(later.changes.into_iter().map(|run| (scratch.clone(), run)));
        let (runs, later) = (merge_down(runs, &sink).await?, merge_down(later, &sink).await?);
        Ok(Runs { runs, later, base, totals: tail.totals, _scratch: folder })
    }
}

async fn sort(sorter: Sorter, manifest: &mut Manifest) -> Result<()> {
    let (tasks, sorter) = (sorter.sink.limits.tasks, Arc::new(sorter));
    let shares = Vec::from_iter((0..tasks).map(|it| spawn(sorter.clone().sort(it, tasks))));
    sorter.step.apply(manifest, try_join_all(shares).await?);
    Ok(())
}

/// Merges the smallest runs until few enough are left to be read at once.
async fn merge_down(mut runs: Vec<(Stores, Run)>, sink: &Sink) -> Result<Vec<(Stores, Run)>> {
    let limits = sink.limits;
    while runs.len() > limits.runs {
        runs.sort_by_cached_key(|(_, run)| rows_in(run));
        let smallest = Vec::from_iter(runs.drain(..limits.runs.min(runs.len() - limits.runs + 1)));
        let (mut merge, mut writer) =
            (Merge::open(&smallest, FineRange::ALL, limits).await?, RunWriter::new(sink));
        while let Some(rows) = merge.next().await? {
            writer.push(&rows).await?;
        }
        runs.push((sink.stores.clone(), writer.finish().await?));
    }
    Ok(runs)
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

    async fn next_rows(&mut self) -> Result<Option<Vec<CoinRow>>> {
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
