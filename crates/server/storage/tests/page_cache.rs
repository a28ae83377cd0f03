//! After a failed sync, Linux keeps the lost write in the page cache as if it were on the disk. A start must therefore
//! read the end of the log from the disk itself. This test has a process to itself, since it counts what that reads.

#![cfg(target_os = "linux")]

use std::fs::{self, File};

use procfs::process::Process;
use rustix::fs::{Advice, fadvise};
use tollgate_multiraft::disk::LogWrite;
use tollgate_storage::StorageOptions;

use crate::harness::*;

mod harness;

const BYTES: usize = 4 << 20;

/// Whether `work` fetches most of [`BYTES`] from a disk.
fn reads_from_disk(work: impl FnOnce()) -> bool {
    let fetched = || Process::myself().and_then(|it| it.io()).map_or(0, |it| it.read_bytes);
    let before = fetched();
    work();
    fetched() - before > BYTES as u64 / 2
}

#[test]
fn a_start_reads_the_end_of_the_log_from_the_disk_and_not_from_the_page_cache() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let control = dir.path().join("control");
    fs::write(&control, Vec::from_iter((0..BYTES).map(|_| rand::random::<u8>()))).unwrap();
    let file = File::open(&control).unwrap();
    file.sync_all().unwrap();
    fadvise(file, 0, None, Advice::DontNeed).unwrap();
    if !reads_from_disk(|| drop(fs::read(&control))) {
        return eprintln!("this file system has no disk below its cache, or does not count its reads");
    }

    let open = || TestStorage::open_with(dir.path(), StorageOptions::default()).unwrap();
    open().log(vec![LogWrite::Append(shard(0), vec![entry(1, 1, BYTES)])]).unwrap();
    assert!(reads_from_disk(|| drop(open())), "the start believed the page cache");
}
