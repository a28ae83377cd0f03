//! Copying a data directory, for a reader that must not change it. Opening one repairs it, and sets aside what is damaged.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::{
    aside::SET_ASIDE,
    dir,
    failure::{At, Failure, Result},
};

/// The most that one bad sector makes unreadable.
const BLOCK_BYTES: usize = 4096;

/// Copies `data_dir` into the empty folder `to`, without what was set aside. It fails if a node has it open.
///
/// What cannot be read of a file is damaged or missing in the copy. Returns why each such file failed.
pub fn copy(data_dir: &Path, to: &Path) -> Result<Vec<Failure>> {
    let _lock = dir::lock(data_dir)?;
    copy_folder(data_dir, to, &to.canonicalize().at(to)?)
}

fn copy_folder(from: &Path, to: &Path, destination: &Path) -> Result<Vec<Failure>> {
    let mut failures = Vec::new();
    for path in dir::list(from)? {
        let name = path.file_name().expect("a listed file has a name");
        let copy = to.join(name);
        if name == "lost+found" || name.to_string_lossy().starts_with(SET_ASIDE) {
            continue;
        } else if !path.is_dir() {
            let copied = fs::copy(&path, &copy);
            if copied.as_ref().is_err_and(|error| error.kind() != ErrorKind::PermissionDenied) {
                copy_readable(&path, &copy).at(&copy)?;
                failures.extend(copied.at(&path).err());
            } else {
                copied.at(&path)?;
            }
        } else if path.canonicalize().at(&path)? != destination {
            fs::create_dir(&copy).at(&copy)?;
            failures.extend(copy_folder(&path, &copy, destination)?);
        }
    }
    Ok(failures)
}

/// Leaves zeros for the blocks that cannot be read. It fails only if the copy cannot be written.
fn copy_readable(from: &Path, to: &Path) -> io::Result<()> {
    let Ok((length, file)) = File::open(from).and_then(|file| Ok((file.metadata()?.len(), file))) else {
        return Ok(());
    };
    let (copy, mut buffer) = (File::create(to)?, [0; BLOCK_BYTES]);
    for offset in (0..length).step_by(BLOCK_BYTES) {
        let block = &mut buffer[..BLOCK_BYTES.min((length - offset) as usize)];
        if file.read_exact_at(block, offset).is_ok() {
            copy.write_all_at(block, offset)?;
        }
    }
    copy.set_len(length)
}
