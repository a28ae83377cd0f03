use std::{fs, os::unix::fs::PermissionsExt};

use tempfile::TempDir;
use tollgate_client::wallet::{Search, Wallet, WalletError};

use super::*;

pub async fn wallet_with(cluster: &StubCluster, amounts: &[u64]) -> (TempDir, Wallet) {
    let folder = TempDir::new().unwrap();
    let owner = Wallet::create(folder.path()).unwrap().0;
    let mut wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
    for coin in cluster.give(owner, amounts) {
        wallet.receive(coin.coin, coin.amount, None, None, None).await.unwrap();
    }
    (folder, wallet)
}

#[tokio::test]
async fn money_is_minted_paid_received_and_redeemed() {
    let cluster = StubCluster::default();
    let (_alices, mut alice) = wallet_with(&cluster, &[10]).await;
    let (_bobs, mut bob) = wallet_with(&cluster, &[1]).await;

    alice.mint(&issuer(), output(alice.owner(), 100)).await.unwrap();
    let payment = alice.pay(&[output(bob.owner(), 105)], b"rent").await.unwrap();
    assert_eq!((alice.balance(), payment.reference()), (5, &b"rent"[..]));

    let [paid, change] = [0, 1].map(|index| payment.spend(index));
    for (coin, amount) in [(change.coin, change.amount), (paid.coin, change.amount)] {
        assert!(matches!(
            bob.receive(coin, amount, None, None, None).await,
            Err(WalletError::SpentOrMissing)
        ));
    }
    bob.receive(paid.coin, paid.amount, None, None, None).await.unwrap();
    assert!(matches!(bob.receive(paid.coin, paid.amount, None, None, None).await, Err(WalletError::NotNew)));
    assert_eq!(bob.balance(), 106);

    let amount = Amount::new(100).unwrap();
    assert!(matches!(bob.redeem(&key(9), amount).await, Err(WalletError::NotIssuer(_))));
    bob.redeem(&issuer(), amount).await.unwrap();
    assert_eq!(bob.balance(), 6);
    assert!(matches!(
        bob.receive(paid.coin, paid.amount, None, None, None).await,
        Err(WalletError::SpentOrMissing)
    ));
}

#[tokio::test]
async fn a_payment_in_doubt_survives_a_restart_and_is_made_once() {
    for arrives in [true, false] {
        let cluster = StubCluster::default();
        let (folder, _) = wallet_with(&cluster, &[100, 100]).await;
        let payee = [output(key(5).public(), 30)];

        let silent = cluster
            .endpoint(move |_| if arrives { StubAction::ActSilently } else { StubAction::Ignore })
            .await;
        let client_in_trouble = client(&[silent]);
        client_in_trouble.ledger().await.unwrap();
        client_in_trouble.expiry().await.unwrap();
        let mut wallet =
            cluster.open(folder.path(), client_in_trouble.with_deadline(PATIENCE / 2)).await.unwrap();
        let Err(WalletError::InDoubt(id, _)) = wallet.pay(&payee, b"").await else { panic!() };
        drop(wallet);

        let mut wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
        assert!(matches!(wallet.pay(&payee, b"").await, Err(WalletError::InDoubt(..))));
        let change = wallet.receive(id.coin(1), Amount::new(70).unwrap(), None, None, None).await;
        assert!(matches!(
            (arrives, change),
            (true, Err(WalletError::NotNew)) | (false, Err(WalletError::NoSuchCoin))
        ));
        assert_eq!(wallet.resume().await.unwrap().map(|payment| payment.id()), Some(id));
        assert_eq!((wallet.balance(), wallet.resume().await.unwrap()), (170, None));
    }
}

#[tokio::test]
async fn a_mint_in_doubt_that_is_resumed_after_its_expiry_is_never_signed_again() {
    for arrives in [true, false] {
        let cluster = StubCluster::default();
        let (folder, _) = wallet_with(&cluster, &[1]).await;
        let silent = move |_| if arrives { StubAction::ActSilently } else { StubAction::Ignore };
        let in_trouble = client(&[cluster.endpoint(silent).await]).with_deadline(2 * PATIENCE);
        let mut wallet = cluster.open(folder.path(), in_trouble).await.unwrap();
        let outcome = wallet.mint(&issuer(), output(wallet.owner(), 100)).await;
        let Err(WalletError::InDoubt(id, _)) = outcome else { panic!("{outcome:?}") };
        drop(wallet);
        cluster.0.lock().time = id.expiry().0 + 86_400;

        let mut wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
        match (arrives, wallet.resume().await) {
            (true, Ok(Some(mint))) => assert_eq!((mint.id(), wallet.balance()), (id, 101)),
            (false, Err(WalletError::Expired(expired))) => assert_eq!((expired, wallet.balance()), (id, 1)),
            other => panic!("{other:?}"),
        }
        assert_eq!((wallet.in_doubt(), cluster.0.lock().unspent.len()), (None, 1 + usize::from(arrives)));
    }
}

#[tokio::test]
async fn a_new_payment_that_expires_at_once_is_signed_again_and_made_once() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[100, 100]).await;
    cluster.0.lock().time = Expiry::after(DEFAULT_LIFETIME * 3 / 2).0;
    wallet.pay(&[output(key(5).public(), 30)], b"").await.unwrap();
    assert_eq!((wallet.balance(), cluster.0.lock().accepted.len()), (170, 2));
}

#[tokio::test]
async fn a_coin_that_was_spent_elsewhere_is_dropped_and_another_used() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[10, 50, 70]).await;
    cluster.spend_elsewhere(wallet.coins()[0]);
    cluster.spend_elsewhere(wallet.coins()[2]);
    wallet.pay(&[output(key(5).public(), 10)], b"").await.unwrap();
    assert_eq!(wallet.balance(), 40);
    cluster.spend_elsewhere(wallet.coins()[0]);
    wallet.refresh().await.unwrap();
    assert_eq!(wallet.balance(), 0);
}

#[tokio::test]
async fn a_stale_wallet_keeps_its_deadline() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[1000]).await;
    let gone = cluster.give(wallet.owner(), &[1; 2000]);
    wallet.search().await.unwrap();
    drop(wallet);
    gone.into_iter().for_each(|coin| cluster.spend_elsewhere(coin));

    let client = client(&[cluster.healthy().await]).with_deadline(5 * PATIENCE);
    let mut wallet = Wallet::open(folder.path(), client, None).await.unwrap();
    let payee = [output(key(5).public(), 1)];
    tokio::time::timeout(6 * PATIENCE, wallet.pay(&payee, b"")).await.unwrap().unwrap();
    assert_eq!(wallet.balance(), 999);
}

#[tokio::test]
async fn a_wallet_reads_only_its_own_new_payments() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[1, 2]).await;
    for _ in 0..3 {
        cluster.give(key(5).public(), &[1]);
        cluster.give(wallet.owner(), &[1]);
        wallet.search().await.unwrap();
    }
    assert_eq!((wallet.balance(), cluster.0.lock().entries_read), (6, 4));
}

#[tokio::test]
async fn an_index_that_began_from_an_export_serves_every_balance_but_only_a_newer_keys_requests() {
    let cluster = StubCluster::default();
    let request = PaymentRequest::new(ledger().id, Address(key(5).public()), Amount::new(3), "a").unwrap();
    let folder = TempDir::new().unwrap();
    Wallet::create(folder.path()).unwrap();
    let two_hours_ago = std::time::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(7200);
    cluster.0.lock().index_start_us = two_hours_ago.as_micros() as u64;
    cluster.0.lock().offset_us = two_hours_ago.as_micros() as u64 + 7_200_000_000;
    cluster.give(Wallet::address(folder.path()).unwrap().0, &[10]);

    let undated = copy_of(&folder);
    fs::remove_file(undated.path().join("birth")).unwrap();
    let mut wallet = cluster.open(undated.path(), client(&[cluster.healthy().await])).await.unwrap();
    assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 10));
    assert!(matches!(wallet.pay_request(&request, None).await, Err(WalletError::IndexBeganLater)));
    let mut wallet = cluster.open(folder.path(), client(&[cluster.healthy().await])).await.unwrap();
    wallet.pay_request(&request, None).await.unwrap();
}

#[tokio::test]
async fn a_wallet_is_private_locked_while_open_and_never_overwritten() {
    let cluster = StubCluster::default();
    let (folder, wallet) = wallet_with(&cluster, &[1]).await;
    let modes = fs::read_dir(&folder)
        .unwrap()
        .map(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(Vec::from_iter(modes), [0o600; 3]);

    let second = cluster.open(folder.path(), client(&[cluster.healthy().await])).await;
    assert!(matches!(second, Err(WalletError::InUse(_))));
    assert!(Wallet::create(folder.path()).is_err());
    assert_eq!(Wallet::address(folder.path()).unwrap().0, wallet.owner());
}

pub fn copy_of(folder: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

/// A customer's payment of 100.
pub fn sale(cluster: &StubCluster, shop: PublicKey, invoice: &str) -> Input {
    let draft = Draft::transfer(cluster.give(key(5).public(), &[100]), vec![output(shop, 100)]);
    let sale = Draft { reference: invoice.into(), ..draft }.expiring(Expiry(1000)).seal().unwrap();
    let time = std::mem::take(&mut cluster.0.lock().time);
    assert_eq!(cluster.0.lock().submit(sale.sign(&ledger(), &[&key(5)]).unwrap()), Verdict::Accepted);
    cluster.0.lock().time = time;
    sale.spend(0)
}

#[tokio::test]
async fn a_backup_that_has_a_receipt_in_doubt_does_not_take_its_invoice_again() {
    for arrives in [true, false] {
        let cluster = StubCluster::default();
        let (folder, wallet) = wallet_with(&cluster, &[1]).await;
        let coin = sale(&cluster, wallet.owner(), "a");
        drop(wallet);
        let receive = async |folder: &TempDir, client: Client| {
            cluster
                .open(folder.path(), client)
                .await?
                .receive(coin.coin, coin.amount, Some("a"), None, None)
                .await
        };

        // The node falls silent once the receipt is sent. The folder is copied then, and again when the call has failed.
        let (folder, during) = (Arc::new(folder), Arc::new(Mutex::new(None)));
        let (watched, copied) = (folder.clone(), during.clone());
        let silent = cluster.endpoint(move |_| {
            let record = fs::read_to_string(watched.path().join(format!("{}.json", ledger().id))).unwrap();
            if record.contains(r#""in_doubt": """#) && copied.lock().is_none() {
                return StubAction::Answer;
            }
            copied.lock().get_or_insert_with(|| copy_of(&watched));
            if arrives { StubAction::ActSilently } else { StubAction::Ignore }
        });
        let in_trouble = client(&[silent.await]).with_deadline(3 * PATIENCE);
        while during.lock().is_none() {
            receive(&folder, in_trouble.clone()).await.unwrap_err();
        }
        let (during, after) = (copy_of(during.lock().as_ref().unwrap()), copy_of(&folder));

        let healthy = client(&[cluster.healthy().await]);
        if arrives {
            let killed = receive(&copy_of(&during), healthy.clone()).await.unwrap_err();
            assert!(
                killed.to_string().contains("the invoice is paid, and was taken by a call that was killed")
            );
        }
        receive(&folder, healthy.clone()).await.unwrap();
        for backup in [during, after] {
            assert!(matches!(receive(&backup, healthy.clone()).await, Err(WalletError::TakenByCopy)));
        }
    }
}

#[tokio::test]
async fn a_complete_search_needs_no_look_up_for_each_coin() {
    let cluster = StubCluster::default();
    let folder = TempDir::new().unwrap();
    cluster.give(Wallet::create(folder.path()).unwrap().0, &[1; 2000]);
    let (endpoint, node) = cluster.node(|_| StubAction::Answer).await;
    let mut wallet = cluster.open(folder.path(), client(&[endpoint])).await.unwrap();
    assert_eq!((wallet.search().await.unwrap(), wallet.balance()), (Search::Complete, 2000));
    assert!(node.batch_sizes.lock().iter().sum::<usize>() < 2000);
}
