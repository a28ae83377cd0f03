use std::fs;

use tollgate_archive::{ArchiveLimits, Epoch, EpochCut, Predecessor, Waiver, WitnessCopy, names};

use super::*;

fn files_in(site: &Site, store: usize) -> [PathBuf; 2] {
    names::witness_copies(0, "w").map(|name| site.stores[store].join(name))
}

async fn archived_counts(site: &Site, store: usize) -> [Option<u64>; 2] {
    let copy = WitnessCopy::new(Store::directory(&site.stores[store]).unwrap(), CLUSTER.ledger, 0, "w");
    copy.read().await.unwrap().0.map(|file| match file?.first()? {
        Record::Mark(_, mark) => Some(mark.count),
        Record::Retired | Record::Restore(_) | Record::Revoked(_) | Record::Rotation(_) => None,
    })
}

/// `None` unless both files have the same mark.
async fn archived_count(site: &Site, store: usize) -> Option<u64> {
    let [first, second] = archived_counts(site, store).await;
    first.filter(|_| first == second)
}

/// A link to itself fails every read until it is replaced, as a rotten file does.
fn make_unreadable(file: &PathBuf) {
    let link = file.with_extension("link");
    std::os::unix::fs::symlink(file, &link).and_then(|()| fs::rename(link, file)).unwrap();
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
    files_in(&site, 0).iter().try_for_each(fs::remove_file).unwrap();
    fs::rename(&site.stores[1], &away).unwrap();
    let _witness = site.start().await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 1)).await;
    let reply = node.ask(None).await;
    assert_eq!((reply.standing, count_in(&reply)), (Standing::Unchecked, Some(1)));
    assert_eq!(archived_counts(&site, 0).await, [None; 2]);

    fs::rename(away, &site.stores[1]).unwrap();
    assert_eq!(count_in(&node.read_until(Standing::Checked).await), Some(2));
    until(async || archived_count(&site, 0).await == Some(2)).await;
}

#[tokio::test]
async fn lost_copies_are_written_again_once_a_roster_names_the_new_start() {
    let (site, mut node, _) = stopped_witness().await;
    files_in(&site, 0).iter().try_for_each(fs::remove_file).unwrap();
    files_in(&site, 1).iter().try_for_each(|file| fs::write(file, "damaged")).unwrap();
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

#[tokio::test]
async fn a_copy_that_cannot_be_read_is_written_again() {
    let (site, mut node, _) = stopped_witness().await;
    let _witness = site.start().await;
    node.read_until(Standing::Checked).await;
    for (file, count) in files_in(&site, 0).iter().zip(5..) {
        make_unreadable(file);
        let naming = naming_mark(&mut node, 2, count).await;
        node.ask(naming).await;
        until(async || archived_count(&site, 0).await == Some(count)).await;
    }
}

/// The witness was killed while it replaced that file in every store.
#[tokio::test]
async fn an_old_disk_gets_its_marks_although_either_file_is_hidden_or_unreadable_in_every_store() {
    let (site, mut node, old_disk) = stopped_witness().await;
    for (number, is_hidden) in [(0, true), (1, true), (0, false), (1, false)] {
        for file in [0, 1].map(|store| files_in(&site, store)[number].clone()) {
            if is_hidden { fs::remove_file(file).unwrap() } else { make_unreadable(&file) }
        }
        fs::write(site.marks_file(), &old_disk).unwrap();
        let witness = site.start().await;
        assert_eq!(count_in(&node.read_until(Standing::Checked).await), Some(2));
        for store in 0..2 {
            until(async || archived_count(&site, store).await == Some(2)).await;
        }
        witness.stop().await;
    }
}

/// That store may be the only one with the highest marks.
#[tokio::test]
async fn a_store_with_one_file_unreadable_and_the_other_absent_has_not_answered() {
    let (site, mut node, _) = stopped_witness().await;
    let [first, second] = files_in(&site, 0);
    make_unreadable(&first);
    fs::remove_file(&second).unwrap();
    let _witness = site.start().await;
    until(async || node.client.status(ID).await.is_ok_and(|it| it.uptime_s >= 1)).await;
    assert_eq!(node.ask(None).await.standing, Standing::Unchecked);
    assert!(first.is_symlink() && !second.exists());
}

/// A folder cannot be replaced.
#[tokio::test]
async fn the_only_sound_file_is_not_replaced() {
    for number in 0..2 {
        let (site, mut node, _) = stopped_witness().await;
        let file = &files_in(&site, 0)[number];
        fs::remove_file(file).and_then(|()| fs::create_dir_all(file.join("in-the-way"))).unwrap();
        let _witness = site.start().await;
        for count in [5, 6] {
            let naming = naming_mark(&mut node, 2, count).await;
            node.ask(naming).await;
            until(async || archived_count(&site, 1).await == Some(count)).await;
        }
        assert_eq!(archived_counts(&site, 0).await[1 - number], Some(2));
    }
}

/// A build with only format 27 would leave a second file behind.
#[tokio::test]
async fn a_disk_in_format_27_gets_a_second_file_only_beside_that_of_another_witness() {
    let site = Site::new(2).await;
    create_disk(&site.data_dir(), CLUSTER, "w", FIRST_DISK.0, 27).unwrap();
    let other = WitnessCopy::new(Store::directory(&site.stores[1]).unwrap(), CLUSTER.ledger, 0, "other");
    other.write(&[], &Default::default(), true).await.unwrap();
    let (_witness, mut node) = (site.start().await, site.node());
    for count in [1, 2] {
        let naming = naming_mark(&mut node, 1, count).await;
        node.ask(naming).await;
        until(async || archived_counts(&site, 0).await == [Some(count), None]).await;
        until(async || archived_count(&site, 1).await == Some(count)).await;
    }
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
    assert_eq!(
        (node.ask(None).await.standing, archived_counts(&site, 0).await),
        (Standing::Unchecked, [None; 2])
    );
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
    let [file, _] = files_in(&site, 0);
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
    let files = [0, 1].map(|store| files_in(&site, store));
    let mut earlier = Vec::new();
    for count in [1, 2] {
        let naming = naming_mark(&mut node, 1, count).await;
        node.ask(naming).await;
        for store in 0..2 {
            until(async || archived_count(&site, store).await == Some(count)).await;
        }
        earlier.push([&site.marks_file(), &files[0][0]].map(|file| fs::read(file).unwrap()));
    }
    witness.stop().await;
    let ([old_disk, old_copy], mut damaged) = (&earlier[0], earlier[1][1].clone());
    *damaged.last_mut().unwrap() ^= 1;

    for (store, contents) in
        [None, Some(&damaged), Some(old_copy)].into_iter().flat_map(|it| [(0, it), (1, it)])
    {
        for file in &files[store] {
            contents.map_or_else(|| fs::remove_file(file), |it| fs::write(file, it)).unwrap();
        }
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
    let [file, _] = files_in(&site, 0);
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
    let [file, _] = files_in(&site, 0);
    let (earlier, _witness) = (fs::read(&file).unwrap(), site.start().await);
    node.read_until(Standing::Checked).await;
    let naming = naming_mark(&mut node, 2, 5).await;
    node.ask(naming).await;
    until(async || archived_count(&site, 0).await == Some(5)).await;
    fs::write(file, earlier).unwrap();
    until(async || archived_count(&site, 0).await == Some(5)).await;
    assert_eq!(count_in(&node.ask(None).await), Some(5));
}
