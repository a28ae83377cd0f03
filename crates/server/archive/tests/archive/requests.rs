//! What a writer, its voters and a restore ask of a bucket, besides the segments themselves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use tokio::time::Instant;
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

/// A stream with a segment in each of so many folders.
async fn fill_folders(archive: &Archive, from: StreamCursor, folders: u64) {
    let mut cursor = from;
    for _ in 0..folders {
        cursor =
            upload(archive, cursor, &payments(from.shard(), cursor.serial + 1..=cursor.serial + 8192), 0)
                .await;
    }
}

#[tokio::test]
async fn a_search_by_time_lists_no_folder_twice_and_the_last_segment_takes_two_listings() {
    let store = bucket().await;
    let archive = Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    fill_folders(&archive, origin(), 12).await;
    let search =
        async { assert_eq!(archive.skip_until(&origin(), 90_000).await.unwrap().unwrap()[0].serial, 81_920) };
    let [_, listings, _] = requests(&store, search).await;
    assert!(listings <= 6, "{listings}");
    let last = async { assert_eq!(archive.last_segment_start(0).await.unwrap(), Some(11 * 8192)) };
    assert_eq!(requests(&store, last).await, [0, 2, 0]);
}

#[tokio::test]
async fn the_last_segment_is_found_before_a_folder_that_is_empty() {
    let site = TestArchive::directory().await;
    let archive = site.open().await;
    fill_folders(&archive, origin(), 2).await;
    std::fs::create_dir(site.root.join(names::stream(0, 0)).join("0000000000000002")).unwrap();
    assert_eq!(archive.last_segment_start(0).await.unwrap(), Some(8192));
}

#[tokio::test(start_paused = true)]
async fn a_copy_lists_the_streams_side_by_side_and_misses_no_file_at_any_depth() {
    const EACH_NAME: Duration = Duration::from_millis(10);
    let slow = ThrottleConfig { wait_list_per_entry: EACH_NAME, ..ThrottleConfig::default() };
    let (source, target) = (Arc::new(InMemory::new()), Arc::new(InMemory::new()));
    let store = Store::new(Arc::new(ThrottledStore::new(source.clone(), slow)));
    let ranges =
        Vec::from_iter((0..32).map(|it| IdRange { first: it << 27, last: it << 27 | ((1 << 27) - 1) }));
    Archive::create(&store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &ranges)
        .await
        .unwrap();
    let archive = Archive::open(store, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    for mut cursor in archive.roots() {
        for serial in 1..=20 {
            cursor = upload(&archive, cursor, &payments(cursor.shard(), serial..=serial), serial).await;
        }
        assert_eq!(archive.append(cursor, Vec::new(), 30).await.unwrap(), Appended::Idle);
    }
    archive.seal(IdRange::ALL, 0..17 * PERIOD, Vec::new()).await.unwrap();
    source.put(&names::went_back(0).into(), "".into()).await.unwrap();

    let began = Instant::now();
    Copier::of(&[archive]).fill(&Store::new(target.clone()), None, || ()).await.unwrap();
    let names = async |bucket: &InMemory| {
        let listed = bucket.list(Some(&names::EPOCHS.into())).map_ok(|it| it.location.to_string());
        listed.try_collect::<BTreeSet<_>>().await.unwrap()
    };
    assert_eq!(names(&target).await, names(&source).await);
    assert!(began.elapsed() < EACH_NAME * 32 * 20 / 8, "{:?}", began.elapsed());
}
