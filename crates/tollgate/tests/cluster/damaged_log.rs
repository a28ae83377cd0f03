//! A payment is on two nodes only. One stays down, and the other's log is damaged or old.

use std::{fs, path::PathBuf, time::Duration};

use tokio::time::timeout;
use tollgate_payment::Input;

use crate::support::{TestCluster, eventually};

const ABSENT: usize = 0;
const HARMED: usize = 1;
const BEHIND: usize = 2;
const BLOCK_BYTES: usize = 4096;
const STAMP_BYTES: usize = 20;

/// The byte is in the outline of the last write, which a start needs. This disk is the only one up that has the payment.
#[tokio::test]
async fn a_changed_byte_in_the_newest_log_file_loses_no_write() {
    let (mut cluster, coins) = spend_and_damage(false, |log, _| log[last_write(log) + 10] ^= 0xff).await;
    cluster.clients.remove(ABSENT);
    cluster.assert_spent(&coins).await;
}

/// The writes of the payment read as zeros, and a power cut has taken all that was not synced. The other disk with the payment
/// comes back only later.
#[tokio::test]
async fn writes_that_vanish_after_a_power_cut_are_missed() {
    let (mut cluster, coins) =
        spend_and_damage(true, |log, before_payment| log[before_payment..].fill(0)).await;
    await_words(&cluster, "may have forgotten one").await;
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
        // Those are the outlines of the first write and of the last.
        [0, last_write(&log)].into_iter().for_each(|at| log[at..at + 85].fill(0));
        fs::write(path, log).unwrap();
    }
    [HARMED, BEHIND].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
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
    await_words(&cluster, "dropping a torn write").await;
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

/// Only the first sector of a further write has reached the disk.
fn tear(log: &mut [u8], _: usize) {
    let end = used_bytes(log);
    let write = u64::from_le_bytes(*log[end - STAMP_BYTES..].first_chunk().unwrap()) + 1;
    let block = (end / BLOCK_BYTES) as u32;
    let fields = borsh::to_vec(&(write, block, block + 1)).unwrap();
    let sector = [&[0x5a; 512 - STAMP_BYTES][..], &fields, &crc32fast::hash(&fields).to_le_bytes()].concat();
    log[end..end + 512].copy_from_slice(&sector);
}

/// `damage` gets the log, and its length before the coins were spent. All nodes but the absent one then start again.
async fn spend_and_damage(
    cuts_power: bool,
    damage: impl FnOnce(&mut [u8], usize),
) -> (TestCluster, Vec<Input>) {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(3).await;
    cluster.local.node_mut(BEHIND).kill();
    let path: PathBuf = cluster.local.node(HARMED).data_dir().join("log/0000000000000001.raftlog");
    // These files are not synced with each write, so a power cut can set them back.
    let outlines = ["outline-0", "outline-1"].map(|name| cluster.local.node(HARMED).data_dir().join(name));
    let outlines = outlines.map(|path| (fs::read(&path).unwrap(), path));
    let before_payment = used_bytes(&fs::read(&path).unwrap());
    cluster.via(ABSENT).submit(&cluster.spend(&coins)).await.unwrap();
    cluster.local.kill_all();

    let mut log = fs::read(&path).unwrap();
    damage(&mut log, before_payment);
    fs::write(&path, log).unwrap();
    if cuts_power {
        outlines.iter().for_each(|(before, path)| fs::write(path, before).unwrap());
    }
    [HARMED, BEHIND].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    (cluster, coins)
}

/// The length of the log without the blank blocks at its end, whose stamps have write 0.
fn used_bytes(log: &[u8]) -> usize {
    let is_used = |block: &[u8]| block[BLOCK_BYTES - STAMP_BYTES..][..8] != [0; 8];
    log.chunks_exact(BLOCK_BYTES).take_while(|block| is_used(block)).count() * BLOCK_BYTES
}

/// Where the last write begins, by its stamp.
fn last_write(log: &[u8]) -> usize {
    let first_block = log[used_bytes(log) - STAMP_BYTES + 8..].first_chunk().unwrap();
    u32::from_le_bytes(*first_block) as usize * BLOCK_BYTES
}

async fn await_words(cluster: &TestCluster, words: &str) {
    eventually(words, async || cluster.local.node(HARMED).log_tail(1000).contains(words).then_some(())).await;
}
