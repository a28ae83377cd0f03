//! Damage anywhere in the log, which all replicas share, costs no vote, and costs entries only where it hits them.
//!
//! `DAMAGED_LOGS=50 cargo test --release -p tollgate-storage --test log_damage` sweeps more logs.

use std::{env, fs, ops::Range, path::Path};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Disk, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions};
use tollgate_topology::GroupId;

use crate::harness::{marked::*, *};

mod harness;

/// Harms each part that `parts` names of each file, one at a time. `harm` returns false to have the file deleted.
fn sweep(parts: impl Fn(&[u8]) -> Vec<Range<usize>>, harm: impl Fn(&mut Vec<u8>, Range<usize>) -> bool) {
    let logs = env::var("DAMAGED_LOGS").map_or(1, |logs| logs.parse().unwrap());
    (0..logs).for_each(|seed| sweep_over(&MarkedLog::write(seed), &parts, &harm));
}

fn sweep_over(
    log: &MarkedLog,
    parts: impl Fn(&[u8]) -> Vec<Range<usize>>,
    harm: impl Fn(&mut Vec<u8>, Range<usize>) -> bool,
) {
    let mut costly = 0;
    for (name, sound) in log.files() {
        for part in parts(&sound) {
            println!("{part:?} of {}", name.display());
            let (copy, mut bytes) = (log.copy(), sound.clone());
            let path = copy.path().join(&name);
            if harm(&mut bytes, part.clone()) { fs::write(path, bytes) } else { fs::remove_file(path) }
                .unwrap();
            let dropped = log.dropped_in(copy.path());
            let hit = if name.starts_with("log") { log.model.groups_in(&sound, part) } else { [].into() };
            assert!(dropped.is_subset(&hit), "{dropped:?} are dropped, but only {hit:?} were hit");
            costly += usize::from(!dropped.is_empty());
        }
    }
    assert!(costly > 0, "no entry was ever hit");
}

/// Each sector that has more than padding and a stamp, and the last of each block.
fn sectors(file: &[u8]) -> Vec<Range<usize>> {
    let all = (0..file.len()).step_by(SECTOR_BYTES).map(|at| at..file.len().min(at + SECTOR_BYTES));
    all.filter(|it| it.end % BLOCK_BYTES == 0 || file[it.clone()].iter().take(490).any(|&byte| byte != 0))
        .collect()
}

#[test]
fn a_zeroed_sector_costs_only_the_replicas_with_entries_in_it() {
    sweep(sectors, |bytes, part| (bytes[part].fill(0), true).1);
}

#[test]
fn a_garbled_sector_costs_only_the_replicas_with_entries_in_it() {
    sweep(sectors, |bytes, part| {
        (SmallRng::seed_from_u64(part.start as u64).fill_bytes(&mut bytes[part]), true).1
    });
}

#[test]
fn a_file_that_is_cut_short_costs_only_the_replicas_with_entries_in_its_end() {
    let ends = |file: &[u8]| {
        // A file that ends between two writes looks sound by itself.
        let writes = (0..file.len()).step_by(BLOCK_BYTES);
        let cuts = writes.chain([0, 30, file.len() / 3, file.len() / 2, file.len() - 1]);
        cuts.filter(|&at| at < file.len()).map(|at| at..file.len()).collect()
    };
    sweep(ends, |bytes, part| (bytes.truncate(part.start), true).1);
}

#[test]
fn a_lost_file_costs_only_the_replicas_with_entries_in_it() {
    sweep(|file| Vec::from_iter(Some(0..file.len())), |_, _| false);
}

/// The bytes are in the outline of a file's first write, in its first stamp, and in the file's last.
#[test]
fn damage_to_an_outline_or_a_stamp_costs_nothing() {
    let log = MarkedLog::write(1);
    for (name, sound) in log.files() {
        for at in [0, 5, 20, 60, 84, 500, sound.len() - 10].into_iter().filter(|&at| at < sound.len()) {
            let (copy, mut bytes) = (log.copy(), sound.clone());
            bytes[at] ^= 0xff;
            fs::write(copy.path().join(&name), bytes).unwrap();
            assert_eq!(log.dropped_in(copy.path()), [].into(), "at {at} of {}", name.display());
        }
    }
}

#[test]
fn a_log_that_is_lost_whole_costs_no_vote() {
    let log = MarkedLog::write(2);
    let copy = log.copy();
    fs::remove_dir_all(copy.path().join("log")).unwrap();
    assert!(!log.dropped_in(copy.path()).is_empty());
}

fn open(dir: &Path) -> Result<TestStorage, tollgate_storage::Failure> {
    TestStorage::open_with(dir, StorageOptions { log_file_bytes: 4 << 20, ..TINY })
}

/// A data directory, and what it held before its last write.
struct LastWrite {
    dir: TempDir,
    file_before: Vec<u8>,
    outlines_before: [Vec<u8>; 2],
    place: Range<usize>,
}

impl LastWrite {
    /// Two groups, whose last write is a vote of one and an entry of the other.
    fn of_a_vote(entry_bytes: usize) -> Self {
        Self::of(vec![
            LogWrite::State(shard(0), vec![2]),
            LogWrite::Append(shard(1), vec![entry(1, 1, entry_bytes)]),
        ])
    }

    fn of(writes: Vec<LogWrite>) -> Self {
        let dir = tempdir().unwrap();
        let (node, read) = (open(dir.path()).unwrap(), |name| fs::read(dir.path().join(name)).unwrap());
        [0, 1].into_iter().for_each(|key| node.host(shard(key)));
        let (file_before, outlines_before) = (read(FIRST_FILE), OUTLINES.map(read));
        node.log(writes).unwrap();
        drop(node);
        let place = changed(&file_before, &read(FIRST_FILE));
        Self { dir, file_before, outlines_before, place }
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.dir.path().join(name)).unwrap()
    }

    /// The turn of the copy that has the last write's outline.
    fn newest(&self) -> usize {
        (0..2).find(|&turn| self.read(OUTLINES[turn]) != self.outlines_before[turn]).unwrap()
    }

    fn zeroed(&self, part: Range<usize>) -> (&'static str, Vec<u8>) {
        let mut bytes = self.read(FIRST_FILE);
        bytes[part].fill(0);
        (FIRST_FILE, bytes)
    }

    /// What a start finds with these files replaced: the first group's vote, the dropped replicas, and whether it warns.
    fn start_with(&self, files: &[(&str, Vec<u8>)]) -> (u8, Vec<GroupId>, bool) {
        let copy = tempdir().unwrap();
        copy_dir(self.dir.path(), copy.path());
        files.iter().for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes).unwrap());
        let start = || {
            let node = open(copy.path()).unwrap();
            (node.disk.stored().unwrap()[0].state[0], node.dropped(), node.storage.may_lack_last_write())
        };
        let (found, (vote, dropped, _)) = (start(), start());
        assert_eq!((vote, &dropped), (found.0, &found.1), "a restart has changed it");
        found
    }
}

/// `system_calls.rs` shows that the copy of such a write's outline is synced, so that a power cut changes nothing.
#[test]
fn the_very_last_write_keeps_its_vote() {
    for entry_bytes in [1_000, 2 << 20] {
        let last = LastWrite::of_a_vote(entry_bytes);
        for part in [last.place.clone(), last.place.start..last.place.start + 1_000] {
            assert_eq!(last.start_with(&[last.zeroed(part)]), (2, vec![shard(1)], false));
        }
    }
}

/// The copy that is left has the older vote. The later one is still in the log.
#[test]
fn an_older_copy_never_brings_back_an_older_vote() {
    let last = LastWrite::of_a_vote(1_000);
    let in_entry = last.place.start + SECTOR_BYTES..last.place.end;
    for (part, dropped) in [(0..last.place.start, vec![]), (in_entry, vec![shard(1)])] {
        let files = [(OUTLINES[last.newest()], Vec::new()), last.zeroed(part)];
        assert_eq!(last.start_with(&files), (2, dropped, false));
    }
}

#[test]
fn the_files_of_another_log_are_not_believed() {
    for names in [&OUTLINES[..], &OUTLINES[..1], &[FIRST_FILE]] {
        let (ours, other) = (LastWrite::of_a_vote(10), LastWrite::of_a_vote(10));
        fs::write(ours.dir.path().join(FIRST_FILE), ours.zeroed(0..100).1).unwrap();
        names.iter().for_each(|name| fs::write(ours.dir.path().join(name), other.read(name)).unwrap());
        assert_eq!(open(ours.dir.path()).err().map(|failure| failure.kind), Some(FailureKind::Corrupt));
    }
}

/// Nothing says whether the unreadable copy was of an acknowledged write.
#[test]
fn a_log_that_is_known_from_the_older_copy_alone_does_not_pass_for_sound() {
    let last = LastWrite::of_a_vote(1_000);
    let files = [(OUTLINES[last.newest()], Vec::new()), last.zeroed(0..last.file_before.len())];
    assert_eq!(last.start_with(&files), (1, vec![], true));
}

/// A write that was never acknowledged binds nobody: its group may get another entry of that index and term.
#[test]
fn an_entry_of_a_torn_write_does_not_stand_in_for_a_damaged_one() {
    // The long entry puts the other so far into the file that later writes leave it there.
    let [long, torn] =
        [(0, 50_000), (1, 100)].map(|(key, bytes)| LogWrite::Append(shard(key), vec![entry(1, 1, bytes)]));
    let last = LastWrite::of(vec![long, torn]);
    let (path, first) = (last.dir.path().join(FIRST_FILE), last.place.start + SECTOR_BYTES);
    fs::write(&path, [&last.file_before[..first], &last.read(FIRST_FILE)[first..]].concat()).unwrap();

    let (node, mut real) = (open(last.dir.path()).unwrap(), entry(1, 1, 200));
    mark(shard(1), &mut real);
    node.log(vec![LogWrite::Append(shard(1), vec![real.clone()])]).unwrap();
    // This does not fit, so that the first file is no longer the last.
    node.log(vec![LogWrite::Append(shard(0), vec![entry(1, 1, 4 << 20)])]).unwrap();
    drop(node);
    let record = records_of(&real, &last.read(FIRST_FILE)).remove(0);
    assert_eq!(last.start_with(&[last.zeroed(record)]), (1, vec![shard(1)], false));
}

/// The last write has nothing of the first group, whose vote is still in the log and in the older copy.
#[test]
fn a_last_write_that_is_lost_with_its_copy_spares_the_replicas_that_it_did_not_touch() {
    let last = LastWrite::of(vec![LogWrite::Append(shard(1), vec![entry(1, 1, 1_000)])]);
    let files = [(OUTLINES[last.newest()], Vec::new()), last.zeroed(last.place.clone())];
    assert_eq!(last.start_with(&files), (1, vec![], true));
}

/// Each way to damage a small file.
fn damaged_forms(file: &[u8]) -> Vec<Vec<u8>> {
    let [mut garbled, mut flipped, mut flipped_late] = [(); 3].map(|()| file.to_vec());
    SmallRng::seed_from_u64(0).fill_bytes(&mut garbled);
    flipped[0] ^= 1;
    flipped_late[file.len() / 2] ^= 1;
    vec![Vec::new(), vec![0; file.len()], file[..file.len() / 2].to_vec(), garbled, flipped, flipped_late]
}

#[test]
fn a_last_write_that_is_damaged_in_both_places_does_not_pass_for_a_torn_one() {
    let last = LastWrite::of_a_vote(1_000);
    let (name, start) = (OUTLINES[last.newest()], last.place.start);
    for damaged in damaged_forms(&last.read(name)) {
        for part in [last.place.clone(), start..start + SECTOR_BYTES, start..start + 20] {
            assert_eq!(last.start_with(&[(name, damaged.clone()), last.zeroed(part)]), (1, vec![], true));
        }
    }
}

#[test]
fn damage_to_both_copies_beside_a_sound_log_costs_nothing() {
    let last = LastWrite::of_a_vote(1_000);
    let [one, other] = OUTLINES.map(|name| damaged_forms(&last.read(name)));
    for (one, other) in one.into_iter().zip(other) {
        assert_eq!(last.start_with(&[(OUTLINES[0], one), (OUTLINES[1], other)]), (2, vec![], false));
    }
}

/// Any sectors of the write but not all have reached the log, and its copy is old, torn or whole.
#[test]
fn a_write_that_a_power_cut_tears_in_both_places_leaves_no_doubt() {
    let last = LastWrite::of_a_vote(2_000);
    let (name, whole) = (OUTLINES[last.newest()], last.read(FIRST_FILE));
    let (old, new) = (&last.outlines_before[last.newest()], last.read(name));
    let copies = [old.clone(), [&new[..30], &old[30..]].concat(), new];
    let written = Vec::from_iter(last.place.clone().step_by(SECTOR_BYTES).map(|at| at..at + SECTOR_BYTES));
    for (arrived, copy) in (0..(1 << written.len()) - 1).zip(copies.iter().cycle()) {
        let mut torn = last.file_before.clone();
        for (_, part) in written.iter().enumerate().filter(|(number, _)| arrived >> number & 1 == 1) {
            torn[part.clone()].copy_from_slice(&whole[part.clone()]);
        }
        assert_eq!(
            last.start_with(&[(name, copy.clone()), (FIRST_FILE, torn)]),
            (1, vec![], false),
            "{arrived:b}"
        );
    }
}
