//! A node comes back with a view from before a revocation, or from before the directory moved.

use std::fs::{self, DirEntry};
use std::{io, path::PathBuf, time::Duration};

use tollgate_admin::{Admin, CredentialInfo, Scope};
use tollgate_client::Endpoint;
use tollgate_directory::{Credential, View};
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, PaymentLookup, RetryReason, Verdict};
use tollgate_proto::v1::{self, tollgate_client::TollgateClient};
use tollgate_topology::NodeId;

use crate::access::code;
use crate::archive::copy;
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

fn door(cluster: &TestCluster, node: usize, token: &str) -> Endpoint {
    cluster.endpoints[node].clone().with_token(token).unwrap()
}

/// The first answer of a node that is starting.
async fn first_answer<T>(call: impl AsyncFn() -> Result<T, tollgate_admin::Error>) -> String {
    let is_answer =
        |result: &Result<T, _>| matches!(result, Ok(_) | Err(tollgate_admin::Error::Refused { .. }));
    code(eventually("an answer", async || Some(call().await).filter(is_answer)).await)
}

/// Waits until every store of the archive lists a revocation.
async fn archived_revocations(cluster: &TestCluster) -> [PathBuf; 2] {
    let folders = cluster.local.archive_dirs().map(|store| store.join("revocations"));
    for folder in &folders {
        // A file that is still being written has a suffix.
        let is_whole = |file: io::Result<DirEntry>| file.is_ok_and(|it| it.file_name().len() == 64);
        eventually("the archive to have it", async || fs::read_dir(folder).ok()?.any(is_whole).then_some(()))
            .await;
    }
    folders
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
    let read_back =
        client.get_payment(with_token(&token, v1::StatusRequest { payment_id: id.0.to_vec().into() })).await;
    let found = PaymentLookup::try_from(read_back.unwrap().into_inner());
    assert!(matches!(found, Ok(PaymentLookup::Accepted(_))), "{found:?}");
}

/// A cold restore begins with the replacement of a store that is lost. Only the other has the revocation, and it answers later.
#[tokio::test]
async fn a_replaced_store_does_not_stand_in_for_the_one_that_has_a_revocation() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(0)).await;
    let checked = cluster.local.node(0).data_dir().join("archive-checked");
    eventually("the node to know its stores", async || checked.exists().then_some(())).await;
    cluster.local.stop().await;
    let [replaced, late] = cluster.local.archive_dirs();
    fs::rename(&replaced, replaced.with_extension("lost")).unwrap();
    copy(&replaced.with_extension("lost"), &replaced);
    fs::create_dir_all(late.join("revocations")).unwrap();
    fs::write(late.join("revocations").join(hex::encode(Credential::hash(&leaked))), "").unwrap();
    fs::rename(&late, late.with_extension("away")).unwrap();
    cluster.local.node_mut(0).start().unwrap();

    let (name, scopes, owners) = ("backdoor".into(), [Scope::Admin].into(), [].into());
    let wanted = CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners };
    let thief = Admin::new(door(&cluster, 0, &leaked)).unwrap();
    let once = async || first_answer(async || thief.issue(&wanted).await).await;
    let decision = async || Some(once().await).filter(|it| it != "directory_unavailable");
    assert_eq!(eventually("a decision", decision).await, "archive_unavailable");

    fs::rename(late.with_extension("away"), &late).unwrap();
    wait_for_answer(&cluster, 0, &leaked, "credential_revoked").await;
}

/// The archive lists a token that the directory still has, as after a restore to before its revocation.
#[tokio::test]
async fn an_admin_that_only_the_archive_knows_to_be_revoked_does_not_make_up_for_the_last_one() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(0)).await;
    cluster.local.stop().await;
    for folder in cluster.local.archive_dirs().map(|store| store.join("revocations")) {
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(hex::encode(Credential::hash(&leaked))), "").unwrap();
    }
    cluster.local.start().await.unwrap();
    wait_for_answer(&cluster, 0, &leaked, "credential_revoked").await;

    let revoke = async |name| {
        let is_final = |code: &String| code == "ok" || code == "refused" || code == "credential_revoked";
        let once = async || Some(code(cluster.admin(0).revoke(name).await)).filter(is_final);
        eventually("a decision", once).await
    };
    assert_eq!(revoke("admin").await, "refused", "the cluster has no admin left");
    // If either of two working admins could be revoked now, both could be at once, and the directory would allow it.
    issue_admin(&cluster, "spare", Some(0)).await;
    assert_eq!(revoke("spare").await, "refused", "only the node has counted the admins");
    assert_eq!(revoke("leaked").await, "ok");
    assert_eq!(revoke("spare").await, "ok");
    assert_eq!(revoke("admin").await, "refused");
}

/// The third node is down, and the archive can take no revocation until the files that this returns are deleted.
async fn hinder_revocations(validators: usize) -> (TestCluster, [PathBuf; 2]) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators, ..Spec::new(3) }).await;
    issue_admin(&cluster, "leaked", Some(1)).await;
    cluster.local.node_mut(2).kill();
    issue_admin(&cluster, "heir", Some(1)).await;
    let obstacles = cluster.local.archive_dirs().map(|store| store.join("revocations"));
    obstacles.iter().for_each(|path| fs::write(path, "").unwrap());
    (cluster, obstacles)
}

/// The second node could be back on an old disk, and have confirmed the token to the third before the archive listed it.
#[tokio::test]
async fn a_voter_that_stops_before_the_archive_has_a_revocation_does_not_count_as_having_saved_it() {
    let (mut cluster, obstacles) = hinder_revocations(0).await;
    let (admin, disk) = (cluster.admin(0), tollgate_node::DataDir(cluster.local.node(1).data_dir()));
    let stop_the_voter = async {
        let is_saved = async || disk.load().ok()??.view.credential("leaked").is_none().then_some(());
        eventually("the revocation to be saved", is_saved).await;
        // Nothing shows when the first node has heard so. If it has not, the test passes and proves less.
        tokio::time::sleep(Duration::from_millis(2_500)).await;
        cluster.local.node_mut(1).kill();
        obstacles.iter().for_each(|path| fs::remove_file(path).unwrap());
    };
    let (answer, ()) = tokio::join!(admin.revoke("leaked"), stop_the_voter);
    assert_eq!(code(answer), "directory_unavailable");
}

/// An operator takes `not_found` to mean that the first try has worked.
#[tokio::test]
async fn a_revocation_that_is_tried_again_after_its_node_has_died_reaches_the_archive() {
    let (mut cluster, obstacles) = hinder_revocations(1).await;
    eventually("the validator", async || cluster.admin(3).status().await.ok()).await;
    assert_eq!(code(cluster.admin(3).revoke("leaked").await), "directory_unavailable");
    let disk = tollgate_node::DataDir(cluster.local.node(1).data_dir());
    let is_saved = async || disk.load().ok()??.view.credential("leaked").is_none().then_some(());
    eventually("the revocation to be saved", is_saved).await;
    cluster.local.node_mut(3).kill();
    obstacles.iter().for_each(|path| fs::remove_file(path).unwrap());

    let is_final = |code: &String| code == "ok" || code == "not_found";
    let revoke = async || Some(code(cluster.admin(0).revoke("leaked").await)).filter(is_final);
    eventually("the second try", revoke).await;
    let is_listed = |folder: &PathBuf| fs::read_dir(folder).is_ok_and(|mut files| files.next().is_some());
    assert!(obstacles.iter().all(is_listed), "the archive lacks the revocation");
}

/// Every process that has heard of the revocation dies, and one node starts again, so the directory has no leader.
#[tokio::test]
async fn a_revocation_reaches_the_archive_though_nobody_tries_it_again() {
    let (mut cluster, obstacles) = hinder_revocations(0).await;
    let (admin, disk) = (cluster.admin(0), tollgate_node::DataDir(cluster.local.node(1).data_dir()));
    assert_eq!(code(admin.revoke("leaked").await), "directory_unavailable");
    let is_saved = async || disk.load().ok()??.view.credential("leaked").is_none().then_some(());
    eventually("the revocation to be saved", is_saved).await;
    cluster.local.kill_all();
    obstacles.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.local.node_mut(1).start().unwrap();
    archived_revocations(&cluster).await;
}

/// A directory of one node, a validator, and an admin's token that both know. No store takes revocations.
async fn start_with_a_leaked_token() -> (TestCluster, String) {
    let cluster = TestCluster::start_as(Spec { secure: true, validators: 1, ..Spec::new(1) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(1)).await;
    cluster.local.archive_dirs().iter().for_each(|store| fs::write(store.join("revocations"), "").unwrap());
    (cluster, leaked)
}

/// Restarts the node with a changed view.
async fn change_view(cluster: &mut TestCluster, node: usize, change: impl FnOnce(&mut View)) {
    cluster.local.node_mut(node).kill();
    let disk = tollgate_node::DataDir(cluster.local.node(node).data_dir());
    let mut view = disk.load().unwrap().unwrap().view;
    change(&mut view);
    disk.save_view(&view).unwrap();
    cluster.local.node_mut(node).start().unwrap();
}

async fn ask_for_metrics(cluster: &TestCluster, node: usize, token: &str) -> String {
    let admin = Admin::new(door(cluster, node, token)).unwrap();
    first_answer(async || admin.metrics().await).await
}

async fn wait_for_answer(cluster: &TestCluster, node: usize, token: &str, code: &str) {
    eventually(code, async || (ask_for_metrics(cluster, node, token).await == code).then_some(())).await
}

/// The voter has kept the hash from a history that is lost, and has the same credentials as the validator.
#[tokio::test]
async fn a_voter_does_not_confirm_a_token_that_only_its_hashes_show_to_be_revoked() {
    let (mut cluster, leaked) = start_with_a_leaked_token().await;
    cluster.local.node_mut(1).kill();
    change_view(&mut cluster, 0, |view| _ = view.revoked.insert(Credential::hash(&leaked))).await;
    eventually("the directory", async || cluster.admin(0).status().await.ok()).await;
    cluster.local.node_mut(1).start().unwrap();

    eventually("the voter's confirmation", async || cluster.admin(1).credentials().await.ok()).await;
    assert_eq!(ask_for_metrics(&cluster, 1, &leaked).await, "credential_revoked");
}

async fn replace_disk(cluster: &mut TestCluster, number: usize) {
    let node = cluster.local.node_mut(number);
    node.kill();
    fs::remove_dir_all(node.data_dir()).unwrap();
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    let is_settled = async || cluster.admin(number).status().await.ok().filter(|status| status.settled);
    eventually("the new disk to be filled", is_settled).await;
}

async fn return_after_every_disk_is_replaced(change: impl FnOnce(&mut View)) {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(3) }).await;
    let (away, away_id) = (3, NodeId(4));
    cluster.local.node_mut(away).kill();
    // It is a matter of chance who leads, so every disk is replaced.
    for number in 0..3 {
        replace_disk(&mut cluster, number).await;
    }

    change_view(&mut cluster, away, change).await;
    cluster.local.start().await.unwrap();
    let is_up = async || {
        cluster.admin(0).status().await.ok()?.nodes.iter().find(|it| it.id == away_id && it.up).map(drop)
    };
    eventually("the node to report", is_up).await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    cluster.via(away).submit(&mint).await.unwrap();
}

#[tokio::test]
async fn a_node_finds_a_directory_whose_leader_joined_while_it_was_down() {
    return_after_every_disk_is_replaced(|_| ()).await;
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
