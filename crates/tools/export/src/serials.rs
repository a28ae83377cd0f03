//! Counting payments by their serials, as a check of those who count by reading them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::{Segment, StreamCursor};

use crate::manifest::Frontier;
use crate::stores::READS_AT_ONCE;
use crate::{Result, Source};

impl Source {
    /// How many payments of the history are later than `after`, and no later than `time`. It reads a few segments of each stream.
    pub(crate) async fn count_by_serials(&self, after: u64, time: u64) -> Result<u64> {
        let exported = self.latest_manifest(after, &BTreeSet::new()).await?.map(|it| it.frontier);
        let mut count = 0;
        for (epoch, cut) in self.lineage.iter().filter(|(_, cut)| cut.unwrap_or(time) > after) {
            // Files before an export may be lost.
            let from = exported.clone().filter(|it| it.epoch == epoch.number && it.time <= after);
            let from = from.unwrap_or_else(|| self.roots(epoch));
            count += self.count_from(&from, cut.unwrap_or(time)).await?;
            count -= self.count_from(&from, after).await?;
        }
        Ok(count)
    }

    /// The payments from the frontier's places on that are no later than `time`.
    async fn count_from(&self, from: &Frontier, time: u64) -> Result<u64> {
        let is_new = |it: &StreamCursor| from.streams.iter().all(|place| place.cursor.shard() != it.shard());
        let follow = |first: StreamCursor| async move {
            let (mut waiting, mut count) = (vec![first], 0);
            while let Some(start) = waiting.pop() {
                // If the search fails, the stream is only read for longer.
                let skipped = self.stores.find(|it| it.skip_until(&start, time)).await;
                let mut skipped = skipped.into_iter().flatten().flatten();
                let mut cursor = skipped.next().unwrap_or(start);
                waiting.extend(skipped.filter(is_new));
                while let Some(Segment { header, payments }) = self.segment_at(&cursor).await? {
                    if let Some(later) = payments.iter().find(|it| it.timestamp > time) {
                        cursor.serial = later.serial - 1;
                        break;
                    }
                    waiting.extend(header.new_stream(self.ledger()).map(|it| it.0).filter(is_new));
                    cursor = header.end;
                }
                count += cursor.serial - start.serial;
            }
            Result::<u64>::Ok(count)
        };
        let counts = stream::iter(Vec::from_iter(from.streams.iter().map(|it| it.cursor))).map(follow);
        Ok(counts.buffer_unordered(READS_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().sum())
    }
}
