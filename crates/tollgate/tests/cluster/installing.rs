//! How a node is installed: folders that it cannot write or that are in use, other users, and the unit's umask.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use tollgate_local::{LocalCluster, LocalNode, Spec};

use crate::support::{PATIENCE, TestCluster, eventually, write_script};

const BINARY: &str = env!("CARGO_BIN_EXE_tollgate");

/// From its next start on, the node's command line follows this shell command.
fn launch_with(node: &mut LocalNode, launcher: &str) {
    node.binary = node.dir().join("launcher");
    write_script(&node.binary, &format!("{launcher} '{BINARY}' \"$@\""));
}

async fn assert_refuses_to_start(node: &mut LocalNode) {
    node.start().unwrap();
    assert!(!node.wait_for_exit(PATIENCE).await.expect("the node runs").success());
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

#[tokio::test]
async fn a_founder_does_not_run_while_an_empty_disk_could_get_its_identity_again() {
    let mut cluster = LocalCluster::temporary(Spec { binary: BINARY.into(), ..Spec::new(1) }).unwrap();
    let node = cluster.node_mut(0);
    let (founding, disk) = (node.data_dir(), node.dir().join("disk"));
    node.set("data_dir", disk.display());
    launch_with(node, if is_root() { "exec setpriv --bounding-set -dac_override" } else { "exec" });
    fs::set_permissions(&founding, Permissions::from_mode(0o500)).unwrap();
    // The second start finds the identity on the disk already.
    for _ in 0..2 {
        assert_refuses_to_start(node).await;
        assert!(node.log_tail(3).contains("Delete that file"), "{}", node.log_tail(3));
    }

    fs::set_permissions(&founding, Permissions::from_mode(0o700)).unwrap();
    cluster.start().await.unwrap();
    assert!(!founding.join("identity").exists());
}

#[tokio::test]
async fn read_only_first_data_reaches_only_the_first_volume() {
    let spec = Spec { binary: BINARY.into(), cores_per_node: Some(2), ..Spec::new(3) };
    let mut cluster = LocalCluster::temporary(spec).unwrap();
    for process in cluster.processes() {
        process.set("first_data", "data");
        process.set("data_dir", "volume");
        launch_with(process, if is_root() { "exec setpriv --bounding-set -dac_override" } else { "exec" });
        fs::set_permissions(process.data_dir(), Permissions::from_mode(0o500)).unwrap();
    }
    // A start that has claimed the data in only one store goes on later.
    let (store, away) = (cluster.archive_dir(), cluster.dir().join("away"));
    fs::rename(&store, &away).unwrap();
    assert_refuses_to_start(cluster.node_mut(0)).await;
    assert_refuses_to_start(cluster.witness_mut(0)).await;
    fs::rename(&away, &store).unwrap();
    cluster.start().await.unwrap();
    let began_empty = |it: &LocalNode| it.log_tail(usize::MAX).contains("so this one starts empty");
    assert!(!cluster.processes().any(|it| began_empty(it)));

    let lose_volume = |process: &mut LocalNode| {
        process.kill();
        fs::remove_dir_all(process.dir().join("volume")).unwrap();
    };
    lose_volume(cluster.node_mut(0));
    cluster.start().await.unwrap();
    let volume = tollgate_node::DataDir(cluster.node(0).dir().join("volume"));
    assert_eq!(volume.load().unwrap().unwrap().node.0, 4);
    lose_volume(cluster.witness_mut(0));
    cluster.start().await.unwrap();
    let log = || cluster.witnesses()[0].log_tail(usize::MAX);
    eventually("a new disk", async || log().contains("begins with a new disk").then_some(())).await;
    cluster
        .processes()
        .for_each(|it| fs::set_permissions(it.data_dir(), Permissions::from_mode(0o700)).unwrap());
}

#[tokio::test]
async fn a_node_that_cannot_write_its_data_directory_takes_no_id() {
    let mut cluster = TestCluster::start().await;
    let added = cluster.local.add_node().unwrap();
    let node = cluster.local.node_mut(added);
    launch_with(node, "ulimit -f 0; exec");
    assert_refuses_to_start(node).await;
    assert_eq!(cluster.admin(0).status().await.unwrap().nodes.len(), 3);
}

#[tokio::test]
async fn a_node_that_fails_after_its_join_gets_the_same_id_again() {
    let mut cluster = TestCluster::start().await;
    let added = cluster.local.add_node().unwrap();
    let node = cluster.local.node_mut(added);
    // A file cannot be saved in the place of a folder.
    let obstacle = node.data_dir().join("view");
    fs::create_dir_all(&obstacle).unwrap();
    assert_refuses_to_start(node).await;
    fs::remove_dir(obstacle).unwrap();
    cluster.local.start().await.unwrap();
    let nodes = eventually("the status", async || cluster.admin(0).status().await.ok()).await.nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| it.id.0)), [1, 2, 3, 4]);
}

#[tokio::test]
async fn a_node_does_not_join_from_a_data_directory_that_is_in_use() {
    let mut cluster = TestCluster::start().await;
    let added = cluster.local.add_node().unwrap();
    let node = cluster.local.node_mut(added);
    fs::create_dir_all(node.data_dir()).unwrap();
    let lock = File::open(node.data_dir()).unwrap();
    lock.lock().unwrap();
    assert_refuses_to_start(node).await;
    assert_eq!(cluster.admin(0).status().await.unwrap().nodes.len(), 3);
}

#[tokio::test]
async fn move_disk_leaves_a_running_node_alone_and_its_files_to_their_owner() {
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    let data = cluster.local.node(0).data_dir();
    let move_disk =
        || Command::new(BINARY).args(["node", "move-disk"]).arg(&data).status().unwrap().success();
    let was_moved_while_running = move_disk();
    cluster.local.kill_all();
    // Only root can give files away, and only root could run the command on another user's files.
    if is_root() {
        entries(&data).iter().for_each(|path| std::os::unix::fs::chown(path, Some(991), Some(990)).unwrap());
    }
    assert!(move_disk());
    let owners = BTreeSet::from_iter(entries(&data).iter().map(|path| path.metadata().unwrap().uid()));
    assert_eq!(owners.len(), 1, "{owners:?}");
    assert!(!was_moved_while_running);
}

/// `useradd --system` gives the user another number on each machine.
#[tokio::test]
async fn under_the_units_umask_other_users_of_the_group_can_use_the_archive() {
    let unit =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/tollgate.service")).unwrap();
    let umask = unit.lines().find_map(|line| line.strip_prefix("UMask=")).unwrap();
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    cluster.local.kill_all();
    let (archive, node) = (cluster.local.archive_dir(), cluster.local.node_mut(0));
    let before = entries(&archive);
    node.set("archive_interval_s", 1);
    launch_with(node, &format!("umask {umask}; exec"));
    cluster.local.start().await.unwrap();
    cluster.coins(12).await;

    let is_segment = |path: &&PathBuf| path.extension().is_some_and(|it| it == "parquet");
    let is_archived = async || entries(&archive).difference(&before).find(is_segment).map(drop);
    eventually("an upload", is_archived).await;
    cluster.local.kill_all();
    for path in entries(&archive).difference(&before) {
        let needed = if path.is_dir() { 0o070 } else { 0o040 };
        assert_eq!(path.metadata().unwrap().mode() & needed, needed, "{}", path.display());
    }
}

/// All files and folders below this one.
fn entries(folder: &Path) -> BTreeSet<PathBuf> {
    let children = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    children.flat_map(|path| entries(&path).into_iter().chain([path])).collect()
}
