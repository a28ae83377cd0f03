//! A sale at an invoice's key can be refunded from that key and by the wallet, and each must count the other.

use serde_json::json;
use tollgate_client::index::refund_reference;

use super::*;
use crate::index::earlier_keys::from_export;
use crate::index::transfers::{bodies_in, finish, outcome, result_of, submit};
use crate::support::{new_key, to};

/// Bob pays 100 for the invoice, and later 60. Returns the invoice's key, the first payment, and the request that refunds 60 of it.
fn pay_twice(bob: &WalletCli, shop: &WalletCli, invoice: &str) -> (SecretKey, String, Value) {
    let key = shop.key().for_invoice(invoice);
    let [sale, _] = [100, 60].map(|it| bob.pay(&Address(key.public()).to_string(), it)[0][..64].to_owned());
    let refund = json!({ "from": Address(key.public()), "key": "ticket", "refund": { "payment": sale, "amount": "60" } });
    (key, sale, refund)
}

#[tokio::test(flavor = "multi_thread")]
async fn refunds_from_an_invoices_key_and_from_the_wallet_count_each_other() {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await.with_index();
    let api = &cluster.index.as_ref().unwrap().api;
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let receive = |sale: &str, invoice| format!("receive {sale}:0 100 --invoice {invoice} --due 100");

    let (key, sale, refund) = pay_twice(&bob, &shop, "before");
    assert_eq!(outcome(&finish(&cluster, api, &key, &refund).await), "paid");
    shop.refuses(&receive(&sale, "before"), "refunds have left 40");
    shop.refuses(&format!("refund {sale} 41"), "40 of that payment is left");
    shop.run(&format!("refund {sale} --deadline 90"));

    // The wallet waits for a refund that is under way, and then counts it.
    let (key, sale, refund) = pay_twice(&bob, &shop, "meanwhile");
    let body = bodies_in(&result_of(api, &refund).await).remove(0);
    shop.run(&receive(&sale, "meanwhile"));
    let is_refunded = shop.command(&format!("refund {sale} --deadline 5")).output().unwrap().status.success();
    let is_accepted = submit(&cluster, &key, &body).await;
    assert!(!(is_refunded && is_accepted));
    if is_accepted {
        shop.refuses(&format!("refund {sale} 41"), "40 of that payment is left");
    }

    let (key, sale, refund) = pay_twice(&bob, &shop, "after");
    shop.run(&receive(&sale, "after"));
    shop.run(&format!("refund {sale} --deadline 90"));
    assert_eq!(outcome(&finish(&cluster, api, &key, &refund).await), "sale_moved refund.payment");
    cluster.index = None;
    let index =
        from_export(&cluster, &cluster.local.archive_dirs(), &crate::index::sqlite(&cluster, "new")).await;
    assert_eq!(outcome(&finish(&cluster, &index.api, &key, &refund).await), "sale_moved refund.payment");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wallet_leaves_a_sale_to_its_invoices_key_once_that_has_spent_the_coin() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let key = shop.key().for_invoice("a");
    let [first, second] = [100, 100].map(|it| bob.pay(&Address(key.public()).to_string(), it)[0].clone());
    shop.run(&format!("receive {first} --invoice a --due 100"));
    shop.refuses(&format!("receive {second} --invoice a --due 100"), "do not deliver again");
    let sale = &second[..64];
    let refund = json!({ "from": Address(key.public()), "key": "some", "refund": { "payment": sale, "amount": "60" } });
    assert_eq!(outcome(&finish(&cluster, &cluster.index.as_ref().unwrap().api, &key, &refund).await), "paid");
    shop.refuses(&format!("refund {sale} --deadline 90"), "refund it from that key");
}

/// The request by which this key refunds the rest of a sale.
fn rest_from(key: &SecretKey, sale: &str) -> Value {
    json!({ "from": Address(key.public()), "key": sale, "refund": { "payment": sale } })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sale_to_an_invoices_key_and_the_main_key_is_refunded_in_full() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (api, shop) = (&cluster.index.as_ref().unwrap().api, WalletCli::with_1000(&cluster, "shop"));
    for (nonce, amounts) in [(1, &[150][..]), (2, &[30, 70, 50])] {
        let (key, main) = (shop.key().for_invoice(&nonce.to_string()), shop.key());
        let sale = cluster.sign(&Draft::mint(nonce, vec![to(&key, 100), to(&main, 50)]));
        cluster.accept_all(std::slice::from_ref(&sale)).await;
        let (sale, buyer) = (sale.id().to_string(), Address(cluster.alice.public()));
        shop.run(&format!("receive {sale}:0 100 --invoice {nonce} --due 100"));
        for amount in amounts {
            shop.run(&format!("refund {sale} {amount} --to {buyer} --deadline 90"));
        }
        shop.refuses(&format!("refund {sale} 1 --to {buyer}"), "0 of that payment is left");
        for (key, code) in [(&key, "sale_moved"), (&main, "refund_exceeds_sale")] {
            let mut refund = rest_from(key, &sale);
            refund["refund"]["address"] = json!(buyer);
            assert!(outcome(&finish(&cluster, api, key, &refund).await).starts_with(code));
        }
    }
    assert_eq!(shop.run("balance")["balance"], "1000");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_from_an_export_serves_the_refund_of_an_earlier_sale_at_an_invoices_key() {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let (_, whole, _) = pay_twice(&bob, &shop, "whole");
    let (key, part, refund) = pay_twice(&bob, &shop, "part");
    assert_eq!(outcome(&finish(&cluster, &cluster.index.as_ref().unwrap().api, &key, &refund).await), "paid");
    shop.run(&format!("receive {whole}:0 100 --invoice whole --due 100"));
    shop.refuses(&format!("receive {part}:0 100 --invoice part --due 100"), "refunds have left 40");
    shop.refuses(&format!("refund {part} 41"), "40 of that payment is left");
    let databases = crate::index::sqlite(&cluster, "new");
    let index = from_export(&cluster, &cluster.local.archive_dirs(), &databases).await;
    shop.run("balance");

    let flags = format!("--deadline 90 --index {}", index.api.url);
    shop.run(&format!("refund {whole} {flags}"));
    shop.refuses(&format!("refund {whole} 1 {flags}"), "0 of that payment is left");
    shop.refuses(&format!("refund {part} {flags}"), "export");
}

/// Bob pays an invoice twice, so the shop keeps the second coin at the invoice's key. Returns that key and payment.
fn second_payment(bob: &WalletCli, shop: &WalletCli) -> (SecretKey, String) {
    let key = shop.key().for_invoice("a");
    let [first, second] = [100, 90].map(|it| bob.pay(&Address(key.public()).to_string(), it)[0].clone());
    shop.run(&format!("receive {first} --invoice a --due 90"));
    shop.refuses(&format!("receive {second} --invoice a --due 90"), "do not deliver again");
    (key, second[..64].into())
}

/// As release 1.2.0 did, it leaves the sale's coin where it is.
async fn refund_without_a_move(bob: &WalletCli<'_>, shop: &WalletCli<'_>, sale: &str, amount: u64) {
    let (cluster, key) = (shop.cluster, shop.key());
    let to = json!([{ "address": bob.address("address"), "amount": amount.to_string() }]);
    let reference = hex::encode(refund_reference(sale.parse().unwrap()));
    let refund = json!({ "from": Address(key.public()), "key": format!("old {sale}"), "to": to, "reference_hex": reference });
    assert_eq!(outcome(&finish(cluster, &cluster.index.as_ref().unwrap().api, &key, &refund).await), "paid");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_refund_takes_over_a_sale_that_an_old_wallet_has_refunded() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let (key, sale) = second_payment(&bob, &shop);
    refund_without_a_move(&bob, &shop, &sale, 90).await;
    shop.refuses(&format!("refund {sale}"), "0 of that payment is left");
    let result = finish(&cluster, &cluster.index.as_ref().unwrap().api, &key, &rest_from(&key, &sale)).await;
    assert_eq!(outcome(&result), "sale_moved refund.payment");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invoices_key_counts_the_refund_of_an_old_wallet() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let (key, sale) = second_payment(&bob, &shop);
    let api = &cluster.index.as_ref().unwrap().api;
    refund_without_a_move(&bob, &shop, &sale, 90).await;
    assert!(
        outcome(&finish(&cluster, api, &key, &rest_from(&key, &sale)).await)
            .starts_with("refund_exceeds_sale")
    );

    // Of this sale, the main key has refunded its own 50 and 30 more. A stranger's payment is no refund.
    let sale = cluster.sign(&Draft::mint(1, vec![to(&key, 100), to(&shop.key(), 50)]));
    cluster.accept_all(std::slice::from_ref(&sale)).await;
    let (sale, buyer) = (sale.id().to_string(), new_key().public());
    refund_without_a_move(&bob, &shop, &sale, 80).await;
    refund_without_a_move(&shop, &bob, &sale, 5).await;
    let mut rest = rest_from(&key, &sale);
    rest["refund"]["address"] = json!(Address(buyer));
    assert_eq!(outcome(&finish(&cluster, api, &key, &rest).await), "paid");
    assert_eq!(api.get(buyer, "balance?wait_for=now").await.unwrap()["balance"], "70");
}

/// A restore can leave this: the ledger has the wallet's refund, and nothing that ties the invoice's key to the wallet.
#[tokio::test(flavor = "multi_thread")]
async fn an_invoices_key_without_any_receipt_counts_the_refund_of_its_wallet() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let (key, sale, _) = pay_twice(&bob, &shop, "a");
    refund_without_a_move(&bob, &shop, &sale, 100).await;
    let result = finish(&cluster, &cluster.index.as_ref().unwrap().api, &key, &rest_from(&key, &sale)).await;
    known_bug("refund-without-its-receipt", "refunded twice", || {
        assert!(outcome(&result) != "paid", "the sale was refunded twice");
    });
}

/// So a restore cannot lose the receipt and keep the refund.
#[tokio::test(flavor = "multi_thread")]
async fn a_refund_spends_the_coin_that_its_receipt_has_moved() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [bob, shop] = ["bob", "shop"].map(|name| WalletCli::with_1000(&cluster, name));
    let (_, sale) = second_payment(&bob, &shop);
    shop.run(&format!("refund {sale} 10 --deadline 90"));
    let api = &cluster.index.as_ref().unwrap().api;
    let page = api.get(shop.key().public(), "coins?wait_for=now").await.unwrap();
    let coins = page["coins"].as_array().unwrap();
    assert!(!coins.is_empty() && coins.iter().all(|it| it["amount"] != "90"), "{page}");
}
