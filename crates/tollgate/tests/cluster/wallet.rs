//! `tollgate wallet`, as a shop uses it and as its customers might abuse it.

use std::fs::File;
use std::process::Command;

use serde_json::Value;
use tollgate_local::Spec;

use crate::support::TestCluster;

struct WalletCli<'a> {
    cluster: &'a TestCluster,
    name: &'static str,
}

impl<'a> WalletCli<'a> {
    fn with_1000(cluster: &'a TestCluster, name: &'static str) -> Self {
        let wallet = Self { cluster, name };
        wallet.run("new");
        wallet.run("mint 1000");
        wallet
    }

    fn command(&self, args: &str) -> Command {
        let mut command = self.cluster.local.command();
        command.current_dir(self.cluster.local.dir());
        command.args(["wallet", "--json", "--wallet", self.name]).args(args.split(' '));
        command
    }

    #[track_caller]
    fn run(&self, args: &str) -> Value {
        let output = self.command(args).output().unwrap();
        assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    fn refuses(&self, args: &str, why: &str) {
        let output = self.command(args).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(why), "{args}: {}: {said}", output.status);
    }

    fn address(&self, args: &str) -> String {
        self.run(args)["address"].as_str().unwrap().into()
    }

    /// Returns the payee's coin and the change, each as its ID and its amount.
    fn pay(&self, address: &str, amount: u64) -> [String; 2] {
        let paid = self.run(&format!("pay {address} {amount}"));
        [0, 1].map(|index| told(&paid["coins"][index]))
    }
}

fn told(coin: &Value) -> String {
    ["coin", "amount"].map(|field| coin[field].as_str().unwrap()).join(" ")
}

#[tokio::test]
async fn a_shop_is_paid_neither_with_its_own_change_nor_twice_with_one_coin() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [_refund, change] = shop.pay(&bob.address("address"), 1);
    shop.refuses(&format!("receive {change}"), "no new payment");

    let [coin, _] = bob.pay(&shop.address("address"), 10);
    shop.run(&format!("receive {coin}"));
    shop.refuses(&format!("receive {coin}"), "no new payment");
    assert_eq!(shop.run("balance")["balance"], "1009");
}

#[tokio::test]
async fn an_invoice_is_settled_only_by_a_coin_that_was_paid_for_it() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [bobs, _] = bob.pay(&shop.address("address --invoice bob-1"), 250);
    let [gift, _] = bob.pay(&shop.address("address"), 250);
    for coin in [&bobs, &gift] {
        shop.refuses(
            &format!("receive {coin} --invoice mallory-1 --due 250"),
            "the address that was expected",
        );
    }
    shop.refuses(&format!("receive {bobs} --invoice bob-1 --due 251"), "251 is due");
    shop.refuses(&format!("receive {bobs}0 --invoice bob-1 --due 251"), "not one of that amount");
    shop.run(&format!("receive {bobs} --invoice bob-1 --due 250"));
    shop.refuses(&format!("receive {bobs} --invoice bob-1 --due 250"), "no new payment");

    // It takes the invoice's key as well as the wallet's.
    shop.pay(&bob.address("address"), 1249);
    assert_eq!(shop.run("balance")["balance"], "1");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_payment_that_could_not_be_shown_is_neither_lost_nor_made_again() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let pay = format!("pay {} 300", bob.address("address"));
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert!(!shop.command(&pay).stdout(full).output().unwrap().status.success());

    shop.refuses(&pay, "wallet resume");
    shop.run("balance");
    let coin = shop.run("resume")["coins"][0].clone();
    assert_eq!(bob.run(&format!("receive {}", told(&coin)))["amount"], "300");
    assert_eq!(shop.run("balance")["balance"], "700");
    assert_eq!(shop.run("resume")["id"], Value::Null);
    assert_eq!(shop.run("history")["history"][1]["coins"][0], coin);
}

#[tokio::test]
async fn nothing_is_paid_to_a_mistyped_address_or_to_a_weak_key() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let shop = WalletCli::with_1000(&cluster, "shop");
    let mut mistyped = shop.address("address");
    mistyped.replace_range(20..21, if &mistyped[20..21] == "2" { "3" } else { "2" });
    let zeros = "00".repeat(32);
    for address in [&mistyped, &zeros] {
        shop.refuses(&format!("pay {address} 1"), "not an address");
        shop.refuses(&format!("mint 1 --to {address}"), "not an address");
    }
    assert_eq!(shop.run("balance")["balance"], "1000");

    let mut init = cluster.local.command();
    init.current_dir(cluster.local.dir()).args([
        "init",
        "--node",
        "a",
        "--replicas",
        "1",
        "--issuer",
        &zeros,
    ]);
    assert!(String::from_utf8_lossy(&init.output().unwrap().stderr).contains("anybody can sign"));
}
