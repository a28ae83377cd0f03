//! A worker's part of the [scrub](tollgate_archive::Scrub): its folders, their pace, and its report to the nodes.

use std::collections::{BTreeMap, btree_map::Entry};
use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_archive::{Result, Scrub, ScrubFolder, ScrubReport, ScrubbedStores, Store};

use crate::Worker;

/// A folder may grow, and its pass must then go faster.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// The pause between two steps while a folder has suspects, and after a failure.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A small folder must not be read without a pause, even if it is overdue.
const BETWEEN_PASSES: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_secs(60);
const FIND_FOLDERS_EVERY: Duration = Duration::from_secs(1800);

struct Scrubber {
    worker: Worker,
    tasks: usize,
    limit: Duration,
    /// Each with the time of its next step.
    scrubs: BTreeMap<ScrubFolder, (Instant, Scrub)>,
}

/// Reads each of this worker's files from every store within `limit`, in up to so many `tasks` at once. `open` must give all stores.
pub async fn keep_scrubbing(
    open: impl Fn() -> Result<Vec<Store>>,
    worker: Worker,
    tasks: usize,
    limit: Duration,
) -> Infallible {
    let mut scrubber = Scrubber { worker, tasks, limit, scrubs: BTreeMap::new() };
    loop {
        if let Err(error) = async { scrubber.work(&ScrubbedStores::open(open()?).await?).await }.await {
            tracing::warn!("the scrub waits: {error}");
            sleep(scrubber.at_most(LOOK_AGAIN_AFTER)).await;
        }
    }
}

fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Scrubber {
    /// A short limit shortens every pause.
    fn at_most(&self, pause: Duration) -> Duration {
        pause.min(self.limit / 20)
    }

    /// Returns when it is time to look for new folders and epochs.
    async fn work(&mut self, stores: &ScrubbedStores) -> Result<()> {
        let mut folders = stores.folders().await?;
        folders.retain(|it| it.worker(self.worker.count) == self.worker.number);
        // One of an epoch that has since ended must learn where its stream ends.
        let epochs = |folders: &mut dyn Iterator<Item = &ScrubFolder>| folders.map(|it| it.epoch()).max();
        if epochs(&mut folders.iter()) != epochs(&mut self.scrubs.keys()) {
            self.scrubs.clear();
        }
        for folder in folders {
            if let Entry::Vacant(place) = self.scrubs.entry(folder) {
                place.insert((Instant::now(), Scrub::resume(stores, folder, unix_seconds()).await?));
            }
        }
        let (until, mut reported) = (Instant::now() + FIND_FOLDERS_EVERY.min(self.limit / 4), None);
        while Instant::now() < until {
            let report_at = Instant::now() + self.at_most(REPORT_EVERY);
            while let Some(due) =
                self.scrubs.values().map(|(due, _)| *due).min().filter(|_| Instant::now() < report_at)
                && due < report_at
            {
                sleep_until(due).await;
                self.step(stores).await;
            }
            let report =
                ScrubReport::of(self.scrubs.values().map(|it| &it.1), self.worker.count, unix_seconds());
            if reported.as_ref() != Some(&report) {
                report
                    .suspects
                    .iter()
                    .take(1)
                    .for_each(|it| tracing::warn!("the scrub asks the nodes to repair {it}"));
                report.write(stores, self.worker.number).await?;
                reported = Some(report);
            }
            sleep_until(report_at).await;
        }
        Ok(())
    }

    /// Takes the steps that have been due for longest.
    async fn step(&mut self, stores: &ScrubbedStores) {
        let (began, limit_s) = (Instant::now(), self.limit.as_secs());
        let [longest, again] = [LONGEST_PAUSE, LOOK_AGAIN_AFTER].map(|it| self.at_most(it));
        let mut due = Vec::from_iter(self.scrubs.values_mut().filter(|(due, _)| *due <= began));
        due.sort_by_key(|(due, _)| *due);
        let step = async |(due, scrub): &mut (Instant, Scrub)| {
            *due = match scrub.step(stores, unix_seconds(), limit_s).await {
                Ok(_) if scrub.is_held_up() => Instant::now() + again,
                Ok(step) => {
                    let most = if scrub.suspects().next().is_some() { again } else { longest };
                    began
                        + step.time_allowed.min(most).max(if step.has_ended_pass {
                            BETWEEN_PASSES
                        } else {
                            Duration::ZERO
                        })
                }
                Err(error) => {
                    tracing::debug!("the scrub waits: {error}");
                    Instant::now() + again
                }
            };
        };
        join_all(due.into_iter().take(self.tasks).map(step)).await;
    }
}
