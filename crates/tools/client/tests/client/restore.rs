//! Clients of a ledger that has been restored without its last payments.

use futures::stream;
use tollgate_client::wallet::{Search, WalletError};
use tollgate_client::{CoinState, FoundPayment, PaymentState, SweepError};
use tollgate_known_bug::known_bug;

use super::*;
use crate::wallet::{copy_of, sale, wallet_with};

#[tokio::test]
async fn a_wallet_drops_the_coins_of_lost_payments_and_regains_their_inputs() {
    for has_read_past_the_cut in [false, true] {
        let cluster = StubCluster::default();
        let (_folder, mut wallet) = wallet_with(&cluster, &[100]).await;
        wallet.search().await.unwrap();
        let request =
            PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(30), "rent").unwrap();
        wallet.pay_request(&request, None).await.unwrap();
        let gift = cluster.give(wallet.owner(), &[7])[0];
        if has_read_past_the_cut {
            assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 77));
        }

        cluster.restore(1);
        assert!(matches!(
            wallet.receive(gift.coin, gift.amount, None, None, None).await,
            Err(WalletError::LostCoin)
        ));
        assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 100));
        assert!(matches!(wallet.pay_request(&request, None).await, Err(WalletError::MayReturn(_))));
        wallet.pay(&[output(key(5).public(), 100)], b"").await.unwrap();
    }
}

#[tokio::test]
async fn a_wallet_that_spends_a_lost_coin_says_so_and_then_does_without_it() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    let payee = [output(key(5).public(), 30)];
    wallet.pay(&payee, b"").await.unwrap();
    wallet.acknowledge().unwrap();
    drop(wallet);
    cluster.restore(1);

    let client = client(&[cluster.healthy().await]);
    client.ledger().await.and(client.expiry().await).unwrap();
    let mut wallet = cluster.open(folder.path(), client.with_deadline(PATIENCE)).await.unwrap();
    let Err(WalletError::InDoubt(id, _)) = wallet.pay(&payee, b"").await else { panic!() };
    drop(wallet);

    cluster.0.lock().time = id.expiry().0 + 1;
    let mut wallet = cluster.open(folder.path(), client).await.unwrap();
    assert!(matches!(wallet.resume().await, Err(WalletError::Expired(_))));
    wallet.pay(&payee, b"").await.unwrap();
    assert_eq!(wallet.balance(), 70);
}

#[tokio::test]
async fn a_lost_payment_can_be_sent_again_until_it_expires_and_is_never_called_expired() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    let lost = wallet.pay(&[output(key(5).public(), 30)], b"").await.unwrap();
    drop(wallet);
    let client = client(&[cluster.healthy().await]);
    let resume = async || cluster.open(folder.path(), client.clone()).await.unwrap().resume().await;
    for for_good in [false, true] {
        cluster.restore(1);
        cluster.0.lock().time = lost.expiry().0 + u32::from(for_good);
        assert_eq!(client.status(lost.id()).await, Ok(PaymentState::MaybeLost { for_good }));
        assert_eq!(client.payment(lost.id()).await, Ok(FoundPayment::MaybeLost { for_good }));
        assert_eq!(client.coin_by_id(lost.id().coin(0)).await, Ok(CoinState::MaybeLost { for_good }));
        match resume().await {
            Ok(Some(payment)) if !for_good => assert_eq!(payment, lost),
            Err(WalletError::Lost(id)) if for_good => assert_eq!(id, lost.id()),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(resume().await.unwrap(), None);
}

#[tokio::test]
async fn a_sweep_from_a_lost_head_says_so() {
    let cluster = StubCluster::default();
    let (coins, keys) = (cluster.give(key(1).public(), &[1; 3]), [key(1)]);
    let client = client(&[cluster.healthy().await]);
    let sweep =
        async |head, receipt| client.sweep(head, Expiry(1000), stream::iter([receipt]), &keys, |_| {}).await;
    let head = sweep(coins[0], coins[1]).await.unwrap().head;
    cluster.restore(1);
    cluster.0.lock().time = 1001;
    assert!(matches!(sweep(head, coins[2]).await, Err(SweepError::HeadLost(swept)) if swept.head == head));
    assert!(
        matches!(sweep(coins[0], coins[1]).await, Err(SweepError::Expired(swept)) if swept.head == coins[0])
    );
}

#[tokio::test]
async fn the_payment_that_replaces_a_lost_one_is_not_to_be_refunded() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[1]).await;
    let owner = wallet.owner();
    let mut receive = async |it: Input| wallet.receive(it.coin, it.amount, Some("a"), None, None).await;
    let lost = sale(&cluster, owner, "a");
    receive(lost).await.unwrap();
    cluster.restore(1);

    let again = sale(&cluster, owner, "a");
    assert!(matches!(receive(again).await, Err(WalletError::MayReturn(_))));
    assert!(matches!(receive(lost).await, Err(WalletError::LostCoin)));
    cluster.0.lock().time = 1001;
    assert!(receive(again).await.unwrap_err().to_string().contains("do not refund it"));
    let third = sale(&cluster, owner, "a");
    assert!(matches!(receive(third).await, Err(WalletError::InvoiceTaken(first)) if first == again.coin));
}

#[tokio::test]
async fn a_search_that_had_not_passed_the_cut_goes_on_into_the_next_epoch() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    wallet.search().await.unwrap();
    cluster.give(wallet.owner(), &[7]);
    cluster.restore(2);
    assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 107));
}

#[tokio::test]
async fn a_balance_forgets_a_payment_that_is_lost_with_no_new_epoch() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    cluster.give(wallet.owner(), &[7]);
    wallet.search().await.unwrap();
    cluster.restore(1);
    cluster.0.lock().epoch = 0;
    assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 100));
}

#[tokio::test]
async fn a_sweep_blames_a_receipt_that_is_lost_for_good() {
    let cluster = StubCluster::default();
    let ([head, receipt], keys) = ([(); 2].map(|()| sale(&cluster, key(1).public(), "")), [key(1)]);
    cluster.restore(2);
    cluster.0.lock().time = 1001;
    let client = client(&[cluster.healthy().await]);
    let outcome = client.sweep(head, Expiry(1000), stream::iter([receipt]), &keys, |_| {}).await;
    assert!(matches!(outcome, Err(SweepError::Stopped(_, Error::Rejected(why))) if why.input == Some(1)));
}

#[tokio::test]
async fn a_slow_clock_is_found_out_although_a_restore_hides_every_expiry() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    cluster.0.lock().is_all_a_hole = true;
    cluster.0.lock().time = Expiry::after(DEFAULT_LIFETIME * 3 / 2).0;
    wallet.pay(&[output(key(5).public(), 30)], b"").await.unwrap();
    assert_eq!(wallet.balance(), 70);
}

/// Only the lost ID itself is called `maybe_lost` here, as if its shard had split off after the cut.
#[tokio::test]
async fn a_copy_waits_for_a_refund_that_was_lost_in_a_shard_that_it_never_saw() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[1]).await;
    let (paid, backup) = (sale(&cluster, wallet.owner(), "a").coin.payment, crate::wallet::copy_of(&folder));
    wallet.refund(paid, None, None).await.unwrap();
    cluster.restore(3);
    let mut copy = cluster.open(backup.path(), client(&[cluster.healthy().await])).await.unwrap();
    assert!(matches!(copy.refund(paid, None, None).await, Err(WalletError::JustRestored)));
}

#[tokio::test]
async fn no_copy_pays_a_request_while_a_lost_payment_of_it_can_return() {
    for returns in [true, false] {
        let cluster = StubCluster::default();
        let (folder, mut wallet) = wallet_with(&cluster, &[40]).await;
        cluster.give(wallet.owner(), &[100]);
        let backup = crate::wallet::copy_of(&folder);
        let request =
            PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(30), "rent").unwrap();
        // The restore brings this anchor back, so the two payments of the request would be no rivals.
        wallet.pay(&[output(key(6).public(), 40)], b"").await.unwrap();
        wallet.pay_request(&request, None).await.unwrap();
        let lost = cluster.0.lock().records.last().cloned().unwrap();
        cluster.restore(2);

        let mut copy = cluster.open(backup.path(), client(&[cluster.healthy().await])).await.unwrap();
        let early = copy.pay_request(&request, None).await;
        assert!(matches!(early, Err(WalletError::JustRestored)), "{early:?}");
        let expiry = lost.id().expiry();
        if returns {
            assert_eq!(cluster.0.lock().submit(lost), Verdict::Accepted);
        }
        cluster.pass(expiry);
        cluster.0.lock().is_index_down = true;
        let blind = copy.pay_request(&request, None).await;
        assert!(matches!(blind, Err(WalletError::NotKnown(_))), "{blind:?}");
        cluster.0.lock().is_index_down = false;
        let late = copy.pay_request(&request, None).await;
        assert!(
            matches!((returns, &late), (true, Err(WalletError::AlreadyPaid(_))) | (false, Ok(_))),
            "{late:?}"
        );
    }
}

#[tokio::test]
async fn a_request_whose_lost_payment_may_be_covered_is_not_paid_again() {
    for (is_covered, was_shown) in [(true, true), (true, false), (false, true), (false, false)] {
        let cluster = StubCluster::default();
        let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
        let [request, other] = ["rent", "food"].map(|name| {
            PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(30), name).unwrap()
        });
        let lost = wallet.pay_request(&request, None).await.unwrap();
        was_shown.then(|| wallet.acknowledge().unwrap());
        drop(wallet);
        cluster.restore(1);
        cluster.pass(lost.id().expiry());
        cluster.0.lock().is_covered = is_covered;

        let mut wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
        assert_eq!(wallet.resume().await.is_ok(), was_shown);
        wallet.pay_request(&other, None).await.unwrap();
        for is_index_down in [true, false] {
            cluster.0.lock().is_index_down = is_index_down;
            let again = wallet.pay_request(&request, None).await.map_err(|it| it.to_string());
            assert_eq!(
                again.as_ref().is_err_and(|it| it.contains("may have covered")),
                is_covered,
                "{again:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_backup_that_never_saw_a_covered_payment_does_not_pay_its_request_again() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    let backup = copy_of(&folder);
    let rent = PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(30), "rent").unwrap();
    let lost = wallet.pay_request(&rent, None).await.unwrap();
    cluster.restore(1);
    cluster.pass(lost.id().expiry());
    cluster.0.lock().is_covered = true;

    let mut wallet = cluster.open(backup.path(), client(&[cluster.healthy().await])).await.unwrap();
    wallet.resume().await.unwrap();
    let again = wallet.pay_request(&rent, None).await;
    known_bug("backup-and-an-old-cover", "paid twice", || {
        assert!(again.is_err(), "the request was paid twice");
    });
}
