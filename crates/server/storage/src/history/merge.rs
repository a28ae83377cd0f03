//! Compaction: the thread that merges runs, so that look-ups stay cheap and the space of forgotten rows is
//! freed.
//!
//! Disk bandwidth is scarce, while each extra run costs a look-up only one cache miss in its filter. So
//! compaction is size-tiered with a large fan-in: a row is rewritten once for each 32-fold growth of its run.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};

use super::{
    HistoryStore,
    row::{Key, Row},
    run::RunWriter,
    runs::Runs,
};
use crate::{SharedStorage, failure::Result};

/// Runs belong to one tier if their sizes lie between the same two powers of this number. A tier is merged
/// once it has this many runs.
const FAN_IN: u64 = 32;
/// Larger runs are not merged with others. There can never be many, since their filters would not fit in
/// memory.
const MAX_INPUT_ROWS: u64 = 1 << 25;
/// A run is rewritten by itself once one row in this many is forgotten.
const FORGOTTEN_SHARE: u64 = 4;

/// A merge writes this many rows in each [`STEP_TIME`] (40 MB/s), so that it does not delay the log's syncs.
/// With more than [`TOO_MANY_RUNS`] runs it goes at full speed.
const STEP_ROWS: u64 = 50_000;
const STEP_TIME: Duration = Duration::from_millis(50);
const TOO_MANY_RUNS: usize = 160;

/// Looks for work at the start and at each message. Ends when `changes` closes, even in mid-merge.
pub fn serve(shared: &SharedStorage, changes: &Receiver<()>) -> Result<()> {
    loop {
        let flow = match shared.history.begin_merge(choose) {
            Some((number, inputs)) => merge(shared, number, inputs, changes)?,
            None => changes.recv().map_or(ControlFlow::Break(()), ControlFlow::Continue),
        };
        if flow.is_break() {
            return Ok(());
        }
    }
}

fn choose(all: &Runs) -> Option<Runs> {
    let mut tiers = BTreeMap::<_, Vec<_>>::new();
    for run in all.runs.iter().filter(|run| run.rows() < MAX_INPUT_ROWS) {
        tiers.entry(run.rows().ilog(FAN_IN)).or_default().push(run.clone());
    }
    let full_tier = tiers.into_values().find(|tier| tier.len() as u64 >= FAN_IN);
    let stale =
        || all.runs.iter().find(|run| (run.rows() - all.rows_left(run)) * FORGOTTEN_SHARE >= run.rows());
    let runs = full_tier.or_else(|| stale().map(|run| vec![Arc::clone(run)]))?;
    Some(Runs { runs, forgotten: all.forgotten.clone() })
}

fn merge(
    shared: &SharedStorage,
    number: u64,
    inputs: Runs,
    changes: &Receiver<()>,
) -> Result<ControlFlow<()>> {
    let history = &shared.history;
    let expected_rows = inputs.runs.iter().map(|run| inputs.rows_left(run)).sum();
    let mut writer = RunWriter::create(&history.dir, number, expected_rows)?;
    let (mut rows, mut step_start, mut flow) = (0, Instant::now(), ControlFlow::Continue(()));
    inputs.scan(Key::default(), |row| {
        writer.push(row)?;
        rows += 1;
        if rows % STEP_ROWS == 0 {
            flow = pause(history, step_start + STEP_TIME, changes);
            step_start = Instant::now();
        }
        Ok(flow)
    })?;
    shared.stats.lock().history_written_bytes += rows * Row::BYTES as u64;
    if flow.is_continue() {
        history.replace(&inputs.runs, writer.finish()?)?;
    }
    Ok(flow)
}

/// Waits until `deadline`, and breaks if the node is closing.
fn pause(history: &HistoryStore, deadline: Instant, changes: &Receiver<()>) -> ControlFlow<()> {
    let deadline = if history.runs.read().runs.len() > TOO_MANY_RUNS { Instant::now() } else { deadline };
    loop {
        match changes.recv_deadline(deadline) {
            Ok(()) => {}
            Err(RecvTimeoutError::Timeout) => return ControlFlow::Continue(()),
            Err(RecvTimeoutError::Disconnected) => return ControlFlow::Break(()),
        }
    }
}
