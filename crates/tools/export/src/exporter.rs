//! What a worker does next. The first one chooses each job and writes its manifest, and the others only do shares.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use tollgate_archive::exports::{Encoded, Folder};

use crate::changes::Step;
use crate::chore::{Bench, CHORE_SUFFIX, Chore};
use crate::job::{JOB_SUFFIX, Job};
use crate::manifest::{Manifest, rows_in};
use crate::source::Leg;
use crate::{Books, Error, Limits, Result, Source, show_time, tidy, walk};

/// When the exporter is behind, a step takes about this many segments of the busiest stream.
const STEP_SEGMENTS: usize = 32;
const LOOK_FOR_SHARES_EVERY: Duration = Duration::from_millis(250);

/// One process's place among those that export.
#[derive(Debug, Clone, Copy)]
pub struct Worker {
    /// From 0.
    pub number: usize,
    pub count: usize,
    /// The first worker waits this long for the others, or as long as its own shares took. Then it does theirs.
    pub patience: Duration,
}

impl Worker {
    pub const ALONE: Self = Self { number: 0, count: 1, patience: Duration::from_secs(15) };
}

/// Any call may be dropped, or its process killed, at any moment.
pub struct Exporter {
    source: Source,
    worker: Worker,
    limits: Limits,
    is_tidy: bool,
    scratch: PathBuf,
    /// The published chores that this worker has turned to.
    chores: BTreeSet<String>,
}

#[derive(Clone, Copy)]
enum Goal {
    /// Changes up to the last multiple of this many microseconds, and an export if one is due.
    Follow(u64),
    /// An export no earlier than this epoch and time.
    Export(u32, u64),
}

impl Exporter {
    pub fn new(source: Source, worker: Worker, limits: Limits) -> Self {
        Self {
            source,
            worker,
            limits,
            is_tidy: false,
            scratch: std::env::temp_dir(),
            chores: BTreeSet::new(),
        }
    }

    /// Where to sort the coins that it counts for a restore or an audit.
    pub fn with_scratch(self, scratch: PathBuf) -> Self {
        Self { scratch, ..self }
    }

    /// Does all that there is to do for now. Changes end at multiples of `interval`. The first worker returns the
    /// books of the latest manifest, if there is one.
    pub async fn catch_up(&mut self, interval: Duration) -> Result<Option<Books>> {
        if self.worker.number == 0 {
            return self.pursue(Goal::Follow((interval.as_micros() as u64).max(1))).await;
        }
        let work = self.source.stores.list(Folder::Work).await?;
        self.chores.retain(|name| work.contains(name));
        // The newest first, since the command of an older one may have been killed.
        if let Some(name) = work.iter().rfind(|it| it.ends_with(CHORE_SUFFIX) && !self.chores.contains(*it)) {
            self.help_with(name).await?;
        }
        if !work.iter().any(|name| name.ends_with(JOB_SUFFIX)) {
            return Ok(None);
        }
        self.source = self.source.latest().await?;
        let head = self.source.manifests(u64::MAX).await?.last().copied();
        if let Some(job) = Job::find(&self.source, head).await? {
            self.do_own_shares(&job.into()).await?;
        }
        Ok(None)
    }

    /// Only an outage has it try again. The chore's own command reports whatever else is wrong.
    async fn help_with(&mut self, name: &str) -> Result<()> {
        let help = async {
            let Some(chore) = self.source.read_json::<Chore>(name).await? else { return Ok(()) };
            let source = self.source.at_epoch(Some(chore.epoch)).await?.as_reader(self.worker.number);
            let (commons, scratch) = (source.stores.clone(), self.scratch.clone());
            let (shares, began) = (chore.shares_of(self.worker.number), Instant::now());
            let count = shares.len();
            Arc::new(chore)
                .work_on(&Bench { source, commons, scratch, limits: self.limits }, shares, drop)
                .await?;
            tracing::info!("did {count} shares of {name} in {:.1?}", began.elapsed());
            Ok(())
        };
        match help.await {
            Err(Error::Archive(error)) if error.is_transient() => return Err(error.into()),
            Err(error) => tracing::error!("cannot help with {name}: {error}"),
            Ok(()) => {}
        }
        self.chores.insert(name.into());
        Ok(())
    }

    /// Makes an export at the present lowest watermark, whether or not one is due.
    pub async fn export_now(&mut self) -> Result<Books> {
        self.source = self.source.latest().await?;
        let goal = Goal::Export(self.source.epoch().number, self.source.lowest_watermark().await?);
        Ok(self.pursue(goal).await?.expect("this goal is not reached without a manifest"))
    }

    async fn pursue(&mut self, goal: Goal) -> Result<Option<Books>> {
        let mut lost = BTreeSet::new();
        loop {
            match self.do_jobs(goal).await {
                Err(Error::Lost { name }) if lost.insert(name.clone()) => {
                    tracing::warn!("no store has a sound copy of {name}, so it will be made again");
                    self.is_tidy = false;
                    tidy::give_up(&self.source, &name).await?;
                }
                reached => return reached,
            }
        }
    }

    async fn do_jobs(&mut self, goal: Goal) -> Result<Option<Books>> {
        loop {
            self.source = self.source.latest().await?;
            if !self.is_tidy {
                tidy::tidy(&self.source).await?;
                self.is_tidy = true;
            }
            let head = self.source.latest_manifest(u64::MAX, &BTreeSet::new()).await?;
            let job = match Job::find(&self.source, head.as_ref().map(Manifest::stamp)).await? {
                Some(begun) => Some(begun),
                None => self.plan(head.clone(), goal).await?,
            };
            let Some(job) = job else { return Ok(head.map(|it| it.books())) };
            self.is_tidy = false;
            job.publish(&self.source).await?;
            self.commit(&self.complete(job.into()).await?, head).await?;
        }
    }

    async fn plan(&self, head: Option<Manifest>, goal: Goal) -> Result<Option<Job>> {
        let tasks = self.worker.count * self.limits.tasks;
        let is_far_enough = matches!((&head, goal), (Some(Manifest { frontier, .. }), Goal::Export(epoch, time))
            if (frontier.epoch, frontier.time) >= (epoch, time));
        if let Some(head) = head.as_ref().filter(|head| !head.changes.is_empty())
            && (is_far_enough
                || head.runs().count() >= self.limits.runs
                || rows_in(head.changes.iter().flatten()) >= rows_in(&head.export))
        {
            return Ok(Some(Job::merge(head.clone(), tasks, self.limits)));
        }
        if is_far_enough {
            return Ok(None);
        }

        let Leg { from, is_first, cut } = self.source.leg_after(head.as_ref().map(|it| &it.frontier));
        // An earlier manifest of this epoch would hold later payments than its time says.
        let earliest = self.source.time_of(&from);
        let (end, interval) = match (cut, goal) {
            (Some(end), _) | (None, Goal::Export(_, end)) => (Some(end.max(earliest)), 1),
            (None, Goal::Follow(interval)) => (None, interval),
        };
        let next = (from.time + 1).max(earliest).next_multiple_of(interval);
        let reached = walk::reach(&self.source.stores, &from, next, STEP_SEGMENTS).await?;
        let to = match end {
            None if reached < next => return Ok(None),
            None => reached - reached % interval,
            // If some stream stops short of the end, the step's error names it.
            Some(end) if reached < next => end,
            Some(end) => reached.min(end),
        };
        Ok(Some(Job::sort(head, Step { from, to, is_first }, tasks)))
    }

    async fn do_own_shares(&self, job: &Arc<Job>) -> Result<()> {
        let mut shares = job.shares_left(&self.source).await?;
        shares.retain(|share| share % self.worker.count == self.worker.number);
        job.work_on(&self.source, shares, self.limits).await
    }

    async fn complete(&self, job: Arc<Job>) -> Result<Manifest> {
        let began = Instant::now();
        self.do_own_shares(&job).await?;
        let deadline = Instant::now() + began.elapsed().max(self.worker.patience);
        let mut left = job.shares_left(&self.source).await?;
        while left.iter().any(|share| share % self.worker.count != 0) && Instant::now() < deadline {
            sleep(LOOK_FOR_SHARES_EVERY).await;
            left = job.shares_left(&self.source).await?;
        }
        if !left.is_empty() {
            let late = BTreeSet::from_iter(left.iter().map(|share| share % self.worker.count));
            tracing::warn!("workers {late:?} are late, so this one does their shares");
            // From the other end, in case they are only slow.
            left.reverse();
            job.work_on(&self.source, left, self.limits).await?;
        }
        job.gather(&self.source).await
    }

    async fn commit(&self, manifest: &Manifest, previous: Option<Manifest>) -> Result<()> {
        let (stamp, totals) = (manifest.stamp(), &manifest.totals);
        self.source.stores.write(&Encoded::json(self.source.ledger(), stamp.manifest(), manifest)).await?;
        let (stage, time) = (stamp.stage, show_time(stamp.time));
        tracing::info!("{stage:?} up to {time}: {} unspent, in {} coins", totals.unspent(), totals.coins());
        // So that an idle ledger adds no files.
        if let Some(previous) = previous.filter(|it| it.totals == *totals && it.stamp().stage == stage) {
            tidy::delete(&self.source, Folder::Manifests, |name| *name == previous.stamp().manifest())
                .await?;
        }
        Ok(())
    }
}
