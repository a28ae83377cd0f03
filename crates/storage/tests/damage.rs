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
use tollgate_payment::PaymentId;
use tollgate_replica::disk::{Disk, Piece, Record};
use tollgate_storage::FailureKind;
use tollgate_topology::{GroupId, IdRange};

use crate::harness::*;

mod harness;

const CHECKPOINTED: GroupId = GroupId::DIRECTORY;

/// All that was written.
struct Written {
    /// The log after each write.
    logs: Vec<Model>,
    pieces: Vec<Piece>,
    rows: Vec<(PaymentId, Record)>,
}

#[derive(Debug, Clone, Copy)]
enum Damage {
    Flip { at: usize, bit: u8 },
    Zero { at: usize, length: usize },
    Cut { at: usize },
    Delete,
}

impl Damage {
    fn draw(round: usize, file_bytes: usize, random: &mut SmallRng) -> Self {
        // Headers and end marks are small, and deserve more than their share.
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
fn damage_is_reported_or_leaves_an_older_log() {
    let rounds = env::var("DAMAGE_ROUNDS").map_or(16, |rounds| rounds.parse().unwrap());
    let (dir, mut random) = (tempdir().unwrap(), SmallRng::seed_from_u64(0));
    let written = fill(dir.path(), &mut random);

    for path in files(dir.path()) {
        let (name, bytes) = (path.strip_prefix(&dir).unwrap(), path.metadata().unwrap().len() as usize);
        for round in 0..if bytes == 0 { 0 } else { rounds } {
            let (copy, damage) = (tempdir().unwrap(), Damage::draw(round, bytes, &mut random));
            copy_dir(dir.path(), copy.path());
            damage.apply(&copy.path().join(name));
            let checkpoint_is_gone = matches!(damage, Damage::Delete) && name.starts_with("checkpoints");

            println!("{damage:?} in {}", name.display());
            if on_new_thread(|| is_reported(copy.path(), &written, checkpoint_is_gone)) {
                let failure = Node::open(copy.path()).err().expect("the damage is remembered");
                assert!(failure.message.starts_with("found earlier"), "{failure}");
            }
        }
    }
}

/// Leaves files of every kind: logs, both current and purged, a checkpoint, and history.
fn fill(dir: &Path, random: &mut SmallRng) -> Written {
    let node = Node::open(dir).unwrap();
    let (pieces, rows) = (vec![state(1, 300), state(2, 300)], rows(0, 400));
    let mut model = Model([(CHECKPOINTED, (vec![1], Vec::new()))].into());
    let mut logs = vec![Model::default(), model.clone()];
    node.host(CHECKPOINTED);
    node.insert(&rows);
    node.checkpoint(CHECKPOINTED, header(1, IdRange::ALL), &pieces).unwrap();
    while logs.len() < 200 || dir.join("log/0000000000000002.raftlog").exists() {
        node.log(model.step(random)).unwrap();
        logs.push(model.clone());
    }
    Written { logs, pieces, rows }
}

/// Reads everything. Returns whether damage was reported, and panics at a wrong answer.
fn is_reported(dir: &Path, written: &Written, checkpoint_is_gone: bool) -> bool {
    let read_all = |node: &Node| {
        assert!(written.logs.iter().rev().any(|log| node.has_log(log)), "the log was never like this");
        assert_eq!(node.count_held(&written.rows), written.rows.len());
        // Only the replica can tell that it should have a checkpoint, from its state.
        let is_hosted = node.disk.stored().unwrap().iter().any(|stored| stored.group == CHECKPOINTED);
        let pieces = if is_hosted && !checkpoint_is_gone { &written.pieces[..] } else { &[] };
        assert_eq!(node.snapshot(CHECKPOINTED, 1)?, pieces);
        Ok(())
    };
    let outcome = Node::open(dir).and_then(|node| {
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| read_all(&node)));
        outcome.unwrap_or_else(|_| Err(node.failures.try_recv().expect("a wrong answer, or a crash")))
    });
    outcome.inspect_err(|failure| assert_eq!(failure.kind, FailureKind::Corrupt, "{failure}")).is_err()
}

#[test]
fn a_damaged_checkpoint_is_not_loaded() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path()).unwrap();
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 300), state(2, 300)]).unwrap();
    Damage::Flip { at: 500, bit: 0 }.apply(&files(&dir.path().join("checkpoints"))[0]);

    assert!(node.disk.load_checkpoint(shard(0), &mut |piece| assert_eq!(piece, [1; 300])).is_err());
    drop(node);
    assert_eq!(Node::open(dir.path()).err().unwrap().kind, FailureKind::Corrupt);
}

/// A backup of a running node can be like this, if its files are copied one after another.
#[test]
fn history_that_is_older_than_a_checkpoint_is_damage() {
    let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::open(dir.path()).unwrap();
    node.host(shard(0));
    copy_dir(&dir.path().join("history"), backup.path());
    node.insert(&rows(0, 10));
    node.checkpoint(shard(0), header(1, IdRange::ALL), &[state(1, 300)]).unwrap();
    drop(node);

    copy_dir(backup.path(), &dir.path().join("history"));
    assert_eq!(Node::open(dir.path()).err().map(|failure| failure.kind), Some(FailureKind::Corrupt));
}
