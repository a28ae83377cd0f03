//! A log of many groups and files, in which a test can tell whose entries some bytes belong to.

use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use rand::{SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Entry, LogWrite};
use tollgate_storage::FailureKind;
use tollgate_topology::GroupId;

use super::{ExpectedLog, TestStorage, copy_dir, entry, files, on_new_thread, shard};

const DATA_BYTES: usize = 100;
/// The most that an entry's framing and hash add to that.
const OTHER_BYTES: usize = 28;

pub struct MarkedLog {
    dir: TempDir,
    model: ExpectedLog,
}

/// An entry's context is stored as it is, after its data.
fn mark(group: GroupId, entry: &mut Entry) {
    entry.context = format!("<{group} {} {}>", entry.index, entry.term).into();
}

impl MarkedLog {
    /// The first files have been purged, so that idle groups have their entries and votes in the rewrite queue.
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
        let mut writes = 0;
        while writes < 100 || dir.path().join("log/0000000000000002.raftlog").exists() {
            log(model.step_with(&mut random, DATA_BYTES));
            writes += 1;
        }
        for (&group, (_, entries)) in &mut model.0 {
            entries.iter_mut().for_each(|entry| mark(group, entry));
        }
        Self { dir, model }
    }

    /// The names, within the data directory, of the log's files and of those that record its end.
    pub fn files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let names =
            files(self.dir.path()).into_iter().map(|it| it.strip_prefix(&self.dir).unwrap().to_owned());
        let is_ours = |name: &PathBuf| {
            ["raftlog", "rewrite", "synced", "last-write"]
                .iter()
                .any(|it| name.to_string_lossy().contains(it))
        };
        let read = |name: PathBuf| (name.clone(), fs::read(self.dir.path().join(name)).unwrap());
        names.filter(is_ours).map(read).collect()
    }

    pub fn copy(&self) -> TempDir {
        let copy = tempdir().unwrap();
        copy_dir(self.dir.path(), copy.path());
        copy
    }

    /// The groups that have an entry in this part of a file, and have not dropped or replaced it since.
    pub fn groups_in(&self, file: &[u8], part: Range<usize>) -> BTreeSet<GroupId> {
        let is_hit = |entry: &Entry| {
            let from = (part.start + 1).saturating_sub(entry.context.len());
            let to = part.end + DATA_BYTES + OTHER_BYTES + entry.context.len();
            file[from..to.min(file.len())].windows(entry.context.len()).any(|it| entry.context == it)
        };
        self.model.0.iter().filter(|(_, (_, log))| log.iter().any(is_hit)).map(|(&group, _)| group).collect()
    }

    /// Starts on a damaged copy, and returns the replicas that it drops. They must have their votes and know how far their
    /// logs went, and all others must have everything.
    pub fn dropped_in(&self, copy: &Path) -> BTreeSet<GroupId> {
        let start = || {
            let node = TestStorage::open(copy).unwrap();
            let read = catch_unwind(AssertUnwindSafe(|| node.expect_log_or_drops(&self.model)));
            read.map_err(|_| node.failures.try_recv().expect("a wrong answer, or a crash"))
        };
        // Damage among entries is found by a read, which stops the node.
        let first = on_new_thread(start).inspect_err(|it| assert_eq!(it.kind, FailureKind::Corrupt, "{it}"));
        let dropped = on_new_thread(start).unwrap();
        assert!(first.is_err() || first.as_ref() == Ok(&dropped), "a restart has changed {first:?}");
        dropped.into_iter().collect()
    }
}
