//! Reading every file back whole from every store, in passes that end by a deadline.
//!
//! Only reading finds damaged rows, and they must be found while another store still has them. The files are taken from
//! the stores' listings, in the order of their names, one *folder* at a time: a stream, or an epoch's sealed files.
//!
//! How far a folder's pass has got is kept in the archive itself. So it outlasts restarts, changes of leader, moves and
//! splits. That record only ever lags, so whoever writes it last is right enough, and readers need no agreement.
//!
//! No shard knows which files an ended epoch must have. So there each segment that is read makes the next one due, up to the stream's end.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tollgate_archive_rules::names;
use tollgate_topology::IdRange;

use super::Mirrors;
use crate::{Error, Result, frame};

/// A pass aims to take this share of the time within which each file is due. A file may come first in one pass and last in
/// the next, which leaves a third to spare.
const PASSES_PER_LIMIT: u64 = 3;
/// Of one listing, only so many names are held. The folder is listed again for the rest.
const MAX_NAMES: usize = 50_000;
/// A step reads this many files at once, or fewer if they are larger than this together.
const STEP_FILES: usize = 8;
const STEP_BYTES: u64 = 8 << 20;
/// What a request is worth in bytes, so that a pass over many small files keeps its pace too.
const BYTES_PER_FILE: u64 = 64 << 10;
const MAX_FAILED: usize = 16;
const LONGEST_UNSAVED_S: u64 = 60;

/// Files that are read back together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubFolder {
    epoch: u32,
    /// `None` for the sealed files, and the epoch's own file.
    stream: Option<u32>,
}

/// Times are in Unix seconds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// When the last pass that was finished began, and when the present one did.
    last_began: u64,
    began: u64,
    /// The present pass has read the files up to this name.
    reached: String,
    /// Files that a pass has left behind since it could not read them, each with a time after which it was last read.
    failed: BTreeMap<String, u64>,
}

/// The reading back of one folder. The caller decides when to take each step, and gives the time in Unix seconds.
pub struct Scrub {
    folder: ScrubFolder,
    progress: Progress,
    /// The next files of this pass, with their sizes.
    listed: BTreeMap<String, u64>,
    has_unlisted: bool,
    /// For a stream of an ended epoch, the position that its segments must reach. Otherwise it is 0.
    end: u64,
    /// The work that is left in this pass, in bytes.
    work_left: u64,
    /// Why some of the failed files cannot be restored.
    faults: BTreeMap<String, String>,
    retries: usize,
    resumed_at: u64,
    saved_at: u64,
}

#[derive(Debug, Default)]
pub struct ScrubStep {
    /// About how many requests went to each store, and how many bytes came from it.
    pub requests: usize,
    pub bytes: u64,
    /// The longest time from this step to the next with which the pass ends by its deadline.
    pub time_allowed: Duration,
    pub restored: Vec<String>,
    pub has_ended_pass: bool,
}

impl Mirrors {
    /// The folders, of this epoch and of all before it, that the shards of these ranges must read back.
    pub async fn scrub_folders(&self, ranges: &[IdRange]) -> Result<Vec<ScrubFolder>> {
        let mut folders = Vec::new();
        for epoch in 0..=self.any().ok_or(Error::Untrusted)?.epoch().number {
            let ended = self.recorded_ends(epoch)?.into_iter().flat_map(BTreeMap::keys);
            folders.extend(ended.map(|&shard| ScrubFolder { epoch, stream: Some(shard) }));
            let streams = &names::streams(epoch);
            let streams = self.on_all(|archive| archive.store.numbered_folders(streams, 16)).await?;
            let streams = streams.into_iter().flatten().map(Some).chain([None]);
            folders.extend(streams.map(|stream| ScrubFolder { epoch, stream }));
        }
        folders.retain(|it| {
            ranges.iter().any(|range| (range.first..=range.last).contains(&it.stream.unwrap_or(0)))
        });
        folders.sort_unstable();
        folders.dedup();
        Ok(folders)
    }

    /// Where the epoch after this one says that its streams end. One that 1.0.0 began does not say.
    fn recorded_ends(&self, epoch: u32) -> Result<Option<&BTreeMap<u32, u64>>> {
        let mut lineage = self.any().ok_or(Error::Untrusted)?.lineage().iter();
        let next = lineage.find(|next| next.predecessor.as_ref().is_some_and(|it| it.epoch == epoch));
        Ok(next.and_then(|next| next.opening.as_ref()).map(|it| &it.old_ends).filter(|ends| !ends.is_empty()))
    }

    /// See [`Scrub::end`].
    async fn end_of(&self, ScrubFolder { epoch, stream }: ScrubFolder) -> Result<u64> {
        let has_ended = epoch < self.any().ok_or(Error::Untrusted)?.epoch().number;
        let Some(shard) = stream.filter(|_| has_ended) else { return Ok(0) };
        if let Some(ends) = self.recorded_ends(epoch)? {
            return Ok(ends.get(&shard).copied().unwrap_or(0));
        }
        match self.idle_mark_in(epoch, shard).await {
            // The check of the side files reports that.
            Err(Error::Damaged { .. }) => Ok(0),
            mark => Ok(mark?.map_or(0, |mark| mark.at.position)),
        }
    }

    /// Goes on from where any node last got to.
    pub async fn resume_scrub(&self, folder: ScrubFolder, now: u64) -> Result<Scrub> {
        let name = &names::scrub(folder.epoch, folder.stream);
        let begin =
            |last_began| Progress { last_began, began: now, reached: String::new(), failed: [].into() };
        let records = self.on_all(|archive| async move {
            match archive.read_small::<Progress>(name).await {
                Err(Error::Damaged { .. }) => Ok(Some(begin(0))),
                record => record,
            }
        });
        let furthest =
            records.await?.into_iter().flatten().max_by_key(|it| (it.last_began, it.reached.clone()));
        let mut progress = furthest.unwrap_or_else(|| begin(now));
        // A clock that was ahead must not put off the deadline.
        (progress.last_began, progress.began) = (progress.last_began.min(now), progress.began.min(now));
        Ok(Scrub {
            folder,
            progress,
            listed: BTreeMap::new(),
            has_unlisted: true,
            end: 0,
            work_left: 0,
            faults: BTreeMap::new(),
            retries: 0,
            resumed_at: now,
            saved_at: now,
        })
    }
}

impl Scrub {
    /// Every file of the folder has been written, or read whole from every store, at this time or later.
    pub fn all_read_since(&self) -> u64 {
        self.progress.failed.values().copied().fold(self.progress.last_began, u64::min)
    }

    /// What is wrong with a file that no store has sound, until it is restored.
    pub fn fault(&self) -> Option<&str> {
        self.faults.values().next().map(String::as_str)
    }

    /// Reads the next few files, and restores those that some store has damaged. Each file is due every `limit_s`.
    pub async fn step(&mut self, stores: &Mirrors, now: u64, limit_s: u64) -> Result<ScrubStep> {
        let mut step = ScrubStep::default();
        if self.listed.is_empty() && self.has_unlisted {
            step.requests += self.list(stores).await?;
        }
        self.retry_one(stores, &mut step).await;
        let (work_before, share) = (self.work_left, limit_s / PASSES_PER_LIMIT);
        self.read_next(stores, &mut step).await?;

        let Progress { last_began, began, reached, .. } = &mut self.progress;
        let time_left = (*began + share).min(*last_began + 2 * share).saturating_sub(now);
        let part_done = (work_before + 1 - self.work_left) as f64 / (work_before + 1) as f64;
        step.time_allowed = Duration::from_secs(time_left).mul_f64(part_done);
        if self.listed.is_empty() && !self.has_unlisted {
            (*last_began, *began, *reached) = (*began, now, String::new());
            (self.has_unlisted, step.has_ended_pass) = (true, true);
        }

        // However soon this process ends, at least half of its work is saved.
        if now.abs_diff(self.saved_at) >= self.saved_at.abs_diff(self.resumed_at).min(LONGEST_UNSAVED_S) {
            let (name, progress) = (&names::scrub(self.folder.epoch, self.folder.stream), &self.progress);
            stores.on_all(|it| it.store.replace(name, frame::encode(it.ledger(), progress).into())).await?;
            self.saved_at = now;
        }
        Ok(step)
    }

    /// Takes the next names that any store has. Returns about how many requests that took.
    async fn list(&mut self, stores: &Mirrors) -> Result<usize> {
        self.end = stores.end_of(self.folder).await?;
        let (ScrubFolder { epoch, stream }, reached, end) = (self.folder, &self.progress.reached, self.end);
        let folder = &stream.map_or_else(|| names::ids(epoch), |shard| names::stream(epoch, shard));
        let listings = stores.on_all(|archive| async move {
            let (mut first, mut count, mut work) = (BTreeMap::new(), 0, 0);
            let mut add = |name: String, size| {
                count += 1;
                if names::is_permanent(&name) && name > *reached {
                    work += size + BYTES_PER_FILE;
                    first.insert(name, size);
                    _ = (first.len() > MAX_NAMES).then(|| first.pop_last());
                }
            };
            stream.is_none().then(|| add(names::epoch(epoch), 0));
            if let Some(shard) = stream.filter(|_| end > 0) {
                add(names::origin(epoch, shard), 0);
            }
            archive.store.visit(folder, add).await?;
            Ok((first, count, work))
        });
        let listings: Vec<(_, usize, u64)> = listings.await?;
        let requests = listings.iter().map(|(_, count, _)| 1 + count / 1000).max().unwrap_or(1);
        self.work_left = listings.iter().map(|&(.., work)| work).max().unwrap_or(0);
        self.listed = listings.into_iter().flat_map(|(first, ..)| first).collect();
        self.has_unlisted = self.listed.len() >= MAX_NAMES;
        // Beyond these, one store may have names that it has not given.
        while self.listed.len() > MAX_NAMES {
            self.listed.pop_last();
        }
        Ok(requests)
    }

    async fn read_next(&mut self, stores: &Mirrors, step: &mut ScrubStep) -> Result<()> {
        let mut bytes = 0;
        let fits = |&(_, &size): &(&String, &u64)| (bytes < STEP_BYTES, bytes += size).0;
        let next = self.listed.iter().take(STEP_FILES).take_while(fits);
        for outcome in join_all(next.map(|(name, _)| stores.restore_and_read(name))).await {
            // One file that cannot be read must not hold up the rest, but an outage must not have them all skipped.
            let has_room = self.progress.failed.len() < MAX_FAILED;
            let outcome = match outcome {
                Err(error) if error.is_outage() && !has_room => return Err(error),
                outcome => outcome,
            };
            let (name, size) = self.listed.pop_first().expect("it was just read");
            match outcome {
                Ok((has_restored, next)) => {
                    step.restored.extend(has_restored.then(|| name.clone()));
                    let due =
                        next.filter(|it| has_room && it.position < self.end).map(|it| names::segment(&it));
                    if let Some(due) = due.filter(|it| !self.listed.contains_key(it)) {
                        self.progress.failed.entry(due).or_insert(self.progress.began);
                    }
                }
                Err(_) if has_room => {
                    _ = self.progress.failed.entry(name.clone()).or_insert(self.progress.last_began)
                }
                // Those that are listed keep an alarm up, and the next pass meets this one again.
                Err(_) => {}
            }
            (step.requests, step.bytes) = (step.requests + 1, step.bytes + size);
            self.work_left = self.work_left.saturating_sub(size + BYTES_PER_FILE);
            self.progress.reached = name;
        }
        Ok(())
    }

    async fn retry_one(&mut self, stores: &Mirrors, step: &mut ScrubStep) {
        let failed = &mut self.progress.failed;
        let Some(name) = failed.keys().nth(self.retries % failed.len().max(1)).cloned() else { return };
        (self.retries, step.requests) = (self.retries + 1, step.requests + 1);
        match stores.restore(&name).await {
            Err(error) if error.is_outage() => {}
            Err(error @ Error::Missing { .. }) if self.end > 0 => {
                _ = self.faults.insert(name, error.to_string())
            }
            // Any other file that every store has lost is for the shard's own walk to report.
            outcome @ (Ok(_) | Err(Error::Missing { .. })) => {
                failed.remove(&name);
                self.faults.remove(&name);
                step.restored.extend(outcome.unwrap_or(false).then_some(name));
            }
            Err(error) => _ = self.faults.insert(name, error.to_string()),
        }
    }
}
