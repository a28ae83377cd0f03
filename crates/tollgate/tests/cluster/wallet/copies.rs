//! Copies and backups of one wallet refund, pay a request and take an invoice only once between them.

use std::process::{Output, Stdio};
use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use serde_json::json;
use tollgate_client::{Account, Endpoint, KeyError, Message, Refund, SigningKey, Transfers, index::Index};
use tollgate_payment::{Amount, Draft, Input, Signer};

use super::*;
use crate::support::to;

/// Runs the commands at the same time.
fn race(runs: [(&WalletCli, String); 2]) -> [Output; 2] {
    let spawn = |(wallet, args): (&WalletCli, String)| {
        let mut command = wallet.command(&format!("{args} --deadline 90"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    runs.map(spawn).map(|child| child.wait_with_output().unwrap())
}

#[track_caller]
fn one_wins(runs: [(&WalletCli, String); 2], loser_says: &str) {
    let ends = race(runs);
    let losers = Vec::from_iter(ends.iter().filter(|it| !it.status.success()));
    assert!(losers.len() == 1 && String::from_utf8_lossy(&losers[0].stderr).contains(loser_says), "{ends:?}");
}

/// A shop as 657d967a left it, whose takings are all at invoices' keys.
fn old_shop<'a>(payer: &WalletCli<'a>, takings: &[u64]) -> (WalletCli<'a>, Value) {
    let shop = WalletCli { name: "shop", ..*payer };
    shop.run("new");
    let mut record = json!({ "coins": [], "history": [], "in_doubt": "" });
    for (number, amount) in takings.iter().enumerate() {
        let invoice = format!("old-{number}");
        let address = Address(shop.key().for_invoice(&invoice).public());
        let coin = payer.run(&format!("pay {address} {amount}"))["coins"][0].clone();
        let event = json!({ "event": "received", "coin": coin, "invoice": invoice });
        record["history"].as_array_mut().unwrap().push(event);
        record["coins"].as_array_mut().unwrap().push(coin);
    }
    fs::write(shop.record(), record.to_string()).unwrap();
    (shop, record)
}

#[tokio::test]
async fn refunds_from_the_coins_of_invoice_keys_count_also_if_an_earlier_release_made_them() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let bob = WalletCli::with_1000(&cluster, "bob");
    let (shop, mut record) = old_shop(&bob, &[10, 45, 45, 45]);
    let sale = bob.run(&format!("pay {} 100", shop.address("address")))["id"].as_str().unwrap().to_owned();

    let backup = shop.copy("backup", "");
    // Release 1.0.0 paid this refund straight from the invoice's key, so the main key's feed lacks it.
    let coin: Input = serde_json::from_value(record["coins"].as_array_mut().unwrap().remove(0)).unwrap();
    let reference = format!("refund:{}", &sale[..56]);
    let draft = Draft {
        reference: reference.clone().into(),
        outputs: vec![to(&bob.key(), 10)],
        ..cluster.draft(&[coin])
    };
    let old = draft.seal().unwrap().sign(&cluster.ledger, &[&shop.key().for_invoice("old-0")]).unwrap();
    cluster.via(0).submit(&old).await.unwrap();
    let event =
        json!({ "event": "sent", "id": old.id(), "reference": reference, "coins": [old.payment().spend(0)] });
    record["history"].as_array_mut().unwrap().push(event);
    fs::write(shop.record(), record.to_string()).unwrap();

    let key_alone = shop.copy("key-alone", "key");
    shop.run(&format!("refund {sale} 40"));
    shop.run(&format!("refund {sale} 40"));
    shop.refuses(&format!("refund {sale} 40"), "10 of that payment is left");
    backup.refuses(&format!("refund {sale} 20 --deadline 90"), "10 of that payment is left");
    key_alone.refuses(&format!("refund {sale} 40"), "of that payment is left");
    assert_eq!(shop.run("balance")["balance"], "155");
}

#[tokio::test]
async fn the_change_of_an_invoice_keys_coin_settles_no_invoice() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let bob = WalletCli::with_1000(&cluster, "bob");
    let (shop, _) = old_shop(&bob, &[900]);
    let copies = [shop.copy("backup", ""), shop.copy("key-alone", "key")];
    let change = told(&shop.run(&format!("pay {} 10 --reference 1001", bob.address("address")))["coins"][1]);
    for copy in copies {
        copy.refuses(&format!("receive {change} --invoice 1001 --due 800"), "no new payment");
    }
    let flags = "--deadline 90";
    shop.run(&format!("statement {flags}"));
    shop.refuses(&format!("wait --invoice 1001 --due 800 --timeout 0 {flags}"), "not paid");
}

#[tokio::test]
async fn two_copies_that_refund_at_once_do_not_exceed_the_payment() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let sales = [250, 251].map(|amount| bob.pay(&shop.address("address"), amount)[0].clone());
    sales.iter().for_each(|sale| _ = shop.run(&format!("receive {sale}")));
    shop.run(&format!("pay {} 1250", bob.address("address")));
    // Each refund has a coin that fits it exactly.
    [200, 201, 202, 203].iter().for_each(|amount| _ = shop.run(&format!("mint {amount}")));
    let till = shop.copy("till", "");
    for (sale, amount) in sales.iter().zip([200, 202]) {
        let refund = |amount| format!("refund {} {amount}", &sale[..64]);
        one_wins([(&shop, refund(amount)), (&till, refund(amount + 1))], "of that payment is left");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_and_a_transfer_that_refund_at_once_do_not_exceed_the_payment() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let sale = bob.pay(&shop.address("address"), 250)[0][..64].parse().unwrap();
    // The transfer's coin fits exactly, so it is not the wallet's anchor.
    shop.run("mint 200");
    let index = Index::new(Endpoint::new(&cluster.local.index_url()).unwrap()).unwrap();
    let transfers = Transfers::new(cluster.via(0).clone(), index).with_deadline(crate::support::PATIENCE);

    let key = Stalling(shop.key(), Default::default());
    let (is_asked, account) = (key.1.clone(), Account::of(key).unwrap());
    let refund = Refund { sale, amount: Amount::new(200), to: None };
    let by_transfer = tokio::spawn(async move { transfers.refund(&account, refund, "a").await.is_ok() });
    is_asked.notified().await;
    let by_wallet = shop.command(&format!("refund {sale} 201 --deadline 90")).output().unwrap();
    assert_ne!(by_transfer.await.unwrap(), by_wallet.status.success(), "{by_wallet:?}");
}

/// It says when it is asked to sign, and takes its time.
struct Stalling(SecretKey, std::sync::Arc<tokio::sync::Notify>);

impl SigningKey for Stalling {
    fn key_name(&self) -> Signer {
        self.0.key_name()
    }

    fn sign_message(&self, message: Message) -> BoxFuture<'_, Result<Vec<u8>, KeyError>> {
        self.1.notify_one();
        Box::pin(tokio::time::sleep(Duration::from_secs(5)).then(move |()| self.0.sign_message(message)))
    }
}

#[tokio::test]
async fn no_copy_pays_a_request_again() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let pay = |invoice| format!("pay {}", shop.address(&format!("address --invoice {invoice} --due 25")));
    let backup = bob.copy("backup", "");
    bob.run("mint 25");
    bob.run(&pay("a"));
    backup.refuses(&format!("{} {}", pay("a"), issue(&cluster, "blind --scope pay")), "not known");
    backup.refuses(&pay("a"), "already paid");
    bob.run("mint 25");
    one_wins([(&bob, pay("b")), (&backup, pay("b"))], "already paid");
}

#[tokio::test]
async fn two_tills_take_an_invoice_once_whichever_coins_they_are_shown() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let (till, main) = (shop.copy("till", ""), shop.address("address"));
    let paid = |address: &str, invoice| {
        let coin = told(&bob.run(&format!("pay {address} 10 --reference {invoice}"))["coins"][0]);
        format!("receive {coin} --invoice {invoice} --due 10")
    };
    one_wins([(&shop, paid(&main, "a")), (&till, paid(&main, "a"))], "already taken");

    let own_key = Address(shop.key().for_invoice("b").public()).to_string();
    one_wins([(&shop, paid(&own_key, "b")), (&till, paid(&own_key, "b"))], "already taken");

    // One till spends the coin before the other has seen it.
    let spent = paid(&main, "c");
    let all: u64 = shop.run("balance")["balance"].as_str().unwrap().parse().unwrap();
    shop.pay(&bob.address("address"), all - 1);
    one_wins([(&shop, spent.clone()), (&till, spent)], "already taken");
}

#[tokio::test]
async fn a_backup_that_cannot_search_takes_no_invoice() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let (backup, request) = (shop.copy("backup", ""), shop.address("address --invoice a"));
    let [first, second] = [(); 2].map(|()| format!("receive {} --invoice a", bob.pay(&request, 100)[0]));
    shop.run(&first);
    backup.refuses(&format!("{second} {}", issue(&cluster, "blind --scope pay")), "not known");
    backup.refuses(&second, "already taken");
}

#[tokio::test]
async fn a_refunded_payment_settles_no_invoice() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (shop, bob) = (WalletCli { cluster: &cluster, name: "shop" }, WalletCli::with_1000(&cluster, "bob"));
    shop.run("new");
    let [coin, _] = bob.pay(&shop.address("address --invoice a"), 250);
    shop.run("balance");
    let till = shop.copy("till", "");
    shop.run(&format!("refund {} 50", &coin[..64]));
    for copy in [&shop, &till] {
        copy.refuses(&format!("receive {coin} --invoice a --due 250"), "refunds have left 200");
        copy.refuses(&format!("receive {coin}"), "refunds have left 200");
    }
    till.run(&format!("receive {coin} --invoice a --due 200"));
}

#[tokio::test]
async fn an_invoice_that_is_paid_in_two_outputs_is_taken_once() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let shop = WalletCli::with_1000(&cluster, "shop");
    let outputs = vec![to(&shop.key(), 4), to(&shop.key(), 6)];
    let sale =
        cluster.sign(&Draft { outputs, reference: "a".into(), ..cluster.draft(&cluster.coins(1).await) });
    cluster.via(0).submit(&sale).await.unwrap();
    shop.refuses(&format!("receive {}:1 6 --invoice a --due 11", sale.id()), "11 is due");
    shop.run(&format!("receive {}:1 6 --invoice a --due 10", sale.id()));
    for flags in ["", " --invoice a"] {
        shop.refuses(&format!("receive {}:0 4{flags}", sale.id()), "no new payment");
    }
    assert_eq!(shop.run("balance")["balance"], "1010");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_receive_that_could_not_be_shown_succeeds_once_more_and_not_in_a_backup_too() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let own_key = Address(shop.key().for_invoice("b").public()).to_string();
    let receives = [
        format!("receive {} --invoice a", bob.pay(&shop.address("address --invoice a"), 5)[0]),
        format!("receive {} --invoice b", bob.pay(&own_key, 5)[0]),
        format!("receive {}", bob.pay(&shop.address("address"), 5)[0]),
    ];
    for receive in receives.iter().rev() {
        let full = File::options().write(true).open("/dev/full").unwrap();
        assert!(!shop.command(receive).stdout(full).output().unwrap().status.success());
    }
    let backup = shop.copy("backup", "");
    for receive in receives.iter().rev() {
        shop.run(receive);
        shop.refuses(
            receive,
            if receive.contains("invoice") { "the invoice is paid" } else { "the coin is" },
        );
    }
    receives[..2].iter().for_each(|receive| backup.refuses(receive, "already taken"));
    assert_eq!(shop.run("balance")["balance"], "1015");
}

#[tokio::test]
async fn a_complete_balance_is_one_that_the_key_had_though_a_copy_keeps_paying() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [till, bob] = ["till", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let (office, mut pay) =
        (till.copy("office", "key"), till.command(&format!("pay {} 1", bob.address("address"))));
    let payer =
        std::thread::spawn(move || (0..100).for_each(|_| assert!(pay.output().unwrap().status.success())));
    let mut last = 1000;
    while !payer.is_finished() {
        let said = office.run("balance --deadline 90");
        let balance: u64 = said["balance"].as_str().unwrap().parse().unwrap();
        assert!(said["complete"] == true && (900..=last).contains(&balance), "{said}");
        last = balance;
    }
    payer.join().unwrap();
    assert_eq!(office.run("balance")["balance"], "900");
}

#[tokio::test]
async fn a_payment_to_an_invoice_key_can_be_refunded_and_its_receipt_is_no_income() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let bob = WalletCli::with_1000(&cluster, "bob");
    let (shop, _) = old_shop(&bob, &[]);
    let [sale, _] = bob.pay(&Address(shop.key().for_invoice("a").public()).to_string(), 250);
    shop.run(&format!("receive {sale} --invoice a"));
    let receipt = told(&shop.run("balance")["coins"][0]);
    shop.refuses(&format!("receive {receipt}"), "no new payment");
    shop.refuses(&format!("refund {}", &receipt[..64]), "from others to this wallet");
    shop.run(&format!("refund {}", &sale[..64]));
    assert_eq!(bob.run("balance")["balance"], "1000");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_receive_that_was_shown_in_part_is_not_taken_back() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let receive = format!("receive {} --invoice a", bob.pay(&shop.address("address --invoice a"), 5)[0]);

    // The log has room for the first line only.
    let (path, first_line) = (cluster.local.dir().join("log"), b"received 5\n");
    let log = File::options().create(true).append(true).open(&path).unwrap();
    log.set_len((1 << 20) - first_line.len() as u64).unwrap();
    let wallet = tollgate(&cluster, &format!("wallet --wallet shop --deadline 90 {receive}"));
    let mut limited = Command::new("bash");
    limited.args(["-c", r#"trap '' XFSZ; ulimit -f 1024; exec "$@""#, "-"]).arg(wallet.get_program());
    limited.args(wallet.get_args()).envs(wallet.get_envs().filter_map(|(name, value)| Some((name, value?))));
    assert!(!limited.current_dir(cluster.local.dir()).stdout(log).output().unwrap().status.success());
    assert!(fs::read(path).unwrap().ends_with(first_line));
    shop.refuses(&receive, "the invoice is paid");
}

#[tokio::test]
async fn of_a_payments_coins_no_more_are_received_than_its_refunds_leave() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let shop = WalletCli::with_1000(&cluster, "shop");
    let sale = cluster
        .sign(&Draft { outputs: vec![to(&shop.key(), 5); 2], ..cluster.draft(&cluster.coins(1).await) });
    cluster.via(0).submit(&sale).await.unwrap();
    let (till, backup, id) = (shop.copy("till", ""), shop.copy("backup", ""), sale.id());
    // It sees the coins before the refunds can spend them, or it would refuse for that reason.
    till.run("balance --deadline 90");
    shop.run(&format!("refund {id} 5"));
    shop.run(&format!("receive {id}:0 5"));
    shop.refuses(&format!("receive {id}:1 5"), "refunds have left 0");
    shop.run(&format!("refund {id} 5"));
    till.refuses(&format!("receive {id}:1 5"), "refunds have left 0");
    assert!(!backup.command(&format!("receive {id}:1 5")).output().unwrap().status.success());
}

#[tokio::test]
async fn wallets_that_have_asked_the_index_once_go_on_without_it() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    [&shop, &bob].iter().for_each(|it| assert_eq!(it.run("balance --deadline 90")["complete"], true));
    let (till, backup, blind) =
        (shop.copy("till", ""), bob.copy("backup", ""), issue(&cluster, "blind --scope pay"));
    let blind = format!("{blind} --deadline 90");
    for name in ["a", "b"] {
        let pay = format!("pay {} {blind}", shop.address(&format!("address --invoice {name} --due 25")));
        let coin = told(&bob.run(&pay)["coins"][0]);
        backup.refuses(&pay, "not known");
        let receive = format!("receive {coin} --invoice {name} {blind}");
        shop.refuses(&receive, "not known");
        shop.run(&format!("receive {coin} --invoice {name} --deadline 90"));
        till.refuses(&receive, "not known");
    }
}

#[tokio::test]
async fn a_copy_receives_no_coin_that_an_earlier_release_has_refunded_from_another() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let (till, [sale, _]) = (shop.copy("till", ""), bob.pay(&shop.address("address"), 100));
    shop.run(&format!("pay {} 100 --reference refund:{}", bob.address("address"), &sale[..56]));
    till.refuses(&format!("receive {sale} {}", issue(&cluster, "blind --scope pay")), "not known");
    till.refuses(&format!("receive {sale} --deadline 90"), "refunds have left 0");
}

#[tokio::test]
async fn a_receive_that_was_killed_under_an_earlier_release_is_not_blamed_on_a_copy() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    let [sale, _] = bob.pay(&shop.address("address --invoice a"), 100);
    let reference = shop.key().for_invoice("a").public();
    let receipt = shop.run(&format!("pay {} 1000 --reference {reference}", shop.address("address")));
    let mut record: Value = serde_json::from_slice(&fs::read(shop.record()).unwrap()).unwrap();
    let event =
        json!({ "event": "sent", "id": receipt["id"], "reference": reference, "coins": receipt["coins"] });
    record["history"].as_array_mut().unwrap().push(event);
    fs::write(shop.record(), record.to_string()).unwrap();
    shop.refuses(&format!("receive {sale} --invoice a --deadline 90"), "by a call that was killed");
}

#[tokio::test]
async fn a_coin_that_another_tills_receipt_has_spent_is_received() {
    let cluster = TestCluster::start_as(Spec::new(1)).await.with_index();
    let (shop, bob) = (WalletCli { cluster: &cluster, name: "shop" }, WalletCli::with_1000(&cluster, "bob"));
    let [gift, _] = bob.pay(&shop.address("new"), 70);
    let [till, backup] = ["till", "backup"].map(|name| shop.copy(name, ""));
    let sales = ["a", "b"].map(|invoice| {
        let [sale, _] = bob.pay(&shop.address(&format!("address --invoice {invoice}")), 30);
        shop.run(&format!("receive {sale} --invoice {invoice} --deadline 90"));
        sale
    });
    let receive = format!("receive {gift} --deadline 90");
    till.run(&receive);
    till.refuses(&receive, "no new payment");
    for taken in sales {
        till.refuses(&format!("receive {taken} --deadline 90"), "already spent");
    }
    shop.run(&format!("pay {} 130", bob.address("address")));
    backup.refuses(&receive, "already spent");
}
