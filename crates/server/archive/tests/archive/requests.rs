//! What a writer and its voters ask of a bucket, besides the uploads themselves.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tollgate_archive::*;
use tollgate_topology::{FineRange, IdRange};

use crate::mirrors::{SEALED_UNTIL, append, node_on, seal, writer};
use crate::support::*;

async fn bucket() -> Store {
    let store = Store::new(Arc::new(InMemory::new()));
    let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD };
    Archive::create(&store, manifest, &[IdRange::ALL]).await.map(|()| store).unwrap()
}

/// The writes, listings and reads that the work makes.
async fn requests(store: &Store, work: impl Future) -> [u64; 3] {
    let before = store.traffic();
    work.await;
    let after = store.traffic();
    [after.writes - before.writes, after.listings - before.listings, after.reads - before.reads]
}

#[tokio::test]
async fn the_years_before_the_ledger_are_sealed_without_a_listing_and_witnessed_by_one_read() {
    let (store, until) = (bucket().await, LEDGER.founded() / PERIOD * PERIOD);
    let node = node_on(1, std::slice::from_ref(&store)).await;
    let files = ExpirySpan::tiling(0..until, PERIOD).unwrap().len() as u64;
    assert!(files > 30);
    assert_eq!(requests(&store, async { seal(&node, 0..until, &[]).await.unwrap() }).await, [files, 0, 3]);
    let witness = async |until| {
        let written = Written::Sealed { range: IdRange::ALL.into(), expiries: 0..until };
        node.witness(writer(1), &written).await.unwrap()
    };
    assert_eq!(requests(&store, async { assert!(witness(until).await) }).await, [0, 0, 1]);
    assert!(!witness(until + PERIOD).await);
}

#[tokio::test]
async fn a_shard_lists_the_sealed_files_only_while_a_rival_may_be_ahead() {
    let store = bucket().await;
    let node = node_on(1, std::slice::from_ref(&store)).await;
    let period = |number: u32| SEALED_UNTIL + number * PERIOD..SEALED_UNTIL + (number + 1) * PERIOD;
    seal(&node, 0..period(0).end, &[]).await.unwrap();
    let [writes, listings, _] = requests(&store, async { seal(&node, period(1), &[]).await.unwrap() }).await;
    assert_eq!((writes, listings), (1, 0));

    // The rival has another range, agrees on one period, and has an ID in the next.
    let rival = Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    let (half, row) = (FineRange { first: 0, last: u64::MAX / 2 }, id(1, 1, period(3).start));
    rival.seal(half, period(2), Vec::new()).await.unwrap();
    rival.seal(half, period(3), vec![AcceptedId { id: row, serial: 1, outputs: 1 }]).await.unwrap();
    let restarted = node_on(1, std::slice::from_ref(&store)).await;
    seal(&restarted, period(2), &[]).await.unwrap();
    assert!(matches!(seal(&restarted, period(3), &[]).await, Err(Error::Mismatch { .. })));
}

#[tokio::test]
async fn an_upload_takes_two_reads_and_is_not_sent_again_for_a_late_voter() {
    let store = bucket().await;
    let node = node_on(1, std::slice::from_ref(&store)).await;
    let from = append(&node, writer(1), origin(), 0).await.unwrap();
    let upload = async || append(&node, writer(1), from, 0).await.unwrap();
    assert_eq!(requests(&store, upload()).await, [1, 0, 2]);
    assert_eq!(requests(&store, upload()).await[0], 0);

    let (name, other) = (names::segment(&from), bucket().await);
    let pair = node_on(1, &[store, other.clone()]).await;
    let young = pair.compare_older(names::EPOCHS, Duration::from_secs(3600)).await.unwrap();
    assert!(young.restored.is_empty(), "its writer may be on the way");
    assert!(pair.compare(names::EPOCHS).await.unwrap().restored.contains(&name));
}
