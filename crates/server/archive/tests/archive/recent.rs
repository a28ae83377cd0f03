//! Reading the ends of all streams, as each shard does after most witnesses have restarted.

use std::time::Duration;

use futures::{TryStreamExt, future::try_join_all};
use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_payment::{Amount, CoinId, Draft, Input, Output, SecretKey};
use tollgate_topology::IdRange;

use crate::support::*;

#[tokio::test]
async fn shards_that_read_one_directory_together_do_not_wait_for_each_others_calls() {
    let folder = TempDir::new().unwrap();
    let store = Store::directory(folder.path()).unwrap();
    let shards =
        Vec::from_iter((0..32).map(|it| IdRange { first: it << 27, last: it << 27 | ((1 << 27) - 1) }));
    Archive::create(&store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &shards)
        .await
        .unwrap();
    let archive = Archive::open(store, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    for root in archive.roots() {
        _ = archive.append(root, payments(root.shard(), 1..=1), 0).await.unwrap();
    }
    let read = |_| Recent { archive: &archive, others: &[] }.payments_after(0, &[IdRange::ALL]).try_concat();
    for payments in try_join_all((0..24).map(read)).await.unwrap() {
        assert_eq!(payments.len(), shards.len());
    }
}

#[tokio::test]
async fn a_stream_with_nothing_later_costs_two_listings() {
    let (store, shards) = (crate::memory::in_memory(), 32);
    let ranges =
        Vec::from_iter((0..shards).map(|it| IdRange { first: it << 27, last: it << 27 | ((1 << 27) - 1) }));
    Archive::create(&store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &ranges)
        .await
        .unwrap();
    let archive = Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    for root in archive.roots() {
        // The second segment lies in a folder of its own.
        let end = upload(&archive, root, &payments(root.shard(), 1..=8192), 0).await;
        upload(&archive, end, &payments(root.shard(), 8193..=8193), 0).await;
    }
    let before = store.traffic();
    let later = Recent { archive: &archive, others: &[] }.payments_after(8193, &[IdRange::ALL]);
    assert_eq!(later.try_concat().await.unwrap(), []);
    let (listings, reads) =
        (store.traffic().listings - before.listings, store.traffic().reads - before.reads);
    assert!(listings <= 1 + 2 * u64::from(shards), "{listings}");
    // These made-up payments have no summary in their segment's head, which takes a second read.
    assert!(reads <= 2 * u64::from(shards), "{reads}");
}

const LATE: [IdRange; 1] = [IdRange { first: HALF, last: u32::MAX }];

/// The lower half of the IDs has a segment for each of the `parents`, whose one payment spends a coin with that prefix.
async fn spending(store: &Store, parents: &[u32]) -> Archive {
    spending_in_segments_of(1, store, parents).await
}

async fn spending_in_segments_of(length: usize, store: &Store, parents: &[u32]) -> Archive {
    let halves = <[_; 2]>::from(IdRange::ALL.split(HALF).unwrap());
    Archive::create(store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &halves)
        .await
        .unwrap();
    let archive = Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    let (mut end, owner, amount) =
        (archive.roots()[0], SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
    let mut records = Vec::new();
    for (&parent, serial) in parents.iter().zip(1..) {
        let input = Input::new(CoinId { payment: id(parent, serial, EXPIRY), index: 0 }, owner, amount);
        let payment =
            Draft::repeatable_transfer(vec![input], vec![Output::new(owner, amount)]).seal().unwrap();
        let signed = payment.submission().clone();
        records.push(Record::Payment(Accepted {
            id: id(0, serial, EXPIRY),
            serial,
            timestamp: serial,
            signed,
        }));
    }
    for segment in records.chunks(length) {
        end = upload(&archive, end, segment, 0).await;
    }
    archive
}

async fn serials_for_late_shard(archive: &Archive, time: u64) -> Result<Vec<u64>> {
    let payments = Recent { archive, others: &[] }.payments_after(time, &LATE).try_concat().await?;
    Ok(payments.iter().map(|it| it.serial).collect())
}

#[tokio::test(start_paused = true)]
async fn a_late_shard_finds_the_few_segments_that_spend_its_coins_with_few_calls_in_a_row() {
    let store = crate::memory::in_memory().with_delay(Duration::from_secs(1));
    let mut parents = [HALF - 1; 200];
    (parents[2], parents[3], parents[150]) = (HALF, HALF, u32::MAX);
    let archive = spending(&store, &parents).await;
    let (began, reads) = (tokio::time::Instant::now(), store.traffic().reads);
    assert_eq!(serials_for_late_shard(&archive, 3).await.unwrap(), [151, 4]);
    assert!(began.elapsed() < Duration::from_secs(11), "{:?}", began.elapsed());
    let reads = store.traffic().reads - reads;
    tollgate_known_bug::known_bug("late-shard-reads-its-absence", "a call for each segment", || {
        assert!(reads < 100, "a call for each segment")
    });
}

#[tokio::test]
async fn a_segment_that_began_before_the_time_is_read_only_near_its_end_and_no_payment_is_missed() {
    let store = crate::memory::in_memory();
    let archive = spending_in_segments_of(20_000, &store, &[HALF; 40_000]).await;
    let read_after = async |time| {
        let before = store.traffic().read_bytes;
        let mut serials = serials_for_late_shard(&archive, time).await.unwrap();
        serials.sort_unstable();
        assert!(serials.into_iter().eq(time + 1..=40_000), "after {time}");
        store.traffic().read_bytes - before
    };
    for time in (0..40_000).step_by(1999).chain([19_999, 20_000, 20_001]).chain((39_000..=40_000).step_by(4))
    {
        read_after(time).await;
    }
    let (end, whole) = (read_after(39_900).await, read_after(20_000).await);
    assert!(end < whole / 8, "{end} of {whole}");
}

#[tokio::test]
async fn no_damaged_byte_hides_a_spend_or_passes_a_check_of_the_whole_segment() {
    let folder = TempDir::new().unwrap();
    let archive = spending(&Store::directory(folder.path()).unwrap(), &[HALF]).await;
    let (start, path) = (archive.roots()[0], folder.path().join(names::segment(&archive.roots()[0])));
    let sound = std::fs::read(&path).unwrap();
    for byte in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[byte] ^= 0x81;
        std::fs::write(&path, damaged).unwrap();
        assert!(serials_for_late_shard(&archive, 0).await.is_err(), "byte {byte}");
        assert!(archive.segment_at(&start).await.is_err(), "byte {byte}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_starts_does_not_repeat_a_slow_listing_many_times() {
    for (seconds, most) in [(2, 1), (7, 3)] {
        let store = crate::memory::in_memory().with_delay(Duration::from_secs(seconds));
        assert_eq!(WitnessCopy::read_all(&store, LEDGER, 0).await.unwrap(), []);
        assert!(store.traffic().listings <= most, "{:?}", store.traffic());
    }
}
