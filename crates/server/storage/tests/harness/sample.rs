//! A data directory with files of every kind, and a check of what a damaged copy of it gives back.

use std::{
    panic::{self, AssertUnwindSafe},
    path::Path,
};

use rand::{SeedableRng, rngs::SmallRng};
use tollgate_multiraft::disk::{HistoryRecord, Piece};
use tollgate_payment::PaymentId;
use tollgate_storage::FailureKind;
use tollgate_topology::{GroupId, IdRange};

use super::{ExpectedLog, TestStorage, header, on_new_thread, rows, state};

const CHECKPOINTED: GroupId = GroupId::DIRECTORY;

/// All that was written.
pub struct SampleData {
    log: ExpectedLog,
    pieces: Vec<Piece>,
    rows: Vec<(PaymentId, HistoryRecord)>,
}

impl SampleData {
    /// Leaves logs, both current and purged, a checkpoint, and history.
    pub fn write(dir: &Path) -> Self {
        let (node, mut random) = (TestStorage::open(dir).unwrap(), SmallRng::seed_from_u64(0));
        let (pieces, rows) = (vec![state(1, 300), state(2, 300)], rows(0, 400));
        let mut log = ExpectedLog([(CHECKPOINTED, (vec![1], Vec::new()))].into());
        node.host(CHECKPOINTED);
        node.insert(&rows);
        node.checkpoint(CHECKPOINTED, header(1, IdRange::ALL), &pieces).unwrap();
        let mut writes = 0;
        while writes < 200 || dir.join("log/0000000000000002.raftlog").exists() {
            node.log(log.step(&mut random)).unwrap();
            writes += 1;
        }
        Self { log, pieces, rows }
    }

    /// Reads everything from a copy. It must give all that was written, or else report damage and remember it.
    /// Returns whether it reported damage.
    pub fn check(&self, copy: &Path) -> bool {
        let read_all = |node: &TestStorage| {
            assert!(node.has_log(&self.log), "the log has changed without a word");
            assert_eq!(node.count_held(&self.rows), self.rows.len());
            assert_eq!(node.snapshot(CHECKPOINTED, 1)?, self.pieces);
            Ok(())
        };
        on_new_thread(|| {
            let outcome = TestStorage::open(copy).and_then(|node| {
                let outcome = panic::catch_unwind(AssertUnwindSafe(|| read_all(&node)));
                outcome.unwrap_or_else(|_| Err(node.failures.try_recv().expect("a wrong answer, or a crash")))
            });
            let Err(failure) = outcome else { return false };
            assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}");
            let failure = TestStorage::open(copy).err().expect("the damage is remembered");
            assert!(failure.message.starts_with("found earlier"), "{failure}");
            true
        })
    }
}
