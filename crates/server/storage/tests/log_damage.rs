//! Damage anywhere in the log, which all replicas share, costs no vote, and costs entries only where it hits them.
//!
//! `DAMAGED_LOGS=50 cargo test --release -p tollgate-storage --test log_damage` sweeps more logs.

use std::{
    env, fs,
    ops::Range,
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions};
use tollgate_topology::GroupId;

use crate::harness::{marked::MarkedLog, *};

mod harness;

const SECTOR_BYTES: usize = 512;
const RECORDS: [&str; 3] = ["synced", "last-write-0", "last-write-1"];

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
            let hit = if name.starts_with("log") { log.groups_in(&sound, part) } else { [].into() };
            assert!(dropped.is_subset(&hit), "{dropped:?} are dropped, but only {hit:?} were hit");
            costly += usize::from(!dropped.is_empty());
        }
    }
    assert!(costly > 0, "no entry was ever hit");
}

fn sectors(file: &[u8]) -> Vec<Range<usize>> {
    let bytes = file.len();
    (0..bytes).step_by(SECTOR_BYTES).map(|at| at..bytes.min(at + SECTOR_BYTES)).collect()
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
        // A file that ends between two writes looks sound by itself. Each write begins with its length.
        let next_write = |&at: &usize| {
            Some(at + (u64::from_be_bytes(*file.get(at..)?.first_chunk()?) as usize >> 8).max(1))
        };
        let writes = std::iter::successors(Some(69), next_write).take(100);
        let cuts = writes.chain([0, 30, file.len() / 3, file.len() / 2, file.len() - 1]);
        cuts.filter(|&at| at < file.len()).map(|at| at..file.len()).collect()
    };
    sweep(ends, |bytes, part| (bytes.truncate(part.start), true).1);
}

#[test]
fn a_lost_file_costs_only_the_replicas_with_entries_in_it() {
    sweep(|file| Vec::from_iter(Some(0..file.len())), |_, _| false);
}

/// The bytes are the header's magic number, version and alignment, the first write's header, and the last write's record.
#[test]
fn damage_to_a_header_or_to_the_record_of_a_files_last_write_costs_nothing() {
    let log = MarkedLog::write(1);
    for (name, sound) in log.files() {
        for at in [0, 60, 68, 75, 84, sound.len() - 10].into_iter().filter(|&at| at < sound.len()) {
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
    TestStorage::open_with(dir, StorageOptions::default())
}

/// Two groups, whose last write is a vote of one and an entry of the other. Returns the files of [`RECORDS`] before that.
fn vote_last(dir: &Path, entry_bytes: usize) -> [Vec<u8>; 3] {
    let node = open(dir).unwrap();
    [0, 1].into_iter().for_each(|key| node.host(shard(key)));
    let before = RECORDS.map(|name| fs::read(dir.join(name)).unwrap());
    node.log(vec![
        LogWrite::State(shard(0), vec![2]),
        LogWrite::Append(shard(1), vec![entry(1, 1, entry_bytes)]),
    ])
    .unwrap();
    before
}

fn zero(dir: &Path, part: impl FnOnce(usize) -> Range<usize>) {
    let path = dir.join("log/0000000000000001.raftlog");
    let mut bytes = fs::read(&path).unwrap();
    let part = part(bytes.len());
    bytes[part].fill(0);
    fs::write(path, bytes).unwrap();
}

/// `before` is what [`RECORDS`] held before the last write.
fn newest_copy(dir: &Path, before: &[Vec<u8>; 3]) -> PathBuf {
    let is_newest = |&turn: &usize| fs::read(dir.join(RECORDS[turn])).unwrap() != before[turn];
    dir.join(RECORDS[(1..3).find(is_newest).unwrap()])
}

/// The larger write is too large to be copied. A power cut may have set `synced` back.
#[test]
fn the_very_last_write_keeps_its_vote() {
    for (entry_bytes, dropped) in [(1_000, vec![]), (2 << 20, vec![shard(1)])] {
        for cuts_power in [false, true] {
            let dir = tempdir().unwrap();
            let [synced, ..] = vote_last(dir.path(), entry_bytes);
            zero(dir.path(), |bytes| bytes - 1_000..bytes);
            if cuts_power {
                fs::write(dir.path().join("synced"), synced).unwrap();
            }
            on_new_thread(|| {
                let node = open(dir.path()).unwrap();
                assert_eq!((&node.disk.stored().unwrap()[0].state, &node.dropped()), (&vec![2], &dropped));
            });
        }
    }
}

/// The copy that is left has the older vote. The later one is still in the log, or else in `synced`.
#[test]
fn an_older_copy_never_brings_back_an_older_vote() {
    for is_last_write_hit in [false, true] {
        let dir = tempdir().unwrap();
        let before = vote_last(dir.path(), 1_000);
        fs::write(newest_copy(dir.path(), &before), "").unwrap();
        zero(dir.path(), |bytes| if is_last_write_hit { bytes - 1_000..bytes } else { 0..200 });
        if !is_last_write_hit {
            fs::write(dir.path().join("synced"), &before[0]).unwrap();
        }
        let vote = on_new_thread(|| open(dir.path()).map(|node| node.disk.stored().unwrap().remove(0).state));
        assert_eq!(vote, Ok(vec![2]));
    }
}

#[test]
fn the_copies_of_another_log_are_not_believed() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    [&dir, &other].into_iter().for_each(|it| drop(vote_last(it.path(), 10)));
    RECORDS.iter().for_each(|name| _ = fs::copy(other.path().join(name), dir.path().join(name)).unwrap());
    zero(dir.path(), |_| 0..100);
    assert_eq!(open(dir.path()).err().map(|failure| failure.kind), Some(FailureKind::Corrupt));
}

/// A start either fails, or has the last vote of [`vote_last`], or warns that it may lack that.
fn assert_no_vote_is_lost_unnoticed(dir: &Path) {
    on_new_thread(|| match open(dir) {
        Ok(node) => {
            let has_vote = node.disk.stored().unwrap()[0].state == [2];
            assert!(has_vote || node.storage.may_lack_last_write(), "an older vote passes for the latest");
        }
        Err(failure) => assert_eq!(failure.kind, FailureKind::Corrupt),
    });
}

/// These are the three places that the disk wrote last.
#[test]
fn damage_to_every_trace_of_the_last_write_does_not_pass_for_a_torn_write() {
    let dir = tempdir().unwrap();
    let before = vote_last(dir.path(), 1_000);
    fs::write(newest_copy(dir.path(), &before), [0; 512]).unwrap();
    fs::write(dir.path().join("synced"), [0; 24]).unwrap();
    zero(dir.path(), |bytes| bytes - 1_000..bytes);
    assert_no_vote_is_lost_unnoticed(dir.path());
}

/// A power cut has set `synced` back, so nothing says whether the unreadable copy was of an acknowledged write.
#[test]
fn a_log_that_is_rebuilt_from_the_older_copy_alone_does_not_pass_for_sound() {
    let dir = tempdir().unwrap();
    let before = vote_last(dir.path(), 1_000);
    fs::remove_file(newest_copy(dir.path(), &before)).unwrap();
    fs::write(dir.path().join("synced"), &before[0]).unwrap();
    zero(dir.path(), |bytes| 0..bytes);
    assert_no_vote_is_lost_unnoticed(dir.path());
}

/// A write that was never acknowledged binds nobody: its region may go to another group, and its term be used again.
#[test]
fn an_entry_of_a_torn_write_does_not_stand_in_for_a_damaged_one() {
    let (dir, torn) = (tempdir().unwrap(), entry(1, 1, 100));
    open(dir.path()).unwrap().host(shard(0));
    let node = open(dir.path()).unwrap();
    let before = RECORDS.map(|name| fs::read(dir.path().join(name)).unwrap());
    // The long entry puts the other so far into the copy that later copies leave it there.
    let long = LogWrite::Append(shard(0), vec![entry(1, 1, 10_000)]);
    node.log(vec![long, LogWrite::State(shard(1), vec![1]), LogWrite::Append(shard(1), vec![torn])]).unwrap();
    drop(node);
    let copy = newest_copy(dir.path(), &before);
    fs::write(&copy, [&[0; 512], &fs::read(&copy).unwrap()[512..]].concat()).unwrap();
    fs::write(dir.path().join("synced"), &before[0]).unwrap();
    zero(dir.path(), |bytes| bytes - 5_000..bytes);

    let node = open(dir.path()).unwrap();
    node.host(shard(2));
    node.log(vec![LogWrite::Append(shard(2), vec![entry(1, 1, 200)])]).unwrap();
    (0..2).for_each(|_| node.host(shard(0)));
    drop(node);
    zero(dir.path(), |bytes| 0..bytes);
    assert_eq!(on_new_thread(|| open(dir.path()).unwrap().dropped()), [shard(2)]);
}

/// The last write has nothing of the first group, whose vote is still in the log and in the older copy.
#[test]
fn a_last_write_that_is_lost_with_its_copy_spares_the_replicas_that_it_did_not_touch() {
    let dir = tempdir().unwrap();
    let node = open(dir.path()).unwrap();
    [0, 1].into_iter().for_each(|key| node.host(shard(key)));
    let before = RECORDS.map(|name| fs::read(dir.path().join(name)).unwrap());
    node.log(vec![LogWrite::Append(shard(1), vec![entry(1, 1, 1_000)])]).unwrap();
    drop(node);
    fs::write(newest_copy(dir.path(), &before), "").unwrap();
    zero(dir.path(), |bytes| bytes - 1_000..bytes);
    let vote = on_new_thread(|| open(dir.path()).map(|node| node.disk.stored().unwrap().remove(0).state));
    assert_eq!(vote, Ok(vec![1]), "the untouched replica is lost too");
}

/// The power cut sets `synced` back. The disk then holds just what a cut in the middle of that write could have left.
#[test]
fn a_last_write_that_is_damaged_in_both_places_after_a_power_cut_does_not_pass_for_a_torn_one() {
    let dir = tempdir().unwrap();
    let before = vote_last(dir.path(), 1_000);
    fs::write(newest_copy(dir.path(), &before), [0; 512]).unwrap();
    fs::write(dir.path().join("synced"), &before[0]).unwrap();
    zero(dir.path(), |bytes| bytes - 1_000..bytes);
    let is_noticed = on_new_thread(|| {
        open(dir.path())
            .ok()
            .is_none_or(|it| it.disk.stored().unwrap()[0].state == [2] || it.storage.may_lack_last_write())
    });
    assert!(is_noticed, "an older vote passes for the latest");
}

/// What a start on a copy of `dir` finds after `harm`: the first group's vote, the dropped replicas, and whether it is in doubt.
fn start_after(dir: &Path, harm: impl FnOnce(&Path)) -> (u8, Vec<GroupId>, bool) {
    let copy = tempdir().unwrap();
    copy_dir(dir, copy.path());
    harm(copy.path());
    let start = || {
        let node = open(copy.path()).unwrap();
        (node.disk.stored().unwrap()[0].state[0], node.dropped(), node.storage.may_lack_last_write())
    };
    let found = on_new_thread(start);
    let (vote, dropped, _) = on_new_thread(start);
    assert_eq!((vote, &dropped), (found.0, &found.1), "a restart has changed it");
    found
}

/// Each way to damage the first three sectors of a file, or all of it.
fn damaged_forms(file: &[u8]) -> Vec<Vec<u8>> {
    let mut forms = vec![Vec::new(), vec![0; file.len()], file[..file.len().min(1_000) / 2].to_vec()];
    for part in sectors(file).into_iter().take(3) {
        let [mut zeroed, mut garbled, mut flipped] = [(); 3].map(|()| file.to_vec());
        zeroed[part.clone()].fill(0);
        SmallRng::seed_from_u64(0).fill_bytes(&mut garbled[part.clone()]);
        flipped[part.start] ^= 1;
        forms.extend([zeroed, garbled, flipped]);
    }
    forms
}

#[test]
fn a_last_write_that_is_damaged_in_both_places_keeps_its_vote_or_after_a_power_cut_leaves_a_doubt() {
    let dir = tempdir().unwrap();
    let before = vote_last(dir.path(), 1_000);
    for damaged in damaged_forms(&fs::read(newest_copy(dir.path(), &before)).unwrap()) {
        let harm = |dir: &Path| {
            fs::write(newest_copy(dir, &before), &damaged).unwrap();
            zero(dir, |bytes| bytes - 1_000..bytes);
        };
        assert_eq!(start_after(dir.path(), harm), (2, vec![shard(1)], false));
        // The second is what a cut leaves of `synced` if only its first bytes had reached the disk.
        let torn = fs::read(dir.path().join("synced")).unwrap()[..100].to_vec();
        for synced in [&before[0], &torn] {
            let after_cut = |dir: &Path| (harm(dir), fs::write(dir.join("synced"), synced)).1.unwrap();
            assert_eq!(start_after(dir.path(), after_cut), (1, vec![], true));
        }
    }
}

#[test]
fn damage_to_any_two_of_the_files_beside_a_sound_log_costs_no_replica() {
    let dir = tempdir().unwrap();
    vote_last(dir.path(), 1_000);
    let forms = RECORDS.map(|name| damaged_forms(&fs::read(dir.path().join(name)).unwrap()));
    for (first, second) in [(0, 1), (0, 2), (1, 2)] {
        for (one, other) in forms[first].iter().zip(&forms[second]) {
            let (vote, dropped, _) = start_after(dir.path(), |dir| {
                fs::write(dir.join(RECORDS[first]), one).unwrap();
                fs::write(dir.join(RECORDS[second]), other).unwrap();
            });
            assert_eq!((vote, dropped), (2, vec![]));
        }
    }
}

/// The write is torn in the log, and any of its sectors but not all have reached the copy.
#[test]
fn a_write_that_a_power_cut_tears_in_both_places_leaves_no_doubt() {
    let dir = tempdir().unwrap();
    let before = vote_last(dir.path(), 2_000);
    let path = newest_copy(dir.path(), &before);
    let turn = RECORDS.iter().position(|name| path.ends_with(name)).unwrap();
    let (old, new) = (&before[turn], fs::read(&path).unwrap());
    let written = Vec::from_iter(sectors(&new).into_iter().filter(|it| old[it.clone()] != new[it.clone()]));
    assert!(written.len() > 4);
    for arrived in 0..(1 << written.len()) - 1 {
        let mut torn = old.clone();
        for (_, part) in written.iter().enumerate().filter(|(number, _)| arrived >> number & 1 == 1) {
            torn[part.clone()].copy_from_slice(&new[part.clone()]);
        }
        let found = start_after(dir.path(), |dir| {
            fs::write(dir.join(RECORDS[turn]), torn).unwrap();
            fs::write(dir.join("synced"), &before[0]).unwrap();
            zero(dir, |bytes| bytes - 1_000..bytes);
        });
        assert_eq!(found, (1, vec![], false), "{arrived:b}");
    }
}
