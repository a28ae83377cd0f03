//! Tells damage at the end of the log from a torn write, byte by byte in a small log.

use std::{fs, ops::Range, path::Path};

use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Disk, Entry, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions};

use crate::harness::{marked::*, *};

mod harness;

/// What the node finds when it opens a log.
#[derive(Debug, Clone, Copy, PartialEq)]
enum StartOutcome {
    Damage,
    /// It holds this many of the entries.
    Entries(usize),
    /// It has dropped the replica, and knows that its log went up to this index.
    Dropped(u64),
    /// Its log goes or went up to this index, and it warns that it may have had more.
    InDoubt(u64),
}
use StartOutcome::*;

/// A log with one entry in each write, as a killed process leaves it.
struct Log {
    dir: TempDir,
    /// Before the first entry and after each.
    stages: Vec<Stage>,
}

struct Stage {
    model: ExpectedLog,
    bytes: Vec<u8>,
    outlines: [Vec<u8>; 2],
}

impl Log {
    fn write(entry_sizes: &[usize]) -> Self {
        Self::write_entries((1..).zip(entry_sizes).map(|(index, &bytes)| entry(index, 1, bytes)).collect())
    }

    fn write_entries(mut all: Vec<Entry>) -> Self {
        all.iter_mut().for_each(|entry| mark(shard(0), entry));
        let (live, dir) = (tempdir().unwrap(), tempdir().unwrap());
        let (node, mut stages) = (open(live.path()).unwrap(), Vec::new());
        node.host(shard(0));
        for index in 0..=all.len() {
            if index > 0 {
                node.log(vec![LogWrite::Append(shard(0), all[index - 1..index].to_vec())]).unwrap();
            }
            let read = |name| fs::read(live.path().join(name)).unwrap();
            let model = ExpectedLog([(shard(0), (vec![1], all[..index].to_vec()))].into());
            stages.push(Stage { model, bytes: read(FIRST_FILE), outlines: OUTLINES.map(read) });
        }
        copy_dir(live.path(), dir.path());
        Self { dir, stages }
    }

    fn bytes(&self) -> &[u8] {
        &self.stages.last().unwrap().bytes
    }

    /// Where the write of this entry lies.
    fn place(&self, index: usize) -> Range<usize> {
        changed(&self.stages[index - 1].bytes, &self.stages[index].bytes)
    }

    /// Whether an entry lies in this part of the file.
    fn hits(&self, part: Range<usize>) -> bool {
        !self.stages.last().unwrap().model.groups_in(self.bytes(), part).is_empty()
    }

    /// Each byte of these writes, but for most of their padding and of the stamps between the first and the last.
    fn bytes_of(&self, writes: Range<usize>) -> impl Iterator<Item = usize> {
        let is_of_interest =
            |&at: &usize| matches!(at % BLOCK_BYTES, ..180 | 490..SECTOR_BYTES | 4_074..) || at % 499 == 0;
        (self.place(writes.start).start..self.place(writes.end - 1).end).filter(is_of_interest)
    }

    fn flipped(&self, at: usize) -> Vec<u8> {
        let mut bytes = self.bytes().to_vec();
        bytes[at] ^= 1 << (at % 8);
        bytes
    }

    /// A copy in which the log holds `bytes`, and the copies of the outline are as they were after so many entries. A power cut
    /// can set those back.
    fn copy(&self, bytes: &[u8], recorded: usize) -> TempDir {
        let copy = tempdir().unwrap();
        copy_dir(self.dir.path(), copy.path());
        fs::write(copy.path().join(FIRST_FILE), bytes).unwrap();
        for (name, bytes) in OUTLINES.iter().zip(&self.stages[recorded].outlines) {
            fs::write(copy.path().join(name), bytes).unwrap();
        }
        copy
    }

    fn start_on(&self, bytes: &[u8], recorded: usize) -> StartOutcome {
        self.start(self.copy(bytes, recorded).path())
    }

    fn start(&self, dir: &Path) -> StartOutcome {
        let node = match open(dir) {
            Ok(node) => node,
            Err(failure) => return (assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}"), Damage).1,
        };
        let dropped_at = node.disk.stored().unwrap().first().and_then(|it| it.dropped_at);
        let held = || self.stages.iter().position(|it| node.has_log(&it.model)).expect("it was never so");
        match (dropped_at, node.storage.may_lack_last_write()) {
            (Some(last), true) => InDoubt(last.index),
            (Some(last), false) => Dropped(last.index),
            (None, true) => InDoubt(held() as u64),
            (None, false) => Entries(held()),
        }
    }
}

fn open(dir: &Path) -> Result<TestStorage, tollgate_storage::Failure> {
    TestStorage::open_with(dir, StorageOptions { log_file_bytes: 48 << 10, ..TINY })
}

/// The size of the outline that begins here, with its length and its CRC.
fn outline_bytes(bytes: &[u8]) -> usize {
    8 + u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize
}

/// That covers the outlines and the stamps, in which a higher number must not pass for the trace of a later write.
#[test]
fn after_a_crash_a_flip_costs_the_replica_whose_entry_it_hits_and_otherwise_nothing() {
    let log = Log::write(&[10, 10]);
    for at in log.bytes_of(1..3).chain([0, 500, log.place(2).end, log.place(2).end + 500]) {
        let expected = if log.hits(at..at + 1) { Dropped(2) } else { Entries(2) };
        assert_eq!(log.start_on(&log.flipped(at), 2), expected, "at {at}");
    }
}

#[test]
fn after_a_crash_every_cut_is_noticed_and_the_logs_length_is_known() {
    let log = Log::write(&[10, 10]);
    for at in log.bytes_of(1..3).chain([0, 100, BLOCK_BYTES]) {
        assert_eq!(log.start_on(&log.bytes()[..at], 2), InDoubt(2), "at {at}");
    }
}

/// Found by fuzzing: with one copy damaged, the node believed the other, which is one write behind.
#[test]
fn damage_to_a_copy_of_the_outline_does_not_hide_a_lost_write() {
    let log = Log::write(&[10, 10]);
    let mut bytes = log.bytes().to_vec();
    bytes[log.place(2)].fill(0);
    for (name, sound) in OUTLINES.iter().zip(&log.stages[2].outlines) {
        let is_newest = !log.stages[1].outlines.contains(sound);
        for at in 0..sound.len() {
            let (copy, mut outline) = (log.copy(&bytes, 2), sound.clone());
            outline[at] ^= 1;
            fs::write(copy.path().join(name), outline).unwrap();
            let expected = if is_newest && at < outline_bytes(sound) { InDoubt(1) } else { Dropped(2) };
            assert_eq!(log.start(copy.path()), expected, "at {at} of {name}");
        }
    }
}

/// Found by fuzzing: without its format file the directory was taken for a new one.
#[test]
fn a_used_directory_does_not_pass_for_new_but_a_half_made_one_does() {
    let log = Log::write(&[10, 10]);
    let copy = log.copy(&log.bytes()[..log.place(1).end], 2);
    for name in ["format", "format-spare"].iter().chain(&OUTLINES) {
        fs::remove_file(copy.path().join(name)).unwrap();
    }
    assert_eq!(log.start(copy.path()), Damage);

    let half_made = tempdir().unwrap();
    drop(open(half_made.path()).unwrap());
    fs::rename(half_made.path().join("format"), half_made.path().join("format-pending")).unwrap();
    fs::remove_file(half_made.path().join("format-spare")).unwrap();
    open(half_made.path()).unwrap();
}

/// The next start once made a second log beside the torn one, and the one after it gave up the disk.
#[test]
fn a_power_cut_in_the_very_first_write_leaves_nothing_behind() {
    let dir = tempdir().unwrap();
    drop(open(dir.path()).unwrap());
    fs::remove_file(dir.path().join("format-spare")).unwrap();
    fs::rename(dir.path().join("format"), dir.path().join("format-pending")).unwrap();
    let mut bytes = fs::read(dir.path().join(FIRST_FILE)).unwrap();
    bytes.copy_within(BLOCK_BYTES..BLOCK_BYTES + SECTOR_BYTES, SECTOR_BYTES);
    fs::write(dir.path().join(FIRST_FILE), bytes).unwrap();

    open(dir.path()).unwrap().host(shard(0));
    assert_eq!(open(dir.path()).map(|node| node.disk.stored().unwrap().len()), Ok(1));
}

#[test]
fn a_log_of_which_nothing_is_left_does_not_pass_for_an_empty_one() {
    let log = Log::write(&[10]);
    let copy = log.copy(&[], 1);
    OUTLINES.iter().for_each(|name| fs::remove_file(copy.path().join(name)).unwrap());
    assert_eq!(log.start(copy.path()), Damage);
}

/// The power failed before the copies of the outline had reached the disk, and then the log was damaged too.
#[test]
fn after_a_power_cut_no_damage_to_the_log_loses_an_acknowledged_write_unreported() {
    let log = Log::write(&[10, 10]);
    for at in log.bytes_of(1..3) {
        let (mut zeroed, mut emptied) = (log.bytes().to_vec(), log.bytes().to_vec());
        zeroed[at..].fill(0);
        emptied[at..log.place(2).end].fill(0);
        let lost_ends = [zeroed, emptied, log.bytes()[..at].to_vec()].into_iter().filter(|_| at % 16 == 0);
        for bytes in lost_ends {
            let found = log.start_on(&bytes, 0);
            assert!(matches!(found, Entries(2) | Dropped(2) | InDoubt(_)), "{found:?} at {at}");
        }
        let expected = match at.checked_sub(log.place(2).start) {
            Some(at) if at < outline_bytes(&log.bytes()[log.place(2)]) => InDoubt(1),
            _ if log.hits(at..at + 1) => Dropped(2),
            _ => Entries(2),
        };
        assert_eq!(log.start_on(&log.flipped(at), 0), expected, "at {at}");
    }
}

/// The second write was under way, so the log and the copy of the outline may each have any part of it.
#[test]
fn a_torn_copy_is_not_damage_and_a_whole_one_does_not_make_a_torn_write_count() {
    let log = Log::write(&[10, 10]);
    let (before, after) = (&log.stages[1], &log.stages[2]);
    let turn = (0..2).find(|&turn| before.outlines[turn] != after.outlines[turn]).unwrap();
    let (old, new) = (&before.outlines[turn], &after.outlines[turn]);
    for at in (0..new.len()).step_by(3).chain([new.len()]) {
        let start_on = |arrived: usize| {
            let copy = log.copy(&[&after.bytes[..arrived], &before.bytes[arrived..]].concat(), 1);
            let torn = [&new[..at], old.get(at..).unwrap_or_default()].concat();
            fs::write(copy.path().join(OUTLINES[turn]), torn).unwrap();
            log.start(copy.path())
        };
        assert_eq!(start_on(log.place(2).end), Entries(2), "at {at}");
        assert_eq!(start_on(log.place(2).end - SECTOR_BYTES), Entries(1), "at {at}");
        assert_eq!(start_on(log.place(2).start + 40), Entries(1), "at {at}");
        assert_eq!(start_on(log.place(2).start), Entries(1), "at {at}");
    }
}

#[test]
fn no_entry_can_be_made_so_that_a_write_of_it_with_a_hole_passes_for_whole() {
    let log =
        Log::write_entries(vec![entry(1, 1, 10), Entry { data: invisible_to_crc(4096), ..entry(2, 1, 0) }]);
    for at in (log.place(2).start + 1024..).take(8) {
        let (mut zeroed, mut torn) = (log.bytes().to_vec(), log.bytes().to_vec());
        zeroed[at..at + 256].fill(0);
        torn[at..at + 512].copy_from_slice(&log.stages[1].bytes[at..at + 512]);
        assert_eq!((log.start_on(&zeroed, 1), log.start_on(&torn, 1)), (Dropped(2), Entries(1)), "at {at}");
    }
}

#[test]
fn a_power_cut_that_drops_any_blocks_of_the_last_write_is_not_damage() {
    let log = Log::write(&[10, 10, 4 * BLOCK_BYTES]);
    let blocks = Vec::from_iter(log.place(3).step_by(BLOCK_BYTES).map(|at| at..at + BLOCK_BYTES));
    assert_eq!(blocks.len(), 5);
    for dropped in 1..1 << blocks.len() {
        let lost = || blocks.iter().enumerate().filter(|(number, _)| dropped >> number & 1 == 1);
        let mut torn = log.bytes().to_vec();
        lost().for_each(|(_, it)| torn[it.clone()].copy_from_slice(&log.stages[2].bytes[it.clone()]));
        for recorded in 0..=3 {
            assert_eq!(log.start_on(&torn, recorded), Entries(2), "{dropped:b}");
        }
        // The blocks were stamped and synced before, so anything else in them is damage. No earlier entry suffers.
        for fill in [0, 0x5a] {
            lost().for_each(|(_, block)| torn[block.clone()].fill(fill));
            let found = log.start_on(&torn, 1);
            assert_eq!(found, if dropped & 1 == 1 { InDoubt(2) } else { Dropped(3) }, "{dropped:b}");
        }
    }
}

/// A write is synced before the next begins, so an old sector in it is one that the disk has lost.
#[test]
fn a_write_that_another_follows_does_not_pass_for_torn() {
    let log = Log::write(&[10, 10, 10]);
    let mut bytes = log.bytes().to_vec();
    for sector in [log.place(2).start, log.place(3).start].map(|at| at..at + SECTOR_BYTES) {
        bytes[sector.clone()].copy_from_slice(&log.stages[1].bytes[sector]);
    }
    assert_eq!((log.start_on(&bytes, 2), log.start_on(&bytes, 0)), (Dropped(2), InDoubt(1)));
}

#[test]
fn a_write_that_is_torn_by_a_power_cut_costs_nothing() {
    let log = Log::write(&[10, 10]);
    assert_eq!(log.start_on(log.bytes(), 0), Entries(2));

    let at = log.place(2).end - SECTOR_BYTES;
    let copy = log.copy(&[&log.bytes()[..at], &log.stages[1].bytes[at..]].concat(), 0);
    for _start in 0..3 {
        assert_eq!(log.start(copy.path()), Entries(1));
    }
}

/// The write that each start makes is torn in turn, over what is left of the previous ones.
#[test]
fn writes_that_are_torn_one_after_another_cost_nothing() {
    let log = Log::write(&[10, 10]);
    let copy = log.copy(&log.stages[1].bytes, 2);
    let path = copy.path().join(FIRST_FILE);
    for lost_sector in [7, 0, 3, 3, 0] {
        let before = fs::read(&path).unwrap();
        assert_eq!(log.start(copy.path()), Entries(1));
        let mut bytes = fs::read(&path).unwrap();
        let lost = changed(&before, &bytes).start + lost_sector * SECTOR_BYTES;
        bytes[lost..lost + SECTOR_BYTES].copy_from_slice(&before[lost..lost + SECTOR_BYTES]);
        fs::write(&path, bytes).unwrap();
    }
    assert_eq!(log.start(copy.path()), Entries(1));
}

#[test]
fn a_missing_log_file_is_noticed_whether_oldest_middle_or_newest() {
    let log = Log::write(&[32 << 10; 3]);
    for number in 1..=3 {
        let copy = log.copy(log.bytes(), 3);
        fs::remove_file(copy.path().join(format!("log/{number:016}.raftlog"))).unwrap();
        assert_eq!(
            log.start(copy.path()),
            if number == 3 { InDoubt(3) } else { Dropped(3) },
            "file {number}"
        );
    }
}

/// The files are large enough to be stamped in several steps, and some writes are larger than what is stamped ahead.
#[test]
fn the_stamps_ahead_of_the_log_are_neither_damage_nor_a_torn_write_and_hide_no_flip() {
    let (live, options) = (tempdir().unwrap(), StorageOptions { log_file_bytes: 12 << 20, ..TINY });
    let (node, mut entries) = (TestStorage::open_with(live.path(), options).unwrap(), Vec::new());
    node.host(shard(0));
    for (index, bytes) in (1..=60).zip([10, 100_000, 3_000, 10, 2_500_000, 40_000, 10].into_iter().cycle()) {
        entries.push(entry(index, index as u8, bytes));
        mark(shard(0), entries.last_mut().unwrap());
        node.log(vec![LogWrite::Append(shard(0), entries[entries.len() - 1..].to_vec())]).unwrap();
        if index % 11 != 0 {
            continue;
        }
        let model = ExpectedLog([(shard(0), (vec![1], entries.clone()))].into());
        let stages = vec![Stage { model, bytes: Vec::new(), outlines: Default::default() }];
        let mut log = Log { dir: tempdir().unwrap(), stages };
        copy_dir(live.path(), log.dir.path());
        assert_eq!(log.start(log.dir.path()), Entries(0), "at {index}");

        log.dir = tempdir().unwrap();
        copy_dir(live.path(), log.dir.path());
        let newest = files(&log.dir.path().join("log")).pop().unwrap();
        let mut bytes = fs::read(&newest).unwrap();
        let at = records_of(entries.last().unwrap(), &bytes)[0].end - 1;
        bytes[at] ^= 1;
        fs::write(newest, bytes).unwrap();
        assert_eq!(log.start(log.dir.path()), Dropped(index), "at {index}");
        assert!(log.dir.path().join("set-aside-log").exists(), "the damaged file is gone at {index}");
    }
}
