//! A node's disk: the real [`Disk`] and [`History`].

#![allow(unused)]

mod failure;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

pub use failure::{Failure, FailureKind};
use tollgate_payment::PaymentId;
use tollgate_replica::disk::{Corrupt, Disk, Done, Entry, History, Job, Record, Stored};
use tollgate_topology::GroupId;

/// Sizes. The defaults suit both an idle node and a busy one.
#[derive(Debug, Clone, Default)]
pub struct Options {}

/// A node's open data directory. Clones share it; it closes when they and every [`LaneDisk`] are dropped.
#[derive(Clone)]
pub struct Storage {}

impl Storage {
    /// Creates `dir` if need be, and leaves alone other files in it. `on_failure` is called at most once, on
    /// any thread, and should end the process.
    pub fn open(
        dir: &Path,
        options: Options,
        on_failure: impl Fn(Failure) + Send + Sync + 'static,
    ) -> Result<Self, Failure> {
        todo!()
    }

    /// The handle of lane `index` out of `count`. Call it on that lane's thread. `on_done` must not block.
    pub fn lane(
        &self,
        index: usize,
        count: usize,
        on_done: impl Fn(Done) + Send + Sync + 'static,
    ) -> LaneDisk {
        todo!()
    }

    pub fn stats(&self) -> Stats {
        todo!()
    }
}

/// Totals since the start, and present sizes.
#[derive(Debug, Clone, Copy, Default)]
pub struct Stats {
    pub log_written_bytes: u64,
    pub checkpoint_written_bytes: u64,
    pub history_written_bytes: u64,
    pub log_syncs: u64,
    pub log_sync_time: Duration,
    pub log_disk_bytes: u64,
    pub checkpoint_disk_bytes: u64,
    pub history_disk_bytes: u64,
}

/// Moves everything in `dir` into a folder inside it, which it returns, so that the node can start empty.
pub fn set_aside(dir: &Path) -> Result<PathBuf, Failure> {
    todo!()
}

pub mod small_file {
    use super::*;

    /// Replaces the file, atomically and durably.
    pub fn save(path: &Path, version: u32, bytes: &[u8]) -> Result<(), Failure> {
        todo!()
    }

    /// `None` if there is no such file.
    pub fn load(path: &Path, version: u32) -> Result<Option<Vec<u8>>, Failure> {
        todo!()
    }
}

#[derive(Clone)]
pub struct LaneDisk(std::rc::Rc<()>);

impl Disk for LaneDisk {
    fn stored(&self) -> Result<Vec<Stored>, Corrupt> {
        todo!()
    }

    fn load_checkpoint(&self, group: GroupId, each: &mut dyn FnMut(&[u8])) -> Result<(), Corrupt> {
        todo!()
    }

    fn entries(&self, group: GroupId, first: u64, end: u64, max_bytes: usize) -> Vec<Entry> {
        todo!()
    }

    fn submit(&self, job: Job) {
        todo!()
    }
}

impl History for LaneDisk {
    fn get(&self, payment: &PaymentId) -> Option<Record> {
        todo!()
    }

    fn insert(&self, payment: PaymentId, record: Record) {
        todo!()
    }
}
