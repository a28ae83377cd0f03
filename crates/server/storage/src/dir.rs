//! The data directory as a whole: its lock, and what happens to it once it is damaged.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use crate::failure::{At, Failure, FailureKind, Result};

/// While this file exists the directory cannot be opened. It holds the reason, as text.
const MARKER: &str = "DAMAGED";
const SET_ASIDE: &str = "set-aside";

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

pub fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).at(dir)
}

/// The size of the files in `dir`, leaving out any that cannot be read just now.
pub fn size_bytes(dir: &Path) -> u64 {
    list(dir).unwrap_or_default().iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

/// Makes every later [`crate::Storage::open`] fail as corrupt, until [`set_aside`] is called.
pub fn mark_damaged(dir: &Path, reason: &str) -> Result<()> {
    let marker = dir.join(MARKER);
    if !marker.exists() {
        fs::write(&marker, reason).at(&marker)?;
    }
    sync(dir)
}

pub fn check_unmarked(dir: &Path) -> Result<()> {
    let marker = dir.join(MARKER);
    match fs::read(&marker) {
        Ok(reason) => Err(Failure::corrupt(format!("found earlier: {}", String::from_utf8_lossy(&reason)))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error).at(&marker),
    }
}

/// Moves everything in `dir` into a folder inside it, which it returns, so that the node can start empty.
/// Whatever was set aside before is deleted.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let _lock = lock(dir)?;
    let (aside, marker) = (dir.join(SET_ASIDE), dir.join(MARKER));
    if aside.exists() {
        fs::remove_dir_all(&aside).at(&aside)?;
    }
    create(&aside)?;

    // The marker is written first and moved last, so that a half-moved directory is never opened.
    mark_damaged(dir, "the data was being set aside")?;
    for path in list(dir)? {
        let name = path.file_name().expect("a listed file has a name");
        if name != MARKER && name != SET_ASIDE && name != "lost+found" {
            fs::rename(&path, aside.join(name)).at(&path)?;
        }
    }
    sync(dir)?;
    fs::rename(&marker, aside.join(MARKER)).at(&marker)?;
    sync(dir)?;
    Ok(aside)
}
