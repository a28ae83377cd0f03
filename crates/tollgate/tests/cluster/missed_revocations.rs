//! Nodes miss a revocation, or forget it with their disks.

use std::time::Instant;

use tollgate_admin::{AbandonWitnesses, Admin, CredentialInfo, LostNodes, Scope};
use tollgate_client::Client;
use tollgate_directory::Credential;
use tollgate_local::Spec;
use tollgate_node::DataDir;
use tollgate_payment::Draft;
use tollgate_pki::Authority;
use tollgate_proto::v1::{self, feed_client::FeedClient};
use tollgate_topology::NodeId;
use tonic::Code;

use crate::access::code;
use crate::backups::{A_WHILE, swap_disk};
use crate::old_views::*;
use crate::support::{TestCluster, eventually, to, with_home, with_token};

/// A revocation that was refused for want of a leader may have taken effect, which is as good.
async fn revoke_after_a_restart(cluster: &TestCluster, name: &str) {
    let is_revoked = |code: &String| code == "ok" || code == "not_found";
    let revoke = async || Some(code(cluster.admin(0).revoke(name).await)).filter(is_revoked);
    eventually("the revocation", revoke).await;
}

async fn open_feed(cluster: &TestCluster, node: usize, token: &str) -> Code {
    let mut feed = FeedClient::new(cluster.grpc(node).connect().await.unwrap());
    let request = with_token(token, v1::FeedRequest::default());
    feed.read(request).await.map_or_else(|status| status.code(), |_| Code::Ok)
}

/// For a while, the node must take no command and no payment from the token, and show it none.
async fn assert_powerless(cluster: &TestCluster, node: usize, token: &str) {
    let thief = Admin::new(door(cluster, node, token)).unwrap();
    let payer = Client::new([door(cluster, node, token)]).unwrap().with_deadline(A_WHILE);
    let (name, scopes, owners) = ("backdoor".into(), [Scope::Admin].into(), [].into());
    let wanted = CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners };
    let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]));
    first_answer(async || thief.credentials().await).await;
    let stranger = Authority::generate().unwrap();
    for authority in [None, Some(&stranger)] {
        let abandon = thief.declare(&AbandonWitnesses::default(), authority).await;
        let rebuild = thief.declare(&LostNodes { nodes: Vec::new() }, authority).await;
        for code in [code(abandon), code(rebuild)] {
            assert!(code == "proof_needed" || code == "credential_revoked", "{code}");
        }
    }
    let began = Instant::now();
    while began.elapsed() < A_WHILE {
        let (issue, list, audit, payment) =
            tokio::join!(thief.issue(&wanted), thief.credentials(), thief.audit(), payer.submit(&mint));
        for code in [code(issue), code(list), code(audit)] {
            assert!(code.ends_with("_unavailable") || code == "credential_revoked", "{code}");
        }
        assert!(payment.is_err(), "the revoked token's payment was accepted");
        let feed = open_feed(cluster, node, token).await;
        assert!([Code::Unavailable, Code::Unauthenticated].contains(&feed), "{feed}");
    }
}

/// The third node misses a revocation. Only that node is running. Returns the revoked token, and a later one.
async fn miss_a_revocation() -> (TestCluster, [String; 2]) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    cluster.local.node_mut(2).kill();
    let heir = issue_admin(&cluster, "heir", None).await;
    revoke_after_a_restart(&cluster, "leaked").await;
    cluster.local.kill_all();
    cluster.local.node_mut(2).start().unwrap();
    (cluster, [leaked, heir])
}

#[tokio::test]
async fn a_node_that_missed_a_revocation_takes_no_command_from_that_admin_and_shows_it_no_payment() {
    let (mut cluster, [leaked, heir]) = miss_a_revocation().await;
    assert_powerless(&cluster, 2, &leaked).await;
    assert_ne!(ask_for_metrics(&cluster, 2, &leaked).await, "ok");

    cluster.local.node_mut(0).start().unwrap();
    wait_for_answer(&cluster, 2, &leaked, "credential_revoked").await;
    assert_eq!(open_feed(&cluster, 2, &leaked).await, Code::Unauthenticated);
    let heir = Admin::new(door(&cluster, 2, &heir)).unwrap();
    eventually("a token that the node had never heard of", async || heir.credentials().await.ok()).await;
    cluster.clients.remove(1);
    cluster.coins(6).await;
}

#[tokio::test]
async fn a_node_that_missed_a_revocation_takes_no_rebuild_from_that_admin_and_loses_no_member_by_it() {
    let (mut cluster, [leaked, _]) = miss_a_revocation().await;
    let thief = Admin::new(door(&cluster, 2, &leaked)).unwrap();
    let lost = LostNodes { nodes: [0, 1].map(|node| cluster.local.node(node).name.clone()).into() };
    assert_powerless(&cluster, 2, &leaked).await;
    assert_eq!(code(thief.declare(&lost, None).await), "proof_needed");

    // The other two must still be a majority of every group.
    cluster.local.node_mut(2).kill();
    [0, 1].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    cluster.clients.remove(2);
    cluster.coins(6).await;
}

/// The second node saves a revocation, and then comes back on an earlier copy of its disk. The third has missed it.
#[tokio::test]
async fn a_voter_on_an_old_disk_does_not_confirm_a_revoked_token() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    cluster.back_up().await;
    cluster.local.node_mut(2).kill();
    revoke_after_a_restart(&cluster, "leaked").await;
    cluster.local.kill_all();
    cluster.swap_disk_of(1);
    cluster.local.node_mut(2).start().unwrap();

    assert_powerless(&cluster, 2, &leaked).await;
    // No shard can commit, so only the directory's voters judge tokens for metrics.
    let answer = ask_for_metrics(&cluster, 2, &leaked).await;
    assert_ne!(answer, "ok", "the revoked admin was served");
    cluster.admin(2).metrics().await.expect("the holder of ca.key is served");
    cluster.local.node_mut(0).start().unwrap();
    wait_for_answer(&cluster, 2, &leaked, "credential_revoked").await;
}

#[tokio::test]
async fn nodes_that_all_go_back_while_the_archive_is_down_do_nothing_for_a_revoked_admin() {
    for nodes in [3, 1] {
        let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(nodes) }).await;
        let leaked = issue_admin(&cluster, "leaked", Some(nodes - 1)).await;
        cluster.back_up().await;
        revoke_after_a_restart(&cluster, "leaked").await;
        cluster.local.kill_all();
        cluster.swap_stores_with_empty_ones();
        cluster.swap_disks(&Vec::from_iter(0..nodes), &[]);
        cluster.wait_until_a_loss_is_noticed().await;
        assert_powerless(&cluster, nodes - 1, &leaked).await;
    }
}

/// The third node has a view with the token, and starts beside the second, which knows of the revocation. The directory
/// and the shards are down.
async fn meet_another_view(does_it_seem_newer: bool) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 2, ..Spec::new(1) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    let heir = issue_admin(&cluster, "heir", Some(2)).await;
    cluster.local.node_mut(2).kill();
    cluster.admin(0).revoke("leaked").await.unwrap();
    let informed = DataDir(cluster.local.node(1).data_dir());
    let is_saved = async || Some(informed.load().ok()??.view).filter(|it| it.credential("leaked").is_none());
    eventually("the revocation to be saved", is_saved).await;
    cluster.local.kill_all();

    change_view(&mut cluster, 2, |view| {
        if does_it_seem_newer {
            view.version += 1 << 24;
            view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
        }
    })
    .await;
    cluster.local.node_mut(1).start().unwrap();
    if does_it_seem_newer {
        // No directory makes such a view, so nodes do not compare two histories. Neither may serve the token.
        assert_powerless(&cluster, 2, &leaked).await;
        assert_powerless(&cluster, 1, &leaked).await;
        for node in [1, 2] {
            assert_ne!(ask_for_metrics(&cluster, node, &leaked).await, "ok");
        }
    } else {
        wait_for_answer(&cluster, 2, &leaked, "credential_revoked").await;
        assert_eq!(ask_for_metrics(&cluster, 1, &leaked).await, "credential_revoked");
    }
    // No voter and no shard can say that the heir's token is still good.
    assert!(ask_for_metrics(&cluster, 2, &heir).await.ends_with("_unavailable"));

    cluster.local.node_mut(0).start().unwrap();
    wait_for_answer(&cluster, 2, &heir, "ok").await;
    for node in [2, 1] {
        wait_for_answer(&cluster, node, &leaked, "credential_revoked").await;
    }
}

#[tokio::test]
async fn a_view_with_a_higher_version_undoes_no_revocation() {
    meet_another_view(true).await;
}

#[tokio::test]
async fn a_node_learns_of_a_revocation_from_a_peer_while_the_directory_is_down() {
    meet_another_view(false).await;
}

/// The directory's first disks come back, after it has moved to others and changed the tokens. The validator has seen all that.
/// So the directory could give the validator's version to another view.
#[tokio::test]
async fn a_directory_that_goes_back_to_before_its_moves_changes_nothing_and_revives_no_token() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 1, ..Spec::new(3) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(3)).await;
    cluster.back_up().await;
    for node in 0..3 {
        replace_disk(&mut cluster, node).await;
    }
    revoke_after_a_restart(&cluster, "leaked").await;
    let later = issue_admin(&cluster, "later", Some(3)).await;
    cluster.local.kill_all();

    (0..3).for_each(|node| cluster.swap_disk_of(node));
    assert_powerless(&cluster, 0, &leaked).await;
    let settings = tollgate_directory::Settings::default();
    assert_eq!(code(cluster.admin(0).configure(&settings).await), "directory_unavailable");
    cluster.local.node_mut(3).start().unwrap();
    assert_powerless(&cluster, 3, &leaked).await;

    cluster.local.kill_all();
    (0..3).for_each(|node| swap_disk(cluster.local.node_mut(node)));
    cluster.local.start().await.unwrap();
    let heir = issue_admin(&cluster, "heir", Some(3)).await;
    for (token, code) in [(&later, "ok"), (&heir, "ok"), (&leaked, "credential_revoked")] {
        wait_for_answer(&cluster, 3, token, code).await;
    }
}

/// Two of the directory's three nodes are lost for good, and so is one node of a shard that did not need them.
#[tokio::test]
async fn a_shard_restarts_pays_and_can_be_read_after_the_directory_is_lost() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let dead = &status.directory.voters[..2];
    let shard = status.shards.iter().find(|it| dead.iter().all(|node| !it.voters.contains(node))).unwrap();
    let number = |node: &NodeId| node.0 as usize - 1;
    let (lost, restarted) = (&shard.voters[0], number(&shard.voters[1]));
    dead.iter().chain([lost]).for_each(|node| cluster.local.node_mut(number(node)).kill());
    cluster.local.node_mut(restarted).restart().unwrap();
    let mint = cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    cluster.via(restarted).submit(&mint).await.unwrap();
    let token = cluster.local.admin_token().unwrap();
    assert_eq!(open_feed(&cluster, restarted, &token).await, Code::Ok);
}

/// The node that was asked dies, and so does a voter, while the command is under way. An operator then tries again.
#[tokio::test]
async fn a_revocation_that_is_cut_short_and_tried_again_outlasts_the_nodes_that_saved_it() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 1, ..Spec::new(3) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    cluster.back_up().await;
    cluster.local.node_mut(2).kill();
    let (admin, disk) = (cluster.admin(3), DataDir(cluster.local.node(1).data_dir()));
    let is_saved = async || disk.load().ok()??.view.credential("leaked").is_none().then_some(());
    tokio::select! {
        () = async { loop { _ = admin.revoke("leaked").await } } => {}
        () = eventually("the revocation to be saved", is_saved) => {}
    }
    [1, 3].into_iter().for_each(|node| cluster.local.node_mut(node).kill());
    assert_ne!(code(cluster.admin(0).revoke("leaked").await), "ok", "one voter is no majority");
    cluster.local.node_mut(1).start().unwrap();
    revoke_after_a_restart(&cluster, "leaked").await;

    cluster.local.kill_all();
    cluster.swap_disk_of(1);
    cluster.local.node_mut(2).start().unwrap();
    assert_powerless(&cluster, 2, &leaked).await;
}

/// One voter is lost, and the others have restarted in the outage, so their disks might be old.
#[tokio::test]
async fn the_holder_of_the_authoritys_key_abandons_witnesses_while_a_voter_is_lost() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let coins = cluster.coins(6).await;
    cluster.local.cut_power();
    (0..2).for_each(|node| cluster.local.node_mut(node).start().unwrap());
    (1..3).for_each(|witness| cluster.local.witness_mut(witness).start().unwrap());
    let run = async |words: &[&str]| {
        let mut command = tokio::process::Command::from(cluster.local.command());
        let output =
            command.args(["witness", "abandon", "witness-1", "--yes"]).args(words).output().await.unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let nowhere = cluster.local.dir().join("nowhere");
    let asks_for_key =
        async || run(&["--admin-dir", nowhere.to_str().unwrap()]).await.1.contains("ca.key").then_some(());
    eventually("the demand for the key", asks_for_key).await;
    eventually("the statement", async || run(&[]).await.0.then_some(())).await;
    cluster.clients.remove(2);
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_revoked_admin_does_not_make_up_for_the_last_one() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    issue_admin(&cluster, "leaked", Some(0)).await;
    cluster.back_up().await;
    revoke_after_a_restart(&cluster, "leaked").await;
    // On its old disk, the directory would count two admins.
    cluster.swap_disk_of(0);
    cluster.wait_until_a_loss_is_noticed().await;
    let answer = first_answer(async || cluster.admin(0).revoke("admin").await).await;
    assert!(["directory_unavailable", "no_majority"].contains(&&*answer), "{answer}");
    cluster.swap_disk_of(0);
    eventually("the directory", async || cluster.admin(0).status().await.ok()).await;
    assert_eq!(code(cluster.admin(0).revoke("admin").await), "refused");
}
