//! Proof that this disk has every write of the earlier starts, for as long as the machine has not rebooted.
//!
//! After each sync, and before the write is acknowledged, its number goes to a file outside the data directory, in memory.
//! No backup of the disk takes that file back in time. A start whose log reaches that number continues the same
//! [run](tollgate_multiraft::disk::Disk::run). Any other start begins a new one.
//!
//! Each process holds a shared lock on the file. One that finds it held begins a new run, since an earlier process only hangs.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use crate::failure::{At, Result};

#[derive(Default)]
pub struct Run {
    pub id: u64,
    /// `None` if there is no place for it, and then every start begins a new run.
    file: Option<(File, PathBuf)>,
    /// Ties the record to one boot and one log.
    key: u64,
}

impl Run {
    /// `last_write` is the number at which the log ends.
    pub fn open(memory_dir: Option<&Path>, data_dir: &Path, log_secret: impl Hash, last_write: u64) -> Self {
        let new = Self { id: rand::random::<u64>() | 1, ..Self::default() };
        let open = || {
            let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
            let path = memory_dir?.join(format!("tollgate-run-{:016x}", hash(data_dir.canonicalize().ok()?)));
            let mut options = File::options();
            options
                .read(true)
                .write(true)
                .create(true)
                .mode(0o600)
                .custom_flags(OFlags::NOFOLLOW.bits() as i32);
            let file = options.open(&path).ok()?;
            // Anybody may create a file there.
            (file.metadata().ok()?.uid() == rustix::process::geteuid().as_raw()).then_some(())?;
            let is_alone = file.try_lock().is_ok();
            file.lock_shared().ok()?;
            Some((file, path, hash((boot, log_secret)), is_alone))
        };
        let Some((file, path, key, is_alone)) = open() else { return new };
        let mut bytes = [0; 24];
        let is_read = file.read_exact_at(&mut bytes, 0).is_ok();
        let [id, number, check] = [0, 1, 2].map(|field| u64::from_le_bytes(bytes.as_chunks().0[field]));
        // A process may die between a sync and its record, but the log can be no further ahead unless it was used elsewhere.
        let goes_on =
            is_read && check == hash((key, id, number)) && (number..=number + 1).contains(&last_write);
        let run = Self { id: if goes_on && is_alone { id } else { new.id }, file: Some((file, path)), key };
        // Only a file's first write can fail for lack of space, and that must not stop the node.
        if run.record(last_write).is_ok() { run } else { new }
    }

    /// The log must have synced write `number` already, and must not acknowledge it unless this succeeds.
    pub fn record(&self, number: u64) -> Result<()> {
        let Some((file, path)) = &self.file else { return Ok(()) };
        let fields = [self.id, number, hash((self.key, self.id, number))].map(u64::to_le_bytes);
        file.write_all_at(fields.as_flattened(), 0).at(path)
    }
}

/// Another version of the program may hash differently, which only makes it careful.
fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
