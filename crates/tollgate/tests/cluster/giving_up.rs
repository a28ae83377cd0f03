//! Commands that give a node up: `node remove`, `node drain`, and a join in another node's place.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use tollgate_admin::{AlarmKind, NodeState};
use tollgate_local::Spec;

use crate::support::{TestCluster, eventually};

/// Whether the command succeeds, and all that it prints.
fn run(cluster: &TestCluster, args: &str) -> (bool, String) {
    let output = cluster.local.command().args(args.split(' ')).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

async fn wait_until_down(cluster: &TestCluster, id: u32) {
    let is_down = async || {
        let nodes = cluster.admin(0).status().await.ok()?.nodes;
        nodes.iter().all(|it| it.id.0 != id || !it.up).then_some(())
    };
    eventually("the node to be down", is_down).await;
}

#[tokio::test]
async fn a_node_that_a_shard_needs_is_not_removed_and_the_refusal_names_the_shards() {
    // With two nodes, each group has one replica.
    let mut cluster = TestCluster::start_as(Spec::new(2)).await;
    let coins = cluster.coins(12).await;
    cluster.local.node_mut(1).kill();
    wait_until_down(&cluster, 2).await;
    let (is_removed, refusal) = run(&cluster, "node remove node-2");
    let shards = cluster.shards().await;
    let at_stake = shards.iter().find(|it| it.voters[0].0 == 2).unwrap().group.to_string();
    assert!(!is_removed && refusal.contains(&at_stake), "{refusal}");
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_name_means_the_node_that_runs_and_its_abandoned_id_can_be_removed() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(12).await;
    let (data, unmounted) = (cluster.local.node(2).data_dir(), cluster.local.node(2).dir().join("unmounted"));
    cluster.local.node_mut(2).kill();
    fs::rename(&data, &unmounted).unwrap();
    cluster.local.start().await.unwrap();
    cluster.local.node_mut(2).kill();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&unmounted, &data).unwrap();
    cluster.local.node_mut(2).start().unwrap();

    let is_back = async || {
        let status = cluster.admin(0).status().await.ok()?;
        let is_active = status.nodes.iter().any(|it| it.id.0 == 3 && it.state == NodeState::Active);
        (is_active && status.alarms.iter().all(|it| it.kind != AlarmKind::NodeDown)).then_some(())
    };
    eventually("the first disk to be back in service", is_back).await;
    let removal = async || Some(run(&cluster, "node remove n4")).filter(|(is_removed, _)| *is_removed);
    let said = eventually("the removal", removal).await.1;
    assert!(said.contains("still works"), "{said}");

    eventually("leave to restart", async || cluster.admin(0).check_restartable().await.ok()).await;
    cluster.local.kill_all();
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_drain_watches_the_node_that_it_names_even_if_an_endpoint_dies() {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(3) }).await;
    // The node with the ID n5 gets the name n6.
    let (misnamed, keys) = (cluster.local.add_node().unwrap(), cluster.local.dir().join("n6"));
    let (is_made, said) =
        run(&cluster, &format!("node new n6 --zone any --host localhost --out {}", keys.display()));
    assert!(is_made, "{said}");
    for file in ["node.pem", "node.key"] {
        fs::copy(keys.join(file), cluster.local.node(misnamed).dir().join(file)).unwrap();
    }
    cluster.local.start().await.unwrap();
    cluster.local.add_node().unwrap();
    cluster.local.start().await.unwrap();
    eventually("the drain to be allowed", async || cluster.admin(0).drain("n6").await.ok()).await;

    let endpoints = [3, 0].map(|node| cluster.local.node(node).endpoint()).join(",");
    let mut drain = cluster.local.command();
    drain.args(["node", "drain", "n6"]).env("TOLLGATE_ENDPOINTS", endpoints).stdout(Stdio::piped());
    eventually("the endpoint to know the node", async || cluster.admin(3).drain("n6").await.ok()).await;
    let mut drain = drain.spawn().unwrap();
    let mut lines = BufReader::new(drain.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("Draining"));
    cluster.local.node_mut(3).kill();
    assert!(drain.wait().unwrap().success());
    assert_eq!(cluster.admin(0).status().await.unwrap().nodes[misnamed].state, NodeState::Drained);
}
