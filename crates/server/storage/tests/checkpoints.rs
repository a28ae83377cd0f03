use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt, path::Path};

use tempfile::tempdir;
use tollgate_multiraft::disk::{CheckpointHeader, Disk, DiskJob, LogWrite, OpenSplit, Piece};
use tollgate_topology::{GroupId, IdRange, LogHash};
use tollgate_witness_rules::{DiskId, Roster, WitnessId};

use crate::harness::*;

mod harness;

fn loaded(node: &TestStorage, group: GroupId) -> Vec<Piece> {
    let mut pieces = Vec::new();
    node.disk.load_checkpoint(group, &mut |piece| pieces.push(Piece::State(piece.to_vec().into()))).unwrap();
    pieces
}

#[test]
fn only_a_finished_checkpoint_replaces_the_last() {
    let (dir, crashed, group) = (tempdir().unwrap(), tempdir().unwrap(), GroupId::DIRECTORY);
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(group);
    let pieces = [state(1, 1 << 20), state(2, 0), state(3, 3 << 20)];
    node.checkpoint(group, header(4, IdRange::ALL), &[state(9, 20 << 20)]).unwrap();
    node.checkpoint(group, header(5, IdRange::ALL), &pieces).unwrap();
    node.disk.submit(DiskJob::BeginCheckpoint(group, header(6, IdRange::ALL)));
    node.run(DiskJob::WritePiece { group, piece: state(4, 3 << 20), token: 0 }).unwrap();

    assert_eq!(node.snapshot(group, 4).unwrap(), []);
    assert_eq!(node.snapshot(group, 5).unwrap(), pieces);

    copy_dir(dir.path(), crashed.path());
    let node = TestStorage::open(crashed.path()).unwrap();
    assert_eq!(node.disk.stored().unwrap()[0].checkpoint, Some(header(5, IdRange::ALL)));
    assert_eq!(loaded(&node, group), pieces);
    assert_eq!(files(&crashed.path().join("checkpoints")).len(), 1);
}

#[test]
fn abandoned_restarted_and_deleted_checkpoints_leave_nothing() {
    let (dir, group) = (tempdir().unwrap(), GroupId::DIRECTORY);
    let node = TestStorage::open(dir.path()).unwrap();
    node.disk.submit(DiskJob::BeginCheckpoint(group, header(1, IdRange::ALL)));
    node.run(DiskJob::WritePiece { group, piece: state(1, 10), token: 0 }).unwrap();
    node.checkpoint(group, header(2, IdRange::ALL), &[state(2, 10)]).unwrap();
    assert_eq!(loaded(&node, group), [state(2, 10)]);

    node.disk.submit(DiskJob::BeginCheckpoint(group, header(3, IdRange::ALL)));
    node.disk.submit(DiskJob::AbandonCheckpoint(group));
    node.disk.submit(DiskJob::DeleteCheckpoint(group));
    assert_eq!(node.snapshot(group, 2).unwrap(), []);
    assert!(files(&dir.path().join("checkpoints")).is_empty());
}

#[test]
fn a_group_without_a_state_is_deleted_at_the_start() {
    let (dir, group) = (tempdir().unwrap(), shard(0));
    let node = TestStorage::open(dir.path()).unwrap();
    node.log(vec![LogWrite::Append(group, vec![entry(6, 1, 10)])]).unwrap();
    node.checkpoint(group, header(5, IdRange::ALL), &[state(1, 10)]).unwrap();
    drop(node);

    let node = TestStorage::open(dir.path()).unwrap();
    assert_eq!(node.disk.stored().unwrap(), []);
    node.host(group);
    let stored = node.disk.stored().unwrap().remove(0);
    assert_eq!((stored.last_index, stored.checkpoint), (None, None));
}

#[test]
fn a_snapshot_carries_the_history_of_its_range_and_no_other() {
    let (donor_dir, receiver_dir, group) = (tempdir().unwrap(), tempdir().unwrap(), shard(0));
    let options = tollgate_storage::StorageOptions { history_buffer_rows: 5_000, ..TINY };
    let range = IdRange { first: 1 << 29, last: 7 << 29 };
    let all = rows(0, 80_000);
    let mut inside: Vec<_> = all.iter().copied().filter(|(id, _)| range.contains(id)).collect();
    inside.sort_by_key(|(id, _)| *id);

    let donor = TestStorage::open_with(donor_dir.path(), options.clone()).unwrap();
    donor.insert(&all);
    donor.insert(&all[..20_000]);
    donor.checkpoint(group, header(5, range), &[state(1, 10)]).unwrap();
    let pieces = donor.snapshot(group, 5).unwrap();
    let sent = pieces[1..].iter().flat_map(|piece| match piece {
        Piece::History(rows) => rows,
        _ => panic!("state after history"),
    });
    assert!(sent.eq(&inside) && pieces.len() == 4);

    let receiver = TestStorage::open_with(receiver_dir.path(), options).unwrap();
    receiver.host(group);
    receiver.checkpoint(group, header(5, range), &pieces).unwrap();
    drop(receiver);
    let receiver = TestStorage::open(receiver_dir.path()).unwrap();
    assert_eq!(receiver.count_held(&all), inside.len());
    assert_eq!(loaded(&receiver, group), [state(1, 10)]);
    assert_eq!(receiver.snapshot(group, 5).unwrap(), pieces);
}

#[test]
fn the_room_of_a_replaced_checkpoint_comes_back() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 20 << 20)]).unwrap();
    node.checkpoint(shard(0), header(2, IdRange::ALL), &[state(2, 20 << 20)]).unwrap();
    node.checkpoint(shard(0), header(3, IdRange::ALL), &[state(2, 2 << 20)]).unwrap();
    assert!(node.storage.checkpoint_disk_bytes() < 3 << 20);
    eventually("no deleted file is open", || {
        let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let mut paths = open.flat_map(|link| link.path().read_link());
        !paths.any(|path| path.starts_with(&dir) && path.to_string_lossy().ends_with("(deleted)"))
    });
    assert!(loaded(&node, shard(0)) == [state(2, 2 << 20)]);
}

fn inodes(dir: &Path) -> BTreeSet<u64> {
    files(&dir.join("checkpoints")).iter().map(|it| it.metadata().unwrap().ino()).collect()
}

#[test]
fn checkpoints_are_written_over_replaced_ones_of_any_size_and_group() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let write = |round: u8, mib: [usize; 2]| {
        for (key, mib) in (0..).zip(mib) {
            node.host(shard(key));
            let pieces = [state(2 * round + key, mib << 20)];
            node.checkpoint(shard(key), header(round.into(), IdRange::ALL), &pieces).unwrap();
        }
        inodes(dir.path())
    };
    write(1, [6, 4]);
    let before = write(2, [4, 5]);
    // No new file can take the number of one that is open.
    let _open = Vec::from_iter(files(dir.path()).iter().map(|it| fs::File::open(it).unwrap()));
    assert_eq!((before.len(), write(3, [5, 4])), (3, before));

    let crashed = tempdir().unwrap();
    copy_dir(dir.path(), crashed.path());
    let restarted = TestStorage::open(crashed.path()).unwrap();
    assert!(loaded(&restarted, shard(0)) == [state(6, 5 << 20)]);
    assert!(loaded(&restarted, shard(1)) == [state(7, 4 << 20)]);
    assert_eq!(inodes(crashed.path()).len(), 2);

    node.disk.submit(DiskJob::DeleteCheckpoint(shard(0)));
    assert_eq!(node.snapshot(shard(0), 3).unwrap(), []);
    assert_eq!(inodes(dir.path()).len(), 1);
}

#[test]
fn a_checkpoint_that_is_being_read_or_has_another_name_is_not_written_over() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let pieces = |index: u8| [state(index, 10), state(index, 4 << 20)];
    let write =
        |index: u8| node.checkpoint(shard(0), header(index.into(), IdRange::ALL), &pieces(index)).unwrap();
    write(1);
    let (mut read, mut later) = (Vec::new(), 2..=3);
    let mut on_piece = |piece: &[u8]| {
        read.push(Piece::State(piece.to_vec().into()));
        later.by_ref().for_each(write);
    };
    node.disk.load_checkpoint(shard(0), &mut on_piece).unwrap();
    assert!(read == pieces(1));

    // A backup may consist of hard links.
    let links = (0..).zip(files(&dir.path().join("checkpoints"))).map(|(number, file)| {
        let link = dir.path().join(format!("link-{number}"));
        fs::hard_link(file, &link).unwrap();
        (fs::read(&link).unwrap(), link)
    });
    let links = Vec::from_iter(links);
    (4..=5).for_each(write);
    assert!(links.iter().all(|(bytes, link)| fs::read(link).unwrap() == *bytes));
}

#[test]
fn a_header_is_read_back_with_its_roster() {
    let (roster, hash) = (Roster::founding([(WitnessId(1), DiskId(2))]), LogHash(3));
    let open_split = Some(OpenSplit { at: 4, position: Default::default(), hash });
    let (dir, header) =
        (tempdir().unwrap(), CheckpointHeader { roster, open_split, ..header(5, IdRange::ALL) });
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    node.checkpoint(shard(0), header.clone(), &[state(1, 10)]).unwrap();
    drop(node);
    assert_eq!(TestStorage::open(dir.path()).unwrap().disk.stored().unwrap()[0].checkpoint, Some(header));
}
