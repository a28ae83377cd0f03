//! The runs that make up the history at one moment, and how to read them as one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, binary_heap::PeekMut},
    ops::{ControlFlow, Range},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::IdRange;

use super::{
    row::{HistoryKey, HistoryRow, expiry, group_of, key, lowest_id, prefix},
    run::Run,
};
use crate::failure::Result;

/// A group's runs of fewer than [`SMALL_RUN_ROWS`] are merged once there are this many.
const MAX_SMALL_RUNS: usize = 8;
const SMALL_RUN_ROWS: u64 = 32_768;
/// A run is rewritten once no more than one row in this many is still needed, so copying adds at most a third to the
/// writes.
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

#[derive(Clone, Default)]
pub struct Runs {
    /// No group is empty. Each has its newest run first, since most hits are of recent payments.
    groups: BTreeMap<u64, Vec<Arc<Run>>>,
    pub forgotten: Vec<Forgotten>,
}

impl Runs {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.groups.values().flatten()
    }

    /// Runs must be added in the order of their numbers.
    pub fn add(&mut self, run: Run) {
        self.groups.entry(group_of(run.expiries().start)).or_default().insert(0, Arc::new(run));
    }

    pub fn remove(&mut self, old: &[Arc<Run>]) {
        self.groups.retain(|_, runs| {
            runs.retain(|run| !old.iter().any(|old| Arc::ptr_eq(old, run)));
            !runs.is_empty()
        });
    }

    pub fn get(&self, key: HistoryKey) -> Result<Option<HistoryRow>> {
        let group = self.groups.get(&group_of(expiry(key))).into_iter().flatten();
        for run in group.filter(|run| run.may_have(key)) {
            if let Some(row) = run.get(key)?.filter(|row| self.counts(run, row)) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Passes the rows of `range` from `from` on that expire in `expiries` to `each`, ascending and once each,
    /// until it breaks off.
    pub fn scan(
        &self,
        (range, from): (IdRange, HistoryKey),
        expiries: Range<u64>,
        mut each: impl FnMut(HistoryRow) -> ControlFlow<()>,
    ) -> Result<()> {
        let overlaps =
            |run: &&Arc<Run>| run.expiries().start < expiries.end && expiries.start < run.expiries().end;
        let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
        for (source, run) in self.iter().filter(overlaps).enumerate() {
            let mut reader = run.read_from(from)?;
            heads.extend(reader.next_row()?.map(|row| Reverse((row, source))));
            readers.push((run, reader));
        }

        let mut last = None;
        while let Some(mut head) = heads.peek_mut().filter(|head| prefix(head.0.0.key) <= range.last) {
            let Reverse((row, source)) = *head;
            let (run, reader) = &mut readers[source];
            match reader.next_row()? {
                Some(next) => *head = Reverse((next, source)),
                None => drop(PeekMut::pop(head)),
            }
            if last != Some(row.key) && expiries.contains(&expiry(row.key)) && self.counts(run, &row) {
                last = Some(row.key);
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
                let left: u64 = self.remembered(run, IdRange::ALL).iter().map(|&it| run.rows_in(it)).sum();
                left * LEFT_SHARE <= run.rows()
            };
            Vec::from_iter(runs.iter().filter(|run| (is_crowded && is_small(run)) || is_spent(run)).cloned())
        };
        self.groups.values().map(due).filter(|runs| !runs.is_empty())
    }

    /// The rows of these runs that are not forgotten, ascending and once each. It skips the forgotten ranges.
    pub fn rows_left(&self, runs: &[Arc<Run>]) -> Result<Vec<HistoryRow>> {
        let mut rows = Vec::new();
        for run in runs {
            for part in self.remembered(run, IdRange::ALL) {
                let mut reader = run.read_from(key(&lowest_id(part.first)))?;
                while let Some(row) = reader.next_row()?.filter(|row| prefix(row.key) <= part.last) {
                    rows.extend(self.counts(run, &row).then_some(row));
                }
            }
        }
        rows.sort();
        rows.dedup_by_key(|row| row.key);
        Ok(rows)
    }

    /// False only if no row of `range` that expires below `below` is left.
    pub fn may_have_rows(&self, range: IdRange, below: u64) -> Result<bool> {
        for run in self.iter().filter(|run| run.expiries().start < below) {
            for part in self.remembered(run, range) {
                let first = run.read_from(key(&lowest_id(part.first)))?.next_row()?;
                if first.is_some_and(|row| part.contains_prefix(prefix(row.key))) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The parts of `range` that are not wholly forgotten in this run.
    fn remembered(&self, run: &Run, range: IdRange) -> Vec<IdRange> {
        let mut left = vec![range];
        for forgotten in self.forgotten_in(run).filter(|it| run.expiries().end <= it.below) {
            left = left.iter().flat_map(|range| range.without(&forgotten.range)).collect();
        }
        left
    }

    fn counts(&self, run: &Run, row: &HistoryRow) -> bool {
        !self
            .forgotten_in(run)
            .any(|it| it.range.contains_prefix(prefix(row.key)) && expiry(row.key) < it.below)
    }

    fn forgotten_in(&self, run: &Run) -> impl Iterator<Item = &Forgotten> {
        self.forgotten.iter().filter(move |forgotten| forgotten.applies_to(run))
    }
}
