//! Runs storage in a child process whose system calls fail, are held up or are watched. See `harness/calls.c`.

#![cfg(target_os = "linux")]

use std::{
    collections::{BTreeSet, HashSet},
    env, fs,
    path::{Path, PathBuf},
    thread,
};

use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions, check_unmarked, set_aside};

use crate::harness::{marked::MarkedLog, sample::SampleData, shim::Shim, *};

mod harness;

#[test]
#[ignore = "the child process of the other tests"]
fn child() {
    let (Ok(task), Some(data)) = (env::var("TASK"), env::var_os("DATA").map(PathBuf::from)) else { return };
    match task.as_str() {
        "open" => {
            let failure = TestStorage::open(&data).err();
            assert!(failure.as_ref().is_none_or(|it| it.kind == FailureKind::Io), "{failure:?}");
        }
        "set aside" => drop(set_aside(&data).unwrap()),
        "read while copied" => read_while_copied(&data),
        "use files again" => use_files_again(&data),
        "outgrow the stamps" => {
            let node = TestStorage::open_with(&data, StorageOptions::default()).unwrap();
            println!("\nbegin");
            node.log(vec![LogWrite::Append(shard(0), vec![entry(1, 1, 2 << 20)])]).unwrap();
        }
        "log" => {
            let node = TestStorage::open_with(&data, StorageOptions::default()).unwrap();
            let append = |index, bytes| LogWrite::Append(shard(0), vec![entry(index, 1, bytes)]);
            let state = |vote| LogWrite::State(shard(0), vec![vote]);
            for writes in [
                vec![append(1, 10), state(1)],
                vec![append(2, 10), state(2)],
                vec![state(3)],
                vec![append(3, 32 << 20)],
            ] {
                println!("\nbegin");
                node.log(writes).unwrap();
                println!("\nacknowledged");
            }
        }
        _ => panic!("there is no task {task}"),
    }
}

#[test]
fn no_failed_read_or_stat_of_a_start_costs_any_data() {
    let (shim, sound) = (Shim::build(), tempdir().unwrap());
    let sample = SampleData::write(sound.path());
    for call in 1.. {
        let copy = tempdir().unwrap();
        copy_dir(sound.path(), copy.path());
        let printed = shim.run("open", copy.path(), ("FAIL_READ", call));
        assert!(!sample.check(copy.path()), "the disk counts as damaged: {printed}");
        if !printed.contains("interfered") {
            return assert!(call > 30, "a start made only {call} calls");
        }
    }
}

/// Each start is killed at a later step, or has a later read fail, and the one after it is killed too.
#[test]
fn an_interrupted_start_on_a_damaged_log_loses_nothing_and_keeps_the_damaged_files() {
    let (shim, log) = (Shim::build(), MarkedLog::write(0));
    let mut damaged = log.files();
    damaged.retain(|(name, _)| name.starts_with("log"));
    let has_entries = |bytes: &[u8]| !log.model.groups_in(bytes, 0..bytes.len()).is_empty();
    damaged
        .iter_mut()
        .filter(|(_, bytes)| has_entries(bytes))
        .skip(1)
        .for_each(|(_, bytes)| bytes.fill(0x5a));
    let damaged_copy = || {
        let copy = log.copy();
        damaged.iter().for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes).unwrap());
        copy
    };
    let dropped = log.dropped_in(damaged_copy().path());
    assert!(!dropped.is_empty());
    for (fault, stride) in [("DIE_AT", 1), ("FAIL_READ", 3)] {
        for step in (1..).step_by(stride) {
            let copy = damaged_copy();
            if !shim.run("open", copy.path(), (fault, step)).contains("interfered") {
                assert!(step > 30, "a start took only {step} steps");
                break;
            }
            shim.run("open", copy.path(), ("DIE_AT", step * 7 % 31 + 1));
            assert_eq!(log.dropped_in(copy.path()), dropped, "{fault} {step}");

            let mut aside = files(copy.path());
            aside.retain(|path| path.to_string_lossy().contains("set-aside-log"));
            let aside = Vec::from_iter(aside.iter().map(|path| fs::read(path).unwrap()));
            for (name, bytes) in &damaged {
                assert!(
                    aside.iter().any(|it| it.starts_with(bytes)),
                    "{fault} {step} lost {}",
                    name.display()
                );
            }
        }
    }
}

#[test]
fn data_that_is_set_aside_survives_any_interruptions_and_any_later_setting_aside() {
    let (shim, dir, mut written) = (Shim::build(), tempdir().unwrap(), BTreeSet::new());
    for step in 1.. {
        let names = ["identity", "log/1", "log/2", "view"];
        for name in names {
            fs::create_dir_all(dir.path().join("log")).unwrap();
            fs::write(dir.path().join(name), format!("{name} of disk {step}")).unwrap();
            written.insert(format!("{name} of disk {step}"));
        }
        if !shim.run("set aside", dir.path(), ("DIE_AT", step)).contains("interfered") {
            return assert!(step > names.len());
        }
        // The node finishes the job only if it finds the marker. Its second attempt is interrupted too.
        if check_unmarked(dir.path()).is_err() {
            shim.run("set aside", dir.path(), ("DIE_AT", step % 3 + 1));
        }
        if check_unmarked(dir.path()).is_err() {
            set_aside(dir.path()).unwrap();
        }

        let mut kept = files(dir.path());
        kept.retain(|path| !path.ends_with("DAMAGED"));
        assert_eq!(BTreeSet::from_iter(kept.iter().map(|it| fs::read_to_string(it).unwrap())), written);
        let folder = if step == 1 { "set-aside".into() } else { format!("set-aside-{step}") };
        for name in names {
            let found = fs::read_to_string(dir.path().join(&folder).join(name)).unwrap();
            assert_eq!(found, format!("{name} of disk {step}"));
        }
    }
}

#[test]
fn a_read_that_races_with_the_reuse_of_its_file_is_not_taken_for_damage() {
    Shim::build().run("read while copied", tempdir().unwrap().path(), ("HOLD_READS", 1));
}

/// Writes entries that die at once, until every file has been emptied and overwritten.
fn churn(node: &TestStorage, writes: u64) {
    for index in 1..=writes {
        node.log(vec![
            LogWrite::Append(shard(1), vec![entry(index, 1, 3_000)]),
            LogWrite::Truncate(shard(1), index),
        ])
        .unwrap();
    }
}

/// Reads old entries, as a leader does for a follower that is behind. They move during the first attempt and the second.
fn read_while_copied(data: &Path) {
    let node = TestStorage::open(data).unwrap();
    let entries = Vec::from_iter((1..=3).map(|index| entry(index, 1, 10)));
    node.log(vec![LogWrite::Append(shard(0), entries.clone())]).unwrap();
    for name in ["before-1", "hold-1", "before-2", "hold-2"] {
        fs::write(data.join(name), "").unwrap();
    }
    let disk = node.disk.clone();
    let reader =
        thread::Builder::new().name("reader".into()).spawn(move || disk.entries(shard(0), 1, 4, 1 << 20));
    for read in [1, 2] {
        eventually("the reader is held up", || !data.join(format!("before-{read}")).exists());
        churn(&node, 40);
        fs::remove_file(data.join(format!("hold-{read}"))).unwrap();
    }
    assert_eq!(reader.unwrap().join().ok(), Some(entries), "{:?}", node.failures.try_recv());
}

/// Only the last write may be torn, and a file must not be overwritten before the entries that were copied out of it are synced.
#[test]
fn each_write_is_synced_before_the_next_begins() {
    let printed = Shim::build().run("use files again", tempdir().unwrap().path(), ("TRACE", 1));
    let (mut unsynced, mut written, mut overwrites) = (None, HashSet::new(), 0);
    for line in printed.lines().filter(|line| line.ends_with(".raftlog")) {
        match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
            ["sync", _, file] => drop(unsynced.take_if(|it| *it == file)),
            ["stamps", ..] => {}
            ["write", offset, file] => {
                assert_eq!(unsynced.replace(file), None, "two writes were unsynced at once");
                overwrites += usize::from(!written.insert((file, offset)));
            }
            _ => panic!("{line}"),
        }
    }
    assert!(overwrites > 20, "only {overwrites} writes used a file again");
}

/// The old stamps of its first blocks are all that would show a tear of the rest.
#[test]
fn the_part_of_a_write_that_has_no_stamps_is_synced_before_its_first_block_is_written() {
    let printed = Shim::build().run("outgrow the stamps", tempdir().unwrap().path(), ("TRACE", 1));
    let lines = printed.split_once("\nbegin\n").unwrap().1.lines().filter(|it| it.ends_with(".raftlog"));
    let mut calls = Vec::from_iter(lines.map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        ["sync", ..] => "sync",
        [_, offset, ..] if offset.parse::<u64>().unwrap() < 1 << 20 => "stamped",
        _ => "new",
    }));
    calls.dedup();
    assert_eq!(calls, ["new", "sync", "stamped", "sync"]);
}

fn use_files_again(data: &Path) {
    let node = TestStorage::open(data).unwrap();
    node.log(vec![LogWrite::Append(shard(0), (1..=10).map(|index| entry(index, 1, 30)).collect())]).unwrap();
    churn(&node, 60);
    assert!(node.storage.totals().log_rewritten_bytes > 0);
}

/// Otherwise, if a power cut followed and the log's end were damaged, the vote would be gone, or nothing would show that
/// the last file is missing. A write that only adds to a group's entries is synced once, and its stamps show any damage.
#[test]
fn a_vote_or_a_new_file_is_acknowledged_only_once_a_second_file_has_synced_it() {
    let printed = Shim::build().run("log", tempdir().unwrap().path(), ("TRACE", 1));
    let writes = printed.split("\nbegin\n").skip(1).map(|it| it.split("\nacknowledged\n").next().unwrap());
    let writes = Vec::from_iter(writes);
    let syncs =
        |write: &str, name| write.lines().filter(|it| it.starts_with("sync") && it.contains(name)).count();
    let counts = writes.iter().map(|write| (syncs(write, ".raftlog"), syncs(write, "/outline-")));
    assert_eq!(Vec::from_iter(counts), [(1, 1), (1, 0), (1, 1), (2, 1)]);

    // The last write is larger than what was stamped ahead. It could not be told from damage if it were torn on blocks without stamps.
    let mut calls = Vec::from_iter(
        writes[3].lines().filter(|it| it.ends_with(".raftlog")).flat_map(|it| it.split(' ').next()),
    );
    calls.dedup();
    assert_eq!(calls, ["stamps", "sync", "write", "sync"]);
}
