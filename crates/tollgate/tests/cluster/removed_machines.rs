//! Once a removal has returned, no process takes the removed machine's certificate.

use std::fs;
use std::net::Ipv4Addr;
use std::time::Duration;

use tokio::time::timeout;
use tollgate_known_bug::known_bug;
use tollgate_local::{LocalNode, Spec};
use tollgate_mesh::{Channel, ChannelReader, Messages};
use tollgate_pki::{Credentials, Identity, Role};
use tollgate_topology::{Incarnation, NodeId, WitnessId};
use tollgate_witness::{ClusterId, WitnessAddress, WitnessClient};
use tollgate_witness_rules::{Asker, MarkRequest};

use crate::support::{PATIENCE, TestCluster, eventually};

const REFUSED: &str = "the certificate of node-4 is revoked";

/// The fourth node holds no replica, and is dead. Somebody has its key.
async fn cluster_and_leaked_key() -> (TestCluster, Identity) {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let key = leak_a_key(&mut cluster).await;
    (cluster, key)
}

async fn leak_a_key(cluster: &mut TestCluster) -> Identity {
    let added = cluster.local.add_node().unwrap();
    let node = cluster.local.node_mut(added);
    node.set("role", "validator");
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    node.kill();
    identity_of(node)
}

fn identity_of(process: &LocalNode) -> Identity {
    Identity::new(&Credentials::load(process.dir()).unwrap()).unwrap()
}

async fn remove(cluster: &TestCluster) {
    eventually("the removal", async || cluster.admin(0).remove("node-4").await.ok()).await;
}

/// The removal takes effect, but the command names each process that has not confirmed it.
async fn remove_despite(cluster: &TestCluster, absent: &[&str]) {
    let verdict = async || {
        let refusal = cluster.admin(0).remove("node-4").await.expect_err("it succeeded").to_string();
        let named = |name: &str| refusal.contains(&format!("{name} ("));
        let mut all = (1..=3).flat_map(|it| [format!("node-{it}"), format!("witness-{it}")]);
        all.all(|it| named(&it) == absent.contains(&&*it)).then_some(())
    };
    eventually("those that are absent to be named", verdict).await;
}

async fn dial(cluster: &TestCluster, key: &Identity, witness: usize) -> std::io::Result<ChannelReader> {
    let (address, id) = (cluster.local.witness(witness).peer_address.to_string(), cluster.ledger.id);
    let hello = ClusterId { ledger: id, epoch: 0 };
    Channel::dial(key, Ipv4Addr::UNSPECIFIED.into(), &address, Role::Witness, hello).await
}

/// Knocks at every peer port, from before its process listens, and judges the first answer.
async fn assert_refused_everywhere(cluster: &TestCluster, key: &Identity) {
    let judge = |name: &str, answer: std::io::Result<()>| match answer {
        Ok(()) => panic!("{name} has let a removed node in"),
        Err(error) => error.to_string().contains(REFUSED).then_some(()),
    };
    let both = async |number| {
        let (node, witness) = (cluster.local.node(number), cluster.local.witness(number));
        let (from, address) = (Ipv4Addr::UNSPECIFIED.into(), node.peer_address.to_string());
        let call = async || judge(&node.name, tollgate_mesh::call(key, from, &address, &[]).await.map(drop));
        let dial = async || judge(&witness.name, dial(cluster, key, number).await.map(drop));
        tokio::join!(eventually("a node's refusal", call), eventually("a witness's refusal", dial));
    };
    tokio::join!(both(0), both(1), both(2));
}

#[tokio::test]
async fn every_peer_port_refuses_a_removed_node_and_closes_its_channels() {
    let (cluster, key) = cluster_and_leaked_key().await;
    let open = eventually("a channel", async || dial(&cluster, &key, 0).await.ok()).await;
    remove(&cluster).await;
    assert_refused_everywhere(&cluster, &key).await;

    let ask_for_status = 1u8;
    open.channel.ask(&Messages::of(&ask_for_status));
    let ending = open.run(PATIENCE, |()| Ok(())).await;
    assert_ne!(ending.kind(), std::io::ErrorKind::InvalidData, "the witness has answered");
}

/// Each process runs alone, so that no other can tell it.
#[tokio::test]
async fn a_process_that_missed_the_removal_or_lost_its_disk_refuses_from_its_start() {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    cluster.local.node_mut(2).kill();
    cluster.local.witness_mut(2).kill();
    remove_despite(&cluster, &["node-3", "witness-3"]).await;
    cluster.local.cut_power();

    cluster.local.node_mut(2).start().unwrap();
    let (from, address) = (Ipv4Addr::UNSPECIFIED.into(), cluster.local.node(2).peer_address.to_string());
    let call = async || {
        let refusal = tollgate_mesh::call(&key, from, &address, &[]).await.expect_err("the node let it in");
        refusal.to_string().contains(REFUSED).then_some(())
    };
    eventually("the node's refusal", call).await;
    cluster.local.cut_power();

    fs::remove_dir_all(cluster.local.witness(1).data_dir()).unwrap();
    for witness in [2, 1, 0] {
        if witness == 0 {
            // It has only its own disk to go by.
            cluster.local.archive_dirs().iter().for_each(|store| _ = fs::remove_dir_all(store));
        }
        cluster.local.witness_mut(witness).start().unwrap();
        let dial = async || {
            let refusal = dial(&cluster, &key, witness).await.map(drop).expect_err("the witness let it in");
            refusal.to_string().contains(REFUSED).then_some(())
        };
        eventually("the witness's refusal", dial).await;
    }
}

#[tokio::test]
async fn a_removal_does_not_succeed_while_a_process_that_may_be_running_has_not_heard() {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    cluster.local.node_mut(2).pause();
    cluster.local.witness_mut(2).pause();
    let verdict = async || {
        let refusal = cluster.admin(0).remove("node-4").await.expect_err("it succeeded").to_string();
        (refusal.contains("node-3") && refusal.contains("witness-3")).then_some(())
    };
    eventually("both to be named", verdict).await;
    cluster.local.node_mut(2).resume();
    cluster.local.witness_mut(2).resume();
    remove(&cluster).await;
    assert_refused_everywhere(&cluster, &key).await;
}

/// A witness's key opens no port, but nodes must not take its answers either.
#[tokio::test(flavor = "multi_thread")]
async fn neither_a_node_that_missed_its_removal_nor_a_restore_speaks_to_a_witness() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    cluster.local.add_witness(None).unwrap();
    cluster.local.start().await.unwrap();
    cluster.local.node_mut(2).kill();
    eventually("a directory without that node", async || cluster.admin(0).status().await.ok()).await;
    let removal = cluster.local.command().args(["witness", "remove", "witness-1"]).output().unwrap();
    let said = String::from_utf8_lossy(&removal.stderr);
    assert!(said.contains("witness-1 is removed") && said.contains("node-3 ("), "{removal:?}");
    cluster.local.cut_power();

    let (removed, (greeted, mut greetings)) =
        (cluster.local.witness(0), tokio::sync::mpsc::unbounded_channel());
    let bind = async || tokio::net::TcpListener::bind(removed.peer_listen).await.ok();
    let note = move |_: ClusterId| greeted.send(()).err().map(|it| it.to_string());
    let serve = |reader: ChannelReader| reader.run(Duration::ZERO, |()| Ok(()));
    let _port =
        Channel::listen(identity_of(removed), eventually("its port", bind).await, note, serve).unwrap();
    cluster.local.node_mut(2).start().unwrap();
    let is_refused = async || {
        let witnesses = cluster.admin(2).witnesses().await.ok()?.witnesses;
        witnesses[0].trouble.as_ref()?.contains("the certificate of witness-1 is revoked").then_some(())
    };
    tokio::select! {
        () = eventually("the node to refuse it", is_refused) => {}
        Ok(_) = timeout(PATIENCE, greetings.recv()) => panic!("a node has spoken to a removed witness"),
    }
    let plan = cluster
        .local
        .command()
        .current_dir(cluster.local.dir())
        .args(["restore", "plan", "--retire"])
        .output()
        .unwrap();
    assert!(greetings.try_recv().is_err(), "a restore has spoken to a removed witness");
    assert!(
        String::from_utf8_lossy(&plan.stderr).contains("the certificate of witness-1 is revoked"),
        "{plan:?}"
    );
}

fn unmount_the_archive(cluster: &TestCluster) {
    for store in cluster.local.archive_dirs() {
        fs::rename(&store, store.with_extension("away")).unwrap();
    }
}

/// Only the first witness runs, and the other processes are paused.
fn start_a_witness_without_its_disk_and_the_archive(cluster: &mut TestCluster) {
    cluster.local.processes().for_each(LocalNode::pause);
    cluster.local.witness_mut(0).kill();
    fs::remove_dir_all(cluster.local.witness(0).data_dir()).unwrap();
    unmount_the_archive(cluster);
    cluster.local.witness_mut(0).start().unwrap();
}

/// Whether the first witness answers a request for marks from a node that says that all the founders are revoked.
async fn takes_marks_from(cluster: &TestCluster, key: &Identity) -> bool {
    let (witness, id, (sender, replies)) =
        (cluster.local.witness(0), WitnessId(1), std::sync::mpsc::channel());
    let hello = ClusterId { ledger: cluster.ledger.id, epoch: 0 };
    let client =
        WitnessClient::new(key.clone(), Ipv4Addr::UNSPECIFIED.into(), hello, move |it| _ = sender.send(it));
    client.set_addresses([WitnessAddress {
        id,
        name: witness.name.clone(),
        address: witness.peer_address.to_string(),
    }]);
    client.revoke((0..3).map(|it| cluster.local.node(it).name.clone()).collect());
    let asker = Asker { node: NodeId(4), lane: 0, incarnation: Incarnation(1) };
    // A witness answers in order.
    let ask = async || {
        client.send(id, MarkRequest { asker, number: 1, slots: Vec::new() });
        client.status(id).await.ok()
    };
    eventually("the witness's status", ask).await;
    replies.try_recv().is_ok()
}

#[tokio::test]
async fn a_witness_without_its_disk_and_the_archive_refuses_a_removed_node() {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    remove(&cluster).await;
    start_a_witness_without_its_disk_and_the_archive(&mut cluster);
    assert!(!takes_marks_from(&cluster, &key).await, "the witness let it in");

    cluster.local.processes().for_each(LocalNode::resume);
    let is_refused =
        async || dial(&cluster, &key, 0).await.err().filter(|it| it.to_string().contains(REFUSED));
    eventually("a refusal", is_refused).await;
    assert!(
        dial(&cluster, &identity_of(cluster.local.node(0)), 0).await.is_ok(),
        "it believed the removed node"
    );
}

#[tokio::test]
async fn a_node_that_missed_the_removal_and_lacks_the_archive_asks_the_witnesses() {
    assert!(!is_let_in_by_a_node_that_missed_the_removal(0).await, "the node let it in");
}

#[tokio::test]
async fn one_witness_is_enough_to_tell_a_node_of_the_removal() {
    assert!(!is_let_in_by_a_node_that_missed_the_removal(2).await, "the node let it in");
}

#[tokio::test]
async fn a_node_that_missed_the_removal_refuses_it_with_no_archive_and_no_witness() {
    let is_in = is_let_in_by_a_node_that_missed_the_removal(3).await;
    known_bug("removal-known-to-nobody-in-reach", "let it in", || assert!(!is_in, "the node let it in"));
}

async fn is_let_in_by_a_node_that_missed_the_removal(dead_witnesses: usize) -> bool {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    cluster.local.node_mut(2).kill();
    remove_despite(&cluster, &["node-3"]).await;
    (0..2).for_each(|node| cluster.local.node_mut(node).kill());
    (0..dead_witnesses).for_each(|witness| cluster.local.witness_mut(witness).kill());
    unmount_the_archive(&cluster);

    cluster.local.node_mut(2).start().unwrap();
    let (from, address) = (Ipv4Addr::UNSPECIFIED.into(), cluster.local.node(2).peer_address.to_string());
    let call = async || match tollgate_mesh::call(&key, from, &address, &[]).await {
        Ok(_) => Some(true),
        Err(refusal) => refusal.to_string().contains(REFUSED).then_some(false),
    };
    eventually("the node's answer", call).await
}

#[tokio::test]
async fn a_node_without_its_disk_and_the_archive_joins_through_no_removed_seed() {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    remove(&cluster).await;
    // Its first seed is the removed node.
    let new = cluster.local.add_node().unwrap();
    unmount_the_archive(&cluster);
    let bind = async || tokio::net::TcpListener::bind(cluster.local.node(3).peer_listen).await.ok();
    let serve = |reader: ChannelReader| reader.run(Duration::ZERO, |()| Ok(()));
    let _port = Channel::listen(key, eventually("its port", bind).await, |()| None, serve).unwrap();
    let node = cluster.local.node_mut(new);
    node.set("role", "validator");
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    let log = node.log_tail(usize::MAX);
    assert!(log.lines().any(|it| it.contains("cannot join yet") && it.contains(REFUSED)), "{log}");
}

#[tokio::test]
async fn two_removed_nodes_cannot_vouch_for_each_other() {
    let (mut cluster, key) = cluster_and_leaked_key().await;
    let second = leak_a_key(&mut cluster).await;
    // Both are dead, so this succeeds only once the first is removed.
    let other = eventually("the other removal", async || cluster.admin(0).remove("node-5").await.ok());
    tokio::join!(other, remove(&cluster));
    start_a_witness_without_its_disk_and_the_archive(&mut cluster);
    let is_in = takes_marks_from(&cluster, &key).await || takes_marks_from(&cluster, &second).await;
    known_bug("removal-known-to-nobody-in-reach", "let them in", || {
        assert!(!is_in, "the witness let them in")
    });
}

#[tokio::test]
async fn no_refusal_ends_the_wait_for_a_removal_well() {
    for code in ["no_such_route", "unavailable"] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint =
            tollgate_client::Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let body = format!(r#"{{"code":"{code}","message":"no","retry":false}}"#);
        let node = axum::Router::new().fallback((axum::http::StatusCode::NOT_FOUND, body));
        let node = tokio::spawn(axum::serve(listener, node).into_future());
        let outcome = tollgate_admin::Admin::new(endpoint).unwrap().await_removal("witness-1").await;
        assert!(outcome.is_err(), "{code}");
        node.abort();
    }
}
