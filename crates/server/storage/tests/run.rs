//! The proof that a disk has every write of the earlier starts on this boot.

mod harness;

use std::{fs, process::Command};

use harness::{TINY, TestStorage};
use tollgate_multiraft::disk::Disk;
use tollgate_storage::StorageOptions;
use tollgate_topology::GroupId;

#[test]
fn a_run_goes_on_through_restarts_and_ends_with_a_restore_or_a_reboot() {
    let folder = tempfile::tempdir().unwrap();
    let [data, backup, memory] = ["data", "backup", "memory"].map(|name| folder.path().join(name));
    [&data, &memory].into_iter().for_each(|dir| fs::create_dir(dir).unwrap());
    let start_and_write = || {
        let options = StorageOptions { memory_dir: Some(memory.clone()), ..TINY };
        let storage = TestStorage::open_with(&data, options).unwrap();
        storage.host(GroupId::DIRECTORY);
        storage.disk.run()
    };
    let first = start_and_write();
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().unwrap().success());
    assert_eq!(start_and_write(), first);

    fs::remove_dir_all(&data).unwrap();
    fs::rename(&backup, &data).unwrap();
    let restored = start_and_write();
    assert_ne!(restored, first);

    fs::remove_dir_all(&memory).unwrap();
    assert_ne!(start_and_write(), restored);

    fs::create_dir(&memory).unwrap();
    let rebooted = start_and_write();

    // A process hangs, and its stand-in is given a complete copy at the same path.
    let hung =
        TestStorage::open_with(&data, StorageOptions { memory_dir: Some(memory.clone()), ..TINY }).unwrap();
    assert_eq!(hung.disk.run(), rebooted);
    fs::rename(&data, &backup).unwrap();
    assert!(Command::new("cp").arg("-R").args([&backup, &data]).status().unwrap().success());
    assert_ne!(start_and_write(), rebooted);
}
