//! Once `revoke` has returned, a cluster with witnesses refuses the token even at nodes that have not heard of that.

use tollgate_client::Client;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, RetryReason, Verdict};
use tollgate_proto::v1::{self, feed_client::FeedClient};
use tollgate_topology::NodeId;

use crate::access::code;
use crate::old_views::issue_admin;
use crate::support::{TestCluster, eventually, to, with_home, with_token};

fn number(node: &NodeId) -> usize {
    node.0 as usize - 1
}

/// The shard's nodes come back with their views from before the revocation. The directory is down, and the archive has lost
/// its record.
#[tokio::test]
async fn nodes_that_know_nothing_of_a_revocation_take_no_payment_with_that_token() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let informed = &status.directory.voters;
    let shard =
        status.shards.iter().find(|it| it.voters.iter().all(|node| !informed.contains(node))).unwrap();
    let (admin, uninformed) =
        (cluster.admin(number(&informed[0])), Vec::from_iter(shard.voters.iter().map(number)));
    let disk = |cluster: &TestCluster, node| tollgate_node::DataDir(cluster.local.node(node).data_dir());

    uninformed.iter().for_each(|&node| cluster.local.node_mut(node).kill());
    let old_view = disk(&cluster, uninformed[0]).load().unwrap().unwrap().view;
    let verdict =
        async || Some(code(admin.revoke("client").await)).filter(|it| it == "ok" || it == "no_majority");
    assert_eq!(eventually("a verdict", verdict).await, "no_majority", "a shard has not logged it");
    cluster.local.start().await.unwrap();
    eventually("the revocation", async || admin.revoke("client").await.ok()).await;

    cluster.local.kill_all();
    for store in cluster.local.archive_dirs() {
        _ = std::fs::remove_dir_all(store.join("revocations"));
    }
    for &node in &uninformed {
        disk(&cluster, node).save_view(&old_view).unwrap();
        cluster.local.node_mut(node).start().unwrap();
    }
    let mint = || cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    cluster.via(uninformed[0]).submit(&mint()).await.expect("other tokens need no directory");

    let door = cluster.endpoints[uninformed[0]].clone().with_token(&cluster.local.client_token().unwrap());
    let (thief, stolen) = (Client::new([door.unwrap()]).unwrap(), mint());
    let is_refused =
        async || match thief.ask_once(ClientRequest::Submit(stolen.bytes().clone())).await.ok()? {
            ClientResponse::Submit(Verdict::Retry(retry)) => {
                (retry.reason == RetryReason::NotValidating).then_some(())
            }
            other => panic!("the revoked token's payment got {other:?}"),
        };
    eventually("the shard's refusal", is_refused).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_shows_the_token_no_payment_once_revoke_has_returned() {
    let spec = Spec { secure: true, proxied: true, ..Spec::new(3) };
    let cluster = TestCluster::start_as(spec).await;
    let token = issue_admin(&cluster, "leaked", None).await;
    let channel = cluster.grpc(2).connect_lazy();
    let open_feed = async || {
        FeedClient::new(channel.clone()).read(with_token(&token, v1::FeedRequest::default())).await.ok()
    };
    eventually("the feed", open_feed).await;

    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for &other in &hosts[..2] {
        cluster.network.cut(other, hosts[2]);
        cluster.network.cut(hosts[2], other);
    }
    eventually("the revocation", async || cluster.admin(0).revoke("leaked").await.ok()).await;
    assert!(open_feed().await.is_none(), "the node's lease has outlasted the revocation");
}
