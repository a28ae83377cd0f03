//! Counting payments by their serials, as a check of those who count by reading them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_archive::{Segment, StreamCursor};

use crate::manifest::Frontier;
use crate::stores::READS_AT_ONCE;
use crate::{Result, Source};

/// The payments of one epoch that are later than `after`, and no later than `until`. None lies before the frontier.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stretch {
    from: Frontier,
    after: u64,
    until: u64,
}

impl Source {
    /// The payments of the history that are later than `after`, and no later than `time`.
    pub(crate) async fn stretches(&self, after: u64, time: u64) -> Result<Vec<Stretch>> {
        let exported = self.latest_manifest(after, &BTreeSet::new()).await?.map(|it| it.frontier);
        let epochs = self.lineage.iter().filter(|(_, cut)| cut.unwrap_or(time) > after);
        let stretches = epochs.map(|(epoch, cut)| {
            // Files before an export may be lost.
            let from = exported.clone().filter(|it| it.epoch == epoch.number && it.time <= after);
            Stretch { from: from.unwrap_or_else(|| self.roots(epoch)), after, until: cut.unwrap_or(time) }
        });
        Ok(stretches.collect())
    }

    /// How many of them are in every `shares`th stream, beginning with number `share`, and in those that split from these. It
    /// reads a few segments of each.
    pub(crate) async fn count_by_serials(
        &self,
        stretches: &[Stretch],
        share: usize,
        shares: usize,
    ) -> Result<u64> {
        let mut count = 0;
        for Stretch { from, after, until } in stretches {
            let firsts = Vec::from_iter(from.streams.iter().skip(share).step_by(shares).map(|it| it.cursor));
            count += self.count_from(from, &firsts, *until).await?;
            count -= self.count_from(from, &firsts, *after).await?;
        }
        Ok(count)
    }

    /// The payments from the `firsts` of the frontier's places on that are no later than `time`.
    async fn count_from(&self, from: &Frontier, firsts: &[StreamCursor], time: u64) -> Result<u64> {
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
        let counts = stream::iter(firsts.to_vec()).map(follow);
        Ok(counts.buffer_unordered(READS_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().sum())
    }
}
