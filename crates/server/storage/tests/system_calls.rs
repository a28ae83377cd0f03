//! Runs storage in a child process whose system calls fail, are held up or are watched. See `harness/calls.c`.

#![cfg(target_os = "linux")]

use std::{
    collections::{BTreeSet, HashSet},
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use parking_lot::{Mutex, MutexGuard};
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::{Disk, Entry, LogWrite};
use tollgate_storage::{FailureKind, StorageOptions, check_unmarked, set_aside};

use crate::harness::{marked::MarkedLog, sample::SampleData, *};

mod harness;

/// The compiled library. Tests take turns, since a child that is being started holds the file locks of every other test.
struct Shim {
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Shim {
    fn build() -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let (_turn, dir) = (TURN.lock(), tempdir().unwrap());
        fs::write(dir.path().join("calls.c"), include_str!("harness/calls.c")).unwrap();
        let arguments = ["-shared", "-fPIC", "-o", "calls.so", "calls.c"];
        assert!(Command::new("cc").current_dir(&dir).args(arguments).status().unwrap().success());
        Self { dir, _turn }
    }

    /// Runs one of the child's tasks on `data`, and returns what it printed. It may be killed, but must not fail.
    fn run(&self, task: &str, data: &Path, (setting, value): (&str, usize)) -> String {
        let child = Command::new(env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "child"])
            .env("LD_PRELOAD", self.dir.path().join("calls.so"))
            .env("DATA", data.canonicalize().unwrap())
            .env("TASK", task)
            .env(setting, value.to_string())
            .output()
            .unwrap();
        let printed = String::from_utf8_lossy(&[child.stdout, child.stderr].concat()).into_owned();
        assert!(matches!(child.status.code(), Some(0) | None), "{printed}");
        printed
    }
}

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
        "read during purges" => read_during_purges(&data),
        "purge much" => purge_much(&data),
        "log" => {
            let node = TestStorage::open_with(&data, StorageOptions::default()).unwrap();
            for (index, bytes) in [(1, 10), (2, 2 << 20), (3, 10)] {
                println!("\nbegin");
                node.log(vec![LogWrite::Append(shard(0), vec![entry(index, 1, bytes)])]).unwrap();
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
fn an_interrupted_rebuild_of_the_log_loses_nothing_and_keeps_the_damaged_files() {
    let (shim, log) = (Shim::build(), MarkedLog::write(0));
    let mut damaged = log.files();
    damaged.retain(|(name, _)| name.starts_with("log"));
    // The engine itself cuts the newest file short, and refuses an older one.
    let newest = damaged.iter_mut().rfind(|(name, _)| name.extension() == Some("raftlog".as_ref())).unwrap();
    newest.1[60..600].fill(0x5a);
    let damaged_copy = || {
        let copy = log.copy();
        damaged.iter().for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes).unwrap());
        copy
    };
    let dropped = log.dropped_in(damaged_copy().path());
    for (fault, stride) in [("DIE_AT", 1), ("FAIL_READ", 3)] {
        for step in (1..).step_by(stride) {
            let copy = damaged_copy();
            if !shim.run("open", copy.path(), (fault, step)).contains("interfered") {
                assert!(step > 30, "a rebuild took only {step} steps");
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
fn a_read_that_races_with_purges_is_not_taken_for_damage() {
    Shim::build().run("read during purges", tempdir().unwrap().path(), ("HOLD_READS", 1));
}

/// Reads old entries, as a leader does for a follower that is behind. One purge moves the last of them while the first is
/// being read, and another purge moves them all during the second attempt.
fn read_during_purges(data: &Path) {
    let node = TestStorage::open_with(data, StorageOptions { log_file_bytes: 4 << 10, ..TINY }).unwrap();
    let (quiet, busy, slower, mut index) = (shard(0), shard(1), shard(2), 0);
    let mut write_until_purged = |file: &Path, fills_rewrite_queue: bool| {
        eventually("a file is purged", || {
            index += 1;
            let mut writes =
                vec![LogWrite::Append(busy, vec![entry(index, 1, 4_000)]), LogWrite::Truncate(busy, index)];
            if fills_rewrite_queue {
                writes.push(LogWrite::Append(slower, vec![entry(index, 1, 60)]));
                writes.push(LogWrite::Truncate(slower, index.saturating_sub(8)));
            }
            node.log(writes).unwrap();
            !file.exists()
        })
    };
    let entries = Vec::from_iter((1..=3).map(|index| entry(index, 1, 10)));
    // Returns the newest file, so the entry has been moved once that is gone.
    let append = |entry: &Entry| {
        node.log(vec![LogWrite::Append(quiet, vec![entry.clone()])]).unwrap();
        files(&data.join("log")).into_iter().rfind(|it| it.extension() == Some("raftlog".as_ref())).unwrap()
    };
    entries[..2].iter().for_each(|entry| write_until_purged(&append(entry), false));
    let purges = [(1, append(&entries[2]), false), (3, data.join("log/0000000000000001.rewrite"), true)];

    for name in ["before-1", "hold-1", "before-3", "hold-3"] {
        fs::write(data.join(name), "").unwrap();
    }
    let disk = node.disk.clone();
    let reader =
        thread::Builder::new().name("reader".into()).spawn(move || disk.entries(quiet, 1, 4, 1 << 20));
    for (read, file, fills_rewrite_queue) in purges {
        eventually("the reader is held up", || !data.join(format!("before-{read}")).exists());
        write_until_purged(&file, fills_rewrite_queue);
        fs::remove_file(data.join(format!("hold-{read}"))).unwrap();
    }
    assert_eq!(reader.unwrap().join().ok(), Some(entries), "{:?}", node.failures.try_recv());
}

/// Recovery checks the entries of only a file's last record, so a power cut must not be able to tear an earlier one.
#[test]
fn a_purge_syncs_each_record_before_it_writes_the_next() {
    let printed = Shim::build().run("purge much", tempdir().unwrap().path(), ("TRACE", 1));
    let (mut unsynced, mut records) = (HashSet::new(), 0);
    for line in printed.lines().filter(|line| line.ends_with(".rewrite")) {
        match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
            ["sync", _, file] => drop(unsynced.remove(file)),
            // That is the file's header.
            ["write", "0", _] => {}
            ["write", _, file] => {
                assert!(unsynced.insert(file), "two records of {file} were unsynced at once");
                records += 1;
            }
            _ => panic!("{line}"),
        }
    }
    assert!(records > 3, "the purges wrote only {records} records");
}

/// Makes one purge copy more entries than the engine puts into one record.
fn purge_much(data: &Path) {
    let node = TestStorage::open_with(data, StorageOptions { log_file_bytes: 1 << 20, ..TINY }).unwrap();
    node.log(vec![LogWrite::Append(shard(0), (1..=10).map(|index| entry(index, 1, 90_000)).collect())])
        .unwrap();
    let mut index = 0;
    eventually("the first file is purged", || {
        index += 1;
        let append = LogWrite::Append(shard(1), vec![entry(index, 1, 1 << 20)]);
        node.log(vec![append, LogWrite::Truncate(shard(1), index)]).unwrap();
        !data.join("log/0000000000000001.raftlog").exists()
    });
}

/// Otherwise, if a power cut followed and the log's end were damaged, nothing would show that the write is missing.
#[test]
fn a_write_is_acknowledged_only_once_a_second_file_has_synced_it() {
    let printed = Shim::build().run("log", tempdir().unwrap().path(), ("TRACE", 1));
    let writes = printed.split("\nbegin\n").skip(1).map(|it| it.split("\nacknowledged\n").next().unwrap());
    let synced = Vec::from_iter(writes.map(|write| {
        let files =
            write.lines().filter(|it| it.starts_with("sync")).flat_map(|it| it.rsplit(['/', '.']).next());
        Vec::from_iter(BTreeSet::from_iter(files))
    }));
    // The second write is too large to be copied, so its copy has only the outline.
    assert_eq!(synced, ["last-write-0", "last-write-1", "last-write-0"].map(|copy| [copy, "raftlog"]));
}
