//! The history of accepted payments: recent rows in each lane's memory, and the rest in sorted runs on disk.
//!
//! It is a minimal log-structured merge tree. Rows have a fixed size and never change, so there are no
//! versions or tombstones, and it does not matter which run a row is found in. There is no write-ahead log,
//! since replaying the Raft log inserts again whatever a crash loses. A look-up never waits for a sync.
//!
//! The *manifest* names the runs and the forgotten ranges. A run is synced before the manifest names it, and
//! deleted only after the manifest has stopped naming it.

mod filter;
pub mod merge;
mod recent;
mod row;
mod run;
mod runs;

use std::{
    cmp::Reverse,
    fs, mem,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::Arc,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use tollgate_payment::PaymentId;
use tollgate_topology::IdRange;

pub use self::{
    recent::{Frozen, Recent},
    row::{Row, key, lowest_id},
};
use self::{
    row::{Key, prefix},
    run::{Run, RunWriter},
    runs::{Forgotten, Runs},
};
use crate::{
    FORMAT_VERSION, dir,
    failure::{At, Failure, Result},
    sealed::{SealedFile, Writer},
};

const MANIFEST: &str = "manifest";

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    /// How many times the manifest has been replaced.
    edition: u64,
    next_number: u64,
    runs: Vec<u64>,
    forgotten: Vec<Forgotten>,
}

impl Manifest {
    fn save(&self, dir: &Path) -> Result<()> {
        Writer::create(&dir.join(MANIFEST), FORMAT_VERSION)?.seal(self).map(drop)
    }
}

/// The rows that are on disk, of all lanes.
pub struct HistoryStore {
    dir: PathBuf,
    /// The write lock is held only to swap in a list that is already on disk, so readers never wait for I/O.
    runs: RwLock<Runs>,
    /// The next run's number. Whoever changes `runs` holds this throughout.
    next_number: Mutex<u64>,
    edition: AtomicU64,
}

impl HistoryStore {
    /// Fails as corrupt if the manifest is older than `needed_edition`, whose rows the checkpoints rely on.
    pub fn open(dir: &Path, is_new: bool, needed_edition: u64) -> Result<Self> {
        let manifest_path = dir.join(MANIFEST);
        if is_new && !manifest_path.exists() {
            Manifest::default().save(dir)?;
        }
        let (_, Manifest { edition, next_number, runs, forgotten }) =
            SealedFile::open(&manifest_path, FORMAT_VERSION)?;
        if edition < needed_edition {
            return Err(Failure::corrupt("the history is older than a checkpoint")).at(dir);
        }
        // A killed process may have renamed the manifest without syncing the directory.
        dir::sync(dir)?;
        for path in dir::list(dir)? {
            if path != manifest_path && !runs.iter().any(|&number| run::path_of(dir, number) == path) {
                fs::remove_file(&path).at(&path)?;
            }
        }
        let runs = runs.iter().map(|&number| Run::open(dir, number).map(Arc::new)).collect::<Result<_>>()?;
        Ok(Self {
            dir: dir.to_owned(),
            runs: Runs { runs, forgotten }.into(),
            next_number: next_number.into(),
            edition: edition.into(),
        })
    }

    /// The edition of the manifest that is on disk.
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    pub fn get(&self, key: Key) -> Result<Option<Row>> {
        self.runs.read().get(key)
    }

    /// The first `limit` rows of `range` from the ID `from` on, ascending.
    pub fn scan(&self, range: IdRange, from: PaymentId, limit: usize) -> Result<Vec<Row>> {
        let (runs, mut rows) = (self.runs.read().clone(), Vec::new());
        runs.scan(key(&from.max(lowest_id(range.first))), |row| {
            if prefix(row.key) > range.last || rows.len() == limit {
                return Ok(ControlFlow::Break(()));
            }
            rows.push(row);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(rows)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.runs.read().runs.iter().map(|run| run.memory_bytes()).sum()
    }

    /// Stores distinct, ascending rows, durably.
    pub fn add(&self, rows: &[Row]) -> Result<()> {
        let number = take_number(&mut self.next_number.lock());
        let mut writer = RunWriter::create(&self.dir, number, rows.len() as u64)?;
        rows.iter().try_for_each(|&row| writer.push(row))?;
        self.replace(&[], writer.finish()?)
    }

    /// Hides the range's rows at once. Merging frees them.
    pub fn forget(&self, range: IdRange) -> Result<()> {
        // Lanes call this at every start, mostly for empty ranges. Recording those would cost a sync each,
        // and slow down every merge.
        let runs = self.runs.read().clone();
        if !runs.has_rows_in(range)? {
            return Ok(());
        }
        self.change(|runs, next_number| {
            runs.forgotten.retain(|earlier| earlier.range.without(&range).next().is_some());
            runs.forgotten.push(Forgotten { range, before: next_number });
        })
    }

    /// Returns the number for the merged run, and the input runs that `choose` picked.
    fn begin_merge(&self, choose: impl FnOnce(&Runs) -> Option<Runs>) -> Option<(u64, Runs)> {
        let mut next_number = self.next_number.lock();
        let inputs = choose(&self.runs.read())?;
        Some((take_number(&mut next_number), inputs))
    }

    fn replace(&self, old: &[Arc<Run>], new: Option<Run>) -> Result<()> {
        self.change(|Runs { runs, .. }, _| {
            runs.retain(|run| !old.iter().any(|old| Arc::ptr_eq(old, run)));
            runs.extend(new.map(Arc::new));
            runs.sort_by_key(|run| Reverse(run.number()));
        })?;
        old.iter().try_for_each(|run| run.delete())
    }

    fn change(&self, edit: impl FnOnce(&mut Runs, u64)) -> Result<()> {
        let next_number = self.next_number.lock();
        let mut new = self.runs.read().clone();
        edit(&mut new, *next_number);
        let runs: Vec<_> = new.runs.iter().map(|run| run.number()).collect();
        new.forgotten.retain(|forgotten| runs.iter().any(|&number| number < forgotten.before));
        let (edition, forgotten) = (self.edition() + 1, new.forgotten.clone());
        Manifest { edition, next_number: *next_number, runs, forgotten }.save(&self.dir)?;
        self.edition.store(edition, SeqCst);
        *self.runs.write() = new;
        Ok(())
    }
}

fn take_number(next_number: &mut u64) -> u64 {
    mem::replace(next_number, *next_number + 1)
}
