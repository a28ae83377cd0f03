//! Files that are saved and loaded whole, such as a node's identity: atomic, checksummed and versioned.

use std::path::Path;

use crate::{
    failure::{At, Result},
    sealed::{SealedFile, Writer},
};

/// Replaces the file, atomically and durably.
pub fn save(path: &Path, version: u32, bytes: &[u8]) -> Result<()> {
    Writer::create(path, version)?.seal(&bytes).map(drop)
}

/// `None` if there is no such file.
pub fn load(path: &Path, version: u32) -> Result<Option<Vec<u8>>> {
    if !path.try_exists().at(path)? {
        return Ok(None);
    }
    SealedFile::open(path, version).map(|(_, bytes)| Some(bytes))
}
