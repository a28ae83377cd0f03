//! A payment is on two nodes only. One stays down, and the other's log is damaged.

use std::{fs, path::PathBuf};

use tollgate_admin::{Error, Vouch};
use tollgate_payment::Input;

use crate::support::{TestCluster, eventually};

const ABSENT: usize = 0;
const HARMED: usize = 1;
const BEHIND: usize = 2;

#[tokio::test]
async fn a_flipped_bit_in_the_newest_log_file_is_damage() {
    let (mut cluster, coins) = spend_and_damage(|log, before_payment| log[before_payment - 1] ^= 1).await;

    await_words(&cluster, "had been synced. Setting it aside").await;

    // The damaged disk is gone, so there is nothing false to vouch for.
    cluster.local.node_mut(ABSENT).start().unwrap();
    for node in [ABSENT, BEHIND] {
        eventually("a vouch", async || cluster.admin(node).vouch_here(600).await.ok()).await;
    }
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spent(&coins).await;
}

#[tokio::test]
async fn a_node_with_a_torn_write_takes_no_vouch_until_it_has_caught_up() {
    let (mut cluster, coins) = spend_and_damage(|log, _| {
        // The last write may itself end in zeros.
        let end = used_bytes(log) + 8;
        log.resize(log.len().max(end + 40), 0);
        log[end..end + 40].fill(0x5a);
    })
    .await;

    // The second start finds nothing more to cut off, and must remember.
    for _start in 0..2 {
        await_words(&cluster, "takes no vouch").await;
        let refusal = eventually("an answer", async || match cluster.admin(HARMED).vouch_here(600).await {
            Ok(()) => panic!("the vouch was taken"),
            Err(Error::Refused { code, .. }) => Some(code),
            Err(_) => None,
        });
        assert_eq!(refusal.await, "torn_write");
        let by_name = Vouch { node: Some(cluster.local.node(HARMED).name.clone()), seconds: 600 };
        let is_told = async || {
            let refusal = cluster.admin(BEHIND).vouch(&by_name).await.expect_err("the vouch was taken");
            refusal.to_string().contains("takes no vouch").then_some(())
        };
        eventually("the refusal to reach another node", is_told).await;
        cluster.local.node_mut(HARMED).restart().unwrap();
    }

    cluster.local.start().await.unwrap();
    await_words(&cluster, "nothing is missing").await;
    cluster.admin(HARMED).vouch_here(1).await.unwrap();
    cluster.assert_spent(&coins).await;
}

/// `damage` gets the log, and its length before the coins were spent. All nodes but the absent one then start again.
async fn spend_and_damage(damage: impl FnOnce(&mut Vec<u8>, usize)) -> (TestCluster, Vec<Input>) {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(3).await;
    cluster.local.node_mut(BEHIND).kill();
    let path: PathBuf = cluster.local.node(HARMED).data_dir().join("log/0000000000000001.raftlog");
    let before_payment = used_bytes(&fs::read(&path).unwrap());
    cluster.via(ABSENT).submit(&cluster.spend(&coins)).await.unwrap();
    cluster.local.kill_all();

    let mut log = fs::read(&path).unwrap();
    damage(&mut log, before_payment);
    fs::write(&path, log).unwrap();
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
