//! The pages of the shards' spools: a folder for each group, with a sealed file for each page.
//!
//! A page is written once, and then shared by every checkpoint that names it. Only the files thread uses this module
//! once the node runs.
//!
//! A snapshot may be of another history than the state that it is to replace, with other contents under the same numbers. So its
//! pages form a new [`PageSet`], which takes over when its checkpoint is put in place. Usually most of them are the same, and
//! the two sets share those as hard links, since the disk may have no room for a spool twice.

use std::{
    collections::HashMap,
    fs,
    io::ErrorKind,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tollgate_topology::GroupId;

use crate::{
    dir,
    failure::{At, Failure, Result, unless_damaged},
    layout::FORMAT_VERSION,
    sealed::{SealedFile, Writer},
};

/// The pages of one state of a group, and of the states that follow from it by the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageSet {
    pub group: GroupId,
    /// How many snapshots have brought pages since the group last had no checkpoint here.
    snapshots: u64,
}

impl PageSet {
    pub fn first(group: GroupId) -> Self {
        Self { group, snapshots: 0 }
    }

    pub fn next(self) -> Self {
        Self { snapshots: self.snapshots + 1, ..self }
    }
}

pub struct Pages {
    dir: PathBuf,
}

/// The bytes of the pages that wait in memory for the files thread.
pub struct PageBacklog {
    bytes: Mutex<usize>,
    shrunk: Condvar,
    most_bytes: usize,
}

impl PageBacklog {
    pub fn new(most_bytes: usize) -> Self {
        Self { bytes: Mutex::new(0), shrunk: Condvar::new(), most_bytes }
    }

    /// Blocks while the backlog is full. That paces a replay, and whatever else has committed entries to apply.
    pub fn add(&self, bytes: usize) {
        let mut waiting = self.bytes.lock();
        self.shrunk.wait_while(&mut waiting, |waiting| *waiting >= self.most_bytes);
        *waiting += bytes;
    }

    pub fn remove(&self, bytes: usize) {
        *self.bytes.lock() -= bytes;
        self.shrunk.notify_all();
    }

    pub fn is_half_full(&self) -> bool {
        *self.bytes.lock() > self.most_bytes / 2
    }

    /// True well before it is half full, so that a shard whose disks are all slow holds back payments before its followers drop entries.
    pub fn is_long(&self) -> bool {
        *self.bytes.lock() > self.most_bytes / 4
    }
}

/// The group and number of a page, and where its one frame lies.
type PageLabel = (GroupId, u64, Range<u64>);

impl Pages {
    pub fn at(dir: &Path) -> Self {
        Self { dir: dir.to_owned() }
    }

    pub fn check_present(&self, set: PageSet, numbers: Range<u64>) -> Result<()> {
        for path in numbers.map(|number| self.path(set, number)) {
            if !dir::exists(&path)? {
                return Err(Failure::corrupt("this page is missing")).at(&path);
            }
        }
        Ok(())
    }

    /// Deletes the pages that no checkpoint names: replaying the log brings them back.
    pub fn open(dir: &Path, needed: Vec<(PageSet, Range<u64>)>) -> Result<Self> {
        let pages = Self::at(dir);
        for folder in dir::list(dir)?.into_iter().filter(|it| is_of_a_group(it)) {
            if !needed.iter().any(|(set, _)| pages.folder(set.group) == folder) {
                fs::remove_dir_all(&folder).at(&folder)?;
            }
        }
        for (set, numbers) in needed {
            pages.retain(set, |number| numbers.contains(&number))?;
        }
        Ok(pages)
    }

    pub fn write(&self, set: PageSet, number: u64, bytes: &[u8]) -> Result<()> {
        dir::create(&self.folder(set.group))?;
        let mut writer = Writer::create(&self.path(set, number), FORMAT_VERSION)?;
        let label: PageLabel = (set.group, number, writer.append(bytes)?);
        writer.seal(&label).map(drop)
    }

    /// Durably adds a page of `set` to the next set, if it holds just these bytes. Returns whether it did so.
    pub fn share_with_next(&self, set: PageSet, number: u64, bytes: &[u8]) -> Result<bool> {
        let is_same = unless_damaged(self.read(set, number))?.ok().flatten().is_some_and(|own| own == bytes);
        // Not every file system has hard links. A page that is written again gets a new file, so the other set keeps its own.
        if !is_same || fs::hard_link(self.path(set, number), self.path(set.next(), number)).is_err() {
            return Ok(false);
        }
        dir::sync(&self.folder(set.group)).map(|()| true)
    }

    /// `None` if it has been deleted.
    pub fn read(&self, set: PageSet, number: u64) -> Result<Option<Bytes>> {
        let path = self.path(set, number);
        if !path.try_exists().at(&path)? {
            return Ok(None);
        }
        let (file, label) = SealedFile::open::<PageLabel>(&path, FORMAT_VERSION)?;
        if (label.0, label.1) != (set.group, number) {
            return Err(file.damage(&format!("it is page {} of group {}", label.1, label.0)));
        }
        Ok(Some(file.read(label.2)?.into()))
    }

    /// Like [`Self::read`], for a page that the group's checkpoint names.
    pub fn read_needed(&self, set: PageSet, number: u64) -> Result<Bytes> {
        let page = self.read(set, number)?;
        page.ok_or_else(|| Failure::corrupt("this page is missing")).at(&self.path(set, number))
    }

    /// Deletes the group's other pages, and its other sets. A crash may bring some back until the next start.
    pub fn retain(&self, set: PageSet, keep: impl Fn(u64) -> bool) -> Result<()> {
        let (folder, prefix) = (self.folder(set.group), format!("{}-", set.snapshots));
        if !folder.try_exists().at(&folder)? {
            return Ok(());
        }
        for path in dir::own_files(&folder)? {
            match path.file_name().and_then(|name| name.to_str()?.strip_prefix(&prefix)?.parse().ok()) {
                Some(number) if keep(number) => {}
                _ => fs::remove_file(&path).at(&path)?,
            }
        }
        Ok(())
    }

    pub fn delete(&self, group: GroupId) -> Result<()> {
        let folder = self.folder(group);
        match fs::remove_dir_all(&folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            deleted => deleted.at(&folder),
        }
    }

    /// Lists every page, so it is slow during a long outage of the archive.
    pub fn size_bytes(&self) -> u64 {
        let folders = dir::list(&self.dir).unwrap_or_default();
        let files = folders.iter().flat_map(|folder| dir::list(folder)).flatten().flat_map(fs::metadata);
        files.map(|file| (file.ino(), file.len())).collect::<HashMap<_, _>>().values().sum()
    }

    pub fn folder(&self, group: GroupId) -> PathBuf {
        self.dir.join(format!("{group}-{}", group.lane_key()))
    }

    fn path(&self, set: PageSet, number: u64) -> PathBuf {
        self.folder(set.group).join(format!("{}-{number}", set.snapshots))
    }
}

/// Whether the name is one that a group's folder could have.
fn is_of_a_group(folder: &Path) -> bool {
    let parts = folder.file_name().and_then(|name| name.to_str()?.split_once('-'));
    parts.is_some_and(|(first, lane_key)| {
        u32::from_str_radix(first, 16).is_ok() && lane_key.parse::<u8>().is_ok()
    })
}
