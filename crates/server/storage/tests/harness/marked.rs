//! A log of many groups and files, in which a test can tell whose entries some bytes belong to.

use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use rand::{SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Entry, LogWrite};
use tollgate_topology::GroupId;

use super::{ExpectedLog, OUTLINES, TestStorage, copy_dir, entry, files, shard};

const DATA_BYTES: usize = 100;
pub const BLOCK_BYTES: usize = 4096;
pub const SECTOR_BYTES: usize = 512;
/// The rest of a sector is its stamp.
const SECTOR_DATA_BYTES: usize = 492;
/// What a record has before its context, and after its data.
const HEAD_BYTES: usize = 25;
const TAG_BYTES: usize = 16;

pub struct MarkedLog {
    dir: TempDir,
    pub model: ExpectedLog,
}

/// An entry's context is stored as it is, before its data.
pub fn mark(group: GroupId, entry: &mut Entry) {
    entry.context = format!("<{group} {} {}>", entry.index, entry.term).into();
}

/// Where a file of the log has records of a marked entry, from their first byte to their last.
pub fn records_of(entry: &Entry, file: &[u8]) -> Vec<Range<usize>> {
    let sectors = file.chunks(SECTOR_BYTES).map(|it| &it[..it.len().min(SECTOR_DATA_BYTES)]);
    let data = Vec::from_iter(sectors).concat();
    let in_file = |at: usize| at / SECTOR_DATA_BYTES * SECTOR_BYTES + at % SECTOR_DATA_BYTES;
    let starts = (0..data.len().saturating_sub(HEAD_BYTES)).step_by(8);
    let starts = starts.filter(|at| data[at + HEAD_BYTES..].starts_with(&entry.context));
    let bytes = HEAD_BYTES + entry.context.len() + entry.data.len() + TAG_BYTES;
    starts.map(|at| in_file(at)..in_file(at + bytes - 1) + 1).collect()
}

/// The blocks in which two states of a file differ, within the length of the first.
pub fn changed(before: &[u8], after: &[u8]) -> Range<usize> {
    let mut differing = (0..before.len()).filter(|&at| before[at] != after[at]);
    let first = differing.next().expect("nothing was written");
    first - first % BLOCK_BYTES..(differing.next_back().unwrap_or(first) + 1).next_multiple_of(BLOCK_BYTES)
}

impl ExpectedLog {
    /// The groups that have a marked entry in this part of a file, and have not dropped or replaced it since.
    pub fn groups_in(&self, file: &[u8], part: Range<usize>) -> BTreeSet<GroupId> {
        let is_in = |it: Range<usize>| {
            (it.start.max(part.start)..it.end.min(part.end)).any(|at| at % SECTOR_BYTES < SECTOR_DATA_BYTES)
        };
        let is_hit = |entry| records_of(entry, file).into_iter().any(is_in);
        self.0.iter().filter(|(_, (_, log))| log.iter().any(is_hit)).map(|(&group, _)| group).collect()
    }
}

impl MarkedLog {
    /// Files have been used again, so the entries of idle groups have been copied forward.
    pub fn write(seed: u64) -> Self {
        let (dir, mut random) = (tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let (node, mut model) = (TestStorage::open(dir.path()).unwrap(), ExpectedLog::default());
        let mut idle = Vec::new();
        for key in 20..26 {
            let entries = Vec::from_iter((1..=u64::from(key % 3)).map(|index| entry(index, 2, DATA_BYTES)));
            model.0.insert(shard(key), (vec![key], entries.clone()));
            idle.extend([LogWrite::State(shard(key), vec![key]), LogWrite::Append(shard(key), entries)]);
        }
        let log = |mut writes: Vec<LogWrite>| {
            for write in &mut writes {
                if let LogWrite::Append(group, entries) = write {
                    entries.iter_mut().for_each(|entry| mark(*group, entry));
                }
            }
            node.log(writes).unwrap();
        };
        log(idle);
        (0..100).for_each(|_| log(model.step_with(&mut random, DATA_BYTES)));
        assert!(node.storage.totals().log_rewritten_bytes > 0, "no entry has been copied forward");
        for (&group, (_, entries)) in &mut model.0 {
            entries.iter_mut().for_each(|entry| mark(group, entry));
        }
        Self { dir, model }
    }

    /// The names, within the data directory, of the log's files and of the copies of its outline.
    pub fn files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let names =
            files(self.dir.path()).into_iter().map(|it| it.strip_prefix(&self.dir).unwrap().to_owned());
        let is_ours =
            |name: &PathBuf| name.starts_with("log") || OUTLINES.iter().any(|it| name == Path::new(it));
        let read = |name: PathBuf| (name.clone(), fs::read(self.dir.path().join(name)).unwrap());
        names.filter(is_ours).map(read).collect()
    }

    pub fn copy(&self) -> TempDir {
        let copy = tempdir().unwrap();
        copy_dir(self.dir.path(), copy.path());
        copy
    }

    /// Starts on a damaged copy, and returns the replicas that it drops. They must have their votes and know how far their
    /// logs went, and all others must have everything.
    pub fn dropped_in(&self, copy: &Path) -> BTreeSet<GroupId> {
        let start = || TestStorage::open(copy).unwrap().expect_log_or_drops(&self.model);
        let dropped = start();
        assert_eq!(start(), dropped, "a restart has changed it");
        dropped.into_iter().collect()
    }
}
