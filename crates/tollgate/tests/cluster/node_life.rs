//! One node's troubles: being told to stop, a disk that is empty, damaged or too new, and too little memory.

use std::{fs, time::Duration};

use tollgate_client::Error;
use tollgate_local::Spec;
use tollgate_payment::{Draft, RetryReason};

use crate::support::{TestCluster, eventually, to, with_home};

const EXIT_WITHIN: Duration = Duration::from_secs(90);

#[tokio::test]
async fn sigterm_ends_a_node_cleanly_and_it_returns_as_itself() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(30).await;
    let node = cluster.local.node_mut(0);
    node.terminate();
    assert!(node.wait_for_exit(EXIT_WITHIN).await.unwrap().success());

    node.set("log_format", "json");
    cluster.local.start().await.unwrap();
    serde_json::from_str::<serde_json::Value>(&cluster.local.node(0).log_tail(1)).unwrap();
    assert_eq!(cluster.admin(0).stats().await.unwrap().id, 1);
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_node_with_an_empty_or_damaged_disk_joins_as_a_new_one() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(30).await;
    let data = cluster.local.node(2).data_dir();
    let damages: [&dyn Fn() -> std::io::Result<()>; 2] = [&|| fs::remove_dir_all(&data), &|| {
        ["identity", "identity-spare"].iter().try_for_each(|name| fs::write(data.join(name), [0; 100]))
    }];
    for (damage, id) in damages.into_iter().zip([4, 5]) {
        cluster.local.node_mut(2).kill();
        damage().unwrap();
        cluster.local.start().await.unwrap();
        let is_repaired = async || {
            let status = cluster.admin(2).status().await.ok()?;
            let mut groups = status.shards.iter().chain([&status.directory]);
            groups.all(|it| it.voters.len() == 3 && it.voters.iter().any(|voter| voter.0 == id)).then_some(())
        };
        eventually("the replicas to be rebuilt", is_repaired).await;
    }
    assert!(data.join("set-aside/identity").exists());
    cluster.assert_spendable(&coins).await;
    assert_eq!(cluster.audit().await.unspent, 300);
}

#[tokio::test]
async fn a_restart_is_not_allowed_from_the_moment_that_a_replica_is_gone() {
    let mut cluster = TestCluster::start().await;
    let admin = cluster.admin(0);
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
    cluster.local.node_mut(2).kill();
    assert!(admin.check_restartable().await.is_err());

    fs::remove_dir_all(cluster.local.node(2).data_dir()).unwrap();
    cluster.local.node_mut(2).start().unwrap();
    let replacement = cluster.admin(2);
    let is_allowed =
        async || (replacement.is_ready().await || admin.check_restartable().await.is_ok()).then_some(());
    eventually("either of the two to say yes", is_allowed).await;
    // If the cluster reported too early that a restart is safe, this node now waits for the lost disk for ever.
    cluster.local.node_mut(1).restart().unwrap();
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
    cluster.coins(30).await;
}

#[tokio::test]
async fn a_node_that_waits_to_join_is_alive_and_says_why_it_is_not_ready() {
    let mut cluster = TestCluster::start().await;
    cluster.local.kill_all();
    fs::remove_dir_all(cluster.local.node(2).data_dir()).unwrap();
    cluster.local.node_mut(2).start().unwrap();
    let joiner = cluster.admin(2);
    let is_explained =
        async || joiner.own_alarms().await.err()?.to_string().contains("waits to join").then_some(());
    eventually("an explanation", is_explained).await;
    assert!(joiner.is_alive().await && !joiner.is_ready().await);
}

#[tokio::test]
async fn data_of_another_version_is_refused_and_left_alone() {
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    let coins = cluster.coins(3).await;
    for file in ["identity", "format"] {
        let node = cluster.local.node_mut(0);
        node.kill();
        let path = node.data_dir().join(file);
        let original = fs::read(&path).unwrap();
        tollgate_storage::small_file::save(&path, 999, &[]).unwrap();
        node.start().unwrap();
        assert!(!node.wait_for_exit(EXIT_WITHIN).await.unwrap().success());
        assert!(node.log_tail(1).contains("its version is 999"), "{}", node.log_tail(1));
        fs::write(path, original).unwrap();
    }
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_node_at_its_memory_limit_refuses_more_coins_and_serves_the_rest() {
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    let coins = cluster.coins(2).await;
    assert!(cluster.admin(0).metrics().await.unwrap().contains("\ntollgate_full 0\n"));
    cluster.local.node_mut(0).set("memory_limit", "1MiB");
    cluster.local.node_mut(0).restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();

    let is_refused = async || {
        let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 10)]));
        let answer = cluster.via(0).with_deadline(Duration::from_secs(1)).submit(&mint).await;
        matches!(answer, Err(Error::InDoubt(why)) if why.contains(&RetryReason::LedgerFull.to_string()))
            .then_some(())
    };
    eventually("a refusal", is_refused).await;
    assert!(cluster.admin(0).metrics().await.unwrap().contains("\ntollgate_full 1\n"));
    cluster.accept_all(&[cluster.spend(&coins)]).await;
}

#[tokio::test]
async fn a_full_follower_stops_the_growth_of_its_shards_until_it_has_room() {
    let mut cluster = TestCluster::start().await;
    cluster.local.node_mut(0).set("memory_limit", "1MiB");
    cluster.local.node_mut(0).restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();

    for shard in cluster.shards().await {
        let is_refused = async || {
            let mint = cluster.sign(&with_home(&shard, Draft::mint(0, vec![to(&cluster.alice, 10)])));
            let answer = cluster.via(1).with_deadline(Duration::from_secs(1)).submit(&mint).await;
            matches!(answer, Err(Error::InDoubt(why)) if why.contains(&RetryReason::LedgerFull.to_string()))
                .then_some(())
        };
        eventually("a refusal", is_refused).await;
    }

    cluster.local.node_mut(0).set("memory_limit", "1TiB");
    cluster.local.node_mut(0).restart().unwrap();
    cluster.coins(30).await;
}

#[tokio::test]
async fn a_node_that_only_validates_holds_nothing_and_one_that_only_holds_shards_says_so() {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(3) }).await;
    cluster.assert_spendable(&cluster.coins(12).await).await;
    let stats = cluster.admin(3).stats().await.unwrap();
    assert_eq!((stats.replicas, stats.verdicts["accepted"]), (0, 6));

    cluster.local.node_mut(0).set("role", "shards");
    cluster.local.node_mut(0).restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 10)]));
    let client = tollgate_client::Client::in_order(cluster.endpoints.clone(), Default::default()).unwrap();
    client.submit(&mint).await.unwrap();
    assert_eq!(cluster.admin(0).stats().await.unwrap().verdicts.get("accepted"), None);
}

#[tokio::test]
async fn a_node_that_restarts_while_its_partner_is_down_needs_no_operator() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(24).await;
    cluster.local.node_mut(2).kill();
    cluster.clients.truncate(2);
    for coins in coins.chunks(12) {
        cluster.local.node_mut(0).restart().unwrap();
        cluster.assert_spendable(coins).await;
        eventually("the directory", async || cluster.admin(0).status().await.ok()).await;
    }
    cluster.assert_spent(&coins).await;
}

fn litter(folder: &std::path::Path) {
    let entries = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    entries.iter().filter(|it| it.is_dir()).for_each(|it| litter(it));
    for name in ["lost+found", ".snapshot"] {
        fs::create_dir(folder.join(name)).unwrap();
    }
    for name in [".DS_Store", "notes.txt", ".snapshot/daily"] {
        fs::write(folder.join(name), "stray").unwrap();
    }
}

#[tokio::test]
async fn stray_files_and_folders_stop_no_node_witness_or_store() {
    let mut cluster = TestCluster::start_as(crate::archive::spec(&[])).await;
    let coins = cluster.coins(30).await;
    cluster.wait_until_archived().await;
    cluster.local.cut_power();
    cluster.local.processes().for_each(|it| litter(&it.data_dir()));
    cluster.local.archive_dirs().iter().for_each(|it| litter(it));
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
    cluster.wait_until_archived().await;
    cluster.via(0).payment(coins[0].coin.payment).await.unwrap();
    let audit = cluster.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}
