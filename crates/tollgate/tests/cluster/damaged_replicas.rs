//! Damage to one replica's files costs that replica, and not its node.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf};

use tollgate_local::Spec;
use tollgate_payment::Input;

use crate::support::{TestCluster, eventually};

/// The node's checkpoints, with the directory's last.
async fn checkpoints(cluster: &TestCluster, node: usize) -> Vec<PathBuf> {
    let list = async || {
        let files = fs::read_dir(cluster.local.node(node).data_dir().join("checkpoints")).ok()?;
        let mut paths =
            Vec::from_iter(files.flatten().map(|it| it.path()).filter(|it| it.extension().is_none()));
        paths.sort_by_key(|path| (path.to_string_lossy().contains("/directory"), path.clone()));
        (paths.len() == 7).then_some(paths)
    };
    eventually("a checkpoint of every group", list).await
}

fn flip(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    bytes[20] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// A coin in each shard.
async fn coins(cluster: &TestCluster) -> Vec<Input> {
    let mut coins = Vec::new();
    for shard in cluster.shards().await {
        coins.push(cluster.coin_on(&shard, &cluster.alice).await);
    }
    coins
}

#[tokio::test]
async fn every_node_may_lose_a_replica_and_its_view_at_once_if_no_group_loses_two() {
    let mut cluster = TestCluster::start().await;
    let (spent, unspent) = (coins(&cluster).await, cluster.coins(30).await);
    cluster.assert_spendable(&spent).await;
    let files =
        [checkpoints(&cluster, 0).await, checkpoints(&cluster, 1).await, checkpoints(&cluster, 2).await];
    cluster.local.kill_all();
    flip(&files[0][0]);
    fs::remove_file(&files[1][1]).unwrap();
    flip(&files[2][6]);
    flip(&cluster.local.node(0).data_dir().join("view"));
    fs::remove_file(cluster.local.node(1).data_dir().join("view")).unwrap();
    flip(&cluster.local.node(2).data_dir().join("identity"));

    cluster.local.start().await.unwrap();
    for node in 0..3 {
        assert_eq!(cluster.admin(node).stats().await.unwrap().id as usize, node + 1);
        checkpoints(&cluster, node).await;
    }
    cluster.assert_spent(&spent).await;
    cluster.assert_spendable(&unspent).await;
    assert_eq!(cluster.audit().await.unspent, 360);
}

/// A start must restore the files that it misses, or the next round would lose both of each.
#[tokio::test]
async fn every_node_may_lose_its_small_files_at_once_and_then_their_spares() {
    let mut cluster = TestCluster::start().await;
    let (spent, unspent) = (cluster.coins(3).await, cluster.coins(3).await);
    cluster.assert_spendable(&spent).await;
    let own = ["identity", "place", "format", "checkpointed", "history/manifest"].map(String::from);
    let spares = own.clone().map(|name| format!("{}-spare", name.trim_start_matches("history/")));
    for names in [own, spares] {
        cluster.local.kill_all();
        for (number, node) in cluster.local.nodes().iter().enumerate() {
            for path in names.iter().map(|name| node.data_dir().join(name)) {
                if number == 0 { fs::write(path, [0; 8192]) } else { fs::remove_file(path) }.unwrap();
            }
        }
        cluster.local.start().await.unwrap();
        for node in 0..3 {
            assert_eq!(cluster.admin(node).stats().await.unwrap().id as usize, node + 1);
            for name in ["identity", "identity-spare"] {
                let mode = cluster.local.node(node).data_dir().join(name).metadata().unwrap().mode();
                assert_eq!(mode & 0o077, 0, "others may read {name}");
            }
        }
    }
    cluster.assert_spent(&spent).await;
    cluster.assert_spendable(&unspent).await;
}

/// Were it to start again from the shard's first state, it would accept every mint a second time.
#[tokio::test]
async fn the_only_replica_of_a_shard_does_not_come_back_empty() {
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    let (_, files) = (coins(&cluster).await, checkpoints(&cluster, 0).await);
    cluster.local.kill_all();
    flip(&files[0]);
    for _start in 0..2 {
        cluster.local.node_mut(0).restart().unwrap();
        let others_lead = async || {
            let shards = cluster.admin(0).status().await.ok()?.shards;
            shards[1..].iter().all(|it| it.leader.is_some()).then_some(())
        };
        eventually("the other shards to have leaders", others_lead).await;
        let log = cluster.local.node(0).log_tail(1000);
        let since_start = log.rsplit("starting name").next().unwrap();
        assert!(!since_start.contains("leading group=00000000"), "{since_start}");
    }
}

/// One holder of the payments is down, and the other has lost its replica of the first shard.
#[tokio::test]
async fn a_dropped_replica_counts_for_nothing_until_it_has_caught_up() {
    let mut cluster = TestCluster::start().await;
    let (coins, files) = (coins(&cluster).await, checkpoints(&cluster, 1).await);
    let shards = cluster.shards().await;
    cluster.local.node_mut(2).kill();
    let spends =
        Vec::from_iter(shards.iter().zip(&coins).map(|(shard, &coin)| cluster.spend_at(shard, coin)));
    for spend in &spends {
        cluster.via(0).submit(spend).await.unwrap();
    }
    cluster.local.kill_all();
    flip(&files[0]);

    [1, 2].into_iter().for_each(|node| cluster.local.node_mut(node).start().unwrap());
    let rival = |nth: usize| cluster.spend_at(&shards[nth], coins[nth]);
    let answer = cluster.via(1).submit(&rival(1)).await;
    assert!(matches!(answer, Err(tollgate_client::Error::Rejected(_))), "a sound shard said {answer:?}");
    cluster.assert_refuses(1, spends[0].id(), &rival(0)).await;
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins).await;
}
