//! What a sealed file of IDs covers, and so when an ID's absence proves that it was never accepted.
//!
//! Expiry time is divided into periods of one length for the whole archive. A file covers an aligned span of 1, 16,
//! 256... periods. So an ID's expiry determines the few folders in which to look for it, and a long stretch of time,
//! such as the years before the ledger began, takes few files.

use std::{iter, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PaymentId;
use tollgate_topology::FineRange;

use crate::{BrokenRule, require};

const SPAN_FACTOR: u32 = 16;

/// When the payment expires, in Unix seconds.
pub fn expiry(id: &PaymentId) -> u32 {
    id.expiry().0
}

/// One row of a sealed file: what a node's history knows of an accepted payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AcceptedId {
    pub id: PaymentId,
    pub serial: u64,
    pub outputs: u16,
}

/// The expiries from `start` up to, but not including, `start + seconds`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ExpirySpan {
    pub start: u32,
    pub seconds: u32,
}

impl ExpirySpan {
    pub fn contains(&self, expiry: u32) -> bool {
        expiry.checked_sub(self.start).is_some_and(|offset| offset < self.seconds)
    }

    /// Every span that contains `expiry`, shortest first. At most eight.
    pub fn containing(expiry: u32, period_seconds: u32) -> impl Iterator<Item = Self> {
        iter::successors(Some(period_seconds), |seconds| seconds.checked_mul(SPAN_FACTOR))
            .map(move |seconds| Self { start: expiry - expiry % seconds, seconds })
    }

    /// The fewest spans that cover exactly `expiries`, in order. At most 30 of each length.
    pub fn tiling(expiries: Range<u32>, period_seconds: u32) -> Result<Vec<Self>, BrokenRule> {
        let Range { mut start, end } = expiries;
        let whole = start.is_multiple_of(period_seconds) && end.is_multiple_of(period_seconds);
        require(whole && start <= end, "only whole periods can be sealed")?;
        let mut spans = Vec::new();
        while start < end {
            let fits = |span: &Self| span.start == start && span.seconds <= end - start;
            let span =
                Self::containing(start, period_seconds).take_while(fits).last().expect("a period fits");
            start += span.seconds;
            spans.push(span);
        }
        Ok(spans)
    }
}

/// A sealed file's declaration that it lists every accepted ID in `range` that expires in `span`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    pub epoch: u32,
    pub range: FineRange,
    pub span: ExpirySpan,
}

impl Coverage {
    pub fn covers(&self, id: &PaymentId) -> bool {
        self.range.contains(id) && self.span.contains(expiry(id))
    }

    /// Whether two sorted lists have the same IDs wherever their coverages overlap. The files of a split's source shard
    /// and its new shard must agree in this way.
    pub fn agrees(&self, ids: &[AcceptedId], other: &Self, other_ids: &[AcceptedId]) -> bool {
        let ours = ids.iter().filter(|row| other.covers(&row.id));
        ours.eq(other_ids.iter().filter(|row| self.covers(&row.id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiling_is_exact_and_short_and_a_look_up_tries_each_of_its_spans() {
        for (start, end, period) in [(0, 1_800_000_000, 600), (7, u32::MAX, 1), (1200, 1800, 600)] {
            let spans = ExpirySpan::tiling(start..end, period).unwrap();
            assert!(spans.len() <= 240);
            let reached = spans.iter().fold(start, |next, span| {
                assert_eq!(span.start, next);
                let last = span.start + (span.seconds - 1);
                assert!(ExpirySpan::containing(last, period).any(|tried| tried == *span));
                assert!(span.contains(last) && !span.contains(last + 1));
                last + 1
            });
            assert_eq!(reached, end);
        }
        assert!(ExpirySpan::tiling(0..601, 600).is_err());
    }
}
