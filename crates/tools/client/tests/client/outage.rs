//! Wallets that cannot ask the index.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tollgate_client::index::refund_reference;
use tollgate_client::wallet::{Wallet, WalletError, read_key};

use super::*;
use crate::wallet::{copy_of, sale, wallet_with};

fn request(name: &str) -> PaymentRequest {
    PaymentRequest::new(ledger().id, Address(key(6).public()), Amount::new(30), name).unwrap()
}

#[tokio::test]
async fn one_copy_goes_on_without_the_index_and_the_other_waits_for_it() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    wallet.search().await.unwrap();
    let backup = copy_of(&folder);
    let mut copy = cluster.open(backup.path(), client(&[cluster.healthy().await])).await.unwrap();
    cluster.0.lock().is_index_down = true;

    for name in ["a", "b"] {
        wallet.pay_request(&request(name), None).await.unwrap();
        assert!(matches!(wallet.pay_request(&request(name), None).await, Err(WalletError::AlreadyPaid(_))));
        let [first, second] = [(); 2].map(|()| sale(&cluster, wallet.owner(), name));
        let blind = wallet.receive(first.coin, first.amount, Some(name), None, None).await;
        assert!(matches!(blind, Err(WalletError::NotKnown(_))), "another program may have refunded it");
        let again = copy.receive(second.coin, second.amount, Some(name), None, None).await;
        assert!(matches!(again, Err(WalletError::NotKnown(_))));
        let refund = wallet.refund(second.coin.payment, None, None).await;
        assert!(matches!(refund, Err(WalletError::NotKnown(_))), "another program may have made one");
        assert!(matches!(copy.refund(second.coin.payment, None, None).await, Err(WalletError::NotKnown(_))));
        assert!(matches!(copy.pay_request(&request(name), None).await, Err(WalletError::NotKnown(_))));
    }
    cluster.0.lock().is_index_down = false;
    assert!(matches!(copy.pay_request(&request("b"), None).await, Err(WalletError::AlreadyPaid(_))));
}

#[tokio::test]
async fn after_a_restore_a_wallet_needs_the_index_once() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    wallet.search().await.unwrap();
    cluster.restore(1);
    cluster.0.lock().is_index_down = true;
    assert!(matches!(wallet.pay_request(&request("a"), None).await, Err(WalletError::NotKnown(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_do_nothing_twice_while_the_index_comes_and_goes() {
    let done_blind: usize = futures::future::join_all((0..12).map(random_commands)).await.iter().sum();
    assert!(done_blind > 20, "{done_blind}");
}

/// Returns how many things were done while the index was down.
async fn random_commands(seed: u64) -> usize {
    let (cluster, mut random) = (StubCluster::default(), StdRng::seed_from_u64(seed));
    let (folder, wallet) = wallet_with(&cluster, &[60, 30]).await;
    let (owner, client) = (wallet.owner(), client(&[cluster.healthy().await]));
    let mut folders = [(); 3].map(|()| copy_of(&folder));
    let (mut sales, mut taken, mut done_blind) = (Vec::new(), HashSet::new(), 0);
    for step in 0..100 {
        let name = (step / 10 + random.random_range(0..2)).to_string();
        if step % 5 == 0 {
            sales.push((sale(&cluster, owner, &name), name.clone()));
        }
        let (coin, invoice) = &sales[random.random_range(sales.len().saturating_sub(3)..sales.len())];
        let (turn, is_blind) = (random.random_range(0..6_usize).saturating_sub(3), random.random_bool(0.7));
        cluster.0.lock().is_index_down = is_blind;
        let mut wallet = cluster.open(folders[turn].path(), client.clone()).await.unwrap();
        let is_done = match random.random_range(0..9) {
            0 | 1 => wallet.pay_request(&request(&name), None).await.is_ok(),
            2 | 3 => wallet.refund(coin.coin.payment, Amount::new(60), None).await.is_ok(),
            4 | 5 => {
                let is_taken =
                    wallet.receive(coin.coin, coin.amount, Some(invoice), None, None).await.is_ok();
                let refund = refund_reference(coin.coin.payment);
                let is_refunded = references(&cluster).contains(&refund.into_bytes());
                assert!(
                    !is_taken || (taken.insert(invoice.clone()) && !is_refunded),
                    "seed {seed}, step {step}"
                );
                is_taken
            }
            6 => wallet
                .pay(&[output(key(7).public(), 10 * random.random_range(1..11))], b"")
                .await
                .is_ok_and(|_| false),
            7 => wallet.search().await.is_ok_and(|_| false),
            _ => {
                folders[(turn + 1) % 3] = copy_of(&folders[turn]);
                false
            }
        };
        wallet.acknowledge().unwrap();
        done_blind += usize::from(is_done && is_blind);
        let all = references(&cluster);
        assert_eq!(HashSet::<_>::from_iter(&all).len(), all.len(), "seed {seed}, step {step}");
    }
    done_blind
}

/// Those of the refunds and of the requests' payments.
fn references(cluster: &StubCluster) -> Vec<Vec<u8>> {
    let (ledger, payees) = (cluster.0.lock(), [key(5).public(), key(6).public()]);
    let payments = ledger.records.iter().map(SignedPayment::payment);
    let paid = payments.filter(|it| !it.reference().is_empty() && payees.contains(&it.spend(0).owner));
    paid.map(|it| it.reference().into()).collect()
}

#[tokio::test]
async fn a_killed_receive_does_not_stop_a_wallet_that_lacks_the_index() {
    let cluster = StubCluster::default();
    let (folder, mut wallet) = wallet_with(&cluster, &[100]).await;
    wallet.search().await.unwrap();
    let (killed, coin) = (copy_of(&folder), sale(&cluster, wallet.owner(), "a"));
    wallet.receive(coin.coin, coin.amount, Some("a"), None, None).await.unwrap();
    cluster.0.lock().is_index_down = true;

    let (path, receipt) =
        (killed.path().join(format!("{}.json", ledger().id)), cluster.0.lock().records.last().cloned());
    let in_doubt = format!(r#""in_doubt": "{}""#, hex::encode(receipt.unwrap().bytes()));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(r#""in_doubt": """#, &in_doubt))
        .unwrap();
    let mut wallet = cluster.open(killed.path(), client(&[cluster.healthy().await])).await.unwrap();
    wallet.pay_request(&request("b"), None).await.unwrap();
    assert!(matches!(
        wallet.receive(coin.coin, coin.amount, Some("a"), None, None).await,
        Err(WalletError::Interrupted)
    ));
}

#[tokio::test]
async fn nothing_is_received_while_another_programs_refund_may_be_out_of_sight() {
    for invoice in [None, Some("a")] {
        let cluster = StubCluster::default();
        let (folder, mut wallet) = wallet_with(&cluster, &[1]).await;
        let paid = sale(&cluster, wallet.owner(), "a");
        // It spends no coin that the wallet has heard of.
        let draft = Draft::transfer(cluster.give(wallet.owner(), &[100]), vec![output(key(5).public(), 100)]);
        let refund = Draft { reference: refund_reference(paid.coin.payment).into(), ..draft }.seal().unwrap();
        let shop = read_key(&folder.path().join("key")).unwrap();
        assert_eq!(cluster.0.lock().submit(refund.sign(&ledger(), &[&shop]).unwrap()), Verdict::Accepted);

        cluster.0.lock().is_index_down = true;
        let blind = wallet.receive(paid.coin, paid.amount, invoice, None, None).await;
        assert!(matches!(blind, Err(WalletError::NotKnown(_))), "{blind:?}");
        cluster.0.lock().is_index_down = false;
        let seeing = wallet.receive(paid.coin, paid.amount, invoice, None, None).await;
        assert!(matches!(seeing, Err(WalletError::Refunded { left: 0, .. })), "{seeing:?}");
    }
}

#[tokio::test]
async fn a_coin_that_cannot_be_received_yet_can_be_spent_and_is_received_later() {
    let cluster = StubCluster::default();
    let (_folder, mut wallet) = wallet_with(&cluster, &[1]).await;
    let Input { coin, amount, .. } = sale(&cluster, wallet.owner(), "");
    cluster.0.lock().is_index_down = true;
    assert!(matches!(wallet.receive(coin, amount, None, None, None).await, Err(WalletError::NotKnown(_))));
    wallet.pay(&[output(key(7).public(), 101)], b"").await.unwrap();
    cluster.0.lock().is_index_down = false;
    wallet.receive(coin, amount, None, None, None).await.unwrap();
    wallet.receive(coin, amount, None, None, None).await.unwrap_err();
}

async fn with_a_mint(cluster: &StubCluster, folder: &tempfile::TempDir) -> Wallet {
    let mut wallet = Wallet::open(folder.path(), client(&[cluster.healthy().await]), None).await.unwrap();
    wallet.mint(&issuer(), output(wallet.owner(), 100)).await.unwrap();
    wallet
}

#[tokio::test]
async fn no_folder_pays_a_request_before_an_index_has_answered_it() {
    let cluster = StubCluster::default();
    let folder = tempfile::TempDir::new().unwrap();
    Wallet::create(folder.path()).unwrap();
    let empty = copy_of(&folder);
    let (mut wallet, mut stranger) =
        (with_a_mint(&cluster, &folder).await, with_a_mint(&cluster, &empty).await);
    wallet.acknowledge().unwrap();
    let backup = copy_of(&folder);
    let mut twin = with_a_mint(&cluster, &backup).await;
    for name in ["a", "b"] {
        for copy in [&mut wallet, &mut stranger, &mut twin] {
            let refusal = copy.pay_request(&request(name), None).await.unwrap_err().to_string();
            assert!(refusal.contains("not known") && refusal.contains("--index"), "{refusal}");
        }
    }

    drop(wallet);
    std::fs::remove_file(folder.path().join(format!("{}.json", ledger().id))).unwrap();
    let forgetful = with_a_mint(&cluster, &folder).await.pay_request(&request("a"), None).await;
    assert!(matches!(forgetful, Err(WalletError::RequestNeedsIndex)), "{forgetful:?}");
}
