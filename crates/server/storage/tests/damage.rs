//! Damages every stored file in every way, and checks that what is read back is never wrong.
//!
//! `DAMAGE_ROUNDS=500 cargo test --release -p tollgate-storage --test damage` fuzzes for longer.

use std::{
    env, fs,
    panic::{self, AssertUnwindSafe},
    path::Path,
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, DiskJob, LogWrite, Piece};
use tollgate_storage::FailureKind;
use tollgate_topology::IdRange;

use crate::harness::{sample::SampleData, *};

mod harness;

#[derive(Debug, Clone, Copy)]
enum Damage {
    Flip { at: usize, bit: u8 },
    Zero { at: usize, length: usize },
    Cut { at: usize },
    Delete,
}

impl Damage {
    fn draw(round: usize, file_bytes: usize, random: &mut SmallRng) -> Self {
        // Headers and end marks are small, so aim at them more often than chance would.
        let reach = if random.random() { file_bytes } else { file_bytes.min(100) };
        let from_edge = random.random_range(0..reach);
        let at = if random.random() { from_edge } else { file_bytes - 1 - from_edge };
        match round % 4 {
            _ if round == 0 => Self::Delete,
            0 => Self::Zero { at, length: random.random_range(1..512).min(file_bytes - at) },
            1 => Self::Cut { at },
            _ => Self::Flip { at, bit: random.random_range(0..8) },
        }
    }

    fn apply(self, path: &Path) {
        let mut bytes = fs::read(path).unwrap();
        match self {
            Self::Flip { at, bit } => bytes[at] ^= 1 << bit,
            Self::Zero { at, length } => bytes[at..at + length].fill(0),
            Self::Cut { at } => bytes.truncate(at),
            Self::Delete => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn damage_is_reported_or_loses_nothing() {
    let rounds = env::var("DAMAGE_ROUNDS").map_or(16, |rounds| rounds.parse().unwrap());
    let (dir, mut random) = (tempdir().unwrap(), SmallRng::seed_from_u64(0));
    let sample = SampleData::write(dir.path());

    for path in files(dir.path()) {
        let (name, bytes) = (path.strip_prefix(&dir).unwrap(), path.metadata().unwrap().len() as usize);
        for round in 0..if bytes == 0 { 0 } else { rounds } {
            let (copy, damage) = (tempdir().unwrap(), Damage::draw(round, bytes, &mut random));
            copy_dir(dir.path(), copy.path());
            damage.apply(&copy.path().join(name));
            println!("{damage:?} in {}", name.display());
            sample.check(copy.path());
            sample.check_others_are_spared(copy.path(), name);
        }
    }
}

#[test]
fn a_damaged_checkpoint_is_not_loaded() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 300), state(2, 300)]).unwrap();
    Damage::Flip { at: 500, bit: 0 }.apply(&files(&dir.path().join("checkpoints"))[0]);

    let mut loaded = Vec::new();
    let load = || node.disk.load_checkpoint(shard(0), &mut |piece| loaded.push(piece.to_vec()));
    assert!(panic::catch_unwind(AssertUnwindSafe(load)).is_err());
    assert_eq!((loaded, node.failures.try_recv().unwrap().kind), (vec![vec![1; 300]], FailureKind::Corrupt));
    drop(node);
    assert_eq!(TestStorage::open(dir.path()).unwrap().dropped(), [shard(0)]);
}

#[test]
fn no_checkpoint_can_be_made_so_that_a_block_of_zeros_in_it_goes_unnoticed() {
    for at in 1024..1032 {
        let dir = tempdir().unwrap();
        let node = TestStorage::open(dir.path()).unwrap();
        node.checkpoint(shard(0), header(1, IdRange::ALL), &[Piece::State(invisible_to_crc(4096))]).unwrap();
        Damage::Zero { at, length: 512 }.apply(&files(&dir.path().join("checkpoints"))[0]);
        assert_eq!(node.snapshot(shard(0), 1).err().map(|failure| failure.kind), Some(FailureKind::Corrupt));
    }
}

/// A backup of a running node can be like this, if its files are copied one after another.
#[test]
fn history_that_is_older_than_a_checkpoint_is_damage() {
    let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    copy_dir(&dir.path().join("history"), backup.path());
    node.insert(&rows(0, 10));
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 300)]).unwrap();
    drop(node);

    copy_dir(backup.path(), &dir.path().join("history"));
    assert_eq!(TestStorage::open(dir.path()).err().map(|failure| failure.kind), Some(FailureKind::Corrupt));
}

/// The log may still reach back to the older checkpoint. Replaying it without the rows would accept a mint twice.
#[test]
fn a_checkpoint_that_is_older_than_the_freeing_of_its_history_is_damage() {
    let horizon = tollgate_payment::Expiry(1_000);
    for free in [DiskJob::ForgetExpired(IdRange::ALL, horizon), DiskJob::ForgetHistory(IdRange::ALL)] {
        let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
        let node = TestStorage::open(dir.path()).unwrap();
        node.host(shard(0));
        node.insert(&rows(0, 10));
        node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 300)]).unwrap();
        copy_dir(&dir.path().join("checkpoints"), backup.path());
        node.checkpoint(shard(0), header(2, IdRange::ALL), &[state(2, 300)]).unwrap();
        node.disk.submit(free);
        drop(node);
        drop(TestStorage::open(dir.path()).unwrap());

        copy_dir(backup.path(), &dir.path().join("checkpoints"));
        let failure = TestStorage::open(dir.path()).err();
        assert_eq!(failure.map(|failure| failure.kind), Some(FailureKind::Corrupt));
    }
}

#[test]
fn a_replica_that_comes_back_may_have_an_earlier_checkpoint() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    node.host(shard(0));
    node.insert(&rows(0, 10));
    node.checkpoint(shard(0), header(9, IdRange::ALL), &[state(1, 300)]).unwrap();
    node.disk.submit(DiskJob::ForgetExpired(IdRange::ALL, tollgate_payment::Expiry(1_000)));
    node.disk.submit(DiskJob::DeleteCheckpoint(shard(0)));
    node.checkpoint(shard(0), header(5, IdRange::ALL), &[state(2, 300)]).unwrap();
    drop(node);
    drop(TestStorage::open(dir.path()).unwrap());
}

#[test]
fn a_missing_checkpoint_is_damage_but_a_deleted_one_is_not() {
    let dir = tempdir().unwrap();
    let node = TestStorage::open(dir.path()).unwrap();
    for group in [shard(0), shard(1)] {
        node.host(group);
        node.checkpoint(group, header(1, IdRange::ALL), &[state(1, 300)]).unwrap();
    }
    node.disk.submit(DiskJob::DeleteCheckpoint(shard(1)));
    drop(node);
    assert_eq!(TestStorage::open(dir.path()).unwrap().dropped(), []);

    Damage::Delete.apply(&files(&dir.path().join("checkpoints"))[0]);
    assert_eq!(TestStorage::open(dir.path()).unwrap().dropped(), [shard(0)]);
}

/// The replaced entry is still in the file, and even has the same term, when the one that replaced it is damaged.
#[test]
fn a_replaced_entry_does_not_come_back() {
    for (term, restarts) in [(1, false), (1, true), (2, false)] {
        let (dir, mut entries) = (tempdir().unwrap(), [entry(1, 1, 50), entry(1, term, 60)]);
        entries[1].context = "the later one".into();
        let mut node = TestStorage::open(dir.path()).unwrap();
        node.host(shard(0));
        for entry in &entries {
            if restarts {
                drop(node);
                node = TestStorage::open(dir.path()).unwrap();
            }
            node.log(vec![LogWrite::Append(shard(0), vec![entry.clone()])]).unwrap();
        }
        let path = dir.path().join(FIRST_FILE);
        let record = marked::records_of(&entries[1], &fs::read(&path).unwrap()).remove(0);
        Damage::Zero { at: record.start, length: record.len() }.apply(&path);

        let read = panic::catch_unwind(AssertUnwindSafe(|| node.disk.entries(shard(0), 1, 2, 0)));
        assert_eq!((read.ok(), node.failures.try_recv().unwrap().kind), (None, FailureKind::Corrupt));
        drop(node);
        assert_eq!(TestStorage::open(dir.path()).unwrap().dropped(), [shard(0)]);
    }
}
