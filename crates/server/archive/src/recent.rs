//! Reading one store's streams from their ends backwards, for a shard that may have gone back in time.
//!
//! It goes by listings and not by the hash chain, so neither a gap nor a split that is not archived hides what lies beyond. A
//! listed file must be read soundly from some store, since a store that throttles its readers looks as if it were damaged.

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use futures::{TryFutureExt, future::ready};
use tollgate_archive_rules::{Accepted, Record, names};

use crate::{Archive, Error, OpenSegment, Result};

const STREAMS_AT_ONCE: usize = 16;
/// Each holds up to 64 MiB.
const SEGMENTS_AT_ONCE: usize = 2;

#[derive(Clone, Copy)]
pub struct Recent<'a> {
    pub archive: &'a Archive,
    /// The stores that may stand in for a damaged file, if they are originals.
    pub others: &'a [&'a Archive],
}

impl<'a> Recent<'a> {
    /// Whether the shard's stream has a record at `position`, or any later one.
    pub async fn stream_passes(self, shard: u32, position: u64) -> Result<bool> {
        let Some((start, name)) = self.newest_first(shard).try_next().await? else { return Ok(false) };
        Ok(start >= position
            || self.soundly(|it| open(it, &name)).await?.is_some_and(|it| it.holds(position)))
    }

    /// The payments of all streams whose timestamps are above `time`, a segment's worth at a time, in no order.
    pub fn payments_after(self, time: u64) -> BoxStream<'a, Result<Vec<Accepted>>> {
        let streams = names::streams(self.archive.epoch().number);
        let shards = async move { self.archive.store.numbered_folders(&streams, 16).await };
        let names = shards.map_ok(move |shards| {
            stream::iter(shards)
                .flat_map_unordered(STREAMS_AT_ONCE, move |shard| self.segments_after(shard, time))
        });
        let read = move |name: String| async move {
            let segment = self.soundly(|it| it.read_segment(&name)).await?;
            Ok(segment.into_iter().flat_map(|it| it.payments).filter(|it| it.timestamp > time).collect())
        };
        // The search ends before the reads begin. If it were paused for them, it would keep the store's calls that they wait for.
        let names =
            names.try_flatten_stream().try_collect::<Vec<_>>().map_ok(|all| stream::iter(all).map(Ok));
        names.try_flatten_stream().map_ok(read).try_buffer_unordered(SEGMENTS_AT_ONCE).boxed()
    }

    /// Timestamps ascend within a stream, so the first segment that ends too early ends the search.
    fn segments_after(self, shard: u32, time: u64) -> BoxStream<'a, Result<String>> {
        let dated = self.newest_first(shard).and_then(move |(_, name)| async move {
            Ok((self.soundly(|it| ends_by(it, &name, time)).await? == Some(true), name))
        });
        dated.try_take_while(|(is_early, _)| ready(Ok(!is_early))).map_ok(|(_, name)| name).boxed()
    }

    /// The first position and the name of each segment. A folder is listed only when its turn comes.
    fn newest_first(self, shard: u32) -> BoxStream<'a, Result<(u64, String)>> {
        let folders = async move {
            let stream = names::stream(self.archive.epoch().number, shard);
            let mut folders = self.archive.store.folders(&stream).await?;
            folders.sort_unstable();
            Ok(stream::iter(folders.into_iter().rev().map(move |folder| Ok(format!("{stream}/{folder}")))))
        };
        let list = move |folder: String| async move {
            let listed = self.archive.store.list(&folder).await?.into_iter();
            let mut segments =
                Vec::from_iter(listed.filter_map(|it| Some((names::parse_segment(&it)?.0, it))));
            segments.sort_unstable();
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
