//! The two calls on a directory that cost too much through `object_store`: creating a large file, and reading a range.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use tollgate_durable::{Draft, Readers, write_uncached};

pub(crate) const LARGE_BYTES: usize = 1 << 20;

/// Durably creates the file and its folders. Returns false if the name is taken.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    // `object_store` leaves names that end like this out of its listings.
    let draft = Draft::named(&format!("draft#{}", rand::random::<u64>()), path, Readers::Anyone)?;
    write_uncached(draft.file(), 0, bytes)?;
    match draft.create() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        created => created.map(|()| true),
    }
}

/// As much of the range as the file has, or `None` if there is no such file.
pub(crate) fn read_range(path: &Path, range: Range<u64>) -> io::Result<Option<Bytes>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut bytes)?;
    Ok(Some(bytes.into()))
}
