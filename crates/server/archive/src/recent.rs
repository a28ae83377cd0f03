//! Reading one store's streams from their ends backwards, for a shard that may have gone back in time.
//!
//! It goes by listings and not by the hash chain, so neither a gap nor a split that is not archived hides what lies beyond. A
//! listed file must be read soundly from some store, since a store that throttles its readers looks as if it were damaged.

use futures::future::{TryFutureExt, join_all, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tollgate_archive_rules::{Accepted, Record, names};
use tollgate_topology::IdRange;

use crate::{Archive, Error, OpenSegment, Result, reach::Reach, table};

/// A directory takes as many calls at once.
const STREAMS_AT_ONCE: usize = 48;
const HEADS_AT_ONCE: usize = 48;
/// So many segments are read at once, or fewer if their files are larger than this together.
const SEGMENTS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 8 << 20;
/// How many of a stream's segments are dated together, before it is as many as may be.
const FIRST_STRIDES: [usize; 2] = [2, 8];

struct ListedSegment {
    start: u64,
    name: String,
    size_bytes: u64,
}

enum Relevance {
    /// So is every segment before it, since timestamps ascend within a stream.
    TooEarly,
    Elsewhere,
    Wanted,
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

    /// Payments whose timestamps are above `time`, a few segments' worth at a time, in no order. They include all that lie in one
    /// of the `ranges`, or spend a coin there.
    pub fn payments_after(self, time: u64, ranges: &'a [IdRange]) -> BoxStream<'a, Result<Vec<Accepted>>> {
        let read = move |names: Vec<String>| async move {
            let segments =
                try_join_all(names.iter().map(|name| self.soundly(|it| it.read_segment(name)))).await?;
            let payments = segments.into_iter().flatten().flat_map(|it| it.payments);
            Ok(payments.filter(|it| it.timestamp > time).collect())
        };
        // The search ends before the reads begin. If it were paused for them, it would keep the store's calls that they wait for.
        let names = self.search(time, ranges).map_ok(|all| stream::iter(batches(all)).map(Ok));
        names.try_flatten_stream().and_then(read).boxed()
    }

    async fn search(self, time: u64, ranges: &[IdRange]) -> Result<Vec<ListedSegment>> {
        let (streams, heads) = (names::streams(self.archive.epoch().number), Semaphore::new(HEADS_AT_ONCE));
        let shards = self.archive.store.numbered_folders(&streams, 16).await?;
        let searches =
            Vec::from_iter(shards.into_iter().map(|it| self.search_stream(it, time, ranges, &heads)));
        stream::iter(searches).buffer_unordered(STREAMS_AT_ONCE).try_concat().await
    }

    async fn search_stream(
        self,
        shard: u32,
        time: u64,
        ranges: &[IdRange],
        heads: &Semaphore,
    ) -> Result<Vec<ListedSegment>> {
        let (mut listed, mut strides, mut wanted) =
            (self.newest_first(shard), FIRST_STRIDES.into_iter(), Vec::new());
        let judge = |segment: ListedSegment| async move {
            let _permit = heads.acquire().await;
            (self.soundly(|it| relevance(it, &segment.name, time, ranges)).await, segment)
        };
        loop {
            let stride = strides.next().unwrap_or(HEADS_AT_ONCE);
            let segments: Vec<_> = listed.by_ref().take(stride).try_collect().await?;
            let is_last = segments.len() < stride;
            for (relevance, segment) in join_all(segments.into_iter().map(judge)).await {
                match relevance? {
                    Some(Relevance::TooEarly) => return Ok(wanted),
                    Some(Relevance::Elsewhere) => {}
                    Some(Relevance::Wanted) | None => wanted.push(segment),
                }
            }
            if is_last {
                return Ok(wanted);
            }
        }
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

async fn relevance(
    archive: &Archive,
    name: &str,
    time: u64,
    ranges: &[IdRange],
) -> Result<Option<Relevance>> {
    let Some((head, _)) = archive.read_head(name).await? else { return Ok(None) };
    let index = table::decode_index::<Accepted>(name, archive.ledger(), &head)?;
    // One that is damaged, or ends beyond the head, only costs a read of the rows.
    let Ok(Some(Reach { latest, spent })) = index.reach(name, archive.ledger(), &head) else {
        let is_early = ends_by(archive, &OpenSegment(index.into()), time).await?;
        return Ok(Some(if is_early { Relevance::TooEarly } else { Relevance::Wanted }));
    };
    let is_asked = |range: &IdRange| ranges.iter().any(|it| it.overlaps(range));
    Ok(Some(if latest <= time {
        Relevance::TooEarly
    } else if is_asked(&index.header.start.range) || spent.iter().any(is_asked) {
        Relevance::Wanted
    } else {
        Relevance::Elsewhere
    }))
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
