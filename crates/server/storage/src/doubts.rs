//! The count of [doubts](tollgate_multiraft::disk::Disk::doubts) about this disk, in a small file of its own.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tollgate_topology::Incarnation;

use crate::failure::Result;
use crate::{
    DOUBTS,
    small_file::{self, Pair},
};

pub struct Doubts {
    files: Pair,
    count: AtomicU64,
    /// The other start that caused the last doubt of this process. The lock also orders writes of the file.
    last_cause: Mutex<Option<Incarnation>>,
}

impl Doubts {
    pub fn open(data_dir: &Path, is_new: bool) -> Result<Self> {
        let files = Pair::at(data_dir.join(DOUBTS));
        if is_new {
            files.save_record(&0u64)?;
        }
        let count = AtomicU64::new(small_file::load_record(&files.main)?);
        Ok(Self { files, count, last_cause: Mutex::new(None) })
    }

    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    /// Counts a doubt durably, unless the last one was caused by the same other start.
    pub fn add(&self, other_start: Option<Incarnation>) -> Result<()> {
        let mut last_cause = self.last_cause.lock();
        if other_start.is_none() || *last_cause != other_start {
            *last_cause = other_start;
            // No replica may save a count that a power cut could take back.
            let count = self.count() + 1;
            self.files.save_record(&count)?;
            self.count.store(count, SeqCst);
        }
        Ok(())
    }
}
