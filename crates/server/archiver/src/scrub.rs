//! Acting on the reports of the [scrub](tollgate_archive::Scrub), which the exporter's workers make. Only the first shard's leader does.
//!
//! It repairs the files that they suspect, and [raises an alarm](crate::health) if it cannot, or if some worker is behind or absent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_archive::{Error, Mirror, ScrubReport};

use crate::archiver::Archiver;
use crate::export_lag::led_first_shard;
use crate::health::FileCheck;

/// In intervals between uploads.
const LOOK_EVERY: u32 = 6;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Each reads a whole file from every store.
const REPAIRS_PER_LOOK: usize = 64;

pub(super) async fn run(archiver: Arc<Archiver>) {
    let (health, settings) = (&archiver.archive.health, &archiver.settings);
    let (mut tried, mut fault) = (BTreeSet::new(), None);
    loop {
        sleep(LONGEST_PAUSE.min(LOOK_EVERY * settings.upload_interval).min(settings.read_back_within / 20))
            .await;
        if led_first_shard(&archiver).await.is_none() {
            health.set_all_read_since(None);
            health.set_lost_file(FileCheck::Scrub, None);
            continue;
        }
        let mut reports = Vec::new();
        for archive in archiver.archive.stores.stores().iter().filter_map(Mirror::opened) {
            // An outage has its own alarm.
            reports.extend(ScrubReport::read_all(archive).await);
        }
        let Some(ScrubReport { all_read_since, suspects, .. }) =
            reports.into_iter().min_by_key(|it| it.all_read_since)
        else {
            continue;
        };
        health.set_all_read_since(Some(all_read_since));
        // Each suspect has its turn, since a worker lists one until it has read it again.
        if suspects.is_subset(&tried) {
            tried.clear();
        }
        tried.retain(|name| suspects.contains(name));
        fault.take_if(|(name, _): &mut (String, Error)| !suspects.contains(name));
        for name in Vec::from_iter(suspects.difference(&tried).take(REPAIRS_PER_LOOK).cloned()) {
            tried.insert(name.clone());
            match archiver.archive.stores.restore(&name).await {
                Ok(has_restored) => {
                    fault.take_if(|(failed, _)| *failed == name);
                    health.note_restored(has_restored.then_some(name));
                }
                Err(error) if error.is_outage() => break,
                Err(error) => fault = Some((name, error)),
            }
        }
        health.set_lost_file(FileCheck::Scrub, fault.as_ref().map(|(_, error)| error.to_string()));
    }
}
