//! The runs that make up the history at one moment, and how to read them as one.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::ControlFlow,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::IdRange;

use super::{
    row::{Key, Row, key, lowest_id, prefix},
    run::Run,
};
use crate::failure::Result;

/// A range deletion: the rows of `range` are ignored in every run whose number is below `before`.
///
/// A merge takes its output's number when it begins, and omits what was forgotten by then. A range that is
/// forgotten during the merge has a higher `before`, so it applies to the output too.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Forgotten {
    pub range: IdRange,
    pub before: u64,
}

#[derive(Clone)]
pub struct Runs {
    /// Newest first, since most hits are of recent payments.
    pub runs: Vec<Arc<Run>>,
    pub forgotten: Vec<Forgotten>,
}

impl Runs {
    pub fn get(&self, key: Key) -> Result<Option<Row>> {
        for run in self.runs.iter().filter(|run| run.may_have(key)) {
            if let Some(row) = run.get(key)?.filter(|row| self.counts(run, row)) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Passes the rows from `from` on to `each`, ascending and once each, until it breaks off.
    pub fn scan(&self, from: Key, mut each: impl FnMut(Row) -> Result<ControlFlow<()>>) -> Result<()> {
        let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
        for (source, run) in self.runs.iter().enumerate() {
            let mut reader = run.read_from(from)?;
            heads.extend(reader.next_row()?.map(|row| Reverse((row, source))));
            readers.push(reader);
        }

        let mut last = None;
        while let Some(mut head) = heads.peek_mut() {
            let Reverse((row, source)) = *head;
            match readers[source].next_row()? {
                Some(next) => *head = Reverse((next, source)),
                None => drop(PeekMut::pop(head)),
            }
            if last != Some(row.key) && self.counts(&self.runs[source], &row) {
                last = Some(row.key);
                if each(row)?.is_break() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Estimates how many of the run's rows are not forgotten.
    pub fn rows_left(&self, run: &Run) -> u64 {
        let left = self.remembered(run, IdRange::ALL);
        left.into_iter().map(|range| run.rows_in(range)).sum::<u64>().min(run.rows())
    }

    /// Unlike a scan, this does not read its way through rows that are forgotten and not yet freed.
    pub fn has_rows_in(&self, range: IdRange) -> Result<bool> {
        for run in &self.runs {
            for part in self.remembered(run, range) {
                let first = run.read_from(key(&lowest_id(part.first)))?.next_row()?;
                if first.is_some_and(|row| part.contains_prefix(prefix(row.key))) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The parts of `range` that are not forgotten in this run.
    fn remembered(&self, run: &Run, range: IdRange) -> Vec<IdRange> {
        let mut left = vec![range];
        for forgotten in self.forgotten_in(run) {
            left = left.iter().flat_map(|range| range.without(&forgotten)).collect();
        }
        left
    }

    fn counts(&self, run: &Run, row: &Row) -> bool {
        !self.forgotten_in(run).any(|range| range.contains_prefix(prefix(row.key)))
    }

    fn forgotten_in(&self, run: &Run) -> impl Iterator<Item = IdRange> {
        let applies = move |forgotten: &&Forgotten| run.number() < forgotten.before;
        self.forgotten.iter().filter(applies).map(|forgotten| forgotten.range)
    }
}
