//! Two starts of one node: a copy of its disk, and a hung node that wakes after its stand-in.

use std::{fs, process::Command, time::Duration};

use tempfile::TempDir;
use tollgate_admin::NodeState;
use tollgate_client::Error;
use tollgate_local::{LocalCluster, LocalNode, Spec};

use crate::support::{PATIENCE, TestCluster, eventually, with_home};

/// Long enough for several elections.
const A_WHILE: Duration = Duration::from_secs(8);

/// A cluster folder with a copy of one node, which listens elsewhere and is not started.
async fn copy_node(cluster: &mut TestCluster, node: usize) -> (TempDir, LocalCluster) {
    let dir = tempfile::tempdir().unwrap();
    cluster.local.node_mut(node).kill();
    fs::copy(cluster.local.dir().join("local.json"), dir.path().join("local.json")).unwrap();
    let copied = Command::new("cp").arg("-R").arg(cluster.local.node(node).dir()).arg(dir.path()).status();
    assert!(copied.unwrap().success());
    cluster.local.start().await.unwrap();

    let mut copy = LocalCluster::open(dir.path()).unwrap().unwrap();
    copy.node_mut(node).binary = cluster.local.spec().binary.clone();
    copy.node_mut(node).set("api_listen", "127.0.0.1:0");
    copy.node_mut(node).set("peer_listen", "127.0.0.1:0");
    (dir, copy)
}

/// A copy that passes for the node itself, as that of a cloned machine would.
async fn back_up(cluster: &mut TestCluster, node: usize) -> (TempDir, LocalCluster) {
    let (dir, copy) = copy_node(cluster, node).await;
    move_disk(&copy, node);
    (dir, copy)
}

fn move_disk(cluster: &LocalCluster, node: usize) {
    let node = cluster.node(node);
    let moved = Command::new(&node.binary).args(["node", "move-disk"]).arg(node.data_dir()).status();
    assert!(moved.unwrap().success());
}

#[tokio::test]
async fn a_copy_that_is_opened_elsewhere_joins_as_a_new_node() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(12).await;
    let (_dir, mut copy) = copy_node(&mut cluster, 2).await;
    cluster.local.node_mut(2).kill();
    copy.node_mut(2).settings.clone_from(&cluster.local.node(2).settings);
    copy.node_mut(2).start().unwrap();
    copy.wait_until_ready().await.unwrap();
    assert_eq!(cluster.admin(2).stats().await.unwrap().id, 4);
    assert!(copy.node(2).data_dir().join("set-aside/identity").exists());
    // If that folder were put back with the token, its next join would give the new ID to an empty disk.
    assert!(!copy.node(2).data_dir().join("set-aside/join-token").exists());
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_moved_disk_that_a_shard_cannot_do_without_is_kept() {
    // With two nodes, each group has one replica.
    let mut cluster = TestCluster::start_as(Spec::new(2)).await;
    let coins = cluster.coins(12).await;
    let node = cluster.local.node_mut(1);
    node.kill();
    fs::rename(node.data_dir(), node.dir().join("moved")).unwrap();
    std::os::unix::fs::symlink("moved", node.data_dir()).unwrap();
    node.start().unwrap();
    let says_why = async || {
        cluster.admin(1).own_alarms().await.err()?.to_string().contains("no majority up").then_some(())
    };
    eventually("an explanation", says_why).await;

    cluster.local.node_mut(1).kill();
    move_disk(&cluster.local, 1);
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_cluster_whose_disks_have_all_moved_keeps_them_and_waits_for_the_command() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(12).await;
    cluster.local.kill_all();
    for node in cluster.local.nodes_mut() {
        fs::rename(node.data_dir(), node.dir().join("moved")).unwrap();
        std::os::unix::fs::symlink("moved", node.data_dir()).unwrap();
        node.start().unwrap();
    }
    for node in 0..3 {
        let says_why = async || {
            cluster.admin(node).own_alarms().await.err()?.to_string().contains("move-disk").then_some(())
        };
        eventually("an explanation", says_why).await;
    }
    cluster.local.kill_all();
    (0..3).for_each(|node| move_disk(&cluster.local, node));
    cluster.local.start().await.unwrap();
    assert_eq!(cluster.admin(2).stats().await.unwrap().id, 3);
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_hung_node_that_wakes_after_its_stand_in_counts_for_nothing_and_exits() {
    let (holder, hung, laggard) = (0, 1, 2);
    let mut cluster = TestCluster::start().await;
    let (_dir, mut stand_in) = back_up(&mut cluster, hung).await;
    let coins = cluster.coins(1).await;

    cluster.local.node_mut(hung).pause();
    stand_in.node_mut(hung).start().unwrap();
    stand_in.wait_until_ready().await.unwrap();
    cluster.local.node_mut(laggard).pause();
    // Only then have the links to the laggard timed out, so that the payment cannot wait in its sockets.
    tokio::time::sleep(A_WHILE).await;
    cluster.via(holder).submit(&cluster.spend(&coins)).await.unwrap();

    // The two that are awake now are a majority, and neither has heard of the payment.
    cluster.local.node_mut(holder).pause();
    stand_in.node_mut(hung).pause();
    cluster.local.node_mut(hung).resume();
    cluster.local.node_mut(laggard).resume();
    let answer = cluster.via(laggard).with_deadline(A_WHILE).submit(&cluster.spend(&coins)).await;
    assert!(matches!(answer, Err(Error::InDoubt(..))), "the second spend was answered with {answer:?}");
    let woken = cluster.local.node_mut(hung);
    assert_eq!(woken.wait_for_exit(PATIENCE).await.expect("it must exit").code(), Some(3));
    assert!(woken.log_tail(5).contains("superseded"), "{}", woken.log_tail(5));

    cluster.local.node_mut(holder).resume();
    stand_in.kill_all();
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins).await;
    cluster.audit().await;
}

#[tokio::test]
async fn a_superseded_process_that_is_restarted_does_not_oust_its_successor() {
    let mut cluster = TestCluster::start().await;
    let (_dir, mut earlier) = back_up(&mut cluster, 1).await;
    cluster.local.node_mut(1).kill();
    earlier.node_mut(1).start().unwrap();
    earlier.wait_until_ready().await.unwrap();
    earlier.node_mut(1).pause();
    cluster.local.start().await.unwrap();
    let earlier = earlier.node_mut(1);
    earlier.resume();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit").code(), Some(3));

    earlier.start().unwrap();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit again").code(), Some(3));
    assert!(cluster.local.node_mut(1).is_running());
    cluster.local.node_mut(1).kill();
    earlier.start().unwrap();
    earlier.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn nor_does_it_oust_a_successor_at_another_address() {
    let mut cluster = TestCluster::start().await;
    let (_dir, mut later) = back_up(&mut cluster, 1).await;
    eventually("leave to restart", async || cluster.admin(0).check_restartable().await.ok()).await;
    cluster.local.node_mut(1).pause();
    let address = format!("{}:7309", cluster.local.node(1).peer_listen.ip());
    ["peer_listen", "peer_address"].iter().for_each(|key| later.node_mut(1).set(key, &address));
    later.node_mut(1).start().unwrap();
    later.wait_until_ready().await.unwrap();
    let earlier = cluster.local.node_mut(1);
    earlier.resume();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit").code(), Some(3));
    eventually("the new address", async || {
        (cluster.admin(0).status().await.ok()?.nodes[1].peer_address == address).then_some(())
    })
    .await;

    let earlier = cluster.local.node_mut(1);
    earlier.start().unwrap();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit again").code(), Some(3));
    assert!(later.node_mut(1).is_running());
}

/// The first process saw the shard split off, and once took that as proof that no replica of it had to rejoin.
#[tokio::test]
async fn a_hung_node_does_not_count_as_the_new_member_that_its_stand_in_has_become() {
    let (hung, holder, laggard) = (0, 1, 2);
    let mut cluster = TestCluster::start().await;
    let (_dir, mut stand_in) = back_up(&mut cluster, hung).await;
    let (founding, admin) = (cluster.shards().await, cluster.admin(holder));
    for _ in 0..12 {
        cluster.coin_on(&founding[0], &cluster.alice).await;
    }
    let mut settings = admin.status().await.unwrap().settings;
    (settings.split_coins, settings.grace_s, settings.moves_per_node, settings.balancing) =
        (10, 3, 16, false);
    admin.configure(&settings).await.unwrap();
    let new_shard =
        async || Some(cluster.shards().await).filter(|it| it.len() > founding.len())?.get(1).cloned();
    let new_shard = eventually("a split", new_shard).await;
    let coin = cluster.coin_on(&new_shard, &cluster.alice).await;
    let [first, second] = [(); 2].map(|()| cluster.sign(&with_home(&new_shard, cluster.draft(&[coin]))));

    let spare = cluster.local.add_node().unwrap();
    cluster.local.start().await.unwrap();
    cluster.local.node_mut(hung).pause();
    let is_repaired = async || {
        let status = admin.status().await.ok()?;
        let mut groups = status.shards.iter().chain([&status.directory]);
        groups.all(|it| it.voters.iter().all(|voter| voter.0 != 1)).then_some(())
    };
    eventually("the repair", is_repaired).await;
    settings.grace_s = 600;
    eventually("a long grace", async || admin.configure(&settings).await.ok()).await;
    stand_in.node_mut(hung).start().unwrap();
    eventually("the drain to be allowed", async || admin.drain("node-4").await.ok()).await;
    let is_drained =
        async || (admin.status().await.ok()?.nodes[spare].state == NodeState::Drained).then_some(());
    eventually("the stand-in to hold every shard", is_drained).await;

    cluster.local.node_mut(laggard).pause();
    tokio::time::sleep(A_WHILE).await;
    cluster.via(holder).submit(&first).await.unwrap();

    [holder, spare].into_iter().for_each(|node| cluster.local.node_mut(node).pause());
    stand_in.node_mut(hung).pause();
    [hung, laggard].into_iter().for_each(|node| cluster.local.node_mut(node).resume());
    let answer = cluster.via(laggard).with_deadline(2 * A_WHILE).submit(&second).await;
    assert!(matches!(answer, Err(Error::InDoubt(..))), "the second spend was answered with {answer:?}");
}

#[tokio::test]
async fn the_earlier_twin_of_a_node_without_replicas_exits() {
    let mut cluster = TestCluster::start().await;
    let validator = cluster.local.add_node().unwrap();
    cluster.local.node_mut(validator).set("role", "validator");
    cluster.local.start().await.unwrap();
    let (_dir, mut copy) = back_up(&mut cluster, validator).await;
    let original = cluster.local.node(validator).peer_address.to_string();
    let address = format!("{}:7309", cluster.local.node(validator).peer_listen.ip());
    ["peer_listen", "peer_address"].iter().for_each(|key| copy.node_mut(validator).set(key, &address));

    cluster.local.node_mut(validator).kill();
    let earlier = copy.node_mut(validator);
    earlier.start().unwrap();
    let is_listed =
        async || earlier.log_tail(usize::MAX).contains("has this node's new addresses").then_some(());
    eventually("its announcement", is_listed).await;

    // The later one's disk has its own address, and it must not take the loss of that as proof.
    cluster.local.start().await.unwrap();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit").code(), Some(3));
    eventually("the later one's address", async || {
        (cluster.admin(0).status().await.ok()?.nodes[validator].peer_address == original).then_some(())
    })
    .await;
    assert!(cluster.local.node_mut(validator).is_running());
}

#[tokio::test]
async fn so_it_does_if_the_later_one_was_paused_when_it_woke() {
    let mut cluster = TestCluster::start().await;
    let validator = cluster.local.add_node().unwrap();
    cluster.local.node_mut(validator).set("role", "validator");
    cluster.local.start().await.unwrap();
    let (_dir, mut copy) = back_up(&mut cluster, validator).await;
    let original = cluster.local.node(validator).peer_address.to_string();
    let address = format!("{}:7309", cluster.local.node(validator).peer_listen.ip());
    ["peer_listen", "peer_address"].iter().for_each(|key| copy.node_mut(validator).set(key, &address));
    let admin = cluster.admin(0);
    let is_at = async |address: &str| {
        (admin.status().await.ok()?.nodes[validator].peer_address == address).then_some(())
    };
    let has_announced =
        |node: &LocalNode| node.log_tail(usize::MAX).contains("has this node's new addresses").then_some(());

    cluster.local.node_mut(validator).kill();
    let earlier = copy.node_mut(validator);
    earlier.start().unwrap();
    eventually("the first announcement", async || has_announced(earlier)).await;
    earlier.pause();
    cluster.local.start().await.unwrap();
    let later = cluster.local.node_mut(validator);
    eventually("the second announcement", async || has_announced(later)).await;
    eventually("the later one's address", async || is_at(&original).await).await;
    later.pause();
    earlier.resume();
    eventually("the earlier one's address", async || is_at(&address).await).await;

    later.resume();
    assert_eq!(earlier.wait_for_exit(PATIENCE).await.expect("it must exit").code(), Some(3));
    eventually("the later one's address again", async || is_at(&original).await).await;
    assert!(later.is_running());
}
