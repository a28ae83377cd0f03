//! A new wallet on a ledger whose time is two hours behind, with an index that began from an export.

use tempfile::TempDir;
use tollgate_client::index::refund_reference;
use tollgate_client::wallet::{Wallet, WalletError};

use super::*;
use crate::wallet::{copy_of, sale};

async fn new_wallet() -> (StubCluster, TempDir, Wallet) {
    let (cluster, folder) = (StubCluster::default(), TempDir::new().unwrap());
    let two_hours_ago = std::time::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(7200);
    cluster.0.lock().offset_us = two_hours_ago.as_micros() as u64;
    Wallet::create(folder.path()).unwrap();
    let wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
    (cluster, folder, wallet)
}

fn begin_from_export(cluster: &StubCluster) {
    let mut ledger = cluster.0.lock();
    ledger.index_start_us = ledger.offset_us + ledger.records.len() as u64;
}

#[tokio::test]
async fn it_takes_a_sale_but_not_one_that_was_refunded_before_or_after_the_export() {
    for is_export_first in [true, false] {
        let (cluster, folder, mut wallet) = new_wallet().await;
        begin_from_export(&cluster);
        let refunded = sale(&cluster, wallet.owner(), "a");
        let refund = Draft {
            reference: refund_reference(refunded.coin.payment).into(),
            ..Draft::transfer(vec![refunded], vec![output(key(5).public(), 100)])
        };
        let secret = tollgate_client::wallet::read_key(&folder.path().join("key")).unwrap();
        let refund = refund.expiring(Expiry(1000)).seal().unwrap().sign(&ledger(), &[&secret]).unwrap();
        assert_eq!(cluster.0.lock().submit(refund), Verdict::Accepted);
        if !is_export_first {
            begin_from_export(&cluster);
        }
        let sound = sale(&cluster, wallet.owner(), "b");

        match wallet.receive(refunded.coin, refunded.amount, Some("a"), None, None).await {
            Err(WalletError::Refunded { left: 0, .. }) if is_export_first => {}
            Err(WalletError::IndexBeganLater) if !is_export_first => {}
            other => panic!("{other:?}"),
        }
        wallet.receive(sound.coin, sound.amount, Some("b"), None, None).await.unwrap();
    }
}

#[tokio::test]
async fn no_copy_pays_a_request_that_emptied_the_wallet_before_the_export() {
    let (cluster, folder, mut wallet) = new_wallet().await;
    let request =
        PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(30), "rent").unwrap();
    let backup = copy_of(&folder);
    cluster.give(wallet.owner(), &[30]);
    wallet.pay_request(&request, None).await.unwrap();
    begin_from_export(&cluster);
    cluster.0.lock().index_lag_us = 7_200_000_000;
    cluster.give(wallet.owner(), &[30]);

    let mut copy = cluster.open(backup.path(), client(&[cluster.healthy().await])).await.unwrap();
    let again = copy.pay_request(&request, None).await;
    assert!(matches!(again, Err(WalletError::IndexBeganLater)), "{again:?}");
}
