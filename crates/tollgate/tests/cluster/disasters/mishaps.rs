//! Restores that come late, are refused, or are cut short.

use std::fs;
use std::time::Duration;

use tollgate_archive::{Archive, Notebook, RestoreClaims};
use tollgate_client::{FoundPayment, PaymentState};
use tollgate_directory::Settings;
use tollgate_pki::Authority;
use tollgate_restore::{OldAdmin, OldEpoch, Statements, Succession};

use super::*;

#[tokio::test]
async fn a_dropped_payment_that_its_shard_had_forgotten_is_maybe_lost() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let dropped = old.short_lived_mint(0, Duration::from_secs(2)).await.id();
    let Ok(FoundPayment::Accepted { timestamp_us, .. }) = old.via(0).payment(dropped).await else {
        panic!("the mint was acked")
    };
    let settings = Settings { horizon_grace_s: 0, ..Settings::default() };
    eventually("the setting", async || old.admin(0).configure(&settings).await.ok()).await;
    let is_forgotten = async || old.shards().await.iter().all(|it| it.horizon > dropped.expiry().0);
    eventually("the horizon", async || is_forgotten().await.then_some(())).await;
    wait_until_archived(&old.local.archive_dirs()).await;

    let plan = Plan::make(old.local.dir(), &format!("--retire --by-timestamp --until {}", timestamp_us - 1));
    old.local.cut_power();
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(new.via(0).status(dropped).await.unwrap(), PaymentState::MaybeLost { for_good: true });
}

#[tokio::test]
async fn a_plan_is_refused_once_the_archive_has_gained_payments() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let stores = old.local.archive_dirs();
    wait_until_archived(&stores).await;
    old.local.cut_power();
    let stale = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    old.local.start().await.unwrap();
    let coins = old.coins(1).await;
    wait_until_archived(&stores).await;
    old.local.cut_power();

    let before = fingerprint(&stores[0]);
    assert_says(stale.refusal(&[]), "plan again");
    assert_eq!(fingerprint(&stores[0]), before);
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_refusal_for_too_few_witnesses_retires_none() {
    let mut old = TestCluster::start_as(spec(1)).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    (0..2).for_each(|number| old.local.witness_mut(number).kill());
    assert_says(try_plan(old.local.dir(), "--retire").unwrap_err(), "needs more of its witnesses");
    assert!(!old.local.witness(2).log_tail(usize::MAX).contains("retired"));
    (0..2).for_each(|number| old.local.witness_mut(number).start().unwrap());
    old.assert_spendable(&old.coins(1).await).await;
}

#[tokio::test]
async fn a_restore_that_died_while_it_wrote_the_epoch_is_run_again() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, coins) = (old.local.archive_dirs(), old.coins(1).await);
    wait_until_archived(&stores).await;
    old.local.cut_power();
    let plan =
        Plan::make(old.local.dir(), "--old-cluster-is-stopped --archive archive --nothing-else-survives");
    fs::create_dir(stores[0].join("epochs/000001")).unwrap();
    fs::write(stores[0].join("epochs/000001/epoch.json#1"), "{").unwrap();

    let local = plan.found(spec(1), &["--archive-is-replicated"]).unwrap();
    start(local, &old.issuer, &old.alice).await.assert_spendable(&coins).await;
}

/// A drill lists the running cluster's files before it copies them. So it may get an idle mark, but not the segment before it.
#[tokio::test]
async fn a_drill_loads_although_an_idle_mark_has_outrun_its_copy() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (shards, stores) = (old.shards().await, old.local.archive_dirs());
    let coin = old.coin_on(&shards[1], &old.alice).await;
    wait_until_archived(&stores).await;
    let plan = Plan::make(old.local.dir(), "--drill");
    let stream = stores.clone().map(|store| store.join("epochs/000000/streams/00000000"));
    let early_marks = stream.clone().map(|it| fs::read(it.join("watermark")).unwrap());
    old.coin_on(&shards[0], &old.alice).await;
    for _ in ["the segment", "the idle mark"] {
        wait_until_archived(&stores).await;
    }
    old.local.cut_power();
    stream.iter().for_each(|it| fs::remove_dir_all(it.join("0000000000000000")).unwrap());
    let copy = old.local.dir().join("copy");
    assert!(Command::new("cp").arg("-r").args([&stores[0], &copy]).status().unwrap().success());
    Archive::declare_drill(&Store::directory(&copy).unwrap()).await.unwrap();
    stream.iter().zip(early_marks).for_each(|(it, mark)| fs::write(it.join("watermark"), mark).unwrap());

    let drill =
        plan.found(spec(1), &["--archive", copy.to_str().unwrap(), "--archive-is-replicated"]).unwrap();
    let export = drill.command().args(["export", "--once"]).output().unwrap();
    assert!(export.status.success(), "{export:?}");
    start(drill, &old.issuer, &old.alice).await.assert_spendable(&[coin]).await;
}

#[tokio::test]
async fn restores_that_have_raced_and_withdrawn_leave_no_claim() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::directory(folder.path()).unwrap();
    let claims = RestoreClaims::of(&store, 1);
    for own in ["first", "second"] {
        claims.make(own, "{}".into()).await.unwrap();
        assert!(claims.rival("third").await.unwrap().is_some());
        claims.withdraw(own).await.unwrap();
    }
    assert_eq!(claims.rival("third").await.unwrap(), None);
}

#[tokio::test]
async fn a_store_that_a_restore_has_left_out_founds_no_second_cluster() {
    let mut old = TestCluster::start_as(spec(1)).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    let from_both = Plan::make(old.local.dir(), "--retire");
    let from_one = "--retire --archive archive";
    assert_says(try_plan(old.local.dir(), from_one).unwrap_err(), "an earlier plan also named");
    Plan::make(old.local.dir(), &format!("{from_one} --nothing-else-survives"))
        .found(spec(1), &["--archive-is-replicated"])
        .unwrap();

    assert_says(from_both.refusal(&[]), "epoch 1");
    (0..3).for_each(|number| old.local.witness_mut(number).restart().unwrap());
    let refusal = async || {
        let refusal = try_plan(old.local.dir(), "--retire --archive archive-mirror").unwrap_err();
        Some(refusal).filter(|it| !it.contains("No answer from the witness"))
    };
    assert_says(eventually("the witnesses", refusal).await, "another restore has been planned");
}

#[tokio::test]
async fn a_drills_own_payments_pass_its_audit() {
    let old = TestCluster::start_as(spec(1)).await;
    let coins = old.coins(1).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    let drill = Plan::make(old.local.dir(), "--drill").found(spec(1), &[]).unwrap();
    let drill = start(drill, &old.issuer, &old.alice).await;
    drill.assert_spendable(&coins).await;
    wait_until_archived(&drill.local.archive_dirs()).await;
    let audit = drill.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
    assert_says(String::from_utf8_lossy(&audit.stdout), "payments  2");
    for (name, flags) in [("new", &[][..]), ("exported", &["--from-export"])] {
        let index = crate::index::index_on(&drill, 0, &crate::index::sqlite(&drill, name), flags);
        assert_eq!(crate::index::balance(&index, old.alice.public()).await, 10);
    }
    old.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_plan_is_not_its_own_rival_if_a_node_gives_the_stores_their_ids_meanwhile() {
    let mut old = TestCluster::start_as(spec(1)).await;
    old.local.kill_all();
    let (folder, stores) = (old.local.dir(), old.local.archive_dirs());
    for store in &stores {
        let unnamed = ["-rf", "identities", "epochs/000000/notes"];
        assert!(Command::new("rm").args(unnamed).current_dir(store).status().unwrap().success());
    }
    let names = Vec::from_iter(stores.iter().map(|it| it.display().to_string()));
    let stores = Vec::from_iter(stores.iter().map(|it| Store::directory(it).unwrap()));
    let epoch = OldEpoch::open(names.iter().cloned().zip(stores.clone()).collect(), None).await.unwrap();
    let addresses = old.local.witnesses().iter().map(|it| it.peer_address.to_string()).collect();
    let admin =
        OldAdmin { witnesses: Some((Authority::load(&folder.join("admin")).unwrap(), addresses)), stores: 2 };
    let stated = Statements {
        old_cluster_is_stopped: false,
        nothing_else_survives: false,
        given_up_plans: Vec::new(),
    };
    let mut succession = Succession::look(&epoch, names.clone(), admin, stated).await.unwrap();

    for (name, store) in names.into_iter().zip(stores) {
        let archive = Archive::open(store, old.ledger.id, 0, Default::default()).await.unwrap();
        assert!(archive.store_id().await.unwrap().is_none());
        Notebook::open(&archive, name, 0).await.unwrap().store_id().await.unwrap();
    }
    succession.take_over().await.unwrap();
    Plan::make(folder, "");
}
