//! Payments that descend from lost ones are dropped, and the issuer repays them by the list of `restore owed`.

use serde_json::json;
use tollgate_payment::{Address, Output};

use super::*;
use crate::commands::tollgate;
use crate::support::{EXPIRY, new_key};

fn owed(cluster: &TestCluster, plan: &Plan) -> Result<String, String> {
    let output = tollgate(cluster, "restore owed --plan").arg(&plan.file).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Alice's payments to Bob and Carol's to Dave are on the shard that loses them. Another shard archives the rest.
#[tokio::test]
async fn no_coin_pays_twice_and_the_list_repays_only_what_is_gone() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (shards, stores, alice) = (old.shards().await, old.local.archive_dirs(), old.alice.clone());
    let [bob, carol, dave, erin, frank] = [(); 5].map(|()| new_key());
    let outputs = vec![to(&alice, 250), to(&alice, 40), to(&dave, 100)];
    let mint = old.sign(&with_home(&shards[0], Draft::mint(0, outputs)));
    old.via(0).submit(&mint).await.unwrap();
    wait_until_archived(&stores).await;
    let idle_mark = fs::read(stores[0].join(STREAM).join("watermark")).unwrap();

    // The restore must be over by then.
    let expiry = Expiry::after(Duration::from_secs(30));
    let pay = async |shard: usize, payer: &SecretKey, coins: &[Input], outputs: &[Output]| {
        let draft = Draft::transfer(coins.into(), outputs.into()).expiring(expiry);
        let signed = with_home(&shards[shard], draft).seal().unwrap().sign(&old.ledger, &[payer]).unwrap();
        old.via(0).submit(&signed).await.map(|()| signed).unwrap()
    };
    let coin = |signed: &SignedPayment| signed.payment().spend(0);
    let resent_parent = pay(0, &alice, &[mint.payment().spend(1)], &[to(&bob, 40)]).await;
    let to_bob = pay(0, &alice, &[coin(&mint)], &[to(&bob, 250)]).await;
    let to_carol = pay(1, &bob, &[coin(&to_bob)], &[to(&carol, 250)]).await;
    let to_dave = pay(0, &carol, &[coin(&to_carol)], &[to(&dave, 250)]).await;
    let to_erin =
        pay(1, &dave, &[coin(&to_dave), mint.payment().spend(2)], &[to(&erin, 300), to(&dave, 50)]).await;
    let resent = pay(1, &bob, &[coin(&resent_parent)], &[to(&frank, 40)]).await;
    wait_until_archived(&stores).await;
    old.local.kill_all();
    for store in &stores {
        for lost in fs::read_dir(segment(store, 0).parent().unwrap()).unwrap().map(|it| it.unwrap().path()) {
            if lost != segment(store, 0) {
                fs::remove_file(lost).unwrap();
            }
        }
        fs::write(store.join(STREAM).join("watermark"), &idle_mark).unwrap();
    }

    assert_says(try_plan(old.local.dir(), "--retire --cover").unwrap_err(), "unexpected argument '--cover'");
    assert_says(try_plan(old.local.dir(), "").unwrap(), "owed      at most 590 to 3 owners");
    let (drill, plan) = (Plan::make(old.local.dir(), "--drill"), Plan::make(old.local.dir(), "--retire"));
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &alice).await;
    assert_eq!(new.audit().await.unspent, 390);
    assert_says(owed(&new, &drill).unwrap_err(), "a drill's");
    let stale = Plan { file: plan.file.with_extension("stale"), hash: String::new(), json: Value::Null };
    let mut edited: Value = serde_json::from_slice(&fs::read(&plan.file).unwrap()).unwrap();
    edited["plan"]["unarchived"] = 7.into();
    fs::write(&stale.file, edited.to_string()).unwrap();
    assert_says(owed(&new, &stale).unwrap_err(), "not the plan that was approved");
    assert_says(owed(&new, &plan).unwrap_err(), "can still be sent again");
    new.accept_all(&[resent_parent, resent]).await;

    // Alice spends her coin anew, so no payment that it had led to may count.
    new.assert_spendable(&[coin(&mint)]).await;
    assert_eq!(rejection(new.via(0).submit(&to_bob).await).0, RejectReason::SpentOrMissing);
    let list = eventually("the list", async || owed(&new, &plan).ok()).await;
    for dropped in [&to_carol, &to_erin] {
        assert_eq!(new.via(0).status(dropped.id()).await.unwrap(), FINAL);
        assert_eq!(new.via(0).coin(coin(dropped)).await.unwrap(), CoinState::MaybeLost { for_good: true });
    }
    assert_eq!(new.audit().await.unspent, 390);

    // Carol's 250 are in Erin's 300, Dave has his 100 back for his change of 50, and Frank is paid.
    let rows = [(&carol, "0,250", 0), (&dave, "50,0", 0), (&erin, "0,0", 300)];
    let mut rows = rows.map(|(key, others, amount)| {
        (key.public(), format!(",{others},{},{amount}\n", Address(key.public())))
    });
    rows.sort();
    assert_eq!(list, format!("asset,regained,unsure,owner,amount\n{}", rows.map(|it| it.1).concat()));

    fs::write(new.local.dir().join("owed.csv"), list).unwrap();
    // Minting would wait up to five minutes for a rung that the restore cannot have lost.
    for flags in ["", " --expect-total 300"] {
        let import = tollgate(&new, &format!("import owed.csv --check{flags}")).output().unwrap();
        assert!(import.status.success(), "{import:?}");
    }
    let as_euros = tollgate(&new, "import owed.csv --check --asset EUR").output().unwrap();
    assert_says(String::from_utf8(as_euros.stderr).unwrap(), "is in the founding asset");
    let mistyped = tollgate(&new, "restore owed --asset EUR --plan").arg(&plan.file).output().unwrap();
    assert_says(String::from_utf8(mistyped.stderr).unwrap(), "EUR is not registered");

    // Dave pays Erin a part anew. The operator's machine lacks one of the plan's stores, and then both.
    let anew = Draft::transfer(vec![mint.payment().spend(2)], vec![to(&erin, 100)]).expiring(*EXPIRY);
    new.accept_all(&[anew.seal().unwrap().sign(&new.ledger, &[&dave]).unwrap()]).await;
    let mut edited: Value = serde_json::from_slice(&fs::read(&plan.file).unwrap()).unwrap();
    let unmounted = json!(new.local.dir().join("unmounted"));
    edited["stores"]["archive"] = unmounted.clone();
    fs::write(&stale.file, edited.to_string()).unwrap();
    assert_says(owed(&new, &stale).unwrap(), &format!(",0,100,{},200\n", Address(erin.public())));
    edited["stores"]["archive_mirrors"] = json!([unmounted.as_str().unwrap().to_owned() + "-too"]);
    fs::write(&stale.file, edited.to_string()).unwrap();
    assert_says(owed(&new, &stale).unwrap_err(), "--archive");
    let mut elsewhere = tollgate(&new, "restore owed --plan");
    assert!(elsewhere.arg(&stale.file).arg("--archive").arg(&stores[0]).output().unwrap().status.success());
}
