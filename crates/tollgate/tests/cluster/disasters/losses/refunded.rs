//! The lost parents are a refund and the payment of a request. Their payees have spent them, and the restore covers that.
//! Another refund and another request are lost too, whose money has reached a covered coin through a second lost payment.

use std::collections::BTreeSet;

use tollgate_client::index::refund_reference;
use tollgate_payment::{Address, Amount, Output, PaymentId};

use super::*;
use crate::commands::tollgate;
use crate::index::{index_on, sqlite};
use crate::support::new_key;
use crate::wallet::{WalletCli, issue};

const WALLETS: [&str; 6] = ["shop", "shop-backup", "stall", "bob", "bob-backup", "bob-in-doubt"];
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
    /// A refunded sale, and a request of the stall that Bob has paid, whose payees have passed the money on.
    passed_on: (PaymentId, String),
}

impl Scene {
    async fn play() -> Self {
        Self::play_as(|| spec(1)).await
    }

    async fn play_as(spec: impl Fn() -> Spec) -> Self {
        Self::play_with(spec, true).await
    }

    /// Without the witnesses' marks, the holes reach far into the future.
    async fn play_with(spec: impl Fn() -> Spec, witnesses_survive: bool) -> Self {
        let mut old = TestCluster::start_as(spec()).await;
        let (shards, stores) = (old.shards().await, old.local.archive_dirs());
        let [shop, bob, stall] = ["shop", "bob", "stall"].map(|name| WalletCli { cluster: &old, name });
        let [shops_key, bobs_key, stalls_key] = [&shop, &bob, &stall].map(|it| (it.run("new"), it.key()).1);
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
        let other_sale = mint(0, vec![to(&shops_key, 30)]).await;
        let savings = mint(0, vec![to(&bobs_key, 70); 3]).await;
        let request = shop.address("address --invoice a --due 70");
        let other_request = stall.address("address --invoice b --due 70");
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
        let friend = new_key();
        let reference = refund_reference(other_sale.id());
        let other_refund = pay(other_sale.spend(0), &shops_key, to(&friend, 30), reference).await;
        let onward = pay(other_refund.payment().spend(0), &friend, to(&old.alice, 30), String::new()).await;
        let other_paid = pay(savings.spend(1), &bobs_key, to(&stalls_key, 70), "b".into()).await;
        // The stall has no other coin, so its receipt and its payment are on the shard that loses them.
        stall.run(&format!("receive {}:0 70 --invoice b {SOON}", other_paid.id()));
        let supplies = stall.run(&format!("pay {} 70 {SOON}", Address(old.alice.public())));
        let (supplies, Output { owner, amount }): (PaymentId, _) =
            (supplies["id"].as_str().unwrap().parse().unwrap(), to(&old.alice, 70));
        let coins = [onward.payment().spend(0), Input { coin: supplies.coin(0), owner, amount }];
        old.accept_all(&[old.sign(&soon(1, old.draft(&coins)))]).await;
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

        if !witnesses_survive {
            old.local.cut_power();
        }
        let flags = if witnesses_survive { "--retire --cover" } else { "--old-cluster-is-stopped --cover" };
        let plan = Plan::make(old.local.dir(), flags);
        let lost_parents = BTreeSet::from([refund.id(), paid.id(), onward.id(), supplies]);
        assert_eq!(plan.json["lost_parents"], serde_json::json!(lost_parents));
        let founded = plan.found(spec(), &["--issuer-key", old.local.issuer_path().to_str().unwrap()]);
        let new = start(founded.unwrap(), &old.issuer, &old.alice).await;
        for name in WALLETS {
            fs::rename(old.local.dir().join(name), new.local.dir().join(name)).unwrap();
        }
        assert!(tollgate(&new, "configure max_lifetime_s=20").output().unwrap().status.success());
        Self {
            _old: old,
            new,
            sale: sale.id(),
            request,
            paid: paid.id(),
            passed_on: (other_sale.id(), other_request),
        }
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
    let scene @ Scene { new, sale, paid, .. } = &Scene::play().await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: new, name }.key().public());
    let [to_alice, to_bob] = [new.alice.public(), bob].map(Address);
    let why = "may be a refund of that payment";
    scene.assert_refuses("shop-backup", &format!("refund {sale} --to {to_alice}"), why).await;
    scene.assert_refuses("shop", &format!("refund {sale} --to {to_alice}"), why).await;
    scene.assert_refuses("shop", &format!("refund {sale} --to {to_bob}"), why).await;
    scene.assert_refuses("shop", &format!("receive {sale}:0 250"), why).await;

    let index = index_on(new, 0, &sqlite(new, "index"), &[]);
    let later = eventually("an ID that cannot be lost", async || {
        let draft = Draft::mint(0, vec![Output { owner: shop, amount: Amount::new(9).unwrap() }]);
        let mint = new.sign(&draft.expiring(Expiry::after(Duration::from_secs(20))));
        (new.via(0).status(mint.id()).await.unwrap() == PaymentState::NotFound).then_some(mint)
    })
    .await;
    new.via(0).submit(&later).await.unwrap();
    let unknown = PaymentId([7; 32]).with_expiry(later.id().expiry());
    for (payment, is_possible) in [(*sale, true), (*paid, true), (later.id(), false), (unknown, false)] {
        let question = format!("covered-refund?payment={payment}");
        assert_eq!(index.api.get(shop, &question).await.unwrap()["is_possible"], is_possible);
    }
    assert_eq!(scene.refusal("shop", &format!("refund {} --to {to_alice}", later.id())).await, None);
}

#[tokio::test]
async fn a_new_sale_is_received_although_its_id_is_in_a_hole() {
    let scene @ Scene { new, .. } = &Scene::play_with(|| spec(1), false).await;
    let shop = WalletCli { cluster: new, name: "shop" }.key();
    let draft = Draft::mint(0, vec![to(&shop, 9)]).expiring(Expiry::after(Duration::from_secs(20)));
    let sale = new.sign(&with_home(&new.shards().await[0], draft));
    assert!(matches!(new.via(0).status(sale.id()).await.unwrap(), PaymentState::MaybeLost { .. }));
    new.via(0).submit(&sale).await.unwrap();
    assert_eq!(scene.refusal("shop", &format!("receive {}:0 9", sale.id())).await, None);
}

#[tokio::test]
async fn a_shops_token_cannot_tell_which_stranger_has_a_covered_coin() {
    let scene @ Scene { new, sale, request, .. } = &Scene::play_as(|| Spec { secure: true, ..spec(1) }).await;
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli { cluster: new, name }.key().public());
    let [shops, bobs] = [("shop", shop), ("bob", bob)]
        .map(|(name, owner)| issue(new, &format!("{name} --scope pay,feed --owner {}", Address(owner))));
    // Alice has covered coins, and Bob has none.
    for to in [new.alice.public(), bob].map(Address) {
        let refund = format!("refund {sale} --to {to} {shops}");
        scene.assert_refuses("shop-backup", &refund, "may be a refund of that payment").await;
    }
    scene.assert_refuses("bob", &format!("pay {request} {bobs}"), "its payee has had the money").await;
}

#[tokio::test]
async fn a_payment_whose_money_was_passed_on_to_a_covered_coin_is_not_made_again() {
    let scene @ Scene { new, passed_on: (sale, request), .. } = &Scene::play().await;
    let [stall, bob] = ["stall", "bob"].map(|name| WalletCli { cluster: new, name });
    let refund =
        scene.refusal("shop-backup", &format!("refund {sale} --to {}", bob.address("address"))).await;
    let payment = scene.refusal("bob", &format!("pay {request}")).await;
    let second = bob.run(&format!("pay {} 70 --reference b {SOON}", stall.address("address")));
    let receive = format!("receive {}:0 70 --invoice b", second["id"].as_str().unwrap());
    let history = stall.run("history")["history"].as_array().unwrap().clone();
    let covers = Vec::from_iter(history.iter().filter_map(|it| it["cover"].as_str()));
    let said = [refund, payment, scene.refusal("stall", &receive).await];
    let reasons = ["may be a refund of that payment", "may have come from it", "may have covered"];
    let is_right = |(said, why): (&Option<String>, &str)| said.as_ref().is_some_and(|it| it.contains(why));
    assert!(
        said.iter().zip(reasons).all(is_right) && covers == ["possible", "covered"],
        "{said:?} {covers:?}"
    );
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
