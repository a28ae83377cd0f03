//! Reading a stream from any record, a few row groups at a time, as the feed does.
//!
//! Rows are checked against their checksums, but the hash chain is not recomputed, since that takes whole segments.

use std::collections::{HashMap, hash_map::Entry};
use std::sync::Arc;

use tollgate_archive_rules::{Accepted, MAX_SEGMENT_PAYMENTS, Record, SegmentHeader, StreamCursor, names};

use crate::{
    Archive, Error, IdleMark, Result,
    archive::compute,
    rows::{PAYMENT_GROUP_BYTES, serial_key},
    table::Index,
};

/// By folder, the names that one search has listed.
type Listings = HashMap<String, Vec<String>>;

/// A segment whose index has been read.
#[derive(Clone)]
pub struct OpenSegment(pub(crate) Arc<Index<SegmentHeader>>);

impl OpenSegment {
    pub fn header(&self) -> &SegmentHeader {
        &self.0.header
    }

    pub fn holds(&self, position: u64) -> bool {
        (self.header().start.position..self.header().end.position).contains(&position)
    }
}

impl Archive {
    /// The segment with the record at `position`, which follows the payment `serial`. `None` if there is none yet.
    pub async fn segment_holding(
        &self,
        epoch: u32,
        shard: u32,
        position: u64,
        serial: u64,
    ) -> Result<Option<OpenSegment>> {
        match self.last_segment_from(epoch, shard, position, serial).await? {
            Some(segment) if segment.holds(position) => Ok(Some(segment)),
            _ => self.check_present().await.map(|()| None),
        }
    }

    /// This archive's cursor at the same position of the same stream as `other`, if a record follows there. It checks the whole segment.
    pub async fn cursor_like(&self, other: &StreamCursor) -> Result<Option<StreamCursor>> {
        let &StreamCursor { epoch, position, serial, .. } = other;
        let Some(open) = self.segment_holding(epoch, other.shard(), position, serial).await? else {
            return Ok(None);
        };
        let Some(segment) = self.segment_at(&open.header().start).await? else { return Ok(None) };
        Ok(compute(move || segment.header.start.follow(&Vec::from_iter(segment.records()), position).ok())
            .await)
    }

    /// About `max_bytes` of the segment's records from `position` on, and the watermark after them, which may be zero.
    pub async fn read_records(
        &self,
        segment: &OpenSegment,
        position: u64,
        max_bytes: u64,
    ) -> Result<(Vec<Record>, u64)> {
        assert!(segment.holds(position));
        let (OpenSegment(index), header) = (segment.clone(), *segment.header());
        let (name, first) =
            (names::segment(&header.start), header.start.serial + (position - header.start.position) + 1);
        let mut records = Vec::new();
        // A group's size in the file says little about its payments', which are compressed.
        let count = (max_bytes as usize).div_ceil(PAYMENT_GROUP_BYTES).max(1);
        let groups = index.groups_from(&serial_key(first), count);
        let is_last = groups.end == index.groups.len();
        if first <= header.end.serial && !groups.is_empty() {
            let bytes = self.store.get_range(&name, index.bytes_of(&groups)).await?;
            let bytes = bytes.ok_or_else(|| Error::missing(&name))?;
            let rows = compute(move || index.decode::<Accepted>(&name, groups, bytes)).await?;
            records.extend(rows.into_iter().filter(|row| row.serial >= first).map(Record::Payment));
        }
        records.extend(header.split.filter(|_| is_last).map(Record::Split));
        Ok((records, if is_last { header.watermark } else { 0 }))
    }

    /// Finds how far a reader that has reached `from` may skip, if it wants only timestamps above `time`. The number of
    /// requests grows with the logarithm of the stream's length.
    ///
    /// Returns the start of a later segment, and then the origins of the streams that split off before it, in the order
    /// of their ranges. `None` means that the reader must go on from where it is.
    pub async fn skip_until(&self, from: &StreamCursor, time: u64) -> Result<Option<Vec<StreamCursor>>> {
        let (mut serial, mut step, mut is_growing) = (from.serial, MAX_SEGMENT_PAYMENTS as u64 / 2, true);
        let (mut best, mut listings) = (*from, Listings::new());
        while step > 0 {
            let (stream, before) = ((from.epoch, from.shard()), (u64::MAX, serial + step));
            let found = self.last_listed_segment(stream, before, &mut listings).await?;
            match found.map(|segment| *segment.header()).filter(|header| header.earliest <= time) {
                Some(header) => {
                    (serial, best) = (serial + step, header.start);
                    if header.end.serial <= serial {
                        break;
                    }
                }
                None => is_growing = false,
            }
            step = if is_growing { step * 2 } else { step / 2 };
        }
        let mut cursors = vec![best];
        while let Some(next) = cursors.last().map(|it| it.range.last).filter(|last| *last < from.range.last) {
            // The source shard stores the origin just after the split.
            let name = names::origin(from.epoch, next + 1);
            let Some(origin) = self.read_small::<StreamCursor>(&name).await? else { return Ok(None) };
            if origin.shard() != next + 1 || origin.range.last < origin.range.first {
                return Err(Error::damaged(&name, "it describes another stream"));
            }
            cursors.push(origin);
        }
        Ok((best.position > from.position).then_some(cursors))
    }

    /// Like [`Archive::idle_mark`], but in any epoch.
    pub async fn idle_mark_in(&self, epoch: u32, shard: u32) -> Result<Option<IdleMark>> {
        self.read_small(&names::idle_mark(epoch, shard)).await
    }

    /// The last segment that starts at or before this position and serial, unless it is too early to reach them.
    pub(crate) async fn last_segment_from(
        &self,
        epoch: u32,
        shard: u32,
        position: u64,
        serial: u64,
    ) -> Result<Option<OpenSegment>> {
        self.last_listed_segment((epoch, shard), (position, serial), &mut Listings::new()).await
    }

    async fn last_listed_segment(
        &self,
        (epoch, shard): (u32, u32),
        (position, serial): (u64, u64),
        listings: &mut Listings,
    ) -> Result<Option<OpenSegment>> {
        for folder in names::segment_folders(epoch, shard, serial + 1) {
            let listed = match listings.entry(folder) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => {
                    let listed = self.store.list(place.key()).await?;
                    place.insert(listed)
                }
            };
            let starts = listed.iter().filter_map(|name| Some((names::parse_segment(name)?, name)));
            if let Some((_, name)) =
                starts.filter(|(start, _)| start.0 <= position && start.1 <= serial).max()
            {
                let index = self.read_index::<Accepted>(name).await?.ok_or_else(|| Error::missing(name))?;
                return Ok(Some(OpenSegment(index.into())));
            }
        }
        Ok(None)
    }
}
