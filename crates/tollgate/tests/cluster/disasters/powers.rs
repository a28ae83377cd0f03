//! A restore gives nobody a power back, and keeps nothing that it was told to drop.

use std::{fs, time::Duration};

use tollgate_admin::AlarmKind;
use tollgate_archive::names;
use tollgate_client::{FoundPayment, PaymentState};
use tollgate_payment::{Address, Draft, Issuer, SignedPayment};

use super::freezes::{AUTHORITY, address, ask, assert_frozen, by, start_freezable};
use super::going_back::found_the_next;
use super::issuers::{key, rotation, run};
use super::*;
use crate::scattered_expiries::{prepare_machines, shift_clock};
use crate::support::to;

async fn wait_for_reminder(stores: &[PathBuf], kind: &str) {
    let has_it = |store: &PathBuf| {
        let mut files = fs::read_dir(store.join(names::REMINDERS)).into_iter().flatten();
        files.any(|it| it.unwrap().file_name().to_string_lossy().starts_with(kind))
    };
    eventually(&format!("the reminder `{kind}`"), async || stores.iter().all(has_it).then_some(())).await;
}

async fn lose(old: &mut TestCluster, files: &[String]) {
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    for store in old.local.archive_dirs() {
        files.iter().for_each(|it| fs::remove_file(store.join(it)).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_lost_order_no_coin_of_a_freezable_asset_is_spent_until_an_admin_confirms() {
    let mut old = start_freezable(1).await;
    let (stores, coins, euro) = (old.local.archive_dirs(), old.coins(1).await, old.register("EUR").await);
    by(AUTHORITY, &old, &format!("freeze {}", Address(old.alice.public()))).unwrap();
    lose(&mut old, &[names::order(0, 1)]).await;

    let mut new =
        start(found_the_next(&mut old, "--retire --without-lost-orders"), &old.issuer, &old.alice).await;
    let (theft, mint) = (new.spend(&coins), new.sign(&Draft::mint(0, vec![to(&new.alice, 5).of(euro)])));
    assert_frozen(&new, &theft).await;
    assert_says(new.alarm(AlarmKind::RestoreUnconfirmed).await.message, "spends of the founding asset.");
    let euros = mint.payment().spend(0);
    new.accept_all(&[mint, new.sign(&Draft::transfer(vec![euros], vec![euros.output()]))]).await;
    assert_says(ask(&new, "restore confirm --asset EUR").await, "Still refused");
    new.local.kill_all();
    new.local.start().await.unwrap();
    assert_frozen(&new, &theft).await;
    let next_plan = || try_plan(old.local.dir(), "--drill").unwrap();
    assert_says(next_plan(), "held      until `tollgate restore confirm`: spends of the founding asset");

    assert_says(ask(&new, "restore confirm").await, "No payment waits");
    new.accept_all(&[theft]).await;
    wait_for_reminder(&stores, "confirmed").await;
    assert!(!next_plan().contains("held"));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_lost_rotation_nobody_mints_until_an_admin_confirms() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (coins, successor) = (old.coins(1).await, Issuer::from(&key(1)));
    let handover = rotation(old.ledger, 1, &(&old.issuer).into(), &successor);
    old.admin(0).rotate(&handover).await.unwrap();
    lose(&mut old, &[names::rotation(0, 1), names::rotation_copy(0, 1)]).await;

    let new =
        start(found_the_next(&mut old, "--retire --without-lost-rotation"), &old.issuer, &old.alice).await;
    new.accept_all(&[new.spend(&coins)]).await;
    let mint = Draft::mint(0, vec![to(&new.alice, 1)]).expiring(new.via(0).expiry().await.unwrap());
    let client = new.via(0).with_deadline(Duration::from_secs(2));
    let refusal = async || {
        let refusal = client.submit(&new.sign(&mint)).await.unwrap_err().to_string();
        refusal.contains("is not the issuer now").then_some(())
    };
    eventually("the retry `not_issuer`", refusal).await;
    eventually("the rotation", async || new.admin(0).rotate(&handover).await.ok()).await;
    ask(&new, "restore confirm --all").await;
    new.accept_all(&[successor.propose(new.ledger, mint.seal().unwrap()).finish().unwrap()]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_whose_seizure_is_dropped_is_not_freed_by_the_thaw_after_it() {
    let mut old = start_freezable(1).await;
    let (alice, coins) = (Address(old.alice.public()), old.coins(1).await);
    by(AUTHORITY, &old, &format!("freeze {alice}")).unwrap();
    let taken = tollgate_payment::Output::new(address(1).0, coins[0].amount);
    let seizure = Draft::seize(coins.clone(), vec![taken]).expiring(old.via(0).expiry().await.unwrap());
    let seizure =
        Issuer::from(&key(AUTHORITY)).propose(old.ledger, seizure.seal().unwrap()).finish().unwrap();
    old.via(0).submit(&seizure).await.unwrap();
    let Ok(FoundPayment::Accepted { timestamp_us, .. }) = old.via(0).payment(seizure.id()).await else {
        panic!("the seizure was acked")
    };
    by(AUTHORITY, &old, &format!("thaw {alice}")).unwrap();
    wait_until_archived(&old.local.archive_dirs()).await;

    let flags = format!("--retire --by-timestamp --until {}", timestamp_us - 1);
    let new = start(found_the_next(&mut old, &flags), &old.issuer, &old.alice).await;
    assert_frozen(&new, &new.spend(&coins)).await;
    by(AUTHORITY, &new, &format!("freeze {alice}")).unwrap();
    ask(&new, "restore confirm").await;
    new.accept_all(&[seizure]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_key_stays_revoked_in_a_restored_cluster_and_in_its_new_stores() {
    let secure = || Spec { secure: true, ..spec(1) };
    let mut old = TestCluster::start_as(secure()).await;
    let key = run(&old, "credential new-key platform.key", &[]).unwrap();
    let register = format!("credential register platform --scope pay --key {key}");
    ask(&old, &register).await;
    ask(&old, "credential revoke platform").await;
    wait_for_reminder(&old.local.archive_dirs(), "revoked").await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.cut_power();

    let drill = Plan::make(old.local.dir(), "--drill").found(secure(), &[]).unwrap();
    wait_for_reminder(&drill.archive_dirs(), "revoked").await;
    let new = start(drill, &old.issuer, &old.alice).await;
    let refusal = async || run(&new, &register, &[]).unwrap_err().contains("was in use").then_some(());
    eventually("the refusal", refusal).await;
}

/// Gives a mint from before the outage, and one from after it with its timestamp, which the archive has passed.
async fn mint_around_an_outage(outage_s: u32) -> (TestCluster, [SignedPayment; 2], u64) {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, earlier) = (old.local.archive_dirs(), old.sign(&Draft::mint(0, vec![to(&old.alice, 1)])));
    old.via(0).submit(&earlier).await.unwrap();
    prepare_machines(&mut old).await;
    let shared_clock = old.local.node(0).env.clone();
    old.local.processes().for_each(|it| it.env = shared_clock.clone());
    old.local.start().await.unwrap();
    // The clocks jump as they do over an outage. One of the mints is then accepted before ledger time has caught up.
    let mut shift_s = 0;
    let (later, timestamp_us) = loop {
        shift_s += outage_s;
        shift_clock(&old, 0, shift_s);
        let mint = old.sign(&Draft::mint(shift_s.into(), vec![to(&old.alice, 1)]));
        let sent_us = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + u64::from(shift_s) * 1_000_000;
        old.via(0).submit(&mint).await.unwrap();
        if let Ok(FoundPayment::Accepted { timestamp_us, .. }) = old.via(0).payment(mint.id()).await
            && timestamp_us + 20_000_000 < sent_us
        {
            break (mint, timestamp_us);
        }
    };
    wait_for_reminder(&stores, "lag").await;

    let until = format!("--until {}", timestamp_us + 1_000_000);
    let plan = async || try_plan(old.local.dir(), &format!("--drill --by-timestamp {until}")).ok();
    eventually("the archive to pass that time", plan).await;
    (old, [earlier, later], timestamp_us)
}

#[tokio::test(flavor = "multi_thread")]
async fn until_refuses_a_clocks_time_at_which_timestamps_were_early() {
    let (mut old, [earlier, later], timestamp_us) = mint_around_an_outage(50).await;
    let until = format!("--until {}", timestamp_us + 1_000_000);
    let refusal = try_plan(old.local.dir(), &format!("--drill {until}")).unwrap_err();
    assert_says(&refusal, "ledger time was behind the clocks");
    let advice = refusal.split("give ").nth(1).unwrap().split(". If").next().unwrap();
    let new = start(found_the_next(&mut old, &format!("--retire {advice}")), &old.issuer, &old.alice).await;
    assert_eq!(new.via(0).status(earlier.id()).await.unwrap(), PaymentState::Accepted);
    assert_ne!(new.via(0).status(later.id()).await.unwrap(), PaymentState::Accepted);
}

#[tokio::test(flavor = "multi_thread")]
async fn until_refuses_the_archives_end_if_ledger_time_never_caught_up() {
    let (mut old, _, timestamp_us) = mint_around_an_outage(7200).await;
    old.local.kill_all();
    let refusal = |flags: &str| try_plan(old.local.dir(), &format!("--drill {flags}")).unwrap_err();
    let before_the_mint = format!("--until {}", timestamp_us + 7_000_000_000);
    let too_late = refusal(&format!("--by-timestamp {before_the_mint}"));
    let end = too_late.split("complete only up to ").nth(1).unwrap().split_whitespace().next().unwrap();
    for flags in [format!("--until {end}"), before_the_mint] {
        assert_says(refusal(&flags), "ledger time was behind the clocks");
    }
    try_plan(old.local.dir(), &format!("--drill --by-timestamp --until {end}")).unwrap();
}
