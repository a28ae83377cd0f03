//! Honest payments, of every shape.

use tollgate_client::{CoinState, FoundPayment};
use tollgate_payment::{Draft, Input, Placement, SecretKey};

use crate::support::{TestCluster, new_key, to, with_home};

#[tokio::test]
async fn five_owners_on_five_shards_pay_into_a_sixth() {
    let cluster = TestCluster::start().await;
    let shards = cluster.shards().await;
    let owners: Vec<SecretKey> = (0..5).map(|_| new_key()).collect();
    let mut inputs = Vec::new();
    for (shard, owner) in shards.iter().zip(&owners) {
        inputs.push(cluster.coin_on(shard, owner).await);
    }
    let outputs = vec![to(&cluster.alice, 45), to(&cluster.alice, 5)];
    let payment = with_home(&shards[5], Draft::repeatable_transfer(inputs.clone(), outputs)).seal().unwrap();
    assert!(!cluster.via(1).is_accepted(payment.id()).await.unwrap());

    cluster.via(0).submit(&payment.sign(&cluster.ledger, &Vec::from_iter(&owners)).unwrap()).await.unwrap();

    for client in &cluster.clients {
        assert!(client.is_accepted(payment.id()).await.unwrap());
        assert_eq!(client.coin(payment.spend(1)).await.unwrap(), CoinState::Unspent(payment.output(1)));
        for input in &inputs {
            assert_eq!(client.coin(*input).await.unwrap(), CoinState::SpentOrMissing);
        }
    }
    cluster.assert_spendable(&[payment.spend(0), payment.spend(1)]).await;
    assert_eq!(cluster.audit().await.unspent, 50);
}

#[tokio::test]
async fn a_new_payment_reads_back_whole_at_every_node_and_so_do_its_coins() {
    let cluster = TestCluster::start().await;
    let inputs = cluster.coins(2).await;
    let payment = cluster.spend(&inputs);
    assert_eq!(cluster.via(1).payment(payment.id()).await.unwrap(), FoundPayment::NotFound);
    cluster.via(0).submit(&payment).await.unwrap();

    let found = cluster.via(0).payment(payment.id()).await.unwrap();
    assert!(matches!(&found, FoundPayment::Accepted { signed, .. } if **signed == payment), "{found:?}");
    for client in &cluster.clients {
        assert_eq!(client.payment(payment.id()).await.unwrap(), found);
        let unspent = CoinState::Unspent(payment.payment().output(0));
        assert_eq!(client.coin_by_id(payment.id().coin(0)).await.unwrap(), unspent);
        for coin in [inputs[0].coin, payment.id().coin(1)] {
            assert_eq!(client.coin_by_id(coin).await.unwrap(), CoinState::SpentOrMissing);
        }
    }
}

#[tokio::test]
async fn a_payment_has_1024_inputs_and_1024_outputs() {
    let cluster = TestCluster::start().await;
    let inputs = cluster.coins(1024).await;
    let payment =
        cluster.sign(&Draft::repeatable_transfer(inputs.clone(), vec![to(&cluster.alice, 10); 1024]));
    cluster.via(1).submit(&payment).await.unwrap();

    cluster.assert_spent(&inputs).await;
    let outputs: Vec<Input> = (0..1024).map(|index| payment.payment().spend(index)).collect();
    cluster.assert_spendable(&outputs).await;
    assert_eq!(cluster.audit().await.coins, 1024);
}

#[tokio::test]
async fn a_replayed_parent_does_not_revive_its_spent_outputs() {
    let cluster = TestCluster::start().await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 10)]));
    let mut chain = vec![mint];
    for placement in [Placement::Follow, Placement::Scatter, Placement::Follow, Placement::Scatter] {
        let draft = cluster.draft(&[chain[chain.len() - 1].payment().spend(0)]);
        chain.push(cluster.sign(&Draft { placement, ..draft }));
    }
    for payment in &chain {
        cluster.via(0).submit(payment).await.unwrap();
    }
    cluster.audit().await;

    for client in &cluster.clients {
        for payment in &chain {
            client.submit(payment).await.unwrap();
        }
    }

    let coins: Vec<Input> = chain.iter().map(|payment| payment.payment().spend(0)).collect();
    cluster.assert_spent(&coins[..4]).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.unspent, audit.coins), (10, 10, 1));
}

#[tokio::test]
async fn what_is_minted_and_not_redeemed_is_unspent() {
    let cluster = TestCluster::start().await;
    let coins = cluster.coins(10).await;
    let with_change =
        cluster.sign(&Draft::repeatable_redeem(coins[..4].to_vec(), vec![to(&cluster.alice, 15)]));
    let in_full = cluster.sign(&Draft::repeatable_redeem(coins[4..6].to_vec(), Vec::new()));
    cluster.accept_all(&[with_change.clone(), in_full.clone(), with_change, in_full]).await;

    cluster.assert_spent(&coins[..6]).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.redeemed, audit.unspent, audit.coins), (100, 45, 55, 5));
}
