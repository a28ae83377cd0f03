//! The reads of a directory that cost too much through `object_store`: those of a look-up.
//! Listings are here too, since that library's leave out any name whose `stat` fails.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::io::{pread, retry_on_intr};
use walkdir::{DirEntry, WalkDir};

use crate::store::Listed;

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

/// The files that lie at most `depth` levels below `folder`. One that cannot be looked at is listed as empty, so that reading
/// it gives the error.
pub(crate) fn files(
    root: PathBuf,
    folder: &str,
    depth: usize,
) -> impl Iterator<Item = io::Result<Listed>> + use<> {
    let entries = entries(root.join(folder), depth);
    entries.filter_map(move |entry| entry.map(|entry| listed(&root, &entry)).transpose())
}

fn listed(root: &Path, entry: &DirEntry) -> Option<Listed> {
    if entry.file_type().is_dir() || is_draft(&entry.file_name().to_string_lossy()) {
        return None;
    }
    let (size, modified) = match entry.metadata() {
        Ok(file) => (file.len(), file.modified().unwrap_or(UNIX_EPOCH)),
        Err(error) if is_gone(&error) => return None,
        Err(_) => (0, UNIX_EPOCH),
    };
    let name = entry.path().strip_prefix(root).expect("the walk began there").to_string_lossy().into();
    Some(Listed { name, size, modified })
}

/// The names of the folders directly in `path`.
pub(crate) fn folders(path: PathBuf) -> io::Result<Vec<String>> {
    let name =
        |entry: DirEntry| entry.file_type().is_dir().then(|| entry.file_name().to_string_lossy().into());
    entries(path, 1).filter_map(|entry| entry.map(name).transpose()).collect()
}

fn entries(path: PathBuf, depth: usize) -> impl Iterator<Item = io::Result<DirEntry>> {
    let walk = WalkDir::new(path).min_depth(1).max_depth(depth).follow_links(true).into_iter();
    walk.filter(|entry| !entry.as_ref().is_err_and(is_gone)).map(|entry| Ok(entry?))
}

fn is_gone(error: &walkdir::Error) -> bool {
    error.io_error().is_some_and(|it| it.kind() == ErrorKind::NotFound)
}

/// Whether this is a name under which we write a file that is not finished.
fn is_draft(name: &str) -> bool {
    name.split_once('#').is_some_and(|(_, end)| end.parse::<u64>().is_ok())
}
