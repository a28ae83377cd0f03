//! A wallet keeps each asset apart.

use serde_json::json;

use super::*;

/// The shop and Bob, each with 1000 of the founding asset and 70 EUR.
async fn with_euros(cluster: &TestCluster) -> [WalletCli<'_>; 2] {
    cluster.register("EUR").await;
    let wallets = ["shop", "bob"].map(|name| WalletCli::with_1000(cluster, name));
    wallets.iter().for_each(|it| _ = it.run("mint 70 --asset EUR --deadline 90"));
    wallets
}

#[tokio::test]
async fn an_order_is_paid_taken_and_refunded_only_in_its_asset() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = with_euros(&cluster).await;
    let (address, request) =
        (shop.address("address"), shop.address("address --invoice a --due 50 --asset EUR"));
    bob.refuses(&format!("pay {address} 71 --asset EUR --deadline 90"), "with --asset EUR: 71 is needed");
    bob.refuses(&format!("pay {request} --asset="), "in another asset, EUR");
    bob.refuses("mint 1 --asset USD", "no asset USD");

    let wrong = told(&bob.run(&format!("pay {address} 50 --reference a"))["coins"][0]);
    shop.refuses("wait --invoice a --due 50 --asset EUR --timeout 0 --deadline 90", "not paid");
    shop.refuses(&format!("receive {wrong} --invoice a --asset EUR"), "amount and asset");

    let backup = bob.copy("backup", "key");
    let sale = told(&bob.run(&format!("pay {request} --deadline 90"))["coins"][0]);
    backup.refuses(&format!("pay {request} --deadline 90"), "already paid");
    shop.refuses(&format!("receive {sale} --invoice a"), "amount and asset");
    let (till, receive) =
        (shop.copy("till", "key"), format!("receive {sale} --invoice a --asset EUR --deadline 90"));
    assert_eq!(shop.run(&receive)["asset"], "EUR");
    till.refuses(&receive, "already taken");

    shop.refuses(&format!("refund {}", &sale[..64]), "in that asset");
    shop.run(&format!("refund {} 20 --asset EUR --deadline 90", &sale[..64]));
    shop.run("redeem 10 --asset EUR --deadline 90");
    let said = till.run("balance --deadline 90");
    assert_eq!(
        (&said["balance"], &said["other_assets"]),
        (&json!("1050"), &json!([{ "asset": "EUR", "balance": "90" }]))
    );
    assert_eq!(backup.run("balance --asset EUR --deadline 90")["balance"], "40");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn resume_finds_a_payment_in_doubt_in_any_asset() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = with_euros(&cluster).await;
    let pay = format!("pay {} 30 --asset EUR", bob.address("address"));
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert!(!shop.command(&pay).stdout(full).output().unwrap().status.success());

    shop.refuses(&pay, "wallet resume");
    let resumed = shop.run("resume");
    assert_eq!((&resumed["asset"], &resumed["balance"]), (&json!("EUR"), &json!("40")));
    assert_eq!(shop.run("resume")["id"], Value::Null);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn resume_keeps_to_the_asset_that_it_is_given_and_names_the_others() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = with_euros(&cluster).await;
    let leave_in_doubt = |flags: &str| {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let pay = format!("pay {} 30 {flags}", bob.address("address"));
        assert!(!shop.command(&pay).stdout(full).output().unwrap().status.success());
    };
    leave_in_doubt("--asset=");
    assert_eq!(
        shop.run("resume --asset EUR"),
        json!({ "id": null, "asset": "EUR", "in_doubt_elsewhere": [""] })
    );

    leave_in_doubt("--asset EUR");
    let first = shop.run("resume");
    assert_eq!((&first["balance"], &first["in_doubt_elsewhere"]), (&json!("970"), &json!(["EUR"])));
    assert_eq!(shop.run("resume --asset EUR")["balance"], "40");
    assert_eq!(shop.run("resume"), json!({ "id": null }));
}

#[tokio::test]
async fn no_command_answers_for_an_asset_that_the_ledger_lacks() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let shop = WalletCli::with_1000(&cluster, "shop");
    let (address, coin) = (shop.address("address"), shop.run("balance")["coins"][0]["coin"].clone());
    let lookup = format!("lookup {} --owner {address} --amount 1000", coin.as_str().unwrap());
    let invoices = ["address --invoice a", "wait --invoice a --timeout 0"];
    for command in ["balance", "history", "statement", "resume", &lookup].iter().chain(&invoices) {
        shop.refuses(&format!("{command} --asset EUROS"), "the ledger has no asset EUROS");
    }
}
