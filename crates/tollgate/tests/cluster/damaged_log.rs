//! A payment is on two nodes only. One stays down, and the other's log is damaged or old.

use std::{fs, path::PathBuf, time::Duration};

use tokio::time::timeout;
use tollgate_payment::Input;

use crate::support::{TestCluster, eventually};

const ABSENT: usize = 0;
const HARMED: usize = 1;
const BEHIND: usize = 2;

/// The byte is in a write's own record. The payment's writes come after it, and this disk is the only one up that has them.
#[tokio::test]
async fn a_changed_byte_in_the_newest_log_file_loses_no_write() {
    let (mut cluster, coins) =
        spend_and_damage(false, |log, before_payment| log[before_payment - 1] ^= 0xff).await;
    await_words(&cluster, "had been synced. Rebuilding the log").await;
    cluster.clients.remove(ABSENT);
    cluster.assert_spent(&coins).await;
}

/// The writes of the payment read as zeros, and a power cut has taken all that was not synced. The other disk with the payment
/// comes back only later.
#[tokio::test]
async fn writes_that_vanish_after_a_power_cut_are_put_back_or_missed() {
    let (mut cluster, coins) =
        spend_and_damage(true, |log, before_payment| log[before_payment..].fill(0)).await;
    // A node answers this only once it has read its log.
    eventually("the start", async || cluster.admin(HARMED).stats().await.ok()).await;
    // A node that claims to have missed nothing must prove it without the absent one, however long that takes.
    let log = cluster.local.node(HARMED).log_tail(100_000);
    if !["Setting this replica aside", "may have forgotten one"].iter().any(|it| log.contains(it)) {
        cluster.clients.remove(ABSENT);
        return cluster.assert_spent(&coins).await;
    }
    let again = cluster.spend(&coins);
    let outcome = timeout(Duration::from_secs(5), cluster.via(BEHIND).submit(&again)).await;
    assert!(!matches!(outcome, Ok(Ok(_))), "the coins were spent twice");
    cluster.local.node_mut(ABSENT).start().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spent(&coins).await;
}

/// Every shard has a replica on both nodes, so the ledger would have no majority if they set everything aside.
#[tokio::test]
async fn two_nodes_with_damaged_logs_keep_their_votes_and_the_ledger_goes_on() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(3).await;
    cluster.via(ABSENT).submit(&cluster.spend(&coins)).await.unwrap();
    for node in [HARMED, BEHIND] {
        cluster.local.node_mut(node).kill();
        let path = cluster.local.node(node).data_dir().join("log/0000000000000001.raftlog");
        let mut log = fs::read(&path).unwrap();
        // That is the file's header and that of its first write.
        log[..85].fill(0);
        fs::write(path, log).unwrap();
    }
    [HARMED, BEHIND].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    await_words(&cluster, "Rebuilding the log").await;
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spent(&coins).await;
    cluster.coins(3).await;
}

#[tokio::test]
async fn a_write_that_is_torn_by_a_power_cut_costs_nothing() {
    expect_no_cost_of_a_torn_write(true).await;
}

#[tokio::test]
async fn a_write_that_is_torn_without_a_reboot_costs_nothing() {
    expect_no_cost_of_a_torn_write(false).await;
}

async fn expect_no_cost_of_a_torn_write(cuts_power: bool) {
    let (mut cluster, coins) = spend_and_damage(cuts_power, tear).await;
    await_words(&cluster, "cutting off the unreadable end").await;
    cluster.clients.remove(ABSENT);
    cluster.assert_spent(&coins).await;
}

/// The copy is from before a start that the lagging node knows of.
#[tokio::test]
async fn a_node_on_an_old_disk_counts_for_nothing_until_it_has_caught_up() {
    let mut cluster = TestCluster::start().await;
    cluster.back_up().await;
    let coins = cluster.coins(3).await;
    cluster.local.node_mut(BEHIND).kill();
    let [first, rival] = [(); 2].map(|()| cluster.spend(&coins));
    cluster.via(ABSENT).submit(&first).await.unwrap();
    cluster.local.kill_all();

    cluster.swap_disk_of(HARMED);
    cluster.local.node_mut(BEHIND).start().unwrap();
    // The second start must not take the disk for current either.
    for asked in [HARMED, BEHIND] {
        cluster.wait_until_a_loss_is_noticed().await;
        cluster.assert_refuses(asked, first.id(), &rival).await;
        cluster.local.node_mut(HARMED).restart().unwrap();
    }
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins).await;
}

fn tear(log: &mut Vec<u8>, _: usize) {
    // The last write may itself end in zeros.
    let end = used_bytes(log) + 8;
    log.resize(log.len().max(end + 40), 0);
    log[end..end + 40].fill(0x5a);
}

/// `damage` gets the log, and its length before the coins were spent. All nodes but the absent one then start again.
async fn spend_and_damage(
    cuts_power: bool,
    damage: impl FnOnce(&mut Vec<u8>, usize),
) -> (TestCluster, Vec<Input>) {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(3).await;
    cluster.local.node_mut(BEHIND).kill();
    let path: PathBuf = cluster.local.node(HARMED).data_dir().join("log/0000000000000001.raftlog");
    // This file is not synced with each write, so a power cut can set it back.
    let synced = cluster.local.node(HARMED).data_dir().join("synced");
    let synced_before = fs::read(&synced).unwrap();
    let before_payment = used_bytes(&fs::read(&path).unwrap());
    cluster.via(ABSENT).submit(&cluster.spend(&coins)).await.unwrap();
    cluster.local.kill_all();

    let mut log = fs::read(&path).unwrap();
    damage(&mut log, before_payment);
    fs::write(&path, log).unwrap();
    if cuts_power {
        fs::write(synced, synced_before).unwrap();
    }
    [HARMED, BEHIND].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    (cluster, coins)
}

/// The length of the log without the space that was preallocated at its end.
fn used_bytes(log: &[u8]) -> usize {
    log.iter().rposition(|&byte| byte != 0).unwrap() + 1
}

async fn await_words(cluster: &TestCluster, words: &str) {
    eventually(words, async || cluster.local.node(HARMED).log_tail(1000).contains(words).then_some(())).await;
}
