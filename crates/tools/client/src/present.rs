//! How far the feed must be read to have every payment that is already acked. The shards say so themselves. No clock
//! could, since ledger time is behind after an outage, and an idle shard moves its watermark only every 5 s.

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_feed::{FeedCursor, IdRange};
use tollgate_payment::{Expiry, PaymentId};
use tollgate_proto::v1::Watermark;

use crate::{Client, Error};

const CALLS_AT_ONCE: usize = 64;

/// Each shard's first prefix and watermark, as of [`Client::present`].
#[derive(Debug, Clone)]
pub struct Present(Vec<(u32, Watermark)>);

impl Present {
    pub fn is_reached_by(&self, cursor: &FeedCursor) -> bool {
        self.0.iter().all(|&(first, Watermark { epoch, last_prefix: last, timestamp_us })| {
            cursor.epoch() >= Some(epoch) && cursor.complete_in(IdRange { first, last }) >= timestamp_us
        })
    }

    pub fn shards(&self) -> usize {
        self.0.len()
    }

    /// The lowest watermark of any shard.
    pub fn earliest(&self) -> u64 {
        self.0.iter().map(|(_, it)| it.timestamp_us).min().unwrap_or_default()
    }

    /// The latest epoch and watermark of any shard.
    pub fn latest(&self) -> (u32, u64) {
        self.0.iter().map(|(_, it)| (it.epoch, it.timestamp_us)).max().unwrap_or_default()
    }

    /// Has idle shards log their time now, if it is past `expiry`. A shard does that when it is asked about such an ID.
    pub async fn hurry_past(&self, client: &Client, expiry: Expiry) {
        let ids = Vec::from_iter(self.0.iter().map(|&(first, _)| id_at(first).with_expiry(expiry)));
        stream::iter(ids).for_each_concurrent(CALLS_AT_ONCE, async |id| _ = client.status(id).await).await;
    }
}

impl Client {
    /// A cursor that has reached this has passed every payment that was accepted before the call.
    pub async fn present(&self) -> Result<Present, Error> {
        self.present_in(IdRange::ALL).await
    }

    /// The same, for the payments whose IDs lie in `wanted`. No other shard is asked.
    pub async fn present_in(&self, wanted: IdRange) -> Result<Present, Error> {
        let leaders =
            self.persist(|at| async move { Ok(self.connection(at).await?.leaders().await?) }).await?;
        // The node's list of shards may be old. It only says which calls can be made at once.
        let firsts = Vec::from_iter(leaders.iter().map(|it| it.first_prefix).filter(|&first| first > 0));
        let lasts = firsts.iter().map(|first| first - 1).chain([u32::MAX]);
        let ranges = [0]
            .iter()
            .chain(&firsts)
            .zip(lasts)
            .map(|(&first, last)| IdRange { first: first.max(wanted.first), last: last.min(wanted.last) });
        let calls =
            Vec::from_iter(ranges.filter(|it| it.first <= it.last).map(|range| self.watermarks(range)));
        stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).try_concat().await.map(Present)
    }

    /// No payment that this ID's shard had accepted before the call is later.
    pub async fn watermark(&self, id: PaymentId) -> Result<Watermark, Error> {
        self.persist(|at| async move { Ok(self.connection(at).await?.watermark(id).await?) }).await
    }

    async fn watermarks(&self, range: IdRange) -> Result<Vec<(u32, Watermark)>, Error> {
        let (mut first, mut watermarks) = (range.first, Vec::new());
        loop {
            let watermark = self.watermark(id_at(first)).await?;
            watermarks.push((first, watermark));
            if watermark.last_prefix >= range.last {
                return Ok(watermarks);
            }
            first = watermark.last_prefix + 1;
        }
    }
}

/// The lowest ID with this prefix, which no payment has.
pub fn id_at(prefix: u32) -> PaymentId {
    let mut id = PaymentId([0; 32]);
    id.0[..4].copy_from_slice(&prefix.to_be_bytes());
    id
}
