//! The lost parents are a refund and the payment of a request. Their payees have spent them, and the restore covers that.

use std::collections::BTreeSet;

use tollgate_client::index::refund_reference;
use tollgate_payment::{Address, PaymentId};

use super::*;
use crate::commands::tollgate;
use crate::index::{index_on, sqlite};
use crate::wallet::WalletCli;

const WALLETS: [&str; 5] = ["shop", "shop-backup", "bob", "bob-backup", "bob-in-doubt"];
const SOON: &str = "--expire-after 20";

/// The backups have seen neither lost payment.
struct Scene {
    /// Its folder has the archive.
    _old: TestCluster,
    new: TestCluster,
    /// The shop has refunded it to Alice.
    sale: PaymentId,
    /// Bob's, for 70.
    request: String,
    paid: PaymentId,
}

impl Scene {
    async fn play() -> Self {
        let mut old = TestCluster::start_as(spec(1)).await;
        let (shards, stores) = (old.shards().await, old.local.archive_dirs());
        let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: &old, name });
        let [shops_key, bobs_key] = [&shop, &bob].map(|it| (it.run("new"), it.key()).1);
        let soon = |shard, draft: Draft| {
            with_home(&shards[shard], draft.expiring(Expiry::after(Duration::from_secs(20))))
        };
        let mint = async |shard, outputs| {
            let mint = old.sign(&soon(shard, Draft::mint(0, outputs)));
            old.via(0).submit(&mint).await.unwrap();
            mint.into_payment()
        };
        // The shop's receipts spend its oldest coin first, so they are on that coin's shard.
        mint(1, vec![to(&shops_key, 5)]).await;
        let sale = mint(0, vec![to(&shops_key, 250)]).await;
        let savings = mint(0, vec![to(&bobs_key, 70); 3]).await;
        let request = shop.address("address --invoice a --due 70");
        shop.copy("shop-backup", "");
        bob.copy("bob-backup", "");
        wait_until_archived(&stores).await;
        let idle_mark = fs::read(stores[0].join(STREAM).join("watermark")).unwrap();
        let kept = segments(&stores[0]);

        let pay = async |coin, key, payee, reference: String| {
            let draft = Draft { reference: reference.into(), ..Draft::transfer(vec![coin], vec![payee]) };
            let signed = soon(0, draft).seal().unwrap().sign(&old.ledger, &[key]).unwrap();
            old.via(0).submit(&signed).await.unwrap();
            signed
        };
        let refund = pay(sale.spend(0), &shops_key, to(&old.alice, 250), refund_reference(sale.id())).await;
        old.accept_all(&[old.sign(&soon(1, old.draft(&[refund.payment().spend(0)])))]).await;
        let paid = pay(savings.spend(0), &bobs_key, to(&shops_key, 70), "a".into()).await;
        shop.run(&format!("receive {}:0 70 --invoice a {SOON}", paid.id()));
        let record = serde_json::json!({ "coins": [], "in_doubt": hex::encode(paid.bytes()) });
        fs::write(bob.copy("bob-in-doubt", "key").record(), record.to_string()).unwrap();
        bob.run("balance");
        wait_until_archived(&stores).await;
        old.local.kill_all();
        for store in stores {
            for lost in segments(&store).difference(&kept) {
                fs::remove_file(segment(&store, 0).with_file_name(lost)).unwrap();
            }
            fs::write(store.join(STREAM).join("watermark"), &idle_mark).unwrap();
        }

        let plan = Plan::make(old.local.dir(), "--retire --cover");
        assert_eq!(plan.json["lost_parents"], serde_json::json!(BTreeSet::from([refund.id(), paid.id()])));
        let founded = plan.found(spec(1), &["--issuer-key", old.local.issuer_path().to_str().unwrap()]);
        let new = start(founded.unwrap(), &old.issuer, &old.alice).await;
        for name in WALLETS {
            fs::rename(old.local.dir().join(name), new.local.dir().join(name)).unwrap();
        }
        assert!(tollgate(&new, "configure max_lifetime_s=20").output().unwrap().status.success());
        Self { _old: old, new, sale: sale.id(), request, paid: paid.id() }
    }

    /// What the command says once no lost payment can return, or `None` if it succeeds.
    async fn refusal(&self, name: &'static str, words: &str) -> Option<String> {
        let has_waited = async || {
            let wallet = WalletCli { cluster: &self.new, name };
            let said = wallet.command(&format!("{words} {SOON}")).output().unwrap();
            let why = (!said.status.success()).then(|| String::from_utf8_lossy(&said.stderr).into_owned());
            Some(why).filter(|it| it.as_ref().is_none_or(|why| !why.contains("yet be sent again")))
        };
        eventually("the end of the lost payments", has_waited).await
    }

    async fn assert_refuses(&self, name: &'static str, words: &str, why: &str) {
        assert_says(self.refusal(name, words).await.unwrap_or_else(|| panic!("{name} did `{words}`")), why);
    }
}

fn segments(store: &Path) -> BTreeSet<std::ffi::OsString> {
    fs::read_dir(segment(store, 0).parent().unwrap()).unwrap().map(|it| it.unwrap().file_name()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_whose_coin_was_covered_is_not_made_again() {
    let scene @ Scene { new, sale, .. } = &Scene::play().await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: new, name }.key().public());
    let [to_alice, to_bob] = [new.alice.public(), bob].map(Address);
    let why = "may be a refund of that payment";
    scene.assert_refuses("shop-backup", &format!("refund {sale} --to {to_alice}"), why).await;
    scene.assert_refuses("shop", &format!("refund {sale} --to {to_alice}"), why).await;
    scene.assert_refuses("shop", &format!("refund {sale} --to {to_bob}"), why).await;
    scene.assert_refuses("shop", &format!("receive {sale}:0 250"), why).await;

    let index = index_on(new, 0, &sqlite(new, "index"), &[]);
    for (payee, is_possible) in [(to_alice, true), (to_bob, false)] {
        let question = format!("covered-refund?payment={sale}&received=250&to={payee}");
        assert_eq!(index.api.get(shop, &question).await.unwrap()["is_possible"], is_possible);
    }
}

#[tokio::test]
async fn a_request_whose_coin_was_covered_stays_paid() {
    let scene @ Scene { new, request, paid, .. } = &Scene::play().await;
    let why = "its payee has had the money";
    scene.assert_refuses("bob", &format!("pay {request}"), why).await;
    scene.assert_refuses("bob-in-doubt", "resume", why).await;
    scene.assert_refuses("bob-in-doubt", &format!("pay {request}"), why).await;
    scene.assert_refuses("shop", &format!("receive {paid}:0 70 --invoice a"), why).await;

    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: new, name });
    let second = bob.run(&format!("pay {} 70 --reference a {SOON}", shop.address("address")));
    let receive = format!("receive {}:0 70 --invoice a", second["id"].as_str().unwrap());
    scene.assert_refuses("shop", &receive, "so refund it").await;
}

#[tokio::test]
async fn no_backup_pays_a_request_whose_coin_was_covered() {
    let scene = Scene::play().await;
    let refusal = scene.refusal("bob-backup", &format!("pay {}", scene.request)).await;
    tollgate_known_bug::known_bug("cover-forgets-a-reference", "paid twice", || {
        assert!(refusal.is_some(), "the request was paid twice");
    });
}
