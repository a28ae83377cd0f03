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
use crate::{Error, Limits, Result, Source, Tally, Totals};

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
            totals: runs.totals,
            state: Mutex::new((runs.into(), lost)).into(),
        })
    }

    /// The sums over the payments. Only reading every range shows that each spend has its coin.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn range(&self, range: impl Into<FineRange>) -> Coins {
        Coins { unspent: self.clone(), rest: Some(range.into()), merge: None, tally: Tally::default() }
    }

    pub async fn tally(&self, range: impl Into<FineRange>) -> Result<Tally> {
        let mut coins = self.range(range);
        while coins.next_rows().await?.is_some() {}
        Ok(coins.tally())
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
        let folder = TempDir::with_prefix_in("tollgate-sort-", &self.scratch).map_err(Error::Scratch)?;
        let store = Store::directory(folder.path())?;
        Archive::create(
            &store,
            ArchiveManifest { ledger: source.ledger(), period_seconds: 1 },
            &[IdRange::ALL],
        )
        .await?;
        let scratch = Stores::new(source.ledger(), vec![store]);

        let mut next = Some(source.leg_after(base.as_ref().map(|it| &it.frontier)));
        let base = base.unwrap_or_default();
        let mut tail = Manifest { totals: base.totals, ..Manifest::default() };
        while let Some(Leg { from, is_first, cut }) =
            next.filter(|it| it.is_first || it.from.time < it.cut.unwrap_or(time))
        {
            let step = Step { from, to: cut.unwrap_or(time), is_first };
            let sink = Sink { stores: scratch.clone(), stamp: step.stamp(), limits };
            let sorter =
                Arc::new(Sorter { source: source.clone(), step, sink, ledger, rotations: rotations.clone() });
            let shares =
                Vec::from_iter((0..limits.tasks).map(|it| spawn(sorter.clone().sort(it, limits.tasks))));
            sorter.step.apply(&mut tail, try_join_all(shares).await?);
            next = cut.map(|_| source.leg_after(Some(&tail.frontier)));
        }

        let sink = Sink { stores: scratch.clone(), stamp: tail.stamp(), limits };
        let mut runs = Vec::from_iter(base.runs().map(|run| (source.stores.clone(), run.clone())));
        runs.extend(tail.changes.into_iter().map(|run| (scratch.clone(), run)));
        while runs.len() > limits.runs {
            runs.sort_by_cached_key(|(_, run)| rows_in(run));
            let smallest = Vec::from_iter(runs.drain(..limits.runs.min(runs.len() - limits.runs + 1)));
            let (mut merge, mut writer) =
                (Merge::open(&smallest, FineRange::ALL, limits).await?, RunWriter::new(&sink));
            while let Some(rows) = merge.next().await? {
                writer.push(&rows).await?;
            }
            runs.push((scratch.clone(), writer.finish().await?));
        }
        Ok(Runs { runs, base, totals: tail.totals, _scratch: folder })
    }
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
        self.tally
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
                    rows.iter().for_each(|row| self.tally += row.amount);
                    return Ok(Some(rows));
                }
                Err(Error::Lost { name }) => self.unspent.do_without(name, &runs).await?,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
