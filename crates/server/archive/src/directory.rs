//! The calls on a directory that cost too much through `object_store`: creating a large file, and those of a look-up.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::io::{pread, retry_on_intr};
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

/// As much of the range as the file has.
pub(crate) fn read_range(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let (file, length) = (File::open(path)?, (range.end - range.start) as usize);
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let offset = range.start + bytes.len() as u64;
        if retry_on_intr(|| pread(&file, spare_capacity(&mut bytes), offset))? == 0 {
            break;
        }
    }
    Ok(bytes.into())
}

/// The file's inode, time and size. It is opened, since a network file system may otherwise answer from its cache.
pub(crate) fn stamp(path: &Path) -> io::Result<String> {
    let file = File::open(path)?.metadata()?;
    Ok(format!("{} {} {} {}", file.ino(), file.mtime(), file.mtime_nsec() / 1000, file.len()))
}
