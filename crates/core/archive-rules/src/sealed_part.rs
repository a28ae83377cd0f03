//! What one read of a sealed file proves.

use std::ops::RangeInclusive;

use tollgate_payment::PaymentId;

use crate::{AcceptedId, Coverage, expiry};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    /// A sealed file lists the ID. The payment and its timestamp can be fetched by the serial.
    Accepted(AcceptedId),
    /// A sealed file covers this ID and does not list it. This is final.
    NeverAccepted,
    /// No sealed file covers this ID, which proves nothing.
    Unknown,
}

/// Every accepted ID that lies within both of these ranges.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SealedPart {
    pub ids: RangeInclusive<PaymentId>,
    pub expiries: RangeInclusive<u32>,
    /// Sorted. Those outside the ranges mean nothing.
    pub rows: Vec<AcceptedId>,
}

impl SealedPart {
    /// The rows of a file from the ID `first` until just before `next`. `None` is that end of the file.
    ///
    /// A file may reach past the expiry from which a later epoch answers, and then lists payments that the restore dropped.
    pub fn new(
        Coverage { range, span, .. }: Coverage,
        later_epoch_from: Option<u32>,
        (first, next): (Option<PaymentId>, Option<PaymentId>),
        rows: Vec<AcceptedId>,
    ) -> Self {
        let padded = |prefix: u64, byte| {
            let mut id = PaymentId([byte; 32]);
            id.0[..8].copy_from_slice(&prefix.to_be_bytes());
            id
        };
        let ids = first.unwrap_or(padded(range.first, 0))..=next.map_or(padded(range.last, u8::MAX), before);
        let last = span.start.saturating_add(span.seconds - 1);
        Self { ids, expiries: span.start..=later_epoch_from.map_or(last, |from| last.min(from - 1)), rows }
    }

    pub fn lookup(&self, id: &PaymentId) -> Lookup {
        if !self.ids.contains(id) || !self.expiries.contains(&expiry(id)) {
            return Lookup::Unknown;
        }
        let row = self.rows.binary_search_by_key(id, |row| row.id);
        row.map_or(Lookup::NeverAccepted, |row| Lookup::Accepted(self.rows[row]))
    }
}

fn before(mut id: PaymentId) -> PaymentId {
    let last = id.0.iter().rposition(|&byte| byte > 0).expect("a part has an ID below the next part's first");
    id.0[last] -= 1;
    id.0[last + 1..].fill(u8::MAX);
    id
}

#[cfg(test)]
mod tests {
    use tollgate_payment::Expiry;
    use tollgate_topology::FineRange;

    use super::*;
    use crate::ExpirySpan;

    #[test]
    fn a_file_does_not_answer_for_the_expiries_of_a_later_epoch() {
        let (range, span) = (FineRange { first: 0, last: u64::MAX }, ExpirySpan { start: 0, seconds: 64 });
        let row =
            |expiry| AcceptedId { id: PaymentId([1; 32]).with_expiry(Expiry(expiry)), serial: 1, outputs: 1 };
        let (kept, dropped) = (row(7), row(8));
        let part =
            SealedPart::new(Coverage { epoch: 0, range, span }, Some(8), (None, None), vec![kept, dropped]);
        assert_eq!(
            [kept, dropped].map(|row| part.lookup(&row.id)),
            [Lookup::Accepted(kept), Lookup::Unknown]
        );
    }
}
