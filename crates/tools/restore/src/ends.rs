//! How far the archive and the [tails](Tail) together reach in each range of IDs.
//!
//! A new shard counts on from its source's serial. So the shards that have held one ID number their payments in one series,
//! and tails fit together by range and serial alone, whatever they overlap or lack.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tollgate_archive::Tail;
use tollgate_export::StreamEnd;
use tollgate_topology::IdRange;

/// A tail without its payments.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Span {
    range: IdRange,
    after: u64,
    last: u64,
    /// That of the last payment, or zero.
    timestamp: u64,
    is_last: bool,
}

impl Span {
    pub fn of(tail: &Tail) -> Self {
        let Tail { range, after, is_last, .. } = *tail;
        let timestamp = tail.payments.last().map_or(0, |it| it.timestamp);
        Self { range, after, last: after + tail.payments.len() as u64, timestamp, is_last }
    }
}

/// The payments of a range's series that are at hand.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    pub range: IdRange,
    pub serial: u64,
    /// The lower serials that no source has.
    pub gaps: Vec<RangeInclusive<u64>>,
}

impl Held {
    pub fn has(&self, serial: u64) -> bool {
        serial <= self.serial && !self.gaps.iter().any(|it| it.contains(&serial))
    }

    pub fn in_gaps(&self) -> u64 {
        self.gaps.iter().map(|it| it.end() - it.start() + 1).sum()
    }
}

/// The end of a range that no known split divides.
#[derive(Debug, Clone)]
pub(crate) struct End {
    pub held: Held,
    /// Every payment of the range up to this time is held.
    pub watermark: u64,
    /// The end of the archived stream that the range is part of.
    pub archived: StreamEnd,
    /// Some source has shown the range's own shard, so its series is known up to where that shard began.
    pub is_seen: bool,
    /// The range has no payment beyond `held.serial`.
    pub is_last: bool,
}

/// `archived` covers all IDs, in order, and so does the result.
pub(crate) fn join(archived: &[StreamEnd], mut spans: Vec<Span>) -> Vec<End> {
    let ranges = archived.iter().map(|it| it.cursor.range).chain(spans.iter().map(|it| it.range));
    let firsts =
        Vec::from_iter(BTreeSet::from_iter(ranges.flat_map(|it| [it.first, it.last.wrapping_add(1)])));
    spans.sort_unstable_by_key(|it| it.after);
    let end = |(number, &first): (usize, &u32)| {
        let range = IdRange { first, last: firsts.get(number + 1).map_or(u32::MAX, |next| next - 1) };
        let archived = archived[archived.partition_point(|it| it.cursor.range.last < first)];
        let held = Held { range, serial: archived.cursor.serial, gaps: Vec::new() };
        let is_seen = archived.cursor.shard() == first;
        let mut end = End { held, watermark: archived.watermark, archived, is_seen, is_last: false };
        spans.iter().filter(|it| it.range.contains_prefix(first)).for_each(|span| end.extend(span));
        end
    };
    firsts.iter().enumerate().map(end).collect()
}

impl End {
    fn extend(&mut self, span: &Span) {
        if span.after > self.held.serial {
            self.held.gaps.push(self.held.serial + 1..=span.after);
        }
        self.held.serial = self.held.serial.max(span.last);
        if self.held.gaps.is_empty() {
            self.watermark = self.watermark.max(span.timestamp);
        }
        self.is_seen |= span.range.first == self.held.range.first;
        self.is_last |= span.is_last;
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};
    use tollgate_archive::StreamCursor;
    use tollgate_payment::LedgerId;

    use super::*;

    proptest! {
        /// Each step has a shard accept a payment or split. The archive has the first steps, and tails have some of all.
        #[test]
        fn a_range_holds_just_the_payments_of_some_source_and_all_up_to_its_watermark(
            steps in vec((any::<Index>(), 0..5u8, any::<bool>()), 1..30),
            archived_steps: Index,
        ) {
            let archived_steps = archived_steps.index(steps.len());
            let (mut shards, mut archived) = (vec![(IdRange::ALL, 0)], Vec::new());
            let (mut spans, mut payments) = (Vec::new(), Vec::new());
            for (step, (shard, kind, is_in_tail)) in steps.into_iter().enumerate() {
                let (shard, timestamp) = (shard.index(shards.len()), step as u64 + 1);
                if step == archived_steps {
                    let cursor = |&(range, serial)| StreamCursor::origin(LedgerId([0; 16]), 0, range, serial);
                    archived.extend(shards.iter().map(|it| StreamEnd { cursor: cursor(it), watermark: step as u64 }));
                }
                let (range, after) = shards[shard];
                if kind == 0 {
                    let halves = range.split(range.first.midpoint(range.last) + 1).unwrap();
                    shards.splice(shard..=shard, [(halves.0, after), (halves.1, after)]);
                    continue;
                }
                shards[shard].1 += 1;
                let span = Span { range, after, last: after + 1, timestamp, is_last: false };
                spans.extend(is_in_tail.then_some(span));
                payments.push((span, is_in_tail || step < archived_steps));
            }

            let ends = join(&archived, spans);
            prop_assert!(ends.is_sorted_by(|a, b| a.held.range.last + 1 == b.held.range.first));
            prop_assert!(crate::ranges::cover_all(ends.iter().map(|it| it.held.range.into()).collect()));
            for (payment, is_held) in payments {
                for End { held, watermark, .. } in ends.iter().filter(|it| it.held.range.overlaps(&payment.range)) {
                    prop_assert_eq!(held.has(payment.last), is_held);
                    prop_assert!(is_held || payment.timestamp > *watermark);
                }
            }
        }
    }
}
