//! Reading the feed from a replica's spool, on this node or another.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;
use tollgate_archive::{Record, StreamCursor};
use tollgate_feed::{FeedBatch, FeedFilter, FeedPlace};
use tollgate_lane::SpoolTail;
use tollgate_topology::{GroupId, IdRange, NodeId};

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
    // A reader on its way to the present wants no payment, so it need only see the splits.
    if has_more
        && filter.since() == u64::MAX
        && end.position + place.serial == end.serial + place.position
        && end.position > place.position
    {
        let after = vec![FeedPlace { position: end.position, serial: end.serial, ..place }];
        let batch = FeedBatch::Stream { before: place, payments: Vec::new(), after };
        return SpoolAnswer::Read { batch, has_records: true, has_more, is_leader };
    }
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

/// Moves the place past what its shard has trimmed. If that includes splits, it goes on in the new shards' spools too.
pub(super) async fn skip_trimmed(feed: &Feed, place: FeedPlace, filter: &FeedFilter) -> Option<FeedBatch> {
    if place.epoch != feed.epoch {
        return None;
    }
    let fronts = fronts_in(feed, place.range).await.filter(|it| it[0].position > place.position)?;
    Some(place.skip_to(&fronts, filter))
}

/// The fronts of the spools that together cover the range, which begins with a shard.
pub(super) async fn fronts_in(feed: &Feed, range: IdRange) -> Option<Vec<StreamCursor>> {
    let mut fronts = vec![front_of(feed, range.first).await?];
    while let Some(last) = fronts.last().map(|it| it.range.last).filter(|last| *last < range.last) {
        fronts.push(front_of(feed, last + 1).await?);
    }
    Some(fronts)
}

/// Where some replica's spool begins. All that comes before is archived.
async fn front_of(feed: &Feed, shard: u32) -> Option<StreamCursor> {
    let (mut front, view) = (front_here(feed, shard).await, feed.archiver.view.borrow().clone());
    let mut peers =
        view.shards.route(shard).membership.nodes().filter(|it| *it != feed.archiver.settings.node);
    while front.is_none() {
        let answer = call(feed, peers.next()?, ArchiveCall::SpoolFront(shard)).await;
        front = answer.and_then(|it| borsh::from_slice(&it).ok()).flatten();
    }
    front
}

pub async fn front_here(feed: &Feed, shard: u32) -> Option<StreamCursor> {
    let tail = feed.archiver.lanes.read_spool(group_of(feed, shard), 0, 0).await?;
    Some(tail.front.cursor(feed.ledger, feed.epoch))
}

async fn tail_here(feed: &Feed, place: FeedPlace) -> Option<(GroupId, SpoolTail)> {
    if place.epoch != feed.epoch {
        return None;
    }
    let group = group_of(feed, place.shard());
    Some((group, feed.archiver.lanes.read_spool(group, place.position, READ_BYTES).await?))
}

/// A split keeps the lane, so this names the shard even if the view has yet to learn of it.
fn group_of(feed: &Feed, shard: u32) -> GroupId {
    feed.archiver.view.borrow().shards.route(shard).group.new_shard_at(shard)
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
    let answer = call(feed, peer, ArchiveCall::ReadSpool(query)).await?;
    read.count(RecordSource::Peer, answer.len());
    borsh::from_slice(&answer).ok()
}

async fn call(feed: &Feed, peer: NodeId, call: ArchiveCall) -> Option<impl Deref<Target = [u8]>> {
    let Peers { caller, encode } = &feed.archiver.peers;
    let address = feed.archiver.view.borrow().node(peer)?.profile.peer_address.clone();
    timeout(ANSWER_WITHIN, caller.call(&address, &encode(call))).await.ok()?.ok()
}

pub(super) fn size_of_records(records: &[Record]) -> usize {
    records
        .iter()
        .map(|record| if let Record::Payment(payment) = record { payment.signed.len() } else { 0 })
        .sum()
}
