//! [Reading back](tollgate_archive::Scrub) the files of the shards that this node leads, each within the stated time.
//!
//! A small archive is read at a modest rate, and so far more often than is due. A large one is read as fast as its
//! deadline demands. If even that is too slow, [the node raises an alarm](crate::health).

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::time::sleep;
use tollgate_archive::{Error, Scrub, ScrubFolder};
use tollgate_lane::Phase;
use tollgate_topology::{GroupId, IdRange};

use crate::archiver::Archiver;
use crate::health::FileCheck;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How often the folders are listed while the node leads the same shards, in pauses for a listing. A stream has no folder
/// before its first upload.
const FIND_FOLDERS_EVERY: u32 = 50;

#[derive(Default)]
struct Scrubber {
    /// Each with the time of its next step.
    scrubs: BTreeMap<ScrubFolder, (Instant, Scrub)>,
    /// When the folders were found, and for which shards.
    found: Option<(Instant, Vec<IdRange>)>,
    /// Since when the stores have not answered. No node reads meanwhile, whichever leads.
    stalled_since: Option<u64>,
}

pub(super) async fn run(archiver: Arc<Archiver>) {
    let mut scrubber = Scrubber::default();
    loop {
        if scrubber.follow_leadership(&archiver).await.is_err() {
            scrubber.stalled_since.get_or_insert_with(unix_seconds);
        }
        let until = Instant::now() + LOOK_EVERY;
        while Instant::now() < until {
            scrubber.report(&archiver);
            let next = scrubber.scrubs.values().map(|(due, _)| *due).fold(until, Instant::min);
            sleep(next.saturating_duration_since(Instant::now())).await;
            scrubber.step(&archiver).await;
        }
    }
}

pub(super) fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Scrubber {
    async fn follow_leadership(&mut self, archiver: &Archiver) -> Result<(), Error> {
        let led = archiver.lanes.replicas().await.into_iter().filter(|it| it.status.phase == Phase::Leading);
        let routes = led.filter_map(|it| it.status.route).filter(|it| it.group != GroupId::DIRECTORY);
        let mut ranges = Vec::from_iter(routes.map(|it| it.range));
        ranges.sort_by_key(|range| range.first);
        if self.found.as_ref().is_some_and(|(at, known)| {
            *known == ranges && at.elapsed() < FIND_FOLDERS_EVERY * archiver.pace.per_listing
        }) {
            return Ok(());
        }
        let stores = &archiver.archive.stores;
        stores.check_all().await?;
        let folders = if ranges.is_empty() { Vec::new() } else { stores.scrub_folders(&ranges).await? };
        self.scrubs.retain(|folder, _| folders.contains(folder));
        for folder in folders {
            if let Entry::Vacant(place) = self.scrubs.entry(folder) {
                place.insert((Instant::now(), stores.resume_scrub(folder, unix_seconds()).await?));
            }
        }
        (self.found, self.stalled_since) = (Some((Instant::now(), ranges)), None);
        Ok(())
    }

    /// Takes the step that has been due for longest, if any is.
    async fn step(&mut self, archiver: &Archiver) {
        let (began, folders) = (Instant::now(), self.scrubs.len() as u32);
        let earliest = self.scrubs.values_mut().min_by_key(|(due, _)| *due);
        let Some((due, scrub)) = earliest.filter(|(due, _)| *due <= began) else { return };
        let limit_s = archiver.settings.read_back_within.as_secs();
        let Ok(step) = scrub.step(&archiver.archive.stores, unix_seconds(), limit_s).await else {
            return *due = Instant::now() + LOOK_EVERY;
        };
        let for_bytes = Duration::from_secs_f64(step.bytes as f64 / archiver.pace.scrub_bytes_per_s);
        let modest = for_bytes.max(archiver.pace.per_listing * step.requests as u32) * folders;
        // A small folder must not be read without a pause, even if it is overdue.
        let least = if step.has_ended_pass { LOOK_EVERY } else { Duration::ZERO };
        *due = began + modest.min(step.time_allowed).max(least);
        archiver.archive.health.note_restored(step.restored);
    }

    fn report(&self, archiver: &Archiver) {
        let scrubs = || self.scrubs.values().map(|(_, scrub)| scrub);
        let health = &archiver.archive.health;
        health.set_lost_file(FileCheck::Scrub, scrubs().find_map(Scrub::fault).map(String::from));
        health.set_all_read_since(scrubs().map(Scrub::all_read_since).chain(self.stalled_since).min());
    }
}
