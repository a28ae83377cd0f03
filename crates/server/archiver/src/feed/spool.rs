//! Reading the feed from a replica's spool, on this node or another.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;
use tollgate_archive::Record;
use tollgate_feed::{FeedBatch, FeedFilter, FeedPlace};
use tollgate_lane::SpoolTail;
use tollgate_mesh::CallSession;
use tollgate_topology::{GroupId, NodeId};

use super::pace::{PacedRead, READ_BYTES, RecordSource};
use super::shared::Feed;
use crate::peers::{ArchiveCall, Peers, SpoolQuery};
use crate::upload::load_records;

const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SpoolAnswer {
    NoReplica,
    /// The place has left the spool, and so is in the archive.
    Trimmed,
    /// The replica has other records after the place than the reader expects.
    Diverged(String),
    /// The batch may have no records, or even change nothing.
    Read {
        batch: FeedBatch,
        has_records: bool,
        has_more: bool,
        is_leader: bool,
    },
}

/// Any replica that has caught up since its start will do, however far behind it is now.
pub(super) async fn read_here(
    feed: &Feed,
    place: FeedPlace,
    filter: &FeedFilter,
    read: &mut PacedRead<'_>,
) -> SpoolAnswer {
    let Some((group, SpoolTail { slice, end, is_leader, .. })) = tail_here(feed, place).await else {
        return SpoolAnswer::NoReplica;
    };
    let Some(slice) = slice else { return SpoolAnswer::Trimmed };
    let (watermark, has_more) = (slice.watermark, slice.end != end);
    let records = match end.position > place.position {
        true => load_records(&feed.archiver, group, slice).await,
        false => Some(Vec::new()),
    };
    // A page that is gone from the disk has just been trimmed, or its replica removed. The next read will say which.
    let Some(records) = records else { return SpoolAnswer::NoReplica };
    read.count(RecordSource::Spool, size_of_records(&records));
    let has_records = !records.is_empty();
    match place.advance(records, watermark, None, filter) {
        Ok(batch) => SpoolAnswer::Read { batch, has_records, has_more, is_leader },
        Err(error) => SpoolAnswer::Diverged(error.to_string()),
    }
}

/// Moves the place past what the replica here has trimmed. It cannot pass a split, since only the archive names the new streams.
pub(super) async fn skip_trimmed(feed: &Feed, place: FeedPlace, filter: &FeedFilter) -> Option<FeedBatch> {
    let front = tail_here(feed, place).await?.1.front.cursor(feed.ledger, feed.epoch);
    (front.position > place.position && front.range == place.range).then(|| place.skip_to(&[front], filter))
}

async fn tail_here(feed: &Feed, place: FeedPlace) -> Option<(GroupId, SpoolTail)> {
    if place.epoch != feed.epoch {
        return None;
    }
    // A split keeps the lane, so this names the shard even if the view has yet to learn of it.
    let group = feed.archiver.view.borrow().shards.route(place.shard()).group.new_shard_at(place.shard());
    Some((group, feed.archiver.lanes.read_spool(group, place.position, READ_BYTES).await?))
}

pub async fn answer_peer(feed: Arc<Feed>, query: SpoolQuery) -> Vec<u8> {
    let answering = feed.archiver.clone().spawn(async move {
        let Ok(mut read) = timeout(ANSWER_WITHIN, feed.pace.begin(query.client)).await else {
            return Vec::new();
        };
        let answer = read_here(&feed, query.place, &query.filter, &mut read).await;
        read.finish();
        borsh::to_vec(&answer).expect("a vector takes any bytes")
    });
    answering.await.unwrap_or_default()
}

/// `None` if the peer does not answer in time.
pub(super) async fn read_at(
    feed: &Feed,
    peer: NodeId,
    query: SpoolQuery,
    read: &mut PacedRead<'_>,
) -> Option<SpoolAnswer> {
    let Peers { identity, from, encode } = &feed.archiver.peers;
    let request = encode(ArchiveCall::ReadSpool(query));
    let call = async {
        let mut session = match feed.sessions.take(peer) {
            Some(session) => session,
            None => {
                let address = feed.archiver.view.borrow().node(peer)?.profile.peer_address.clone();
                CallSession::open(identity, *from, &address).await.ok()?
            }
        };
        let answer = session.call(&request).await.ok()?;
        feed.sessions.put(peer, session);
        Some(answer)
    };
    let answer = timeout(ANSWER_WITHIN, call).await.ok()??;
    read.count(RecordSource::Peer, answer.len());
    borsh::from_slice(&answer).ok()
}

pub(super) fn size_of_records(records: &[Record]) -> usize {
    records
        .iter()
        .map(|record| if let Record::Payment(payment) = record { payment.signed.len() } else { 0 })
        .sum()
}
