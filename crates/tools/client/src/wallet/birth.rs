//! What `wallet new` notes beside the key: a key has no past before it is made.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{KEY_FILE, WalletError, files};

const FILE: &str = "birth";
/// The clock that dated the key may have been this fast.
const CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// A folder without the file has the default, which claims nothing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Birth {
    time_us: u64,
    /// The key file's inode and time of change, which no copy shares. It is kept until the wallet first saves a record.
    unused: Option<(u64, i64, i64)>,
}

impl Birth {
    pub fn note(folder: &Path) -> Result<(), WalletError> {
        let time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        files::save(&folder.join(FILE), &Self { time_us, unused: identity(folder) })
    }

    pub fn read(folder: &Path) -> Self {
        files::load(&folder.join(FILE)).unwrap_or_default()
    }

    /// The key has no payment from before this timestamp.
    pub fn earliest_us(&self) -> Option<u64> {
        self.time_us.checked_sub(CLOCK_ERROR.as_micros() as u64)
    }

    /// Whether this is the very folder in which the key was made, and has done nothing yet. It is true only once.
    pub fn take_unused(folder: &Path) -> Result<bool, WalletError> {
        let Self { time_us, unused: Some(unused) } = Self::read(folder) else { return Ok(false) };
        files::save(&folder.join(FILE), &Self { time_us, unused: None })?;
        Ok(Some(unused) == identity(folder))
    }
}

fn identity(folder: &Path) -> Option<(u64, i64, i64)> {
    folder.join(KEY_FILE).metadata().ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}
