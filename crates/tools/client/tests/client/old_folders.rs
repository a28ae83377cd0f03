//! Folders that earlier releases wrote. `tollgate/tests/cluster/released.rs` opens others, with their ledgers.

use std::fs;

use tollgate_client::wallet::WalletError;

use super::*;
use crate::wallet::sale;

/// The till minted 5, and saw a copy's receipt for the invoice `a`. This ledger lacks that, as after a restore.
#[tokio::test]
async fn a_till_of_format_26_keeps_its_coins_its_history_and_the_receipts_that_it_saw() {
    let (cluster, folder) = (StubCluster::default(), tempfile::TempDir::new().unwrap());
    let record = folder.path().join(format!("{}.json", ledger().id));
    fs::write(folder.path().join("key"), include_str!("format-26-till/key")).unwrap();
    fs::write(record, include_str!("format-26-till/record.json")).unwrap();
    let open = async || cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();

    open().await.acknowledge().unwrap();
    let mut wallet = open().await;
    assert_eq!((wallet.balance(), wallet.history().len()), (105, 1));
    let again = sale(&cluster, wallet.owner(), "a");
    let taken = wallet.receive(again.coin, again.amount, Some("a"), None, None).await;
    assert!(matches!(taken, Err(WalletError::TakenByCopy)), "{taken:?}");
}
