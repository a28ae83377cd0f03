//! Nodes come back on old disks. Their shards refuse, and a restore is the way on.

use std::fs;
use std::time::Duration;

use tollgate_client::PaymentState;
use tollgate_client::feed::{FeedCursor, FeedError};
use tollgate_payment::{ClientRequest, SignedPayment};

use super::*;
use crate::archive::spec as with_quick_uploads;
use crate::backups::{A_WHILE, swap_disk, two_hosts};
use crate::feed::{assert_exactly, mint_to, read_to_now};
use crate::old_disks::{ALL, spend_after_a_backup};
use crate::scattered_expiries::{prepare_machines, shift_clock};
use crate::support::with_home;

/// Retires and stops the cluster, and founds the next, which it does not start. It blocks, so proxies need another thread.
pub fn found_the_next(old: &mut TestCluster, flags: &str) -> LocalCluster {
    old.local.kill_all();
    let plan = Plan::make(old.local.dir(), flags);
    old.local.cut_power();
    plan.found(spec(1), &[]).unwrap()
}

pub async fn restore(old: &mut TestCluster) -> TestCluster {
    start(found_the_next(old, "--retire"), &old.issuer, &old.alice).await
}

pub async fn assert_money_is_whole(cluster: &TestCluster, minted: u128) {
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.unspent, audit.claims), (minted, minted, 0));
}

/// The payment was never acked, and a rival has its coin.
async fn assert_not_accepted(cluster: &TestCluster, payment: &SignedPayment) {
    let status = cluster.via(0).status(payment.id()).await.unwrap();
    assert!(matches!(status, PaymentState::NotFound | PaymentState::MaybeLost { .. }), "{status:?}");
}

pub async fn wait_for_uploads(cluster: &TestCluster, stores: &[PathBuf], payments: u64) {
    for store in stores {
        let has_all = async || (cluster.payments_in(store).await? == payments).then_some(());
        eventually("the uploads", has_all).await;
    }
}

#[tokio::test]
async fn a_restore_keeps_payments_and_splits_through_crashes_and_archives_on() {
    let mut old = TestCluster::start_as(with_quick_uploads(&[])).await;
    let (stores, coins) = (old.local.archive_dirs(), old.coins(120).await);
    old.back_up().await;

    // Each payment has an input from before the backup and one from after, and its home is mostly a third shard.
    let (mut later, mut spent, mut last) = (Vec::new(), Vec::new(), coins[0]);
    for (round, coins) in coins[1..61].chunks(20).enumerate() {
        for (&coin, shard) in coins.iter().zip(old.shards().await.iter().cycle()) {
            let payment = old.sign(&with_home(shard, old.draft(&[coin, last])));
            old.via(0).submit(&payment).await.unwrap();
            spent.extend([coin, std::mem::replace(&mut last, payment.payment().spend(0))]);
            later.push(payment);
        }
        if round == 0 {
            let mut settings = old.admin(0).status().await.unwrap().settings;
            settings.split_coins = 14;
            old.admin(0).configure(&settings).await.unwrap();
            eventually("splits", async || (old.shards().await.len() > 7).then_some(())).await;
        }
    }
    later.extend(old.short_lived_mints(10).await);
    let (before, mut reader) = (old.audit().await, old.reader(FeedCursor::default()));
    let fed = read_to_now(&mut reader).await.unwrap();
    wait_until_archived_to(&stores, reader.cursor()).await;

    old.swap_disks(&ALL, &[]);
    old.wait_until_a_loss_is_noticed().await;
    let mut local = found_the_next(&mut old, "--retire");
    for lasts in [50, 200, 500].map(Duration::from_millis) {
        local.processes().for_each(|it| it.start().unwrap());
        tokio::time::sleep(lasts).await;
        local.cut_power();
    }
    let mut new = start(local, &old.issuer, &old.alice).await;
    tokio::join!(new.assert_spent(&spent), new.assert_accepted(&later));
    let after = new.audit().await;
    assert_eq!((after.minted, after.unspent, after.coins), (before.minted, before.unspent, before.coins));

    let newest = Vec::from_iter(coins[61..].iter().chain([&last]).map(|coin| new.spend(&[*coin])));
    new.accept_all(&newest).await;
    let resumed = read_to_now(&mut new.reader(reader.cursor().clone())).await.unwrap();
    assert_exactly(&resumed, newest.iter().map(|it| it.id()));
    // The horizon passes what was sealed before, and the nodes' lists must agree with those files.
    new.move_horizons_past(later.last().unwrap().id().expiry()).await;
    wait_until_archived(&stores).await;
    for store in &stores {
        let audit =
            new.local.command().args(["audit", "--offline", "--archive"]).arg(store).output().unwrap();
        assert!(audit.status.success(), "{audit:?}");
    }

    let third = restore(&mut new).await;
    tokio::join!(third.assert_spent(&coins), third.assert_accepted(&newest), third.assert_accepted(&later));
    let whole = read_to_now(&mut third.reader(FeedCursor::default())).await.unwrap();
    assert_exactly(&whole, fed.iter().map(|it| it.0).chain(newest.iter().map(|it| it.id())));
    assert_money_is_whole(&third, before.minted).await;
}

/// Until a restore's cut would lie beyond the cursor.
async fn wait_until_archived_to(stores: &[PathBuf], cursor: &FeedCursor) {
    let ahead = cursor.places().map(|place| place.watermark).max().unwrap();
    let has_passed = async || (UNIX_EPOCH.elapsed().unwrap().as_micros() > ahead.into()).then_some(());
    eventually("the clock to pass the cursor", has_passed).await;
    wait_until_archived(stores).await;
}

#[tokio::test]
async fn a_restored_cluster_feeds_what_the_cut_keeps_and_refuses_a_cursor_beyond_it() {
    let mut old = TestCluster::start_as(spec(3)).await;
    let mut old_reader = old.reader(FeedCursor::default());
    let first = mint_to(&old, &old.alice, 30).await;
    read_to_now(&mut old_reader).await.unwrap();
    let before_cut = old_reader.cursor().clone();
    let second = mint_to(&old, &old.alice, 30).await;
    read_to_now(&mut old_reader).await.unwrap();
    let cut = old_reader.cursor().places().map(|place| place.watermark).max().unwrap();
    while old_reader.complete_until() <= cut {
        read_to_now(&mut old_reader).await.unwrap();
    }
    mint_to(&old, &old.alice, 30).await;
    wait_until_archived(&old.local.archive_dirs()).await;

    let local = found_the_next(&mut old, &format!("--retire --by-timestamp --until {cut}"));
    let new = start(local, &old.issuer, &old.alice).await;
    let third = mint_to(&new, &new.alice, 30).await;
    let (mut whole, mut resumed) = (new.reader(FeedCursor::default()), new.reader(before_cut));
    let (whole_read, resumed_read) = tokio::join!(read_to_now(&mut whole), read_to_now(&mut resumed));
    assert_exactly(&whole_read.unwrap(), first.iter().chain(&second).chain(&third).copied());
    assert_exactly(&resumed_read.unwrap(), second.union(&third).copied());
    assert_eq!(resumed.cursor().epoch(), Some(1));
    let refusal = read_to_now(&mut new.reader(old_reader.cursor().clone())).await;
    let names_the_cut = matches!(&refusal, Err(FeedError::RolledBack(why)) if why.contains(&cut.to_string()));
    assert!(names_the_cut, "{refusal:?}");
}

/// No witness can be retired, since they have gone back too, and their copies are lost.
#[tokio::test]
async fn a_cluster_that_has_gone_back_without_its_marks_is_brought_back_with_what_was_archived() {
    let (mut old, coin, [first, _]) = spend_after_a_backup(&[]).await;
    old.local.cut_power();
    old.lose_copies_of_marks();
    old.local.processes().for_each(swap_disk);
    let new = start(found_the_next(&mut old, "--old-cluster-is-stopped"), &old.issuer, &old.alice).await;
    new.assert_accepted(&[first]).await;
    new.assert_spent(&[coin]).await;
    assert_money_is_whole(&new, 60).await;
}

/// The coin's shard goes back alone, and the payment that spent the coin is only in its home's spool.
async fn go_back_beside_a_spool(shift_s: i64) {
    let (mut old, [(kept, home), (restored, of_coin)]) = two_hosts().await;
    let coin = old.coin_on(&of_coin, &old.alice).await;
    old.wait_until_archived().await;
    prepare_machines(&mut old).await;
    old.local.start().await.unwrap();
    old.back_up().await;
    old.swap_streams_with_files();
    let [first, rival] = [&home, &of_coin].map(|it| old.spend_at(it, coin));
    old.via(kept).submit(&first).await.unwrap();

    old.local.node_mut(restored).kill();
    shift_clock(&old, restored, shift_s);
    old.swap_disk_of(restored);
    old.wait_until_a_loss_is_noticed().await;
    let answer = old.via(restored).with_deadline(A_WHILE).submit(&rival).await;
    assert!(answer.is_err(), "the coin was spent twice");

    old.swap_streams_with_files();
    wait_for_uploads(&old, &old.local.archive_dirs(), 2).await;
    let new = restore(&mut old).await;
    new.assert_spent(&[coin]).await;
    new.assert_accepted(&[first]).await;
    assert_money_is_whole(&new, 10).await;
}

#[tokio::test]
async fn a_shard_that_goes_back_alone_frees_no_coin_of_a_payment_in_another_shards_spool() {
    go_back_beside_a_spool(0).await;
}

#[tokio::test]
async fn a_shard_that_goes_back_with_its_clock_behind_frees_no_such_coin() {
    go_back_beside_a_spool(-600).await;
}

#[tokio::test]
async fn a_shard_that_goes_back_a_day_later_frees_no_such_coin() {
    go_back_beside_a_spool(24 * 3600).await;
}

#[tokio::test]
async fn claims_that_are_open_in_a_backup_end_as_they_had_ended_since() {
    let (mut old, [(holder, of_coins), (other, home)]) = two_hosts().await;
    let mut coins = Vec::new();
    for _ in 0..4 {
        coins.push(old.coin_on(&of_coins, &old.alice).await);
    }
    let claimants = Vec::from_iter(coins.iter().map(|&coin| old.spend_at(&home, coin)));
    // A claim that is granted after its home has stopped can end in no way until the home is back.
    old.local.node_mut(other).pause();
    let ask = |it: &SignedPayment| old.via(holder).ask_once(ClientRequest::Submit(it.bytes().clone()));
    let are_claimed = async || (old.admin(holder).stats().await.ok()?.claims == 4).then_some(());
    tokio::join!(futures::future::join_all(claimants.iter().map(ask)), eventually("claims", are_claimed));
    old.local.node_mut(other).kill();
    assert_eq!(old.admin(holder).stats().await.unwrap().claims, 4);
    old.back_up().await;

    // The first claimant wins, two lose to rivals with different homes, and the last is abandoned.
    let winners = [claimants[0].clone(), old.spend_at(&home, coins[1]), old.spend_at(&of_coins, coins[2])];
    old.accept_all(&winners).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.swap_disk_of(holder);
    old.wait_until_a_loss_is_noticed().await;
    old.assert_refuses(other, winners[2].id(), &claimants[2]).await;

    let new = restore(&mut old).await;
    tokio::join!(new.assert_spent(&coins[..3]), new.assert_accepted(&winners));
    for loser in &claimants[1..] {
        assert_not_accepted(&new, loser).await;
    }
    assert_money_is_whole(&new, 40).await;
    new.assert_spendable(&coins[3..]).await;
}

/// Of the two that committed the rivals, one is lost and the other gets an old disk.
#[tokio::test(flavor = "multi_thread")]
async fn payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals() {
    let mut old = TestCluster::start_as(Spec { proxied: true, ..with_quick_uploads(&[]) }).await;
    old.back_up().await;
    let leader_of_two = async || {
        let mut status = old.admin(0).status().await.ok()?;
        let led_by = |id| status.shards.iter().filter(|it| it.leader == Some(id)).count();
        let leader = status.nodes.iter().find(|it| led_by(it.id) >= 2)?;
        let number = old.local.nodes().iter().position(|it| it.name == leader.name)?;
        status.shards.sort_by_key(|it| it.leader != Some(leader.id));
        Some((number, status.shards))
    };
    let (deposed, shards) = eventually("the leaders", leader_of_two).await;
    let [restored, lost] = [1, 2].map(|offset| (deposed + offset) % 3);
    // The first rival is archived in the place of its stale payment. The second has another home, so that the stream of
    // its coin's shard contradicts nothing.
    let (mut coins, mut stale, mut rivals) = (Vec::new(), Vec::new(), Vec::new());
    for (shard, home_of_rival) in [(&shards[0], &shards[0]), (&shards[1], &shards[5])] {
        let coin = old.coin_on(shard, &old.alice).await;
        stale.push(old.spend_at(shard, coin));
        rivals.push(old.spend_at(home_of_rival, coin));
        coins.push(coin);
    }
    old.wait_until_archived().await;

    old.cut_off(deposed, &[lost, restored]);
    let ask = |it: &SignedPayment| old.via(deposed).ask_once(ClientRequest::Submit(it.bytes().clone()));
    futures::future::join_all(stale.iter().map(ask)).await;
    for rival in &rivals {
        old.via(restored).submit(rival).await.unwrap();
    }
    wait_for_uploads(&old, &old.local.archive_dirs(), 4).await;
    old.local.node_mut(lost).kill();
    fs::remove_dir_all(old.local.node(lost).data_dir()).unwrap();
    old.swap_disk_of(restored);
    old.network.heal_all();
    old.wait_until_a_loss_is_noticed().await;
    old.assert_refuses(deposed, stale[0].id(), &stale[1]).await;

    let new = restore(&mut old).await;
    for payment in &stale {
        assert_not_accepted(&new, payment).await;
    }
    let fed = read_to_now(&mut new.reader(FeedCursor::default())).await.unwrap();
    assert_exactly(&fed, coins.iter().map(|it| it.coin.payment).chain(rivals.iter().map(|it| it.id())));
    new.assert_spent(&coins).await;
    new.assert_spendable(&Vec::from_iter(rivals.iter().map(|it| it.payment().spend(0)))).await;
}
