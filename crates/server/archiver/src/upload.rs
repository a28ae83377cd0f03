//! Carrying out the uploads that lanes ask for, and witnessing those of other nodes.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tollgate_archive::{Appended, Error, Record, Writer, Written, compute_upload};
use tollgate_lane::{SpoolSlice, Upload, UploadOutcome, WitnessRequest};
use tollgate_topology::GroupId;

use crate::archiver::Archiver;
use crate::clones::read_back;
use crate::cold_start;
use crate::health::Work;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_upload(archiver: &Arc<Archiver>, group: GroupId, upload: Upload) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let outcome = run(&archiver, group, upload).await.unwrap_or_else(|error| {
            // The check of the store, or the source shard's upload, raises the alarm for these, and says more.
            if !matches!(error, Error::Untrusted | Error::SplitPending) {
                archiver.archive.health.note_failure(Work::Upload(group), &error);
                archiver.doubt();
            }
            match error {
                Error::Mismatch { .. } => UploadOutcome::Diverged,
                _ => UploadOutcome::Failed,
            }
        });
        archiver.lanes.finish_upload(group, outcome);
    });
}

async fn run(archiver: &Arc<Archiver>, group: GroupId, mut upload: Upload) -> Result<UploadOutcome, Error> {
    if let Some(starts) = &upload.doubts {
        return Ok(cold_start::check(archiver, group, &upload, starts).await);
    }
    // Another leader may have finished a check that this one began.
    archiver.archive.health.note_checked(group);
    let _permit = archiver.uploads.acquire().await.expect("it is never closed");
    let stores = &archiver.archive.stores;
    // In an outage this spares reading the same pages from disk at every attempt.
    if upload.slice.pages_on_disk().next().is_some() {
        archiver.archive.lease.covering(stores.on_all(|store| store.check_present())).await?;
    }
    let any = stores.any().ok_or(Error::Untrusted)?;
    let (from, watermark) = (upload.from.cursor(any.ledger(), any.epoch().number), upload.slice.watermark);
    let slice = load_pages(archiver, group, upload.slice).await;
    let Some(records) = compute_upload(move || slice?.records()).await else {
        return Ok(UploadOutcome::Failed);
    };
    let writer = Writer { node: archiver.settings.node, group };
    let append = async {
        let appended = stores.append(writer, (from, upload.horizon), records, watermark).await?;
        if let Appended::TrimTo(end) = appended {
            read_back(archiver, Written::Segment { start: from, end }).await?;
        }
        Ok(appended)
    };
    let (outcome, archived) = match archiver.archive.lease.covering(append).await? {
        Appended::TrimTo(end) => (UploadOutcome::Stored { start: from, end }, end.serial - from.serial),
        Appended::Idle => (UploadOutcome::Idle, 0),
    };
    archiver.archive.health.note_success(group, archived);
    Ok(outcome)
}

/// Returns at once. The shard's lane is told only if the file is there, since a leader that hears nothing asks again.
pub fn start_witnessing(archiver: &Arc<Archiver>, request: WitnessRequest) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let Ok(_permit) = archiver.witnessing.try_acquire() else { return };
        let writer = Writer { node: request.leader, group: request.group };
        let look = archiver.archive.stores.witness(writer, &request.written);
        match archiver.archive.lease.covering(look).await {
            Ok(true) => archiver.lanes.bear_witness(request),
            _ => archiver.doubt(),
        }
    });
}

/// Decodes a slice of a spool, reading from disk what it must. `None` if some of it has since left the spool.
pub async fn load_records(archiver: &Archiver, group: GroupId, slice: SpoolSlice) -> Option<Vec<Record>> {
    let slice = load_pages(archiver, group, slice).await?;
    spawn_blocking(move || slice.records()).await.ok()?
}

/// Fills in the pages that are only on disk. `None` if one has since left the spool.
pub async fn load_pages(archiver: &Archiver, group: GroupId, mut slice: SpoolSlice) -> Option<SpoolSlice> {
    for (number, page) in slice.pages_on_disk() {
        let (reply, replied) = oneshot::channel();
        archiver.storage.read_page(group, number, move |bytes| _ = reply.send(bytes));
        *page = Some(replied.await.ok()??);
    }
    Some(slice)
}
