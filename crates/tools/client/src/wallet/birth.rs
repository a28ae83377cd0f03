//! What `wallet new` notes beside the key: a key has no past before it is made.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{WalletError, files};

const FILE: &str = "birth";
/// The clock that dated the key may have been this fast.
const CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// A folder without the file has the default, which claims nothing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Birth {
    time_us: u64,
}

impl Birth {
    pub fn note(folder: &Path) -> Result<(), WalletError> {
        let time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        files::save(&folder.join(FILE), &Self { time_us })
    }

    pub fn read(folder: &Path) -> Self {
        files::load(&folder.join(FILE)).unwrap_or_default()
    }

    /// The key did not exist before this time of the wall clock. Ledger time may lag behind that.
    pub fn earliest_us(&self) -> u64 {
        self.time_us.saturating_sub(CLOCK_ERROR.as_micros() as u64)
    }
}
