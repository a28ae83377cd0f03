//! One shard's last uploads are lost, and with them the parent of a payment that another shard has archived.

mod imported;
mod indexed;
mod repaid;

use std::fs;
use std::time::Duration;

use tollgate_client::{CoinState, FoundPayment, PaymentState};
use tollgate_payment::{Draft, Expiry, Input, RejectReason, SignedPayment};

use super::*;
use crate::support::{rejection, to, with_home};

const OPEN: PaymentState = PaymentState::MaybeLost { for_good: false };
const FINAL: PaymentState = PaymentState::MaybeLost { for_good: true };
const STREAM: &str = "epochs/000000/streams/00000000";

struct Disaster {
    old: TestCluster,
    /// A coin of 10 from before the cut, and one from after it.
    early: Input,
    late: Input,
    /// A lost mint of 100 and 1000, and an archived payment that spends the 100.
    parent: SignedPayment,
    orphan: SignedPayment,
}

impl Disaster {
    async fn strike() -> Self {
        Self::strike_after(async |_, _| {}).await
    }

    /// `look` runs when the old cluster has accepted everything, and is given the mint that will be lost.
    async fn strike_after(look: impl AsyncFnOnce(&TestCluster, &SignedPayment)) -> Self {
        let mut old = TestCluster::start_as(spec(1)).await;
        let (shards, stores) = (old.shards().await, old.local.archive_dirs());
        let early = old.coin_on(&shards[0], &old.alice).await;
        wait_until_archived(&stores).await;
        let idle_mark = fs::read(stores[0].join(STREAM).join("watermark")).unwrap();

        let parent =
            old.sign(&with_home(&shards[0], Draft::mint(0, vec![to(&old.alice, 100), to(&old.alice, 1000)])));
        let orphan = old.sign(&with_home(&shards[1], old.draft(&[parent.payment().spend(0)])));
        old.accept_all(&[parent.clone(), orphan.clone()]).await;
        let late = old.coin_on(&shards[1], &old.alice).await;
        wait_until_archived(&stores).await;
        look(&old, &parent).await;
        old.local.kill_all();
        for store in stores {
            // A payment that `look` has made there may have been uploaded too.
            let (first, lost) = (segment(&store, 0), segment(&store, 1));
            assert!(lost.exists());
            let segments = fs::read_dir(first.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
            segments.filter(|it| *it != first).for_each(|it| fs::remove_file(it).unwrap());
            fs::write(store.join(STREAM).join("watermark"), &idle_mark).unwrap();
        }
        Self { old, early, late, parent, orphan }
    }

    fn plan(&self, flags: &str) -> Plan {
        Plan::make(self.old.local.dir(), flags)
    }

    async fn restore(&self, plan: &Plan, flags: &[&str]) -> TestCluster {
        start(plan.found(spec(1), flags).unwrap(), &self.old.issuer, &self.old.alice).await
    }
}

fn segment(store: &Path, position: u64) -> PathBuf {
    segment_of(&store.join(STREAM), position)
}

fn segment_of(stream: &Path, position: u64) -> PathBuf {
    stream.join(format!("{:016}/{position:020}-{position:020}.parquet", 0))
}

#[tokio::test]
async fn an_orphan_is_dropped_and_may_be_sent_again_with_its_parent() {
    let mut disaster = Disaster::strike().await;
    disaster.old.local.witness_mut(0).kill();
    let (plan, Disaster { parent, orphan, .. }) = (disaster.plan("--retire"), &disaster);
    assert_eq!(plan.json["dropped"], serde_json::json!([orphan.id()]));
    assert_eq!(plan.json["lost_parents"], serde_json::json!([parent.id()]));
    let mut new = disaster.restore(&plan, &[]).await;

    assert_eq!(new.audit().await.unspent, 20);
    assert_eq!(new.via(0).status(parent.id()).await.unwrap(), OPEN);
    assert_eq!(new.via(0).payment(orphan.id()).await.unwrap(), FoundPayment::MaybeLost { for_good: false });
    assert_eq!(
        new.via(0).coin(orphan.payment().spend(0)).await.unwrap(),
        CoinState::MaybeLost { for_good: false }
    );
    let elsewhere = new.sign(&with_home(&new.shards().await[5], new.draft(&[disaster.early])));
    assert_eq!(new.via(0).status(elsewhere.id()).await.unwrap(), PaymentState::NotFound);

    new.accept_all(&[parent.clone(), orphan.clone()]).await;
    new.assert_spendable(&[disaster.early, disaster.late]).await;
    new.local.cut_power();
    new.local.start().await.unwrap();
    new.assert_spent(&[disaster.early, disaster.late]).await;
    assert_eq!(new.audit().await.unspent, 1120);
}

#[tokio::test]
async fn a_gap_or_damage_retires_nothing_and_a_drill_changes_nothing() {
    let disaster = Disaster::strike().await;
    let (folder, stores) = (disaster.old.local.dir(), disaster.old.local.archive_dirs());
    let (before, sound) = (fingerprint(&stores[1]), fs::read(segment(&stores[0], 0)).unwrap());
    stores.iter().for_each(|store| fs::write(segment(store, 0), &sound[..sound.len() / 2]).unwrap());
    assert_says(try_plan(folder, "--retire").unwrap_err(), "the archive is damaged");
    stores.iter().for_each(|store| fs::remove_file(segment(store, 0)).unwrap());
    assert_says(try_plan(folder, "--retire").unwrap_err(), "the archive has a gap");
    fs::write(segment(&stores[1], 0), sound).unwrap();
    assert_says(try_plan(folder, "").unwrap(), "Nothing has changed");

    let plan = disaster.plan("--drill");
    let real = ["--archive", stores[1].to_str().unwrap(), "--archive-is-replicated"];
    assert_says(plan.refusal(&real), "a drill needs empty stores");
    let mut drill = disaster.restore(&plan, &[]).await;
    let of_real_ledger = disaster.old.spend(&[disaster.early]);
    assert_eq!(rejection(drill.via(0).submit(&of_real_ledger).await).0, RejectReason::BadSignature);
    drill.assert_spendable(&[disaster.early, disaster.late]).await;
    assert_eq!(drill.audit().await.unspent, 20);
    assert_eq!(fingerprint(&stores[1]), before);
    assert_says(try_plan(folder, "").unwrap(), "Nothing has changed");

    drill.local.cut_power();
    let flags = format!(
        "--old-cluster-is-stopped --nothing-else-survives --archive {}",
        drill.local.archive_dir().display()
    );
    assert_says(disaster.plan(&flags).refusal(&[real[2]]), "a drill's copy");
}

/// The payments before the cut are sealed and forgotten by then, and the restore has only one store.
#[tokio::test]
async fn what_has_expired_stays_so_after_a_restore_to_an_earlier_time() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, lifetime) = (old.local.archive_dirs(), Duration::from_secs(2));
    let forget = async |cluster: &TestCluster, expiry: Expiry| {
        let settings = tollgate_directory::Settings { horizon_grace_s: 0, ..Default::default() };
        eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
        let is_forgotten = async || cluster.shards().await.iter().all(|it| it.horizon > expiry.0);
        eventually("the horizon", async || is_forgotten().await.then_some(())).await;
    };
    let kept = old.short_lived_mint(0, lifetime).await;
    forget(&old, kept.id().expiry()).await;
    let dropped = old.short_lived_mint(0, lifetime).await;
    let Ok(FoundPayment::Accepted { timestamp_us, .. }) = old.via(0).payment(dropped.id()).await else {
        panic!()
    };
    let unsent = |like: &SignedPayment| {
        old.sign(&Draft::mint(0, vec![to(&old.alice, 5)]).expiring(like.id().expiry()))
    };
    let (early, late) = (unsent(&kept), unsent(&dropped));
    let has_expired =
        async || (old.via(0).status(late.id()).await.unwrap() == PaymentState::Expired).then_some(());
    eventually("the expiry", has_expired).await;
    wait_until_archived(&stores).await;

    let plan = Plan::make(
        old.local.dir(),
        &format!("--retire --archive archive --by-timestamp --until {}", timestamp_us - 1),
    );
    old.local.cut_power();
    let mirror = old.local.dir().join("new-mirror");
    let local = plan.found(spec(1), &["--archive-mirror", mirror.to_str().unwrap()]).unwrap();
    let new = start(local, &old.issuer, &old.alice).await;
    for _ in ["from history", "from sealed files"] {
        assert_eq!(rejection(new.via(0).submit(&early).await).0, RejectReason::Expired);
        assert_eq!(rejection(new.via(0).submit(&late).await).0, RejectReason::MaybeLost);
        assert_eq!(rejection(new.via(0).submit(&dropped).await).0, RejectReason::MaybeLost);
        assert_eq!(new.via(0).status(dropped.id()).await.unwrap(), FINAL);
        let coin = new.via(0).coin(dropped.payment().spend(0)).await.unwrap();
        assert_eq!(coin, CoinState::MaybeLost { for_good: true });
        new.via(0).submit(&kept).await.unwrap();
        assert!(matches!(new.via(0).payment(kept.id()).await.unwrap(), FoundPayment::Accepted { .. }));
        forget(&new, dropped.id().expiry()).await;
    }
    assert_eq!(new.audit().await.unspent, 1);
    let audit = new.local.command().args(["audit", "--offline", "--archive"]).arg(mirror).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}
