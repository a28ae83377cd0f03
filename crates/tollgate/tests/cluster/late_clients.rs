//! Clients that are cut off, and come back after their payments' expiry.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use tollgate_bench::ProgressBar;
use tollgate_bulk::{ImportRows, Ladder, Minter};
use tollgate_client::{PaymentState, SweepError};
use tollgate_payment::{Draft, Expiry, PaymentId};

use crate::support::{TestCluster, eventually, to};

/// Waits until the ledger time of the shard that owns `near` has passed `expiry`.
async fn outlast(cluster: &TestCluster, near: PaymentId, expiry: Expiry) {
    let mut invented = near.with_expiry(expiry);
    invented.0[16] ^= 1;
    let has_expired =
        async || (cluster.via(0).status(invented).await == Ok(PaymentState::Expired)).then_some(());
    eventually("the expiry to pass", has_expired).await;
}

/// Imports so many identical rows, and returns the expiry of each one's mint.
async fn import(cluster: &TestCluster, ladder: Ladder, rows: u64, progress: &ProgressBar) -> Vec<Expiry> {
    let mut rows = ImportRows::new("late", vec![to(&cluster.alice, 1); rows as usize]).unwrap();
    let minter = Minter::connect(&cluster.endpoints, cluster.ledger, &cluster.issuer, progress).await;
    ladder.mint_once(&mut minter.unwrap(), &mut rows, |_| Ok(())).await.unwrap();
    rows.into_coins().map(|row| row.unwrap().1.payment.expiry()).collect()
}

#[tokio::test]
async fn imports_that_overlap_and_are_cut_off_across_many_expiries_mint_once() {
    const MINTS: u64 = 20_000;
    let cluster = TestCluster::start().await;
    let import = async |progress: &ProgressBar| import(&cluster, Ladder::new(1), MINTS, progress).await;

    for cut_after in [1, MINTS / 10, MINTS / 3] {
        let progress = ProgressBar::hidden();
        let far_enough = async {
            while progress.position() < cut_after {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            _ = import(&progress) => {}
            () = far_enough => {}
        }
        sleep(Duration::from_secs(3)).await;
    }
    let progress = ProgressBar::hidden();
    let (expiries, rivals) = tokio::join!(import(&progress), import(&progress));
    assert!(expiries == rivals && expiries == import(&progress).await);
    assert!(expiries.iter().any(|expiry| *expiry != expiries[0]), "the import spanned several expiries");
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.coins), (MINTS.into(), MINTS));
}

#[tokio::test]
async fn a_sweep_that_lost_all_its_acks_is_resumed_after_its_expiry() {
    let cluster = TestCluster::start().await;
    let takings = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1); 1000]));
    cluster.via(0).submit(&takings).await.unwrap();
    let receipts = |from| stream::iter(from..1000).map(|index| takings.payment().spend(index));
    let (head, keys) = (takings.payment().spend(0), [cluster.alice.clone()]);

    let expiry = cluster.via(0).with_lifetime(Duration::from_secs(5)).expiry().await.unwrap();
    let stalls = receipts(1).take(400).chain(stream::pending());
    let mut accepted = 0;
    let _ =
        timeout(Duration::from_secs(2), cluster.via(0).sweep(head, expiry, stalls, &keys, |_| accepted += 1))
            .await;
    outlast(&cluster, takings.id(), expiry).await;

    let outcome = cluster.via(1).sweep(head, expiry, receipts(1), &keys, |_| {}).await;
    let Err(SweepError::Expired(swept)) = outcome else { panic!("{outcome:?}") };
    assert!((accepted..=400).contains(&swept.links), "{accepted} were acked, and {swept:?}");
    let (expiry, rest) = (cluster.via(1).expiry().await.unwrap(), receipts(1 + swept.links as u16));
    let swept = cluster.via(1).sweep(swept.head, expiry, rest, &keys, |_| {}).await.unwrap();
    assert_eq!((swept.head.amount.get(), cluster.audit().await.coins), (1000, 1));
}

#[tokio::test]
async fn an_import_that_is_run_again_below_the_horizon_mints_nothing() {
    const MINTS: u64 = 3_000;
    let cluster = TestCluster::start().await;
    let mut settings = eventually("a status", async || cluster.admin(0).status().await.ok()).await.settings;
    settings.horizon_grace_s = 0;
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    let import =
        async |cluster: &TestCluster| import(cluster, Ladder::new(2), MINTS, &ProgressBar::hidden()).await;
    let expiries = import(&cluster).await;
    let last = expiries.iter().max().unwrap().0;
    let has_passed = async || cluster.shards().await.iter().all(|shard| shard.horizon > last).then_some(());
    eventually("every horizon to pass the mints", has_passed).await;
    assert_eq!(import(&cluster).await, expiries);

    // While the archive is moved away, the import must wait, and must not take the rows for new.
    for store in cluster.local.archive_dirs() {
        std::fs::rename(store.join("epochs"), store.with_extension("away")).unwrap();
    }
    // An import takes up to 5 s to find the present.
    assert!(timeout(Duration::from_secs(8), import(&cluster)).await.is_err());
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.coins), (MINTS.into(), MINTS));
}
