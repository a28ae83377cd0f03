//! How far a reader has come in all the shards that it reads.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::{Accepted, Epoch};
use tollgate_payment::LedgerId;
use tollgate_topology::IdRange;

use crate::{FeedError, FeedPlace};

/// Invariants:
/// 1. The places are of one epoch and do not overlap, and each overlaps the cursor's range.
/// 2. They cover the range, unless the cursor is new or is a [part](Self::part) of another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedCursor {
    pub(crate) ledger: Option<LedgerId>,
    pub(crate) range: IdRange,
    pub(crate) since: u64,
    /// See [`Self::at_present`]. It is zero for other cursors.
    pub(crate) began: u64,
    /// See [`Self::issued_in`]. It is left out where the places' epoch says the same.
    pub(crate) issued_in: Option<u32>,
    /// The place of each shard, keyed by the shard's first prefix.
    pub(crate) places: BTreeMap<u32, FeedPlace>,
}

/// One step of a cursor.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedBatch {
    /// An epoch begins with these shards.
    Epoch {
        ledger: LedgerId,
        places: Vec<FeedPlace>,
        /// The cluster's own epoch, if that is a later one. Nodes never send each other this kind of batch.
        #[borsh(skip)]
        issued_in: Option<u32>,
    },
    /// One shard moves on, past these payments and any that were filtered out. A split leaves several places.
    Stream { before: FeedPlace, payments: Vec<Accepted>, after: Vec<FeedPlace> },
}

impl FeedBatch {
    /// The places that it adds to the cursor.
    pub fn places(&self) -> &[FeedPlace] {
        match self {
            Self::Epoch { places, .. } | Self::Stream { after: places, .. } => places,
        }
    }

    /// Batches that together take the same step. None has more than `most_bytes` of payments, unless it has only one.
    pub fn into_pieces(self, most_bytes: usize) -> Vec<Self> {
        let Self::Stream { mut before, payments: all, after } = self else { return vec![self] };
        let (mut pieces, mut payments, mut bytes) = (Vec::new(), Vec::<Accepted>::new(), 0);
        for payment in all {
            if let Some(last) = payments.last().filter(|_| bytes + payment.signed.len() > most_bytes) {
                // A batch ends at a split, so every record up to here is a payment.
                let position = before.position + (last.serial - before.serial);
                let place = FeedPlace { position, serial: last.serial, watermark: last.timestamp, ..before };
                pieces.push(Self::Stream {
                    before,
                    payments: std::mem::take(&mut payments),
                    after: vec![place],
                });
                (before, bytes) = (place, 0);
            }
            bytes += payment.signed.len();
            payments.push(payment);
        }
        pieces.push(Self::Stream { before, payments, after });
        pieces
    }

    pub fn into_payments(self) -> Vec<Accepted> {
        match self {
            Self::Epoch { .. } => Vec::new(),
            Self::Stream { payments, .. } => payments,
        }
    }
}

/// Every payment, from the beginning of the ledger.
impl Default for FeedCursor {
    fn default() -> Self {
        Self::new(IdRange::ALL, 0)
    }
}

impl FeedCursor {
    /// For the payments whose IDs lie in `range`, and whose timestamps are above `since`, in Unix microseconds.
    pub fn new(range: IdRange, since: u64) -> Self {
        Self { ledger: None, range, since, began: 0, issued_in: None, places: BTreeMap::new() }
    }

    /// For the payments that a shard accepts after it is first read, and any with timestamps above `clock`.
    ///
    /// No `since` can say "from now on". Timestamps follow ledger time, which is behind after an outage, and the reader's
    /// clock may be ahead.
    pub fn at_present(range: IdRange, clock: u64) -> Self {
        Self { began: clock, ..Self::new(range, 0) }
    }

    /// `None` until the first batch.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.ledger
    }

    pub fn range(&self) -> IdRange {
        self.range
    }

    pub fn since(&self) -> u64 {
        self.since
    }

    /// `None` until the first batch.
    pub fn epoch(&self) -> Option<u32> {
        self.places().next().map(|place| place.epoch)
    }

    /// The epoch of the cluster that gave the cursor, which is later than [`Self::epoch`] while it reads a restored past.
    /// If that cluster turns out to have gone back, the cursor is refused.
    pub fn issued_in(&self) -> Option<u32> {
        self.issued_in.max(self.epoch())
    }

    /// For a cursor whose `since` is a time that this epoch's cluster gave. That time is then doubted as its cursors are.
    pub fn as_issued_in(self, epoch: u32) -> Self {
        Self { issued_in: Some(epoch).filter(|it| Some(*it) > self.epoch()), ..self }
    }

    /// In the order of their ranges.
    pub fn places(&self) -> impl Iterator<Item = &FeedPlace> {
        self.places.values()
    }

    /// Every wanted payment with a timestamp at or below this has been read. It never falls.
    pub fn complete_until(&self) -> u64 {
        self.places().map(|place| place.watermark).min().unwrap_or(0)
    }

    /// The same, for the payments whose IDs lie in `range`.
    pub fn complete_in(&self, range: IdRange) -> u64 {
        let places = self.places.range(..=range.last).rev().map(|(_, place)| place);
        places
            .take_while(|place| place.range.overlaps(&range))
            .map(|place| place.watermark)
            .min()
            .unwrap_or(0)
    }

    /// Whether the cursor has passed this payment. A reader that has gone back to an older cursor can use this to
    /// recognise duplicates.
    pub fn has_passed(&self, payment: &Accepted) -> bool {
        let place = self.places.range(..=payment.id.prefix()).next_back();
        place.is_some_and(|(_, place)| {
            place.range.contains(&payment.id) && payment.timestamp <= place.watermark
        })
    }

    /// A cursor with only some of the places, so that they can be read from a different node than the rest. Apply the
    /// batches that it brings to the whole cursor.
    pub fn part(&self, places: impl IntoIterator<Item = FeedPlace>) -> Self {
        let places = places.into_iter().map(|place| (place.shard(), place)).collect();
        Self { places, ..*self }
    }

    /// Whether the next batch must begin an epoch: the cursor is new, or has reached the end of every stream.
    pub fn awaits_epoch(&self) -> bool {
        self.places.is_empty()
            || (self.places().all(|place| place.is_ended) && covers(self.places(), self.range))
    }

    /// Whether it is new, or has a place for all of its range. A [part](Self::part) is not whole.
    pub(crate) fn is_whole(&self) -> bool {
        self.ledger.is_none() || covers(self.places(), self.range)
    }

    /// The batch that takes a cursor which [awaits an epoch](Self::awaits_epoch) into the next one.
    pub fn begin_epoch(&self, ledger: LedgerId, epoch: &Epoch, cluster_epoch: u32) -> FeedBatch {
        let roots = epoch.roots.iter().filter(|root| root.range.overlaps(&self.range));
        let watermark = self.complete_until();
        let places = roots.map(|root| FeedPlace::origin(epoch.number, root.range, root.serial, watermark));
        let issued_in = Some(cluster_epoch).filter(|it| *it > epoch.number);
        FeedBatch::Epoch { ledger, places: places.collect(), issued_in }
    }

    /// Moves the cursor past the batch. A batch that does not start exactly at the cursor would leave a gap or a
    /// duplicate, so it is refused and changes nothing.
    pub fn apply(&mut self, batch: &FeedBatch) -> Result<(), FeedError> {
        let places = batch.places();
        let (follows, replaced) = match batch {
            FeedBatch::Epoch { ledger, .. } => {
                let is_later = places.iter().all(|place| Some(place.epoch) > self.epoch());
                (self.awaits_epoch() && is_later && self.ledger.is_none_or(|own| own == *ledger), self.range)
            }
            FeedBatch::Stream { before, .. } => {
                let descends = places.iter().all(|place| place.descends_from(before));
                (self.places.get(&before.shard()) == Some(before) && descends, before.range)
            }
        };
        let wanted =
            IdRange { first: replaced.first.max(self.range.first), last: replaced.last.min(self.range.last) };
        if !follows || !covers(places.iter(), wanted) {
            return Err(FeedError::Unavailable("a batch does not follow on from the cursor".into()));
        }
        match batch {
            FeedBatch::Epoch { ledger, issued_in, .. } => {
                (self.ledger, self.issued_in, self.places) = (Some(*ledger), *issued_in, BTreeMap::new())
            }
            FeedBatch::Stream { before, .. } => _ = self.places.remove(&before.shard()),
        }
        self.places.extend(places.iter().map(|place| (place.shard(), *place)));
        Ok(())
    }
}

/// Whether the places adjoin in order, and are just those that it takes to cover `range`.
fn covers<'a>(mut places: impl Iterator<Item = &'a FeedPlace>, range: IdRange) -> bool {
    let Some(first) = places.next().filter(|place| place.range.contains_prefix(range.first)) else {
        return false;
    };
    let last = places.try_fold(first.range.last, |last, place| {
        (last < range.last && place.range.first == last + 1).then_some(place.range.last)
    });
    last.is_some_and(|last| last >= range.last)
}
