//! Carrying out the uploads that lanes ask for, and witnessing those of other nodes.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tollgate_archive::{Appended, Archive, Error, Record};
use tollgate_lane::{SpoolSlice, Upload, UploadOutcome, WitnessRequest};
use tollgate_topology::GroupId;

use super::health::Work;
use crate::node::Node;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_upload(node: &Arc<Node>, group: GroupId, upload: Upload) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let outcome = match node.archive.get() {
            Some(archive) => run(&node, archive, group, upload).await.unwrap_or_else(|error| {
                node.archive.health.note_failure(Work::Upload(group), &error);
                node.archive.doubt();
                UploadOutcome::Failed
            }),
            None => UploadOutcome::Failed,
        };
        node.lanes.finish_upload(group, outcome);
    });
}

async fn run(
    node: &Node,
    archive: &Archive,
    group: GroupId,
    mut upload: Upload,
) -> Result<UploadOutcome, Error> {
    let _permit = node.archive.uploads.acquire().await.expect("it is never closed");
    // In an outage this spares reading the same pages from disk at every attempt.
    if upload.slice.pages_on_disk().next().is_some() {
        archive.check_present().await?;
    }
    let (from, watermark) =
        (upload.from.cursor(archive.ledger(), archive.epoch().number), upload.slice.watermark);
    let Some(records) = load_records(node, group, upload.slice).await else {
        return Ok(UploadOutcome::Failed);
    };
    let (outcome, archived) = match archive.append(from, records, watermark).await? {
        Appended::TrimTo(end) => (UploadOutcome::Stored { start: from, end }, end.serial - from.serial),
        Appended::Idle => (UploadOutcome::Idle, 0),
    };
    node.archive.health.note_success(group, archived);
    Ok(outcome)
}

/// Returns at once. The shard's lane is told only if the file is there, since a leader that hears nothing asks again.
pub fn start_witnessing(node: &Arc<Node>, request: WitnessRequest) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let (Some(archive), Ok(_permit)) = (node.archive.opened.get(), node.archive.witnessing.try_acquire())
        else {
            return;
        };
        match archive.holds(&request.written).await {
            Ok(true) => node.lanes.bear_witness(request),
            _ => node.archive.doubt(),
        }
    });
}

/// Decodes a slice of a spool, reading from disk what it must. `None` if some of it has since left the spool.
pub async fn load_records(node: &Node, group: GroupId, mut slice: SpoolSlice) -> Option<Vec<Record>> {
    for (number, page) in slice.pages_on_disk() {
        let (reply, replied) = oneshot::channel();
        node.storage.read_page(group, number, move |bytes| _ = reply.send(bytes));
        *page = Some(replied.await.ok()??);
    }
    spawn_blocking(move || slice.records()).await.ok()?
}
