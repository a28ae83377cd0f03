//! Carrying out the reads of a shard that replays the archive.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use tollgate_archive::{Error, Mirrors, Writer};
use tollgate_lane::{Keep, ReplayOutcome, ReplayRead, SpoolSlice, StreamRead, Upload, spent_from_elsewhere};
use tollgate_topology::{GroupId, IdRange, Now, Timestamp};

use super::health::Work;
use super::load_records;
use crate::node::Node;

/// One read of other shards' streams ends after this many segments and searches, or once it has found this many coins.
const STEPS_AT_ONCE: usize = 64;
const SPENDS_AT_ONCE: usize = 32_768;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_replay_read(node: &Arc<Node>, group: GroupId, asked: Now, read: ReplayRead) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let outcome = match read {
            ReplayRead::Own(spool) => read_own(&node, group, spool).await,
            ReplayRead::SpoolEnd(slice, keep) => read_spool_end(&node, group, slice, keep).await,
            ReplayRead::Spends { range, since, unread } => {
                let _permit = node.archive.replay_reads.acquire().await.expect("it is never closed");
                read_spends(&node.archive.stores, range, since, unread).await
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
    let _permit = node.archive.uploads.acquire().await.expect("it is never closed");
    let stores = &node.archive.stores;
    let any = stores.any().ok_or(Error::Untrusted)?;
    let from = spool.from.cursor(any.ledger(), any.epoch().number);
    let Some(segment) = stores.next_segment(&from).await? else {
        let idle = stores.idle_mark_in(from.epoch, from.shard()).await?;
        let watermark = Timestamp(idle.map_or(0, |it| it.watermark));
        if idle.is_none_or(|it| it.at != from) {
            return Ok(ReplayOutcome::StreamEnded(watermark));
        }
        let spooled = load_records(node, group, spool.slice).await;
        let judge = |it: Vec<_>| ReplayOutcome::of_idle_stream(from.position, watermark, &it);
        return Ok(spooled.map_or(ReplayOutcome::Failed, judge));
    };
    let Some(spooled) = load_records(node, group, spool.slice).await else {
        return Ok(ReplayOutcome::Failed);
    };
    // The segment will be trimmed, and its first writer may have died before it had reached every store.
    let (writer, records) = (Writer { node: node.id, group }, segment.records().collect());
    _ = stores.append(writer, (from, spool.horizon), records, segment.header.watermark).await?;
    let outcome = spawn_blocking(move || ReplayOutcome::of_segment(&segment, &spooled)).await;
    Ok(outcome.expect("it does not panic"))
}

async fn read_spool_end(
    node: &Node,
    group: GroupId,
    slice: SpoolSlice,
    keep: Keep,
) -> Result<ReplayOutcome, Error> {
    let end = slice.end.position;
    let Some(last) = load_records(node, group, slice).await else { return Ok(ReplayOutcome::Failed) };
    let outcome = spawn_blocking(move || ReplayOutcome::of_spool_end(last, end, keep)).await;
    let mismatch = || Error::Mismatch { name: format!("the stream of shard {group}") };
    let outcome = outcome.expect("it does not panic").ok_or_else(mismatch)?;
    if let ReplayOutcome::Writes(undone) = &outcome {
        tracing::warn!(%group, payments = undone.len(), ?keep, "replaying the archive: undoing payments from before the loss");
    }
    Ok(outcome)
}

async fn read_spends(
    stores: &Mirrors,
    range: IdRange,
    since: Timestamp,
    streams: Option<Vec<StreamRead>>,
) -> Result<ReplayOutcome, Error> {
    let any = stores.any().ok_or(Error::Untrusted)?;
    let old_stream = |origin| StreamRead::new(origin, true);
    let streams = streams.unwrap_or_else(|| any.roots().into_iter().map(old_stream).collect());
    let (mut spent, mut unread, mut steps) = (Vec::new(), Vec::new(), 0);
    'streams: for mut stream in streams {
        while let Some(fence) =
            stream.fenced_at.filter(|_| steps < STEPS_AT_ONCE && spent.len() < SPENDS_AT_ONCE)
        {
            let is_owed = stream.cursor.position < fence;
            if std::mem::take(&mut stream.may_skip) && is_owed {
                let later = stores.skip_until(&stream.cursor, since.0).await?;
                if let Some((start, origins)) = later.as_deref().and_then(<[_]>::split_first) {
                    stream.cursor = *start;
                    unread.extend(origins.iter().copied().map(old_stream));
                }
                steps += 1;
                continue;
            }
            // Looking for signs of a lost segment takes many requests, and only one before the fence matters.
            let next = match is_owed {
                true => stores.next_segment(&stream.cursor).await?,
                false => stores.segment_at(&stream.cursor).await?,
            };
            let segment = match next {
                Some(segment) => segment,
                None if is_owed => break,
                None => continue 'streams,
            };
            let new_stream = segment.header.new_stream(any.ledger());
            unread.extend(new_stream.map(|(origin, born)| StreamRead::new(origin, born < since.0)));
            (stream.cursor, steps) = (segment.header.end, steps + 1);
            let found = spawn_blocking(move || spent_from_elsewhere(&segment, range, since)).await;
            spent.extend(found.expect("it does not panic"));
        }
        unread.push(stream);
    }
    Ok(ReplayOutcome::Spends { spent, unread })
}
