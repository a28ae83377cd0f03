//! Tampering with a node's data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};

/// Makes `to` a copy of `from`, in place of whatever it held.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Copies of folders, whose processes must be paused or dead whenever they are taken or put back.
pub struct Backup(Vec<(PathBuf, tempfile::TempDir)>);

impl Backup {
    pub fn of(folders: impl IntoIterator<Item = PathBuf>, kept_in: &Path) -> io::Result<Self> {
        let back_up = |folder: PathBuf| {
            let backup = tempfile::tempdir_in(kept_in)?;
            copy(&folder, backup.path()).map(|()| (folder, backup))
        };
        folders.into_iter().map(back_up).collect::<io::Result<_>>().map(Self)
    }

    pub fn put_back(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|(folder, backup)| copy(backup.path(), folder))
    }
}

/// Leaves an empty folder.
pub fn wipe(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)
}

/// The files that hold anything, at or under `path`, in order of name.
pub fn files(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(Vec::from_iter((path.metadata()?.len() > 0).then(|| path.to_owned())));
    }
    let mut found = Vec::new();
    for entry in fs::read_dir(path)? {
        found.extend(files(&entry?.path())?);
    }
    found.sort();
    Ok(found)
}

/// Flips one bit of what the file holds. Room that was only set aside, at its end, does not count.
pub fn flip_a_bit(path: &Path, random: &mut impl Rng) -> io::Result<()> {
    let bytes = fs::read(path)?;
    let last_used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    let place = random.random_range(0..=last_used);
    let flipped = bytes[place] ^ 1 << random.random_range(0..8);
    File::options().write(true).open(path)?.write_all_at(&[flipped], place as u64)
}

/// Makes every write by the process fail if it reaches past `bytes` into a file. Unlike mounting a small file system,
/// that needs no privileges.
#[cfg(target_os = "linux")]
pub fn limit_files(process: u32, bytes: u64) -> io::Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let process = Pid::from_raw(process as i32).expect("a process ID is positive");
    prlimit(Some(process), Resource::Fsize, Rlimit { current: Some(bytes), maximum: Some(bytes) })?;
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn limit_files(_: u32, _: u64) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "only Linux can limit another process's files"))
}
