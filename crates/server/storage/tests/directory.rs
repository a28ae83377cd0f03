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

/// The format file is as version 12 wrote it, byte for byte.
#[test]
fn a_directory_of_the_previous_format_is_refused_and_left_unchanged() {
    let dir = tempdir().unwrap();
    let format =
        b"tollgate\x0c\0\0\0\xf5\x6e\x61\x92\0\0\0\0\x83\x88\x5d\x71\x10\0\0\0\0\0\0\0\xdc\xc4\xc7\xb6";
    fs::write(dir.path().join("format"), format).unwrap();
    for name in ["synced", "log/0000000000000001.raftlog", "checkpoints/unfinished.new", "spool/unnamed/1"] {
        fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
        fs::write(dir.path().join(name), "bytes that this version would cut off or delete").unwrap();
    }
    let contents = || Vec::from_iter(files(dir.path()).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    let before = contents();

    let failure = TestStorage::open(dir.path()).err().unwrap();
    assert!(failure.kind == FailureKind::Version && failure.message.contains("is 12"), "{failure}");
    assert_eq!(contents(), before);
}

#[test]
fn a_small_file_survives_damage_to_either_copy_and_reports_damage_to_both() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("identity");
    small_file::save(&path, 1, b"some bytes").unwrap();
    let whole = fs::read(&path).unwrap();
    let half = whole.len() / 2;
    let used = whole[..half].iter().rposition(|&byte| byte != 0).unwrap() + 1;
    let load = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        small_file::load(&path, 1).map_err(|failure| failure.kind)
    };
    let flipped = |places: &[usize]| {
        let mut bytes = whole.clone();
        places.iter().for_each(|&at| bytes[at] ^= 1);
        bytes
    };

    for at in 0..used {
        for damaged in [&flipped(&[at]), &flipped(&[half + at]), &whole[..half + at]] {
            assert_eq!(load(damaged), Ok(Some(b"some bytes".into())));
        }
        for damaged in [&flipped(&[at, half + at]), &whole[..at]] {
            assert_eq!(load(damaged), Err(FailureKind::Corrupt));
        }
    }
}
