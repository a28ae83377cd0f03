//! Reading one store's streams from their ends backwards, for a shard that may have gone back in time.
//!
//! It goes by listings and not by the hash chain, so neither a gap nor a split that is not archived hides what lies beyond. A
//! listed file must be read soundly from some store, since a store that throttles its readers looks as if it were damaged.

use std::cmp::Reverse;
use std::iter::successors;

use futures::future::{TryFutureExt, join_all, ready, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tollgate_archive_rules::{Accepted, Record, SegmentHeader, names};
use tollgate_topology::IdRange;

use crate::table::{self, Index};
use crate::{Archive, Error, OpenSegment, Result, reach::Reach};

/// A directory takes as many calls at once.
const STREAMS_AT_ONCE: usize = 48;
const HEADS_AT_ONCE: usize = 48;
/// So many segments are read at once, or fewer if their files are larger than this together.
const SEGMENTS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 8 << 20;
/// How many of a stream's segments are dated together, before it is as many as may be. Usually the newest is too early.
const FIRST_STRIDES: [usize; 2] = [1, 8];
/// The store may be overloaded. One failed call should not have a node begin again with every stream.
const RETRIES: usize = 2;

struct ListedSegment {
    start: u64,
    name: String,
    /// The first record that is to be read, unless all are, and the size from there on.
    position: Option<u64>,
    size_bytes: u64,
}

enum Relevance {
    /// Neither it nor any segment before it is wanted, since timestamps ascend within a stream.
    TooEarly,
    Elsewhere,
    Wanted,
    /// All that comes before this position is too early.
    WantedFrom {
        position: u64,
        size_bytes: u64,
    },
}

#[derive(Clone, Copy)]
pub struct Recent<'a> {
    pub archive: &'a Archive,
    /// The stores that may stand in for a damaged file, if they are originals.
    pub others: &'a [&'a Archive],
}

impl<'a> Recent<'a> {
    /// Whether the shard's stream has a record at `position`, or any later one.
    pub async fn stream_passes(self, shard: u32, position: u64) -> Result<bool> {
        let mut newest = self.newest_first(shard).try_filter_map(|it| ready(Ok(it.into_iter().next())));
        let Some(ListedSegment { start, name, .. }) = newest.try_next().await? else {
            return Ok(false);
        };
        Ok(start >= position
            || self.soundly(|it| open(it, &name)).await?.is_some_and(|it| it.holds(position)))
    }

    /// Payments whose timestamps are above `time`, a few segments' worth at a time, in no order. They include all that lie in one
    /// of the `ranges`, or spend a coin there.
    pub fn payments_after(self, time: u64, ranges: &'a [IdRange]) -> BoxStream<'a, Result<Vec<Accepted>>> {
        let read = move |batch: Vec<ListedSegment>| async move {
            let reads = batch.iter().map(|segment| self.soundly(|it| read_payments(it, segment)));
            let payments = try_join_all(reads).await?.into_iter().flatten().flatten();
            Ok(payments.filter(|it| it.timestamp > time).collect())
        };
        // The search ends before the reads begin. If it were paused for them, it would keep the store's calls that they wait for.
        let wanted = self.search(time, ranges).map_ok(|all| stream::iter(batches(all)).map(Ok));
        wanted.try_flatten_stream().and_then(read).boxed()
    }

    async fn search(self, time: u64, ranges: &[IdRange]) -> Result<Vec<ListedSegment>> {
        let (streams, heads) = (names::streams(self.archive.epoch().number), Semaphore::new(HEADS_AT_ONCE));
        let shards = self.archive.store.numbered_folders(&streams, 16).await?;
        let heads = &heads;
        let search = |shard| async move {
            for _ in 0..RETRIES {
                match self.search_stream(shard, time, ranges, heads).await {
                    Err(error) if error.is_transient() => {}
                    outcome => return outcome,
                }
            }
            self.search_stream(shard, time, ranges, heads).await
        };
        let searches = Vec::from_iter(shards.into_iter().map(search));
        stream::iter(searches).buffer_unordered(STREAMS_AT_ONCE).try_concat().await
    }

    async fn search_stream(
        self,
        shard: u32,
        time: u64,
        ranges: &[IdRange],
        heads: &Semaphore,
    ) -> Result<Vec<ListedSegment>> {
        let (mut folders, mut strides, mut wanted) =
            (self.newest_first(shard), FIRST_STRIDES.into_iter(), Vec::new());
        let judge = |segment: ListedSegment| async move {
            let _permit = heads.acquire().await;
            (self.soundly(|it| relevance(it, &segment.name, time, ranges)).await, segment)
        };
        // A listing is a bucket's dearest call, so no folder is listed until the later ones are known to be too late.
        while let Some(folder) = folders.try_next().await? {
            let mut left = folder.into_iter();
            while left.len() > 0 {
                let segments = left.by_ref().take(strides.next().unwrap_or(HEADS_AT_ONCE));
                for (relevance, segment) in join_all(segments.map(judge)).await {
                    match relevance? {
                        Some(Relevance::TooEarly) => return Ok(wanted),
                        Some(Relevance::Elsewhere) => {}
                        Some(Relevance::Wanted) | None => wanted.push(segment),
                        Some(Relevance::WantedFrom { position, size_bytes }) => {
                            wanted.push(ListedSegment { position: Some(position), size_bytes, ..segment });
                            return Ok(wanted);
                        }
                    }
                }
            }
        }
        Ok(wanted)
    }

    /// Each folder's segments. A folder is listed only when its turn comes.
    fn newest_first(self, shard: u32) -> BoxStream<'a, Result<Vec<ListedSegment>>> {
        let folders = async move {
            let stream = names::stream(self.archive.epoch().number, shard);
            let mut folders = self.archive.store.folders(&stream).await?;
            folders.sort_unstable();
            Ok(stream::iter(folders.into_iter().rev().map(move |folder| Ok(format!("{stream}/{folder}")))))
        };
        let list = move |folder: String| async move {
            let mut segments = Vec::new();
            let note = |name: String, size_bytes| {
                segments.extend(names::parse_segment(&name).map(|(start, _)| ListedSegment {
                    start,
                    name,
                    position: None,
                    size_bytes,
                }))
            };
            self.archive.store.visit(&folder, note).await?;
            segments.sort_unstable_by_key(|it| Reverse(it.start));
            Ok(segments)
        };
        folders.try_flatten_stream().and_then(list).boxed()
    }

    async fn soundly<T, F>(self, read: impl Fn(&'a Archive) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let outcome = read(self.archive).await;
        if matches!(outcome, Err(Error::Damaged { .. })) {
            for other in self.others {
                if let Ok(true) = other.is_original().await
                    && let Ok(Some(sound)) = read(other).await
                {
                    return Ok(Some(sound));
                }
            }
        }
        outcome
    }
}

fn batches(segments: Vec<ListedSegment>) -> Vec<Vec<ListedSegment>> {
    let (mut batches, mut bytes) = (Vec::<Vec<ListedSegment>>::new(), 0);
    for segment in segments {
        let size_bytes = segment.size_bytes;
        match batches.last_mut().filter(|it| it.len() < SEGMENTS_AT_ONCE && bytes < BYTES_AT_ONCE) {
            Some(batch) => batch.push(segment),
            None => {
                batches.push(vec![segment]);
                bytes = 0;
            }
        }
        bytes += size_bytes;
    }
    batches
}

async fn relevance(
    archive: &Archive,
    name: &str,
    time: u64,
    ranges: &[IdRange],
) -> Result<Option<Relevance>> {
    let Some((head, _)) = archive.read_head::<Accepted>(name).await? else { return Ok(None) };
    let index = table::decode_index::<Accepted>(name, archive.ledger(), &head)?;
    // One that is damaged, or ends beyond the head, only costs a read of the rows.
    let Ok(Some(Reach { latest, spent })) = index.reach(name, archive.ledger(), &head) else {
        let is_early = ends_by(archive, &OpenSegment(index.into()), time).await?;
        return Ok(Some(if is_early { Relevance::TooEarly } else { Relevance::Wanted }));
    };
    let is_asked = |range: &IdRange| ranges.iter().any(|it| it.overlaps(range));
    let is_wanted = latest > time && (is_asked(&index.header.start.range) || spent.iter().any(is_asked));
    Ok(Some(match (is_wanted, index.header.earliest <= time) {
        (false, true) => Relevance::TooEarly,
        (false, false) => Relevance::Elsewhere,
        (true, true) => find_late_rows(archive, name, &index, time).await?,
        (true, false) => Relevance::Wanted,
    }))
}

/// A shard's first segment after a power cut has seconds of payments, of which only the last few are above any watermark.
async fn find_late_rows(
    archive: &Archive,
    name: &str,
    index: &Index<SegmentHeader>,
    time: u64,
) -> Result<Relevance> {
    let (count, start) = (index.groups.len(), index.header.start);
    for first in
        successors(Some(1), |it| Some(it * 4)).map_while(|back| count.checked_sub(back).filter(|it| *it > 0))
    {
        let bytes = archive.store.get_range(name, index.bytes_of(&(first..first + 1))).await?;
        let rows =
            index.decode::<Accepted>(name, first..first + 1, bytes.ok_or_else(|| Error::missing(name))?)?;
        if let Some(row) = rows.first().filter(|it| it.timestamp <= time) {
            let (position, rest) =
                (start.position + row.serial - start.serial - 1, index.bytes_of(&(first..count)));
            return Ok(Relevance::WantedFrom { position, size_bytes: rest.end - rest.start });
        }
    }
    Ok(Relevance::Wanted)
}

async fn read_payments(archive: &Archive, listed: &ListedSegment) -> Result<Option<Vec<Accepted>>> {
    if let Some(position) = listed.position
        && let Some(segment) = open(archive, &listed.name).await?.filter(|it| it.holds(position))
    {
        let (records, _) = archive.read_records(&segment, position, u32::MAX.into()).await?;
        let payment = |record| if let Record::Payment(it) = record { Some(it) } else { None };
        return Ok(Some(records.into_iter().filter_map(payment).collect()));
    }
    Ok(archive.read_segment(&listed.name).await?.map(|it| it.payments))
}

/// Whether the segment has a last payment, at or below `time`. Its watermark may be lower than that payment's timestamp.
async fn ends_by(archive: &Archive, segment: &OpenSegment, time: u64) -> Result<bool> {
    if segment.header().earliest > time {
        return Ok(false);
    }
    let last = segment.header().end.position - 1 - u64::from(segment.header().split.is_some());
    let (records, _) = archive.read_records(segment, last, 0).await?;
    Ok(matches!(records.first(), Some(Record::Payment(it)) if it.timestamp <= time))
}

async fn open(archive: &Archive, name: &str) -> Result<Option<OpenSegment>> {
    Ok(archive.read_index::<Accepted>(name).await?.map(|index| OpenSegment(index.into())))
}
