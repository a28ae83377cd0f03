//! Damage costs only the replica that it hits, whether it is found at a start or later.

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{
    CheckpointHeader, Disk, DiskJob, HistoryRecord, LogWrite, Piece, Position, StoredGroup,
};
use tollgate_payment::PaymentId;
use tollgate_storage::{Failure, FailureKind, StorageOptions};
use tollgate_topology::{GroupId, IdRange};

use crate::harness::*;

mod harness;

const HIT: GroupId = GroupId::shard(0, 0);
const SPARED: GroupId = GroupId::shard(1 << 31, 128);
const ENTRY_BYTES: usize = 10_000;

fn range_of(group: GroupId) -> IdRange {
    IdRange { first: group.first(), last: group.first() + (u32::MAX >> 1) }
}

fn rows_of(group: GroupId) -> Vec<(PaymentId, HistoryRecord)> {
    rows(0, 4_000).into_iter().filter(|(id, _)| range_of(group).contains(id)).collect()
}

fn open(dir: &Path) -> Result<TestStorage, Failure> {
    TestStorage::open_with(dir, StorageOptions::default())
}

/// Two shards, each with entries, a checkpoint, pages and history.
fn two_shards() -> TempDir {
    let dir = tempdir().unwrap();
    let node = open(dir.path()).unwrap();
    [HIT, SPARED].into_iter().for_each(|group| node.insert(&rows_of(group)));
    for group in [HIT, SPARED] {
        node.host(group);
        (1..=3).for_each(|index| {
            node.log(vec![LogWrite::Append(group, vec![entry(index, 7, ENTRY_BYTES)])]).unwrap()
        });
        let pages = (0..2).map(|number| Piece::Page(number, Bytes::from(vec![9; 1_000])));
        let header = CheckpointHeader { pages: 0..2, ..header(1, range_of(group)) };
        node.checkpoint(group, header, &Vec::from_iter(pages.chain([state(1, 1_000)]))).unwrap();
    }
    dir
}

/// Reads all of a shard, as its lane might.
fn read(node: &TestStorage, group: GroupId) -> Result<(), Failure> {
    let read = || {
        assert_eq!(node.disk.entries(group, 1, 4, usize::MAX).len(), 3);
        assert_eq!(node.count_held(&rows_of(group)), rows_of(group).len());
        node.disk.load_checkpoint(group, &mut |piece| assert_eq!(piece, [1; 1_000])).unwrap();
        node.snapshot(group, 1).map(|pieces| assert!(pieces.len() > 3))
    };
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err(node.failures.try_recv().unwrap()))
}

/// The first file of a part of the directory. It belongs to [`HIT`], or begins with its data.
fn first_in(dir: &TempDir, part: &str) -> PathBuf {
    files(&dir.path().join(part)).remove(0)
}

fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn assert_only_one_is_dropped(dir: &TempDir) {
    for _start in 0..2 {
        let node = open(dir.path()).unwrap();
        let dropped = StoredGroup {
            group: HIT,
            state: vec![1],
            last_index: None,
            terms: Vec::new(),
            checkpoint: None,
            dropped_at: Some(Position { term: 7, index: 3 }),
        };
        let stored = node.disk.stored().unwrap();
        assert_eq!(
            (&stored[0], stored[1].dropped_at, node.storage.may_lack_last_write()),
            (&dropped, None, false)
        );
        read(&node, SPARED).unwrap();
        // No look-up meets the damage again.
        node.count_held(&rows_of(HIT));
    }
    let aside = files(&dir.path().join(format!("set-aside-replica-{HIT}")));
    let log = aside.iter().find(|path| path.ends_with("log")).unwrap();
    assert!(aside.len() >= 3 && log.metadata().unwrap().len() > 2 * ENTRY_BYTES as u64, "{aside:?}");

    // Its lane clears the replica, which is then like any other.
    let node = open(dir.path()).unwrap();
    node.log(vec![LogWrite::Clear(HIT), LogWrite::State(HIT, vec![2])]).unwrap();
    node.checkpoint(HIT, header(9, range_of(HIT)), &[state(2, 10)]).unwrap();
    node.disk.submit(DiskJob::ForgetHistory(range_of(HIT)));
    drop(node);
    let stored = open(dir.path()).unwrap().disk.stored().unwrap().remove(0);
    assert_eq!((stored.dropped_at, stored.checkpoint), (None, Some(header(9, range_of(HIT)))));
}

#[test]
fn a_checkpoint_that_is_damaged_at_a_start_costs_one_replica() {
    for at in [0, 20, 500, 1_060] {
        let dir = two_shards();
        flip(&first_in(&dir, "checkpoints"), at);
        let damaged = fs::read(first_in(&dir, "checkpoints")).unwrap();
        assert_only_one_is_dropped(&dir);
        assert_eq!(
            fs::read(dir.path().join(format!("set-aside-replica-{HIT}/checkpoint"))).unwrap(),
            damaged
        );
    }
}

#[test]
fn a_missing_checkpoint_or_page_costs_one_replica() {
    for part in ["checkpoints", "spool"] {
        let dir = two_shards();
        fs::remove_file(first_in(&dir, part)).unwrap();
        assert_only_one_is_dropped(&dir);
    }
}

#[test]
fn damage_that_is_found_while_the_node_runs_costs_one_replica() {
    for (part, at) in [
        ("checkpoints", 500),
        ("spool", 500),
        ("history", 500),
        ("log", 2 * marked::BLOCK_BYTES + ENTRY_BYTES / 2),
    ] {
        let dir = two_shards();
        {
            let node = open(dir.path()).unwrap();
            flip(&first_in(&dir, part), at);
            assert_eq!(read(&node, HIT).unwrap_err().kind, FailureKind::Corrupt, "{part}");
        }
        assert_only_one_is_dropped(&dir);
    }
}

/// Under load, nearly every write of the log has entries of nearly every replica.
#[test]
fn damage_to_an_entry_spares_the_other_replicas_in_its_write() {
    let dir = tempdir().unwrap();
    let node = open(dir.path()).unwrap();
    let [mut hit, spared] = [entry(1, 7, 10), entry(1, 7, 10)];
    marked::mark(HIT, &mut hit);
    [HIT, SPARED].into_iter().for_each(|group| node.host(group));
    node.log(vec![LogWrite::Append(HIT, vec![hit.clone()]), LogWrite::Append(SPARED, vec![spared.clone()])])
        .unwrap();
    node.log(vec![LogWrite::State(SPARED, vec![2])]).unwrap();
    drop(node);

    for at in marked::records_of(&hit, &fs::read(first_in(&dir, "log")).unwrap()).remove(0) {
        let copy = tempdir().unwrap();
        copy_dir(dir.path(), copy.path());
        flip(&first_in(&copy, "log"), at);
        let node = open(copy.path()).unwrap();
        assert_eq!(node.dropped(), [HIT], "at {at}");
        assert_eq!(node.disk.entries(SPARED, 1, 2, 0), std::slice::from_ref(&spared));
    }
}

/// Its lane frees both as soon as it starts: the dropped shard's history, and the log of a shard that was split off from
/// it and has no checkpoint yet.
#[test]
fn what_goes_with_a_dropped_replica_is_set_aside_too() {
    let (dir, split_off) = (two_shards(), HIT.new_shard_at(1 << 30));
    let node = open(dir.path()).unwrap();
    node.host(split_off);
    node.log(vec![LogWrite::Append(split_off, vec![entry(9, 7, ENTRY_BYTES)])]).unwrap();
    drop(node);
    let contents = |folder: &Path| Vec::from_iter(files(folder).iter().map(|it| fs::read(it).unwrap()));
    let history = contents(&dir.path().join("history"));
    fs::remove_file(first_in(&dir, "spool")).unwrap();

    let node = open(dir.path()).unwrap();
    node.log(vec![LogWrite::Clear(split_off)]).unwrap();
    node.disk.submit(DiskJob::ForgetHistory(range_of(HIT)));
    drop(node);
    let aside = contents(&dir.path().join(format!("set-aside-replica-{HIT}")));
    assert!(history.iter().all(|file| aside.contains(file)), "the history is gone");
    let log = fs::read(dir.path().join(format!("set-aside-replica-{HIT}/log-of-{split_off}"))).unwrap();
    assert!(log.len() > ENTRY_BYTES);
}

/// The replicas keep their votes, so their shards can recover from one sound partner even if two nodes have this.
#[test]
fn a_run_of_history_that_cannot_be_opened_costs_the_shards_but_not_the_node() {
    for is_missing in [false, true] {
        let dir = two_shards();
        let run = first_in(&dir, "history");
        if is_missing {
            fs::remove_file(run).unwrap()
        } else {
            flip(&run, 0)
        }
        for _start in 0..2 {
            assert_eq!(open(dir.path()).unwrap().dropped(), [HIT, SPARED]);
        }
    }
}

#[test]
fn damage_that_a_second_reading_does_not_confirm_costs_nothing() {
    let dir = two_shards();
    let node = open(dir.path()).unwrap();
    flip(&first_in(&dir, "spool"), 500);
    read(&node, HIT).unwrap_err();
    drop(node);
    flip(&first_in(&dir, "spool"), 500);

    let node = open(dir.path()).unwrap();
    [HIT, SPARED].into_iter().for_each(|group| read(&node, group).unwrap());
}

#[test]
fn a_flipped_bit_in_a_file_that_belongs_to_no_replica_costs_nothing() {
    for name in ["format", "checkpointed", "outline-0", "outline-1", "history/manifest"] {
        let dir = two_shards();
        flip(&dir.path().join(name), 5);
        let node = open(dir.path()).unwrap();
        [HIT, SPARED].into_iter().for_each(|group| read(&node, group).unwrap());
    }
}

#[test]
fn a_lost_file_that_belongs_to_no_replica_costs_no_vote() {
    for name in ["format", "checkpointed", "history/manifest"] {
        let dir = two_shards();
        fs::remove_file(dir.path().join(name)).unwrap();
        let votes = open(dir.path()).map(|node| node.disk.stored().unwrap().len());
        assert_eq!(votes, Ok(2), "every vote is lost with {name}");
    }
}

#[test]
fn a_small_file_and_its_spare_may_be_lost_in_turn_at_no_cost() {
    let (dir, spares) = (two_shards(), ["format-spare", "checkpointed-spare", "manifest-spare"]);
    for is_deleted in [false, true] {
        for names in [["format", "checkpointed", "history/manifest"], spares] {
            for path in names.map(|name| dir.path().join(name)) {
                if is_deleted { fs::remove_file(path) } else { fs::write(path, [0; 8192]) }.unwrap();
            }
            let node = open(dir.path()).unwrap();
            [HIT, SPARED].into_iter().for_each(|group| read(&node, group).unwrap());
        }
    }
}

/// A crash has come between the writes of the two files.
#[test]
fn an_older_spare_is_not_believed_once_a_start_has_used_the_newer_file() {
    let dir = tempfile::tempdir().unwrap();
    let pair = tollgate_storage::small_file::Pair::at(dir.path().join("file"));
    pair.save(1, b"older").unwrap();
    tollgate_storage::small_file::save(&pair.main, 1, b"newer").unwrap();
    assert!(pair.mend(1).unwrap());
    fs::remove_file(&pair.main).unwrap();
    assert_eq!(pair.load(1).unwrap().unwrap(), b"newer");
}

#[test]
fn a_lost_folder_costs_no_vote_and_does_not_pass_for_an_empty_one() {
    for name in ["checkpoints", "spool", "history"] {
        let dir = two_shards();
        fs::remove_dir_all(dir.path().join(name)).unwrap();
        assert_eq!(open(dir.path()).unwrap().dropped(), [HIT, SPARED], "without {name}");
    }
}

/// The damage is in the outline of the first write that names [`HIT`].
#[test]
fn damage_to_the_structure_of_the_log_spares_the_other_replicas() {
    let dir = two_shards();
    let log = first_in(&dir, "log");
    let mut bytes = fs::read(&log).unwrap();
    bytes[marked::BLOCK_BYTES..][..60].fill(0);
    fs::write(log, bytes).unwrap();
    let spared = open(dir.path()).and_then(|node| read(&node, SPARED));
    assert!(spared.is_ok(), "the sound replica is lost too: {spared:?}");
}
