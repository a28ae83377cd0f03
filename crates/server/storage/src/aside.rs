//! Setting data aside. It may be the last copy of something, so only an operator ever deletes it.
//!
//! Each time gets a folder of its own in the data directory: `set-aside`, then `set-aside-2` and so on. Nothing is moved
//! onto a name that exists. A crash at any step leaves the directory marked as damaged, and the next attempt goes on
//! with the same folder.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::{
    dir::{self, MARKER},
    failure::{At, Result},
};

pub const SET_ASIDE: &str = "set-aside";
/// The name of the folder while it is being filled.
const UNFINISHED: &str = "set-aside-unfinished";

/// Moves everything in `dir` into a new folder inside it, so that the node can start empty. What was set aside earlier
/// stays. Returns the folder, or `dir` itself if an interrupted attempt had already moved everything.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let _lock = dir::lock(dir)?;
    let (unfinished, marker) = (dir.join(UNFINISHED), dir.join(MARKER));
    // The marker is written first and removed last, so that a half-moved directory is never opened.
    dir::mark_damaged(dir, "the data was being set aside")?;
    for path in dir::list(dir)? {
        let name = path.file_name().expect("a listed file has a name").to_string_lossy();
        if name != MARKER && name != "lost+found" && !name.starts_with(SET_ASIDE) {
            dir::create(&unfinished)?;
            fs::rename(&path, free_name(&unfinished, &name)?).at(&path)?;
        }
    }
    let mut aside = dir.to_owned();
    if dir::exists(&unfinished)? {
        fs::copy(&marker, unfinished.join(MARKER)).at(&marker)?;
        dir::sync(&unfinished)?;
        aside = free_name(dir, SET_ASIDE)?;
        fs::rename(&unfinished, &aside).at(&aside)?;
    }
    dir::sync(dir)?;
    fs::remove_file(&marker).at(&marker)?;
    dir::sync(dir)?;
    Ok(aside)
}

/// Makes an empty folder for what is left of one replica, or of the log.
pub(crate) fn new_folder(dir: &Path, what: &str) -> Result<PathBuf> {
    let folder = free_name(dir, &format!("{SET_ASIDE}-{what}"))?;
    dir::create(&folder).map(|()| folder)
}

/// Durably gives a file, or each file of a folder, a second name. It need not exist.
pub(crate) fn link(from: &Path, to: &Path) -> Result<()> {
    if !dir::exists(from)? {
        return Ok(());
    }
    let link = |from: &Path, to: &Path| {
        // Not every file system has hard links.
        let copy = |_| fs::copy(from, to).and_then(|_| fs::File::open(to)?.sync_all());
        fs::hard_link(from, to).or_else(copy).at(from)
    };
    if !from.metadata().at(from)?.is_dir() {
        return link(from, to).and_then(|()| dir::sync_parent(to));
    }
    dir::create(to)?;
    for path in dir::own_files(from)? {
        link(&path, &to.join(path.file_name().expect("a listed file has a name")))?;
    }
    dir::sync(to)
}

/// The first of `name`, `name-2`, `name-3` and so on that `dir` does not have.
fn free_name(dir: &Path, name: &str) -> Result<PathBuf> {
    let (mut path, mut number) = (dir.join(name), 1);
    while dir::exists(&path)? {
        number += 1;
        path = dir.join(format!("{name}-{number}"));
    }
    Ok(path)
}
