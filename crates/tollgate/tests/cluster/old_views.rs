//! A node comes back with a view from before the directory moved, or starts while the directory is down.

use std::fs;

use tollgate_admin::{Admin, CredentialInfo, Scope};
use tollgate_client::Endpoint;
use tollgate_directory::View;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, PaymentLookup, RetryReason, Verdict};
use tollgate_proto::v1::{self, tollgate_client::TollgateClient};
use tollgate_topology::NodeId;

use crate::access::code;
use crate::support::{TestCluster, eventually, to, with_home, with_token};

/// Issues an admin's token, and returns once it is on the node's disk.
pub async fn issue_admin(cluster: &TestCluster, name: &str, known_to: Option<usize>) -> String {
    let (scopes, owners) = ([Scope::Admin].into(), [].into());
    let wanted = CredentialInfo { name: name.into(), scopes, expires_unix_s: None, rate_limit: None, owners };
    eventually("the directory", async || cluster.admin(0).status().await.ok()).await;
    let token = cluster.admin(0).issue(&wanted).await.unwrap().token;
    if let Some(node) = known_to {
        let disk = tollgate_node::DataDir(cluster.local.node(node).data_dir());
        eventually("the view to be saved", async || disk.load().ok()??.view.credential(name).map(drop)).await;
    }
    token
}

pub fn door(cluster: &TestCluster, node: usize, token: &str) -> Endpoint {
    cluster.endpoints[node].clone().with_token(token).unwrap()
}

/// The first answer of a node that is starting.
pub async fn first_answer<T>(call: impl AsyncFn() -> Result<T, tollgate_admin::Error>) -> String {
    let is_answer =
        |result: &Result<T, _>| matches!(result, Ok(_) | Err(tollgate_admin::Error::Refused { .. }));
    code(eventually("an answer", async || Some(call().await).filter(is_answer)).await)
}

#[tokio::test]
async fn payments_go_on_through_a_node_that_starts_while_the_directory_is_down() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 1, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let dead = &status.directory.voters[..2];
    let shard = status.shards.iter().find(|it| dead.iter().all(|node| !it.voters.contains(node))).unwrap();
    dead.iter().for_each(|node| cluster.local.node_mut(node.0 as usize - 1).kill());
    cluster.local.node_mut(6).restart().unwrap();
    cluster.local.node_mut(6).wait_until_ready().await.unwrap();

    let mint = cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    let id = mint.payment().id();
    cluster.via(6).submit(&mint).await.unwrap();
    assert_eq!(cluster.via(6).is_accepted(id).await, Ok(true));
    cluster.admin(6).metrics().await.unwrap();

    // The shard has told the node which tokens are revoked.
    let token = cluster.local.admin_token().unwrap();
    let mut client = TollgateClient::new(cluster.grpc(6).connect().await.unwrap());
    let read_back = client
        .get_payment(with_token(&token, v1::StatusRequest { payment_id: id.0.to_vec().into(), wait_ms: 0 }))
        .await;
    let found = PaymentLookup::try_from(read_back.unwrap().into_inner());
    assert!(matches!(found, Ok(PaymentLookup::Accepted(_))), "{found:?}");
}

/// Restarts the node with a changed view.
pub async fn change_view(cluster: &mut TestCluster, node: usize, change: impl FnOnce(&mut View)) {
    cluster.local.node_mut(node).kill();
    let disk = tollgate_node::DataDir(cluster.local.node(node).data_dir());
    let mut view = disk.load().unwrap().unwrap().view;
    change(&mut view);
    disk.save_view(&view).unwrap();
    cluster.local.node_mut(node).start().unwrap();
}

pub async fn ask_for_metrics(cluster: &TestCluster, node: usize, token: &str) -> String {
    let admin = Admin::new(door(cluster, node, token)).unwrap();
    first_answer(async || admin.metrics().await).await
}

pub async fn wait_for_answer(cluster: &TestCluster, node: usize, token: &str, code: &str) {
    eventually(code, async || (ask_for_metrics(cluster, node, token).await == code).then_some(())).await
}

pub async fn replace_disk(cluster: &mut TestCluster, number: usize) {
    let node = cluster.local.node_mut(number);
    node.kill();
    fs::remove_dir_all(node.data_dir()).unwrap();
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    let is_settled = async || cluster.admin(number).status().await.ok().filter(|status| status.settled);
    eventually("the new disk to be filled", is_settled).await;
}

#[tokio::test]
async fn a_node_that_has_heard_from_nobody_is_not_ready() {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(1) }).await;
    cluster.local.kill_all();
    cluster.local.node_mut(1).start().unwrap();
    let admin = cluster.admin(1);
    // A node that holds no replica has nothing else to wait for, once it takes payments.
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    let has_loaded = async || match cluster.via(1).ask_once(ClientRequest::Submit(mint.bytes().clone())).await
    {
        Ok(ClientResponse::Submit(Verdict::Retry(retry))) => {
            (retry.reason != RetryReason::NotValidating).then_some(())
        }
        _ => None,
    };
    eventually("the node to take payments", has_loaded).await;
    assert!(!admin.is_ready().await);
    cluster.local.start().await.unwrap();
}

#[tokio::test]
async fn a_node_finds_a_directory_whose_leader_joined_while_it_was_down() {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(3) }).await;
    let (away, away_id) = (3, NodeId(4));
    cluster.local.node_mut(away).kill();
    // It is a matter of chance who leads, so every disk is replaced.
    for number in 0..3 {
        replace_disk(&mut cluster, number).await;
    }

    cluster.local.start().await.unwrap();
    let is_up = async || {
        cluster.admin(0).status().await.ok()?.nodes.iter().find(|it| it.id == away_id && it.up).map(drop)
    };
    eventually("the node to report", is_up).await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    cluster.via(away).submit(&mint).await.unwrap();
}
