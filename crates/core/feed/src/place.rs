//! A place in one shard's stream, and how records move it on.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::{Accepted, EpochCut, Record, StreamCursor};
use tollgate_topology::IdRange;

use crate::{FeedBatch, FeedError, FeedFilter};

/// A place between two records. Unlike the archive's cursor it has no hash, so it can lie anywhere in a spool.
///
/// A shard's timestamps ascend, and a split's new shard carries on from its source's. So the watermark divides the
/// payments of the range exactly: those at or below it come before this place, and all the others after.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedPlace {
    pub epoch: u32,
    /// The shard's range at this place.
    pub range: IdRange,
    /// How many records of the stream come before.
    pub position: u64,
    /// The serial of the last payment before.
    pub serial: u64,
    pub watermark: u64,
    /// True if the epoch is over, and its cut keeps nothing more of this stream.
    pub is_ended: bool,
}

impl FeedPlace {
    pub(crate) fn origin(epoch: u32, range: IdRange, serial: u64, watermark: u64) -> Self {
        Self { epoch, range, position: 0, serial, watermark, is_ended: false }
    }

    /// The name of the shard and of its stream.
    pub fn shard(&self) -> u32 {
        self.range.first
    }

    pub(crate) fn descends_from(&self, before: &Self) -> bool {
        let is_inside = before.range.first <= self.range.first && self.range.last <= before.range.last;
        is_inside
            && self.epoch == before.epoch
            && self.serial >= before.serial
            && self.watermark >= before.watermark
    }

    /// Moves past `records`, which follow this place, or only as far as the first split among them. `watermark` holds
    /// after the last record, or is zero. `cut` is given if the epoch is over, and says where its streams end.
    pub fn advance(
        self,
        records: impl IntoIterator<Item = Record>,
        mut watermark: u64,
        cut: Option<&EpochCut>,
        filter: &FeedFilter,
    ) -> Result<FeedBatch, FeedError> {
        let (mut place, mut payments, mut new_shard) = (self, Vec::new(), None);
        let diverged =
            || FeedError::RolledBack(format!("shard {:08x} has other records after it", self.shard()));
        for record in records {
            match record {
                Record::Payment(payment) => {
                    let follows = payment.serial == place.serial + 1 && payment.timestamp > place.watermark;
                    if !follows || !place.range.contains(&payment.id) {
                        return Err(diverged());
                    }
                    if cut.is_some_and(|cut| !cut.keeps(self.shard(), payment.serial, payment.timestamp)) {
                        (place.is_ended, watermark) = (true, payment.timestamp - 1);
                        break;
                    }
                    place.position += 1;
                    (place.serial, place.watermark) = (payment.serial, payment.timestamp);
                    payments.extend(filter.wants(&payment).then_some(payment));
                }
                // A shard that the cut does not list keeps nothing, not even its splits.
                Record::Split(_) if matches!(cut, Some(EpochCut::Serials(last)) if !last.contains_key(&self.shard())) =>
                {
                    (place.is_ended, watermark) = (true, 0);
                    break;
                }
                Record::Split(split) => {
                    let (lower, upper) = place.range.split(split.at).ok_or_else(diverged)?;
                    (place.range, place.position, watermark) = (lower, place.position + 1, split.watermark);
                    new_shard = Some(upper);
                    break;
                }
            }
        }
        place.watermark = place.watermark.max(watermark);
        if let Some(&EpochCut::Time(time)) = cut
            && place.watermark >= time
        {
            (place.watermark, place.is_ended) = (time, true);
        }
        let new_shard = new_shard.map(|range| Self { range, position: 0, ..place });
        Ok(self.batch(payments, [place].into_iter().chain(new_shard), filter))
    }

    /// Jumps over records that the filter does not want. `cursors` are the place in this stream, and then the origins of
    /// the streams that split from it on the way there, in the order of their ranges.
    pub fn skip_to(self, cursors: &[StreamCursor], filter: &FeedFilter) -> FeedBatch {
        let place = |&StreamCursor { range, position, serial, .. }| Self { range, position, serial, ..self };
        self.batch(Vec::new(), cursors.iter().map(place), filter)
    }

    /// The batch for a stream of a past epoch that has no more records, or `None` if some that the cut keeps are missing.
    /// `watermark` holds at this place.
    pub fn end(self, watermark: u64, cut: &EpochCut) -> Option<FeedBatch> {
        let watermark = match cut {
            EpochCut::Time(time) => (watermark.max(self.watermark) >= *time).then_some(*time)?,
            EpochCut::Serials(last) => {
                last.get(&self.shard()).is_none_or(|last| self.serial >= *last).then_some(self.watermark)?
            }
        };
        let after = vec![Self { watermark, is_ended: true, ..self }];
        Some(FeedBatch::Stream { before: self, payments: Vec::new(), after })
    }

    /// Fails if the reader has been given a payment or a watermark that the cut has since undone.
    pub fn check_kept(&self, cut: &EpochCut) -> Result<(), FeedError> {
        let (shard, epoch) = (self.shard(), self.epoch);
        let why = match cut {
            EpochCut::Time(time) if self.watermark > *time => {
                format!("epoch {epoch} was cut at timestamp {time}")
            }
            EpochCut::Serials(last) if self.position > 0 && !cut.keeps(shard, self.serial, 0) => {
                format!(
                    "epoch {epoch} was cut at serial {} of shard {shard:08x}",
                    last.get(&shard).unwrap_or(&0)
                )
            }
            _ => return Ok(()),
        };
        Err(FeedError::RolledBack(why))
    }

    fn batch(
        self,
        payments: Vec<Accepted>,
        after: impl Iterator<Item = Self>,
        filter: &FeedFilter,
    ) -> FeedBatch {
        let after = after.filter(|place| place.range.overlaps(&filter.range)).collect();
        FeedBatch::Stream { before: self, payments, after }
    }
}
