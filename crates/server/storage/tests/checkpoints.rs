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
    node.checkpoint(shard(0), header(2, IdRange::ALL), &[state(2, 2 << 20)]).unwrap();
    eventually("no deleted file is open", || {
        let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let mut paths = open.flat_map(|link| link.path().read_link());
        !paths.any(|path| path.starts_with(&dir) && path.to_string_lossy().ends_with("(deleted)"))
    });
    assert!(loaded(&node, shard(0)) == [state(2, 2 << 20)]);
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
