//! Following streams from a frontier, through their splits.
//!
//! A cluster that was started from a backup has stored watermarks above payments that it had forgotten, and its newest disks may
//! have uploaded those since. Timestamps still ascend within a stream, so in such an epoch the next segment caps each watermark.

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::{Error as ArchiveError, IdleMark, SegmentHeader, StreamCursor, names};

use crate::manifest::{Frontier, Place};
use crate::stores::{READS_AT_ONCE, Stores};
use crate::{Error, Result};

/// A reader's place in one stream.
pub(crate) struct Walk<'a> {
    stores: &'a Stores,
    frontier: &'a Frontier,
    marks: Vec<Option<IdleMark>>,
    went_back: bool,
    /// The frontier's reader has taken the stream to be complete up to this time.
    counted: u64,
    /// The highest watermark that is stored for this place or an earlier one.
    claimed: u64,
    pub place: Place,
}

impl<'a> Walk<'a> {
    pub async fn begin(stores: &'a Stores, frontier: &'a Frontier, place: Place) -> Result<Self> {
        let cursor = place.cursor;
        let has_known_end = stores.cut_reached_at(&StreamCursor { position: u64::MAX, ..cursor }).is_some();
        let marks = match stores.on_each(|archive| archive.idle_mark_in(cursor.epoch, cursor.shard())).await {
            // The next epoch says what the mark would.
            Err(ArchiveError::Damaged { .. } | ArchiveError::OtherLedger { .. }) if has_known_end => {
                Vec::new()
            }
            marks => marks?,
        };
        let (went_back, counted) =
            (stores.went_back(cursor.epoch).await?, place.watermark.min(frontier.time));
        let mut walk = Self { stores, frontier, marks, went_back, counted, claimed: 0, place };
        walk.arrive(place).await?;
        Ok(walk)
    }

    /// Moves to the end of the next segment. Returns the stream that it splits off, unless the frontier has that one.
    pub async fn pass(&mut self, header: &SegmentHeader) -> Result<Option<Place>> {
        let passed = self.place.watermark.max(self.counted);
        if header.earliest <= passed {
            let (name, epoch) = (names::segment(&header.start), header.start.epoch);
            return Err(ArchiveError::BelowWatermark { name, epoch }.into());
        }
        self.arrive(Place { cursor: header.end, watermark: header.watermark }).await?;
        let new = header.new_stream(self.stores.ledger());
        let new = new.map(|(cursor, inherited)| Place { cursor, watermark: inherited.max(self.counted) });
        Ok(new.filter(|new| self.frontier.streams.iter().all(|it| it.cursor.shard() != new.cursor.shard())))
    }

    async fn arrive(&mut self, Place { cursor, watermark }: Place) -> Result<()> {
        let here = self.marks.iter().flatten().filter(|mark| mark.at == cursor);
        self.claimed = here.map(|mark| mark.watermark).fold(self.claimed.max(watermark), u64::max);
        let mut believed = self.claimed;
        if self.went_back
            && let Some(next) = self.stores.find(|archive| archive.header_at(&cursor)).await?
        {
            let has_payments = next.end.serial > next.start.serial;
            believed = if has_payments { believed.min(next.earliest.saturating_sub(1)) } else { 0 };
        }
        self.place =
            Place { cursor, watermark: believed.max(self.stores.cut_reached_at(&cursor).unwrap_or(0)) };
        Ok(())
    }
}

/// Whether a payment at or below the frontier's time has been archived beyond it, after a start from a backup.
pub(crate) async fn has_missed_payments(stores: &Stores, frontier: &Frontier) -> Result<bool> {
    if !stores.went_back(frontier.epoch).await? {
        return Ok(false);
    }
    match reach(stores, frontier, frontier.time, 0).await {
        Err(Error::Archive(ArchiveError::BelowWatermark { .. })) => Ok(true),
        reached => reached.map(|_| false),
    }
}

/// A time up to which every stream is complete. Each stream is followed to its end, or until it has reached `time` and
/// this many `segments` have been passed.
pub(crate) async fn reach(stores: &Stores, from: &Frontier, time: u64, segments: usize) -> Result<u64> {
    let ends = ends(stores, from, time, segments).await?;
    Ok(ends.iter().map(|it| it.watermark).min().unwrap_or(0).max(from.time))
}

/// Where [`reach`] stops in each stream.
pub(crate) async fn ends(stores: &Stores, from: &Frontier, time: u64, segments: usize) -> Result<Vec<Place>> {
    ends_of(stores, from, from.streams.clone(), time, segments).await
}

/// The same for the `firsts` of the frontier's streams, and those that split from them.
pub(crate) async fn ends_of(
    stores: &Stores,
    from: &Frontier,
    firsts: Vec<Place>,
    time: u64,
    segments: usize,
) -> Result<Vec<Place>> {
    let follow = |(number, first): (usize, Place)| async move {
        let stores = &stores.for_stream(number);
        let (mut waiting, mut ends) = (vec![first], Vec::new());
        while let Some(place) = waiting.pop() {
            let (mut walk, mut passed) = (Walk::begin(stores, from, place).await?, 0);
            while walk.place.watermark < time || passed < segments {
                let cursor = walk.place.cursor;
                let Some(header) = stores.find(|archive| archive.header_at(&cursor)).await? else { break };
                waiting.extend(walk.pass(&header).await?);
                passed += 1;
            }
            ends.push(walk.place);
        }
        Result::<_>::Ok(ends)
    };
    stream::iter(firsts).enumerate().map(follow).buffer_unordered(READS_AT_ONCE).try_concat().await
}
