//! What the API says of a shop and its customer.

use serde_json::json;
use tollgate_index_rig::Postgres;
use tollgate_payment::Address;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_shop_sees_its_money_in_sqlite() {
    let cluster = small_cluster().await;
    a_shop_sees_its_money(&cluster, &index_on(&cluster, 0, &sqlite(&cluster, "index"), &[])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shop_sees_its_money_in_two_postgres_servers() {
    let (cluster, first, second) = tokio::join!(small_cluster(), Postgres::new(&[]), Postgres::new(&[]));
    let servers = [first.unwrap(), second.unwrap()];
    let index = index_on(&cluster, 0, &servers.each_ref().map(Postgres::url), &["--readers", "3"]);
    a_shop_sees_its_money(&cluster, &index).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_large_payments_are_short_and_leave_none_out() {
    let (cluster, server) = tokio::join!(small_cluster(), Postgres::new(&["fsync=off"]));
    let (server, owner) = (server.unwrap(), cluster.alice.public());
    // The amounts are as long as they can be, and small payments lie between the large ones.
    for outputs in [2048, 1].repeat(30) {
        mint(&cluster, &cluster.alice, &vec![u64::MAX / 2048; outputs], b"wide").await;
    }
    for (number, databases) in [(0, sqlite(&cluster, "index")), (1, vec![server.url()])] {
        let index = index_on(&cluster, number, &databases, &[]);
        assert_eq!(balance(&index, owner).await, 30 * 2049 * i128::from(u64::MAX / 2048));
        let all = assert_statement_adds_up(&index, owner, "").await;
        assert_eq!(all.len(), 60);
        for rest in
            ["payments?limit=1000", "payments?order=oldest", "payments?reference=wide", "statement?limit=99"]
        {
            let first = index.api.get(owner, rest).await.unwrap();
            assert!(first["next_cursor"].is_string() && first.to_string().len() < 6 << 20, "{rest}");
            let mut listed = index.api.pages(owner, rest, "payments").await.unwrap();
            if !rest.contains("oldest") && rest.starts_with("payments") {
                listed.reverse();
            }
            assert!(listed == all, "{rest}");
        }
    }
}

async fn a_shop_sees_its_money(cluster: &TestCluster, index: &IndexProcess) {
    let (api, shop_key) = (&index.api, new_key());
    let (alice, shop) = (cluster.alice.public(), shop_key.public());
    assert_eq!(balance(index, shop).await, 0);
    let funds = mint(cluster, &cluster.alice, &[1000, 50, 7], b"").await;

    let draft = Draft::repeatable_transfer(
        vec![funds.payment().spend(0)],
        vec![to(&shop_key, 250), to(&cluster.alice, 750)],
    );
    let purchase = cluster.sign(&Draft { reference: "=1+1; \"é\"".into(), ..draft });
    let invoice =
        api.get(shop, "payments?reference=%3D1%2B1%3B+%22%C3%A9%22&wait_for_match=true&timeout_s=60");
    let (invoice, paid) = tokio::join!(invoice, cluster.via(0).submit(&purchase));
    let (income, ()) = (invoice.unwrap()["payments"][0].clone(), paid.unwrap());
    let split = |it: &Value| ["received", "sent", "change", "balance"].map(|field| number(&it[field]));
    assert_eq!((split(&income), &income["counterparties"]), ([250, 0, 0, 250], &json!([Address(alice)])));
    let spending = api.get(alice, &format!("payments?wait_for={}", purchase.id())).await.unwrap();
    assert_eq!(split(&spending["payments"][0]), [0, 250, 750, 807]);
    assert!(number(&spending["complete_until_us"]) >= number(&income["timestamp_us"]));

    let paid_us = number(&income["timestamp_us"]);
    for (at, expected) in
        [(paid_us.to_string(), "807"), ((paid_us - 1).to_string(), "1057"), ("2020-01-01".into(), "0")]
    {
        assert_eq!(api.get(alice, &format!("balance?at={at}")).await.unwrap()["balance"], expected, "{at}");
    }
    for (amount, total, is_enough) in
        [(7, 7, true), (8, 50, true), (751, 800, true), (807, 807, true), (808, 807, false)]
    {
        let coins = api.get(alice, &format!("coins?amount={amount}")).await.unwrap();
        assert_eq!((number(&coins["total"]), &coins["is_enough"]), (total, &json!(is_enough)), "{amount}");
    }

    // More than one page of CSV, and a balance that does not fit in 64 bits.
    let takings = (0..1100).map(|_| cluster.sign(&Draft::mint(rand::random(), vec![to(&shop_key, 1)])));
    cluster.accept_all(&Vec::from_iter(takings)).await;
    // Unrelated payments on different shards are in order only if every shard has passed the first.
    assert_eq!(balance(index, shop).await, 1350);
    mint(cluster, &shop_key, &[u64::MAX], b"007").await;
    assert_eq!(balance(index, shop).await, 1350 + i128::from(u64::MAX));
    mint(cluster, &shop_key, &[u64::MAX], b"\xff").await;
    assert_eq!(balance(index, shop).await, 1350 + 2 * i128::from(u64::MAX));
    let oldest = api.pages(shop, "payments?order=oldest&limit=97", "payments").await.unwrap();
    let mut newest = api.pages(shop, "payments?limit=551", "payments").await.unwrap();
    newest.reverse();
    assert!(
        oldest.len() == 1103 && oldest == newest && oldest == assert_statement_adds_up(index, shop, "").await
    );
    assert_eq!(api.pages(shop, "coins?limit=300", "coins").await.unwrap().len(), 1103);
    assert_eq!(api.get(shop, "payments?reference_hex=ff").await.unwrap()["payments"], json!([oldest[1102]]));
    assert_eq!(
        api.get(shop, "payments?reference=00&wait_for_match=true&timeout_s=0").await.unwrap()["payments"],
        json!([])
    );
    let rows = csv_of(index, shop, "").await;
    assert_eq!([&rows[1][8], &rows[1102][8], &rows[1103][8]], ["'=1+1; \"é\"", "'007", "hex:ff"]);
    let period = format!("from={}&to={}", paid_us + 1, oldest[1102]["time"].as_str().unwrap());
    assert_eq!(assert_statement_adds_up(index, shop, &period).await, oldest[1..1102]);
    assert_statement_adds_up(index, alice, "to=2999-01-01T00:00:00%2B02:00").await;

    let cursor = api.get(shop, "payments").await.unwrap()["next_cursor"].as_str().unwrap().to_owned();
    for (rest, field) in [
        ("balance?at=yesterday", " at"),
        ("balance?at=1800000000", " at"),
        ("balance?at=2999-01-01", " at"),
        ("balance?wait_for=12", " wait_for"),
        ("balance?timeout_s=61", " timeout_s"),
        ("balance?since=0", " since"),
        ("coins?amount=0", " amount"),
        ("payments?limit=1001", " limit"),
        ("payments?reference=", " reference"),
        ("statement?from=2021-01-01&to=2020-01-01", " to"),
        (&format!("payments?cursor={}", &cursor[1..]), " cursor"),
        (&format!("payments?order=oldest&cursor={cursor}"), " cursor"),
        (&format!("coins?cursor={cursor}"), " cursor"),
    ] {
        assert_eq!(refusal(api, shop, rest).await, format!("400 bad_request{field}"), "{rest}");
    }
    let mistyped =
        api.request(Method::GET, &format!("/v1/owners/{}/balance", &Address(shop).to_string()[..63]));
    assert_eq!(describe(IndexApi::answer(mistyped).await.unwrap()), "400 bad_request address");
}
