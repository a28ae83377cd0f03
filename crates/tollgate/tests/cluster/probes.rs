//! Probes and alarms must agree with what the shards do.

use std::time::Duration;

use tollgate_admin::{AlarmKind, ClusterStatus};
use tollgate_local::Spec;
use tollgate_payment::Draft;

use crate::support::{TestCluster, eventually, to};

async fn calm(cluster: &TestCluster) {
    eventually("leave to restart", async || cluster.admin(1).check_restartable().await.ok()).await;
}

async fn status_where(cluster: &TestCluster, holds: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
    eventually("the status", async || cluster.admin(1).status().await.ok().filter(&holds)).await
}

#[tokio::test]
async fn a_node_is_not_ready_while_it_can_serve_nothing() {
    let cluster = TestCluster::start_as(Spec { secure: true, proxied: true, ..Spec::new(3) }).await;
    cluster.cut_off(2, &[0, 1]);
    eventually("the probe to fail", async || (!cluster.admin(2).is_ready().await).then_some(())).await;
    cluster.network.heal_all();
    eventually("the probe to pass", async || cluster.admin(2).is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn a_node_that_once_had_a_new_disk_is_ready_while_groups_lack_another_voter() {
    let mut cluster = TestCluster::start().await;
    calm(&cluster).await;
    cluster.local.node_mut(0).kill();
    std::fs::remove_dir_all(cluster.local.node(0).data_dir()).unwrap();
    cluster.local.start().await.unwrap();
    calm(&cluster).await;
    cluster.local.node_mut(2).kill();
    let remove = || cluster.local.command().args(["node", "remove", "node-3"]).output().unwrap();
    eventually("the removal", async || remove().status.success().then_some(())).await;
    status_where(&cluster, |it| it.groups().all(|group| group.voters.len() == 2)).await;
    cluster.local.node_mut(0).restart().unwrap();
    eventually("the probe to pass", async || cluster.admin(0).is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn a_trio_for_which_another_stands_in_is_not_said_to_commit_nothing() {
    let mut cluster = TestCluster::start_as(Spec { witnesses: 6, ..Spec::new(3) }).await;
    calm(&cluster).await;
    let witnesses = status_where(&cluster, |_| true).await.witnesses;
    for dead in (0..6).filter(|&it| witnesses[it].lifecycle == witnesses[0].lifecycle).take(2) {
        cluster.local.witness_mut(dead).kill();
        let has_left = |it: &ClusterStatus| {
            it.groups_of(witnesses[dead].id) == 0 && it.groups().all(|group| !group.witnesses.is_empty())
        };
        status_where(&cluster, has_left).await;
    }
    cluster.coins(30).await;
    let alarms =
        status_where(&cluster, |it| it.witnesses.iter().filter(|it| it.up).count() == 4).await.alarms;
    assert!(alarms.iter().all(|it| it.kind != AlarmKind::NoWitnessQuorum), "{alarms:?}");
}

/// Every node is up and every shard has a leader, so only the witnesses' part shows that something is wrong.
#[tokio::test]
async fn the_status_is_not_settled_while_a_restarted_witness_waits_for_a_dead_one() {
    let mut cluster = TestCluster::start().await;
    status_where(&cluster, |it| it.settled).await;
    cluster.local.witness_mut(0).kill();
    cluster.coins(30).await;
    cluster.local.witness_mut(1).restart().unwrap();
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 10)]));
    for node in 0..3 {
        assert!(cluster.via(node).with_deadline(Duration::from_secs(2)).submit(&mint).await.is_err());
        let status = cluster.admin(node).status().await;
        assert!(!status.is_ok_and(|it| it.settled), "node {node}");
    }
    cluster.wait_for_alarm(AlarmKind::AwaitingWitnesses, "no quorum without").await;
    cluster.local.witness_mut(0).start().unwrap();
    cluster.via(0).submit(&mint).await.unwrap();
    status_where(&cluster, |it| it.settled).await;
}

#[tokio::test]
async fn a_node_that_is_cut_from_the_directorys_leader_is_up_and_gets_its_answers() {
    let cluster = TestCluster::start_as(Spec { validators: 1, proxied: true, ..Spec::new(3) }).await;
    let is_heard = async || {
        cluster.network.heal_all();
        let leader = status_where(&cluster, |_| true).await.directory.leader?;
        cluster.cut_off(3, &[leader.0 as usize - 1]);
        // A node that the leader does not hear would be down by then.
        tokio::time::sleep(Duration::from_secs(5)).await;
        let status = cluster.admin(3).status().await.ok()?;
        (status.directory.leader == Some(leader) && status.nodes[3].up).then_some(())
    };
    eventually("the node to be heard by way of another", is_heard).await;
}

#[tokio::test]
async fn a_node_that_reaches_a_member_of_the_directory_and_none_of_its_partners_is_down() {
    let cluster = TestCluster::start_as(Spec { proxied: true, ..Spec::new(6) }).await;
    let is_down = async || {
        cluster.network.heal_all();
        let directory = status_where(&cluster, |it| it.nodes[5].up).await.directory;
        let member = directory.voters.iter().find(|&&it| Some(it) != directory.leader)?.0 as usize - 1;
        cluster.cut_off(5, &Vec::from_iter((0..5).filter(|&it| it != member)));
        // By then it has found the detour.
        tokio::time::sleep(Duration::from_secs(12)).await;
        (!status_where(&cluster, |_| true).await.nodes[5].up).then_some(())
    };
    eventually("the node to count as down", is_down).await;
}
