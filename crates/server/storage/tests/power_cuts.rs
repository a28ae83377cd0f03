//! Cuts the power at random calls of the log, again and again on one disk. Of all that is not synced, any part is kept.
//!
//! A child process runs to its end while its calls are recorded. Some of them are then played on a model of the disk.
//! The model takes a new file's name for synced.
//! `POWER_CUTS=500 cargo test --release -p tollgate-storage --test power_cuts` tries more disks.

#![cfg(target_os = "linux")]

use std::{
    collections::BTreeMap,
    env, fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir};
use tollgate_multiraft::disk::LogWrite;
use tollgate_storage::StorageOptions;

use crate::harness::{marked::SECTOR_BYTES, shim::Shim, *};

mod harness;

const LIVES: usize = 20;
const WRITES_IN_A_LIFE: usize = 30;

/// A file of the log, or a copy of its outline.
#[derive(Clone, Default)]
struct File {
    synced: Vec<u8>,
    /// By offset, with at most a sector each.
    unsynced: Vec<(usize, Vec<u8>)>,
    /// It may come back until its folder is synced.
    is_unlinked: bool,
}

impl File {
    fn persist(&mut self, mut arrives: impl FnMut() -> bool) {
        for (at, bytes) in self.unsynced.drain(..).filter(|_| arrives()) {
            self.synced.resize(self.synced.len().max(at + bytes.len()), 0);
            self.synced[at..at + bytes.len()].copy_from_slice(&bytes);
        }
    }
}

#[derive(Default)]
struct ModelDisk(BTreeMap<PathBuf, File>);

impl ModelDisk {
    fn play(&mut self, call: &str) {
        let [_, call, path, offset, hex] = call.split(' ').collect::<Vec<_>>()[..] else { panic!("{call}") };
        let path = Path::new(path);
        if call == "sync" {
            self.0.retain(|name, file| !file.is_unlinked || name.parent() != Some(path));
        }
        if !path.parent().is_some_and(|it| it.ends_with("log"))
            && !OUTLINES.iter().any(|it| path.ends_with(it))
        {
            return;
        }
        let file = self.0.entry(path.into()).or_default();
        if file.is_unlinked {
            *file = File::default();
        }
        match call {
            "sync" => file.persist(|| true),
            "unlink" => file.is_unlinked = true,
            _ => {
                let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
                let bytes = Vec::from_iter((0..hex.len()).step_by(2).map(byte));
                let offsets = (offset.parse().unwrap()..).step_by(SECTOR_BYTES);
                file.unsynced.extend(offsets.zip(bytes.chunks(SECTOR_BYTES).map(Vec::from)));
            }
        }
    }

    fn cut_power(&mut self, random: &mut SmallRng) {
        self.0.retain(|_, file| !file.is_unlinked || random.random());
        for file in self.0.values_mut() {
            let chance = [0.0, 0.1, 0.5, 0.9, 0.9, 1.0][random.random_range(0..6)];
            file.persist(|| random.random_bool(chance));
            file.is_unlinked = false;
        }
    }

    /// A data directory with these files, as a process sees them. Until a start has ended, it is a half-made one.
    fn lay_out(&self, has_started: bool) -> TempDir {
        let dir = tempdir().unwrap();
        drop(TestStorage::open(dir.path()).unwrap());
        for name in OUTLINES.iter().chain(&[FIRST_FILE]) {
            fs::remove_file(dir.path().join(name)).unwrap();
        }
        if !has_started {
            fs::remove_file(dir.path().join("format-spare")).unwrap();
            fs::rename(dir.path().join("format"), dir.path().join("format-pending")).unwrap();
        }
        for (name, mut file) in self.0.clone().into_iter().filter(|(_, file)| !file.is_unlinked) {
            file.persist(|| true);
            fs::write(dir.path().join(name), file.synced).unwrap();
        }
        dir
    }
}

/// The same writes in every process. Some entries are larger than a file.
#[derive(Clone)]
struct Script(ExpectedLog, SmallRng);

impl Script {
    fn after(seed: u64, writes: usize) -> Self {
        let mut script = Self(ExpectedLog::default(), SmallRng::seed_from_u64(seed));
        (0..writes).for_each(|_| drop(script.next_write()));
        script
    }

    fn next_write(&mut self) -> Vec<LogWrite> {
        let scale = [10, 10, 100, 100, 1_000, 2_000, 12_000][self.1.random_range(0..7)];
        self.0.step_with(&mut self.1, scale)
    }
}

#[test]
#[ignore = "the child process of the other test"]
fn child() {
    let (Ok(task), Some(data)) = (env::var("TASK"), env::var_os("DATA").map(PathBuf::from)) else { return };
    let numbers = Vec::from_iter(task.split(' ').map(|it| it.parse::<u64>().unwrap()));
    let [seed, written, log_file_bytes] = numbers[..] else { panic!("{task}") };
    let node = TestStorage::open_with(&data, StorageOptions { log_file_bytes, ..TINY }).unwrap();
    println!("\nstarted");
    let mut script = Script::after(seed, written as usize);
    for _ in 0..WRITES_IN_A_LIFE {
        node.log(script.next_write()).unwrap();
        println!("\nacknowledged");
    }
}

/// Starts twice, and returns whether the log has the write after the `acknowledged` ones too.
fn has_next_write(dir: &Path, acknowledged: &Script, when: &str) -> bool {
    let mut next = acknowledged.clone();
    next.next_write();
    let start = || {
        let node = TestStorage::open(dir).unwrap_or_else(|failure| panic!("{when}: {failure}"));
        assert!(!node.storage.may_lack_last_write() && node.dropped().is_empty(), "{when}: it sees damage");
        // The comparison with the wrong model panics if it reads entries that the log has dropped.
        let has = |it: &Script| catch_unwind(AssertUnwindSafe(|| node.has_log(&it.0))).unwrap_or(false);
        let has_next = has(&next);
        assert!(has_next || has(acknowledged), "{when}: the log was never so");
        has_next
    };
    let has_next = start();
    assert_eq!(start(), has_next, "{when}: a restart has changed it");
    has_next
}

#[test]
fn power_cuts_at_any_calls_lose_no_acknowledged_write_and_never_pass_for_damage() {
    let shim = Shim::build();
    for seed in 0..env::var("POWER_CUTS").map_or(20, |disks| disks.parse().unwrap()) {
        let (mut random, mut disk) = (SmallRng::seed_from_u64(seed), ModelDisk::default());
        // The writes that the log must keep, and those that the next start will find.
        let (mut bound, mut found, mut has_started) = (0, 0, false);
        for life in 0..LIVES {
            let file_bytes = [8 << 10, 32 << 10, 32 << 10, 128 << 10][random.random_range(0..4)];
            let task = format!("{seed} {found} {file_bytes}");
            let printed = shim.run(&task, disk.lay_out(has_started).path(), ("RECORD", 1));
            let lines = Vec::from_iter(printed.lines());
            // The most is at stake just before a sync. Half of the cuts hit the start, and so do the first two of each disk.
            let started = lines.iter().position(|&it| it == "started").unwrap();
            let end = if life < 2 || random.random() { started } else { lines.len() };
            let is_sync_of_log =
                |it: &str| it.starts_with("call sync ./log") || it.starts_with("call sync ./outline");
            let syncs = Vec::from_iter((0..end).filter(|&at| is_sync_of_log(lines[at])));
            let late = syncs.len() - 1 - random.random_range(0..3);
            let cut = if end == started && random.random_bool(0.8) {
                late
            } else {
                random.random_range(0..syncs.len())
            };
            for &line in &lines[..syncs[cut]] {
                match line {
                    "started" => (has_started, bound) = (true, found),
                    "acknowledged" => bound += 1,
                    _ if line.starts_with("call ") => disk.play(line),
                    _ => {}
                }
            }
            // Otherwise the process is only killed, and the next start sees what a later cut may still take.
            if random.random_bool(0.7) {
                disk.cut_power(&mut random);
            }
            let (dir, when) = (disk.lay_out(has_started), format!("seed {seed}, life {life}"));
            found = bound + usize::from(has_next_write(dir.path(), &Script::after(seed, bound), &when));
        }
    }
}
