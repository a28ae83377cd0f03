//! Tells damage at the end of the log from a torn write, at every byte of a small log.

use std::{
    fs,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Disk, Entry, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions};

use crate::harness::*;

mod harness;

const FILE: &str = "log/0000000000000001.raftlog";
const RECORDS: [&str; 3] = ["synced", "last-write-0", "last-write-1"];
const BLOCK_BYTES: usize = 4096;

/// What the node finds when it opens a log.
#[derive(Debug, Clone, Copy, PartialEq)]
enum StartOutcome {
    Damage,
    /// It holds this many of the entries.
    Entries(usize),
    /// It has dropped the replica, and knows that its log went up to this index.
    Dropped(u64),
    /// It holds this many of the entries, and knows that it may have had more.
    InDoubt(usize),
}

/// A log with one entry in each write, as a killed process leaves it.
struct Log {
    dir: TempDir,
    bytes: Vec<u8>,
    /// Before the first entry and after each: the log's contents, its length, and the files of [`RECORDS`].
    stages: Vec<(ExpectedLog, usize, [Vec<u8>; 3])>,
}

impl Log {
    fn write(entry_sizes: &[usize]) -> Self {
        Self::write_entries((1..).zip(entry_sizes).map(|(index, &bytes)| entry(index, 1, bytes)).collect())
    }

    fn write_entries(all: Vec<Entry>) -> Self {
        let (live, dir) = (tempdir().unwrap(), tempdir().unwrap());
        // Closing a log frees the room that was set aside, which shows where its first write ends.
        let empty = tempdir().unwrap();
        drop(open(empty.path()).unwrap());
        let empty_bytes = empty.path().join(FILE).metadata().unwrap().len() as usize;

        let node = open(live.path()).unwrap();
        node.host(shard(0));
        let (mut entries, mut stages) = (Vec::new(), Vec::new());
        for index in 0..=all.len() {
            if index > 0 {
                entries.push(all[index - 1].clone());
                node.log(vec![LogWrite::Append(shard(0), entries[index - 1..].to_vec())]).unwrap();
            }
            let length = empty_bytes + node.storage.stats().log_written_bytes as usize;
            let model = ExpectedLog([(shard(0), (vec![1], entries.clone()))].into());
            stages.push((model, length, RECORDS.map(|name| fs::read(live.path().join(name)).unwrap())));
        }
        copy_dir(live.path(), dir.path());
        Self { bytes: fs::read(dir.path().join(FILE)).unwrap(), dir, stages }
    }

    /// Where the write of this entry lies.
    fn place(&self, index: usize) -> Range<usize> {
        self.stages[index - 1].1..self.stages[index].1
    }

    fn flipped(&self, at: usize) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        bytes[at] ^= 1 << (at % 8);
        bytes
    }

    /// A copy in which the log holds `bytes`, and in which only so many entries have been acknowledged.
    fn copy(&self, bytes: &[u8], recorded: usize) -> TempDir {
        let copy = tempdir().unwrap();
        copy_dir(self.dir.path(), copy.path());
        fs::write(copy.path().join(FILE), bytes).unwrap();
        for (name, bytes) in RECORDS.iter().zip(&self.stages[recorded].2) {
            fs::write(copy.path().join(name), bytes).unwrap();
        }
        copy
    }

    /// Like [`Self::copy`], after a power cut has taken all that was written to `synced` and not synced.
    fn after_power_cut(&self, bytes: &[u8], recorded: usize) -> TempDir {
        let copy = self.copy(bytes, recorded);
        fs::write(copy.path().join("synced"), &self.stages[0].2[0]).unwrap();
        copy
    }

    fn start_on(&self, bytes: &[u8], recorded: usize) -> StartOutcome {
        self.start(self.copy(bytes, recorded).path())
    }

    fn start(&self, dir: &Path) -> StartOutcome {
        let read = || {
            let node = open(dir)?;
            if let Some(last) = node.disk.stored().unwrap().first().and_then(|it| it.dropped_at) {
                return Ok(StartOutcome::Dropped(last.index));
            }
            let held = || self.stages.iter().position(|(model, ..)| node.has_log(model));
            let count =
                catch_unwind(AssertUnwindSafe(held)).map_err(|_| node.failures.try_recv().unwrap())?;
            let outcome = if node.storage.may_lack_last_write() {
                StartOutcome::InDoubt
            } else {
                StartOutcome::Entries
            };
            Ok(outcome(count.expect("it was never so")))
        };
        on_new_thread(read).unwrap_or_else(|failure: tollgate_storage::Failure| {
            assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}");
            StartOutcome::Damage
        })
    }
}

fn open(dir: &Path) -> Result<TestStorage, tollgate_storage::Failure> {
    TestStorage::open_with(dir, StorageOptions { log_file_bytes: 32 << 10, ..TINY })
}

#[test]
fn after_a_crash_no_flip_loses_a_write_unreported() {
    let log = Log::write(&[10, 10]);
    for at in 0..log.place(2).end + 20 {
        let found = log.start_on(&log.flipped(at), 2);
        assert!(matches!(found, StartOutcome::Damage | StartOutcome::Entries(2)), "{found:?} at {at}");
    }
}

/// A write ends with its stamp. A higher number there must not pass for the trace of later writes that are lost.
#[test]
fn a_flipped_bit_in_the_number_of_the_last_write_costs_nothing() {
    let log = Log::write(&[10, 10]);
    for at in log.place(2).end - 32..log.place(2).end {
        assert_eq!(log.start_on(&log.flipped(at), 2), StartOutcome::Entries(2), "at {at}");
    }
}

/// Such a bit once cost the node all its replicas. The entry fills the first file, whose last write it therefore is.
#[test]
fn a_flipped_bit_in_the_structure_of_the_log_is_corrected() {
    let log = Log::write(&[32 << 10, 10]);
    let (Range { start, end }, header) = (log.place(1), 0..16);
    let (headers, records) = (header.map(|at| start + at), (start - 40..start).chain(end - 200..end));
    for at in headers.chain(records.step_by(9)).chain([start + 1_000, end - 1]) {
        assert_eq!(log.start_on(&log.flipped(at), 2), StartOutcome::Entries(2), "at {at}");
    }
}

#[test]
fn after_a_crash_every_cut_is_made_good_from_the_copies() {
    let log = Log::write(&[10, 10]);
    for at in 0..log.place(2).end {
        assert_eq!(log.start_on(&log.bytes[..at], 2), StartOutcome::Entries(2), "at {at}");
    }
}

/// Found by fuzzing: with one slot damaged, the node believed the other slot, which is one write behind.
#[test]
fn damage_to_the_record_of_syncs_does_not_hide_a_lost_write() {
    let log = Log::write(&[10, 10]);
    for at in 0..log.stages[2].2[0].len() {
        let (copy, mut synced) = (log.copy(&log.bytes[..log.place(1).end], 2), log.stages[2].2[0].clone());
        synced[at] ^= 1;
        fs::write(copy.path().join("synced"), synced).unwrap();
        // Only that record shows that there was a second write.
        RECORDS
            .iter()
            .zip(&log.stages[1].2)
            .skip(1)
            .for_each(|(name, old)| fs::write(copy.path().join(name), old).unwrap());
        // The file has two slots with the write's number, and then its outline.
        let expected = if at < 24 { StartOutcome::Dropped(2) } else { StartOutcome::InDoubt(1) };
        assert_eq!(log.start(copy.path()), expected, "at {at}");
    }
}

/// Found by fuzzing: without its format file the directory was taken for a new one, and got a new record of syncs.
#[test]
fn a_used_directory_does_not_pass_for_new_but_a_half_made_one_does() {
    let log = Log::write(&[10, 10]);
    let copy = log.copy(&log.bytes[..log.place(1).end], 2);
    ["format", "format-spare", "synced"]
        .iter()
        .for_each(|name| fs::remove_file(copy.path().join(name)).unwrap());
    assert_eq!(log.start(copy.path()), StartOutcome::Damage);

    let half_made = tempdir().unwrap();
    drop(open(half_made.path()).unwrap());
    fs::rename(half_made.path().join("format"), half_made.path().join("format-pending")).unwrap();
    fs::remove_file(half_made.path().join("format-spare")).unwrap();
    open(half_made.path()).unwrap();
}

#[test]
fn a_half_written_record_of_syncs_is_not_damage() {
    let log = Log::write(&[10, 10]);
    let (old, new) = (&log.stages[1].2[0], &log.stages[2].2[0]);
    for at in 0..new.len() {
        let copy = log.copy(&log.bytes, 2);
        fs::write(copy.path().join("synced"), [&new[..at], &old[at..]].concat()).unwrap();
        assert_eq!(log.start(copy.path()), StartOutcome::Entries(2), "at {at}");
    }
}

/// The power failed before `synced` had reached the disk, and then the log was damaged too.
#[test]
fn after_a_power_cut_no_damage_to_the_log_loses_an_acknowledged_write_unreported() {
    let log = Log::write(&[10, 10]);
    for at in log.place(1).start..log.place(2).end {
        let mut zeroed = log.bytes.clone();
        zeroed[at..].fill(0);
        let lost_ends = [zeroed, log.bytes[..at].to_vec()].into_iter().filter(|_| at % 16 == 0);
        for bytes in lost_ends.chain([log.flipped(at)]) {
            let found = log.start(log.after_power_cut(&bytes, 2).path());
            let is_reported = log.place(1).contains(&at) && found == StartOutcome::Damage;
            assert!(found == StartOutcome::Entries(2) || is_reported, "{found:?} at {at}");
        }
    }
}

/// The second write was under way, so the log and its copy may each have any part of it.
#[test]
fn a_torn_copy_is_not_damage_and_the_copy_before_it_still_counts() {
    let log = Log::write(&[10, 10]);
    let (before, after) = (&log.stages[1].2, &log.stages[2].2);
    let turn = (1..RECORDS.len()).find(|&turn| before[turn] != after[turn]).unwrap();
    for at in (0..after[turn].len()).step_by(7) {
        let torn = [&after[turn][..at], before[turn].get(at..).unwrap_or_default()].concat();
        let start_on = |length: usize| {
            let copy = log.after_power_cut(&log.bytes[..length], 1);
            fs::write(copy.path().join(RECORDS[turn]), &torn).unwrap();
            log.start(copy.path())
        };
        // It is whole if it lacks nothing but a stamp, which is the last 16 bytes of a sector.
        let is_whole =
            (0..after[turn].len()).all(|at| at % 512 >= 496 || torn.get(at) == Some(&after[turn][at]));
        let kept = StartOutcome::Entries(1 + usize::from(is_whole));
        assert_eq!(start_on(log.place(2).end), StartOutcome::Entries(2), "at {at}");
        assert_eq!(start_on(log.place(2).end - 10), kept, "at {at}");
        assert_eq!(start_on(log.place(1).start), kept, "at {at}");
    }
}

#[test]
fn no_entry_can_be_made_so_that_a_torn_write_of_it_passes_for_whole() {
    let log =
        Log::write_entries(vec![entry(1, 1, 10), Entry { data: invisible_to_crc(4096), ..entry(2, 1, 0) }]);
    for at in (log.place(2).start + 1024..).take(8) {
        let mut torn = log.bytes.clone();
        torn[at..at + 512].fill(0);
        assert_eq!(log.start_on(&torn, 1), StartOutcome::Entries(1), "at {at}");
    }
}

#[test]
fn a_power_cut_that_drops_any_blocks_of_the_last_write_is_not_damage() {
    let log = Log::write(&[10, 10, 4 * BLOCK_BYTES]);
    let Range { start, end } = log.place(3);
    let blocks = Vec::from_iter((0..end).step_by(BLOCK_BYTES).map(|at| at.max(start)..at + BLOCK_BYTES));
    for dropped in 1..1 << blocks.len() {
        // A block that was not written mostly reads as zeros, but some file systems show what it held before.
        for (fill, recorded) in [(0, 0), (0, 2), (0x5a, 1)] {
            let mut bytes = log.bytes.clone();
            let lost = blocks.iter().enumerate().filter(|(number, _)| dropped >> number & 1 == 1);
            lost.for_each(|(_, block)| bytes[block.clone()].fill(fill));
            assert_eq!(log.start_on(&bytes, recorded), StartOutcome::Entries(2), "{dropped:b}");
        }
    }
    for block in &blocks[1..] {
        assert_eq!(log.start_on(&log.bytes[..block.start], 2), StartOutcome::Entries(2));
    }
}

#[test]
fn a_write_that_is_torn_by_a_power_cut_costs_nothing() {
    let log = Log::write(&[10, 10]);
    assert_eq!(log.start_on(&log.bytes, 0), StartOutcome::Entries(2));

    let copy = log.after_power_cut(&log.bytes[..log.place(2).end - 10], 1);
    for _start in 0..3 {
        assert_eq!(log.start(copy.path()), StartOutcome::Entries(1));
    }
}

#[test]
fn a_write_that_is_torn_without_a_reboot_costs_nothing() {
    let log = Log::write(&[10, 10]);
    let copy = log.copy(&log.bytes, 2);
    for _kill in 0..2 {
        assert_eq!(log.start(copy.path()), StartOutcome::Entries(2));
        let mut bytes = fs::read(copy.path().join(FILE)).unwrap();
        // A write may itself end in zeros.
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 8);
        bytes.extend_from_slice(&log.bytes[log.place(2)][..40]);
        fs::write(copy.path().join(FILE), bytes).unwrap();
    }
    assert_eq!(log.start(copy.path()), StartOutcome::Entries(2));
}

/// The entries of the last two files are in the copies too.
#[test]
fn a_missing_log_file_is_noticed_whether_oldest_middle_or_newest() {
    let log = Log::write(&[32 << 10; 3]);
    for number in 1..=3 {
        let copy = log.copy(&log.bytes, 3);
        fs::remove_file(copy.path().join(format!("log/{number:016}.raftlog"))).unwrap();
        let expected = if number == 1 { StartOutcome::Dropped(3) } else { StartOutcome::Entries(3) };
        assert_eq!(log.start(copy.path()), expected, "file {number}");
    }
}

/// The files are large enough for several allocations, and the writes lie on both sides of the size that gets zeros.
#[test]
fn the_zeros_ahead_of_the_log_are_neither_damage_nor_a_torn_write_and_hide_no_flip() {
    let (live, options) = (tempdir().unwrap(), StorageOptions { log_file_bytes: 3 << 20, ..TINY });
    let (node, mut entries) = (TestStorage::open_with(live.path(), options).unwrap(), Vec::new());
    node.host(shard(0));
    for (index, bytes) in (1..=100).zip([10, 100_000, 3_000, 300_000, 40_000, 10, 10].into_iter().cycle()) {
        entries.push(entry(index, index as u8, bytes));
        node.log(vec![LogWrite::Append(shard(0), entries[entries.len() - 1..].to_vec())]).unwrap();
        if index % 11 != 0 {
            continue;
        }
        let model = ExpectedLog([(shard(0), (vec![1], entries.clone()))].into());
        let mut log =
            Log { dir: tempdir().unwrap(), bytes: Vec::new(), stages: vec![(model, 0, Default::default())] };
        copy_dir(live.path(), log.dir.path());
        assert_eq!(log.start(log.dir.path()), StartOutcome::Entries(0), "at {index}");

        log.dir = tempdir().unwrap();
        copy_dir(live.path(), log.dir.path());
        let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == "raftlog");
        let newest = files(log.dir.path()).into_iter().rfind(is_log).unwrap();
        let mut bytes = fs::read(&newest).unwrap();
        *bytes.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
        fs::write(newest, bytes).unwrap();
        assert_eq!(log.start(log.dir.path()), StartOutcome::Entries(0), "at {index}");
        assert!(log.dir.path().join("set-aside-log").exists(), "the flip went unnoticed at {index}");
    }
}
