//! Reading streams to their very ends, for a shard that replays them. A lost segment must not pass for an end.

use tollgate_archive_rules::{MAX_SEGMENT_PAYMENTS, Segment, StreamCursor};

use super::Mirrors;
use crate::{Archive, Error, Result};

impl Mirrors {
    /// The segment that starts at `cursor`, fully checked. `None` only if the stream ends there in every store.
    pub async fn next_segment(&self, cursor: &StreamCursor) -> Result<Option<Segment>> {
        self.on_first(|store| store.next_segment(cursor), Option::is_some).await
    }

    /// The same, but a segment that every store has lost passes for the end.
    pub async fn segment_at(&self, cursor: &StreamCursor) -> Result<Option<Segment>> {
        self.on_first(|store| store.segment_at(cursor), Option::is_some).await
    }
}

impl Archive {
    /// The origins of the epoch's first streams.
    pub fn roots(&self) -> Vec<StreamCursor> {
        let epoch = self.epoch();
        let origin =
            |it: &crate::Root| StreamCursor::origin(self.ledger(), epoch.number, it.range, it.serial);
        epoch.roots.iter().map(origin).collect()
    }

    async fn next_segment(&self, cursor: &StreamCursor) -> Result<Option<Segment>> {
        if let Some(segment) = self.segment_at(cursor).await? {
            return Ok(Some(segment));
        }
        let (shard, position, reach) = (cursor.shard(), cursor.position, MAX_SEGMENT_PAYMENTS as u64);
        let last = self.last_segment_from(cursor.epoch, shard, u64::MAX, cursor.serial + reach).await?;
        let goes_on = last.is_some_and(|it| it.header().end.position > position)
            || self.idle_mark(shard).await?.is_some_and(|it| it.at.position > position);
        if !goes_on {
            return Ok(None);
        }
        // It may have been written since the first look.
        let what = format!("the segment of shard {shard:08x} that starts at position {position}");
        self.segment_at(cursor).await?.ok_or(Error::Gap { what }).map(Some)
    }
}
