use std::fs;

use tollgate_archive::{ArchiveLimits, Epoch, EpochCut, Predecessor, Waiver, WitnessCopy, names};
use tollgate_known_bug::known_bug;

use super::*;

async fn archived_count(site: &Site, store: usize) -> Option<u64> {
    let copy = WitnessCopy::new(Store::directory(&site.stores[store]).unwrap(), CLUSTER.ledger, 0, "w");
    match copy.read::<Vec<Record>>().await.unwrap()?.first()? {
        Record::Mark(_, mark) => Some(mark.count),
        Record::Retired | Record::Restore(_) | Record::Revoked(_) | Record::Rotation(_) => None,
    }
}

/// A mark in a roster that names the witness's present start.
async fn naming_mark(node: &mut Node, number: u64, count: u64) -> Option<Mark> {
    Some(Mark { roster: Roster { number, seats: vec![node.ask(None).await.from.into()] }, ..mark(count) })
}

/// Leaves mark 2 on the disk and in both stores, and returns the disk as it was with mark 1.
async fn stopped_witness() -> (Site, Node, Vec<u8>) {
    let site = Site::new(2).await;
    let (witness, mut node) = (site.start().await, site.node());
    witness.until_ready().await;
    let (first, second) = (naming_mark(&mut node, 1, 1).await, naming_mark(&mut node, 1, 2).await);
    node.ask(first).await;
    let old_disk = fs::read(site.marks_file()).unwrap();
    node.ask(second).await;
    for store in 0..2 {
        until(async || archived_count(&site, store).await == Some(2)).await;
    }
    witness.stop().await;
    (site, node, old_disk)
}

#[tokio::test]
async fn an_old_disk_counts_only_once_it_has_the_marks_of_its_copy() {
    let (site, mut node, old_disk) = stopped_witness().await;
    let away = site.folder.path().join("away");
    fs::write(site.marks_file(), old_disk).unwrap();
    fs::remove_file(site.stores[0].join(names::witness_copy(0, "w"))).unwrap();
    fs::rename(&site.stores[1], &away).unwrap();
    let _witness = site.start().await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 1)).await;
    let reply = node.ask(None).await;
    assert_eq!((reply.standing, count_in(&reply)), (Standing::Unchecked, Some(1)));
    assert_eq!(archived_count(&site, 0).await, None);

    fs::rename(away, &site.stores[1]).unwrap();
    assert_eq!(count_in(&node.read_until(Standing::Checked).await), Some(2));
    until(async || archived_count(&site, 0).await == Some(2)).await;
}

#[tokio::test]
async fn lost_copies_are_written_again_once_a_roster_names_the_new_start() {
    let (site, mut node, _) = stopped_witness().await;
    fs::remove_file(site.stores[0].join(names::witness_copy(0, "w"))).unwrap();
    fs::write(site.stores[1].join(names::witness_copy(0, "w")), "damaged").unwrap();
    let _witness = site.start().await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 1)).await;
    assert_eq!(node.ask(None).await.standing, Standing::Unchecked);
    let naming = naming_mark(&mut node, 2, 5).await;
    node.ask(naming).await;
    node.read_until(Standing::Checked).await;
    for store in 0..2 {
        until(async || archived_count(&site, store).await == Some(5)).await;
    }
}

/// A link to itself fails every read until it is replaced, as a rotten file does.
#[tokio::test]
async fn a_copy_that_cannot_be_read_is_written_again() {
    let (site, mut node, _) = stopped_witness().await;
    let _witness = site.start().await;
    node.read_until(Standing::Checked).await;
    let file = site.stores[0].join(names::witness_copy(0, "w"));
    let link = site.folder.path().join("link");
    std::os::unix::fs::symlink(&file, &link).unwrap();
    fs::rename(link, &file).unwrap();
    let naming = naming_mark(&mut node, 2, 5).await;
    node.ask(naming).await;
    until(async || archived_count(&site, 1).await == Some(5)).await;
    let is_behind = async || node.client.status(ID).await.is_ok_and(|it| it.archive_lag_ms > Some(3_000));
    until(async || !file.is_symlink() || is_behind().await).await;
    known_bug("unreadable-copy-of-marks", "still unreadable", || {
        assert!(fs::read(&file).is_ok(), "the copy is still unreadable")
    });

    fs::remove_file(file).unwrap();
    until(async || archived_count(&site, 0).await == Some(5)).await;
}

#[tokio::test]
async fn a_witness_that_was_seated_during_an_outage_writes_its_first_copy_after_a_restart() {
    let site = Site::new(1).await;
    let away = site.folder.path().join("away");
    fs::rename(&site.stores[0], &away).unwrap();
    let (witness, mut node) = (site.start().await, site.node());
    let naming = naming_mark(&mut node, 1, 1).await;
    node.ask(naming).await;
    witness.stop().await;

    fs::rename(away, &site.stores[0]).unwrap();
    let _witness = site.start().await;
    node.read_until(Standing::Checked).await;
    until(async || archived_count(&site, 0).await == Some(1)).await;
}

#[tokio::test]
async fn a_witness_begins_no_copy_in_a_store_that_a_restore_left_behind_unless_another_is_an_original() {
    let mut site = Site::new(3).await;
    let stores = site.stores.clone();
    let open = |number: usize| Store::directory(&stores[number]).unwrap();
    let left = Archive::open(open(0), CLUSTER.ledger, 0, ArchiveLimits::default()).await.unwrap();
    left.declare_left_behind().await.unwrap();
    Archive::declare_original(&open(1)).await.unwrap();

    site.stores = stores[..1].into();
    let (witness, mut node) = (site.start().await, site.node());
    let naming = naming_mark(&mut node, 1, 1).await;
    node.ask(naming).await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 2)).await;
    assert_eq!((node.ask(None).await.standing, archived_count(&site, 0).await), (Standing::Unchecked, None));
    witness.stop().await;

    site.stores = stores[1..].into();
    let witness = site.start().await;
    node.read_until(Standing::Checked).await;
    witness.stop().await;

    site.stores = stores[..2].into();
    let _witness = site.start().await;
    until(async || archived_count(&site, 0).await == Some(1)).await;
}

/// A link that leads nowhere reads as empty, and takes no file.
#[tokio::test]
async fn a_witness_that_never_had_a_copy_is_checked_without_writing_one() {
    let site = Site::new(1).await;
    let file = site.stores[0].join(names::witness_copy(0, "w"));
    std::os::unix::fs::symlink("nowhere/at-all", file.parent().unwrap()).unwrap();
    let _witness = site.start().await;
    site.node().read_until(Standing::Checked).await;
    assert!(!file.exists());
}

#[tokio::test]
async fn a_later_epoch_in_one_store_retires_a_witness_whatever_its_disk() {
    let (site, mut node, _) = stopped_witness().await;
    let witness = site.start().await;
    witness.until_ready().await;
    let store = Store::directory(&site.stores[1]).unwrap();
    let archive = Archive::open(store, CLUSTER.ledger, 0, ArchiveLimits::default()).await.unwrap();
    let predecessor = Some(Predecessor { epoch: 0, cut: EpochCut::Time(0), ids_from: 0 });
    archive.begin_epoch(&Epoch { number: 1, predecessor, ..Epoch::first([IdRange::ALL]) }).await.unwrap();
    node.read_until(Standing::Retired).await;

    witness.stop().await;
    fs::remove_dir_all(site.data_dir()).unwrap();
    let _witness = site.start().await;
    node.read_until(Standing::Retired).await;
}

/// The other store still has the copy, and the witness has an old disk each time.
#[tokio::test]
async fn each_store_in_turn_may_lose_or_damage_its_copy_or_get_an_earlier_one() {
    let site = Site::new(2).await;
    let (witness, mut node) = (site.start().await, site.node());
    witness.until_ready().await;
    let files = Vec::from_iter(site.stores.iter().map(|it| it.join(names::witness_copy(0, "w"))));
    let mut earlier = Vec::new();
    for count in [1, 2] {
        let naming = naming_mark(&mut node, 1, count).await;
        node.ask(naming).await;
        for store in 0..2 {
            until(async || archived_count(&site, store).await == Some(count)).await;
        }
        earlier.push([&site.marks_file(), &files[0]].map(|file| fs::read(file).unwrap()));
    }
    witness.stop().await;
    let ([old_disk, old_copy], mut damaged) = (&earlier[0], earlier[1][1].clone());
    *damaged.last_mut().unwrap() ^= 1;

    for (store, contents) in
        [None, Some(&damaged), Some(old_copy)].into_iter().flat_map(|it| [(0, it), (1, it)])
    {
        contents.map_or_else(|| fs::remove_file(&files[store]), |it| fs::write(&files[store], it)).unwrap();
        fs::write(site.marks_file(), old_disk).unwrap();
        let witness = site.start().await;
        assert_eq!(count_in(&node.read_until(Standing::Checked).await), Some(2));
        until(async || archived_count(&site, store).await == Some(2)).await;
        witness.stop().await;
    }
}

/// A pipe that has no writer cannot be opened.
#[tokio::test]
async fn a_store_that_hangs_leaves_a_start_unchecked_and_holds_up_no_mark_and_no_other_copy() {
    let (site, mut node, old_disk) = stopped_witness().await;
    let file = site.stores[0].join(names::witness_copy(0, "w"));
    fs::remove_file(&file).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
    fs::write(site.marks_file(), old_disk).unwrap();
    let _witness = site.start().await;
    until(async || count_in(&node.ask(None).await) == Some(2)).await;
    let naming = naming_mark(&mut node, 2, 5).await;
    assert_eq!(count_in(&node.ask(naming).await), Some(5));
    until(async || archived_count(&site, 1).await == Some(5)).await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 2)).await;
    let reply = node.ask(None).await;
    assert_eq!(reply.standing, Standing::Unchecked);

    let left = WitnessCopy::new(Store::directory(&site.stores[1]).unwrap(), CLUSTER.ledger, 0, "w");
    let waiver = Waiver { starts: [reply.from.incarnation.to_string()].into(), stores: 1 };
    left.archive().await.unwrap().store_waiver(&waiver).await.unwrap();
    node.read_until(Standing::Checked).await;
    // The test could not end while a thread still waited.
    let _writer = fs::File::options().read(true).write(true).open(&file).unwrap();
    fs::remove_file(file).unwrap();
}

/// A twin's write, or one that arrives late, replaces the copy with an earlier one.
#[tokio::test]
async fn a_running_witness_raises_a_copy_that_another_write_has_lowered() {
    let (site, mut node, _) = stopped_witness().await;
    let file = site.stores[0].join(names::witness_copy(0, "w"));
    let (earlier, _witness) = (fs::read(&file).unwrap(), site.start().await);
    node.read_until(Standing::Checked).await;
    let naming = naming_mark(&mut node, 2, 5).await;
    node.ask(naming).await;
    until(async || archived_count(&site, 0).await == Some(5)).await;
    fs::write(file, earlier).unwrap();
    until(async || archived_count(&site, 0).await == Some(5)).await;
    assert_eq!(count_in(&node.ask(None).await), Some(5));
}
