use std::{collections::BTreeSet, fs};

use crossbeam_channel::unbounded;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, DiskDone, DiskJob, LogWrite};
use tollgate_storage::StorageOptions;
use tollgate_topology::GroupId;

use crate::harness::*;

mod harness;

#[test]
fn random_writes_survive_merging_purging_and_restarts() {
    write_and_restart(100);
}

/// A purge then has to copy the live entries in several batches, which small entries never need.
#[test]
fn large_entries_outlive_purges_and_restarts() {
    write_and_restart(30_000);
}

fn write_and_restart(entry_bytes: usize) {
    for seed in 0..4 {
        let (dir, mut random, mut model) =
            (tempdir().unwrap(), SmallRng::seed_from_u64(seed), ExpectedLog::default());
        for _life in 0..10 {
            let node = TestStorage::open(dir.path()).unwrap();
            assert!(node.has_log(&model), "after a restart, seed {seed}");
            for _burst in 0..random.random_range(0..60) {
                let last = random.random_range(0..8);
                for sequence in 0..=last {
                    let writes = model.step_with(&mut random, entry_bytes);
                    node.disk.submit(DiskJob::Log { sequence, writes });
                }
                while node.done.recv().unwrap() != (DiskDone::Logged { sequence: last }) {}
                assert!(node.has_log(&model), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_read_gives_at_least_one_entry_and_then_keeps_to_its_limit() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.log(vec![LogWrite::Append(shard(0), (1..=9).map(|index| entry(index, 1, 1000)).collect())]).unwrap();

    let count = |max_bytes| node.disk.entries(shard(0), 2, 8, max_bytes).len();
    assert_eq!([count(0), count(3500), count(usize::MAX)], [1, 3, 6]);
}

#[test]
fn each_lane_sees_only_its_own_groups_and_finished_jobs() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let lanes = [0, 1].map(|index| {
        let (on_done, done) = unbounded();
        (node.storage.lane(index, 2, move |done| on_done.send(done).unwrap()), done)
    });
    for key in 0..4 {
        let writes = vec![LogWrite::State(shard(key), vec![key])];
        lanes[usize::from(key) % 2].0.submit(DiskJob::Log { sequence: key.into(), writes });
    }

    for (key, (disk, done)) in (0..).zip(lanes) {
        let [first, last] = [key, key + 2].map(|key| DiskDone::Logged { sequence: u64::from(key) });
        done.iter().take_while(|done| *done != last).for_each(|done| assert_eq!(done, first));
        let groups: Vec<_> = disk.stored().unwrap().iter().map(|stored| stored.group).collect();
        assert_eq!(groups, [shard(key), shard(key + 2)]);
    }
}

#[test]
fn an_idle_group_pins_no_files_and_a_busy_one_is_not_copied() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let (idle, busy) = (shard(0), shard(1));
    node.log(vec![LogWrite::Append(idle, vec![entry(1, 1, 50)])]).unwrap();

    let mut index = 0;
    eventually("old files are gone", || {
        for _ in 0..20 {
            index += 1;
            node.log(vec![LogWrite::Append(busy, vec![entry(index, 2, 2000)])]).unwrap();
        }
        node.log(vec![LogWrite::Truncate(busy, index - 10)]).unwrap();
        index >= 400 && node.storage.stats().log_disk_bytes < 20 * TINY.log_file_bytes
    });

    let stats = node.storage.stats();
    assert!(stats.log_rewritten_bytes < stats.log_written_bytes / 100, "{stats:?}");
    assert!(stats.log_copied_bytes > 0, "the copies of the outline are not counted: {stats:?}");
    assert!(
        stats.log_blank_bytes >= TINY.log_file_bytes,
        "the stamps of new files are not counted: {stats:?}"
    );
    assert_eq!(node.disk.entries(idle, 1, 2, 0), [entry(1, 1, 50)]);
}

/// Each write is then mostly its outline, so copying must outpace that, or every small entry pins a part of one.
#[test]
fn many_quiet_groups_pin_few_files() {
    const FILE_BYTES: u64 = 1 << 20;
    let dir = tempdir().unwrap();
    let options = StorageOptions { log_file_bytes: FILE_BYTES, ..TINY };
    let node = TestStorage::open_with(dir.path(), options).unwrap();
    let groups = Vec::from_iter((0..1_000).map(|number| GroupId::shard(number << 16, 0)));
    node.log(groups.iter().map(|&group| LogWrite::State(group, vec![1; 100])).collect()).unwrap();
    for index in 1..=10 {
        for some in groups.chunks(20) {
            node.log(some.iter().map(|&it| LogWrite::Append(it, vec![entry(index, 1, 10)])).collect())
                .unwrap();
        }
    }
    // The entries take half a file. Four files may be in use, and as many free.
    let files = node.storage.stats().log_disk_bytes.div_ceil(FILE_BYTES);
    assert!(files <= 9, "the log has {files} files");
    assert!(groups.iter().all(|&it| node.disk.entries(it, 1, 11, usize::MAX).len() == 10));
}

#[test]
fn a_log_of_steady_size_makes_no_new_files() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let write = |indexes: std::ops::Range<u64>| {
        for index in indexes {
            let append = LogWrite::Append(shard(0), vec![entry(index, 1, 3_500)]);
            node.log(vec![append, LogWrite::Truncate(shard(0), index.saturating_sub(20))]).unwrap();
        }
        files(&dir.path().join("log"))
    };
    assert_eq!(write(1..100), write(100..400));
}

#[test]
fn a_log_that_grows_by_large_writes_writes_few_blocks_twice() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open_with(dir.path(), StorageOptions::default()).unwrap();
    for index in 1..=100 {
        node.log(vec![LogWrite::Append(shard(0), vec![entry(index, 1, 200_000)])]).unwrap();
    }
    let totals = node.storage.totals();
    assert!(totals.log_blank_bytes < totals.log_written_bytes / 10, "{totals:?}");
}

#[test]
fn a_torn_write_is_dropped_whole() {
    let (dir, mut random, mut model) =
        (tempdir().unwrap(), SmallRng::seed_from_u64(0), ExpectedLog::default());
    TestStorage::open(dir.path()).unwrap().log(model.step(&mut random)).unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    let before = fs::read(dir.path().join(FIRST_FILE)).unwrap();
    node.log(vec![LogWrite::State(shard(20), vec![1]), LogWrite::Append(shard(21), vec![entry(1, 1, 200)])])
        .unwrap();
    drop(node);
    let whole = fs::read(dir.path().join(FIRST_FILE)).unwrap();

    // A power cut may keep any sectors of the write, and the copy of its outline.
    let sectors = Vec::from_iter(marked::changed(&before, &whole).step_by(512).map(|at| at..at + 512));
    for lost in 1..1 << sectors.len() {
        let (copy, mut torn) = (tempdir().unwrap(), whole.clone());
        for (_, sector) in sectors.iter().enumerate().filter(|(number, _)| lost >> number & 1 == 1) {
            torn[sector.clone()].copy_from_slice(&before[sector.clone()]);
        }
        copy_dir(dir.path(), copy.path());
        fs::write(copy.path().join(FIRST_FILE), torn).unwrap();
        let node = TestStorage::open(copy.path()).unwrap();
        assert!(node.has_log(&model) && !node.storage.may_lack_last_write(), "{lost:b}");
    }
}

/// Each start makes a write, so some find the last file full.
#[test]
fn a_start_needs_no_room_while_the_log_has_a_free_file() {
    let dir = tempdir().unwrap();
    let sizes_after_a_start = |_| {
        drop(TestStorage::open(dir.path()).unwrap());
        let with_size = |path| (fs::metadata(&path).unwrap().len(), path);
        BTreeSet::from_iter(files(&dir.path().join("log")).into_iter().map(with_size))
    };
    let sizes = Vec::from_iter((0..50).map(sizes_after_a_start));
    assert_eq!(sizes[20], sizes[49], "the log took new blocks");
}
