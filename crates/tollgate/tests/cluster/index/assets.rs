//! Each answer, look-up, transfer and webhook is about one asset.

use futures::future::join_all;
use serde_json::json;
use tollgate_index_rig::{Behaviour, Receiver};
use tollgate_payment::{Address, Asset};
use tollgate_proto::v1::{CoinRequest, tollgate_client::TollgateClient};

use super::transfers::{finish, outcome, transfer};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_asset_counts_as_another() {
    let (cluster, shop_key, receiver) =
        (small_cluster().await, new_key(), Receiver::start(Behaviour::Accept).await.unwrap());
    let (index, euro) =
        (index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK), cluster.register("EUR").await);
    let (api, alice, shop) = (&index.api, &cluster.alice, shop_key.public());
    api.set_webhook(shop, &receiver.url, Receiver::SECRET).await.unwrap();
    let [euros, founding] = [(alice, euro), (&shop_key, Asset::FOUNDING)].map(|(owner, asset)| {
        cluster.sign(&Draft::mint(0, vec![to(owner, 100).of(asset), to(owner, 40).of(asset)]))
    });
    cluster.accept_all(&[euros.clone(), founding.clone()]).await;
    let inputs = [euros, founding].map(|it| it.payment().spend(1)).into();
    let exchange = Draft::transfer(inputs, vec![to(&shop_key, 40).of(euro), to(alice, 40)]);
    let exchange = exchange.expiring(cluster.via(0).expiry().await.unwrap()).seal().unwrap();
    cluster
        .accept_all(&[exchange.sign(&cluster.local.ledger().unwrap(), &[alice, &shop_key]).unwrap()])
        .await;

    let in_euros = |mut transfer: Value| {
        transfer["asset"] = "EUR".into();
        transfer
    };
    let order = transfer(alice, "order", &[(shop, 70)]);
    assert_eq!(finish(&cluster, api, alice, &order).await["error"]["code"], "insufficient_funds");
    let sale = finish(&cluster, api, alice, &in_euros(order.clone())).await["payments"][0].clone();
    assert_eq!(finish(&cluster, api, alice, &order).await["error"]["code"], "key_reused");
    let refund =
        json!({ "from": Address(shop), "key": "back", "refund": { "payment": sale, "amount": "5" } });
    assert_eq!(finish(&cluster, api, &shop_key, &refund).await["error"]["code"], "no_such_sale");
    assert_eq!(finish(&cluster, api, &shop_key, &in_euros(refund)).await["state"], "paid");

    assert_eq!(refusal(api, shop, "balance?asset=USD").await, "400 unknown_asset asset");
    cluster.register("USD").await;
    let balances =
        json!([{ "balance": "100", "coins": 1 }, { "asset": "EUR", "balance": "105", "coins": 2 }]);
    assert_eq!(api.get(shop, "balances?wait_for=now").await.unwrap()["balances"], balances);
    for (asset, balance, payments) in [("", "100", 2), ("asset=EUR", "105", 3), ("asset=USD", "0", 0)] {
        assert_eq!(api.get(shop, &format!("balance?{asset}")).await.unwrap()["balance"], balance);
        assert_eq!(api.get(shop, &format!("coins?{asset}")).await.unwrap()["total"], balance);
        assert_eq!(assert_statement_adds_up(&index, shop, asset).await.len(), payments);
        let rows = csv_of(&index, shop, asset).await;
        assert!(rows.iter().all(|it| it.get(10) == Some(asset.trim_start_matches("asset="))), "{rows:?}");
    }
    let page = api.get(shop, "payments?asset=EUR&order=oldest&limit=1").await.unwrap();
    assert_eq!(
        [&page["payments"][0]["is_exchange"], &page["payments"][0]["asset"]],
        [&json!(true), &json!("EUR")]
    );
    let other_asset =
        format!("payments?order=oldest&limit=1&cursor={}", page["next_cursor"].as_str().unwrap());
    assert_eq!(refusal(api, shop, &other_asset).await, "400 bad_request cursor");
    assert_eq!(refusal(api, shop, "balance?asset=eur").await, "400 bad_request asset");
    let payer = format!("payer?payment={}&", sale.as_str().unwrap());
    for (asset, expected) in
        [("", json!(null)), ("EUR", json!(Address(alice.public()))), ("USD", json!(null))]
    {
        assert_eq!(api.get(shop, &format!("{payer}asset={asset}")).await.unwrap()["payer"], expected);
    }
    let routes =
        ["balance?", "coins?", "coins?amount=1&", "payments?", "statement?", "statement.csv?", &payer];
    let asks = routes.map(async |it| (it, refusal(api, shop, &format!("{it}asset=EURO")).await));
    for (route, refusal) in join_all(asks).await {
        assert_eq!(refusal, "400 unknown_asset asset", "{route}");
    }
    let refund = json!({ "from": Address(shop), "key": "typo", "refund": { "payment": sale } });
    for mut call in [transfer(&shop_key, "typo", &[(alice.public(), 1)]), refund] {
        call["asset"] = "EURO".into();
        assert_eq!(outcome(&finish(&cluster, api, &shop_key, &call).await), "unknown_asset asset");
    }

    let told = async || {
        let all = receiver.accepted().into_iter().map(|(_, it)| {
            let is_founding = it["type"].as_str().unwrap().starts_with("payment.");
            assert_eq!(
                it["data"].get("payment").is_some(),
                is_founding,
                "a receiver may read it whatever the type"
            );
            let payment = &it["data"][if is_founding { "payment" } else { "asset_payment" }];
            let amount = number(&payment["received"]) + number(&payment["sent"]);
            format!("{} {amount} {}", it["type"].as_str().unwrap(), payment["asset"].as_str().unwrap_or("-"))
        });
        Some(std::collections::BTreeSet::from_iter(all)).filter(|it| it.len() >= 5)
    };
    let expected = [
        "asset.received 40 EUR",
        "asset.received 70 EUR",
        "asset.sent 5 EUR",
        "payment.received 140 -",
        "payment.sent 40 -",
    ];
    assert_eq!(Vec::from_iter(eventually("the webhooks", told).await), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coin_of_another_asset_is_shown_by_its_id_only_to_a_caller_that_knows_of_assets() {
    let cluster = small_cluster().await;
    let grpc = TollgateClient::connect(cluster.local.node(0).endpoint()).await.unwrap();
    for asset in [Asset::FOUNDING, cluster.register("EUR").await] {
        let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 40).of(asset)]));
        cluster.accept_all(std::slice::from_ref(&mint)).await;
        for any_asset in [false, true] {
            let (coin, is_shown) = (mint.id().coin(0), any_asset || asset.is_founding());
            let query = if any_asset { "?any_asset=true" } else { "" };
            let url = format!("{}/v1/coins/{coin}{query}", cluster.local.node(0).endpoint());
            let http = reqwest::Client::builder().no_proxy().build().unwrap();
            let answer = IndexApi::answer(http.get(url)).await.unwrap();
            assert_eq!(answer.1["amount"] == "40", is_shown, "{answer:?}");
            assert_eq!(describe(answer), if is_shown { "200" } else { "409 other_asset" });

            let coin = [&mint.id().0[..], &[0, 0]].concat().into();
            let refusal = grpc.clone().get_coin(CoinRequest { coin, any_asset }).await.err();
            assert_eq!(refusal.map(|it| it.code()), (!is_shown).then_some(tonic::Code::FailedPrecondition));
        }
    }
}
