//! Uploading streams, and reading them back with no cluster.

use std::fs;

use futures::{TryStreamExt, future::join_all};
use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

on_both_stores!(
    two_leaders_with_different_ends_make_one_stream,
    racing_leaders_are_all_told_the_same_end,
    a_split_ledger_is_cut_at_its_lowest_watermark,
    lost_segments_are_found,
    any_payment_of_a_long_stream_can_be_fetched,
    an_epoch_keeps_its_predecessor_only_up_to_the_cut,
);

async fn serials_until(archive: &Archive, time: u64) -> Vec<(u32, u64)> {
    let survey = archive.survey(Depth::Everything).await.unwrap();
    let batches: Vec<_> = archive.payments_until(&survey, time).unwrap().try_collect().await.unwrap();
    batches.iter().flat_map(|(shard, batch)| batch.iter().map(|payment| (*shard, payment.serial))).collect()
}

async fn two_leaders_with_different_ends_make_one_stream(site: &TestArchive) {
    let (old, new, spool) = (site.open().await, site.open().await, payments(1, 1..=10));
    let six = upload(&old, origin(), &spool[..6], 0).await;

    let behind = new.append(origin(), spool[..4].to_vec(), 0).await;
    assert!(matches!(behind, Err(Error::Mismatch { .. })), "{behind:?}");
    assert_eq!(new.append(origin(), spool.clone(), 10).await.unwrap(), Appended::TrimTo(six));
    let ten = upload(&new, six, &spool[6..], 10).await;

    let mut uncut = origin();
    spool.iter().for_each(|record| uncut.advance(record).unwrap());
    assert_eq!(ten, uncut, "the hash does not depend on where segments end");
    assert_eq!(serials_until(&old, 10).await, (1..=10).map(|serial| (0, serial)).collect::<Vec<_>>());

    let mut diverged = spool.clone();
    diverged[2] = Record::Payment(payment(1, 3, 99));
    for offered in [4, 6, 10] {
        let result = new.append(origin(), diverged[..offered].to_vec(), 0).await;
        assert!(matches!(result, Err(Error::Mismatch { .. })), "{result:?}");
    }
    assert!(matches!(new.append(ten, payments(1, 12..=12), 0).await, Err(Error::Refused(_))));
}

/// s3s-fs checks that a name is free and then writes it, so there several of these uploads are told that they won.
async fn racing_leaders_are_all_told_the_same_end(site: &TestArchive) {
    let (archive, mut from) = (site.open().await, origin());
    for count in 1..=10 {
        let offer = |_| archive.append(from, payments(1, from.serial + 1..=from.serial + count), 0);
        let results = join_all((0..8).map(offer)).await;
        let end = archive.segment_at(&from).await.unwrap().unwrap().header.end;
        assert_eq!(end.position, from.position + count);
        for result in results {
            match result {
                Err(error) => assert!(error.is_transient() && site.server.is_some(), "{error}"),
                Ok(appended) => assert_eq!(appended, Appended::TrimTo(end)),
            }
        }
        from = end;
    }
}

async fn a_split_ledger_is_cut_at_its_lowest_watermark(site: &TestArchive) {
    let archive = site.open().await;
    let spool = [
        Record::Payment(payment(HALF, 1, 30)),
        Record::Payment(payment(1, 2, 10)),
        Record::Split(Split { at: HALF, watermark: 20 }),
        Record::Payment(payment(1, 3, 50)),
    ];
    let new_shard = StreamCursor::origin(LEDGER, 0, IdRange { first: HALF, last: u32::MAX }, 2);
    upload(&archive, origin(), &spool, 60).await;
    let survey = archive.survey(Depth::Headers).await.unwrap();
    assert_eq!(
        (survey.streams[1].origin, survey.consistent_time()),
        (new_shard, 20),
        "a silent new shard holds it back"
    );
    assert!(archive.payments_until(&survey, 21).is_err());
    assert_eq!(serials_until(&archive, 20).await, [(0, 2)]);
    assert_eq!(archive.fetch(&id(HALF, 3, EXPIRY), 3).await.unwrap(), None);

    let end = upload(&archive, new_shard, &[Record::Payment(payment(HALF, 3, 21))], 25).await;
    for watermark in 40..45 {
        assert_eq!(archive.append(end, Vec::new(), watermark).await.unwrap(), Appended::Idle);
    }
    assert_eq!(archive.survey(Depth::Headers).await.unwrap().consistent_time(), 44);
    assert_eq!(serials_until(&archive, 44).await, [(0, 1), (0, 2), (HALF, 3)]);
    let files = fs::read_dir(site.root.join(names::stream(0, HALF))).unwrap().count();
    assert_eq!(files, 3, "an origin, a watermark and one folder of segments");

    for payment in [payment(HALF, 1, 30), payment(HALF, 3, 21), payment(1, 3, 50)] {
        assert_eq!(archive.fetch(&payment.id, payment.serial).await.unwrap(), Some(payment));
    }
    assert_eq!(archive.fetch(&id(2, 3, EXPIRY), 3).await.unwrap(), None, "that serial is another payment's");
}

async fn lost_segments_are_found(site: &TestArchive) {
    let (archive, mut starts) = (site.open().await, vec![origin()]);
    for last in [10, 20, 30, 40] {
        starts.push(upload(&archive, starts[starts.len() - 1], &payments(1, last - 9..=last), last).await);
    }
    assert_eq!(archive.append(starts[4], Vec::new(), 99).await.unwrap(), Appended::Idle);
    assert!(!archive.survey(Depth::Everything).await.unwrap().has_gaps());

    for lost in [1, 3] {
        fs::remove_file(site.root.join(names::segment(&starts[lost]))).unwrap();
    }
    let survey = archive.survey(Depth::Headers).await.unwrap();
    assert_eq!(survey.streams[0].gaps, [10..20, 30..40]);
    assert_eq!(survey.consistent_time(), 10);
}

async fn any_payment_of_a_long_stream_can_be_fetched(site: &TestArchive) {
    let archive = site.open().await;
    // The full segment starts with the last serial of a folder, so its end is the farthest from its name.
    let start = upload(&archive, origin(), &payments(1, 1..=8191), 0).await;
    upload(&archive, start, &payments(1, 8192..=75_000), 75_000).await;
    let full = archive.segment_at(&start).await.unwrap().unwrap().header;
    assert_eq!((full.end.serial, full.watermark), (73_727, 73_727), "the watermark allows for the rest");
    for serial in [1, 8191, 8192, 8193, 40_000, 73_727, 73_728, 75_000] {
        let payment = payment(1, serial, serial);
        assert_eq!(archive.fetch(&payment.id, serial).await.unwrap(), Some(payment));
    }
    assert_eq!(archive.fetch(&id(1, 75_001, EXPIRY), 75_001).await.unwrap(), None);
}

async fn an_epoch_keeps_its_predecessor_only_up_to_the_cut(site: &TestArchive) {
    let old = site.open().await;
    upload(&old, origin(), &payments(1, 1..=10), 10).await;
    let dropped = AcceptedId { id: id(1, 9, EXPIRY), serial: 9, outputs: 1 };
    old.seal(IdRange::ALL, EXPIRY - PERIOD..EXPIRY + PERIOD, vec![dropped]).await.unwrap();

    let epoch = |time| {
        let predecessor = Predecessor { epoch: 0, cut: EpochCut::Time(time), ids_from: EXPIRY };
        Epoch { number: 1, predecessor: Some(predecessor), ..Epoch::first([IdRange::ALL]) }
    };
    old.begin_epoch(&epoch(5)).await.unwrap();
    old.begin_epoch(&epoch(5)).await.unwrap();
    assert!(matches!(old.begin_epoch(&epoch(6)).await, Err(Error::Mismatch { .. })));
    assert_eq!(Archive::describe(&site.store).await.unwrap().1, [old.epoch().clone(), epoch(5)]);

    let new = Archive::open(site.store.clone(), LEDGER, 1, ArchiveLimits::default()).await.unwrap();
    upload(&new, StreamCursor::origin(LEDGER, 1, IdRange::ALL, 0), &payments(2, 1..=5), 0).await;
    for payment in [payment(1, 5, 5), payment(2, 5, 5)] {
        assert_eq!(new.fetch(&payment.id, 5).await.unwrap(), Some(payment));
    }
    assert_eq!(new.fetch(&dropped.id, 9).await.unwrap(), None);
    assert_eq!(new.lookup(&dropped.id).await.unwrap(), Lookup::Unknown);
    assert_eq!(new.lookup(&id(1, 9, EXPIRY - 1)).await.unwrap(), Lookup::NeverAccepted);
    let neighbours = new.sealed_part(&id(1, 10, EXPIRY - 1)).await.unwrap().unwrap();
    assert_eq!(neighbours.lookup(&dropped.id), Lookup::Unknown);
}

/// Nodes will make these calls from spawned tasks, so it is enough that this compiles.
#[expect(dead_code)]
fn every_call_can_move_between_threads(archive: &Archive, survey: &Survey, probe: Probe, store: Store) {
    fn send(_: impl Send) {}
    let id = id(0, 0, 0);
    send((Archive::create(&store, archive.manifest(), &[]), Archive::describe(&store)));
    send((Archive::open(store, LEDGER, 0, ArchiveLimits::default()), archive.begin_epoch(archive.epoch())));
    send((archive.append(origin(), Vec::new(), 0), archive.seal(IdRange::ALL, 0..0, Vec::new())));
    send((archive.lookup(&id), archive.fetch(&id, 1), archive.check_probe(probe)));
    send((archive.survey(Depth::Headers), archive.payments_until(survey, 0)));
}
