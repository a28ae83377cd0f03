//! Reading every file back whole from every store, in passes that end by a deadline.
//!
//! Only reading finds damaged rows, and they must be found while another store still has them. The exporter's workers do this, and
//! only [report](ScrubReport) what they find. A node makes the repair, since only nodes can tell a store from a fork of it.
//!
//! The files are taken from the stores' listings, in the order of their names, one [folder](ScrubFolder) at a time. How far a
//! folder's pass has got is kept in the archive itself. That record only ever lags, so whoever writes it last is right enough.
//!
//! No shard knows which files an ended epoch must have. So there each segment that is read makes the next one due, up to the stream's end.

mod listing;
mod report;
mod stores;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tollgate_archive_rules::names;

use self::listing::Listing;
pub use self::listing::ScrubFolder;
pub use self::report::ScrubReport;
pub use self::stores::ScrubbedStores;
use self::stores::Verdict;
use crate::{Error, Result};

/// A pass aims to take this share of the time within which each file is due. A file may come first in one pass and last in
/// the next, which leaves a third to spare.
const PASSES_PER_LIMIT: u64 = 3;
/// A step reads this many files at once, or fewer if they are larger than this together.
const STEP_FILES: usize = 8;
const STEP_BYTES: u64 = 8 << 20;
/// With so many failed files, a pass waits for the nodes to repair some.
const MAX_FAILED: usize = 64;
const LONGEST_UNSAVED_S: u64 = 60;

/// Times are in Unix seconds.
#[derive(Clone, Serialize, Deserialize)]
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
    listing: Listing,
    /// For a stream of an ended epoch, the position that its segments must reach. Otherwise it is 0.
    end: u64,
    /// The failed files that no repair can help.
    hopeless: BTreeSet<String>,
    retries: usize,
    resumed_at: u64,
    saved_at: u64,
}

#[derive(Debug)]
pub struct ScrubStep {
    /// The longest time from this step to the next with which the pass ends by its deadline.
    pub time_allowed: Duration,
    pub has_ended_pass: bool,
}

impl Scrub {
    /// Goes on from where any worker last got to.
    pub async fn resume(stores: &ScrubbedStores, folder: ScrubFolder, now: u64) -> Result<Self> {
        let name = &folder.note();
        let begin =
            |last_began| Progress { last_began, began: now, reached: String::new(), failed: [].into() };
        let records = stores.on_all(|archive| async move {
            match archive.exports().read_json::<Progress>(name).await {
                Err(Error::Damaged { .. }) => Ok(Some(begin(0))),
                record => record,
            }
        });
        let furthest =
            records.await?.into_iter().flatten().max_by_key(|it| (it.last_began, it.reached.clone()));
        let mut progress = furthest.unwrap_or_else(|| begin(now));
        // A clock that was ahead must not put off the deadline.
        (progress.last_began, progress.began) = (progress.last_began.min(now), progress.began.min(now));
        let (listing, hopeless, end) = (Listing::default(), BTreeSet::new(), stores.end_of(folder).await?);
        Ok(Self { folder, progress, listing, end, hopeless, retries: 0, resumed_at: now, saved_at: now })
    }

    /// Every file of the folder has been written, or read whole from every store, at this time or later.
    pub fn all_read_since(&self) -> u64 {
        self.progress.failed.values().copied().fold(self.progress.last_began, u64::min)
    }

    /// The files that some store lacks, has damaged, or has failed to give.
    pub fn suspects(&self) -> impl Iterator<Item = &String> {
        self.progress.failed.keys()
    }

    /// Whether it waits for repairs, and so only reads suspects.
    pub fn is_held_up(&self) -> bool {
        self.progress.failed.len() >= MAX_FAILED.max(self.hopeless.len() + 1)
    }

    /// Reads the next few files, and a few suspects again. Each file is due every `limit_s`.
    pub async fn step(&mut self, stores: &ScrubbedStores, now: u64, limit_s: u64) -> Result<ScrubStep> {
        self.listing.refill(stores, self.folder, &self.progress.reached, self.end > 0).await?;
        self.retry(stores).await;
        let (work_before, share) = (self.listing.work_left(), limit_s / PASSES_PER_LIMIT);
        if !self.is_held_up() {
            self.read_next(stores).await?;
        }

        let Progress { last_began, began, reached, .. } = &mut self.progress;
        let time_left = (*began + share).min(*last_began + 2 * share).saturating_sub(now);
        let part_done = (work_before + 1 - self.listing.work_left()) as f64 / (work_before + 1) as f64;
        let time_allowed = Duration::from_secs(time_left).mul_f64(part_done);
        let has_ended_pass = self.listing.has_ended();
        if has_ended_pass {
            (*last_began, *began, *reached, self.listing) = (*began, now, String::new(), Listing::default());
        }

        // However soon this process ends, at least half of its work is saved.
        if now.abs_diff(self.saved_at) >= self.saved_at.abs_diff(self.resumed_at).min(LONGEST_UNSAVED_S) {
            stores.write(self.folder.note(), &self.progress).await?;
            self.saved_at = now;
        }
        Ok(ScrubStep { time_allowed, has_ended_pass })
    }

    async fn read_next(&mut self, stores: &ScrubbedStores) -> Result<()> {
        let next = self.listing.next(STEP_FILES, STEP_BYTES);
        let verdicts = join_all(next.iter().map(|name| stores.judge(name))).await;
        // One file that cannot be read must not hold up the rest, but an outage makes no file suspect.
        if verdicts.iter().any(|it| !matches!(it, Verdict::Sound(_))) {
            stores.on_all(|archive| archive.check_present()).await?;
        }
        for (name, verdict) in next.into_iter().zip(verdicts) {
            self.listing.pass(&name);
            let Progress { failed, began, last_began, reached } = &mut self.progress;
            // Beyond this, those that are listed keep an alarm up, and the next pass meets the file again.
            let has_room = self.hopeless.len() < MAX_FAILED || matches!(verdict, Verdict::Mendable(_));
            if has_room && !matches!(verdict, Verdict::Sound(_)) {
                failed.entry(name.clone()).or_insert(*last_began);
            }
            if let Verdict::Sound(Some(next)) | Verdict::Mendable(Some(next)) = verdict
                && next.position < self.end
                && self.hopeless.len() < MAX_FAILED
                && !self.listing.has(&names::segment(&next))
            {
                failed.entry(names::segment(&next)).or_insert(*began);
            }
            *reached = name;
        }
        Ok(())
    }

    async fn retry(&mut self, stores: &ScrubbedStores) {
        let failed = &mut self.progress.failed;
        let turn = failed.keys().cycle().skip(self.retries % failed.len().max(1));
        let names = Vec::from_iter(turn.take(STEP_FILES.min(failed.len())).cloned());
        self.retries += names.len();
        for name in names {
            let verdict = stores.judge(&name).await;
            self.hopeless.remove(&name);
            match verdict {
                Verdict::Sound(_) => _ = failed.remove(&name),
                // In the present epoch, that is for the shard's own walk to report.
                Verdict::Absent if self.end == 0 && stores.on_all(|it| it.check_present()).await.is_ok() => {
                    failed.remove(&name);
                }
                Verdict::Absent | Verdict::Hopeless => _ = self.hopeless.insert(name),
                Verdict::Mendable(_) | Verdict::Unknown => {}
            }
        }
    }
}
