//! Reading back what a shard has archived, one file at a time, so that a loss shows before somebody needs the file.
//!
//! A shard knows how far its stream and its sealed IDs must reach, so even the loss of the newest file is found. The
//! walk saves nothing. It begins at a random place instead, so that frequent restarts do not keep it from old files.

use tollgate_archive_rules::{Accepted, AcceptedId, StreamCursor, names};
use tollgate_payment::{Expiry, PaymentId};
use tollgate_topology::{FineRange, IdRange};

use crate::{Archive, Depth, Error, Result};

/// What a replica knows that the archive must hold of its shard.
#[derive(Debug, Clone, Copy)]
pub struct Extent {
    pub range: IdRange,
    /// The stream must reach this cursor.
    pub archived: Option<StreamCursor>,
    /// Sealed files must cover every expiry below this.
    pub horizon: Expiry,
}

/// A file that the archive must have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DueFile {
    Origin {
        shard: u32,
    },
    Segment(StreamCursor),
    /// Any sealed file that covers this ID.
    Sealed(PaymentId),
}

/// A place in one shard's files. Streams are read forwards, and sealed files from the horizon backwards.
#[derive(Debug, Clone, Copy)]
pub struct Walk {
    pub file: DueFile,
    /// The sealed files that were read for the present expiry cover every expiry from this one up to it.
    covered_from: u32,
}

impl Walk {
    fn at(file: DueFile) -> Self {
        Self { file, covered_from: 0 }
    }

    /// The start of the shard's stream, unless nothing has been archived. A walk from there comes to whatever is wrong.
    pub fn from_origin(extent: &Extent) -> Option<Self> {
        Some(Self::at(DueFile::Origin { shard: extent.archived?.shard() }))
    }
}

impl Archive {
    /// A random place in the shard's stream, unless nothing has been archived. It fails if it meets a damaged file.
    pub async fn stream_walk(&self, extent: &Extent) -> Result<Option<Walk>> {
        let Some(end) = extent.archived else { return Ok(None) };
        let serial = end.serial.saturating_sub(rand::random_range(1..=end.position));
        match self.last_segment_from(end.epoch, end.shard(), end.position - 1, serial).await {
            Ok(Some(segment)) => Ok(Some(Walk::at(DueFile::Segment(segment.header().start)))),
            Err(error) if error.is_transient() || matches!(error, Error::Damaged { .. }) => Err(error),
            Ok(None) | Err(_) => Ok(Walk::from_origin(extent)),
        }
    }

    /// A random place among the shard's sealed files, unless it has none.
    pub fn sealed_walk(&self, extent: &Extent) -> Option<Walk> {
        let newest = extent.horizon.0.checked_sub(1)?;
        let expiry = rand::random_range(self.ledger().founded().min(newest)..=newest);
        Some(Walk::at(DueFile::Sealed(sealed_at(FineRange::from(extent.range).first, expiry))))
    }

    /// Checks the file at which the walk stands. Returns the next place, and about how many bytes of rows were read.
    pub async fn verify(&self, walk: Walk, extent: &Extent, depth: Depth) -> Result<(Walk, usize)> {
        let result = match walk.file {
            DueFile::Origin { shard } => {
                let name = names::origin(self.epoch().number, shard);
                let origin =
                    self.read_small(&name).await.and_then(|it| it.ok_or_else(|| Error::missing(&name)));
                origin.map(|origin| (Walk::at(DueFile::Segment(origin)), 0))
            }
            DueFile::Segment(start) => self.verify_segment(start, extent, depth).await,
            DueFile::Sealed(id) => self.verify_sealed(id, walk.covered_from, extent, depth).await,
        };
        // If the whole archive is away, that is an outage and no loss.
        if result.is_err() && self.check_present().await.is_err() {
            return Err(Error::Busy);
        }
        result
    }

    async fn verify_segment(
        &self,
        start: StreamCursor,
        extent: &Extent,
        depth: Depth,
    ) -> Result<(Walk, usize)> {
        let name = names::segment(&start);
        let found = match depth {
            Depth::Headers => self.read_index::<Accepted>(&name).await?.map(|index| (index.header, 0)),
            Depth::Everything => (self.read_segment(&name).await?)
                .map(|it| (it.header, it.payments.iter().map(|payment| payment.signed.len()).sum())),
        };
        let (header, bytes) = found.ok_or_else(|| Error::missing(&name))?;
        let last = extent.archived.filter(|last| last.position <= header.end.position);
        if header.start != start
            || last.is_some_and(|it| it.position == header.end.position && it != header.end)
        {
            return Err(Error::damaged(&name, "it is not a part of the shard's hash chain"));
        }
        let next = if last.is_some() {
            DueFile::Origin { shard: start.shard() }
        } else {
            DueFile::Segment(header.end)
        };
        Ok((Walk::at(next), bytes))
    }

    async fn verify_sealed(
        &self,
        id: PaymentId,
        covered_from: u32,
        extent: &Extent,
        depth: Depth,
    ) -> Result<(Walk, usize)> {
        let coverage = self.coverage_of(&id).await?;
        let coverage = coverage.ok_or_else(|| Error::missing(&format!("a sealed file that covers {id}")))?;
        let name = names::sealed(&coverage);
        let rows = match depth {
            Depth::Headers => self.read_index::<AcceptedId>(&name).await?.map(|_| 0),
            Depth::Everything => self.read_sealed(&coverage).await?.map(|rows| rows.len()),
        };
        let bytes = rows.ok_or_else(|| Error::missing(&name))? * size_of::<AcceptedId>();
        let (range, covered_from) = (FineRange::from(extent.range), covered_from.max(coverage.span.start));
        let next = if coverage.range.last < range.last {
            Walk { file: DueFile::Sealed(sealed_at(coverage.range.last + 1, id.expiry().0)), covered_from }
        } else {
            let below = if covered_from > 0 { covered_from } else { extent.horizon.0 };
            Walk::at(DueFile::Sealed(sealed_at(range.first, below.saturating_sub(1))))
        };
        Ok((next, bytes))
    }
}

/// An ID that only stands for its first eight bytes and its expiry.
pub(crate) fn sealed_at(place: u64, expiry: u32) -> PaymentId {
    let mut id = PaymentId([0; 32]);
    id.0[..8].copy_from_slice(&place.to_be_bytes());
    id.with_expiry(Expiry(expiry))
}
