//! Kills a child process while it writes, uses files again, checkpoints and merges.

use std::{
    env,
    io::{BufRead, BufReader},
    panic::{AssertUnwindSafe, catch_unwind},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, DiskJob};
use tollgate_topology::{GroupId, IdRange};

use crate::harness::*;

mod harness;

const GROUP: GroupId = GroupId::DIRECTORY;
const STEP_WRITES: usize = 20;
const STEP_ROWS: u64 = 500;

/// Produces the same writes in the test's process and in its child process.
fn script(seed: u64) -> (ExpectedLog, SmallRng) {
    (ExpectedLog([(GROUP, (vec![1], Vec::new()))].into()), SmallRng::seed_from_u64(seed))
}

#[test]
fn a_kill_loses_nothing_that_was_done() {
    for seed in 0..env::var("KILL_ROUNDS").map_or(10, |rounds| rounds.parse().unwrap()) {
        let (dir, mut chance) = (tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "write_until_killed"])
            .env("KILL_DIR", dir.path())
            .env("KILL_SEED", seed.to_string())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut steps = lines.filter(|line| line.as_ref().unwrap().ends_with("step done"));
        let awaited = chance.random_range(1..25);
        assert_eq!(steps.by_ref().take(awaited).count(), awaited, "the child ended by itself");
        thread::sleep(Duration::from_micros(chance.random_range(0..20_000)));
        child.kill().unwrap();
        assert_eq!(child.wait().unwrap().code(), None, "the child ended by itself");
        let done = awaited + steps.count();

        let (node, (mut model, mut random)) = (TestStorage::open(dir.path()).unwrap(), script(seed));
        let mut matches = (1..=(done + 1) * STEP_WRITES).map(|written| {
            model.step(&mut random);
            // The comparison with a model that is older than the disk's log would panic, if it read entries that
            // have since been dropped.
            written >= done * STEP_WRITES
                && catch_unwind(AssertUnwindSafe(|| node.has_log(&model))).unwrap_or(false)
        });
        assert!(matches.any(|matches| matches), "seed {seed}");
        assert_eq!(node.failures.try_recv().ok(), None);

        let last = node.disk.stored().unwrap().pop().unwrap().checkpoint.unwrap().position.index;
        assert!(last >= done as u64);
        assert_eq!(node.snapshot(GROUP, last).unwrap(), [state(last as u8, 1_000)]);
        assert!((1..=last).all(|step| node.count_held(&rows(step, STEP_ROWS)) == STEP_ROWS as usize));
    }
}

#[test]
#[ignore = "the child process of the test above"]
fn write_until_killed() {
    let (Ok(dir), Ok(seed)) = (env::var("KILL_DIR"), env::var("KILL_SEED")) else { return };
    let (node, (mut model, mut random)) =
        (TestStorage::open(dir.as_ref()).unwrap(), script(seed.parse().unwrap()));
    node.host(GROUP);
    for step in 1.. {
        node.insert(&rows(step, STEP_ROWS));
        for _ in 0..STEP_WRITES {
            node.run(DiskJob::Log { sequence: 0, writes: model.step(&mut random) }).unwrap();
        }
        node.checkpoint(GROUP, header(step, IdRange::ALL), &[state(step as u8, 1_000)]).unwrap();
        println!("step done");
    }
}
