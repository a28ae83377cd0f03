//! A cluster is started from a backup by mistake, and its newest disks are put back too late.

use tollgate_admin::AlarmKind;
use tollgate_archive::{Archive, ArchiveLimits, Record, names};
use tollgate_client::PaymentState;
use tollgate_client::feed::{FeedCursor, FeedError, FeedPlace, IdRange};
use tollgate_index_rig::Disk;
use tollgate_payment::Input;

use super::*;
use crate::feed::{assert_exactly, read_to_now};
use crate::index::{balance, index_on};
use crate::old_disks::ALL;

/// Returns the cluster, which runs on its newest disks again, with an archived coin and one that only those disks have.
async fn start_from_a_backup() -> (TestCluster, Input, Input) {
    let mut old = TestCluster::start_as(spec(3)).await;
    let shards = old.shards().await;
    old.back_up().await;
    let archived = old.coin_on(&shards[0], &old.alice).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.swap_streams_with_files();
    let unarchived = old.coin_on(&shards[1], &old.alice).await;
    old.local.cut_power();
    old.swap_streams_with_files();

    old.put_back_old_marks();
    // Each start logs a roster, so that the backup's marks surely outrank the true ones.
    for swapped in [&ALL[..], &[], &[], &[]] {
        old.swap_disks(swapped, swapped);
        old.wait_for_alarm(AlarmKind::ArchiveMismatch, "of the stream of shard").await;
        old.via(0).status(unarchived.coin.payment).await.expect("the other shard goes on");
        old.wait_until_marks_are_copied().await;
        old.local.cut_power();
    }

    old.swap_disks(&ALL, &ALL);
    old.wait_until_a_loss_is_noticed().await;
    (old, archived, unarchived)
}

#[tokio::test]
async fn a_restore_without_witnesses_follows_a_start_from_a_backup_and_owns_up_to_its_loss() {
    let (mut old, archived, unarchived) = start_from_a_backup().await;
    old.local.cut_power();
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    new.assert_spendable(&[archived]).await;
    let status = new.via(0).status(unarchived.coin.payment).await.unwrap();
    assert_eq!(status, PaymentState::MaybeLost { for_good: false });
}

#[tokio::test]
async fn after_a_start_from_a_backup_the_plan_believes_no_mark_and_the_newest_disks_give_every_ack() {
    let (mut old, archived, unarchived) = start_from_a_backup().await;
    // The shard that had refused now serves, so its marks no longer show that anything went back.
    assert_eq!(old.via(0).status(archived.coin.payment).await.unwrap(), PaymentState::Accepted);
    old.local.kill_all();
    let folder = old.local.dir();
    assert_says(try_plan(folder, "--retire").unwrap(), "holes     in 6 of 6 shards");

    for node in 0..2 {
        let disk = old.local.node(node).data_dir();
        try_restore(folder, &format!("salvage --admin-dir admin --data-dir {}", disk.display())).unwrap();
    }
    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    new.assert_spendable(&[archived, unarchived]).await;
    assert_eq!(new.audit().await.unspent, 20);
    let audit = new.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}

#[tokio::test]
async fn a_salvaged_ack_whose_serial_the_backup_gave_to_another_payment_is_not_dropped_in_silence() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (shard, stores) = (old.shards().await.remove(0), old.local.archive_dirs());
    old.coin_on(&shard, &old.alice).await;
    wait_until_archived(&stores).await;
    old.back_up().await;
    old.swap_streams_with_files();
    let acked = old.coin_on(&shard, &old.alice).await.coin.payment;
    old.local.cut_power();
    old.swap_streams_with_files();

    old.put_back_old_marks();
    old.swap_disks(&[0], &ALL);
    old.local.wait_until_ready().await.unwrap();
    old.coin_on(&shard, &old.alice).await;
    wait_until_archived(&stores).await;
    old.local.cut_power();
    let (folder, newest) = (old.local.dir(), crate::backups::backup_of(old.local.node(0)));
    let salvage = format!("salvage --admin-dir admin --without-witnesses --data-dir {}", newest.display());
    try_restore(folder, &salvage).unwrap();
    for _ in ["before the mistake is known", "after"] {
        let refusal = try_plan(folder, "--old-cluster-is-stopped").unwrap_err();
        assert_says(refusal, &format!("its payment {acked} contradicts another source"));
        stores.iter().for_each(|store| std::fs::write(store.join(names::went_back(0)), "").unwrap());
    }
}

/// The backup had each shard's first payment. It has stored a watermark above the second: in a segment below the cut, in a
/// segment at the cut, and in an idle mark.
#[tokio::test]
async fn the_feed_gives_the_payments_below_a_backups_watermarks_before_and_after_a_restore() {
    let mut old = TestCluster::start_as(spec(3)).await;
    let (shards, stores) = (old.shards().await, old.local.archive_dirs());
    old.swap_streams_with_files();
    for shard in shards[..3].iter().chain(&shards[..3]) {
        old.coin_on(shard, &old.alice).await;
    }
    let (mut live, mut payments) = (old.reader(FeedCursor::default()), Vec::new());
    while payments.len() < 6 {
        payments.extend(live.next().await.unwrap());
    }
    let cut = payments.iter().map(|it| it.timestamp).max().unwrap() + 2;
    while live.complete_until() <= cut {
        read_to_now(&mut live).await.unwrap();
    }
    old.local.cut_power();
    old.swap_streams_with_files();

    let mut idle_marks = Vec::new();
    for store in &stores {
        let (files, ledger) = (Store::directory(store).unwrap(), live.cursor().ledger().unwrap());
        let archive = Archive::open(files, ledger, 0, ArchiveLimits::default()).await.unwrap();
        for (origin, watermark) in archive.roots().into_iter().zip([cut - 1, cut, 0]) {
            let first = payments.iter().find(|it| origin.range.contains(&it.id)).unwrap();
            let records = vec![Record::Payment(first.clone())];
            _ = archive.append(origin, records, watermark.max(first.timestamp)).await.unwrap();
        }
        let end = archive.header_at(&archive.roots()[2]).await.unwrap().unwrap().end;
        _ = archive.append(end, Vec::new(), cut).await.unwrap();
        let mark = store.join(names::idle_mark(0, end.shard()));
        idle_marks.push((std::fs::read(&mark).unwrap(), mark));
        archive.note_went_back().await.unwrap();
    }
    old.local.start().await.unwrap();
    old.wait_until_archived().await;
    wait_until_archived(&stores).await;
    let before = read_to_now(&mut old.reader(FeedCursor::default())).await;

    old.local.kill_all();
    idle_marks.iter().for_each(|(bytes, mark)| std::fs::write(mark, bytes).unwrap());
    let local = going_back::found_the_next(&mut old, &format!("--retire --by-timestamp --until {cut}"));
    let new = start(local, &old.issuer, &old.alice).await;
    let after = read_to_now(&mut new.reader(FeedCursor::default())).await;
    for read in [after, before] {
        assert_exactly(&read.unwrap(), payments.iter().map(|it| it.id));
    }
    // A live reader may have been given those watermarks, so the true cut is too late for it.
    assert_sent_to_the_start(&new, live.cursor()).await;
}

/// The backup's watermarks put the cut after all that the reader has. In later rounds it has a payment of its own in the
/// place of the lost one, and in the last the reader goes on to the next, so that its place is one that the archive has too.
#[tokio::test]
async fn a_reader_of_a_payment_that_the_backup_lacked_is_refused_though_the_cut_is_later() {
    for own_payments in 0..3 {
        let mut old = TestCluster::start_as(spec(1)).await;
        let (shards, stores) = (old.shards().await, old.local.archive_dirs());
        let mut kept = vec![old.coin_on(&shards[0], &old.alice).await.coin.payment];
        wait_until_archived(&stores).await;
        let mut misled = old.reader(FeedCursor::default());
        read_to_now(&mut misled).await.unwrap();
        old.back_up().await;
        old.swap_streams_with_files();
        old.coin_on(&shards[0], &old.alice).await;
        while misled.next().await.unwrap().is_empty() {}
        old.local.cut_power();
        old.swap_streams_with_files();

        old.put_back_old_marks();
        old.swap_disks(&[0], &ALL);
        old.local.wait_until_ready().await.unwrap();
        if own_payments == 2 {
            // The backup's time must catch up, or the reader would notice that its payments are older than the lost one.
            read_to_now(&mut old.reader(FeedCursor::default())).await.unwrap();
        }
        for _ in 0..own_payments {
            kept.push(old.coin_on(&shards[0], &old.alice).await.coin.payment);
        }
        wait_until_archived(&stores).await;
        let mut misled = misled.cursor().clone();
        if own_payments == 2 {
            old.wait_until_archived().await;
            let mut reader = old.reader(misled);
            while reader.next().await.unwrap().is_empty() {}
            misled = reader.cursor().clone();
        }
        old.local.kill_all();
        stores.iter().for_each(|store| std::fs::write(store.join(names::went_back(0)), "").unwrap());
        let new = going_back::restore(&mut old).await;
        assert_sent_to_the_start(&new, &misled).await;
        let its_time = FeedCursor::new(IdRange::ALL, misled.complete_until()).as_issued_in(0);
        assert_sent_to_the_start(&new, &its_time).await;

        // A reader that began after the restore can go on from wherever it has come to.
        let (mut cursor, mut read) = (FeedCursor::default(), Vec::new());
        while cursor.epoch() != Some(1) {
            let mut reader = new.reader(cursor.clone());
            while *reader.cursor() == cursor {
                read.extend(reader.next().await.unwrap().iter().map(|it| (it.id, it.timestamp)));
            }
            cursor = FeedCursor::from_bytes(&reader.cursor().to_bytes()).unwrap();
        }
        assert_exactly(&read, kept);
    }
}

/// A rewind or an export leaves an index a time, and no place.
#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_has_only_a_time_from_a_cluster_that_went_back_reads_everything_again() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let disk = Disk::empty(false).await.unwrap();
    let (stores, alice, databases) = (old.local.archive_dirs(), old.alice.public(), [disk.location()]);
    old.coins(1).await;
    wait_until_archived(&stores).await;
    old.back_up().await;
    let (index, mut reader) = (index_on(&old, 0, &databases, &[]), old.reader(FeedCursor::default()));
    read_to_now(&mut reader).await.unwrap();
    assert_eq!(balance(&index, alice).await, 10);
    old.swap_streams_with_files();
    old.coins(1).await;
    let read = read_to_now(&mut reader).await.unwrap();
    assert_eq!(balance(&index, alice).await, 20);
    drop(index);
    old.local.cut_power();
    old.swap_streams_with_files();
    let time = FeedCursor::new(IdRange::ALL, read.iter().map(|(_, timestamp)| *timestamp).max().unwrap());
    disk.run(&format!("UPDATE readers SET place = x'{}'", hex::encode(time.to_bytes()))).unwrap();

    old.put_back_old_marks();
    old.swap_disks(&[0], &ALL);
    old.local.wait_until_ready().await.unwrap();
    wait_until_archived(&stores).await;
    old.local.kill_all();
    stores.iter().for_each(|store| std::fs::write(store.join(names::went_back(0)), "").unwrap());
    let new = going_back::restore(&mut old).await;
    assert_eq!(balance(&index_on(&new, 0, &databases, &[]), alice).await, 10);
}

/// A reader that was on its way to the present has no watermark, so the cut does not refuse it.
#[tokio::test]
async fn a_reader_whose_only_shard_came_from_a_lost_split_goes_on_in_the_next_epoch() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let shard = old.shards().await.remove(0);
    let range = IdRange { first: 1, ..shard.range };
    let mut reader = old.reader(FeedCursor::at_present(range, 1));
    while reader.cursor().epoch().is_none() {
        reader.next().await.unwrap();
    }
    let cursor = reader.cursor().part(reader.cursor().places().map(|&place| FeedPlace { range, ..place }));
    wait_until_archived(&old.local.archive_dirs()).await;
    let new = going_back::restore(&mut old).await;
    let coin = new.coin_on(&shard, &new.alice).await;
    assert_exactly(&read_to_now(&mut new.reader(cursor)).await.unwrap(), [coin.coin.payment]);
}

async fn assert_sent_to_the_start(cluster: &TestCluster, cursor: &FeedCursor) {
    let refusal = read_to_now(&mut cluster.reader(cursor.clone())).await;
    let is_sent_to_the_start =
        matches!(&refusal, Err(FeedError::RolledBack(why)) if why.ends_with("was cut at timestamp 0"));
    assert!(is_sent_to_the_start, "{refusal:?}");
}
