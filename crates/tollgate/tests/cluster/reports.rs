//! `audit` and `status --restartable` must not say that all is well when it is not.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use tollgate_local::Spec;

use crate::support::{TestCluster, eventually};

#[tokio::test]
async fn a_zone_that_holds_a_majority_may_not_be_restarted() {
    let cluster = TestCluster::start_as(Spec { zones: 2, ..Spec::new(3) }).await;
    let admin = cluster.admin(0);
    let refusal = async || {
        let refusal = admin.check_restartable().await.expect_err("the restart was allowed");
        refusal.to_string().contains("no majority without zone zone-1").then_some(())
    };
    eventually("the reason", refusal).await;
    eventually("leave to restart one node", async || admin.check_node_restartable().await.ok()).await;
}

#[tokio::test]
async fn no_restart_is_allowed_while_a_disk_hangs_even_if_payments_are_few() {
    let mut cluster = TestCluster::start().await;
    let (library, delay) = (cluster.local.dir().join("slow_syncs.so"), cluster.local.dir().join("delay"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../testing/chaos/src/faults/slow_syncs.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    fs::write(&delay, 0i64.to_ne_bytes()).unwrap();
    let variables = [("LD_PRELOAD", &library), ("FAULT_SIZE_FILE", &delay)];
    cluster.local.node_mut(2).env.extend(variables.map(|(name, it)| (name.into(), it.display().to_string())));
    let admin = cluster.admin(0);
    // The node is to lead nothing after its restart, or its hung disk would show in other ways.
    let mut settings = eventually("the status", async || admin.status().await.ok()).await.settings;
    settings.balancing = false;
    eventually("the setting", async || admin.configure(&settings).await.ok()).await;
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
    cluster.local.node_mut(2).kill();
    cluster.clients.truncate(2);
    cluster.coins(30).await;
    cluster.local.start().await.unwrap();
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;

    // The file is mapped, so it must not be truncated.
    File::options().write(true).open(&delay).unwrap().write_all_at(&1_000_000i64.to_ne_bytes(), 0).unwrap();
    cluster.coins(6).await;
    assert!(admin.check_restartable().await.is_err());
}

#[tokio::test]
async fn status_says_what_each_node_waits_for_while_the_directory_is_stalled() {
    let mut cluster = TestCluster::start().await;
    [1, 2].into_iter().for_each(|node| cluster.local.node_mut(node).kill());
    cluster.local.node_mut(0).restart().unwrap();
    let status = |args: &[&str]| {
        let output = cluster.local.command().arg("status").args(args).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };

    let lines = [
        "ALARM no_leader: node-1 knows of no leader for the directory and 6 shards",
        "a majority of node-1, node-2, node-3",
        &format!("No answer from {}", cluster.endpoints[1].url()),
    ];
    let says_it_all = async || status(&[]).filter(|text| lines.iter().all(|line| text.contains(line)));
    eventually("each node's alarms", says_it_all).await;
    let json: serde_json::Value = serde_json::from_str(&status(&["--json"]).unwrap()).unwrap();
    assert!(json["alarms"].as_array().unwrap().iter().any(|it| it["kind"] == "no_leader"), "{json}");
}
