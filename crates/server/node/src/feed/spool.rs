//! Reading the feed from a replica on this node, for a reader here or at another node.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;
use tollgate_feed::{FeedBatch, FeedFilter, FeedPlace};
use tollgate_lane::SpoolTail;
use tollgate_topology::ClientId;

use super::pace::{PacedRead, RecordSource};
use super::{READ_BYTES, peers::ANSWER_WITHIN, size_of_records};
use crate::archive::load_records;
use crate::node::{Node, NodeStage};

/// What one node asks of another that has a replica.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SpoolQuery {
    pub(super) client: ClientId,
    pub(super) place: FeedPlace,
    pub(super) filter: FeedFilter,
}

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

/// Any replica that has rejoined its group will do, however far behind, since it gives only what is released.
pub(super) async fn read_here(
    node: &Node,
    place: FeedPlace,
    filter: &FeedFilter,
    read: &mut PacedRead<'_>,
) -> SpoolAnswer {
    if node.stage() == NodeStage::Loading || place.epoch != node.feed.epoch {
        return SpoolAnswer::NoReplica;
    }
    // A split keeps the lane, so this names the shard even if the view has yet to learn of it.
    let group = node.view.borrow().shards.route(place.shard()).group.new_shard_at(place.shard());
    let Some(SpoolTail { slice, end, is_leader, resumption }) =
        node.lanes.read_spool(group, place.position, READ_BYTES).await
    else {
        return SpoolAnswer::NoReplica;
    };
    // Up to the first wanted timestamp, a place may have skipped records, and so have too low a watermark.
    if place.watermark > filter.since()
        && resumption.is_some_and(|it| it.disowns(place.position, place.watermark))
    {
        return SpoolAnswer::Diverged(format!("shard {group} has lost records that come before it"));
    }
    let Some(slice) = slice else { return SpoolAnswer::Trimmed };
    let (watermark, has_more) = (slice.watermark, slice.end != end);
    let records = match end.position > place.position {
        true => load_records(node, group, slice).await,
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

pub async fn answer_peer(node: Arc<Node>, query: SpoolQuery) -> Vec<u8> {
    let answering = node.archive.clone().spawn(async move {
        let Ok(mut read) = timeout(ANSWER_WITHIN, node.feed.pace.begin(query.client)).await else {
            return Vec::new();
        };
        let answer = read_here(&node, query.place, &query.filter, &mut read).await;
        read.finish();
        borsh::to_vec(&answer).expect("a vector takes any bytes")
    });
    answering.await.unwrap_or_default()
}
