//! A payment is on two nodes only. One stays down, and the other's log is damaged or old.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use tokio::time::timeout;
use tollgate_admin::{Error, Vouch, VouchHere};
use tollgate_payment::Input;

use crate::support::{TestCluster, eventually};

const ABSENT: usize = 0;
const HARMED: usize = 1;
const BEHIND: usize = 2;

const VOUCH: VouchHere = VouchHere { shard: None, seconds: 600, accept_loss: false };

/// The byte is in a write's own record. The payment's writes come after it, and this disk is the only one up that has them.
#[tokio::test]
async fn a_changed_byte_in_the_newest_log_file_loses_no_write() {
    let (mut cluster, coins) =
        spend_and_damage(false, |log, before_payment| log[before_payment - 1] ^= 0xff).await;
    await_words(&cluster, "had been synced. Rebuilding the log").await;
    for node in [HARMED, BEHIND] {
        eventually("a vouch", async || cluster.admin(node).vouch_here(&VOUCH).await.ok()).await;
    }
    cluster.clients.remove(ABSENT);
    cluster.assert_spent(&coins).await;
}

/// The writes of the payment read as zeros, and a power cut has taken all that was not synced. The operator vouches in good
/// faith, and only then does the other disk with the payment come back.
#[tokio::test]
async fn writes_that_vanish_after_a_power_cut_are_put_back_or_missed() {
    let (mut cluster, coins) =
        spend_and_damage(true, |log, before_payment| log[before_payment..].fill(0)).await;
    for node in [HARMED, BEHIND] {
        // A node that has missed entries refuses.
        let has_answered = async || {
            matches!(cluster.admin(node).vouch_here(&VOUCH).await, Ok(()) | Err(Error::Refused { .. }))
                .then_some(())
        };
        eventually("an answer to the vouch", has_answered).await;
    }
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
    for node in [HARMED, BEHIND] {
        eventually("a vouch", async || cluster.admin(node).vouch_here(&VOUCH).await.ok()).await;
    }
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
    for node in [HARMED, BEHIND] {
        eventually("a vouch", async || cluster.admin(node).vouch_here(&VOUCH).await.ok()).await;
    }
    cluster.clients.remove(ABSENT);
    cluster.assert_spent(&coins).await;
}

#[tokio::test]
async fn a_node_that_is_told_that_its_disk_is_old_takes_no_vouch_until_it_has_caught_up() {
    let (cluster, coins) = spend_and_roll_back().await;
    expect_refusals_until_caught_up(cluster, &coins).await;
}

#[tokio::test]
async fn an_operator_who_accepts_the_loss_can_vouch_for_an_old_disk() {
    let (cluster, _) = spend_and_roll_back().await;
    let last_resort = VouchHere { accept_loss: true, ..VOUCH };
    // Each shard's peer reports the unknown start, but only the first report is a new doubt that voids a vouch.
    for node in [HARMED, BEHIND] {
        eventually("a vouch", async || cluster.admin(node).vouch_here(&last_resort).await.ok()).await;
    }
    let is_ready = async || cluster.admin(HARMED).is_ready().await.then_some(());
    eventually("the node to rejoin", is_ready).await;
}

async fn expect_refusals_until_caught_up(mut cluster: TestCluster, coins: &[Input]) {
    // The second start finds nothing wrong, and must remember.
    for _start in 0..2 {
        let refusal =
            eventually("an answer", async || match cluster.admin(HARMED).vouch_here(&VOUCH).await {
                Ok(()) => panic!("the vouch was taken"),
                Err(Error::Refused { code, .. }) => Some(code),
                Err(_) => None,
            });
        assert_eq!(refusal.await, "disk_in_doubt");
        let name = &cluster.local.node(HARMED).name;
        let is_told = async || {
            let starts = cluster.admin(BEHIND).starts(Some(name)).await.ok()?;
            let refusal = cluster
                .admin(BEHIND)
                .vouch(&Vouch { starts, seconds: 600 })
                .await
                .expect_err("the vouch was taken");
            refusal.to_string().contains("takes no vouch").then_some(())
        };
        eventually("the refusal to reach another node", is_told).await;
        cluster.local.node_mut(HARMED).restart().unwrap();
    }

    cluster.local.start().await.unwrap();
    cluster.admin(HARMED).vouch_here(&VOUCH).await.unwrap();
    cluster.assert_spent(coins).await;
}

/// Restores a copy from before a start that the lagging node knows of. All nodes but the absent one then start again.
async fn spend_and_roll_back() -> (TestCluster, Vec<Input>) {
    let mut cluster = TestCluster::unwitnessed().await;
    let (data, backups) =
        (cluster.local.node(HARMED).data_dir(), tempfile::tempdir_in(cluster.local.dir()).unwrap());
    cluster.local.node_mut(HARMED).kill();
    assert!(
        Command::new("cp").arg("-R").arg(&data).arg(backups.path().join("data")).status().unwrap().success()
    );
    cluster.local.start().await.unwrap();
    let coins = cluster.coins(3).await;
    cluster.local.node_mut(BEHIND).kill();
    cluster.via(ABSENT).submit(&cluster.spend(&coins)).await.unwrap();
    cluster.local.kill_all();

    fs::remove_dir_all(&data).unwrap();
    fs::rename(backups.path().join("data"), &data).unwrap();
    [HARMED, BEHIND].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    await_words(&cluster, "this disk is old").await;
    (cluster, coins)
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
