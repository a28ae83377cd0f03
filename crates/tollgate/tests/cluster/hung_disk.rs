//! The syncs of a real node never return.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;

use crate::support::{PATIENCE, TestCluster};

const SLOW_SYNCS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../testing/chaos/src/faults/slow_syncs.c");
const FOR_GOOD_MS: i64 = 1_000_000;

/// Such a node would otherwise count as up, so that nothing would repair its replicas, and would queue entries until its
/// memory was full.
#[tokio::test]
async fn a_node_whose_log_hangs_stops_and_says_why() {
    let folder = TempDir::new().unwrap();
    let [library, delay] = ["slow_syncs.so", "delay"].map(|name| folder.path().join(name));
    let built = Command::new("cc").args(["-shared", "-fPIC", SLOW_SYNCS, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    fs::write(&delay, 0i64.to_ne_bytes()).unwrap();
    let set_delay = |ms: i64| {
        File::options().write(true).open(&delay).unwrap().write_all_at(&ms.to_ne_bytes(), 0).unwrap()
    };

    let mut cluster = TestCluster::start().await;
    let node = cluster.local.node_mut(2);
    let variables = [("LD_PRELOAD", &library), ("FAULT_SIZE_FILE", &delay)];
    node.env.extend(variables.map(|(name, path)| (name.into(), path.display().to_string())));
    node.restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();

    set_delay(FOR_GOOD_MS);
    let coins = cluster.coins(20).await;
    let node = cluster.local.node_mut(2);
    let exit =
        node.wait_for_exit(Duration::from_secs(30) + PATIENCE).await.expect("the node is still running");
    assert_eq!(exit.code(), Some(1));
    assert!(node.log_tail(20).contains("a write to the log has hung"), "{}", node.log_tail(20));

    set_delay(0);
    node.start().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spendable(&coins).await;
}
