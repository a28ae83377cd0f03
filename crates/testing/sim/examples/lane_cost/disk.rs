//! A disk that costs next to nothing.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::rc::Rc;

use tollgate_multiraft::disk::{
    Author, Authors, Corrupt, Disk, DiskDone, DiskJob, Entry, History, HistoryRecord, StoredGroup,
};
use tollgate_payment::PaymentId;
use tollgate_topology::GroupId;

/// Syncs in one step, and keeps only the history.
#[derive(Clone, Default)]
pub struct QuickDisk(Rc<RefCell<Kept>>);

#[derive(Default)]
struct Kept {
    done: Vec<DiskDone>,
    history: HashMap<PaymentId, HistoryRecord, BuildHasherDefault<Folded>>,
}

impl QuickDisk {
    pub fn with_room_for(payments: usize) -> Self {
        let disk = Self::default();
        disk.0.borrow_mut().history.reserve(payments);
        disk
    }

    pub fn has_done(&self) -> bool {
        !self.0.borrow().done.is_empty()
    }

    pub fn take_done(&self) -> Vec<DiskDone> {
        std::mem::take(&mut self.0.borrow_mut().done)
    }
}

#[derive(Default)]
struct Folded(u64);

impl Hasher for Folded {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, bytes: &[u8]) {
        self.0 ^= bytes.as_chunks().0.get(1).map_or(0, |word| u64::from_le_bytes(*word));
    }
}

impl Disk for QuickDisk {
    fn stored(&self) -> Result<Vec<StoredGroup>, Corrupt> {
        Ok(Vec::new())
    }

    fn load_checkpoint(&self, _: GroupId, _: &mut dyn FnMut(&[u8])) -> Result<(), Corrupt> {
        Ok(())
    }

    fn entries(&self, _: GroupId, _: u64, _: u64, _: usize) -> Vec<Entry> {
        unreachable!("no follower falls behind")
    }

    fn submit(&self, job: DiskJob) {
        self.0.borrow_mut().done.push(match job {
            DiskJob::Log { sequence, .. } => DiskDone::Logged { sequence },
            DiskJob::WritePiece { group, token, .. } => DiskDone::PieceWritten { group, token },
            DiskJob::FinishCheckpoint { group, token } => DiskDone::CheckpointFinished { group, token },
            _ => return,
        });
    }
}

impl History for QuickDisk {
    fn get(&self, payment: &PaymentId, _: &Authors) -> Option<HistoryRecord> {
        self.0.borrow().history.get(payment).copied()
    }

    fn insert(&self, _: Author, payment: PaymentId, record: HistoryRecord) {
        self.0.borrow_mut().history.insert(payment, record);
    }
}
