use std::fs;

use tempfile::tempdir;
use tollgate_multiraft::disk::Disk;
use tollgate_storage::{FailureKind, mark_damaged, set_aside, small_file};

use crate::harness::*;

mod harness;

#[test]
fn a_directory_in_use_is_neither_opened_nor_set_aside() {
    let dir = tempdir().unwrap();
    let _node = TestStorage::open(dir.path()).unwrap();
    assert_eq!(TestStorage::open(dir.path()).err().unwrap().kind, FailureKind::InUse);
    assert_eq!(set_aside(dir.path()).unwrap_err().kind, FailureKind::InUse);
}

#[test]
fn another_version_is_refused_but_not_marked_as_damaged() {
    let dir = tempdir().unwrap();
    TestStorage::open(dir.path()).unwrap().host(shard(0));
    let format = dir.path().join("format");
    let ours = fs::read(&format).unwrap();

    small_file::save(&format, 1_000, &[]).unwrap();
    assert_eq!(TestStorage::open(dir.path()).err().unwrap().kind, FailureKind::Version);

    fs::write(&format, ours).unwrap();
    assert_eq!(TestStorage::open(dir.path()).unwrap().disk.stored().unwrap().len(), 1);
}

#[test]
fn a_damaged_directory_stays_shut_until_it_is_set_aside() {
    let dir = tempdir().unwrap();
    let identity = dir.path().join("identity");
    for _time in 0..2 {
        small_file::save(&identity, 1, b"n1").unwrap();
        TestStorage::open(dir.path()).unwrap().host(shard(0));
        mark_damaged(dir.path(), "a bad sector").unwrap();
        let failure = TestStorage::open(dir.path()).err().unwrap();
        assert_eq!(failure.to_string(), "stored data is damaged: found earlier: a bad sector");

        let aside = set_aside(dir.path()).unwrap();
        assert_eq!(small_file::load(&aside.join("identity"), 1), Ok(Some(b"n1".into())));
        assert_eq!(small_file::load(&identity, 1), Ok(None));
        assert_eq!(TestStorage::open(dir.path()).unwrap().disk.stored().unwrap(), []);
    }
}

#[test]
fn every_change_to_a_small_file_is_noticed() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("identity");
    small_file::save(&path, 1, b"some bytes").unwrap();
    let whole = fs::read(&path).unwrap();

    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &whole[..at]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(small_file::load(&path, 1).unwrap_err().kind, FailureKind::Corrupt);
        }
    }
}
