//! A node comes back with a view from before a revocation, or from before the directory moved.

use std::fs::{self, DirEntry};
use std::{io, path::PathBuf, time::Duration};

use tollgate_admin::{Admin, CredentialInfo, Scope, Vouch, VouchHere};
use tollgate_client::{Client, Endpoint};
use tollgate_directory::{Credential, View};
use tollgate_known_bug::known_bug_async;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, PaymentLookup, RetryReason, Verdict};
use tollgate_proto::v1::{self, feed_client::FeedClient, tollgate_client::TollgateClient};
use tollgate_topology::NodeId;
use tonic::Code;

use crate::access::code;
use crate::archive::copy;
use crate::support::{PATIENCE, TestCluster, eventually, to, with_home, with_token};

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

/// A revocation that was refused for want of a leader may have taken effect, which is as good.
async fn revoke_after_a_restart(cluster: &TestCluster, name: &str) {
    let is_revoked = |code: &String| code == "ok" || code == "not_found";
    let revoke = async || Some(code(cluster.admin(0).revoke(name).await)).filter(is_revoked);
    eventually("the revocation", revoke).await;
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

async fn open_feed(cluster: &TestCluster, node: usize, token: &str) -> Code {
    let mut feed = FeedClient::new(cluster.grpc(node).connect().await.unwrap());
    let request = with_token(token, v1::FeedRequest::default());
    feed.read(request).await.map_or_else(|status| status.code(), |_| Code::Ok)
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

/// The third node misses a revocation, which the archive then loses. The second is then lost, so that the directory cannot start without a vouch.
#[tokio::test]
async fn a_node_that_missed_a_revocation_takes_no_vouch_from_that_admin_and_shows_it_no_payment() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, ..Spec::new(3) }).await;
    let coins = cluster.coins(6).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    cluster.local.node_mut(2).kill();
    let heir = issue_admin(&cluster, "heir", None).await;
    cluster.admin(0).revoke("leaked").await.unwrap();
    let folders = archived_revocations(&cluster).await;
    cluster.local.kill_all();
    folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());

    cluster.local.node_mut(2).start().unwrap();
    let [thief, heir] = [&leaked, &heir].map(|token| Admin::new(door(&cluster, 2, token)).unwrap());
    let vouch_here =
        async |admin: &Admin| first_answer(async || admin.vouch_here(&Default::default()).await).await;
    assert_eq!(vouch_here(&thief).await, "directory_unavailable");
    let for_any = Vouch { starts: Vec::new(), seconds: 300 };
    let (vouch, list, audit) = tokio::join!(thief.vouch(&for_any), thief.credentials(), thief.audit());
    assert_eq!([code(vouch), code(list), code(audit)], ["directory_unavailable"; 3]);
    assert_eq!(open_feed(&cluster, 2, &leaked).await, Code::Unavailable);

    cluster.local.node_mut(0).start().unwrap();
    let is_decided = async || Some(vouch_here(&thief).await).filter(|code| code != "directory_unavailable");
    assert_eq!(eventually("the credentials to be confirmed", is_decided).await, "credential_revoked");
    assert_eq!(open_feed(&cluster, 2, &leaked).await, Code::Unauthenticated);

    // The rightful admin needs no directory either, even with a token that this node had never heard of.
    eventually("both nodes to take a vouch", async || {
        let for_all = Vouch { starts: heir.starts(None).await.ok()?, seconds: 300 };
        heir.vouch(&for_all).await.ok().filter(|it| it.len() == 2)
    })
    .await;
    cluster.clients.remove(1);
    cluster.assert_spendable(&coins).await;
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

    // For all that the node knows, the token was revoked while it was down.
    let token = cluster.local.admin_token().unwrap();
    let mut client = TollgateClient::new(cluster.grpc(6).connect().await.unwrap());
    let read_back =
        client.get_payment(with_token(&token, v1::StatusRequest { payment_id: id.0.to_vec().into() })).await;
    let found = PaymentLookup::try_from(read_back.unwrap().into_inner());
    assert!(matches!(found, Ok(PaymentLookup::Unavailable(_))), "{found:?}");
}

/// A shard's nodes miss a revocation, and start again after all the nodes that know of it have stopped.
async fn pay_after_a_missed_revocation(does_the_archive_tell: bool) {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, validators: 1, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let informed = &status.directory.voters;
    let shard =
        status.shards.iter().find(|it| it.voters.iter().all(|node| !informed.contains(node))).unwrap();
    let number = |node: &NodeId| node.0 as usize - 1;
    // With the validator they are a majority, and so can confirm the archive, without which a restarted shard answers nothing.
    let uninformed = Vec::from_iter(shard.voters.iter().map(number).chain([6]));
    uninformed.iter().for_each(|&node| cluster.local.node_mut(node).kill());
    cluster.admin(number(&informed[0])).revoke("client").await.unwrap();
    let folders = archived_revocations(&cluster).await;
    cluster.local.kill_all();
    folders.iter().filter(|_| !does_the_archive_tell).for_each(|it| fs::remove_dir_all(it).unwrap());
    uninformed.iter().for_each(|&node| cluster.local.node_mut(node).start().unwrap());

    let revoked = door(&cluster, number(&shard.voters[0]), &cluster.local.client_token().unwrap());
    let mint = cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    let answer = Client::new([revoked]).unwrap().with_deadline(PATIENCE).submit(&mint).await;
    assert!(answer.is_err(), "the revoked token's payment was accepted");
}

#[tokio::test]
async fn nodes_that_all_missed_a_revocation_learn_of_it_from_the_archive() {
    pay_after_a_missed_revocation(true).await;
}

/// To these nodes, this is no different from a start during which the directory is down, and nothing was revoked.
#[tokio::test]
async fn nodes_that_all_missed_a_revocation_take_no_payment_with_that_token() {
    let test = pay_after_a_missed_revocation(false);
    known_bug_async("revoked-token-pays", "the revoked token's payment was accepted", test).await;
}

/// The second node saves a revocation, and then comes back on an earlier copy of its disk. The third has missed it.
#[tokio::test]
async fn a_voter_on_an_old_disk_does_not_confirm_a_revoked_token() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, ..Spec::new(3) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    let (disk, backup) = (cluster.local.node(1).data_dir(), cluster.local.node(1).dir().join("backup"));
    cluster.local.stop().await;
    copy(&disk, &backup);
    cluster.local.start().await.unwrap();
    cluster.local.node_mut(2).kill();
    revoke_after_a_restart(&cluster, "leaked").await;
    cluster.local.kill_all();
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(backup, disk).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());

    let thief = Admin::new(door(&cluster, 2, &leaked)).unwrap();
    let vouch = async || first_answer(async || thief.vouch_here(&Default::default()).await).await;
    let is_decided = async || Some(vouch().await).filter(|code| code == "ok" || code == "credential_revoked");
    assert_ne!(eventually("an answer", is_decided).await, "ok", "the revoked admin has vouched");
}

/// Every disk goes back to before a revocation, and no store answers. To the nodes, this is no different from a restart during
/// an outage of the archive, before which nothing was revoked. Returns the revoked admin's token.
async fn restore_without_the_archive(nodes: usize) -> (TestCluster, String) {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, ..Spec::new(nodes) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(nodes - 1)).await;
    let disks = Vec::from_iter((0..nodes).map(|node| cluster.local.node(node).data_dir()));
    cluster.local.stop().await;
    disks.iter().for_each(|disk| copy(disk, &disk.with_extension("backup")));
    cluster.local.start().await.unwrap();
    revoke_after_a_restart(&cluster, "leaked").await;
    archived_revocations(&cluster).await;
    cluster.local.kill_all();
    for disk in &disks {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(disk.with_extension("backup"), disk).unwrap();
    }
    for store in cluster.local.archive_dirs() {
        fs::rename(&store, store.with_extension("away")).unwrap();
        fs::write(store, "").unwrap();
    }
    (0..nodes).for_each(|node| cluster.local.node_mut(node).start().unwrap());
    (cluster, leaked)
}

#[tokio::test]
async fn a_cluster_that_is_restored_without_its_archive_takes_no_vouch_from_a_revoked_admin() {
    let (cluster, leaked) = restore_without_the_archive(3).await;
    let thief = Admin::new(door(&cluster, 2, &leaked)).unwrap();
    let vouch = async || first_answer(async || thief.vouch_here(&Default::default()).await).await;
    // A node says `disk_in_doubt` only after it has taken the vouch for its other replicas.
    let is_final = |code: &String| ["ok", "disk_in_doubt", "credential_revoked"].contains(&code.as_str());
    let test = async {
        let answer = eventually("an answer", async || Some(vouch().await).filter(is_final)).await;
        assert_eq!(answer, "credential_revoked", "the revoked admin has vouched");
    };
    known_bug_async("restore-in-an-outage-revives-tokens", "the revoked admin has vouched", test).await;
}

/// A token that the revoked admin issued would outlast the outage. The operator can still revoke, and has a way to issue.
#[tokio::test]
async fn a_cluster_that_is_restored_without_its_archive_issues_no_token_for_a_revoked_admin() {
    let (mut cluster, leaked) = restore_without_the_archive(1).await;
    let vouch = VouchHere { shard: Some("directory".into()), seconds: 300, accept_loss: true };
    let operator = cluster.admin(0);
    let start_directory = async || {
        eventually("the node to take a vouch", async || operator.vouch_here(&vouch).await.ok()).await;
        eventually("the directory", async || operator.status().await.ok()).await;
    };
    let issue = async |admin: &Admin, name: &str| {
        let (name, scopes, owners) = (name.into(), [Scope::Admin].into(), [].into());
        let wanted = CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners };
        let once = async || first_answer(async || admin.issue(&wanted).await).await;
        eventually("a decision", async || Some(once().await).filter(|it| it != "directory_unavailable")).await
    };
    start_directory().await;
    let thief = Admin::new(door(&cluster, 0, &leaked)).unwrap();
    assert_eq!(issue(&thief, "backdoor").await, "archive_unavailable");
    eventually("the revocation", async || operator.revoke("leaked").await.ok()).await;

    cluster.local.node_mut(0).set("trust_saved_credentials", true);
    cluster.local.node_mut(0).restart().unwrap();
    start_directory().await;
    // A try that has timed out may have taken the name.
    let answer = issue(&operator, "heir").await;
    assert!(answer == "ok" || answer == "refused", "{answer}");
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

/// Gives the third node a view of another history, which has the token and the highest version, and starts it beside the
/// second, which knows of the revocation. No store has that, and the directory has no leader.
async fn meet_a_lost_view(does_it_seem_newer: bool) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 2, ..Spec::new(1) }).await;
    let leaked = issue_admin(&cluster, "leaked", Some(2)).await;
    let heir = issue_admin(&cluster, "heir", Some(2)).await;
    cluster.local.node_mut(2).kill();
    cluster.local.archive_dirs().iter().for_each(|store| fs::write(store.join("revocations"), "").unwrap());
    cluster.admin(0).revoke("leaked").await.unwrap();
    let [informed, lost] = [1, 2].map(|node| tollgate_node::DataDir(cluster.local.node(node).data_dir()));
    let is_saved = async || Some(informed.load().ok()??.view).filter(|it| it.credential("leaked").is_none());
    let true_view = eventually("the revocation to be saved", is_saved).await;
    cluster.local.kill_all();

    let mut view = lost.load().unwrap().unwrap().view;
    view.version += 1 << 24;
    view.provenance = if does_it_seem_newer { true_view.provenance.clone() } else { Default::default() };
    view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
    assert_eq!(view.label().supersedes(&true_view.label()), does_it_seem_newer);
    lost.save_view(&view).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());

    if does_it_seem_newer {
        wait_for_answer(&cluster, 1, "lost", "ok").await;
        assert_eq!(ask_for_metrics(&cluster, 1, &leaked).await, "credential_revoked");
    }
    wait_for_answer(&cluster, 2, &leaked, "credential_revoked").await;
    wait_for_answer(&cluster, 2, &heir, "ok").await;
}

#[tokio::test]
async fn a_node_that_takes_a_lost_view_keeps_its_revocations() {
    meet_a_lost_view(true).await;
}

#[tokio::test]
async fn a_node_with_a_lost_view_learns_of_revocations_from_a_peer_whose_view_it_does_not_take() {
    meet_a_lost_view(false).await;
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

fn add_move(view: &mut View) {
    let mut provenance = serde_json::to_value(&view.provenance).unwrap();
    provenance["moves"] = serde_json::json!([{ "term": 1, "index": 1 }]);
    view.provenance = serde_json::from_value(provenance).unwrap();
}

/// Each of them has made one change, of which the directory knows nothing.
fn add_leaders(view: &mut View, count: u64) {
    let mut provenance = serde_json::to_value(&view.provenance).unwrap();
    view.version += 1000;
    provenance["tenures"] = (1..=count).map(|it| serde_json::json!([view.version + it, it])).collect();
    view.version += count;
    view.provenance = serde_json::from_value(provenance).unwrap();
}

#[tokio::test]
async fn a_confirmed_voter_disputes_a_token_that_was_lost_with_a_move_and_64_leaders() {
    let (mut cluster, kept) = start_with_a_leaked_token().await;
    change_view(&mut cluster, 1, |view| {
        add_move(view);
        add_leaders(view, 64);
        view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
    })
    .await;
    wait_for_answer(&cluster, 1, &kept, "ok").await;
    wait_for_answer(&cluster, 1, "lost", "directory_unavailable").await;
}

/// Two validators that know of a token, and a directory that is down.
async fn start_without_a_directory() -> (TestCluster, String) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, validators: 2, ..Spec::new(1) }).await;
    let token = issue_admin(&cluster, "kept", Some(1)).await;
    issue_admin(&cluster, "later", Some(2)).await;
    cluster.local.kill_all();
    (cluster, token)
}

#[tokio::test]
async fn an_unconfirmed_peer_disputes_a_token_that_was_lost_with_64_leaders() {
    let (mut cluster, kept) = start_without_a_directory().await;
    change_view(&mut cluster, 1, |view| {
        add_leaders(view, 64);
        view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
    })
    .await;
    cluster.local.node_mut(2).start().unwrap();
    wait_for_answer(&cluster, 1, &kept, "ok").await;
    wait_for_answer(&cluster, 1, "lost", "directory_unavailable").await;
}

/// The revocation shows when the second validator has had the first one's answer.
#[tokio::test]
async fn a_node_takes_no_token_from_a_peer_whose_era_the_directory_has_lost() {
    let (mut cluster, kept) = start_without_a_directory().await;
    change_view(&mut cluster, 1, |view| {
        add_leaders(view, 1);
        let mut provenance = serde_json::to_value(&view.provenance).unwrap();
        provenance["era"]["number"] = 1.into();
        view.provenance = serde_json::from_value(provenance).unwrap();
        view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
        view.revoked.insert(Credential::hash(&kept));
    })
    .await;
    cluster.local.node_mut(2).start().unwrap();
    wait_for_answer(&cluster, 2, &kept, "credential_revoked").await;
    assert_ne!(ask_for_metrics(&cluster, 2, "lost").await, "ok", "the lost view has spread");

    cluster.local.node_mut(0).start().unwrap();
    let heir = issue_admin(&cluster, "heir", Some(2)).await;
    wait_for_answer(&cluster, 2, &heir, "ok").await;
    wait_for_answer(&cluster, 1, "lost", "directory_unavailable").await;
}

#[tokio::test]
async fn a_peer_that_has_missed_100_leaders_casts_no_doubt_on_a_newer_token() {
    let (mut cluster, kept) = start_without_a_directory().await;
    let mut newer = None;
    // The move keeps this peer from catching up, and the revocation shows when it has been asked.
    change_view(&mut cluster, 2, |view| {
        newer = Some(view.clone());
        add_move(view);
        view.revoked.insert(Credential::hash(&kept));
    })
    .await;
    change_view(&mut cluster, 1, |view| {
        *view = newer.unwrap();
        let mut provenance = serde_json::to_value(&view.provenance).unwrap();
        let leaders = (1..=100).map(|it| serde_json::json!([view.version + it, it]));
        provenance["tenures"].as_array_mut().unwrap().extend(leaders);
        (view.version, view.provenance) = (view.version + 100, serde_json::from_value(provenance).unwrap());
        view.credentials.push(Credential::new("newer", [Scope::Admin], "newer"));
    })
    .await;
    wait_for_answer(&cluster, 1, &kept, "credential_revoked").await;
    wait_for_answer(&cluster, 1, "newer", "ok").await;
}

/// The validator's view has a move of the directory and an admin's token, both of which the directory has lost. Returns once
/// the validator has heard of a later revocation.
async fn revoke_beside_a_lost_move() -> TestCluster {
    let (mut cluster, leaked) = start_with_a_leaked_token().await;
    change_view(&mut cluster, 1, |view| {
        add_move(view);
        view.credentials.push(Credential::new("lost", [Scope::Admin], "lost"));
    })
    .await;
    cluster.admin(0).revoke("leaked").await.unwrap();
    wait_for_answer(&cluster, 1, &leaked, "credential_revoked").await;
    cluster
}

#[tokio::test]
async fn a_node_that_knows_of_a_lost_move_of_the_directory_still_learns_of_revocations() {
    revoke_beside_a_lost_move().await;
}

#[tokio::test]
async fn a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked() {
    let cluster = revoke_beside_a_lost_move().await;
    // The voter confirmed this view before the revocation, and that holds until the node next asks it for a confirmation.
    let has_lapsed =
        async || (code(cluster.admin(1).credentials().await) == "directory_unavailable").then_some(());
    eventually("the confirmation to end", has_lapsed).await;
    let is_unknown = code(cluster.admin(0).revoke("lost").await) == "not_found";
    let works = ask_for_metrics(&cluster, 1, "lost").await == "ok";
    assert!(!(works && is_unknown), "the token works, and cannot be revoked");
}

#[tokio::test]
async fn a_node_that_knows_of_a_lost_move_follows_the_directory_once_the_loss_is_accepted() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, validators: 1, ..Spec::new(1) }).await;
    issue_admin(&cluster, "kept", Some(1)).await;
    let data = cluster.local.node(0).data_dir();
    let backup = data.with_extension("backup");
    cluster.local.node_mut(0).kill();
    copy(&data, &backup);
    cluster.local.node_mut(0).start().unwrap();
    let lost = issue_admin(&cluster, "lost", Some(1)).await;
    cluster.local.node_mut(0).kill();
    change_view(&mut cluster, 1, add_move).await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&backup, &data).unwrap();
    cluster.local.node_mut(0).start().unwrap();

    let vouch = VouchHere { seconds: 300, accept_loss: true, ..Default::default() };
    eventually("the directory", async || {
        cluster.admin(0).vouch_here(&vouch).await.ok()?;
        cluster.admin(0).status().await.ok()
    })
    .await;
    let heir = issue_admin(&cluster, "heir", Some(1)).await;
    wait_for_answer(&cluster, 1, &heir, "ok").await;
    assert_eq!(ask_for_metrics(&cluster, 1, &lost).await, "credential_revoked");
}

/// A loss is accepted, and a token is issued. Then the directory and the archive go back to before both, and the validator does not.
#[tokio::test]
async fn a_token_that_was_lost_with_an_era_of_the_directory_is_refused() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, validators: 1, ..Spec::new(1) }).await;
    let kept = issue_admin(&cluster, "kept", Some(1)).await;
    let dirs = [vec![cluster.local.node(0).data_dir()], cluster.local.archive_dirs().to_vec()].concat();
    let put_back = |dir: &PathBuf| {
        fs::remove_dir_all(dir).unwrap();
        copy(&dir.with_extension("backup"), dir);
    };
    cluster.local.node_mut(0).kill();
    dirs.iter().for_each(|dir| copy(dir, &dir.with_extension("backup")));
    cluster.local.node_mut(0).start().unwrap();
    issue_admin(&cluster, "given-up", Some(1)).await;
    cluster.local.node_mut(0).kill();
    put_back(&dirs[0]);
    cluster.local.node_mut(0).start().unwrap();
    let vouch = VouchHere { seconds: 300, accept_loss: true, ..Default::default() };
    let accept_loss = async || {
        cluster.admin(0).vouch_here(&vouch).await.ok()?;
        cluster.admin(0).status().await.ok()
    };
    eventually("the directory", accept_loss).await;
    let lost = issue_admin(&cluster, "lost", Some(1)).await;

    cluster.local.kill_all();
    dirs.iter().for_each(put_back);
    cluster.local.node_mut(0).start().unwrap();
    eventually("the directory", async || cluster.admin(0).status().await.ok()).await;
    cluster.local.node_mut(1).start().unwrap();
    wait_for_answer(&cluster, 1, &kept, "ok").await;
    wait_for_answer(&cluster, 1, &lost, "directory_unavailable").await;
}

/// Two of the directory's three nodes are lost for good, and so is one node of a shard that did not need them.
#[tokio::test]
async fn a_shard_can_be_vouched_for_and_read_after_the_directory_is_lost() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, ..Spec::new(6) }).await;
    let is_settled = async || cluster.admin(0).status().await.ok().filter(|status| status.settled);
    let status = eventually("the cluster to settle", is_settled).await;
    let dead = &status.directory.voters[..2];
    let shard = status.shards.iter().find(|it| dead.iter().all(|node| !it.voters.contains(node))).unwrap();
    let number = |node: &NodeId| node.0 as usize - 1;
    let (lost, restarted) = (&shard.voters[0], number(&shard.voters[1]));
    dead.iter().chain([lost]).for_each(|node| cluster.local.node_mut(number(node)).kill());
    cluster.local.node_mut(restarted).restart().unwrap();
    let (admin, vouch) = (cluster.admin(restarted), VouchHere { seconds: 300, ..Default::default() });
    assert_eq!(first_answer(async || admin.vouch_here(&vouch).await).await, "directory_unavailable");

    cluster.local.node_mut(restarted).set("trust_saved_credentials", true);
    cluster.local.node_mut(restarted).restart().unwrap();
    eventually("the node to take a vouch", async || admin.vouch_here(&vouch).await.ok()).await;
    let mint = cluster.sign(&with_home(shard, Draft::mint(0, vec![to(&cluster.alice, 1)])));
    cluster.via(restarted).submit(&mint).await.unwrap();
    let token = cluster.local.admin_token().unwrap();
    assert_eq!(open_feed(&cluster, restarted, &token).await, Code::Ok);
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

/// It can take no peer's view, as after following a revived directory.
#[tokio::test]
async fn a_node_with_a_view_of_another_history_finds_a_directory_whose_members_it_does_not_know() {
    return_after_every_disk_is_replaced(|view| add_leaders(view, 1)).await;
}

/// Every disk is replaced, and the operator then goes back to the first ones. To the validator, which is down meanwhile, the
/// directory's members are retired nodes, so their addresses alone do not help it.
#[tokio::test]
async fn a_node_finds_a_restored_directory_whose_members_its_given_up_view_has_retired() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { secure: true, validators: 1, ..Spec::new(3) }).await;
    let disks = [0, 1, 2, 3].map(|node| cluster.local.node(node).data_dir());
    let saved_view = |node: usize| tollgate_node::DataDir(disks[node].clone()).load().unwrap().unwrap().view;
    issue_admin(&cluster, "kept", Some(3)).await;
    cluster.local.kill_all();
    disks[..3].iter().for_each(|disk| copy(disk, &disk.with_extension("backup")));
    cluster.local.start().await.unwrap();
    for number in 0..3 {
        replace_disk(&mut cluster, number).await;
    }
    let lost = issue_admin(&cluster, "lost", Some(3)).await;
    cluster.local.kill_all();
    let given_up = saved_view(3);

    for (node, disk) in disks[..3].iter().enumerate() {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(disk.with_extension("backup"), disk).unwrap();
        cluster.local.node_mut(node).start().unwrap();
    }
    let vouch = VouchHere { seconds: 300, accept_loss: true, ..Default::default() };
    eventually("the directory", async || {
        for node in 0..3 {
            cluster.admin(node).vouch_here(&vouch).await.ok()?;
        }
        cluster.admin(0).status().await.ok()
    })
    .await;
    for number in saved_view(0).version..=given_up.version {
        issue_admin(&cluster, &format!("shop-{number}"), None).await;
    }
    let heir = issue_admin(&cluster, "heir", Some(0)).await;

    cluster.local.node_mut(3).start().unwrap();
    wait_for_answer(&cluster, 3, &heir, "ok").await;
    assert_ne!(ask_for_metrics(&cluster, 3, &lost).await, "ok");
    let has_reported = async || {
        cluster.admin(0).status().await.ok()?.nodes.iter().find(|it| it.id == NodeId(4) && it.up).map(drop)
    };
    eventually("the node to report", has_reported).await;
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
