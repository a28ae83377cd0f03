//! The number of the last write that the log has synced, kept outside the log.
//!
//! A log cannot show that its own end is missing. So after each sync, and before the write is acknowledged,
//! its number is written to this file. A log that ends before that number has lost synced writes.
//!
//! The file is not synced with each write, which would double the cost. It is exact after a crash of the process.
//! After a power cut it can be behind by about [`SYNC_AFTER`], but it is never ahead. To tell the two apart,
//! each number is written together with an ID of the page cache that it went to.

use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use crossbeam_channel::Receiver;
use rustix::fs::{major, minor};

use crate::failure::{At, Failure, Result};

const SYNC_AFTER: Duration = Duration::from_millis(250);

/// The number, the cache's ID and their CRC-32. There are two slots, used in turn, since the kernel may copy the page
/// to the disk while one of them is half written.
const SLOT_BYTES: usize = 20;

pub struct SyncedFile {
    file: File,
    path: PathBuf,
    cache: u64,
}

#[derive(Clone, Copy)]
pub struct LastSynced {
    pub number: u64,
    /// True if no later number can have been recorded and lost.
    pub is_exact: bool,
}

impl SyncedFile {
    pub fn open(path: &Path, is_new: bool) -> Result<(Self, LastSynced)> {
        if is_new && read(path, 0).is_err() {
            let slots = [slot(0, 0); 2];
            tollgate_durable::write(path, tollgate_durable::Readers::Anyone, slots.as_flattened())
                .at(path)?;
        }
        let cache = cache_id(path).unwrap_or_else(rand::random);
        let last_synced = read(path, cache).at(path)?;
        let file = File::options().write(true).open(path).at(path)?;
        Ok((Self { file, path: path.to_owned(), cache }, last_synced))
    }

    /// The log must have synced write `number` already.
    pub fn record(&self, number: u64) -> Result<()> {
        self.file.write_all_at(&slot(number, self.cache), number % 2 * SLOT_BYTES as u64).at(&self.path)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().at(&self.path)
    }

    /// Syncs the file [`SYNC_AFTER`] after each message on `changes`, or at once if `closing` is
    /// disconnected.
    pub fn keep_synced(&self, changes: &Receiver<()>, closing: &Receiver<()>) -> Result<()> {
        for () in changes {
            let _ = closing.recv_timeout(SYNC_AFTER);
            self.sync()?;
        }
        Ok(())
    }
}

/// Names the file's place in the page cache. The name changes when the machine reboots, when the disk is detached and
/// attached again (if the kernel numbers its disks), and when the file is copied. `None` if the system has no boot ID.
fn cache_id(path: &Path) -> Option<u64> {
    let (boot, file) = (fs::read("/proc/sys/kernel/random/boot_id").ok()?, fs::metadata(path).ok()?);
    let device = format!("/sys/dev/block/{}:{}", major(file.dev() as _), minor(file.dev() as _));
    // A partition has no such number, but the disk above it does.
    let attachment = ["diskseq", "../diskseq"].map(|name| fs::read(format!("{device}/{name}")).ok());
    // Another version of the program may hash differently, which only makes it careful.
    let mut hasher = DefaultHasher::new();
    (boot, attachment, file.dev(), file.ino(), file.created().ok()).hash(&mut hasher);
    Some(hasher.finish())
}

fn slot(number: u64, cache: u64) -> [u8; SLOT_BYTES] {
    let mut slot = [0; SLOT_BYTES];
    slot[..8].copy_from_slice(&number.to_le_bytes());
    slot[8..16].copy_from_slice(&cache.to_le_bytes());
    let checksum = crc32fast::hash(&slot[..16]);
    slot[16..].copy_from_slice(&checksum.to_le_bytes());
    slot
}

fn read(path: &Path, cache: u64) -> Result<LastSynced> {
    let valid = |found: &[u8; SLOT_BYTES]| {
        let [number, written_to] = [0, 1].map(|field| u64::from_le_bytes(found.as_chunks().0[field]));
        (*found == slot(number, written_to)).then_some(LastSynced { number, is_exact: written_to == cache })
    };
    let slots: Vec<LastSynced> = fs::read(path)?.as_chunks().0.iter().filter_map(valid).collect();
    match slots[..] {
        [first, second] => Ok(if first.number > second.number { first } else { second }),
        // One slot is unreadable. If it is half written, it was getting a later number, which the log had
        // already synced. If it is damaged, it may also have held the next number. So we assume that it did.
        // At worst, damage to this file is then reported as damage to the log.
        [only] => Ok(LastSynced { number: only.number + 1, is_exact: false }),
        _ => Err(Failure::corrupt("it fails its checksums")),
    }
}
