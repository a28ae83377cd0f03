//! Every node dies under load, while shards split.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_client::{FoundPayment, PaymentState};
use tollgate_payment::{Input, PaymentId, SignedPayment};

use super::*;

const COINS: usize = 64;

#[tokio::test]
async fn every_ack_is_accepted_or_maybe_lost_after_two_restores_and_the_old_cluster_pays_no_more() {
    let mut old = TestCluster::start_as(Spec { secure: true, ..spec(3) }).await;
    let (stores, spare) = (old.local.archive_dirs(), old.coins(1).await);
    let FoundPayment::Accepted { signed: mint, timestamp_us } =
        old.via(0).payment(spare[0].coin.payment).await.unwrap()
    else {
        panic!("the mint was acked")
    };
    let coins = old.coins(COINS).await;
    wait_until_archived(&stores).await;
    let (acked, cursor) = destroy_under_load(&mut old, coins).await;

    assert_says(try_plan(old.local.dir(), "").unwrap(), "Nothing has changed");
    let plan = Plan::make(old.local.dir(), "--retire");
    let mut new = start(found_after_a_crash(&plan, &stores[0]), &old.issuer, &old.alice).await;
    assert_says(plan.refusal(&[]), "epoch 1");

    let kept = check_acks(&new, &acked).await;
    assert_eq!(new.audit().await.unspent, 10 * (COINS as u128 + 1));
    let mut reader = FeedReader::new(new.endpoints.clone(), cursor, OwnerFilter::default()).unwrap();
    if reader.cursor().places().any(|place| place.watermark > plan.json["cut"].as_u64().unwrap()) {
        let Err(FeedError::RolledBack(why)) = reader.next().await else { panic!("the reader went on") };
        assert_says(why, &format!("was cut at timestamp {}", plan.json["cut"]));
    }
    let mut reader =
        FeedReader::new(new.endpoints.clone(), FeedCursor::default(), OwnerFilter::default()).unwrap();
    let mut fed = BTreeSet::new();
    while reader.complete_until() < plan.json["time"].as_u64().unwrap() {
        reader.next().await.unwrap().iter().for_each(|it| assert!(fed.insert(it.id)));
    }
    assert!(acked.iter().all(|it| fed.contains(&it.id()) == kept.contains(&it.id())));

    old.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    eventually("an old node to wake", async || old.admin(0).is_alive().await.then_some(())).await;
    new.assert_spendable(&spare).await;
    let impatient = old.via(0).with_deadline(Duration::from_secs(3));
    assert!(impatient.submit(&old.spend(&spare)).await.is_err());
    old.local.cut_power();

    wait_until_archived(&stores).await;
    new.local.cut_power();
    assert_says(try_plan(new.local.dir(), "--retire").unwrap_err(), "--old-cluster-is-stopped");
    let second = Plan::make(new.local.dir(), "--old-cluster-is-stopped").found(spec(1), &[]).unwrap();
    let last = start(second, &old.issuer, &old.alice).await;
    assert_eq!(check_acks(&last, &acked).await, kept);
    last.via(0).submit(&mint).await.unwrap();
    last.assert_spent(&spare).await;
    assert_eq!(
        last.via(0).payment(mint.id()).await.unwrap(),
        FoundPayment::Accepted { signed: mint, timestamp_us }
    );
    assert_eq!(last.audit().await.unspent, 10 * (COINS as u128 + 1));
    for command in [["export", "--once"], ["audit", "--offline"]] {
        let output = last.local.command().args(command).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Returns the payments that were acked, and the cursor of a reader that kept up.
pub async fn destroy_under_load(
    cluster: &mut TestCluster,
    coins: Vec<Input>,
) -> (Vec<SignedPayment>, FeedCursor) {
    let acked = RefCell::new(Vec::new());
    let mut reader =
        FeedReader::new(cluster.endpoints.clone(), FeedCursor::default(), OwnerFilter::default()).unwrap();
    let chain = async |(node, mut coin)| loop {
        let draft = cluster.draft(&[coin]);
        let payment = cluster
            .sign(&tollgate_payment::Draft { placement: tollgate_payment::Placement::Scatter, ..draft });
        cluster.via(node).submit(&payment).await.unwrap();
        coin = payment.payment().spend(0);
        acked.borrow_mut().push(payment);
    };
    let splits = async {
        let status = eventually("the status", async || cluster.admin(0).status().await.ok()).await;
        let settings = tollgate_directory::Settings { split_coins: 4, ..status.settings };
        cluster.admin(0).configure(&settings).await.unwrap();
        let is_time =
            async || cluster.shards().await.len() > status.shards.len() + 2 && acked.borrow().len() > 500;
        eventually("some splits", async || is_time().await.then_some(())).await;
    };
    tokio::select! {
        _ = join_all(coins.into_iter().enumerate().map(chain)) => unreachable!(),
        _ = async { while reader.next().await.is_ok() {} } => panic!("the feed has failed"),
        () = splits => {}
    }
    cluster.local.kill_all();
    (acked.take(), reader.cursor().clone())
}

/// The first run is killed once it has begun the epoch in one store.
fn found_after_a_crash(plan: &Plan, store: &Path) -> LocalCluster {
    let create = |folder: &Path, spec: Spec| {
        // This only writes the cluster's description.
        assert!(LocalCluster::create_by(folder, spec.clone(), &["restore", "found"]).is_err());
        let mut first = Command::new(BINARY);
        first.current_dir(folder).args(plan.command()).args(["--from", "cluster.toml", "--out", "."]);
        let mut first = first.args(["--set", "archive_delay_ms=20"]).stderr(Stdio::null()).spawn().unwrap();
        while !store.join("epochs/000001/epoch.json").exists() {
            assert_eq!(first.try_wait().unwrap(), None);
            std::thread::sleep(Duration::from_millis(1));
        }
        first.kill().unwrap();
        first.wait().unwrap();
        assert_says(plan.refusal(&[]), "epoch 1");
        LocalCluster::create_by(folder, spec, &plan.command())
    };
    LocalCluster::temporary_by(Spec { secure: true, ..spec(4) }, create).unwrap()
}

/// Returns those that are kept, after it has tried to spend their coins again.
pub async fn check_acks(cluster: &TestCluster, acked: &[SignedPayment]) -> BTreeSet<PaymentId> {
    let mut kept = Vec::new();
    for (payment, state) in
        acked.iter().zip(join_all(acked.iter().map(|it| cluster.via(0).status(it.id()))).await)
    {
        match state.unwrap() {
            PaymentState::Accepted => kept.push(payment.clone()),
            state => assert_eq!(state, PaymentState::MaybeLost { for_good: false }),
        }
    }
    cluster.accept_all(&kept).await;
    cluster.assert_spent(&Vec::from_iter(kept.iter().map(|it| it.payment().input(0)))).await;
    kept.iter().map(SignedPayment::id).collect()
}

/// Worker 3 never starts, so `found` also does a share that is late.
#[tokio::test]
async fn the_exporters_workers_share_a_restore_that_has_no_export() {
    let mut old = TestCluster::start_as(spec(3)).await;
    let coins = old.coins(COINS).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    let (acked, _) = destroy_under_load(&mut old, coins).await;
    let _workers = ["1", "2"].map(|number| {
        let mut command = tokio::process::Command::from(old.local.command());
        command.args(["export", "--workers", "4", "--worker", number]).kill_on_drop(true).spawn().unwrap()
    });
    let plan = Plan::make(old.local.dir(), "--retire --workers 3");
    let new = start(plan.found(spec(3), &["--workers", "4"]).unwrap(), &old.issuer, &old.alice).await;
    check_acks(&new, &acked).await;
    assert_eq!(new.audit().await.unspent, 10 * COINS as u128);
    assert!(!old.local.archive_dir().join("exports/manifests").exists());
}
