//! How much a start reads. These tests take turns, since the kernel counts the reads of the whole process.

#![cfg(target_os = "linux")]

use std::fs;

use parking_lot::Mutex;
use procfs::process::Process;
use tempfile::tempdir;
use tollgate_multiraft::disk::{Author, Authors, Disk, History, HistoryRecord, LogWrite};
use tollgate_storage::StorageOptions;
use tollgate_topology::IdRange;

use crate::harness::*;

mod harness;

static TURN: Mutex<()> = Mutex::new(());

fn bytes_read_by(work: impl FnOnce()) -> u64 {
    let read = || Process::myself().unwrap().io().unwrap().rchar;
    let before = read();
    work();
    read() - before
}

#[test]
fn a_start_reads_its_log_once_unless_the_copies_of_the_outline_are_old() {
    let (_turn, dir) = (TURN.lock(), tempdir().unwrap());
    let options = StorageOptions { log_file_bytes: 1 << 20, ..StorageOptions::default() };
    let open = || TestStorage::open_with(dir.path(), options.clone()).unwrap();
    open().host(shard(0));
    let old_copies = OUTLINES.map(|name| fs::read(dir.path().join(name)).unwrap());
    // Records of many sizes, so that the steps of a reading end in every part of one.
    let entries =
        Vec::from_iter((1..=3_000).map(|index| entry(index, index as u8, index as usize * 7 % 9_001)));
    let node = open();
    entries.chunks(15).for_each(|it| node.log(vec![LogWrite::Append(shard(0), it.to_vec())]).unwrap());
    drop(node);

    let log_bytes: u64 = files(&dir.path().join("log")).iter().map(|it| it.metadata().unwrap().len()).sum();
    let readings = || {
        let mut node = None;
        let bytes = bytes_read_by(|| node = Some(open()));
        assert!(node.unwrap().disk.entries(shard(0), 1, 3_001, usize::MAX) == entries);
        bytes as f64 / log_bytes as f64
    };
    // The first write of each file is read once more, for its outline.
    let usual = readings();
    assert!(usual < 1.4, "it has read its log {usual:.1} times");
    for (name, copy) in OUTLINES.iter().zip(old_copies) {
        fs::write(dir.path().join(name), copy).unwrap();
    }
    assert!(readings() > usual + 0.9, "the test needs a second reading");
}

#[test]
fn a_replay_reads_the_rows_that_it_writes_again_once_and_still_finds_the_earlier_ones() {
    let (_turn, dir) = (TURN.lock(), tempdir().unwrap());
    let open = || TestStorage::open_with(dir.path(), StorageOptions::default()).unwrap();
    let numbered = rows(0, 40_000).into_iter().zip(1..);
    let all = Vec::from_iter(numbered.map(|((id, _), serial)| (id, HistoryRecord { serial, outputs: 1 })));
    let node = open();
    node.insert(&all[..39_000]);
    all[39_000..].iter().for_each(|&(id, record)| node.disk.insert(Author(2), id, record));
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(0, 1)]).unwrap();
    drop(node);

    let node = open();
    let found_by = |author, last: usize, sought: &[(_, HistoryRecord)]| {
        let mut authors = Authors::default();
        authors.add(author, &all[last].0, all[last].1);
        sought.iter().filter(|(id, _)| node.disk.get(id, &authors).is_some()).count()
    };
    let read = bytes_read_by(|| assert_eq!(found_by(AUTHOR, 9, &all[10..15_000]), 0));
    let history_bytes = 48 * all.len() as u64;
    assert!(read < 10 * history_bytes, "it has read its history {} times", read / history_bytes);
    assert_eq!(found_by(AUTHOR, 9, &all), 10);
    assert_eq!(found_by(AUTHOR, 20_000, &all), 20_001);
    assert_eq!(found_by(Author(2), 39_999, &all), 1_000);
}
