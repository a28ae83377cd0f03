//! A note on a new witness's disk that it has yet to reach the archive.
//!
//! A roster may seat a witness during an outage. Without the note, its next start would take the lack of a copy for the loss of one.

use std::io;
use std::path::{Path, PathBuf};

use tollgate_durable::Readers;

/// An empty file in the data directory.
const FILE: &str = "uncopied";

pub(crate) struct Uncopied(Option<PathBuf>);

impl Uncopied {
    /// A disk that `is_unused` gets the note, before any roster can name it.
    pub fn open(data_dir: &Path, is_unused: bool) -> io::Result<Self> {
        let path = data_dir.join(FILE);
        if is_unused {
            tollgate_durable::write(&path, Readers::Anyone, "")?;
        }
        Ok(Self(path.try_exists()?.then_some(path)))
    }

    pub fn is_noted(&self) -> bool {
        self.0.is_some()
    }

    /// Call it once a store has a copy.
    pub fn withdraw(&mut self) -> io::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        tollgate_durable::remove(path).map(|()| self.0 = None)
    }
}
