//! `POST /v1/transfers`, asked by hand so that a caller can stop at any step. The scenario `transfers` adds random faults.

use futures::future::join_all;
use serde_json::json;
use tollgate_index_rig::Disk;
use tollgate_payment::{Address, Payment, RANDOM_NONCES};

use super::*;

pub fn transfer(from: &SecretKey, key: &str, payees: &[(PublicKey, u64)]) -> Value {
    let to = payees
        .iter()
        .map(|(payee, amount)| json!({ "address": Address(*payee), "amount": amount.to_string() }));
    json!({ "from": Address(from.public()), "key": key, "to": Vec::from_iter(to) })
}

/// The first result that is not `wait`.
pub async fn result_of(api: &IndexApi, transfer: &Value) -> Value {
    let (mut transfer, began) = (transfer.clone(), std::time::Instant::now());
    loop {
        let result = api.transfer(&transfer).await.unwrap();
        if result["state"] != "wait" {
            return result;
        }
        assert!(began.elapsed().as_secs() < 300, "{result}");
        transfer["after"] = result["after"].clone();
    }
}

pub fn bodies_in(result: &Value) -> Vec<Payment> {
    let bodies = result["bodies"].as_array().unwrap_or_else(|| panic!("{result}")).iter();
    bodies
        .map(|it| Payment::from_body(hex::decode(it["body"].as_str().unwrap()).unwrap().into()).unwrap())
        .collect()
}

/// Returns whether it is accepted.
pub async fn submit(cluster: &TestCluster, owner: &SecretKey, body: &Payment) -> bool {
    let signed = body.sign(&cluster.local.ledger().unwrap(), &[owner]).unwrap();
    cluster.via(0).submit(&signed).await.is_ok()
}

/// Goes on until it is paid or refused.
pub async fn finish(cluster: &TestCluster, api: &IndexApi, owner: &SecretKey, transfer: &Value) -> Value {
    loop {
        let result = result_of(api, transfer).await;
        if result["state"] != "sign" {
            return result;
        }
        join_all(bodies_in(&result).iter().map(|it| submit(cluster, owner, it))).await;
    }
}

/// `paid`, or the code of the refusal and its field.
pub fn outcome(result: &Value) -> String {
    let words = [&result["error"]["code"], &result["error"]["field"]].map(Value::as_str);
    if result["state"] == "paid" {
        "paid".into()
    } else {
        Vec::from_iter(words.into_iter().flatten()).join(" ")
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_has_one_body_and_pays_once_at_any_process_of_either_database() {
    let cluster = small_cluster().await;
    // One after the other, since two indexes that divide the owners differently take turns.
    for (is_postgres, port) in [(false, 0), (true, 2)] {
        let (disk, owner, payee) = (Disk::empty(is_postgres).await.unwrap(), new_key(), new_key().public());
        let first = index_on(&cluster, port, &[disk.location()], &[]);
        let second = index_on(&cluster, port + 1, &[disk.location()], &["--api-only"]);
        mint(&cluster, &owner, &[100], b"").await;
        let rent = transfer(&owner, "rent", &[(payee, 30)]);
        let rivals =
            join_all([&first, &second, &first, &second].map(|it| finish(&cluster, &it.api, &owner, &rent)))
                .await;
        assert!(rivals.iter().all(|it| *it == rivals[0] && outcome(it) == "paid"), "{rivals:?}");
        for (transfer, expected) in [
            (transfer(&owner, "rent", &[(payee, 31)]), "key_reused key"),
            (transfer(&owner, "food", &[(payee, 71)]), "insufficient_funds"),
            (transfer(&owner, "food", &[(payee, 70)]), "paid"),
            (transfer(&owner, "rent", &[(payee, 30)]), "paid"),
            (transfer(&owner, "rent", &[(new_key().public(), 30)]), "key_reused key"),
            (transfer(&owner, "", &[(payee, 1)]), "bad_request key"),
            (transfer(&owner, "self", &[(owner.public(), 1)]), "bad_request to"),
            (transfer(&owner, "nobody", &[]), "bad_request to"),
            (transfer(&owner, "much", &[(payee, u64::MAX), (payee, 2)]), "bad_request to"),
        ] {
            assert_eq!(
                outcome(&finish(&cluster, &second.api, &owner, &transfer).await),
                expected,
                "{transfer}"
            );
        }
        assert_eq!((balance(&first, payee).await, balance(&first, owner.public()).await), (100, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_its_database_has_lost_pays_once_however_late_it_is_sent() {
    let (cluster, owner, payee) = (small_cluster().await, new_key(), new_key().public());
    mint(&cluster, &owner, &[10, 10, 10, 10, 10], b"").await;
    let [early, late] = ["early", "late"].map(|key| transfer(&owner, key, &[(payee, 10)]));
    let lost = index_on(&cluster, 0, &sqlite(&cluster, "lost"), &[]);
    let stalled = [result_of(&lost.api, &early).await, result_of(&lost.api, &late).await]
        .map(|it| bodies_in(&it).remove(0));
    drop(lost);
    // A body that knew nothing of those would choose this coin, and so conflict with neither.
    let index = index_on(&cluster, 1, &sqlite(&cluster, "new"), &[]);
    mint(&cluster, &owner, &[10], b"").await;
    assert_eq!(balance(&index, owner.public()).await, 60);
    let other = finish(&cluster, &index.api, &owner, &late);
    let (other, _) = tokio::join!(other, submit(&cluster, &owner, &stalled[0]));
    assert_eq!(outcome(&other), "paid");
    assert!(!submit(&cluster, &owner, &stalled[1]).await);
    assert_eq!(outcome(&finish(&cluster, &index.api, &owner, &early).await), "paid");
    assert_eq!(balance(&index, payee).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_caller_keeps_no_coin_from_others_and_gets_a_new_body() {
    let (cluster, owner, payee) = (small_cluster().await, new_key(), new_key().public());
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    mint(&cluster, &owner, &[100], b"").await;
    let [slow, quick] = ["slow", "quick"].map(|key| transfer(&owner, key, &[(payee, 10)]));
    let stalled = bodies_in(&result_of(&index.api, &slow).await).remove(0);
    assert_eq!(outcome(&finish(&cluster, &index.api, &owner, &quick).await), "paid");
    assert!(!submit(&cluster, &owner, &stalled).await);
    assert_eq!(outcome(&finish(&cluster, &index.api, &owner, &slow).await), "paid");
    assert_eq!(balance(&index, payee).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn refunds_at_once_never_exceed_their_sale() {
    let (cluster, shop) = (small_cluster().await, new_key());
    let (index, alice) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), &cluster.alice);
    let float = mint(&cluster, &shop, &[1000; 20], b"").await.id();
    mint(&cluster, alice, &[100], b"").await;
    let sale = finish(&cluster, &index.api, alice, &transfer(alice, "order", &[(shop.public(), 100)])).await;
    let refund = async |key: String, terms: Value| {
        let refund = json!({ "from": Address(shop.public()), "key": key, "refund": terms });
        outcome(&finish(&cluster, &index.api, &shop, &refund).await)
    };
    let sale = &sale["payments"][0];
    let parts =
        join_all((0..12).map(|it| refund(format!("part {it}"), json!({ "payment": sale, "amount": "15" }))))
            .await;
    let count = |wanted: &str| parts.iter().filter(|it| *it == wanted).count();
    assert_eq!((count("paid"), count("refund_exceeds_sale")), (6, 6));
    assert_eq!(balance(&index, alice.public()).await, 90);
    for (key, terms, expected) in [
        ("some", json!({ "payment": sale, "amount": "1" }), "paid"),
        ("some", json!({ "payment": sale }), "key_reused key"),
        ("rest", json!({ "payment": sale }), "paid"),
        ("rest", json!({ "payment": sale }), "paid"),
        ("more", json!({ "payment": sale }), "refund_exceeds_sale"),
        ("mint", json!({ "payment": float }), "payer_unknown refund.address"),
        ("none", json!({ "payment": "07".repeat(32) }), "no_such_sale refund.payment"),
    ] {
        assert_eq!(refund(key.into(), terms).await, expected, "{key}");
    }
    assert_eq!((balance(&index, alice.public()).await, balance(&index, shop.public()).await), (100, 20_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallets_receipt_is_no_sale_but_a_payment_that_names_its_payer_is() {
    let (cluster, shop) = (small_cluster().await, new_key());
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    for (payer, nonce, expected) in [
        (shop.for_invoice("order 7"), RANDOM_NONCES.end, "no_such_sale refund.payment"),
        (new_key(), RANDOM_NONCES.end - 1, "paid"),
    ] {
        let coin = mint(&cluster, &payer, &[100], b"").await.payment().spend(0);
        let (draft, reference) =
            (Draft::transfer(vec![coin], vec![to(&shop, 100)]), payer.public().to_string());
        let draft = Draft { reference: reference.into(), nonce, ..draft };
        let payment = draft.expiring(*EXPIRY).seal().unwrap();
        assert!(submit(&cluster, &payer, &payment).await);
        let refund =
            json!({ "from": Address(shop.public()), "key": "back", "refund": { "payment": payment.id() } });
        assert_eq!(outcome(&finish(&cluster, &index.api, &shop, &refund).await), expected);
        let named = index.api.get(shop.public(), &format!("payer?payment={}", payment.id())).await.unwrap();
        assert_eq!(named["payer"], json!((expected == "paid").then(|| Address(payer.public()))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_from_small_coins_is_resumed_and_takes_no_other_list() {
    let (cluster, owner) = (small_cluster().await, new_key());
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    for _ in 0..9 {
        mint(&cluster, &owner, &[1; 2_000], b"").await;
    }
    let two = [(); 2].map(|()| new_key().public());
    let mut payees = Vec::from_iter((0..4_500).map(|it| (two[it % 2], 4)));
    let payout = transfer(&owner, "salaries", &payees);
    let too_much = transfer(&owner, "salaries", &[&payees[..], &[(two[0], 1)]].concat());
    assert_eq!(outcome(&finish(&cluster, &index.api, &owner, &too_much).await), "insufficient_funds");
    while balance(&index, two[0]).await == 0 {
        join_all(
            bodies_in(&result_of(&index.api, &payout).await).iter().map(|it| submit(&cluster, &owner, it)),
        )
        .await;
    }
    assert_eq!(balance(&index, two[0]).await, 2_000, "only the first part is paid");
    payees.swap(3_001, 4_000);
    let reordered = finish(&cluster, &index.api, &owner, &transfer(&owner, "salaries", &payees)).await;
    assert_eq!(outcome(&reordered), "key_reused key");
    let [first, second] = [(); 2].map(|()| finish(&cluster, &index.api, &owner, &payout));
    let (first, second) = tokio::join!(first, second);
    assert!(first == second && first["payments"].as_array().unwrap().len() == 5, "{first}");
    for (owner, expected) in [(two[0], 9_000), (two[1], 9_000), (owner.public(), 0)] {
        assert_eq!(balance(&index, owner).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_does_not_begin_if_an_earlier_transfer_has_left_too_little() {
    let (cluster, payee) = (small_cluster().await, new_key().public());
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    // The index may hear of one transfer in time, but hardly of each.
    for owner in [(); 5].map(|()| new_key()) {
        mint(&cluster, &owner, &[1_000; 3], b"").await;
        let rent = result_of(&index.api, &transfer(&owner, "rent", &[(payee, 1_000)])).await;
        assert!(submit(&cluster, &owner, &bodies_in(&rent)[0]).await);
        let wages =
            finish(&cluster, &index.api, &owner, &transfer(&owner, "wages", &[(payee, 1); 2_001])).await;
        assert_eq!((outcome(&wages), &wages["payees_paid"]), ("insufficient_funds".into(), &json!(0)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_token_that_may_pay_for_the_owner_holds_its_coins() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let (index, shop) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), new_key());
    let credential = |arguments: &str| {
        let output = cluster
            .local
            .command()
            .args(["credential", "issue"])
            .args(arguments.split(' '))
            .output()
            .unwrap();
        index.api.with_token(Some(String::from_utf8(output.stdout).unwrap().trim()))
    };
    mint(&cluster, &shop, &[10], b"").await;
    let (address, payee) = (Address(shop.public()), new_key().public());
    let [own, other] = [&shop, &cluster.alice].map(|it| transfer(it, "key", &[(payee, 5)]));
    for reader in ["auditor --scope feed".into(), format!("books --scope feed --owner {address}")] {
        let request =
            credential(&reader).request(Method::POST, "/v1/transfers").json(&json!({ "transfers": [own] }));
        assert_eq!(describe(IndexApi::answer(request).await.unwrap()), "403 scope_missing");
    }
    let till = credential(&format!("till --scope pay,feed --owner {address}"));
    assert_eq!(outcome(&result_of(&till, &other).await), "other_owner");
    assert_eq!(outcome(&finish(&cluster, &till, &shop, &own).await), "paid");
    assert_eq!(outcome(&result_of(&credential("custodian --scope pay,feed"), &own).await), "paid");
}
