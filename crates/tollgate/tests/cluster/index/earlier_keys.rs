//! An index that began from an export has the keys and refunds of the whole ledger.

use std::path::PathBuf;

use serde_json::json;
use tollgate_client::index::refund_reference;
use tollgate_index_rig::Disk;
use tollgate_payment::Address;

use super::transfers::{finish, outcome, transfer};
use super::*;

/// What 1.2.0 made of an export, if no key has paid since.
const AS_FORMAT_4: &str = "DROP TABLE earlier; DROP TABLE earlier_refunds; DROP TABLE payout_owners;
    DELETE FROM paid_keys; UPDATE state SET format = 4";

/// An index whose empty databases begin from an export that has every payment so far.
pub async fn from_export(cluster: &TestCluster, stores: &[PathBuf], databases: &[String]) -> IndexProcess {
    crate::disasters::wait_until_archived(stores).await;
    let export = cluster.local.command().args(["export", "--once"]).output().unwrap();
    assert!(export.status.success(), "{export:?}");
    let exported_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
    let index = index_on(cluster, 1, databases, &["--from-export"]);
    let page = index.api.get(cluster.alice.public(), "payments").await.unwrap();
    assert_ne!(page["start_us"], "0");
    assert!(page["start_clock_us"].as_str().unwrap().parse::<u128>().unwrap() > exported_us, "{page}");
    index
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_or_refund_from_before_the_export_is_forgotten() {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await;
    let disks = [Disk::empty(false).await.unwrap(), Disk::empty(true).await.unwrap()];
    let (shops, buyer) = ([cluster.alice.clone(), running::keys_apart(&cluster)], new_key());
    let refund = |shop: &SecretKey, key: &str, sale: &SignedPayment, amount: u64| {
        let terms =
            json!({ "payment": sale.id(), "amount": amount.to_string(), "address": Address(buyer.public()) });
        json!({ "from": Address(shop.public()), "key": key, "refund": terms })
    };
    let (old, mut calls) = (index_on(&cluster, 0, &sqlite(&cluster, "old"), &[]), Vec::new());
    for shop in &shops {
        let (sale, float) =
            (mint(&cluster, shop, &[100], b"").await, mint(&cluster, shop, &[10, 900], b"").await);
        let by_hand = Draft::transfer(vec![float.payment().spend(0)], vec![to(&buyer, 10)]);
        let by_hand = Draft { reference: refund_reference(sale.id()).into(), ..by_hand };
        assert!(
            transfers::submit(
                &cluster,
                shop,
                &by_hand.expiring(cluster.via(0).expiry().await.unwrap()).seal().unwrap()
            )
            .await
        );
        let mut paid = Vec::new();
        for call in [transfer(shop, "rent", &[(buyer.public(), 5)]), refund(shop, "ticket", &sale, 60)] {
            let result = finish(&cluster, &old.api, shop, &call).await;
            assert_eq!(outcome(&result), "paid");
            paid.push((call, result));
        }
        calls.push((shop, sale, paid));
    }
    drop(old);

    let databases = disks.each_ref().map(Disk::location);
    let mut index = from_export(&cluster, &cluster.local.archive_dirs(), &databases).await;
    for is_upgraded in [false, true] {
        if is_upgraded {
            index.kill();
            disks.iter().for_each(|it| it.run(AS_FORMAT_4).unwrap());
            index.start().unwrap();
        }
        for (shop, sale, paid) in &calls {
            let ask = async |call: &Value| finish(&cluster, &index.api, shop, call).await;
            let later_sale = mint(&cluster, shop, &[100], b"").await;
            assert_eq!(outcome(&ask(&refund(shop, "ticket", &later_sale, 60)).await), "key_reused key");
            assert_eq!(outcome(&ask(&refund(shop, "more", sale, 31)).await), "refund_exceeds_sale");
            for (call, result) in paid {
                assert_eq!(ask(call).await, *result);
            }
        }
    }
    for (shop, sale, _) in &calls {
        for call in [refund(shop, "more", sale, 30), transfer(shop, "new", &[(buyer.public(), 1)])] {
            assert_eq!(outcome(&finish(&cluster, &index.api, shop, &call).await), "paid");
        }
    }
    assert_eq!(balance(&index, buyer.public()).await, 2 * 106);
}
