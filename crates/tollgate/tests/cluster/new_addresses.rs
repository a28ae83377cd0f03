//! Nodes that come back at other addresses.

use tollgate_directory::AlarmKind;
use tollgate_local::{LocalNode, Spec};
use tollgate_topology::NodeId;

use crate::support::{TestCluster, eventually};

async fn with_witnesses() -> TestCluster {
    TestCluster::start_as(Spec { witnesses: 3, secure: true, ..Spec::new(3) }).await
}

/// Each node has a host of its own, on which this port is free.
fn other_address(node: &LocalNode) -> String {
    format!("{}:7310", node.peer_listen.ip())
}

async fn restart_elsewhere(cluster: &mut TestCluster, movers: &[usize], seed: Option<String>) {
    let coins = cluster.coins(12).await;
    for &number in movers {
        let node = cluster.local.node_mut(number);
        node.kill();
        ["peer_listen", "peer_address"].into_iter().for_each(|key| node.set(key, other_address(node)));
        seed.iter().for_each(|seed| node.set("seeds", format!("[{seed:?}]")));
    }
    cluster.local.start().await.unwrap();
    let is_recorded = async || {
        let nodes = cluster.admin(2).status().await.ok()?.nodes;
        let has_moved =
            |&number: &usize| nodes[number].peer_address == other_address(cluster.local.node(number));
        (nodes.len() == 3 && movers.iter().all(has_moved)).then_some(())
    };
    eventually("the directory to have the addresses", is_recorded).await;
    // For this answer, a node calls every other at its address.
    for node in 0..3 {
        eventually("leave to restart", async || cluster.admin(node).check_restartable().await.ok()).await;
    }
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_node_tells_the_cluster_of_its_new_address() {
    let mut cluster = with_witnesses().await;
    restart_elsewhere(&mut cluster, &[0], None).await;
    // A revocation now needs the answer of the node that has moved.
    cluster.local.node_mut(1).kill();
    eventually("a revocation", async || cluster.admin(2).revoke("client").await.ok()).await;
}

#[tokio::test]
async fn nodes_that_have_all_moved_find_each_other_through_one_seed() {
    let mut cluster = with_witnesses().await;
    let seed = other_address(cluster.local.node(0));
    restart_elsewhere(&mut cluster, &[0, 1, 2], Some(seed)).await;
}

#[tokio::test]
async fn a_voter_that_is_up_and_cannot_be_reached_raises_an_alarm_until_it_can() {
    let mut cluster = with_witnesses().await;
    let (wrong, right) =
        (other_address(cluster.local.node(0)), cluster.local.node(0).peer_address.to_string());
    for (address, expected) in [(wrong, Some(NodeId(1))), (right, None)] {
        cluster.local.node_mut(0).set("peer_address", &address);
        cluster.local.node_mut(0).restart().unwrap();
        let is_as_expected = async || {
            let alarms = cluster.admin(1).status().await.ok()?.alarms;
            let unreached = alarms.iter().find(|it| it.kind == AlarmKind::PeerUnreachable);
            (unreached.and_then(|it| it.node) == expected && (expected.is_some() || alarms.is_empty()))
                .then_some(())
        };
        eventually("the alarm to follow the address", is_as_expected).await;
    }
}
