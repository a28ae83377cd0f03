//! Freezes as an authority and an operator meet them: the commands, the archive, drills and restores.

use std::{fs, time::Duration};

use tollgate_archive::names;
use tollgate_client::{Endpoint, index::Index};
use tollgate_payment::{
    Address, Asset, Draft, FreezeAction, FreezeOrder, Issuer, MAX_ORDER_OWNERS, SignedPayment,
};

use super::issuers::{committee, key, run};
use super::*;
use crate::access::code;
use crate::support::new_key;

pub const AUTHORITY: u8 = 7;

pub fn address(who: u8) -> Address {
    Address(key(who).public())
}

/// Its founding asset has an authority that may seize.
pub async fn start_freezable(nodes: usize) -> TestCluster {
    let init = ["init", "--freeze-authority", &address(AUTHORITY).to_string(), "--may-seize"];
    let cluster = TestCluster::start_by(&init, 4, spec(nodes)).await;
    let is_archived = async || (!cluster.admin(0).issuers().await.ok()?.is_unfinished).then_some(());
    eventually("the first rotation to be archived", is_archived).await;
    cluster
}

/// Runs a command with this key.
pub fn by(who: u8, cluster: &TestCluster, words: &str) -> Result<String, String> {
    fs::write(cluster.local.dir().join("it.key"), hex::encode([who; 32])).unwrap();
    run(cluster, &format!("{words} --key it.key"), &[])
}

/// A command may be told that a node is not ready, and may be repeated.
pub async fn ask(cluster: &TestCluster, words: &str) -> String {
    eventually(words, async || run(cluster, words, &[]).ok()).await
}

pub async fn assert_frozen(cluster: &TestCluster, payment: &SignedPayment) {
    let client = cluster.via(0).with_deadline(Duration::from_secs(2));
    let refusal = async || {
        Some(client.submit(payment).await.unwrap_err().to_string())
            .filter(|it| it.contains("owner is frozen"))
    };
    eventually("the retry `frozen`", refusal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_holds_in_a_drill_and_after_going_back_in_time() {
    let mut old = start_freezable(3).await;
    let (alice, coins) = (Address(old.alice.public()), old.coins(2).await);
    assert_says(ask(&old, "issuers").await, "1: from the founding");
    let before = UNIX_EPOCH.elapsed().unwrap().as_micros();
    old.accept_all(&[old.spend(&coins[..1])]).await;
    assert_says(
        by(1, &old, &format!("freeze {alice}")).unwrap_err(),
        "not signed by the asset's present freeze authority",
    );
    assert_says(
        by(AUTHORITY, &old, &format!("freeze {alice} --reference case-42")).unwrap(),
        "froze 1 owner",
    );
    let stopped = old.spend(&coins[1..]);
    assert_frozen(&old, &stopped).await;
    assert_eq!(ask(&old, &format!("freezes {alice}")).await, "frozen in the founding asset\n");
    for what in [alice.to_string(), "--owners".into()] {
        assert_says(
            run(&old, &format!("freezes {what} --asset EUR"), &[]).unwrap_err(),
            "EUR is not registered",
        );
    }
    wait_until_archived(&old.local.archive_dirs()).await;

    let drill =
        start(Plan::make(old.local.dir(), "--drill").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice)
            .await;
    assert_frozen(&drill, &drill.spend(&coins[1..])).await;
    by(AUTHORITY, &drill, &format!("thaw {alice}")).unwrap();
    drill.accept_all(&[drill.spend(&coins[1..])]).await;
    wait_until_archived(&drill.local.archive_dirs()).await;
    run(&drill, "audit --offline", &[]).unwrap();
    let of_drill = eventually("the drill's order", async || drill.admin(0).order(2).await.ok()).await;
    assert_eq!(code(old.admin(0).give_order(&of_drill.signed).await), "bad_signature");

    let next = going_back::found_the_next(&mut old, &format!("--retire --by-timestamp --until {before}"));
    let new = start(next, &old.issuer, &old.alice).await;
    assert_frozen(&new, &stopped).await;
    assert_says(
        ask(&new, "freezes --orders").await,
        &format!("freezes {alice} in the founding asset  case-42"),
    );
    by(AUTHORITY, &new, &format!("thaw {alice}")).unwrap();
    new.accept_all(&[stopped]).await;
    assert_says(ask(&new, "freezes").await, "0 owners, of at most 1048576\norders     2 finished");
    wait_until_archived(&old.local.archive_dirs()).await;
    run(&new, "audit --offline", &[]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_one_store_loses_is_copied_and_one_that_all_lose_stops_a_restore() {
    let mut old = start_freezable(1).await;
    let (alice, coins) = (Address(old.alice.public()), old.coins(1).await);
    for owner in [alice, address(1)] {
        by(AUTHORITY, &old, &format!("freeze {owner}")).unwrap();
    }
    let files = old.local.archive_dirs().map(|it| it.join(names::order(0, 2)));
    fs::remove_file(&files[0]).unwrap();
    eventually("the file to be back", async || files[0].exists().then_some(())).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();

    files.iter().for_each(|it| fs::remove_file(it).unwrap());
    assert_says(
        try_plan(old.local.dir(), "--retire").unwrap_err(),
        "order 2, which froze or thawed owners, is lost",
    );
    let new = start(
        going_back::found_the_next(&mut old, "--retire --without-lost-orders"),
        &old.issuer,
        &old.alice,
    )
    .await;
    assert_frozen(&new, &new.spend(&coins)).await;
    assert_eq!(ask(&new, "freezes --owners").await, format!("{alice}\n"));
    by(AUTHORITY, &new, &format!("freeze {}", address(1))).unwrap();
    assert_says(ask(&new, "freezes").await, "2 owners, of at most 1048576\norders     3 finished");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_list_is_frozen_whole_or_refused_and_outlasts_a_restart() {
    let mut cluster = start_freezable(3).await;
    let coins = cluster.coins(1).await;
    let mut owners = Vec::from_iter(
        (0..3 * MAX_ORDER_OWNERS).map(|_| Address(tollgate_payment::PublicKey(rand::random()))),
    );
    owners.push(Address(cluster.alice.public()));
    let (path, list) =
        (cluster.local.dir().join("list"), String::from_iter(owners.iter().map(|it| format!("{it}\r\n"))));
    fs::write(&path, format!("{list}\ntoll1pq\n")).unwrap();
    assert_says(
        by(AUTHORITY, &cluster, "freeze --from-file list").unwrap_err(),
        &format!("line {}", owners.len() + 2),
    );
    assert_says(ask(&cluster, "freezes").await, "0 finished, 0 under way");

    fs::write(&path, list.repeat(2)).unwrap();
    assert_says(
        by(AUTHORITY, &cluster, "freeze --from-file list").unwrap(),
        &format!("froze {} owners", owners.len()),
    );
    cluster.local.kill_all();
    cluster.local.start().await.unwrap();
    assert_frozen(&cluster, &cluster.spend(&coins)).await;
    owners.sort_by_key(|it| it.0);
    let is_whole = async || {
        ask(&cluster, "freezes --owners")
            .await
            .lines()
            .eq(owners.iter().map(Address::to_string))
            .then_some(())
    };
    eventually("the node to list every owner", is_whole).await;
    by(AUTHORITY, &cluster, "thaw --from-file list").unwrap();
    cluster.accept_all(&[cluster.spend(&coins)]).await;
    cluster.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_gives_orders_and_is_replaced_but_no_asset_gains_a_power() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let (folder, founder) = (cluster.local.dir(), Address(cluster.issuer.public()));
    let (board, flags) = committee(folder, [1, 2]);
    let signed_by = [flags[0].replace("--issuer-policy", "--signed-by")];
    let carry_out = |file: &str, words: &str, flags: &[String], keys: &[&str]| {
        run(&cluster, &format!("proposal {words} --out {file}"), flags)?;
        keys.iter()
            .try_for_each(|key| run(&cluster, &format!("proposal sign {file} --key {key}"), &[]).map(drop))?;
        run(&cluster, &format!("proposal submit {file}"), &[])
    };
    let issuer_key = cluster.local.issuer_path().display().to_string();
    let register = format!(
        "register EUR --decimals 2 --issuer {founder} --recovery {founder} --freeze-authority {}",
        Address(board.owner())
    );
    assert_says(carry_out("a", &register, &[], &[&issuer_key]).unwrap(), "which may freeze, but not seize");
    let (euro, alice): (Asset, _) = ("EUR".parse().unwrap(), Address(cluster.alice.public()));
    let mint = cluster.sign(&Draft::mint(0, vec![crate::support::to(&cluster.alice, 5).of(euro)]));
    cluster.via(0).submit(&mint).await.unwrap();
    let (coin, freeze) = (mint.payment().spend(0), format!("freeze {alice} --asset EUR"));

    assert_eq!(ask(&cluster, &format!("freezes {alice} --asset EUR")).await, "not frozen in EUR\n");
    assert_says(carry_out("b", &freeze, &signed_by, &["1.key"]).unwrap_err(), "needs more signatures");
    carry_out("c", &freeze, &signed_by, &["1.key", "2.key"]).unwrap();
    assert_eq!(ask(&cluster, &format!("freezes {alice}")).await, "not frozen in the founding asset\n");
    assert_frozen(&cluster, &cluster.sign(&Draft::transfer(vec![coin], vec![coin.output()]))).await;
    cluster.accept_all(&[cluster.spend(&cluster.coins(1).await)]).await;
    let seizure =
        Draft::seize(vec![coin], vec![coin.output()]).expiring(cluster.via(0).expiry().await.unwrap());
    let seizure = board.propose(cluster.ledger, seizure.seal().unwrap()).finish().unwrap();
    let client = cluster.via(0).with_deadline(Duration::from_secs(2));
    let refusal = async || {
        Some(client.submit(&seizure).await.unwrap_err().to_string())
            .filter(|it| it.contains("not the issuer now"))
    };
    eventually("the retry `not_issuer`", refusal).await;

    carry_out("d", &format!("thaw {alice} --asset EUR"), &signed_by, &["1.key", "2.key"]).unwrap();
    assert_says(run(&cluster, "proposal submit c", &[]).unwrap_err(), "next serial is 3");
    let rotate = format!("rotate --recovery {} --freeze-authority {}", address(9), address(AUTHORITY));
    assert_says(carry_out("e", &rotate, &[], &[&issuer_key]).unwrap_err(), "fixed when the asset begins");
    assert_says(by(AUTHORITY, &cluster, &format!("freeze {alice}")).unwrap_err(), "can never be frozen");
    carry_out("f", &format!("{rotate} --asset EUR"), &[], &[&issuer_key]).unwrap();
    let owners = vec![new_key().public()].try_into().unwrap();
    let order = FreezeOrder {
        asset: euro,
        serial: 3,
        action: FreezeAction::Freeze,
        reference: String::new(),
        owners,
    };
    let stale = board.give(&cluster.ledger.id, order.clone());
    let verdict = async || {
        Some(code(cluster.admin(0).give_order(&stale).await)).filter(|it| it != "directory_unavailable")
    };
    assert_eq!(eventually("a verdict", verdict).await, "not_authority");
    let signed = Issuer::from(&key(AUTHORITY)).give(&cluster.ledger.id, order);
    eventually("the new authority's order", async || cluster.admin(0).give_order(&signed).await.ok()).await;
    wait_until_archived(&cluster.local.archive_dirs()).await;
    run(&cluster, "audit --offline", &[]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_amount_is_seized_once_however_many_coins_and_runs_it_takes() {
    let cluster = start_freezable(1).await.with_index();
    let (alice, bank, ten) =
        (Address(cluster.alice.public()), address(1), crate::support::to(&cluster.alice, 10));
    let mint = |nonce, outputs| cluster.sign(&Draft::mint(nonce, outputs));
    cluster.accept_all(&[1, 2].map(|nonce| mint(nonce, vec![ten; 1500]))).await;
    by(AUTHORITY, &cluster, &format!("freeze {alice}")).unwrap();
    let index =
        Index::new(Endpoint::new(&cluster.local.index_url()).unwrap()).unwrap().with_deadline(PATIENCE);
    let seized = async || index.balance(bank).await.unwrap().balance.0;
    let words = |amount: u64, flags: &str| format!("seize {alice} --to {bank} --amount {amount} {flags}");
    let seize = |amount, flags| by(AUTHORITY, &cluster, &words(amount, flags));
    let propose = |file: &str, amount, flags| {
        run(&cluster, &format!("proposal {} --out {file}", words(amount, flags)), &[])?;
        by(AUTHORITY, &cluster, &format!("proposal sign {file}"))
    };
    assert_says(seize(30_001, "").unwrap_err(), "has only 30000");

    // The proposal stands for a run that has ended after its first payment.
    propose("part", 25_000, "--reference a").unwrap();
    run(&cluster, "proposal submit part", &[]).unwrap();
    assert_eq!(seized().await, 20_480);
    assert_says(seize(25_000, "--reference a").unwrap(), "seized 4520");
    assert_says(seize(25_000, "--reference a").unwrap(), "seized before");
    // So it is while ledger time lags: the runs have timestamps from before the order.
    let ordered_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() + 3_600_000_000;
    let lagging = words(25_000, &format!("--reference a --since {ordered_us}"));
    assert_says(by(AUTHORITY, &cluster, &lagging).unwrap(), "seized before");
    assert_says(propose("again", 25_000, "--reference a").unwrap_err(), "seized before");

    // Here it stands for a payment in doubt, after which the owner gets a coin that would do by itself.
    propose("late", 250, "").unwrap();
    cluster.accept_all(&[mint(3, vec![crate::support::to(&cluster.alice, 250)])]).await;
    for says in ["seized 250", "seized before"] {
        assert_says(seize(250, "").unwrap(), says);
    }
    assert_says(run(&cluster, "proposal submit late", &[]).unwrap_err(), "spent");
    assert_eq!(seized().await, 25_250);

    let at_once = format!("{} --key it.key", words(250, "--reference b"));
    std::thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(|| run(&cluster, &at_once, &[]).unwrap()))
    });
    seize(100, "--reference b").unwrap();
    assert_eq!(seized().await, 25_600);
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_whose_asset_has_lost_its_registration_are_not_frozen_for_good() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (founder, alice) = (Address(old.issuer.public()), Address(old.alice.public()));
    let issuer_key = old.local.issuer_path().display().to_string();
    let register = |cluster: &TestCluster, file: &str, flags: &str| {
        let words = format!(
            "proposal register EUR --decimals 2 --issuer {founder} --recovery {founder} --out {file} {flags}"
        );
        run(cluster, &words, &[])?;
        run(cluster, &format!("proposal sign {file} --key {issuer_key}"), &[])?;
        run(cluster, &format!("proposal submit {file}"), &[])
    };
    let with_authority = format!("--freeze-authority {}", address(AUTHORITY));
    register(&old, "a", &with_authority).unwrap();
    by(AUTHORITY, &old, &format!("freeze {alice} --asset EUR")).unwrap();
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    for store in old.local.archive_dirs() {
        for name in [names::rotation(0, 1), names::rotation_copy(0, 1)] {
            fs::remove_file(store.join(name)).unwrap();
        }
    }

    let next = going_back::found_the_next(&mut old, "--retire --without-lost-rotation");
    let new = start(next, &old.issuer, &old.alice).await;
    ask(&new, "issuers").await;
    assert_says(register(&new, "b", "").unwrap_err(), "needs a freeze authority");
    register(&new, "c", &with_authority).unwrap();
    by(AUTHORITY, &new, &format!("thaw {alice} --asset EUR")).unwrap();
    assert_eq!(ask(&new, &format!("freezes {alice} --asset EUR")).await, "not frozen in EUR\n");
}

#[tokio::test]
async fn a_running_ledger_cannot_pass_off_a_rotation_as_its_first() {
    use tollgate_payment::{Appointment, Charter, Rotation};

    let cluster = TestCluster::start_as(spec(1)).await;
    let own = cluster.issuer.public();
    let charter = Some(Charter { authority: Some(own), ..Charter::new(Asset::FOUNDING, 0, own) });
    let signed = Issuer::from(&cluster.issuer)
        .appoint(&cluster.ledger.id, Appointment { charter, ..Appointment::new(1, own, own) });
    let backdated = Rotation { since_us: Some(0), ..signed };
    let verdict = async || {
        Some(code(cluster.admin(0).rotate(&backdated).await)).filter(|it| it != "directory_unavailable")
    };
    assert_eq!(eventually("a verdict", verdict).await, "bad_rotation");
}
