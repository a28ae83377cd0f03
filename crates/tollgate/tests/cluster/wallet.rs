//! `tollgate wallet`, as a shop uses it and as its customers might abuse it.

mod assets;
mod copies;
mod invoice_keys;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tollgate_client::wallet::read_key;
use tollgate_known_bug::known_bug;
use tollgate_local::Spec;
use tollgate_payment::{Address, Draft, Policy, Proposal, SecretKey};

use crate::commands::tollgate;
use crate::support::TestCluster;

pub struct WalletCli<'a> {
    pub cluster: &'a TestCluster,
    pub name: &'static str,
}

impl<'a> WalletCli<'a> {
    pub fn with_1000(cluster: &'a TestCluster, name: &'static str) -> Self {
        let wallet = Self { cluster, name };
        wallet.run("new");
        wallet.run("mint 1000");
        wallet
    }

    pub fn command(&self, args: &str) -> Command {
        tollgate(self.cluster, &format!("wallet --json --wallet {} {args}", self.name))
    }

    pub fn key(&self) -> SecretKey {
        read_key(&self.record().with_file_name("key")).unwrap()
    }

    pub fn record(&self) -> PathBuf {
        self.cluster.local.dir().join(self.name).join(format!("{}.json", self.cluster.ledger.id))
    }

    /// A backup of those of the wallet's files whose names begin with `prefix`.
    pub fn copy(&self, name: &'static str, prefix: &str) -> Self {
        let [from, to] = [self.name, name].map(|name| self.cluster.local.dir().join(name));
        fs::create_dir(&to).unwrap();
        for file in ["key".into(), format!("{}.json", self.cluster.ledger.id)] {
            if file.starts_with(prefix) && from.join(&file).exists() {
                fs::copy(from.join(&file), to.join(&file)).unwrap();
            }
        }
        Self { name, ..*self }
    }

    #[track_caller]
    pub fn run(&self, args: &str) -> Value {
        let output = self.command(args).output().unwrap();
        assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    pub fn refuses(&self, args: &str, why: &str) {
        let output = self.command(args).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(why), "{args}: {}: {said}", output.status);
    }

    pub fn address(&self, args: &str) -> String {
        self.run(args)["address"].as_str().unwrap().into()
    }

    /// Returns the payee's coin and the change, each as its ID and its amount.
    pub fn pay(&self, address: &str, amount: u64) -> [String; 2] {
        let paid = self.run(&format!("pay {address} {amount}"));
        [0, 1].map(|index| told(&paid["coins"][index]))
    }
}

fn stdout_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Returns the flag that presents the new token.
pub fn issue(cluster: &TestCluster, args: &str) -> String {
    format!("--token {}", stdout_of(tollgate(cluster, &format!("credential issue {args}"))))
}

pub fn told(coin: &Value) -> String {
    ["coin", "amount"].map(|field| coin[field].as_str().unwrap()).join(" ")
}

#[tokio::test]
async fn a_shop_is_paid_neither_with_its_own_change_nor_twice_with_one_coin() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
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
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [bobs, _] = bob.pay(&shop.address("address --invoice bob-1"), 250);
    let [gift, _] = bob.pay(&shop.address("address"), 250);
    for coin in [&bobs, &gift] {
        shop.refuses(&format!("receive {coin} --invoice mallory-1 --due 250"), "not paid for that invoice");
    }
    shop.refuses(&format!("receive {bobs} --invoice bob-1 --due 251"), "251 is due");
    shop.refuses(&format!("receive {bobs}0 --invoice bob-1 --due 251"), "not one of that amount");
    shop.run(&format!("receive {bobs} --invoice bob-1 --due 250"));
    shop.refuses(&format!("receive {bobs} --invoice bob-1 --due 250"), "no new payment");

    shop.pay(&bob.address("address"), 1249);
    assert_eq!(shop.run("balance")["balance"], "251", "the change and the gift");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_payment_that_could_not_be_shown_is_neither_lost_nor_made_again() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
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
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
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
    init.args(crate::setting_up::WITNESSES.split(' '));
    assert!(String::from_utf8_lossy(&init.output().unwrap().stderr).contains("anybody can sign"));
}

#[tokio::test]
async fn an_invoice_is_taken_once_and_a_request_is_paid_once_and_only_on_its_ledger() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob, carol] = ["shop", "bob", "carol"].map(|name| WalletCli::with_1000(&cluster, name));
    let request = shop.address("address --invoice order-1 --due 250");
    bob.refuses(&format!("pay {request} 25"), "an amount of 250");
    bob.refuses(
        &format!("pay {}", request.replace(&cluster.ledger.id.to_string(), &"0".repeat(32))),
        "another ledger",
    );
    let [first, second] = [&bob, &carol].map(|payer| told(&payer.run(&format!("pay {request}"))["coins"][0]));
    bob.refuses(&format!("pay {request}"), "already paid");

    // The shop finds the coins and spends them before it is told of them.
    shop.pay(&bob.address("address"), 1499);
    shop.run(&format!("receive {first} --invoice order-1 --due 250"));
    shop.refuses(&format!("receive {second} --invoice order-1 --due 250"), "already paid");
    assert_eq!(shop.run("balance")["balance"], "1");
}

#[tokio::test]
async fn no_backup_takes_an_invoice_again() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let pay = |invoice| bob.pay(&shop.address(&format!("address --invoice {invoice}")), 100)[0].clone();
    let [first, second, spent] =
        ["a", "a", "b"].map(|name| format!("receive {} --invoice {name} --due 100", pay(name)));
    let (old, key_alone) = (shop.copy("old", ""), shop.copy("key-alone", "key"));
    shop.run("balance");
    let searched = shop.copy("searched", "");
    let blind = issue(&cluster, "till --scope pay");

    shop.run(&first);
    for copy in [&old, &key_alone, &searched] {
        copy.refuses(&format!("{first} {blind}"), "spent");
        copy.refuses(&second, "already taken");
    }
    searched.refuses(&first, "already taken");

    shop.pay(&bob.address("address"), 1299);
    let after_spending = shop.copy("after-spending", "");
    shop.run(&spent);
    after_spending.refuses(&spent, "already taken");
    assert_eq!(shop.run("balance")["balance"], "1");
}

#[tokio::test]
async fn a_backup_that_has_seen_an_invoices_coin_does_not_receive_it_without_the_invoice() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [coin, _] = bob.pay(&shop.address("address --invoice a"), 100);
    shop.run("balance");
    let backup = shop.copy("backup", "");
    shop.run(&format!("receive {coin} --invoice a --deadline 90"));
    backup.refuses(&format!("receive {coin} --deadline 90"), "already spent");
}

#[tokio::test]
async fn a_backup_does_not_receive_the_second_coin_of_an_invoices_payment() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let shop = WalletCli::with_1000(&cluster, "shop");
    let outputs = [100, 150].map(|amount| crate::support::to(&shop.key(), amount)).into();
    let sale = cluster.sign(&Draft { reference: "a".into(), ..Draft::mint(0, outputs) });
    cluster.via(0).submit(&sale).await.unwrap();
    let backup = shop.copy("backup", "");
    shop.run(&format!("receive {}:0 100 --invoice a --due 250 --deadline 90", sale.id()));
    backup.refuses(&format!("receive {}:1 150 --deadline 90", sale.id()), "names an invoice that was taken");
}

#[tokio::test]
async fn an_invoice_with_an_empty_name_stops_no_later_payment() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [first, _] = bob.pay(&shop.address("address"), 100);
    shop.run(&format!("receive {first} --invoice= --deadline 90"));
    let [second, _] = bob.pay(&shop.address("address"), 50);
    shop.run(&format!("receive {second} --deadline 90"));
}

#[tokio::test]
async fn a_shops_token_sees_its_invoices_and_no_other_payments() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let (shop, bob) = (WalletCli { cluster: &cluster, name: "shop" }, WalletCli::with_1000(&cluster, "bob"));
    let token = issue(&cluster, &format!("shop --scope pay,feed --owner {}", shop.address("new")));
    let requests = ["a", "b"].map(|name| shop.address(&format!("address --invoice {name} {token}")));
    let [a, b] = requests.each_ref().map(|request| bob.pay(request, 250)[0].clone());
    assert_eq!(shop.run(&format!("balance {token}"))["balance"], "500");

    let feed = |flags: &str| stdout_of(tollgate(&cluster, &format!("feed --until now {token}{flags}")));
    let (all, one) = (feed(""), feed(&format!(" --owner {}", requests[1])));
    assert!(all.lines().count() == 2 && all.contains(&a[..64]) && all.contains(&b[..64]), "{all}");
    assert!(one.lines().count() == 1 && one.contains(&b[..64]), "{one}");
    let timestamp = shop.run(&format!("lookup {} --full", &a[..64]))["timestamp_us"].clone();
    assert_eq!(feed(&format!(" --since {}", timestamp.as_str().unwrap())), one);
    shop.run(&format!("receive {a} --invoice a --due 250 {token}"));
    assert_eq!(shop.run(&format!("balance {token}"))["balance"], "500");
}

#[tokio::test]
async fn a_key_alone_or_an_old_backup_finds_its_coins_or_says_that_it_cannot() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [backup, key_alone, spender] =
        [shop.copy("backup", ""), shop.copy("key-alone", "key"), shop.copy("spender", "key")];
    let blind_balance = format!("balance {}", issue(&cluster, "till --scope pay"));
    let said = |report: Value| (report["balance"].as_str().unwrap().to_owned(), report["complete"] == true);

    bob.pay(&shop.address("address --invoice 4f9c1e --due 250"), 250);
    assert_eq!(said(backup.run(&blind_balance)), ("1000".into(), false));
    let [_, change] = shop.pay(&bob.address("address"), 300);
    for wallet in [&backup, &key_alone] {
        wallet.refuses(&blind_balance, "the balance is not known");
        wallet.refuses(&blind_balance, "the balance is not known");
        assert_eq!(said(wallet.run("balance")), ("950".into(), true));
        wallet.refuses(&format!("receive {change}"), "no new payment");
    }
    spender.refuses(&format!("pay {} 951", bob.address("address")), "the wallet holds 950");
    spender.pay(&bob.address("address"), 949);
    assert_eq!(said(shop.run("balance")), ("1".into(), true));
}

/// The record is as 657d967a wrote it, when each invoice had a key of its own.
#[tokio::test]
async fn the_coins_of_invoice_keys_are_kept_received_and_spent() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (shop, bob) = (WalletCli { cluster: &cluster, name: "shop" }, WalletCli::with_1000(&cluster, "bob"));
    shop.run("new");
    let folder = cluster.local.dir().join("shop");
    let key = read_key(&folder.join("key")).unwrap();
    let [taken, open] = ["taken", "open"].map(|name| {
        bob.run(&format!("pay {} 100", Address(key.for_invoice(name).public())))["coins"][0].clone()
    });
    let record = serde_json::json!({
        "coins": [taken], "history": [{"event": "received", "coin": taken, "invoice": "taken"}], "in_doubt": "",
    });
    fs::write(folder.join(format!("{}.json", cluster.ledger.id)), record.to_string()).unwrap();

    shop.refuses(&format!("receive {} --invoice taken", told(&taken)), "no new payment");
    shop.refuses(&format!("receive {} --invoice other", told(&open)), "the address that was expected");
    shop.run(&format!("receive {} --invoice open --due 100", told(&open)));
    assert_eq!(shop.run("balance")["balance"], "200");
    shop.pay(&bob.address("address"), 199);
    assert_eq!(shop.run("balance")["balance"], "1");
}

#[tokio::test]
async fn a_wallet_whose_token_lacks_the_feed_pays_a_request() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let pay = format!(
        "pay {} {}",
        shop.address("address --invoice a --due 5"),
        issue(&cluster, "blind --scope pay")
    );
    known_bug("wallet-needs-the-index", "the wallet needs `tollgate index`", || _ = bob.run(&pay));
}

/// The copies' settings differ: only one has the index.
#[tokio::test]
async fn a_first_mint_without_the_index_lets_no_copy_pay_a_request_again() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (shop, ann) = (WalletCli::with_1000(&cluster, "shop"), WalletCli { cluster: &cluster, name: "ann" });
    shop.pay(&ann.address("new"), 500);
    ann.run("mint 300 --index none");
    let pay = format!("pay {}", shop.address("address --invoice a --due 250"));
    ann.copy("phone", "").run(&format!("{pay} --deadline 90"));
    ann.refuses(&format!("{pay} --index none"), "named by --index");
    ann.refuses(&format!("{pay} --deadline 90"), "already paid");
}

#[tokio::test]
async fn a_first_mint_while_the_index_is_down_lets_no_copy_pay_a_request_again() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (shop, ann) = (WalletCli::with_1000(&cluster, "shop"), WalletCli { cluster: &cluster, name: "ann" });
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let down = format!("--index http://{}", silent.local_addr().unwrap());
    shop.pay(&ann.address("new"), 500);
    ann.run(&format!("mint 300 {down}"));
    let pay = format!("pay {}", shop.address("address --invoice a --due 250"));
    ann.copy("phone", "").run(&format!("{pay} --deadline 90"));
    ann.refuses(&format!("{pay} {down} --deadline 5"), "not known");

    let unnamed = ann.command("statement").env_remove("TOLLGATE_INDEX").output().unwrap();
    assert!(String::from_utf8_lossy(&unnamed.stderr).contains("named by --index"), "{unnamed:?}");
}

#[tokio::test]
async fn a_captured_hold_is_refunded_only_to_a_payee_that_is_named() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let (shops, bobs) = (shop.address("address"), bob.address("address"));
    let hold = format!("any(all({shops},before(4000000000)),all({bobs},after(4000000000)))");
    let hold: Policy = hold.parse().unwrap();
    let held = bob.run(&format!("pay {} 45", Address(hold.owner())))["coins"][0].clone();
    let held = serde_json::from_value(held).unwrap();
    let capture = Draft { outputs: vec![crate::support::to(&shop.key(), 45)], ..cluster.draft(&[held]) };
    let mut capture = Proposal::new(cluster.ledger, capture.seal().unwrap(), vec![hold]);
    capture.sign(&shop.key());
    let capture = capture.finish().unwrap();
    cluster.via(0).submit(&capture).await.unwrap();

    shop.refuses(&format!("refund {}", capture.id()), "say with --to");
    shop.run(&format!("refund {} --to {bobs}", capture.id()));
    assert_eq!(bob.run("balance")["balance"], "1000");
}

#[tokio::test]
async fn an_invoice_can_be_named_by_its_payers_key() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let name = bob.key().public();
    let sale = bob.run(&format!("pay {} 1000 --reference {name}", shop.address("address")));
    let receive = format!("receive {} --invoice {name}", told(&sale["coins"][0]));
    shop.run(&receive);
    shop.run(&format!("refund {}", sale["id"].as_str().unwrap()));
}
