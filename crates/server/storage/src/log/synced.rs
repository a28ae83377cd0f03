//! The number of the last write that the log has synced, kept outside the log.
//!
//! A log cannot show that its own end is missing. So after each sync, and before the write is acknowledged,
//! its number is written to this file. A log that ends before that number has lost synced writes.
//!
//! The file is not synced with each write, which would double the cost. It is exact after a crash of the process.
//! After a power cut it can be behind by about [`SYNC_AFTER`], but it is never ahead.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crossbeam_channel::Receiver;

use crate::{
    dir,
    failure::{At, Failure, Result},
};

const SYNC_AFTER: Duration = Duration::from_millis(250);

/// The number and its CRC-32. There are two slots, used in turn, since the kernel may copy the page to the disk
/// while one of them is half written.
const SLOT_BYTES: usize = 12;

pub struct SyncedFile {
    file: File,
    path: PathBuf,
}

impl SyncedFile {
    /// Returns the file and the number in it.
    pub fn open(path: &Path, is_new: bool) -> Result<(Self, u64)> {
        if is_new && read(path).is_err() {
            fs::write(path, [slot(0); 2].as_flattened()).at(path)?;
            dir::sync_parent(path)?;
        }
        let number = read(path).at(path)?;
        Ok((Self { file: File::options().write(true).open(path).at(path)?, path: path.to_owned() }, number))
    }

    /// The log must have synced write `number` already.
    pub fn record(&self, number: u64) -> Result<()> {
        self.file.write_all_at(&slot(number), number % 2 * SLOT_BYTES as u64).at(&self.path)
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

fn slot(number: u64) -> [u8; SLOT_BYTES] {
    let (number, mut slot) = (number.to_le_bytes(), [0; SLOT_BYTES]);
    slot[..8].copy_from_slice(&number);
    slot[8..].copy_from_slice(&crc32fast::hash(&number).to_le_bytes());
    slot
}

fn read(path: &Path) -> Result<u64> {
    let valid = |found: &[u8; SLOT_BYTES]| {
        let number = u64::from_le_bytes(*found.first_chunk()?);
        (*found == slot(number)).then_some(number)
    };
    let numbers: Vec<u64> = fs::read(path)?.as_chunks().0.iter().filter_map(valid).collect();
    match numbers[..] {
        [first, second] => Ok(first.max(second)),
        // One slot is unreadable. If it is half written, it was getting a later number, which the log had
        // already synced. If it is damaged, it may also have held the next number. So we assume that it did.
        // At worst, damage to this file is then reported as damage to the log.
        [only] => Ok(only + 1),
        _ => Err(Failure::corrupt("it fails its checksums")),
    }
}
