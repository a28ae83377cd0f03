//! The runs that make up the history at one moment, and how to read them as one.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::{ControlFlow, Range},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_multiraft::disk::Authors;
use tollgate_topology::IdRange;

use super::{
    row::{GROUPS, HistoryKey, HistoryRow, expiry, group_of, groups_of, lowest_key, prefix},
    run::{LookUp, Patience, Run},
};
use crate::failure::Result;

/// A group's runs of fewer than [`SMALL_RUN_ROWS`] are merged once there are this many.
const MAX_SMALL_RUNS: usize = 8;
const SMALL_RUN_ROWS: u64 = 32_768;
/// A run is rewritten once the horizons have passed most of its rows, in all but one part in this many of its IDs.
/// Fewer than half of its rows are then left, and usually none.
const LEFT_SHARE: u64 = 4;

/// A range deletion: the rows of `range` that expire below `below` are ignored in every run whose number is
/// below `before`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Forgotten {
    pub range: IdRange,
    pub below: u64,
    pub before: u64,
}

impl Forgotten {
    pub fn applies_to(&self, run: &Run) -> bool {
        run.number() < self.before && run.expiries().start < self.below
    }
}

#[derive(Clone)]
pub struct Runs {
    /// Each group has its newest run first, since most hits are of recent payments.
    groups: Box<[Vec<Arc<Run>>; GROUPS]>,
    pub forgotten: Vec<Forgotten>,
}

impl Runs {
    pub fn new(forgotten: Vec<Forgotten>) -> Self {
        Self { groups: Box::new([const { Vec::new() }; GROUPS]), forgotten }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.groups.iter().flatten()
    }

    /// Runs must be added in the order of their numbers.
    pub fn add(&mut self, run: Run) {
        self.groups[group_of(run.expiries().start)].insert(0, Arc::new(run));
    }

    pub fn remove(&mut self, old: &Arc<Run>) {
        self.groups[group_of(old.expiries().start)].retain(|run| !Arc::ptr_eq(old, run));
    }

    pub fn get(&self, key: HistoryKey, authors: &Authors, patience: Patience) -> Result<LookUp> {
        for run in self.groups[group_of(expiry(key))].iter().filter(|run| run.may_have(key)) {
            let found = run.get(key, authors, patience)?.map(|it| it.filter(|row| self.is_kept(run, row)));
            if !matches!(found, Ok(None)) {
                return Ok(found);
            }
        }
        Ok(Ok(None))
    }

    /// Passes the rows from `from` on that expire in `expiries` and count for `authors` to `each`, ascending and once each,
    /// until the first eight bytes of their IDs pass `last` or `each` breaks off.
    pub fn scan(
        &self,
        (from, last): (HistoryKey, u64),
        expiries: Range<u64>,
        authors: &Authors,
        mut each: impl FnMut(HistoryRow) -> ControlFlow<()>,
    ) -> Result<()> {
        let overlaps =
            |run: &&Arc<Run>| run.expiries().start < expiries.end && expiries.start < run.expiries().end;
        let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
        let runs = groups_of(&expiries).flat_map(|group| &self.groups[group]);
        for (source, run) in runs.filter(overlaps).enumerate() {
            let mut reader = run.read_from(from)?;
            heads.extend(reader.next_row()?.map(|row| Reverse((row, source))));
            readers.push((run, reader));
        }

        let mut previous = None;
        while let Some(mut head) = heads.peek_mut().filter(|head| head.0.0.key[0] <= last) {
            let Reverse((row, source)) = *head;
            let (run, reader) = &mut readers[source];
            match reader.next_row()? {
                Some(next) => *head = Reverse((next, source)),
                None => drop(PeekMut::pop(head)),
            }
            let is_wanted = expiries.contains(&expiry(row.key)) && row.counts_for(authors);
            if is_wanted && previous != Some(row.key) && self.is_kept(run, &row) {
                previous = Some(row.key);
                if each(row).is_break() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// The runs of one group that are due to be replaced by a single run with their remaining rows.
    pub fn due_for_compaction(&self) -> impl Iterator<Item = Vec<Arc<Run>>> {
        let due = |runs: &Vec<Arc<Run>>| {
            let is_small = |run: &Run| run.rows() < SMALL_RUN_ROWS;
            let is_crowded = runs.iter().filter(|run| is_small(run)).count() >= MAX_SMALL_RUNS;
            let is_spent = |run: &Run| {
                // A few rows that expire far later than the others must not keep the whole run.
                let left = self.remembered(run, IdRange::ALL, run.late_expiry());
                let left: u64 = left.iter().map(|&it| run.rows_in(it)).sum();
                left * LEFT_SHARE <= run.rows()
            };
            Vec::from_iter(runs.iter().filter(|run| (is_crowded && is_small(run)) || is_spent(run)).cloned())
        };
        self.groups.iter().map(due).filter(|runs| !runs.is_empty())
    }

    /// The rows of these runs that are not forgotten, ascending and once each. It skips the forgotten ranges.
    pub fn rows_left(&self, runs: &[Arc<Run>]) -> Result<Vec<HistoryRow>> {
        let mut rows = Vec::new();
        for run in runs {
            for part in self.remembered(run, IdRange::ALL, run.expiries().end - 1) {
                let mut reader = run.read_from(lowest_key(part))?;
                while let Some(row) = reader.next_row()?.filter(|row| prefix(row.key) <= part.last) {
                    rows.extend(self.is_kept(run, &row).then_some(row));
                }
            }
        }
        rows.sort();
        rows.dedup();
        Ok(rows)
    }

    /// False only if no row of `range` that expires below `below` is left.
    pub fn may_have_rows(&self, range: IdRange, below: u64) -> Result<bool> {
        for run in self.iter().filter(|run| run.expiries().start < below) {
            for part in self.remembered(run, range, run.expiries().end - 1) {
                let first = run.read_from(lowest_key(part))?.next_row()?;
                if first.is_some_and(|row| part.contains_prefix(prefix(row.key))) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The parts of `range` in which this run's rows that expire at `expiry` are not forgotten.
    fn remembered(&self, run: &Run, range: IdRange, expiry: u64) -> Vec<IdRange> {
        let mut left = vec![range];
        for forgotten in self.forgotten_in(run).filter(|it| expiry < it.below) {
            left = left.iter().flat_map(|range| range.without(&forgotten.range)).collect();
        }
        left
    }

    fn is_kept(&self, run: &Run, row: &HistoryRow) -> bool {
        !self
            .forgotten_in(run)
            .any(|it| it.range.contains_prefix(prefix(row.key)) && expiry(row.key) < it.below)
    }

    fn forgotten_in(&self, run: &Run) -> impl Iterator<Item = &Forgotten> {
        self.forgotten.iter().filter(move |forgotten| forgotten.applies_to(run))
    }
}
