//! Creating a large file in a directory, which may share its disk with the log.

use std::io::{self, ErrorKind};
use std::path::Path;

use tollgate_durable::{Draft, Readers, write_uncached};

/// The disk gets one step at a time, so a sync of the log waits behind no more than that.
pub(crate) const STEP_BYTES: usize = 1 << 20;

/// Durably creates the file and its folders. Returns false if the name is taken.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    // `object_store` leaves names that end like this out of its listings.
    let draft = Draft::named(&format!("draft#{}", rand::random::<u64>()), path, Readers::Anyone)?;
    for (offset, step) in (0..).step_by(STEP_BYTES).zip(bytes.chunks(STEP_BYTES)) {
        write_uncached(draft.file(), offset, step)?;
    }
    match draft.create() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        created => created.map(|()| true),
    }
}
