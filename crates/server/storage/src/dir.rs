//! The data directory as a whole: its lock, and what happens to it once it is damaged.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use crate::failure::{At, Failure, FailureKind, Result};

/// While this file exists the directory cannot be opened. It holds the reason, as text.
pub const MARKER: &str = "DAMAGED";

/// Locks the directory against other processes until the returned file is dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let file = File::open(dir).at(dir)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Failure::new(FailureKind::InUse, dir.display())),
        Err(TryLockError::Error(error)) => Err(error).at(dir),
    }
}

/// Creates the directory, durably, unless it exists.
pub fn create(dir: &Path) -> Result<()> {
    tollgate_durable::create_folder(dir).at(dir)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> Result<()> {
    tollgate_durable::sync_name(path).at(path)
}

pub fn sync(dir: &Path) -> Result<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)
}

/// Unlike [`Path::exists`], this does not take a failed `stat` for a missing file.
pub fn exists(path: &Path) -> Result<bool> {
    path.try_exists().at(path)
}

pub fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).at(dir)
}

/// Those entries of a folder of files that may be the node's own. Other programs leave folders and hidden files there.
pub fn own_files(dir: &Path) -> Result<Vec<PathBuf>> {
    let is_hidden = |path: &Path| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
    Ok(list(dir)?.into_iter().filter(|path| !is_hidden(path) && !path.is_dir()).collect())
}

/// The size of the files in `dir`, leaving out any that cannot be read just now.
pub fn size_bytes(dir: &Path) -> u64 {
    list(dir).unwrap_or_default().iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

/// Makes every later [`crate::Storage::open`] fail as corrupt, until [`crate::set_aside`] is called.
pub fn mark_damaged(dir: &Path, reason: &str) -> Result<()> {
    let marker = dir.join(MARKER);
    if !exists(&marker)? {
        fs::write(&marker, reason).at(&marker)?;
    }
    sync(dir)
}

/// Fails as corrupt if the directory has been marked as damaged.
pub fn check_unmarked(dir: &Path) -> Result<()> {
    let marker = dir.join(MARKER);
    match fs::read(&marker) {
        Ok(reason) => Err(Failure::corrupt(format!("found earlier: {}", String::from_utf8_lossy(&reason)))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error).at(&marker),
    }
}
