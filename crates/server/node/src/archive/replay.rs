//! Carrying out the reads of a shard that replays the archive.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use tollgate_archive::{Error, Mirrors, Writer, names};
use tollgate_lane::{Present, ReplayOutcome, ReplayRead, StreamRead, Upload, spent_from_elsewhere};
use tollgate_topology::{GroupId, IdRange, Now, Timestamp};

use super::health::Work;
use super::load_records;
use crate::node::Node;

/// One read of other shards' streams ends after this many segments, or once it has found this many coins.
const SEGMENTS_AT_ONCE: usize = 64;
const SPENDS_AT_ONCE: usize = 32_768;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_replay_read(node: &Arc<Node>, group: GroupId, asked: Now, read: ReplayRead) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let _permit = node.archive.uploads.acquire().await.expect("it is never closed");
        let outcome = match read {
            ReplayRead::Own(spool) => read_own(&node, group, spool).await,
            ReplayRead::Spends { range, since, present, unread } => {
                read_spends(&node.archive.stores, range, since, present, unread).await
            }
        };
        match &outcome {
            Ok(outcome) => {
                log_progress(group, outcome);
                node.archive.health.note_over(Work::Upload(group));
            }
            // The check of the store raises the alarm for that, and says more.
            Err(Error::Untrusted) => {}
            Err(error) => node.archive.health.note_failure(Work::Upload(group), error),
        }
        node.lanes.finish_replay_read(group, asked, outcome.unwrap_or(ReplayOutcome::Failed));
    });
}

fn log_progress(group: GroupId, outcome: &ReplayOutcome) {
    match outcome {
        ReplayOutcome::StreamEnded(_) => {
            tracing::info!(%group, "replaying the archive: this shard's own stream is done; every other must now be archived up to the present");
        }
        ReplayOutcome::Spends { unread, .. } if unread.is_empty() => {
            tracing::info!(%group, "replaying the archive: every stream has been read");
        }
        _ => {}
    }
}

async fn read_own(node: &Node, group: GroupId, spool: Upload) -> Result<ReplayOutcome, Error> {
    let stores = &node.archive.stores;
    let any = stores.any().ok_or(Error::Untrusted)?;
    let from = spool.from.cursor(any.ledger(), any.epoch().number);
    let Some(segment) = stores.next_segment(&from).await? else {
        let idle = stores.idle_mark_in(from.epoch, from.shard()).await?;
        return Ok(ReplayOutcome::StreamEnded(Timestamp(idle.map_or(0, |it| it.watermark))));
    };
    let Some(spooled) = load_records(node, group, spool.slice).await else {
        return Ok(ReplayOutcome::Failed);
    };
    // The segment will be trimmed, and its first writer may have died before it had reached every store.
    let (writer, records) = (Writer { node: node.id, group }, segment.records().collect());
    _ = stores.append(writer, (from, spool.horizon), records, segment.header.watermark).await?;
    let outcome = spawn_blocking(move || ReplayOutcome::of_segment(&segment, &spooled)).await;
    outcome.expect("it does not panic").ok_or(Error::Mismatch { name: names::segment(&from) })
}

async fn read_spends(
    stores: &Mirrors,
    range: IdRange,
    since: Timestamp,
    present: Present,
    unread: Option<Vec<StreamRead>>,
) -> Result<ReplayOutcome, Error> {
    let any = stores.any().ok_or(Error::Untrusted)?;
    let start = |cursor| StreamRead { cursor, watermark: Timestamp::ZERO };
    let mut unread = unread.unwrap_or_else(|| any.roots().into_iter().map(start).collect());
    let mut spent = Vec::new();
    for _ in 0..SEGMENTS_AT_ONCE {
        let Some(read @ StreamRead { cursor, .. }) = unread.pop_if(|_| spent.len() < SPENDS_AT_ONCE) else {
            break;
        };
        if cursor.position == 0
            && let Some(later) = stores.skip_until(&cursor, since.0).await?
        {
            unread.extend(later.into_iter().map(start));
        } else if let Some(segment) = stores.next_segment(&cursor).await? {
            unread.extend(segment.header.new_stream(any.ledger()).map(|(origin, _)| start(origin)));
            unread.push(StreamRead {
                cursor: segment.header.end,
                watermark: Timestamp(segment.header.watermark),
            });
            let found = spawn_blocking(move || spent_from_elsewhere(&segment, range, since)).await;
            spent.extend(found.expect("it does not panic"));
        } else if !ends_in_the_present(stores, read, present).await? {
            unread.push(read);
            break;
        }
    }
    Ok(ReplayOutcome::Spends { spent, unread })
}

async fn ends_in_the_present(stores: &Mirrors, end: StreamRead, present: Present) -> Result<bool, Error> {
    let idle = stores.idle_mark_in(end.cursor.epoch, end.cursor.shard()).await?;
    let idle = idle.filter(|it| it.at.position <= end.cursor.position);
    Ok(present.is_reached(end.watermark, false)
        || idle.is_some_and(|it| present.is_reached(Timestamp(it.watermark), true)))
}
