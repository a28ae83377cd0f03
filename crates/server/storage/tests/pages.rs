//! The pages of spools, which checkpoints name and do not copy.

mod harness;

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use bytes::Bytes;
use harness::*;
use tempfile::TempDir;
use tollgate_multiraft::disk::{CheckpointHeader, Disk, DiskJob, Piece};
use tollgate_topology::IdRange;

fn page(number: u64) -> Bytes {
    vec![number as u8; 1000].into()
}

fn write_pages(node: &TestStorage, numbers: std::ops::Range<u64>) {
    numbers.for_each(|number| {
        node.disk.submit(DiskJob::WritePage { group: shard(0), number, bytes: page(number) })
    });
}

fn checkpoint(node: &TestStorage, index: u64, pages: std::ops::Range<u64>) {
    node.checkpoint(shard(0), CheckpointHeader { pages, ..header(index, IdRange::ALL) }, &[state(1, 10)])
        .unwrap();
}

fn held(node: &TestStorage) -> Vec<u64> {
    let read = |number| {
        let (reply, replied) = crossbeam_channel::bounded(1);
        node.storage.read_page(shard(0), number, move |bytes| reply.send(bytes).unwrap());
        replied.recv().unwrap().inspect(|bytes| assert_eq!(*bytes, page(number)))
    };
    (0..10).filter(|&number| read(number).is_some()).collect()
}

#[test]
fn a_page_is_written_once_and_stays_while_a_checkpoint_names_it() {
    let dir = TempDir::new().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    write_pages(&node, 0..6);
    checkpoint(&node, 5, 0..3);
    checkpoint(&node, 6, 2..4);
    assert_eq!(held(&node), [2, 3, 4, 5]);
    assert_eq!(node.storage.totals().spool_written_bytes, 6000);
    assert_eq!(node.snapshot(shard(0), 6).unwrap()[1..3], [2, 3].map(|n| Piece::Page(n, page(n))));
    drop(node);

    let node = TestStorage::open(dir.path()).unwrap();
    assert_eq!(held(&node), [2, 3]);
    node.disk.submit(DiskJob::DeleteCheckpoint(shard(0)));
    assert!(held(&node).is_empty());
}

#[test]
fn a_missing_page_is_damage() {
    let dir = TempDir::new().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    write_pages(&node, 0..3);
    checkpoint(&node, 5, 0..3);
    drop(node);
    std::fs::remove_file(&files(&dir.path().join("spool"))[1]).unwrap();
    assert_eq!(TestStorage::open(dir.path()).unwrap().dropped(), [shard(0)]);
}

#[test]
fn so_is_one_that_goes_missing_while_the_node_runs_whether_or_not_a_checkpoint_names_it() {
    for lost in 0..2 {
        let dir = TempDir::new().unwrap();
        let node = TestStorage::open(dir.path()).unwrap();
        node.host(shard(0));
        write_pages(&node, 0..2);
        checkpoint(&node, 5, 0..1);
        assert_eq!(held(&node), [0, 1]);
        fs::remove_file(&files(&dir.path().join("spool"))[lost]).unwrap();
        let (reply, replied) = crossbeam_channel::bounded(1);
        node.storage.read_page(shard(0), lost as u64, move |bytes| reply.send(bytes).unwrap());
        assert!(replied.recv().is_err(), "page {lost} was taken for archived");
    }
}

#[test]
fn pages_that_the_disk_cannot_keep_up_with_take_only_so_much_memory() {
    const PAGES: u64 = 300;
    let dir = TempDir::new().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let submitted = AtomicU64::new(0);
    thread::scope(|scope| {
        // The files thread stands still until the sender is dropped.
        let (stall, stalled) = crossbeam_channel::bounded::<()>(0);
        node.storage.read_page(shard(0), 0, move |_| _ = stalled.recv());
        scope.spawn(|| {
            for number in 0..PAGES {
                write_pages(&node, number..number + 1);
                submitted.fetch_add(1, SeqCst);
            }
        });
        let most = (TINY.page_backlog_bytes / page(0).len()) as u64;
        eventually("the backlog is full", || submitted.load(SeqCst) >= most);
        thread::sleep(Duration::from_millis(200));
        assert_eq!(submitted.load(SeqCst), most);
        assert!(node.storage.is_behind_with_pages());
        drop(stall);
    });
    assert_eq!(held(&node).len(), 10);
    assert_eq!(node.storage.totals().spool_written_bytes, PAGES * 1000);
    assert!(!node.storage.is_behind_with_pages());
}

/// The sender may have another history than the state here, and only a finished snapshot replaces that state.
#[test]
fn a_snapshot_and_the_state_beside_it_do_not_overwrite_each_others_pages() {
    let (dir, group, other) = (TempDir::new().unwrap(), shard(0), Bytes::from("of another history"));
    let fetch = |node: &TestStorage, page: &dyn Fn(u64) -> Bytes| {
        node.disk.submit(DiskJob::BeginCheckpoint(
            group,
            CheckpointHeader { pages: 1..4, ..header(9, IdRange::ALL) },
        ));
        for piece in [state(1, 10)].into_iter().chain((1..4).map(|it| Piece::Page(it, page(it)))) {
            node.run(DiskJob::WritePiece { group, piece, token: 0 }).unwrap();
        }
    };
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(group);
    write_pages(&node, 0..2);
    checkpoint(&node, 5, 0..2);
    fetch(&node, &|_| other.clone());
    node.disk.submit(DiskJob::AbandonCheckpoint(group));
    assert_eq!(held(&node), [0, 1]);
    assert_eq!(files(&dir.path().join("spool")).len(), 2);
    fetch(&node, &|_| other.clone());
    drop(node);

    let node = TestStorage::open(dir.path()).unwrap();
    assert_eq!(held(&node), [0, 1]);
    fetch(&node, &page);
    [2, 4]
        .into_iter()
        .for_each(|number| node.disk.submit(DiskJob::WritePage { group, number, bytes: other.clone() }));
    node.run(DiskJob::FinishCheckpoint { group, token: 0 }).unwrap();
    assert_eq!(held(&node), [1, 2, 3]);
    write_pages(&node, 4..5);
    checkpoint(&node, 10, 2..5);
    drop(node);
    assert_eq!(held(&TestStorage::open(dir.path()).unwrap()), [2, 3, 4]);
}

/// In a long outage of the archive, a spool may take most of its disk. A replica that falls behind then has no room for a second copy.
#[test]
fn a_snapshot_takes_no_room_for_the_sound_pages_that_are_here_already() {
    let (dir, group) = (TempDir::new().unwrap(), shard(0));
    let spool = || files(&dir.path().join("spool"));
    let copies = || BTreeSet::from_iter(spool().iter().map(|it| it.metadata().unwrap().ino())).len();
    let fetch = |node: &TestStorage| {
        let header = CheckpointHeader { pages: 1..8, ..header(9, IdRange::ALL) };
        node.disk.submit(DiskJob::BeginCheckpoint(group, header));
        for piece in [state(1, 10)].into_iter().chain((1..8).map(|it| Piece::Page(it, page(it)))) {
            node.run(DiskJob::WritePiece { group, piece, token: 0 }).unwrap();
        }
    };
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(group);
    write_pages(&node, 0..6);
    checkpoint(&node, 5, 0..6);
    let page_bytes = node.storage.stats().spool_disk_bytes / 6;
    fetch(&node);
    assert_eq!((copies(), node.storage.stats().spool_disk_bytes), (8, 8 * page_bytes));
    node.disk.submit(DiskJob::AbandonCheckpoint(group));
    assert_eq!(held(&node), [0, 1, 2, 3, 4, 5]);

    // Neither a damaged page nor one that the old state writes again may reach the snapshot's.
    fs::write(&spool()[2], [0; 100]).unwrap();
    fetch(&node);
    node.disk.submit(DiskJob::WritePage { group, number: 5, bytes: "of another history".into() });
    node.run(DiskJob::FinishCheckpoint { group, token: 0 }).unwrap();
    drop(node);
    assert_eq!(held(&TestStorage::open(dir.path()).unwrap()), [1, 2, 3, 4, 5, 6, 7]);
    assert_eq!(spool().len(), 7);
}
