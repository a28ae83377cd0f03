//! A power cut must not cost any of the small files that `init` and a node write.
//!
//! Cutting the power needs root. So this test records every sync, and looks for a file that a cut could have taken.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tollgate_local::{LocalCluster, Spec};

use crate::support::{PATIENCE, write_script};

/// Nothing needs these after a restart.
const DISPOSABLE: [&str; 2] = ["node.log", "ready"];

#[tokio::test]
async fn every_small_file_is_synced_and_then_its_folder() {
    let tools = TempDir::new().unwrap();
    let (binary, log) = (tools.path().join("tollgate"), tools.path().join("syncs"));
    fs::write(tools.path().join("shim.c"), include_str!("small_files.c")).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    assert!(Command::new("cc").current_dir(&tools).args(arguments).status().unwrap().success());
    let (folder, program) = (tools.path().display(), env!("CARGO_BIN_EXE_tollgate"));
    write_script(
        &binary,
        &format!("SYNC_LOG={folder}/syncs LD_PRELOAD={folder}/shim.so exec {program} \"$@\""),
    );

    let mut cluster = LocalCluster::temporary(Spec { binary, secure: true, ..Spec::new(1) }).unwrap();
    cluster.start().await.unwrap();
    let (node, began) = (cluster.node(0), Instant::now());
    let folders = [cluster.admin_dir(), node.dir().to_owned(), node.data_dir()];
    loop {
        // The node may be in the middle of a write, so only a lasting fault counts.
        let is_complete = node.data_dir().join("archive-checked").exists();
        let unsafe_files = Vec::from_iter(folders.iter().flat_map(|folder| unsynced(folder, &log)));
        if is_complete && unsafe_files.is_empty() {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "a power cut could take {unsafe_files:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The files in `folder` that were never synced, or after whose first sync the folder was not.
fn unsynced(folder: &Path, log: &Path) -> Vec<PathBuf> {
    let syncs = Vec::from_iter(fs::read_to_string(log).unwrap().lines().map(|line| line.parse::<u64>().ok()));
    let inode = |path: &Path| fs::metadata(path).ok().map(|file| file.ino());
    let is_safe = |path: &Path| {
        let (file, folder) = (inode(path), inode(folder));
        syncs.iter().skip_while(|sync| **sync != file).any(|sync| *sync == folder)
    };
    let files =
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    files.filter(|path| !DISPOSABLE.iter().any(|name| path.ends_with(name)) && !is_safe(path)).collect()
}
