//! Restores of backups that hold open claims, that are older than a move, or that are put back under other clocks.

use std::{fs, time::Duration};

use tollgate_admin::{Audit, ShardStatus, VouchHere};
use tollgate_client::{Error, PaymentState};
use tollgate_known_bug::known_bug;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, Input, SignedPayment};

use crate::archive::{copy, spec};
use crate::restore::audit_after_the_replay;
use crate::scattered_expiries::{prepare_machines, shift_clock};
use crate::support::*;

/// A node, and a shard whose only replica it has.
type Host = (usize, ShardStatus);

/// Two nodes with one replica of each shard. The first that is returned has the directory.
pub async fn two_hosts() -> (TestCluster, [Host; 2]) {
    let cluster = TestCluster::unwitnessed_as(Spec { settings: spec(&[]).settings, ..Spec::new(2) }).await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let first = status.nodes.iter().position(|it| status.directory.voters == [it.id]).unwrap();
    let shard_on = |node: usize| status.shards.iter().find(|it| it.voters == [status.nodes[node].id]);
    let hosts = [first, 1 - first].map(|node| (node, shard_on(node).unwrap().clone()));
    (cluster, hosts)
}

impl TestCluster {
    /// Gives each of the first `nodes` a vouch for every shard that their alarms say may serve elsewhere. It never returns.
    async fn keep_accepting_the_loss_of_moved_shards(&self, nodes: usize) {
        for node in (0..nodes).cycle() {
            for alarm in self.admin(node).own_alarms().await.unwrap_or_default() {
                let Some((before, _)) = alarm.message.split_once(" may still serve on") else { continue };
                for shard in before.rsplit(' ').next().unwrap().split(',') {
                    let vouch = VouchHere { shard: Some(shard.into()), seconds: 600, accept_loss: true };
                    for voter in 0..nodes {
                        _ = self.admin(voter).vouch_here(&vouch).await;
                    }
                }
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    async fn restore_alone(&mut self, number: usize) {
        let node = self.local.node_mut(number);
        node.kill();
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(&node.dir().join("backup"), &node.data_dir());
        node.start().unwrap();
        self.accept_loss(&self.local.node(number).endpoint()).await;
    }

    pub fn spend_at(&self, home: &ShardStatus, coin: Input) -> SignedPayment {
        self.sign(&with_home(home, self.draft(&[coin])))
    }
}

#[tokio::test]
async fn claims_that_are_open_in_a_backup_end_as_they_had_ended_since() {
    let (mut cluster, [(holder, of_coins), (other, home)]) = two_hosts().await;
    let mut coins = Vec::new();
    for _ in 0..4 {
        coins.push(cluster.coin_on(&of_coins, &cluster.alice).await);
    }
    let claimants = Vec::from_iter(coins.iter().map(|&coin| cluster.spend_at(&home, coin)));
    // A claim that is granted after its home has stopped can end in no way until the home is back.
    cluster.local.node_mut(other).pause();
    let ask = |it: &SignedPayment| cluster.via(holder).ask_once(ClientRequest::Submit(it.bytes().clone()));
    let are_claimed = async || (cluster.admin(holder).stats().await.ok()?.claims == 4).then_some(());
    tokio::join!(futures::future::join_all(claimants.iter().map(ask)), eventually("claims", are_claimed));
    cluster.local.node_mut(other).kill();
    assert_eq!(cluster.admin(holder).stats().await.unwrap().claims, 4);
    cluster.back_up().await;

    // The first claimant wins, two lose to rivals with different homes, and the last is abandoned.
    let winners =
        [claimants[0].clone(), cluster.spend_at(&home, coins[1]), cluster.spend_at(&of_coins, coins[2])];
    cluster.accept_all(&winners).await;
    cluster.wait_until_archived().await;
    let before = cluster.audit().await;

    for is_alone in [true, false] {
        if is_alone {
            cluster.restore_alone(holder).await;
        } else {
            cluster.restore().await;
        }
        tokio::join!(cluster.assert_spent(&coins[..3]), cluster.assert_accepted(&winners));
        for loser in &claimants[1..] {
            assert_eq!(cluster.via(0).status(loser.id()).await.unwrap(), PaymentState::NotFound);
        }
        let after = cluster.audit().await;
        assert_eq!((after.unspent, after.coins, after.claims), (before.unspent, before.coins, 0));
    }
    cluster.assert_spendable(&coins[3..]).await;
}

#[tokio::test]
async fn a_backup_from_before_every_shard_moved_to_new_nodes_is_restored_and_they_join_again() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let coins = cluster.coins(60).await;
    cluster.back_up().await;
    let spend_all =
        |cluster: &TestCluster, coins: &[Input]| Vec::from_iter(coins.chunks(2).map(|it| cluster.spend(it)));
    let move_everything = async |cluster: &mut TestCluster| {
        cluster.local.start().await.unwrap();
        for name in ["node-1", "node-2", "node-3"] {
            eventually("the drain to be allowed", async || cluster.admin(0).drain(name).await.ok()).await;
        }
        let has_moved = async || {
            let status = cluster.admin(0).status().await.ok()?;
            let is_new = |id| status.nodes[..3].iter().all(|old| old.id != id);
            let mut voters = status.shards.iter().chain([&status.directory]).flat_map(|it| &it.voters);
            voters.all(|&id| is_new(id)).then_some(())
        };
        eventually("the moves", has_moved).await;
    };
    (0..3).for_each(|_| _ = cluster.local.add_node().unwrap());
    move_everything(&mut cluster).await;
    let later = spend_all(&cluster, &coins[..30]);
    cluster.accept_all(&later).await;
    let is_archived = async || {
        let archived = cluster.payments_in(&cluster.local.archive_dirs()[1]).await?;
        (archived == (coins.len() + later.len()) as u64).then_some(())
    };
    eventually("the uploads", is_archived).await;

    cluster.local.kill_all();
    for (number, node) in cluster.local.nodes_mut().iter_mut().enumerate() {
        fs::remove_dir_all(node.data_dir()).unwrap();
        if number < 3 {
            copy(&node.dir().join("backup"), &node.data_dir());
            node.start().unwrap();
        }
    }
    cluster.accept_loss(&cluster.local.endpoints()[..3].join(",")).await;
    let check = async {
        tokio::join!(cluster.assert_spent(&coins[..30]), cluster.assert_accepted(&later));
        cluster.audit().await;
    };
    tokio::select! {
        () = check => {}
        () = cluster.keep_accepting_the_loss_of_moved_shards(3) => {}
    }

    move_everything(&mut cluster).await;
    tokio::join!(cluster.assert_spent(&coins[..30]), cluster.assert_accepted(&later));
    cluster.accept_all(&spend_all(&cluster, &coins[30..])).await;
    assert_eq!(cluster.audit().await.unspent, 600);
}

#[tokio::test]
async fn a_shard_whose_clock_is_behind_still_waits_for_a_payment_in_another_shards_spool() {
    let (mut cluster, [(kept, home), (restored, of_coin)]) = two_hosts().await;
    let coin = cluster.coin_on(&of_coin, &cluster.alice).await;
    prepare_machines(&mut cluster).await;
    cluster.local.node_mut(kept).set("archive_interval_s", 3600);
    cluster.back_up().await;
    // A leader's first upload comes at once, and should not take the payment with it.
    for _ in 0..2 {
        cluster.coin_on(&home, &cluster.alice).await;
    }
    let first = cluster.spend_at(&home, coin);
    cluster.via(kept).submit(&first).await.unwrap();

    cluster.local.node_mut(restored).kill();
    shift_clock(&cluster, restored, -600);
    cluster.restore_alone(restored).await;
    let answer = cluster.via(restored).submit(&cluster.spend_at(&of_coin, coin)).await;
    assert!(answer.is_err(), "the coin was spent twice");
    cluster.assert_spent(&[coin]).await;
}

#[tokio::test]
async fn a_replay_after_a_long_stop_does_not_wait_for_other_shards_to_catch_up_with_the_clock() {
    let (mut cluster, [(kept, home), (restored, of_coin)]) = two_hosts().await;
    let coin = cluster.coin_on(&of_coin, &cluster.alice).await;
    prepare_machines(&mut cluster).await;
    cluster.back_up().await;
    let [first, minted] =
        [cluster.spend_at(&home, coin), cluster.spend_at(&of_coin, cluster.coins(1).await[0])];
    cluster.accept_all(&[first, minted.clone()]).await;
    cluster.wait_until_archived().await;

    cluster.local.kill_all();
    (0..2).for_each(|node| shift_clock(&cluster, node, 24 * 3600));
    cluster.local.node_mut(kept).start().unwrap();
    cluster.restore_alone(restored).await;
    cluster.assert_accepted(&[minted]).await;
    cluster.audit().await;
}

/// Returns the cluster and an acked payment that its home has lost. The shard of its input has lost nothing, and has stayed up.
async fn lose_a_payment_at_its_home_alone() -> (TestCluster, SignedPayment) {
    let (mut cluster, [(kept, of_coin), (restored, home)]) = two_hosts().await;
    let coin = cluster.coin_on(&of_coin, &cluster.alice).await;
    cluster.back_up().await;
    let links = cluster.block_empty_stream(&home).await;
    let lost = cluster.spend_at(&home, coin);
    cluster.via(kept).submit(&lost).await.unwrap();
    // A claim that outlived the loss would be released. A fix may keep it, so the test goes on even if it stays.
    let is_settled = |it: &Audit| it.problems.is_empty();
    cluster.admin(kept).audit_until(PATIENCE, is_settled).await.unwrap();
    cluster.wait_until_term_is_marked(restored, &home).await;

    cluster.local.node_mut(restored).kill();
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    cluster.restore_alone(restored).await;
    assert_eq!(cluster.via(kept).status(lost.id()).await.unwrap(), PaymentState::NotFound);
    (cluster, lost)
}

#[tokio::test]
async fn a_payment_that_its_home_alone_has_lost_destroys_no_money() {
    let (cluster, _) = lose_a_payment_at_its_home_alone().await;
    let Audit { unspent, minted, .. } = audit_after_the_replay(&cluster).await;
    known_bug("partial-loss-destroys-money", "holds 0 of the 10 that were minted", || {
        assert!(unspent == minted, "the ledger holds {unspent} of the {minted} that were minted")
    });
}

/// The parent has one input, on its own shard, so no other shard ever hears of it. The child also spends a coin of a sound shard.
#[tokio::test]
async fn a_payment_that_its_home_has_lost_with_its_parent_destroys_no_money() {
    let (mut cluster, [(kept, of_coin), (restored, home)]) = two_hosts().await;
    let far = cluster.coin_on(&of_coin, &cluster.alice).await;
    let links = cluster.block_empty_stream(&home).await;
    let near = cluster.coin_on(&home, &cluster.alice).await;
    // The mint stays in the spool, and the backup must note that it was released.
    cluster.wait_until_releases_are_logged(restored, &home).await;
    cluster.back_up().await;
    let parent = cluster.spend_at(&home, near);
    let child = cluster.sign(&with_home(&home, cluster.draft(&[parent.payment().spend(0), far])));
    for payment in [&parent, &child] {
        cluster.via(kept).submit(payment).await.unwrap();
    }
    cluster.admin(kept).audit_until(PATIENCE, |it| it.problems.is_empty()).await.unwrap();
    cluster.wait_until_term_is_marked(restored, &home).await;

    cluster.local.node_mut(restored).kill();
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    cluster.restore_alone(restored).await;
    let status = cluster.via(kept).status(child.id()).await.unwrap();
    let Audit { unspent, minted, .. } = audit_after_the_replay(&cluster).await;
    known_bug("partial-loss-destroys-money", "holds 10 of the 20 that were minted", || {
        assert!(unspent == minted, "the ledger holds {unspent} of the {minted} that were minted: {status:?}")
    });
}

#[tokio::test]
async fn a_payment_that_its_home_has_lost_is_acked_again_only_if_its_home_accepts_it_again() {
    let (cluster, lost) = lose_a_payment_at_its_home_alone().await;
    let answer = cluster.via(0).submit(&lost).await;
    match cluster.via(0).status(lost.id()).await.unwrap() {
        PaymentState::Accepted => answer.unwrap(),
        status => assert!(matches!(answer, Err(Error::Rejected(_))), "{answer:?}, but it is {status:?}"),
    }
}

/// A node that has stayed up has seen a rival refused, and so has heard that the lost payment spent the coin.
#[tokio::test]
async fn a_node_that_outlives_an_accepted_loss_does_not_reject_a_new_spend_of_the_lost_payments_coin() {
    let (mut cluster, [(kept, _), (restored, home)]) = two_hosts().await;
    let links = cluster.block_empty_stream(&home).await;
    let coin = cluster.coin_on(&home, &cluster.alice).await;
    // The mint stays in the spool, and the backup must note that it was released.
    cluster.wait_until_releases_are_logged(restored, &home).await;
    cluster.back_up().await;
    let [lost, rival] = [(); 2].map(|()| cluster.spend_at(&home, coin));
    cluster.via(kept).submit(&lost).await.unwrap();
    assert!(matches!(cluster.via(kept).submit(&rival).await, Err(Error::Rejected(_))));
    cluster.wait_until_term_is_marked(restored, &home).await;

    cluster.local.node_mut(restored).kill();
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    // No operator finds a backup and accepts a loss in less time than this.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.restore_alone(restored).await;
    let signed_again = cluster.spend_at(&home, coin);
    cluster.via(restored).submit(&signed_again).await.unwrap();
    assert_eq!(cluster.via(kept).submit(&signed_again).await, Ok(()), "an accepted payment was rejected");
}

/// A restore gives up a payment, and a rival spends its coin. Then the home's newer disk is put back. Returns the payment's status.
async fn status_after_two_restores(keeps_marks: bool, keeps_watermark: bool) -> PaymentState {
    status_beside_a_rival(keeps_marks, keeps_watermark, SecondRestore::OfTheHome).await
}

#[derive(PartialEq)]
enum SecondRestore {
    OfTheHome,
    /// The same, but the rival is sent only once it is over.
    BeforeTheRival,
    /// The directory's node gets its newer disk back too.
    OfBothNodes,
}

async fn status_beside_a_rival(
    keeps_marks: bool,
    keeps_watermark: bool,
    second: SecondRestore,
) -> PaymentState {
    let is_late = second == SecondRestore::BeforeTheRival;
    let (mut cluster, [(kept, of_coin), (restored, home)]) = two_hosts().await;
    let coin = cluster.coin_on(&of_coin, &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    let links = cluster.block_empty_stream(&home).await;
    let [first, rival] = [&home, &of_coin].map(|it| cluster.spend_at(it, coin));
    cluster.via(kept).submit(&first).await.unwrap();
    // By the end of these the home's log notes that the payment was released.
    for _ in 0..5 {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        cluster.coin_on(&home, &cluster.alice).await;
    }
    cluster.local.kill_all();
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    cluster.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("newer")));

    cluster.restore().await;
    if is_late {
        cluster.audit().await;
    } else {
        cluster.via(kept).submit(&rival).await.unwrap();
    }
    let watermark = links[0].join("watermark");
    eventually("the home's idle watermark", async || watermark.exists().then_some(())).await;
    if second == SecondRestore::OfBothNodes {
        cluster.wait_until_archived().await;
    }

    cluster.local.node_mut(restored).kill();
    if !keeps_marks {
        cluster.in_every_store(|store| {
            fs::remove_dir_all(store.join(format!("epochs/000000/marks/{}", home.voters[0]))).unwrap()
        });
    }
    if !keeps_watermark {
        let watermark = format!("epochs/000000/streams/{}/watermark", home.group);
        cluster.in_every_store(|store| _ = fs::remove_file(store.join(&watermark)));
    }
    for node in cluster.local.nodes() {
        fs::remove_dir_all(node.dir().join("backup")).unwrap();
        fs::rename(node.dir().join("newer"), node.dir().join("backup")).unwrap();
    }
    match second {
        SecondRestore::OfBothNodes => cluster.restore().await,
        _ => cluster.restore_alone(restored).await,
    }
    if is_late {
        audit_after_the_replay(&cluster).await;
        cluster.via(kept).submit(&rival).await.unwrap();
    }
    cluster.assert_accepted(&[rival]).await;
    let status = cluster.via(kept).status(first.id()).await.unwrap();
    if status == PaymentState::NotFound {
        cluster.audit().await;
    }
    status
}

#[tokio::test]
async fn a_payment_that_one_restore_has_given_up_does_not_come_back_with_a_newer_disk() {
    assert_eq!(
        status_after_two_restores(true, false).await,
        PaymentState::NotFound,
        "the coin was spent twice"
    );
}

#[tokio::test]
async fn a_payment_that_was_given_up_does_not_come_back_although_the_marks_are_lost() {
    assert_eq!(
        status_after_two_restores(false, true).await,
        PaymentState::NotFound,
        "the coin was spent twice"
    );
}

#[tokio::test]
async fn a_payment_that_was_given_up_does_not_come_back_although_the_archive_has_no_trace_of_the_first_restore()
 {
    let status = status_after_two_restores(false, false).await;
    assert_eq!(status, PaymentState::NotFound, "the coin was spent twice");
}

#[tokio::test]
async fn a_payment_that_was_given_up_without_a_trace_does_not_come_back_while_its_coin_is_free() {
    let status = status_beside_a_rival(false, false, SecondRestore::BeforeTheRival).await;
    assert_eq!(status, PaymentState::NotFound, "the coin was spent twice");
}

#[tokio::test]
async fn a_payment_that_was_given_up_without_a_trace_does_not_come_back_although_the_directory_goes_back_too()
{
    let status = status_beside_a_rival(false, false, SecondRestore::OfBothNodes).await;
    known_bug("given-up-payment-leaves-no-trace", "spent twice", || {
        assert!(status == PaymentState::NotFound, "the coin was spent twice")
    });
}
