//! A sale at an invoice's key can be refunded from that key and by the wallet, and each must count the other.

use serde_json::json;

use super::*;
use crate::index::earlier_keys::from_export;
use crate::index::transfers::{bodies_in, finish, outcome, result_of, submit};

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
