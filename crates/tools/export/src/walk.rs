//! Following streams from a frontier, through their splits.

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::{Error as ArchiveError, IdleMark, SegmentHeader, names};

use crate::Result;
use crate::manifest::{Frontier, Place};
use crate::stores::Stores;

const STREAMS_AT_ONCE: usize = 32;

/// A reader's place in one stream.
pub(crate) struct Walk<'a> {
    stores: &'a Stores,
    frontier: &'a Frontier,
    marks: Vec<Option<IdleMark>>,
    pub place: Place,
}

impl<'a> Walk<'a> {
    pub async fn begin(stores: &'a Stores, frontier: &'a Frontier, place: Place) -> Result<Self> {
        let cursor = place.cursor;
        let marks = stores.on_each(|archive| archive.idle_mark_in(cursor.epoch, cursor.shard())).await?;
        let mut walk = Self { stores, frontier, marks, place };
        walk.arrive(place);
        Ok(walk)
    }

    /// Moves to the end of the next segment. Returns the stream that it splits off, unless the frontier has that one.
    pub fn pass(&mut self, header: &SegmentHeader) -> Result<Option<Place>> {
        if header.earliest <= self.place.watermark {
            let why = "it has a payment at or below an earlier watermark".into();
            return Err(ArchiveError::Damaged { name: names::segment(&header.start), why }.into());
        }
        self.arrive(Place { cursor: header.end, watermark: self.place.watermark.max(header.watermark) });
        let new =
            header.new_stream(self.stores.ledger()).map(|(cursor, watermark)| Place { cursor, watermark });
        Ok(new.filter(|new| self.frontier.streams.iter().all(|it| it.cursor.shard() != new.cursor.shard())))
    }

    fn arrive(&mut self, Place { cursor, watermark }: Place) {
        let here = self.marks.iter().flatten().filter(|mark| mark.at == cursor);
        let proved = here.map(|mark| mark.watermark).chain(self.stores.cut_reached_at(&cursor));
        self.place = Place { cursor, watermark: proved.fold(watermark, u64::max) };
    }
}

/// A time up to which every stream is complete. Each stream is followed to its end, or until it has reached `time` and
/// this many `segments` have been passed.
pub(crate) async fn reach(stores: &Stores, from: &Frontier, time: u64, segments: usize) -> Result<u64> {
    let follow = |first: Place| async move {
        let (mut waiting, mut lowest) = (vec![first], u64::MAX);
        while let Some(place) = waiting.pop() {
            let (mut walk, mut passed) = (Walk::begin(stores, from, place).await?, 0);
            while walk.place.watermark < time || passed < segments {
                let cursor = walk.place.cursor;
                let Some(header) = stores.find(|archive| archive.header_at(&cursor)).await? else { break };
                waiting.extend(walk.pass(&header)?);
                passed += 1;
            }
            lowest = lowest.min(walk.place.watermark);
        }
        Result::<u64>::Ok(lowest)
    };
    let watermarks: Vec<u64> = stream::iter(from.streams.clone())
        .map(follow)
        .buffer_unordered(STREAMS_AT_ONCE)
        .try_collect()
        .await?;
    Ok(watermarks.into_iter().min().unwrap_or(0).max(from.time))
}
