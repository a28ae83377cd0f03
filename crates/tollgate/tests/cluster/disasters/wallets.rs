//! Wallets on a ledger that is restored without its last payments.

pub mod seeded;

use std::fs;

use tollgate_client::PaymentState;
use tollgate_payment::{Draft, PaymentId};

use super::*;
use crate::wallet::{WalletCli, told};

/// From now on, the ledger's payments are only on the node's disk.
async fn stop_archiving(cluster: &mut TestCluster) {
    wait_until_archived(&cluster.local.archive_dirs()).await;
    cluster.local.node_mut(0).set("archive_interval_s", 3600);
    cluster.local.node_mut(0).restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
}

fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

/// The witnesses' marks run a little ahead of the clock, and a restore goes by those.
async fn after_the_loss(cluster: &TestCluster) -> u64 {
    let access =
        async || cluster.via(0).lasting_access(None, cluster.alice.public()).await.ok()?.last_loss_us;
    let loss_us = eventually("the time of the loss", access).await;
    eventually("a later time", async || Some(now()).filter(|it| *it > loss_us)).await
}

/// Restores the ledger from its archive, and moves the wallets to the new cluster's folder. The archive stays in the old one's.
async fn lose_the_disk(old: &mut TestCluster, wallets: &[&str]) -> TestCluster {
    old.index = None;
    old.local.node_mut(0).kill();
    let plan = Plan::make(old.local.dir(), "--retire");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await.with_index();
    for name in wallets {
        fs::rename(old.local.dir().join(name), new.local.dir().join(name)).unwrap();
    }
    new
}

#[tokio::test]
async fn no_copy_makes_a_refund_again_while_a_lost_one_can_return() {
    let mut old = TestCluster::start_as(spec(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&old, name));
    let ([sale, _], bob) = (bob.pay(&shop.address("address"), 250), bob.address("address"));
    let refund = format!("refund {}", &sale[..64]);
    shop.copy("backup", "");
    stop_archiving(&mut old).await;
    let shop = WalletCli { cluster: &old, name: "shop" };
    // `refund` would give it an expiry that the restore might outlast.
    let lasting = format!("pay {bob} 250 --reference refund:{}", &sale[..56]);
    let id = shop.run(&lasting)["id"].as_str().unwrap().to_owned();
    let saved = hex::decode(shop.run(&format!("lookup {id} --full"))["encoded"].as_str().unwrap()).unwrap();

    let new = lose_the_disk(&mut old, &["shop", "backup"]).await;
    let [shop, backup] = ["shop", "backup"].map(|name| WalletCli { cluster: &new, name });
    shop.refuses(&refund, "it may yet be sent again");
    backup.refuses(&refund, "could yet be sent again");
    let statuses = || [0, 1].map(|line| shop.run("history")["history"][line]["status"].clone());
    assert_eq!(statuses(), ["accepted", "maybe_lost"]);

    new.via(0).submit_bytes(saved.into()).await.unwrap();
    assert_eq!(statuses(), ["accepted"; 2]);
    for copy in [&shop, &backup] {
        copy.refuses(&refund, "0 of that payment is left");
    }
}

#[tokio::test]
async fn a_refund_that_is_lost_for_good_is_made_again() {
    let mut old = TestCluster::start_as(spec(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: &old, name });
    let (address, soon) = (shop.address("new"), "--expire-after 20");
    bob.run("new");
    bob.run(&format!("mint 250 {soon}"));
    let sale = told(&bob.run(&format!("pay {address} 250 {soon}"))["coins"][0]);
    let refund = format!("refund {} {soon}", &sale[..64]);
    stop_archiving(&mut old).await;
    let lost = WalletCli { cluster: &old, name: "shop" }.run(&refund);
    let lost: PaymentId = lost["id"].as_str().unwrap().parse().unwrap();

    let new = lose_the_disk(&mut old, &["shop", "bob"]).await;
    assert!(
        crate::commands::tollgate(&new, "configure max_lifetime_s=20").output().unwrap().status.success()
    );
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: &new, name });
    eventually("the refund", async || shop.command(&refund).output().unwrap().status.success().then_some(()))
        .await;
    assert_eq!(new.via(0).status(lost).await.unwrap(), PaymentState::MaybeLost { for_good: true });
    assert_eq!(bob.run("balance")["balance"], "250");
}

/// The lost payment had moved the anchor, so the two copies' payments are no rivals.
#[tokio::test]
async fn a_request_in_doubt_that_outlives_the_wait_after_a_restore_is_not_paid_twice() {
    let allow = |cluster: &TestCluster, seconds: u32| {
        let configure = format!("configure max_lifetime_s={seconds}");
        assert!(crate::commands::tollgate(cluster, &configure).output().unwrap().status.success());
    };
    let mut old = TestCluster::start_as(spec(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: &old, name });
    let (_, soon) = ([&shop, &bob].map(|it| it.run("new")), "--expire-after 20");
    let pay = format!("pay {}", shop.address("address --invoice a --due 10"));
    for amount in [10, 100] {
        bob.run(&format!("mint {amount} {soon}"));
    }
    bob.copy("backup", "");
    allow(&old, 20);
    stop_archiving(&mut old).await;
    let bob = WalletCli { cluster: &old, name: "bob" };
    bob.run(&format!("pay {} 10 {soon}", tollgate_payment::Address(old.alice.public())));
    bob.run("balance --deadline 90");
    bob.refuses(&format!("{pay} --expire-after 3000 --deadline 5"), "is in doubt");

    let new = lose_the_disk(&mut old, &["shop", "bob", "backup"]).await;
    allow(&new, 20);
    let [shop, bob, backup] = ["shop", "bob", "backup"].map(|name| WalletCli { cluster: &new, name });
    let try_to_pay = || backup.command(&format!("{pay} {soon}")).output().unwrap().status.success();
    eventually("the backup's payment", async || try_to_pay().then_some(())).await;
    allow(&new, 3600);
    bob.refuses("resume", "was signed before a restore");
    assert_eq!(shop.run("balance --deadline 90")["balance"], "10");
}

#[tokio::test]
async fn no_backup_takes_an_invoice_whose_receipt_is_lost() {
    let mut old = TestCluster::start_as(spec(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&old, name));
    let receive = format!("receive {} --invoice a", bob.pay(&shop.address("address --invoice a"), 250)[0]);
    let (request, ordered) = (shop.address("address --invoice b"), now());
    shop.copy("backup", "");
    stop_archiving(&mut old).await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: &old, name });
    shop.run(&receive);
    shop.run(&format!("receive {} --invoice b", bob.pay(&request, 100)[0]));

    let new = lose_the_disk(&mut old, &["backup", "bob"]).await;
    let [backup, bob] = ["backup", "bob"].map(|name| WalletCli { cluster: &new, name });
    let receive = format!("{receive} --deadline 90 --ordered-at {}", now());
    backup.refuses(&receive, "a restore may have lost a copy's record");
    backup.refuses(&receive, "has taken the coin before");

    bob.run("balance --deadline 90");
    let pay = |request: &str| told(&bob.run(&format!("pay {request} 100"))["coins"][0]);
    let again = format!("receive {} --invoice b --deadline 90", pay(&request));
    backup.refuses(&again, "repeat the command with --ordered-at");
    backup.refuses(&format!("{again} --ordered-at {}", ordered / 1_000_000), "a time is Unix microseconds");
    backup.refuses(&format!("{again} --ordered-at {ordered}"), "a restore may have lost a copy's record");

    let ordered = after_the_loss(&new).await;
    let sale = pay(&backup.address("address --invoice c"));
    backup.run(&format!("receive {sale} --invoice c --deadline 90 --ordered-at {ordered}"));
}

/// Ledger time lags after an outage, so an order whose receipt is lost can be later than every timestamp.
#[tokio::test]
async fn an_order_from_before_the_restore_is_doubted_although_ledger_time_had_not_reached_it() {
    let mut old = TestCluster::start_as(spec(1)).await;
    stop_archiving(&mut old).await;
    old.coins(1).await;
    old.local.node_mut(0).kill();
    let plan = Plan::make(old.local.dir(), "--retire");
    let ledger_us = plan.json["time"].as_u64().unwrap();
    let ordered = eventually("a later time", async || Some(now()).filter(|it| *it > ledger_us)).await;
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await.with_index();

    let shop = WalletCli { cluster: &new, name: "shop" };
    shop.run("new");
    let outputs = vec![crate::support::to(&shop.key(), 250)];
    let sale = new.sign(&Draft { reference: "a".into(), ..Draft::mint(0, outputs) });
    new.via(0).submit(&sale).await.unwrap();
    let receive = format!("receive {}:0 250 --invoice a --deadline 90 --ordered-at {ordered}", sale.id());
    shop.refuses(&receive, "a restore may have lost a copy's record");
}
