//! What a segment says of its payments in its first bytes, so that a [reader of all streams](crate::recent) can pass it by.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::Accepted;
use tollgate_payment::Payment;
use tollgate_topology::IdRange;

/// They take 4 KiB, and show every stretch without an input that is wider than a 512th of all IDs.
const MOST_RANGES: usize = 512;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Reach {
    /// The highest timestamp.
    pub latest: u64,
    /// The parent of every input lies in one of these.
    pub spent: Vec<IdRange>,
}

impl Reach {
    /// `None` if there is no payment, or one cannot be read.
    pub fn of(payments: &[Accepted]) -> Option<Self> {
        let mut prefixes = Vec::with_capacity(2 * payments.len());
        for Accepted { id, signed, .. } in payments {
            prefixes
                .extend(Payment::from_peer(*id, signed.clone())?.inputs().map(|it| it.coin.payment.prefix()));
        }
        Some(Self { latest: payments.iter().map(|it| it.timestamp).max()?, spent: cover(prefixes) })
    }
}

/// Leaves out the widest gaps.
fn cover(mut prefixes: Vec<u32>) -> Vec<IdRange> {
    prefixes.sort_unstable();
    let mut gaps = Vec::from_iter(prefixes.windows(2).map(|pair| Reverse(pair[1] - pair[0])));
    let bridged = if gaps.len() < MOST_RANGES { 0 } else { gaps.select_nth_unstable(MOST_RANGES - 1).1.0 };
    let runs = prefixes.chunk_by(|low, high| high - low <= bridged);
    runs.map(|run| IdRange { first: run[0], last: run[run.len() - 1] }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_ranges_cover_every_input_and_leave_out_a_shard_that_has_none() {
        let idle = IdRange { first: 1 << 30, last: (1 << 30) + (1 << 23) };
        for count in [0, 1, 511, 512, 513, 514, 515, 20_000u32] {
            let prefixes = (0..count).map(|n| n.wrapping_pow(3).wrapping_mul(2_654_435_761));
            let prefixes = Vec::from_iter(prefixes.filter(|it| !idle.contains_prefix(*it)));
            let ranges = cover(prefixes.clone());
            assert!(ranges.len() <= MOST_RANGES && !ranges.iter().any(|it| it.overlaps(&idle)));
            assert!(prefixes.iter().all(|prefix| ranges.iter().any(|it| it.contains_prefix(*prefix))));
        }
    }
}
