//! The history of accepted payments: recent rows in each lane's memory, and the rest in sorted runs on disk.
//!
//! Rows have a fixed size and never change. An ID may have one for each author, and a read says which authors count,
//! so it does not matter which run a row is found in. There is no write-ahead log, since replaying the Raft log inserts again whatever a crash loses. A
//! look-up never waits for a sync.
//!
//! A run holds rows of one *group*: the IDs that expire in about one minute. A look-up consults only its ID's group,
//! and once the horizons of the node's shards have passed a group, its runs are deleted with their filters. Large runs
//! are never merged. Small ones are, so that clients who scatter their expiries cannot multiply the files: a group has
//! fewer than eight small runs, and there are 128 groups, which expiries that lie 2.3 hours apart share.
//!
//! One thread makes all changes.
//!
//! The *manifest* names the runs and the forgotten ranges. A run is synced before the manifest names it, and
//! deleted only after the manifest has stopped naming it.

mod damage;
mod filter;
mod recent;
mod row;
mod run;
mod runs;

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    ops::{ControlFlow, Range},
    path::{Path, PathBuf},
    sync::Arc,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use tollgate_multiraft::disk::Authors;
use tollgate_payment::PaymentId;
use tollgate_topology::{FineRange, GroupId, IdRange};

pub use self::{
    damage::{can_open_runs, find_damage},
    recent::{Frozen, Recent},
    row::{HistoryRow, key},
    run::{LookUp, Patience},
};
use self::{
    row::{HistoryKey, expiry, group_of, lowest_key},
    run::Run,
    runs::{Forgotten, Runs},
};
use crate::{
    dir,
    failure::{At, Failure, Result},
    small_file,
};

const MANIFEST: &str = "manifest";
/// A bound above every expiry.
pub const ANY_EXPIRY: u64 = 1 << 32;

/// Orders the checkpoints of one group on this node. The index alone would not, since a replica that leaves and comes
/// back may be sent an earlier state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CheckpointAge {
    /// The oldest edition of the manifest that has the checkpoint's rows.
    pub history_edition: u64,
    pub index: u64,
}

pub type CheckpointAges = BTreeMap<GroupId, CheckpointAge>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    /// How many times the manifest has been replaced.
    edition: u64,
    next_number: u64,
    /// The numbers of the runs, ascending.
    runs: Vec<u64>,
    forgotten: Vec<Forgotten>,
    /// The checkpoints that were in place when rows were last forgotten. Replaying from an older one could need those rows.
    freed_for: CheckpointAges,
}

impl Manifest {
    fn save(&self, dir: &Path) -> Result<()> {
        manifest_files(dir).save_record(self)
    }
}

/// The spare lies outside the history's folder, so that it outlives the loss of that too.
pub fn manifest_files(dir: &Path) -> small_file::Pair {
    small_file::Pair { main: dir.join(MANIFEST), spare: dir.with_file_name("manifest-spare") }
}

/// The rows that are on disk, of all lanes.
pub struct HistoryStore {
    dir: PathBuf,
    /// The write lock is held only to swap in a list that is already on disk, so readers never wait for I/O.
    runs: RwLock<Runs>,
    next_number: AtomicU64,
    written_rows: AtomicU64,
    edition: AtomicU64,
    freed_for: Mutex<CheckpointAges>,
}

impl HistoryStore {
    /// Fails as corrupt if the manifest lacks rows that the checkpoints rely on, because one of them was rolled back.
    pub fn open(dir: &Path, is_new: bool, checkpoints: &CheckpointAges) -> Result<Self> {
        let manifest_path = dir.join(MANIFEST);
        if is_new && !dir::exists(&manifest_path)? {
            Manifest::default().save(dir)?;
        }
        let Manifest { edition, next_number, runs, forgotten, freed_for } =
            small_file::load_record(&manifest_path)?;
        for (group, age) in checkpoints {
            if edition < age.history_edition {
                return Err(Failure::corrupt("the history is older than a checkpoint")).at(dir);
            } else if freed_for.get(group).is_some_and(|newer| age < newer) {
                let message = format!("the checkpoint of {group} is older than the history");
                return Err(Failure::corrupt(message)).at(dir);
            }
        }
        // A killed process may have renamed the manifest without syncing the directory.
        dir::sync(dir)?;
        let named: HashSet<_> = runs.iter().map(|&number| run::path_of(dir, number)).collect();
        for path in dir::own_files(dir)? {
            if path != manifest_path && !named.contains(&path) {
                fs::remove_file(&path).at(&path)?;
            }
        }
        let mut opened = Runs::new(forgotten);
        runs.iter().try_for_each(|&number| Run::open(dir, number).map(|run| opened.add(run)))?;
        Ok(Self {
            dir: dir.to_owned(),
            runs: opened.into(),
            written_rows: 0.into(),
            next_number: next_number.into(),
            edition: edition.into(),
            freed_for: freed_for.into(),
        })
    }

    /// The edition of the manifest that is on disk.
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    pub fn get(&self, key: HistoryKey, authors: &Authors, patience: Patience) -> Result<LookUp> {
        self.runs.read().get(key, authors, patience)
    }

    /// The first `limit` rows of `range` from the ID `from` on that expire in `expiries`, ascending.
    pub fn scan(
        &self,
        range: IdRange,
        from: PaymentId,
        expiries: Range<u64>,
        authors: &Authors,
        limit: usize,
    ) -> Result<Vec<HistoryRow>> {
        let (mut rows, ids) = (Vec::new(), (key(&from).max(lowest_key(range)), FineRange::from(range).last));
        self.runs.read().scan(ids, expiries, authors, |row| {
            rows.push(row);
            if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(rows)
    }

    /// All rows that expire in `expiries` and lie in `range`. If there are more than `limit`, it narrows the range to a
    /// first part that has that many, and any more that share their first eight bytes with the last.
    pub fn scan_part(
        &self,
        mut range: FineRange,
        expiries: Range<u64>,
        authors: &Authors,
        limit: usize,
    ) -> Result<(FineRange, Vec<HistoryRow>)> {
        let mut rows: Vec<HistoryRow> = Vec::new();
        self.runs.read().scan((lowest_key(range), range.last), expiries, authors, |next| {
            if rows.len() >= limit && rows.last().is_some_and(|row| row.key[0] < next.key[0]) {
                range.last = next.key[0] - 1;
                return ControlFlow::Break(());
            }
            rows.push(next);
            ControlFlow::Continue(())
        })?;
        Ok((range, rows))
    }

    pub fn memory_bytes(&self) -> u64 {
        self.runs.read().iter().map(|run| run.memory_bytes()).sum()
    }

    /// The bytes of rows written since the start, including those that were copied.
    pub fn written_bytes(&self) -> u64 {
        self.written_rows.load(SeqCst) * HistoryRow::BYTES as u64
    }

    /// Durably stores distinct rows, which are sorted by group and then by ID.
    pub fn add(&self, rows: &[HistoryRow]) -> Result<()> {
        let mut runs = self.runs.read().clone();
        for group in rows.chunk_by(|a, b| group_of(expiry(a.key)) == group_of(expiry(b.key))) {
            runs.add(self.write_run(group)?);
        }
        self.compact_and_save(runs)
    }

    /// Hides the rows of `range` that expire below `below`, and frees the runs that this leaves nearly empty.
    /// `checkpoints` are the checkpoints now in place, none of which needs the rows.
    pub fn forget(&self, range: IdRange, below: u64, checkpoints: CheckpointAges) -> Result<()> {
        // Lanes call this at every start, and usually there is nothing to forget. Recording those calls would cost a
        // sync each.
        let mut runs = self.runs.read().clone();
        if !runs.may_have_rows(range, below)? {
            return Ok(());
        }
        runs.forgotten
            .retain(|earlier| earlier.below > below || earlier.range.without(&range).next().is_some());
        runs.forgotten.push(Forgotten { range, below, before: self.next_number.load(SeqCst) });
        *self.freed_for.lock() = checkpoints;
        self.compact_and_save(runs)
    }

    fn write_run(&self, rows: &[HistoryRow]) -> Result<Run> {
        self.written_rows.fetch_add(rows.len() as u64, SeqCst);
        Run::write(&self.dir, self.next_number.fetch_add(1, SeqCst), rows)
    }

    fn compact_and_save(&self, mut runs: Runs) -> Result<()> {
        let replaced: Vec<Vec<Arc<Run>>> = runs.due_for_compaction().collect();
        for old in &replaced {
            let rows = runs.rows_left(old)?;
            old.iter().for_each(|run| runs.remove(run));
            if !rows.is_empty() {
                runs.add(self.write_run(&rows)?);
            }
        }
        let mut forgotten = runs.forgotten.clone();
        forgotten.retain(|forgotten| runs.iter().any(|run| forgotten.applies_to(run)));
        runs.forgotten.clone_from(&forgotten);
        let mut numbers: Vec<_> = runs.iter().map(|run| run.number()).collect();
        numbers.sort_unstable();
        let (edition, next_number) = (self.edition() + 1, self.next_number.load(SeqCst));
        let freed_for = self.freed_for.lock().clone();
        Manifest { edition, next_number, runs: numbers, forgotten, freed_for }.save(&self.dir)?;
        self.edition.store(edition, SeqCst);
        *self.runs.write() = runs;
        replaced.iter().flatten().try_for_each(|run| run.delete())
    }
}
