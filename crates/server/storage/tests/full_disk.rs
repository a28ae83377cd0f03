//! Runs out of room in a child process, whose files the shell limits in size.

use std::{env, fs, path::Path, process::Command};

use tempfile::tempdir;
use tollgate_multiraft::disk::{Disk, LogWrite};
use tollgate_storage::{Failure, FailureKind, StorageOptions};
use tollgate_topology::IdRange;

use crate::harness::*;

mod harness;

const STEP_BYTES: usize = 20_000;
const STEP_ROWS: u64 = 500;

#[test]
fn a_full_disk_is_reported_and_loses_nothing_that_was_done() {
    for part in ["log", "checkpoints", "history"] {
        let dir = tempdir().unwrap();
        let child = Command::new("sh")
            .args(["-c", r#"trap '' XFSZ; ulimit -f 400; exec "$0" --ignored fill_until_full"#])
            .arg(env::current_exe().unwrap())
            .envs([("FILL_DIR", dir.path()), ("FILL_PART", part.as_ref())])
            .output()
            .unwrap();
        assert!(child.status.success(), "{}", String::from_utf8_lossy(&child.stdout));

        let done: u64 = fs::read_to_string(dir.path().join("done")).unwrap().parse().unwrap();
        let node = TestStorage::open(dir.path()).unwrap();
        let stored = node.disk.stored().unwrap().remove(0);
        assert!(done > 0 && stored.last_index >= Some(done));
        assert_eq!(stored.checkpoint, Some(header(done, IdRange::ALL)));
        assert_eq!(node.count_held(&rows(done, STEP_ROWS)), STEP_ROWS as usize);
    }
}

#[test]
#[ignore = "the child process of the test above"]
fn fill_until_full() {
    let (Ok(dir), Ok(part)) = (env::var("FILL_DIR"), env::var("FILL_PART")) else { return };
    let node = TestStorage::open_with(dir.as_ref(), StorageOptions::default()).unwrap();
    node.host(shard(0));
    let step = |step: u64| -> Result<(), Failure> {
        let scale = |name| if part == name { step } else { 1 };
        let entry_bytes = if part == "log" { STEP_BYTES } else { 1 };
        node.log(vec![LogWrite::Append(shard(0), vec![entry(step, 1, entry_bytes)])])?;
        node.insert(&rows(step, STEP_ROWS * scale("history")));
        let piece = state(1, STEP_BYTES * scale("checkpoints") as usize);
        node.checkpoint(shard(0), header(step, IdRange::ALL), &[piece])
    };

    let (failed, failure) = (1..1_000).find_map(|number| Some((number, step(number).err()?))).unwrap();
    assert_eq!(failure.kind, FailureKind::Full, "{failure}");
    assert!(failure.message.contains(&format!("/{part}")), "{failure}");
    fs::write(Path::new(&dir).join("done"), (failed - 1).to_string()).unwrap();
}
