//! Copying a data directory, for a reader that must not change it. Opening one repairs it, and sets aside what is damaged.

use std::{fs, path::Path};

use crate::{
    aside::SET_ASIDE,
    dir,
    failure::{At, Result},
};

/// Copies `data_dir` into the empty folder `to`, without what was set aside. It fails if a node has it open.
pub fn copy(data_dir: &Path, to: &Path) -> Result<()> {
    let _lock = dir::lock(data_dir)?;
    copy_folder(data_dir, to, &to.canonicalize().at(to)?)
}

fn copy_folder(from: &Path, to: &Path, destination: &Path) -> Result<()> {
    for path in dir::list(from)? {
        let name = path.file_name().expect("a listed file has a name");
        let copy = to.join(name);
        if name == "lost+found" || name.to_string_lossy().starts_with(SET_ASIDE) {
            continue;
        } else if !path.is_dir() {
            fs::copy(&path, &copy).at(&path)?;
        } else if path.canonicalize().at(&path)? != destination {
            fs::create_dir(&copy).at(&copy)?;
            copy_folder(&path, &copy, destination)?;
        }
    }
    Ok(())
}
