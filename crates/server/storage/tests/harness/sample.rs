//! A data directory with files of every kind, and a check of what a damaged copy of it gives back.

use std::{
    panic::{self, AssertUnwindSafe},
    path::Path,
};

use rand::{SeedableRng, rngs::SmallRng};
use tollgate_multiraft::disk::{HistoryRecord, Piece};
use tollgate_payment::PaymentId;
use tollgate_storage::{Failure, FailureKind};
use tollgate_topology::{GroupId, IdRange};

use super::{ExpectedLog, TestStorage, header, rows, state};

const CHECKPOINTED: GroupId = GroupId::DIRECTORY;
/// The shard whose checkpoint needs the rows.
const WITH_HISTORY: GroupId = GroupId::shard(0xf000_0000, 15);

/// All that was written.
pub struct SampleData {
    log: ExpectedLog,
    pieces: Vec<Piece>,
    rows: Vec<(PaymentId, HistoryRecord)>,
}

impl SampleData {
    /// Leaves a log whose files have been used again, a checkpoint, and history.
    pub fn write(dir: &Path) -> Self {
        let (node, mut random) = (TestStorage::open(dir).unwrap(), SmallRng::seed_from_u64(0));
        let (pieces, rows) = (vec![state(1, 300), state(2, 300)], rows(0, 400));
        let mut log =
            ExpectedLog([CHECKPOINTED, WITH_HISTORY].map(|group| (group, (vec![1], Vec::new()))).into());
        node.host(CHECKPOINTED);
        node.host(WITH_HISTORY);
        node.insert(&rows);
        node.checkpoint(WITH_HISTORY, header(1, IdRange::ALL), &pieces[..1]).unwrap();
        node.checkpoint(CHECKPOINTED, header(1, IdRange::ALL), &pieces).unwrap();
        (0..200).for_each(|_| node.log(log.step(&mut random)).unwrap());
        assert!(node.storage.totals().log_rewritten_bytes > 0, "no entry has been copied forward");
        Self { log, pieces, rows }
    }

    /// Reads everything from a copy. It must give all that was written, or else report damage and remember it: either the
    /// directory stays shut, or it names the replicas that it has dropped, and gives all that the others wrote. Returns
    /// whether it reported damage.
    pub fn check(&self, copy: &Path) -> bool {
        let start = || {
            let node = TestStorage::open(copy).map_err(|failure| (failure, true))?;
            let outcome = panic::catch_unwind(AssertUnwindSafe(|| self.read_all(&node)));
            let outcome = outcome
                .unwrap_or_else(|_| Err(node.failures.try_recv().expect("a wrong answer, or a crash")));
            outcome.map_err(|failure| (failure, false))
        };
        let mut outcome = start();
        if let Err((failure, false)) = &outcome {
            assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}");
            outcome = start().map(|_| true);
        }
        let Err((failure, is_shut)) = outcome else { return outcome.unwrap() };
        assert!(is_shut, "a second start met the same damage: {failure}");
        assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}");
        let failure = TestStorage::open(copy).err().expect("the damage is remembered");
        assert!(failure.message.starts_with("found earlier"), "{failure}");
        true
    }

    /// Call it after [`Self::check`]. Damage to one file never shuts the directory, and may cost only replicas that need that
    /// file. `log_damage.rs` also asks whose entries lay in the damaged bytes.
    pub fn check_others_are_spared(&self, copy: &Path, damaged_file: &Path) {
        let name = damaged_file.to_string_lossy();
        let needs_it = |group: &GroupId| match name.split_once('/') {
            Some(("history", file)) => file != "manifest" && *group == WITH_HISTORY,
            Some(("checkpoints", file)) => file.contains(&group.to_string()),
            Some(("log", _)) => !self.log.0[group].1.is_empty(),
            _ => false,
        };
        let dropped = TestStorage::open(copy).map(|node| node.dropped());
        let dropped = dropped.unwrap_or_else(|failure| panic!("{name} has cost every replica: {failure}"));
        assert!(dropped.iter().all(needs_it), "{name} has cost a sound replica, among {dropped:?}");
    }

    /// Returns whether a replica has been dropped.
    fn read_all(&self, node: &TestStorage) -> Result<bool, Failure> {
        let dropped = node.expect_log_or_drops(&self.log);
        if !dropped.contains(&CHECKPOINTED) {
            assert_eq!(node.snapshot(CHECKPOINTED, 1)?, self.pieces);
        }
        if !dropped.contains(&WITH_HISTORY) {
            assert_eq!(node.count_held(&self.rows), self.rows.len());
        }
        Ok(!dropped.is_empty())
    }
}
