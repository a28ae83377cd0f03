//! The number of the last write that the log has synced, kept outside the log.
//!
//! A log cannot show that its own end is missing. So after each sync, and before the write is acknowledged,
//! its number is written to this file. A log that ends before that number has lost synced writes.
//!
//! Syncing this file after the log would double the time that a write takes. So it is synced only when the log begins a new
//! file. After a power cut it can be behind, and the [copies](super::copies) then tell the rest. It is never ahead.
//!
//! The number is followed by the log's outline as of that write. So if the write is lost together with its copy, a
//! [rebuild](super::rebuild) still has every vote, and knows whose entries are gone.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::format::{Value, syndrome};
use crate::failure::{At, Failure, Result, unless_damaged};

/// The number and its CRC-32. There are two slots, written one after the other, since one may be damaged, and since the
/// kernel may copy the page to the disk while one is half written.
const SLOT_BYTES: usize = 12;

pub struct SyncedFile {
    file: File,
    path: PathBuf,
}

impl SyncedFile {
    /// Also returns the number that the file holds. If it is damaged, it begins again from zero, as if a power cut had set
    /// it back.
    pub fn open(path: &Path, is_new: bool) -> Result<(Self, u64)> {
        let is_damaged = !is_new && unless_damaged(read(path).at(path))?.is_err();
        if is_damaged {
            tracing::error!(file = %path.display(), "this file is damaged or missing, and is written anew");
        }
        // Nothing has been acknowledged while the directory is new.
        if is_new || is_damaged {
            tollgate_durable::write(path, tollgate_durable::Readers::Anyone, slot(0).repeat(2)).at(path)?;
        }
        let number = read(path).at(path)?;
        let file = File::options().write(true).open(path).at(path)?;
        Ok((Self { file, path: path.to_owned() }, number))
    }

    /// The log must have synced write `number` already. Its `outline` is a list of [`Value`]s, encoded.
    pub fn record(&self, number: u64, outline: &[u8]) -> Result<()> {
        let second = [&slot(number), outline, &crc32fast::hash(outline).to_le_bytes()].concat();
        self.file.write_all_at(&second, SLOT_BYTES as u64).at(&self.path)?;
        self.file.write_all_at(&slot(number), 0).at(&self.path)
    }

    /// `None` if it is torn or damaged.
    pub fn outline(&self) -> Result<Option<Vec<Value>>> {
        let parse = |bytes: &[u8]| {
            let mut rest = bytes;
            let values = borsh::BorshDeserialize::deserialize(&mut rest).ok()?;
            let checked = bytes.get(..bytes.len() - rest.len() + size_of::<u32>())?;
            (syndrome(checked)? == 0).then_some(values)
        };
        Ok(fs::read(&self.path).at(&self.path)?.get(2 * SLOT_BYTES..).and_then(parse))
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().at(&self.path)
    }
}

fn slot(number: u64) -> Vec<u8> {
    let number = number.to_le_bytes();
    [&number[..], &crc32fast::hash(&number).to_le_bytes()].concat()
}

fn read(path: &Path) -> Result<u64> {
    let valid = |found: &[u8; SLOT_BYTES]| {
        let number = u64::from_le_bytes(*found.first_chunk()?);
        (*found == *slot(number)).then_some(number)
    };
    let newest = fs::read(path)?.as_chunks().0.iter().take(2).filter_map(valid).max();
    newest.ok_or_else(|| Failure::corrupt("it fails its checksums"))
}
