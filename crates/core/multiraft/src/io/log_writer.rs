//! Gathers the writes of all a host's replicas into numbered log jobs, each of which takes one sync.

use crate::disk::{DiskJob, LogWrite};

#[derive(Default)]
pub(crate) struct LogWriter {
    writes: Vec<LogWrite>,
    /// The numbers of the last job that was taken, and of the last that is synced.
    taken: u64,
    synced: u64,
}

impl LogWriter {
    pub fn push(&mut self, write: LogWrite) {
        self.writes.push(write);
    }

    /// The number of the job that a write goes into now. The first is 1.
    pub fn next_job(&self) -> u64 {
        self.taken + 1
    }

    /// The next job and its number, unless it would be empty.
    pub fn take_job(&mut self) -> Option<(u64, DiskJob)> {
        (!self.writes.is_empty()).then(|| {
            self.taken += 1;
            (self.taken, DiskJob::Log { sequence: self.taken, writes: std::mem::take(&mut self.writes) })
        })
    }

    pub fn note_synced(&mut self, job: u64) {
        self.synced = self.synced.max(job);
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }
}

#[test]
fn the_writes_of_a_turn_share_a_job_and_an_idle_turn_makes_none() {
    let mut log = LogWriter::default();
    assert!(log.take_job().is_none());
    [0, 1].into_iter().for_each(|it| log.push(LogWrite::Clear(tollgate_topology::GroupId::shard(it, 0))));
    assert!(matches!(log.take_job(), Some((1, DiskJob::Log { sequence: 1, writes })) if writes.len() == 2));
    assert_eq!((log.next_job(), log.synced()), (2, 0));
}
