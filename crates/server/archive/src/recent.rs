//! Reading one store's streams from their ends backwards, for a shard that may have gone back in time.
//!
//! It goes by listings and not by the hash chain, so neither a gap nor a split that is not archived hides what lies beyond. A
//! listed file must be read soundly from some store, since a store that throttles its readers looks as if it were damaged.

use futures::future::{TryFutureExt, ready, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tollgate_archive_rules::{Accepted, Record, names};

use crate::{Archive, Error, OpenSegment, Result};

const STREAMS_AT_ONCE: usize = 16;
/// So many segments are read at once, or fewer if their files are larger than this together.
const SEGMENTS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 8 << 20;
/// Beyond a stream's newest so many segments, only one in so many is dated. The others are simply read.
const DATE_EVERY: usize = 8;

struct ListedSegment {
    start: u64,
    name: String,
    size_bytes: u64,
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
        let Some(ListedSegment { start, name, .. }) = self.newest_first(shard).try_next().await? else {
            return Ok(false);
        };
        Ok(start >= position
            || self.soundly(|it| open(it, &name)).await?.is_some_and(|it| it.holds(position)))
    }

    /// The payments of all streams whose timestamps are above `time`, a few segments' worth at a time, in no order.
    pub fn payments_after(self, time: u64) -> BoxStream<'a, Result<Vec<Accepted>>> {
        let streams = names::streams(self.archive.epoch().number);
        let shards = async move { self.archive.store.numbered_folders(&streams, 16).await };
        let names = shards.map_ok(move |shards| {
            stream::iter(shards)
                .flat_map_unordered(STREAMS_AT_ONCE, move |shard| self.segments_after(shard, time))
        });
        let read = move |names: Vec<String>| async move {
            let segments =
                try_join_all(names.iter().map(|name| self.soundly(|it| it.read_segment(name)))).await?;
            let payments = segments.into_iter().flatten().flat_map(|it| it.payments);
            Ok(payments.filter(|it| it.timestamp > time).collect())
        };
        // The search ends before the reads begin. If it were paused for them, it would keep the store's calls that they wait for.
        let names = names.try_flatten_stream().try_collect().map_ok(|all| stream::iter(batches(all)).map(Ok));
        names.try_flatten_stream().and_then(read).boxed()
    }

    /// Timestamps ascend within a stream, so any segment that ends too early ends the search.
    fn segments_after(self, shard: u32, time: u64) -> BoxStream<'a, Result<ListedSegment>> {
        let dated = self.newest_first(shard).enumerate().then(move |(age, segment)| async move {
            let (segment, is_dated) = (segment?, age < DATE_EVERY || age % DATE_EVERY == 0);
            let is_early =
                is_dated && self.soundly(|it| ends_by(it, &segment.name, time)).await? == Some(true);
            Ok((is_early, segment))
        });
        dated.try_take_while(|(is_early, _)| ready(Ok(!is_early))).map_ok(|(_, segment)| segment).boxed()
    }

    /// A folder is listed only when its turn comes.
    fn newest_first(self, shard: u32) -> BoxStream<'a, Result<ListedSegment>> {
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
                    size_bytes,
                }))
            };
            self.archive.store.visit(&folder, note).await?;
            segments.sort_unstable_by_key(|it| it.start);
            Result::<_>::Ok(stream::iter(segments.into_iter().rev().map(Ok)))
        };
        folders.try_flatten_stream().and_then(list).try_flatten().boxed()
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

fn batches(segments: Vec<ListedSegment>) -> Vec<Vec<String>> {
    let (mut batches, mut bytes) = (Vec::<Vec<String>>::new(), 0);
    for ListedSegment { name, size_bytes, .. } in segments {
        match batches.last_mut().filter(|it| it.len() < SEGMENTS_AT_ONCE && bytes < BYTES_AT_ONCE) {
            Some(batch) => batch.push(name),
            None => {
                batches.push(vec![name]);
                bytes = 0;
            }
        }
        bytes += size_bytes;
    }
    batches
}

/// Whether the segment has a last payment, at or below `time`. Its watermark may be lower than that payment's timestamp.
async fn ends_by(archive: &Archive, name: &str, time: u64) -> Result<Option<bool>> {
    let Some(segment) = open(archive, name).await? else { return Ok(None) };
    if segment.header().earliest > time {
        return Ok(Some(false));
    }
    let last = segment.header().end.position - 1 - u64::from(segment.header().split.is_some());
    let (records, _) = archive.read_records(&segment, last, 0).await?;
    Ok(Some(matches!(records.first(), Some(Record::Payment(it)) if it.timestamp <= time)))
}

async fn open(archive: &Archive, name: &str) -> Result<Option<OpenSegment>> {
    Ok(archive.read_index::<Accepted>(name).await?.map(|index| OpenSegment(index.into())))
}
