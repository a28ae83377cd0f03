//! Reading the payments between two times, without reading all that came before.

use std::ops::RangeInclusive;

use futures::{TryStreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_archive::{Accepted, Segment, StreamCursor};
use tollgate_topology::IdRange;

use crate::manifest::{Frontier, Place};
use crate::stores::READS_AT_ONCE;
use crate::walk::Walk;
use crate::{Error, Result, Source};

/// Checking a segment takes a core, and holds up to 64 MiB. The search for a stream's first one only waits, so far more go on at once.
const SEGMENTS_AT_ONCE: RangeInclusive<usize> = 8..=32;

/// Where the reading of a stream has stopped.
#[derive(Debug, Clone, Copy)]
pub struct StreamEnd {
    pub cursor: StreamCursor,
    /// It may be too low if the stream has no payment of the times that were asked for.
    pub watermark: u64,
}

struct Reader<'a, V> {
    source: &'a Source,
    roots: Frontier,
    range: IdRange,
    times: RangeInclusive<u64>,
    visit: &'a Mutex<V>,
    segments: &'a Semaphore,
}

impl Source {
    /// Gives `visit` each payment of the history that lies in `range` and has one of these timestamps, in no order. With an end
    /// of `u64::MAX`, it reads all that is archived. Returns the ends of the last epoch's streams.
    pub async fn visit_payments(
        &self,
        range: IdRange,
        times: RangeInclusive<u64>,
        visit: impl FnMut(Accepted),
    ) -> Result<Vec<StreamEnd>> {
        let (visit, mut ends, mut numbers) = (&Mutex::new(visit), Vec::new(), 0..);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let segments = &Semaphore::new(cores.clamp(*SEGMENTS_AT_ONCE.start(), *SEGMENTS_AT_ONCE.end()));
        for (epoch, cut) in self.lineage.iter().filter(|(_, cut)| cut.is_none_or(|it| it >= *times.start())) {
            let times = *times.start()..=cut.unwrap_or(u64::MAX).min(*times.end());
            let reader = Reader { source: self, roots: self.roots(epoch), range, times, visit, segments };
            let (mut waiting, mut running) = (reader.roots.streams.clone(), FuturesUnordered::new());
            ends.clear();
            loop {
                waiting.retain(|place| place.cursor.range.overlaps(&range));
                let first = waiting.len().saturating_sub(READS_AT_ONCE - running.len());
                running.extend(
                    waiting.drain(first..).zip(&mut numbers).map(|(place, it)| reader.read(place, it)),
                );
                let Some((end, new_streams)) = running.try_next().await? else { break };
                ends.push(end);
                waiting.extend(new_streams);
            }
        }
        ends.sort_by_key(|end| end.cursor.shard());
        Ok(ends)
    }
}

impl<V: FnMut(Accepted)> Reader<'_, V> {
    /// Also returns the streams that split from this one.
    async fn read(&self, mut place: Place, number: usize) -> Result<(StreamEnd, Vec<Place>)> {
        let (stores, origin, last) =
            (&self.source.stores.for_stream(number), place.cursor, *self.times.end());
        // If the search fails, the stream is only read for longer.
        let skipped = stores.find(|it| it.skip_until(&origin, self.times.start().saturating_sub(1))).await;
        let mut places = skipped.into_iter().flatten().flatten().map(move |cursor| Place { cursor, ..place });
        place = places.next().unwrap_or(place);
        let (mut walk, mut new_streams) =
            (Walk::begin(stores, &self.roots, place).await?, Vec::from_iter(places));
        while walk.place.watermark < last {
            let (cursor, _turn) = (walk.place.cursor, self.segments.acquire().await);
            let Some(Segment { header, payments }) = stores.find(|it| it.segment_at(&cursor)).await? else {
                break;
            };
            new_streams.extend(walk.pass(&header).await?);
            let is_wanted = |it: &Accepted| self.range.contains(&it.id) && self.times.contains(&it.timestamp);
            payments.into_iter().filter(is_wanted).for_each(&mut *self.visit.lock());
        }
        let Place { cursor, watermark } = walk.place;
        if watermark < last && last != u64::MAX {
            return Err(Error::Incomplete { epoch: cursor.epoch, shard: cursor.shard(), watermark });
        }
        Ok((StreamEnd { cursor, watermark }, new_streams))
    }
}
