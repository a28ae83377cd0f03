//! A restore gives up an acked payment. Its money must be its payer's again, and no old disk may bring the payment back.

use std::fs;

use tollgate_admin::Admin;
use tollgate_client::{Error, PaymentState};
use tollgate_payment::SignedPayment;

use super::going_back::{assert_money_is_whole, restore, wait_for_uploads};
use super::*;
use crate::archive::copy;
use crate::backups::{A_WHILE, backup_of, swap_disk, two_hosts};
use crate::old_views::{door, issue_admin};
use crate::support::with_home;

/// The node's disk goes back to its backup, and its newer one is set aside. What it had yet to upload is then nowhere.
async fn lose_what_is_not_archived(cluster: &mut TestCluster, node: usize) {
    // Claims on other shards are settled, and so no longer show the payments.
    cluster.audit().await;
    cluster.local.node_mut(node).kill();
    cluster.swap_streams_with_files();
    cluster.swap_disk_of(node);
    cluster.wait_until_a_loss_is_noticed().await;
}

async fn assert_maybe_lost(cluster: &TestCluster, payment: &SignedPayment) {
    let status = cluster.via(0).status(payment.id()).await.unwrap();
    assert!(matches!(status, PaymentState::MaybeLost { .. }), "{status:?}");
}

/// The parent has one input, on its own shard, so no other shard ever hears of it. The child also spends a coin of a sound shard, and
/// so does the third payment.
#[tokio::test]
async fn payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again() {
    let (mut old, [(kept, of_coins), (restored, home)]) = two_hosts().await;
    let near = old.coin_on(&home, &old.alice).await;
    let far = [old.coin_on(&of_coins, &old.alice).await, old.coin_on(&of_coins, &old.alice).await];
    wait_until_archived(&old.local.archive_dirs()).await;
    old.back_up().await;
    old.swap_streams_with_files();
    let parent = old.spend_at(&home, near);
    let child = old.sign(&with_home(&home, old.draft(&[parent.payment().spend(0), far[0]])));
    let lost = [parent, child, old.spend_at(&home, far[1])];
    for payment in &lost {
        old.via(kept).submit(payment).await.unwrap();
    }
    lose_what_is_not_archived(&mut old, restored).await;
    old.assert_refuses(kept, lost[2].id(), &old.spend_at(&home, near)).await;

    let new = restore(&mut old).await;
    assert_money_is_whole(&new, 30).await;
    for payment in &lost {
        assert_maybe_lost(&new, payment).await;
    }
    new.accept_all(&lost[..2]).await;
    new.assert_accepted(&lost[..2]).await;
    // The old nodes had heard that the third payment spent this coin.
    let signed_again = new.spend(&[far[1]]);
    new.accept_all(&[signed_again.clone(), signed_again]).await;
    assert!(matches!(new.via(0).submit(&lost[2]).await, Err(Error::Rejected(_))));
    assert_money_is_whole(&new, 30).await;
}

/// After the restore, the old nodes get their newest disks, which have the payment. Their witnesses get disks from before they were
/// retired, and the archive loses the witnesses' copies if `keeps_marks` is false.
async fn bring_the_newer_disks_back(keeps_marks: bool, is_rival_late: bool) {
    let (mut old, [(kept, of_coin), (restored, home)]) = two_hosts().await;
    let (stores, coin) = (old.local.archive_dirs(), old.coin_on(&of_coin, &old.alice).await);
    wait_until_archived(&stores).await;
    old.back_up().await;
    old.swap_streams_with_files();
    let [first, rival] = [&home, &of_coin].map(|it| old.spend_at(it, coin));
    old.via(kept).submit(&first).await.unwrap();
    lose_what_is_not_archived(&mut old, restored).await;
    old.local.witnesses().iter().for_each(|it| copy(&it.data_dir(), &backup_of(it)));

    let mut new = restore(&mut old).await;
    if !is_rival_late {
        new.via(0).submit(&rival).await.unwrap();
    }
    if keeps_marks {
        old.put_back_old_marks();
    } else {
        old.lose_copies_of_marks();
    }
    old.swap_disks(&[restored], &[0, 1, 2]);
    eventually("an old node to wake", async || old.admin(restored).stats().await.ok()).await;
    let grandchild = old.spend_at(&home, first.payment().spend(0));
    let answer = old.via(restored).with_deadline(A_WHILE).submit(&grandchild).await;
    assert!(answer.is_err(), "the old cluster spent an output of the payment that was given up");
    // The old home may upload the payment meanwhile, into the epoch that has ended.
    _ = tokio::time::timeout(A_WHILE, wait_for_uploads(&old, &stores, 2)).await;
    old.local.cut_power();

    wait_until_archived(&stores).await;
    let third = restore(&mut new).await;
    assert_maybe_lost(&third, &first).await;
    third.via(0).submit(&rival).await.unwrap();
    assert!(matches!(third.via(0).submit(&first).await, Err(Error::Rejected(_))), "the coin was spent twice");
    assert_money_is_whole(&third, 10).await;
}

#[tokio::test]
async fn a_payment_that_one_restore_has_given_up_does_not_come_back_with_a_newer_disk() {
    bring_the_newer_disks_back(true, false).await;
}

#[tokio::test]
async fn a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost() {
    bring_the_newer_disks_back(false, false).await;
}

#[tokio::test]
async fn a_payment_that_was_given_up_does_not_come_back_while_its_coin_is_free() {
    bring_the_newer_disks_back(false, true).await;
}

/// An operator gives a node of the new cluster a disk of the old one, whose view has a higher version, other members and a token.
#[tokio::test]
async fn a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one() {
    let mut old = TestCluster::start_as(Spec { secure: true, validators: 1, ..spec(1) }).await;
    let coins = old.coins(4).await;
    for number in 0..10 {
        issue_admin(&old, &format!("shop-{number}"), None).await;
    }
    let lost = issue_admin(&old, "lost", Some(1)).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    let plan = Plan::make(old.local.dir(), "--retire");
    old.local.cut_power();
    let local = plan.found(Spec { secure: true, validators: 1, ..spec(1) }, &[]).unwrap();
    let mut new = start(local, &old.issuer, &old.alice).await;

    let node = new.local.node_mut(1);
    copy(&old.local.node(1).data_dir(), &backup_of(node));
    swap_disk(node);
    let moved = Command::new(BINARY).args(["node", "move-disk"]).arg(node.data_dir()).status().unwrap();
    assert!(moved.success());
    node.start().unwrap();
    node.wait_for_exit(A_WHILE).await;
    for node in 0..2 {
        let answer = Admin::new(door(&new, node, &lost)).unwrap().credentials().await;
        assert!(answer.is_err(), "the old token works at node {node}");
    }
    assert!(Admin::new(door(&new, 0, &lost)).unwrap().metrics().await.is_err(), "the old view has spread");

    let node = new.local.node_mut(1);
    node.kill();
    fs::remove_dir_all(node.data_dir()).unwrap();
    new.local.start().await.unwrap();
    issue_admin(&new, "heir", Some(1)).await;
    new.assert_spendable(&coins).await;
}
