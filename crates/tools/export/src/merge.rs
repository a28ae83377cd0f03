//! Merging runs, and cancelling each spend against its coin.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, binary_heap::PeekMut};

use tollgate_archive::exports::CoinRow;
use tollgate_topology::FineRange;

use crate::manifest::Run;
use crate::run::RunReader;
use crate::stores::Stores;
use crate::{Limits, Result, Violation};

const BATCH_ROWS: usize = 4096;
const MAX_CHUNK_BYTES: usize = 4 << 20;

/// The rows that some runs have in a range, in order. It must not be used after an error.
pub(crate) struct Merge {
    inputs: Vec<(RunReader, std::vec::IntoIter<CoinRow>)>,
    /// The place of the next row of each input that has one, with the input's number.
    heads: BinaryHeap<Reverse<(u64, usize)>>,
}

impl Merge {
    pub async fn open(runs: &[(Stores, Run)], range: FineRange, limits: Limits) -> Result<Self> {
        let chunk_bytes = MAX_CHUNK_BYTES.min(limits.buffer_bytes / 2 / runs.len().max(1));
        let readers =
            Vec::from_iter(runs.iter().map(|(stores, run)| RunReader::new(stores, run, range, chunk_bytes)));
        let mut merge = Self { inputs: Vec::new(), heads: BinaryHeap::new() };
        for mut reader in readers {
            let rows = reader.next().await?;
            merge.heads.extend(rows.first().map(|row| Reverse((row.place(), merge.inputs.len()))));
            merge.inputs.push((reader, rows.into_iter()));
        }
        Ok(merge)
    }

    /// The next rows, with all those of each place among them.
    pub async fn next(&mut self) -> Result<Option<Vec<CoinRow>>> {
        let mut batch: Vec<CoinRow> = Vec::with_capacity(BATCH_ROWS + BATCH_ROWS / 8);
        while let Some(mut head) = self.heads.peek_mut() {
            let Reverse((place, input)) = *head;
            if batch.len() >= BATCH_ROWS && batch.last().is_some_and(|last| last.place() != place) {
                break;
            }
            let (reader, rows) = &mut self.inputs[input];
            while rows.as_slice().first().is_some_and(|row| row.place() == place) {
                batch.extend(rows.next());
            }
            if rows.as_slice().is_empty() {
                *rows = reader.next().await?.into_iter();
            }
            match rows.as_slice().first() {
                Some(row) => *head = Reverse((row.place(), input)),
                None => _ = PeekMut::pop(head),
            }
        }
        order_within_places(&mut batch);
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// The next coins that no row spends, if these runs are the whole ledger.
    pub async fn next_unspent(&mut self) -> Result<Option<Vec<CoinRow>>> {
        while let Some(rows) = self.next().await? {
            let unspent = cancel(&rows)?;
            if !unspent.is_empty() {
                return Ok(Some(unspent));
            }
        }
        Ok(None)
    }
}

/// Finishes a sort that has compared only places, which is far quicker than comparing whole IDs.
pub(crate) fn order_within_places(rows: &mut [CoinRow]) {
    for rows in rows.chunk_by_mut(|a, b| a.place() == b.place()) {
        if rows.iter().all(|row| row.payment == rows[0].payment) {
            rows.sort_unstable_by_key(|row| (row.output, row.spent));
        } else {
            rows.sort_unstable();
        }
    }
}

/// Every coin must be made once, and spent at most once, as it was made.
fn cancel(sorted: &[CoinRow]) -> Result<Vec<CoinRow>, Violation> {
    let mut unspent = Vec::with_capacity(sorted.len());
    for rows in sorted.chunk_by(|a, b| a.output == b.output && a.payment == b.payment) {
        let violation = match rows {
            [first, ..] if first.spent => Violation::NoCoin,
            [coin] => {
                unspent.push(*coin);
                continue;
            }
            [_, second, ..] if !second.spent => Violation::MadeTwice,
            [coin, spend] if coin.coin() == spend.coin() => continue,
            [_, _] => Violation::Misstated,
            _ => Violation::SpentTwice,
        };
        return Err(violation(rows[0].coin().coin));
    }
    Ok(unspent)
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Expiry, Input, PaymentId, PublicKey};

    use super::*;

    #[test]
    fn payments_that_share_a_place_are_kept_apart() {
        let row = |(expiry, output, spent)| {
            let payment = PaymentId([1; 32]).with_expiry(Expiry(expiry));
            CoinRow::new(Input::new(payment.coin(output), PublicKey([2; 32]), Amount::new(3).unwrap()), spent)
        };
        let mut rows = [(1, 0, true), (2, 0, false), (1, 1, false), (1, 0, false)].map(row);
        order_within_places(&mut rows);
        assert_eq!(cancel(&rows).unwrap(), [(1, 1, false), (2, 0, false)].map(row));
    }
}
