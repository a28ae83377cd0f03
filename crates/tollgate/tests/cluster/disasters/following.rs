//! Nothing is archived in time and no disk survives, but a follower has the acks.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::process::Child;
use tokio::task::JoinSet;
use tollgate_archive::Tails;
use tollgate_client::PaymentState;
use tollgate_client::feed::{FeedCursor, FeedReader};
use tollgate_index_rig::number;
use tollgate_payment::{Draft, Input, MAX_OUTPUTS};

use super::disks::{states, unarchived};
use super::*;
use crate::feed::clock_an_hour_ahead;
use crate::index::{index_on, sqlite};
use crate::support::{new_key, to};

fn follow_command(cluster: &TestCluster) -> tokio::process::Command {
    let folder = cluster.local.dir();
    fs::create_dir_all(folder.join("standby")).unwrap();
    let mut follow = tokio::process::Command::from(cluster.local.command());
    follow.current_dir(folder).args(["follow", "--to", "standby"]).kill_on_drop(true);
    follow.stderr(fs::File::create(folder.join("follower.log")).unwrap());
    follow
}

fn follow(cluster: &TestCluster) -> Child {
    follow_command(cluster).spawn().unwrap()
}

fn standby(cluster: &TestCluster) -> Store {
    Store::directory(&cluster.local.dir().join("standby")).unwrap()
}

async fn wait_until_stored(cluster: &TestCluster, epoch: u32, coins: &[Input]) {
    let tails = Tails::of(standby(cluster), cluster.ledger.id, epoch);
    let are_stored = async || {
        let mut ids = BTreeSet::new();
        for (name, _) in tails.list().await.unwrap() {
            ids.extend(
                tails.read(&name).await.unwrap().into_iter().flat_map(|it| it.payments).map(|it| it.id),
            );
        }
        coins.iter().all(|it| ids.contains(&it.coin.payment)).then_some(())
    };
    eventually("the follower to store the payments", are_stored).await;
}

async fn wait_until_logged(cluster: &TestCluster, words: &str) {
    let log = cluster.local.dir().join("follower.log");
    eventually(words, async || fs::read_to_string(&log).unwrap().contains(words).then_some(())).await;
}

#[tokio::test]
async fn a_follower_saves_what_it_had_read_and_a_gap_in_its_files_is_a_hole() {
    let mut old = unarchived(1).await;
    let (folder, shard) = (&old.local.dir().to_owned(), old.shards().await.remove(0));
    std::fs::create_dir(folder.join("standby")).unwrap();
    assert_says(try_plan(folder, "--follower standby").unwrap_err(), "no follower");
    let _follower = follow(&old);
    // Until then it has two copiers, and may store a payment in two files.
    wait_until_logged(&old, "is up to date").await;

    let tails = Tails::of(standby(&old), old.ledger.id, 0);
    let (mut coins, mut files) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let coin = old.coin_on(&shard, &old.alice).await;
        let file_of_coin = async || {
            for (name, _) in tails.list().await.unwrap() {
                let mut payments = tails.read(&name).await.unwrap().into_iter().flat_map(|it| it.payments);
                if payments.any(|it| it.id == coin.coin.payment) {
                    return Some(folder.join("standby").join(name));
                }
            }
            None
        };
        files.push(eventually("the follower", file_of_coin).await);
        coins.push(coin);
    }
    old.local.kill_all();
    assert_eq!(Plan::make(folder, "--retire --follower standby").json["holes"], serde_json::json!([]));

    std::fs::write(&files[1], "rotten").unwrap();
    assert_says(try_plan(folder, "--follower standby").unwrap_err(), "delete it from every store");
    std::fs::remove_file(&files[1]).unwrap();
    let plan = Plan::make(folder, "--follower standby");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    let lost = PaymentState::MaybeLost { for_good: false };
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted, lost, PaymentState::Accepted]);
    assert_eq!(new.audit().await.unspent, 20);
}

/// A clock that is ahead stands for a ledger time that is behind, as it is after a stop.
#[tokio::test]
async fn a_follower_whose_clock_is_ahead_of_ledger_time_stores_every_payment() {
    let cluster = unarchived(1).await;
    let earlier = cluster.coins(8).await;
    let _follower = follow_command(&cluster).envs(clock_an_hour_ahead(cluster.local.dir())).spawn().unwrap();
    wait_until_stored(&cluster, 0, &[earlier, cluster.coins(8).await].concat()).await;
    wait_until_logged(&cluster, "is up to date").await;
    wait_until_stored(&cluster, 0, &cluster.coins(8).await).await;
}

#[tokio::test]
async fn a_follower_that_restarts_while_the_archive_is_down_goes_on_where_it_was() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let mut follower = follow(&cluster);
    cluster.coins(16).await;
    let is_saved = async || {
        let cursor =
            FeedCursor::from_bytes(Tails::read_cursors(&standby(&cluster)).await.ok()?.first()?).ok()?;
        (cursor.places().map(|it| it.serial).sum::<u64>() == 16).then_some(())
    };
    eventually("the cursor to be saved", is_saved).await;
    cluster.wait_until_archived().await;

    cluster.swap_stores_with_empty_ones();
    follower.kill().await.unwrap();
    let missed = cluster.coins(8).await;
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &[missed, cluster.coins(8).await].concat()).await;
}

#[tokio::test]
async fn a_follower_that_has_missed_payments_does_not_wait_for_the_archive_that_has_them() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let mut follower = follow(&cluster);
    eventually("a cursor", async || Tails::read_cursors(&standby(&cluster)).await.ok()?.pop()).await;
    follower.kill().await.unwrap();
    cluster.coins(32).await;
    cluster.wait_until_archived().await;

    cluster.swap_stores_with_empty_ones();
    let unarchived = cluster.coins(8).await;
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &[unarchived, cluster.coins(8).await].concat()).await;
}

#[tokio::test]
async fn a_follower_says_when_it_is_behind_and_keeps_what_its_store_refused() {
    let cluster = unarchived(1).await;
    let files = cluster.local.dir().join(format!("standby/tails/{}/000000", cluster.ledger.id));
    fs::create_dir_all(files.parent().unwrap()).unwrap();
    fs::write(&files, "a file where its folder belongs").unwrap();
    let (mut follower, coins) = (follow(&cluster), cluster.coins(8).await);
    wait_until_logged(&cluster, "is behind: its store has not confirmed a write").await;

    follower.kill().await.unwrap();
    fs::remove_file(files).unwrap();
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &coins).await;
}

#[tokio::test]
async fn a_follower_goes_on_in_a_restored_cluster_with_one_store_down() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let mut follower = follow(&old);
    wait_until_stored(&old, 0, &old.coins(8).await).await;
    wait_until_logged(&old, "is up to date").await;
    let stores = old.local.archive_dirs();
    wait_until_archived(&stores).await;
    follower.kill().await.unwrap();
    old.local.kill_all();

    let plan = Plan::make(old.local.dir(), "--retire --follower standby");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    wait_until_archived(&stores).await;
    fs::rename(&stores[1], stores[1].with_extension("away")).unwrap();
    fs::rename(old.local.dir().join("standby"), new.local.dir().join("standby")).unwrap();
    let _follower = follow(&new);
    wait_until_stored(&new, 1, &new.coins(8).await).await;
}

#[tokio::test]
async fn a_follower_that_has_missed_a_split_needs_no_archive() {
    let cluster = TestCluster::start_as(Spec { shards: Some(1), ..spec(1) }).await;
    let before = cluster.shards().await;
    cluster.coins(60).await;
    let settings = tollgate_directory::Settings { split_coins: 4, ..Default::default() };
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    let is_new = |shard: &tollgate_admin::ShardStatus| before.iter().all(|it| it.group != shard.group);
    let shard = eventually("a split", async || cluster.shards().await.into_iter().find(is_new)).await;
    cluster.wait_until_archived().await;
    cluster.swap_stores_with_empty_ones();

    let coin = cluster.coin_on(&shard, &cluster.alice).await;
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &[coin]).await;
}

#[tokio::test]
async fn nor_does_one_whose_node_has_no_replica() {
    let cluster = TestCluster::start_as(Spec { validators: 1, ..spec(1) }).await;
    cluster.coins(12).await;
    cluster.wait_until_archived().await;
    cluster.wait_until_stores_are_known().await;
    cluster.swap_stores_with_empty_ones();
    let coins = cluster.coins(12).await;
    let _follower =
        follow_command(&cluster).args(["--endpoints", &cluster.local.node(1).endpoint()]).spawn().unwrap();
    wait_until_stored(&cluster, 0, &coins).await;
}

#[tokio::test]
async fn a_followers_first_start_needs_no_archive_even_if_no_node_has_reached_it() {
    let mut cluster = TestCluster::start_as(spec(1)).await;
    cluster.coins(12).await;
    cluster.wait_until_stores_are_known().await;
    cluster.local.kill_all();
    cluster.swap_stores_with_empty_ones();
    cluster.local.start().await.unwrap();
    let coin = cluster.coins(1).await[0];
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &[coin]).await;
}

/// Returns a restored cluster whose stores are down, and coins that it has accepted since. The old cluster is followed if `has_cursor`.
async fn restored_without_stores(has_cursor: bool) -> (TestCluster, TestCluster, Vec<Input>) {
    let mut old = TestCluster::start_as(spec(1)).await;
    old.coins(12).await;
    if has_cursor {
        let _follower = follow(&old);
        let is_saved = async || Tails::read_cursors(&standby(&old)).await.unwrap().pop();
        eventually("a saved cursor", is_saved).await;
    }
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    let local = Plan::make(old.local.dir(), "--retire").found(spec(1), &[]).unwrap();
    let cluster = start(local, &old.issuer, &old.alice).await;
    if has_cursor {
        fs::rename(old.local.dir().join("standby"), cluster.local.dir().join("standby")).unwrap();
    }
    cluster.coins(12).await;
    cluster.wait_until_archived().await;
    old.swap_stores_with_empty_ones();
    let coins = cluster.coins(12).await;
    (old, cluster, coins)
}

async fn assert_is_followed(cluster: &TestCluster, mut coins: Vec<Input>) {
    let _follower = follow(cluster);
    coins.extend(cluster.coins(12).await);
    wait_until_stored(cluster, 1, &coins).await;
    wait_until_logged(cluster, "is up to date").await;
}

#[tokio::test]
async fn a_restored_clusters_first_follower_needs_no_archive() {
    let (_old, cluster, coins) = restored_without_stores(false).await;
    assert_is_followed(&cluster, coins).await;
}

#[tokio::test]
async fn a_follower_whose_cursor_is_from_before_the_restore_needs_no_archive() {
    let (_old, cluster, coins) = restored_without_stores(true).await;
    assert_is_followed(&cluster, coins).await;
}

#[tokio::test]
async fn a_follower_can_begin_at_a_restored_node_that_has_restarted_without_its_stores() {
    let (_old, mut cluster, coins) = restored_without_stores(false).await;
    cluster.local.node_mut(0).restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
    assert_is_followed(&cluster, coins).await;
}

#[tokio::test]
async fn a_follower_leaves_no_payment_in_the_mount_point_of_its_unmounted_directory() {
    let cluster = unarchived(1).await;
    let _follower = follow(&cluster);
    wait_until_stored(&cluster, 0, &cluster.coins(1).await).await;
    let [store, empty] = ["standby", "empty"].map(|it| cluster.local.dir().join(it));
    fs::create_dir(&empty).unwrap();
    let swap = || renameat_with(CWD, &store, CWD, &empty, RenameFlags::EXCHANGE).unwrap();
    swap();
    let coins = cluster.coins(8).await;
    wait_until_logged(&cluster, "no longer mounted").await;
    swap();
    wait_until_stored(&cluster, 0, &coins).await;
}

/// Each token has a burst of 8 MiB. At an equal part of the rate, the rest of this ledger would take minutes.
#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_that_reads_the_whole_ledger_holds_back_neither_the_follower_nor_the_index() {
    const MINTS: usize = 150;
    // A follower that begins later does not store what is already archived.
    let settings = vec![("feed_rate".into(), "2MiB".into()), ("archive_interval_s".into(), "600".into())];
    let cluster = TestCluster::start_as(Spec { secure: true, settings, ..spec(1) }).await;
    super::disks::wait_for_first_uploads(&cluster).await;
    let issue = |words: &str| {
        let issued = cluster.local.command().args(["credential", "issue"]).args(words.split(' ')).output();
        String::from_utf8(issued.unwrap().stdout).unwrap().trim().to_owned()
    };
    let (stranger, mut coins) = (new_key(), Vec::new());
    for _ in 0..MINTS {
        let mut outputs = vec![to(&stranger, 1); MAX_OUTPUTS];
        outputs[0] = to(&cluster.alice, 1);
        let mint = cluster.sign(&Draft::mint(rand::random(), outputs));
        cluster.via(0).submit(&mint).await.unwrap();
        coins.push(mint.payment().spend(0));
    }

    // Those with a rate limit alone want more calls than a node takes.
    let (mut crowd, is_refused) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
    for number in 0..60 {
        let (flag, calls) = if number < 35 { ("", 4) } else { (" --no-rate-limit", 1) };
        let token = issue(&format!("reader-{number} --scope feed{flag}"));
        for _ in 0..calls {
            let (endpoint, is_refused) =
                (cluster.endpoints[0].clone().with_token(&token).unwrap(), is_refused.clone());
            crowd.spawn(async move {
                loop {
                    let new = FeedReader::new([endpoint.clone()], FeedCursor::default(), Default::default());
                    let (mut reader, mut count) = (new.unwrap(), 0);
                    while count < MINTS {
                        count += reader.next().await.unwrap().len();
                        is_refused.fetch_or(
                            reader.trouble().is_some_and(|it| it.contains("too many readers")),
                            Relaxed,
                        );
                    }
                }
            });
        }
    }
    eventually("the node to be full", async || is_refused.load(Relaxed).then_some(())).await;

    let mut follow = follow_command(&cluster);
    let _follower = follow.env("TOLLGATE_TOKEN", issue("follower --scope feed")).spawn().unwrap();
    let token = issue("index --scope pay,feed --no-rate-limit");
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &["--token", &token]);
    let path = "balance?wait_for=now";
    let has_all = async || {
        (number(&index.api.get(cluster.alice.public(), path).await.ok()?["balance"]) == MINTS as i128)
            .then_some(())
    };
    tokio::join!(wait_until_stored(&cluster, 0, &coins), eventually("the index", has_all));
    assert!(crowd.try_join_next().is_none(), "the crowd still reads");
}
