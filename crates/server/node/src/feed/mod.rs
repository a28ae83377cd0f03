//! Serving the feed: the archive, followed by the spools. `tollgate-feed` has the rules, and docs/feed.md the protocol.
//!
//! Each call is one task on the archive's runtime, which follows every place of its cursor. It only ever pulls: a lane
//! picks some pages of a spool when it is asked, and keeps nothing for any reader. So a slow reader merely falls behind,
//! and is then served from the archive.

mod pace;
mod peers;
mod spool;
mod stream;

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{BoxStream, FuturesUnordered};
use tokio::sync::{Semaphore, mpsc};
use tollgate_archive::{Archive, Epoch, EpochCut, Record};
use tollgate_feed::{FeedBatch, FeedCursor, FeedError, FeedFilter, FeedRequest};
use tollgate_topology::ClientId;

use self::pace::ReadPace;
use self::peers::PeerSessions;
pub use self::spool::{SpoolQuery, answer_peer};
use self::stream::StreamReader;
use crate::node::Node;

/// One read takes about this much of a spool or a segment, and at most a page or a row group more.
const READ_BYTES: u64 = 512 << 10;
/// The reads that one call has under way, which bounds its memory.
const READS_AT_ONCE: usize = 8;

/// What all calls share.
pub struct NodeFeed {
    epoch: u32,
    pace: ReadPace,
    peers: PeerSessions,
}

impl NodeFeed {
    pub fn new(epoch: u32, bytes_per_s: u64) -> Self {
        Self { epoch, pace: ReadPace::new(bytes_per_s), peers: PeerSessions::default() }
    }

    pub fn read_bytes(&self) -> [(&'static str, u64); 3] {
        self.pace.read_bytes()
    }
}

fn size_of_records(records: &[Record]) -> usize {
    records
        .iter()
        .map(|record| if let Record::Payment(payment) = record { payment.signed.len() } else { 0 })
        .sum()
}

/// What the streams of one call share, in one epoch.
struct ServedFeedCall<'a> {
    node: &'a Node,
    client: ClientId,
    filter: &'a FeedFilter,
    opening_filter: &'a FeedFilter,
    /// Set if the epoch is over, and so is all in the archive.
    cut: Option<&'a EpochCut>,
    reads: Semaphore,
}

/// The task ends when the stream is dropped.
pub fn start_call(
    node: Arc<Node>,
    client: ClientId,
    request: FeedRequest,
) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
    let (sender, mut receiver) = mpsc::channel(1);
    node.archive.clone().spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            ending = serve(&node, client, request, &sender) => if let Err(error) = ending {
                _ = sender.send(Err(error)).await;
            }
        }
    });
    futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

/// Returns `Ok` only if the cursor is a part of the reader's, and has reached the end of a past epoch.
async fn serve(
    node: &Node,
    client: ClientId,
    request: FeedRequest,
    sender: &mpsc::Sender<Result<FeedBatch, FeedError>>,
) -> Result<(), FeedError> {
    let (filter, opening_filter, mut cursor) = (&request.filter(), &request.opening_filter(), request.cursor);
    if cursor.ledger().is_some_and(|ledger| ledger != node.ledger.id) {
        return Err(FeedError::Invalid("the cursor is another ledger's".into()));
    }
    loop {
        let next_epoch = next_epoch(node, &cursor)?;
        let cut = next_epoch.and_then(|epoch| Some(&epoch.predecessor.as_ref()?.cut));
        if let Some(cut) = cut {
            cursor.places().try_for_each(|place| place.check_kept(cut))?;
        }
        let call = ServedFeedCall {
            node,
            client,
            filter,
            opening_filter,
            cut,
            reads: Semaphore::new(READS_AT_ONCE),
        };
        let open = cursor.places().filter(|place| !place.is_ended);
        let mut streams: FuturesUnordered<_> =
            open.map(|place| StreamReader::new(&call, *place).next()).collect();
        while let Some(read) = streams.next().await {
            let (reader, batch) = read?;
            cursor.apply(&batch)?;
            streams.extend(reader.successors(&batch).into_iter().map(StreamReader::next));
            _ = sender.send(Ok(batch)).await;
        }
        let batch = match next_epoch {
            Some(epoch) if cursor.awaits_epoch() => cursor.begin_epoch(node.ledger.id, epoch),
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

/// The epoch that follows the cursor's on the way to this node's. A cursor in the present one needs no archive.
fn next_epoch<'a>(node: &'a Node, cursor: &FeedCursor) -> Result<Option<&'a Epoch>, FeedError> {
    match cursor.epoch() {
        Some(epoch) if epoch == node.feed.epoch => Ok(None),
        // Perhaps this node has outlived its cluster, and another endpoint will do.
        Some(epoch) if epoch > node.feed.epoch => Err(FeedError::Unavailable(format!(
            "this node is in epoch {}, before the cursor's",
            node.feed.epoch
        ))),
        epoch => {
            let follows =
                |next: &&Epoch| next.predecessor.as_ref().map(|predecessor| predecessor.epoch) == epoch;
            let next = any_store(node)?.lineage().iter().find(follows);
            next.map(Some)
                .ok_or_else(|| FeedError::RolledBack("a restore has gone back to before its epoch".into()))
        }
    }
}

fn any_store(node: &Node) -> Result<&Archive, FeedError> {
    let unavailable = || FeedError::Unavailable("this node has not reached the archive yet".into());
    node.archive.stores.any().ok_or_else(unavailable)
}
