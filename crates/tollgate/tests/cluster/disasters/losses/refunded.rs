//! The lost parent is a refund, whose payee has spent it.

use tollgate_client::index::refund_reference;

use super::*;
use crate::commands::tollgate;
use crate::wallet::WalletCli;

#[tokio::test]
async fn a_refund_whose_coin_was_covered_is_not_made_again() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (shards, stores) = (old.shards().await, old.local.archive_dirs());
    let shop = WalletCli { cluster: &old, name: "shop" };
    shop.run("new");
    let key = shop.key();
    let soon = || Expiry::after(Duration::from_secs(20));
    let sale = old.sign(&with_home(&shards[0], Draft::mint(0, vec![to(&key, 250)]).expiring(soon())));
    old.via(0).submit(&sale).await.unwrap();
    wait_until_archived(&stores).await;
    let idle_mark = fs::read(stores[0].join(STREAM).join("watermark")).unwrap();

    let back = Draft::transfer(vec![sale.payment().spend(0)], vec![to(&old.alice, 250)]).expiring(soon());
    let back = with_home(&shards[0], Draft { reference: refund_reference(sale.id()).into(), ..back });
    let refund = back.seal().unwrap().sign(&old.ledger, &[&key]).unwrap();
    let spend = old.sign(&with_home(&shards[1], old.draft(&[refund.payment().spend(0)]).expiring(soon())));
    old.accept_all(&[refund, spend]).await;
    wait_until_archived(&stores).await;
    old.local.kill_all();
    for store in stores {
        fs::remove_file(segment(&store, 1)).unwrap();
        fs::write(store.join(STREAM).join("watermark"), &idle_mark).unwrap();
    }
    let plan = Plan::make(old.local.dir(), "--retire --cover");
    let founded = plan.found(spec(1), &["--issuer-key", old.local.issuer_path().to_str().unwrap()]).unwrap();
    let new = start(founded, &old.issuer, &old.alice).await;
    fs::rename(old.local.dir().join("shop"), new.local.dir().join("shop")).unwrap();
    assert!(tollgate(&new, "configure max_lifetime_s=20").output().unwrap().status.success());

    let again = format!(
        "refund {} --to {} --expire-after 20",
        sale.id(),
        tollgate_payment::Address(old.alice.public())
    );
    let has_waited = async || {
        let said = WalletCli { cluster: &new, name: "shop" }.command(&again).output().unwrap();
        (!String::from_utf8_lossy(&said.stderr).contains("yet be sent again")).then_some(said)
    };
    let said = eventually("the end of the lost payments", has_waited).await;
    eprintln!("{said:?}");
    tollgate_known_bug::known_bug("covered-refund-is-repeated", "refunded twice", || {
        assert!(!said.status.success(), "the sale was refunded twice");
    });
}
