//! What a payout that runs short says about its payees. `disasters/transfers.rs` takes payouts through a restore.

use serde_json::json;
use tollgate_payment::{Input, Payment};

use super::transfers::{bodies_in, finish, outcome, result_of, submit, transfer};
use super::*;

/// Each part pays one owner a thousand times, at that part's price.
fn payout(from: &SecretKey, prices: [u64; 3]) -> (Value, [PublicKey; 3]) {
    let payees = prices.map(|_| new_key().public());
    let list = Vec::from_iter(payees.into_iter().zip(prices).flat_map(|it| [it; 1_000]));
    (transfer(from, "wages", &list), payees)
}

async fn balances(index: &IndexProcess, payees: [PublicKey; 3]) -> Vec<i128> {
    futures::future::join_all(payees.map(|it| balance(index, it))).await
}

/// The bodies of the next answer that has any.
async fn offers(index: &IndexProcess, transfer: &Value) -> Vec<Payment> {
    bodies_in(&result_of(&index.api, transfer).await)
}

async fn spend_by_hand(cluster: &TestCluster, coins: impl Iterator<Item = Input>) {
    let coins = Vec::from_iter(coins);
    let away = to(&new_key(), coins.iter().map(|it| it.amount.get()).sum());
    cluster.accept_all(&[cluster.sign(&Draft::transfer(coins, vec![away]))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cheap_part_is_not_paid_past_a_dear_one() {
    let cluster = small_cluster().await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    for is_rent_settled in [true, false] {
        let owner = new_key();
        mint(&cluster, &owner, &[1_000, 100_000, 1_000], b"").await;
        let (wages, payees) = payout(&owner, [1, 100, 1]);
        assert!(submit(&cluster, &owner, &offers(&index, &wages).await[0]).await);
        let rent = offers(&index, &transfer(&owner, "rent", &[(new_key().public(), 95_000)])).await;
        assert!(submit(&cluster, &owner, &rent[0]).await);
        if is_rent_settled {
            balance(&index, owner.public()).await;
        }
        let refusal = finish(&cluster, &index.api, &owner, &wages).await;
        assert_eq!(
            (outcome(&refusal), &refusal["payees_paid"]),
            ("insufficient_funds".into(), &json!(1_000))
        );
        assert_eq!(balances(&index, payees).await, [1_000, 0, 0]);
        mint(&cluster, &owner, &[95_000], b"").await;
        assert_eq!(outcome(&finish(&cluster, &index.api, &owner, &wages).await), "paid");
        assert_eq!(balances(&index, payees).await, [1_000, 100_000, 1_000]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_with_a_gap_is_not_refused_and_names_its_paid_payees() {
    let cluster = small_cluster().await;
    let (index, owner) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), &cluster.alice);
    mint(&cluster, owner, &[1_000; 3], b"").await;
    let (wages, payees) = payout(owner, [1; 3]);
    let first = offers(&index, &wages).await;
    assert!(submit(&cluster, owner, &first[0]).await);
    // An index that is slow to learn a body's status offers that body again.
    let later =
        eventually("the later parts", async || Some(offers(&index, &wages).await).filter(|it| *it != first))
            .await;
    let [second, third] = later.try_into().unwrap();
    assert!(submit(&cluster, owner, &third).await);
    spend_by_hand(&cluster, second.inputs()).await;
    assert_eq!(balance(&index, owner.public()).await, 0);

    let told = async || {
        let result = index.api.transfer(&wages).await.unwrap();
        assert_eq!(result["state"], "wait", "{result}");
        result["reason"]
            .as_str()
            .unwrap()
            .contains("exactly its payees 1 to 1000, 2001 to 3000,")
            .then_some(())
    };
    eventually("word of the paid payees", told).await;
    mint(&cluster, owner, &[1_000], b"").await;
    assert_eq!(outcome(&finish(&cluster, &index.api, owner, &wages).await), "paid");
    assert_eq!(balances(&index, payees).await, [1_000; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_lacks_a_live_body_does_not_refuse_its_key() {
    tokio::join!(ask_an_old_database(false), ask_an_old_database(true));
}

/// If its last batch has just expired, the place after that is free.
async fn ask_an_old_database(has_expired: bool) {
    let (cluster, payee) = (small_cluster().await, new_key().public());
    let ([live, copy], owner) = (["live", "copy"].map(|it| sqlite(&cluster, it)), &cluster.alice);
    let mut index = index_on(&cluster, 0, &live, &[]);
    mint(&cluster, owner, &[1], b"").await;
    let tip = offers(&index, &transfer(owner, "tip", &[(payee, 1)])).await.remove(0);
    let mut rent = transfer(owner, "rent", &[(payee, 100)]);
    rent["after"] = "1".into();
    index.kill();
    for ending in ["", "-wal"] {
        std::fs::copy(format!("{}{ending}", live[0]), format!("{}{ending}", copy[0])).unwrap();
    }
    index.start().unwrap();
    let has_passed = async || {
        let complete_us = number(
            &index.api.get(owner.public(), "balance?wait_for=now").await.unwrap()["complete_until_us"],
        );
        (!has_expired || complete_us / 1_000_000 > tip.expiry().0.into()).then_some(())
    };
    eventually("the expiry", has_passed).await;
    mint(&cluster, owner, &[100], b"").await;
    balance(&index, owner.public()).await;
    let body = offers(&index, &rent).await.remove(0);

    let behind = index_on(&cluster, 1, &copy, &["--api-only"]);
    let result = behind.api.transfer(&rent).await.unwrap();
    assert_eq!(result["state"], "wait", "{result}, though {} can be accepted", body.id());
}
