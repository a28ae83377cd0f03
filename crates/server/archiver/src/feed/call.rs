//! One call of the feed, which follows every place of its cursor through the epochs.
//!
//! A read holds, or queues for, things that the whole node shares: a store's threads, its pace, and the client's turn. So a
//! read that has begun is polled to its end, also while the call waits for its reader. What waits for the reader holds only
//! one of the call's own permits, and its batch until the reader stalls.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, FuturesUnordered};
use futures::{Stream, StreamExt};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::sleep;
use tollgate_archive::{Archive, Epoch, StreamCursor};
use tollgate_feed::{FeedBatch, FeedCursor, FeedError, FeedPlace, FeedRequest};
use tollgate_topology::{ClientId, IdRange};

use super::pace::READS_AT_ONCE;
use super::shared::Feed;
use super::spool::fronts_in;
use super::stream::{ServedFeedCall, StreamReader};

/// A reader gives up on a message that takes 3 s, so each must cross a narrow link well within that.
const MESSAGE_BYTES: usize = 32 << 10;
/// A reader that takes no message for this long has stalled, and no batches are kept for it.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// One that has lost its batch must be made again.
type FinishedRead<'a> = Result<(StreamReader<'a>, Option<FeedBatch>, SemaphorePermit<'a>), FeedError>;

/// The task ends when the stream is dropped.
pub fn start_call(
    feed: Arc<Feed>,
    client: ClientId,
    request: FeedRequest,
) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
    let (sender, mut receiver) = mpsc::channel(1);
    feed.archiver.clone().spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            ending = serve(&feed, client, request, &sender) => if let Err(error) = ending {
                _ = sender.send(Err(error)).await;
            }
        }
    });
    futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

/// Returns `Ok` only if the cursor is a part of the reader's, and has reached the end of a past epoch.
async fn serve(
    feed: &Feed,
    client: ClientId,
    request: FeedRequest,
    sender: &mpsc::Sender<Result<FeedBatch, FeedError>>,
) -> Result<(), FeedError> {
    let skips_past = feed.only_epoch.is_none() && request.may_begin_in(feed.epoch);
    let (filter, opening_filter, mut cursor) = (&request.filter(), &request.opening_filter(), request.cursor);
    if cursor.ledger().is_some_and(|ledger| ledger != feed.ledger) {
        return Err(FeedError::Invalid("the cursor is another ledger's".into()));
    }
    check_issuing_cluster(feed, &cursor).await?;
    if skips_past {
        let batch = begin_present_epoch(feed, &cursor).await?;
        cursor.apply(&batch)?;
        _ = sender.send(Ok(batch)).await;
    }
    loop {
        let next_epoch = next_epoch(feed, &cursor)?;
        let cut = next_epoch.and_then(|epoch| Some(&epoch.predecessor.as_ref()?.cut));
        let call = ServedFeedCall {
            feed,
            client,
            filter,
            opening_filter,
            cut,
            next_epoch,
            may_skip_archived: request.may_skip_archived,
            reads: Semaphore::new(READS_AT_ONCE),
        };
        if let Some(cut) = cut {
            cursor.places().try_for_each(|place| place.check_kept(cut))?;
        }
        let open = cursor.places().filter(|place| !place.is_ended);
        let mut streams: FuturesUnordered<_> =
            open.map(|place| read_next(StreamReader::new(&call, *place))).collect();
        let mut finished = VecDeque::new();
        loop {
            if finished.is_empty() {
                finished.extend(streams.next().await);
            }
            let Some(read) = finished.pop_front() else { break };
            let (reader, batch, _permit) = read?;
            let Some(batch) = batch else {
                streams.push(read_next(reader));
                continue;
            };
            cursor.apply(&batch)?;
            streams.extend(reader.successors(&batch).into_iter().map(read_next));
            for piece in batch.into_pieces(MESSAGE_BYTES) {
                let sending = async { _ = sender.send(Ok(piece)).await };
                read_during(sending, STALLED_AFTER, &mut streams, &mut finished, forget_batch).await;
            }
        }
        let batch = match next_epoch {
            Some(epoch) if cursor.awaits_epoch() => cursor.begin_epoch(feed.ledger, epoch, feed.epoch),
            Some(_) => return Ok(()),
            None => {
                return Err(FeedError::Unavailable(
                    "the cursor has ended an epoch that this node is still in".into(),
                ));
            }
        };
        cursor.apply(&batch)?;
        _ = sender.send(Ok(batch)).await;
    }
}

async fn read_next(reader: StreamReader<'_>) -> FinishedRead<'_> {
    let (reader, batch, permit) = reader.next().await?;
    Ok((reader, Some(batch), permit))
}

/// The read keeps its permit, so that no other begins in its place.
fn forget_batch(read: &mut FinishedRead<'_>) {
    if let Ok((reader, batch, _)) = read {
        *batch = None;
        reader.rewind();
    }
}

/// Collects the reads that finish until `sending` ends. If that takes longer than `patience`, it has each of them `shed` its memory.
async fn read_during<R>(
    sending: impl Future<Output = ()>,
    patience: Duration,
    reads: &mut (impl Stream<Item = R> + Unpin),
    finished: &mut VecDeque<R>,
    shed: impl Fn(&mut R),
) {
    let (mut sending, mut stall, mut has_stalled) = (pin!(sending), pin!(sleep(patience)), false);
    loop {
        tokio::select! {
            biased;
            () = &mut sending => return,
            Some(read) = reads.next() => finished.push_back(read),
            () = &mut stall, if !has_stalled => has_stalled = true,
        }
        if has_stalled {
            finished.iter_mut().for_each(&shed);
        }
    }
}

/// A cluster that was started from a backup may have given lost payments from below its cut, or watermarks above payments that
/// are kept. So once a restore has ended it, nothing that it issued is believed.
async fn check_issuing_cluster(feed: &Feed, cursor: &FeedCursor) -> Result<(), FeedError> {
    let Some(epoch) = cursor.issued_in().filter(|epoch| *epoch != feed.epoch) else { return Ok(()) };
    if epoch > feed.epoch {
        // Perhaps this node has outlived its cluster, and another endpoint will do.
        return Err(FeedError::Unavailable(format!(
            "this node is in epoch {}, before the cursor's",
            feed.epoch
        )));
    }
    match feed.archiver.archive.stores.went_back(epoch).await {
        Ok(false) => Ok(()),
        Ok(true) => Err(FeedError::RolledBack(format!(
            "epoch {epoch} was started from a backup, so go on as if it was cut at timestamp 0"
        ))),
        Err(error) => Err(FeedError::Unavailable(error.to_string())),
    }
}

/// Only the archive knows where the epoch's streams begin. If this node has yet to reach it, the spools' fronts will do.
async fn begin_present_epoch(feed: &Feed, cursor: &FeedCursor) -> Result<FeedBatch, FeedError> {
    if let Ok(archive) = any_store(feed) {
        return Ok(cursor.begin_epoch(feed.ledger, archive.epoch(), feed.epoch));
    }
    let fronts = fronts_in(feed, IdRange::ALL).await;
    let fronts = fronts.ok_or_else(|| FeedError::Unavailable("no replica of some shard answers".into()))?;
    let place = |StreamCursor { epoch, range, position, serial, .. }| FeedPlace {
        epoch,
        range,
        position,
        serial,
        watermark: 0,
        is_ended: false,
    };
    let places = fronts.into_iter().filter(|it| it.range.overlaps(&cursor.range())).map(place).collect();
    Ok(FeedBatch::Epoch { ledger: feed.ledger, places, issued_in: None })
}

/// The epoch that follows the cursor's on the way to this node's. A cursor in the present one needs no archive.
fn next_epoch<'a>(feed: &'a Feed, cursor: &FeedCursor) -> Result<Option<&'a Epoch>, FeedError> {
    match cursor.epoch() {
        Some(epoch) if epoch == feed.epoch => Ok(None),
        None if feed.only_epoch.is_some() => Ok(feed.only_epoch.as_ref()),
        epoch => {
            let follows =
                |next: &&Epoch| next.predecessor.as_ref().map(|predecessor| predecessor.epoch) == epoch;
            let next = any_store(feed)?.lineage().iter().find(follows);
            next.map(Some)
                .ok_or_else(|| FeedError::RolledBack("a restore has gone back to before its epoch".into()))
        }
    }
}

fn any_store(feed: &Feed) -> Result<&Archive, FeedError> {
    let unavailable = || FeedError::Unavailable("this node has not reached the archive yet".into());
    feed.archiver.archive.stores.any().ok_or_else(unavailable)
}

#[tokio::test]
async fn batches_are_kept_only_for_a_reader_that_has_not_stalled() {
    for (patience, kept) in [(Duration::from_secs(3600), Some(())), (Duration::ZERO, None)] {
        let (mut reads, mut finished) = (futures::stream::iter([Some(())]), VecDeque::from([Some(())]));
        let sending = async {
            sleep(Duration::from_millis(20)).await;
            tokio::task::yield_now().await;
        };
        read_during(sending, patience, &mut reads, &mut finished, |read| *read = None).await;
        assert_eq!(finished, [kept; 2]);
    }
}
