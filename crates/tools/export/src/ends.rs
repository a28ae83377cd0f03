//! Whether the archive's streams go on beyond the places where their readers have stopped.
//!
//! A lost segment only holds the lowest watermark back, so the ledger below it passes every other check.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tollgate_archive::{Archive, Error as ArchiveError, StreamCursor, names};
use tollgate_payment::{ArchivedCounts, PublicKey};

use crate::manifest::Frontier;
use crate::{Error, Result, Source, walk};

const STREAMS_AT_ONCE: usize = 32;
/// An upload that one store has reaches the others within this time. So does the split that a new shard's files wait for.
pub(crate) const UPLOADS_END_WITHIN: Duration = Duration::from_secs(20);
pub(crate) const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// How far the names and the idle marks of a stream show that it has got.
#[derive(Clone, Copy, Default)]
pub struct Traces {
    pub position: u64,
    pub watermark: u64,
}

/// A file that no store has, although later files exist.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error("the segment at position {position} of stream {shard:08x}")]
    Segment { shard: u32, position: u64 },
    #[error("the split that began stream {shard:08x}")]
    Split { shard: u32 },
}

impl Gap {
    /// The first of the streams whose `traces` lie beyond their `ends`.
    pub fn find(traces: &BTreeMap<u32, Traces>, ends: impl Iterator<Item = StreamCursor>) -> Option<Self> {
        let reached = BTreeMap::from_iter(ends.map(|end| (end.shard(), end.position)));
        traces.iter().find_map(|(&shard, traces)| match reached.get(&shard) {
            Some(&position) => (position < traces.position).then_some(Self::Segment { shard, position }),
            None => (traces.position > 0).then_some(Self::Split { shard }),
        })
    }
}

impl Source {
    /// Those of the present epoch's streams. Call it before they are read, or an upload in between would look like a gap.
    pub async fn traces(&self) -> Result<BTreeMap<u32, Traces>> {
        let look_in = async |archive: &Archive| {
            let archive = archive.in_epoch(self.epoch().number).await?;
            let look = async |shard| {
                let position = archive.last_segment_start(shard).await?.map_or(0, |it| it + 1);
                match archive.idle_mark(shard).await {
                    Ok(Some(mark)) => Ok((shard, mark.at.position.max(position), mark.watermark)),
                    Ok(None) | Err(ArchiveError::Damaged { .. }) => Ok((shard, position, 0)),
                    Err(error) => Err(error),
                }
            };
            let shards = stream::iter(archive.stream_names().await?);
            shards.map(look).buffer_unordered(STREAMS_AT_ONCE).try_collect::<Vec<_>>().await
        };
        let mut streams = BTreeMap::<u32, Traces>::new();
        for (shard, position, watermark) in self.stores.on_each(look_in).await?.concat() {
            let traces = streams.entry(shard).or_default();
            *traces = Traces {
                position: traces.position.max(position),
                watermark: traces.watermark.max(watermark),
            };
        }
        Ok(streams)
    }

    /// How many rotations and orders every store has had, by the witnesses' copies of their marks.
    pub async fn witnessed_counts(&self) -> Result<u32> {
        let counts = self.stores.on_each(|it| it.witnessed_counts(self.epoch().number)).await?;
        Ok(counts.into_iter().max().unwrap_or(0))
    }

    /// Fails if a stream of the present epoch has a gap beyond the frontier.
    pub(crate) async fn check_ends(&self, from: &Frontier) -> Result<()> {
        let (traces, deadline) = (self.traces().await?, Instant::now() + UPLOADS_END_WITHIN);
        loop {
            let ends = walk::ends(&self.stores, from, u64::MAX, 0).await?;
            match Gap::find(&traces, ends.into_iter().map(|it| it.cursor)) {
                None => return Ok(()),
                Some(Gap::Split { .. }) if Instant::now() < deadline => sleep(LOOK_AGAIN_AFTER).await,
                Some(gap) => return Err(Error::Gap(gap)),
            }
        }
    }

    /// Fails if the witnesses know of a rotation or an order that no store has. No later file would show that the last is lost.
    pub(crate) async fn check_last_changes(&self, issuer: PublicKey) -> Result<()> {
        let witnessed = ArchivedCounts::from(self.witnessed_counts().await?);
        self.check_changes(witnessed, issuer).await
    }

    /// Fails unless the stores have so many rotations and orders.
    pub(crate) async fn check_changes(&self, due: ArchivedCounts, issuer: PublicKey) -> Result<()> {
        let rotations = self.rotations(issuer).await?.len() as u32;
        if rotations < due.rotations {
            let name = names::rotation(self.epoch().number, rotations + 1);
            return Err(ArchiveError::Missing { name }.into());
        }
        self.orders(due.orders).await?.check_whole()
    }
}
