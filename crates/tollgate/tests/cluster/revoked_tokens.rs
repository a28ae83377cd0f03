//! Once `revoke` has returned, a cluster with witnesses refuses the token even at nodes that have not heard of that.

use tollgate_admin::{Admin, AlarmKind};
use tollgate_client::Client;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, PaymentStatus, Verdict};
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
async fn nodes_that_know_nothing_of_a_revocation_serve_every_token_but_that_one() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let informed = &status.directory.voters;
    let shard =
        status.shards.iter().find(|it| it.voters.iter().all(|node| !informed.contains(node))).unwrap();
    let (admin, uninformed) =
        (cluster.admin(number(&informed[0])), Vec::from_iter(shard.voters.iter().map(number)));
    let disk = |cluster: &TestCluster, node| tollgate_node::DataDir(cluster.local.node(node).data_dir());

    let mut tokens = vec![cluster.local.client_token().unwrap()];
    for name in ["second", "third"] {
        tokens.push(issue_admin(&cluster, name, Some(uninformed[0])).await);
    }

    uninformed.iter().for_each(|&node| cluster.local.node_mut(node).kill());
    let old_view = disk(&cluster, uninformed[0]).load().unwrap().unwrap().view;
    let verdict =
        async || Some(code(admin.revoke("client").await)).filter(|it| it == "ok" || it == "no_majority");
    assert_eq!(eventually("a verdict", verdict).await, "no_majority", "a shard has not logged it");
    cluster.local.start().await.unwrap();
    let revoke = async |name| eventually("the revocation", async || admin.revoke(name).await.ok()).await;
    tokio::join!(revoke("client"), revoke("second"), revoke("third"));

    cluster.local.kill_all();
    for store in cluster.local.archive_dirs() {
        _ = std::fs::remove_dir_all(store.join("revocations"));
    }
    for &node in &uninformed {
        disk(&cluster, node).save_view(&old_view).unwrap();
        cluster.local.node_mut(node).start().unwrap();
    }
    let mint = || cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    let (honest, client) = (mint(), cluster.via(uninformed[0]));
    client.submit(&honest).await.expect("other tokens need no directory");
    let status = client.ask_once(ClientRequest::Status(honest.id())).await.unwrap();
    assert_eq!(status, ClientResponse::Status(PaymentStatus::Accepted));

    for token in &tokens {
        let door = cluster.endpoints[uninformed[0]].clone().with_token(token).unwrap();
        let thief = Client::new([door.clone()]).unwrap();
        for request in [ClientRequest::Submit(mint().bytes().clone()), ClientRequest::Status(honest.id())] {
            let refusal = thief.ask_once(request).await.expect_err("the revoked token got an answer");
            assert!(refusal.to_string().contains("revoked"), "{refusal}");
        }
        assert_eq!(code(Admin::new(door).unwrap().metrics().await), "credential_revoked");
    }
    assert_eq!(code(cluster.admin(uninformed[0]).metrics().await), "ok", "monitoring needs no directory");
}

#[tokio::test]
async fn a_node_that_is_cut_off_tells_the_token_nothing_once_revoke_has_returned() {
    let spec = Spec { secure: true, proxied: true, ..Spec::new(3) };
    let cluster = TestCluster::start_as(spec).await;
    let token = issue_admin(&cluster, "leaked", None).await;
    let channel = cluster.grpc(2).connect_lazy();
    let open_feed = async || {
        FeedClient::new(channel.clone()).read(with_token(&token, v1::FeedRequest::default())).await.ok()
    };
    eventually("the feed", open_feed).await;
    let door = cluster.endpoints[2].clone().with_token(&token).unwrap();
    let (thief, admin) = (Client::new([door.clone()]).unwrap(), Admin::new(door).unwrap());
    let paid = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    thief.submit(&paid).await.unwrap();

    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for &other in &hosts[..2] {
        cluster.network.cut(other, hosts[2]);
        cluster.network.cut(hosts[2], other);
    }
    eventually("the revocation", async || cluster.admin(0).revoke("leaked").await.ok()).await;
    assert!(open_feed().await.is_none(), "the node's lease has outlasted the revocation");
    for request in [ClientRequest::Status(paid.id()), ClientRequest::Submit(paid.bytes().clone())] {
        match thief.ask_once(request).await.unwrap() {
            ClientResponse::Status(PaymentStatus::Unavailable(_))
            | ClientResponse::Submit(Verdict::Retry(_)) => {}
            told => panic!("the revoked token was told {told:?}"),
        }
    }
    let (metrics, alarms) = tokio::join!(admin.metrics(), admin.own_alarms());
    assert_eq!([code(metrics), code(alarms)], ["directory_unavailable"; 2]);
}

/// No shard can commit, and the operator must still see why.
#[tokio::test]
async fn alarms_are_served_while_the_witnesses_are_down() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    (0..3).for_each(|witness| cluster.local.witness_mut(witness).kill());
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    let alarms = cluster.admin(0).own_alarms().await.unwrap();
    assert!(alarms.iter().any(|it| it.kind == AlarmKind::AwaitingWitnesses), "{alarms:?}");
}

#[tokio::test]
async fn a_failed_revocation_keeps_its_name_and_reaches_the_shards_by_itself() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let voters = &status.directory.voters;
    let shard = status.shards.iter().find(|it| it.voters.iter().all(|node| !voters.contains(node))).unwrap();
    let admin = cluster.admin(number(&voters[0]));
    let listed =
        async || admin.credentials().await.ok().map(|all| all.into_iter().find(|it| it.name == "client"));
    let wanted = eventually("the list", listed).await.unwrap();

    shard.voters.iter().for_each(|node| cluster.local.node_mut(number(node)).pause());
    let verdict =
        async || Some(code(admin.revoke("client").await)).filter(|it| it == "ok" || it == "no_majority");
    assert_eq!(eventually("a verdict", verdict).await, "no_majority");
    shard.voters.iter().for_each(|node| cluster.local.node_mut(number(node)).resume());
    let log = || cluster.local.node(number(&voters[0])).log_tail(10_000);
    let issue = async || Some(code(admin.issue(&wanted).await)).filter(|it| it == "ok" || it == "refused");
    assert_eq!(eventually("a verdict", issue).await, "refused", "a repeat would revoke the new token");
    eventually("the shards", async || log().contains("every shard has logged a revocation").then_some(()))
        .await;
    assert_eq!(eventually("a verdict", issue).await, "refused");
    assert!(eventually("the list", listed).await.is_none());

    let reissue = async || admin.revoke("client").await.ok().and(admin.issue(&wanted).await.ok());
    eventually("the name to be free", reissue).await;
}
