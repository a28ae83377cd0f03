//! An archive in two stores, which lose files, and for which nodes may mount copies.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_known_bug::known_bug;
use tollgate_payment::{Expiry, PaymentId};
use tollgate_topology::{GroupId, IdRange, NodeId};

use crate::support::*;

pub const SEALED_UNTIL: u32 = EXPIRY + PERIOD;

pub fn writer(node: u32) -> Writer {
    Writer { node: NodeId(node), group: GroupId::shard(0, 0) }
}

/// A node whose stores have all been confirmed.
pub async fn node_on(node: u32, stores: &[Store]) -> Mirrors {
    node_in_epoch(node, stores, 0).await
}

pub async fn node_in_epoch(node: u32, stores: &[Store], epoch: u32) -> Mirrors {
    let mirrors = Mirrors::new(stores.len());
    for (mirror, store) in mirrors.stores().iter().zip(stores) {
        mirror
            .set_opened(Archive::open(store.clone(), LEDGER, epoch, ArchiveLimits::default()).await.unwrap());
        mirror.confirm(mirrors.leave_probe(mirror, NodeId(node)).await.unwrap()).await;
    }
    mirrors
}

pub struct Sites(pub [TestArchive; 2]);

impl Sites {
    pub async fn new() -> Self {
        Self([TestArchive::directory().await, TestArchive::directory().await])
    }

    pub async fn node(&self, node: u32) -> Mirrors {
        node_on(node, &self.0.each_ref().map(|site| site.store.clone())).await
    }

    async fn copy(&self) -> Self {
        let copies = Self::new().await;
        for (site, copy) in self.0.iter().zip(&copies.0) {
            assert!(
                Command::new("cp")
                    .arg("-a")
                    .arg(site.root.join("."))
                    .arg(&copy.root)
                    .status()
                    .unwrap()
                    .success()
            );
        }
        copies
    }

    pub fn paths(&self, name: &str) -> [PathBuf; 2] {
        self.0.each_ref().map(|site| site.root.join(name))
    }
}

/// Appends the next ten payments.
pub async fn append(node: &Mirrors, by: Writer, from: StreamCursor, horizon: u32) -> Result<StreamCursor> {
    let records = payments(1, from.serial + 1..=from.serial + 10);
    let Appended::TrimTo(end) = node.append(by, (from, Expiry(horizon)), records, 0).await? else { panic!() };
    Ok(end)
}

pub async fn seal(node: &Mirrors, expiries: std::ops::Range<u32>, serials: &[u64]) -> Result<()> {
    let listed = |&serial| AcceptedId { id: id(1, serial, EXPIRY), serial, outputs: 1 };
    node.seal(writer(1), IdRange::ALL.into(), expiries, serials.iter().map(listed).collect()).await
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.len() - 20;
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn what_either_store_has_lost_is_read_from_the_other_and_found_by_comparing_listings() {
    let sites = Sites([TestArchive::directory().await, TestArchive::s3().await]);
    let node = sites.node(1).await;
    let second = append(&node, writer(1), origin(), 0).await.unwrap();
    append(&node, writer(1), second, 0).await.unwrap();
    seal(&node, 0..SEALED_UNTIL, &[3]).await.unwrap();
    assert!(node.compare(names::EPOCHS).await.unwrap().restored.is_empty());

    let [lost, cut_short] = [origin(), second].map(|start| names::segment(&start));
    let sound = fs::read(&sites.paths(&cut_short)[1]).unwrap();
    fs::remove_file(&sites.paths(&lost)[0]).unwrap();
    fs::write(&sites.paths(&cut_short)[1], &sound[..10]).unwrap();
    fs::remove_dir_all(&sites.paths(&names::ids(0))[0]).unwrap();
    let node = sites.node(1).await;
    for serial in [3, 13, 4] {
        assert_eq!(
            node.fetch(&id(1, serial, EXPIRY), serial).await.unwrap(),
            Some(payment(1, serial, serial))
        );
        assert!(matches!(node.lookup(&id(1, 3, EXPIRY)).await, Ok(Lookup::Accepted(_))));
    }

    fs::remove_file(&sites.paths(&names::origin(0, 0))[0]).unwrap();
    let comparison = node.compare(names::EPOCHS).await.unwrap();
    assert!(comparison.fault.is_none() && comparison.requests == 4, "{comparison:?}");
    for site in &sites.0 {
        let alone = site.open().await;
        assert_eq!(alone.survey(Depth::Everything).await.unwrap().streams[0].end.serial, 20);
        assert!(alone.fetch(&id(1, 3, EXPIRY), 3).await.unwrap().is_some());
        assert!(matches!(alone.lookup(&id(1, 3, EXPIRY)).await, Ok(Lookup::Accepted(_))));
    }
}

#[tokio::test]
async fn a_damaged_file_is_restored_when_it_is_read_back_and_only_from_a_sound_one() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let end = append(&node, writer(1), origin(), 0).await.unwrap();
    let extent = Extent { range: IdRange::ALL, archived: Some(end), horizon: Expiry(0) };
    let walk = node.any().unwrap().stream_walk(&extent).await.unwrap().unwrap();
    let paths = sites.paths(&names::segment(&origin()));
    let sound = fs::read(&paths[0]).unwrap();
    for path in &paths {
        flip_a_bit(path);
        assert_eq!(node.verify(walk, &extent, Depth::Everything).await.unwrap().restored.len(), 1);
        assert_eq!(fs::read(path).unwrap(), sound);
    }
    fs::remove_file(&paths[0]).unwrap();
    flip_a_bit(&paths[1]);
    assert!(matches!(node.compare(names::EPOCHS).await.unwrap().fault, Some(Error::Damaged { .. })));
    assert!(!paths[0].exists());
}

/// Damages the row of one payment, and not the file's index or its length.
pub fn damage_row(path: &Path, payment: &PaymentId) {
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.windows(32).position(|bytes| bytes == payment.0).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Both stores are hit before the file is next [read back whole](crate::scrub). Nothing short of that shows the first hit.
#[tokio::test]
async fn rows_that_nobody_reads_are_restored_before_the_other_store_loses_their_file() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let end = append(&node, writer(1), origin(), 0).await.unwrap();
    let (paths, wanted) = (sites.paths(&names::segment(&origin())), id(1, 3, EXPIRY));
    damage_row(&paths[0], &wanted);
    let extent = Extent { range: IdRange::ALL, archived: Some(end), horizon: Expiry(0) };
    let walk = node.any().unwrap().stream_walk(&extent).await.unwrap().unwrap();
    node.verify(walk, &extent, Depth::Headers).await.unwrap();
    node.compare(names::EPOCHS).await.unwrap();
    node.restore_suspects().await;

    fs::remove_file(&paths[1]).unwrap();
    let fetched = node.fetch(&wanted, 3).await;
    known_bug("damage-between-reads", "Damaged", || assert_eq!(fetched.unwrap(), Some(payment(1, 3, 3))));
}

#[tokio::test]
async fn rows_that_a_look_up_finds_damaged_are_restored_without_waiting_for_the_walk() {
    let sites = Sites::new().await;
    append(&sites.node(1).await, writer(1), origin(), 0).await.unwrap();
    let path = &sites.paths(&names::segment(&origin()))[0];
    let (sound, wanted) = (fs::read(path).unwrap(), id(1, 3, EXPIRY));
    damage_row(path, &wanted);
    // On a slow machine, the second store may answer before the first has found the damage.
    for _ in 0..100 {
        let node = sites.node(1).await;
        assert_eq!(node.fetch(&wanted, 3).await.unwrap(), Some(payment(1, 3, 3)));
        if !node.restore_suspects().await.is_empty() {
            break;
        }
    }
    assert_eq!(fs::read(path).unwrap(), sound);
}

#[tokio::test]
async fn in_a_bucket_a_file_is_the_receipt_only_of_the_writer_that_created_it_there() {
    let bucket = async || {
        let store = crate::memory::in_memory();
        let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD };
        Archive::create(&store, manifest, &[IdRange::ALL]).await.map(|()| store).unwrap()
    };
    let (stores, other) = ([bucket().await, bucket().await], bucket().await);
    let node = node_on(1, &stores).await;
    let start = append(&node, writer(1), origin(), 0).await.unwrap();
    let writes = stores[0].traffic().writes;
    let written = Written::Segment { start, end: append(&node, writer(1), start, 0).await.unwrap() };
    assert_eq!(stores[0].traffic().writes, writes + 1);
    assert!(node.witness(writer(1), &written).await.unwrap());

    // Another leader may have written the same file to a copy of its own.
    assert!(!node.witness(writer(2), &written).await.unwrap());
    append(&node, writer(2), start, 0).await.unwrap();
    assert!(node.witness(writer(2), &written).await.unwrap());

    let sealed = Written::Sealed { range: IdRange::ALL.into(), expiries: 0..2 * PERIOD };
    let writes = stores[0].traffic().writes;
    seal(&node, 0..2 * PERIOD, &[]).await.unwrap();
    assert_eq!(stores[0].traffic().writes, writes + 2);
    assert!(
        node.witness(writer(1), &sealed).await.unwrap() && !node.witness(writer(2), &sealed).await.unwrap()
    );

    // A repair has put the file in a store that the writer does not use.
    let voter = node_on(3, &[stores[0].clone(), other]).await;
    assert!(voter.restore(&names::segment(&start)).await.unwrap());
    assert!(!voter.witness(writer(1), &written).await.unwrap());
}

#[tokio::test]
async fn large_segments_are_created_once_and_found_whatever_was_listed_before() {
    let sites = Sites::new().await;
    let (node, mut from) = (sites.node(1).await, origin());
    let large = |serial| Accepted { signed: vec![serial as u8; 3_001].into(), ..payment(1, serial, serial) };
    for first in [1, 1_001, 2_001] {
        let records = Vec::from_iter((first..first + 1_000).map(large).map(Record::Payment));
        let append = |records| node.append(writer(1), (from, Expiry(0)), records, 0);
        assert_eq!(node.fetch(&id(1, first, EXPIRY), first).await.unwrap(), None);
        let Ok(Appended::TrimTo(end)) = append(records.clone()).await else { panic!() };
        assert!(matches!(append(records[..999].to_vec()).await, Err(Error::Mismatch { .. })));
        assert_eq!(append(records).await.unwrap(), Appended::TrimTo(end));
        for serial in [1, first, first + 500, first + 999] {
            assert_eq!(node.fetch(&id(1, serial, EXPIRY), serial).await.unwrap(), Some(large(serial)));
        }
        from = end;
    }
    for site in &sites.0 {
        assert_eq!(site.open().await.survey(Depth::Everything).await.unwrap().streams[0].end, from);
    }
}

#[tokio::test]
async fn nothing_is_written_while_one_store_is_away() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let end = append(&node, writer(1), origin(), 0).await.unwrap();
    fs::remove_dir_all(&sites.0[0].root).unwrap();
    assert!(append(&node, writer(1), end, 0).await.is_err());
    assert!(node.fetch(&id(1, 3, EXPIRY), 3).await.unwrap().is_some());
}

#[tokio::test]
async fn old_copies_of_every_store_take_no_segment_and_no_sealed_file() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let second = append(&node, writer(1), origin(), 0).await.unwrap();
    let without_segment = sites.copy().await;
    let end = append(&node, writer(1), second, 0).await.unwrap();
    let without_sealed = sites.copy().await;
    seal(&node, 0..SEALED_UNTIL, &[3]).await.unwrap();

    let is_gap = |error| matches!(error, Error::Gap { .. });
    assert!(append(&without_segment.node(1).await, writer(1), end, 0).await.is_err_and(is_gap));
    let on_copy = without_sealed.node(1).await;
    assert!(append(&on_copy, writer(1), end, SEALED_UNTIL).await.is_err_and(is_gap));
    assert!(seal(&on_copy, SEALED_UNTIL..SEALED_UNTIL + PERIOD, &[]).await.is_err_and(is_gap));
    append(&node, writer(1), end, SEALED_UNTIL).await.unwrap();
}

#[tokio::test]
async fn a_stream_goes_on_past_a_segment_that_every_store_has_lost_once_the_operator_accepts_that() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let end = append(&node, writer(1), origin(), 0).await.unwrap();
    sites.paths(&names::segment(&origin())).iter().for_each(|path| fs::remove_file(path).unwrap());
    let stay_idle = async || node.append(writer(1), (end, Expiry(0)), Vec::new(), 0).await;
    for permission in sites.paths(names::ACCEPT_LOSS) {
        assert!(matches!(stay_idle().await, Err(Error::Gap { .. })));
        fs::write(permission, "").unwrap();
    }
    assert_eq!(stay_idle().await.unwrap(), Appended::Idle);

    // The permission is withdrawn before the shard has anything to write.
    sites.paths(names::ACCEPT_LOSS).iter().for_each(|path| fs::remove_file(path).unwrap());
    append(&node, writer(1), end, 0).await.unwrap();
}

/// The first leader finds no witness. Its successor writes the same segment, and asks the first to look for it.
#[tokio::test]
async fn two_leaders_that_each_wrote_a_segment_to_their_own_copies_do_not_witness_each_other() {
    let sites = Sites::new().await;
    let copies = [sites.copy().await, sites.copy().await];
    let (first, second) = (copies[0].node(1).await, copies[1].node(2).await);
    let end = append(&first, writer(1), origin(), 0).await.unwrap();
    assert_eq!(append(&second, writer(2), origin(), 0).await.unwrap(), end);
    let written = Written::Segment { start: origin(), end };
    assert!(first.any().unwrap().holds(&written).await.unwrap());
    assert!(!first.witness(writer(2), &written).await.unwrap());
    assert!(copies[1].node(3).await.witness(writer(2), &written).await.unwrap());
}

#[tokio::test]
async fn a_store_answers_nothing_before_it_is_confirmed_or_after_another_is_mounted_in_its_place() {
    let (sites, folder) = (Sites::new().await, TempDir::new().unwrap());
    let fork = sites.copy().await;
    seal(&sites.node(1).await, 0..SEALED_UNTIL, &[3]).await.unwrap();
    seal(&fork.node(1).await, 0..SEALED_UNTIL, &[]).await.unwrap();
    let mount = folder.path().join("mount");
    fs::rename(&sites.0[0].root, &mount).unwrap();
    let node = node_on(2, &[Store::directory(&mount).unwrap()]).await;
    let accepted = id(1, 3, EXPIRY);
    assert!(matches!(node.lookup(&accepted).await, Ok(Lookup::Accepted(_))));

    fs::rename(&mount, &sites.0[0].root).unwrap();
    symlink(&fork.0[0].root, &mount).unwrap();
    assert!(matches!(node.lookup(&id(1, 4, EXPIRY)).await, Err(Error::Untrusted)));
    assert!(matches!(append(&node, writer(2), origin(), 0).await, Err(Error::Untrusted)));
    node.stores()[0].distrust();
    assert!(matches!(node.lookup(&accepted).await, Err(Error::Untrusted)));
}

#[tokio::test]
async fn what_was_read_while_a_fork_was_mounted_for_a_moment_is_forgotten() {
    let sites = Sites::new().await;
    let fork = sites.copy().await;
    seal(&fork.node(2).await, 0..SEALED_UNTIL + 64 * PERIOD, &[]).await.unwrap();
    let (node, accepted) = (sites.node(1).await, id(1, 3, EXPIRY));
    seal(&sites.node(3).await, 0..SEALED_UNTIL, &[3]).await.unwrap();
    let exchange = || {
        for (site, fork) in sites.0.iter().zip(&fork.0) {
            renameat_with(CWD, &site.root, CWD, &fork.root, RenameFlags::EXCHANGE).unwrap();
        }
    };
    exchange();
    assert!(matches!(node.lookup(&accepted).await, Err(Error::Untrusted)));
    exchange();
    assert!(matches!(node.lookup(&accepted).await.unwrap(), Lookup::Accepted(_)));
}

#[tokio::test]
async fn a_complete_copy_that_is_mounted_under_a_running_node_takes_no_write() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let identity = node.any().unwrap().identity().await.unwrap();
    let copies = sites.copy().await;
    for (site, copy) in sites.0.iter().zip(&copies.0) {
        renameat_with(CWD, &site.root, CWD, &copy.root, RenameFlags::EXCHANGE).unwrap();
    }
    assert!(matches!(append(&node, writer(1), origin(), 0).await, Err(Error::Untrusted)));
    assert_ne!(node.any().unwrap().identity().await.unwrap(), identity);
}

#[tokio::test]
async fn two_paths_to_one_directory_are_not_two_stores() {
    let site = TestArchive::directory().await;
    let mirrors = Mirrors::new(2);
    for mirror in mirrors.stores() {
        mirror.set_opened(site.open().await);
    }
    // A look at the other store that takes too long proves nothing, and a node then repeats its check.
    for _ in 0..100 {
        if let Err(error) = mirrors.leave_probe(&mirrors.stores()[0], NodeId(1)).await {
            return assert!(matches!(error, Error::Unsuitable(_)), "{error}");
        }
    }
    panic!("the directory counts twice");
}

#[tokio::test]
async fn a_new_shard_writes_nothing_until_its_split_is_archived() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    let new = StreamCursor::origin(LEDGER, 0, IdRange::ALL.split(HALF).unwrap().1, 0);
    for records in [Vec::new(), payments(HALF, 1..=1)] {
        let refusal = node.append(writer(1), (new, Expiry(0)), records, 0).await;
        assert!(matches!(refusal, Err(Error::SplitPending)), "{refusal:?}");
    }
    let split = Record::Split(Split { at: HALF, watermark: 0 });
    _ = node.append(writer(1), (origin(), Expiry(0)), vec![split], 0).await.unwrap();
    _ = node.append(writer(1), (new, Expiry(0)), payments(HALF, 1..=1), 0).await.unwrap();
}

/// A node whose second store is slow.
async fn lopsided(sites: &Sites) -> Mirrors {
    let [quick, slow] = sites.0.each_ref().map(|site| site.store.clone());
    node_on(1, &[quick, slow.with_delay(std::time::Duration::from_millis(100))]).await
}

#[tokio::test]
async fn a_segment_that_is_damaged_in_the_only_store_that_it_has_reached_is_uploaded_to_the_other() {
    let sites = Sites::new().await;
    let (node, name) = (lopsided(&sites).await, names::segment(&origin()));
    append(&node, writer(1), origin(), 0).await.unwrap();
    fs::write(&sites.paths(&name)[0], [0; 500]).unwrap();
    fs::remove_file(&sites.paths(&name)[1]).unwrap();
    assert!(matches!(append(&node, writer(1), origin(), 0).await, Err(Error::Damaged { .. })));
    assert!(node.restore(&name).await.unwrap());
}

#[tokio::test]
async fn an_upload_that_has_reached_only_the_new_store_so_far_is_no_sign_of_a_fork() {
    let sites = Sites::new().await;
    let node = sites.node(1).await.with_upload_skew(std::time::Duration::from_secs(90));
    append(&node, writer(1), origin(), 0).await.unwrap();
    let mut probe = node.leave_probe(&node.stores()[0], NodeId(1)).await.unwrap();
    probe.is_write_only = true;
    node.stores()[0].confirm(probe).await;
    let [_, late] = sites.paths(&names::segment(&origin()));
    fs::rename(&late, sites.0[1].root.join("late")).unwrap();
    let arrival = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        fs::rename(sites.0[1].root.join("late"), &late).unwrap();
    };
    let (comparison, is_clean) = tokio::join!(node.vet_new_stores(), arrival).0.unwrap();
    assert!(is_clean, "{comparison:?}");
}

#[tokio::test]
async fn a_new_store_does_not_pass_while_it_lacks_a_file_that_the_other_fails_to_read() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    append(&node, writer(1), origin(), 0).await.unwrap();
    let [old, new] = sites.paths(&names::segment(&origin()));
    let sound = fs::read(&old).unwrap();
    fs::remove_file(&new).unwrap();
    // Reads that fail twice look like this to a node.
    fs::write(&old, [0; 500]).unwrap();
    assert!(!node.vet_new_stores().await.unwrap().1);
    fs::write(&old, &sound).unwrap();
    assert!(node.vet_new_stores().await.unwrap().1);
    assert_eq!(fs::read(new).unwrap(), sound);
}

#[tokio::test]
async fn a_damaged_note_or_idle_mark_of_the_present_epoch_is_repaired_and_an_absent_one_is_left_to_its_writers()
 {
    let sites = Sites::new().await;
    let (node, archives) = (sites.node(1).await, [sites.0[0].open().await, sites.0[1].open().await]);
    let mut books = Vec::new();
    for (archive, seed) in archives.iter().zip(0..) {
        _ = archive.append(origin(), Vec::new(), 7).await.unwrap();
        books.push(Notebook::open(archive, String::new(), seed).await.unwrap());
    }
    Notebook::enrol(&books).await.unwrap();
    let note = fs::read_dir(&sites.paths("epochs/000000/notes")[0]).unwrap().next().unwrap().unwrap();
    let (note, mark) =
        (format!("epochs/000000/notes/{}", note.file_name().display()), names::idle_mark(0, 0));
    for name in [&note, &mark] {
        let [sound, damaged] = sites.paths(name);
        flip_a_bit(&damaged);
        assert_eq!(node.mend_side_files().await.unwrap().restored, [name.as_str()]);
        assert_eq!(fs::read(damaged).unwrap(), fs::read(sound).unwrap());
    }

    sites.paths(&mark).iter().for_each(|path| flip_a_bit(path));
    fs::remove_file(&sites.paths(&note)[1]).unwrap();
    assert_eq!(node.mend_side_files().await.unwrap().restored, [mark.as_str(); 2]);
    assert_eq!(archives[1].idle_mark(0).await.unwrap(), Some(IdleMark { at: origin(), watermark: 0 }));
}

/// Builds encode one segment differently, so amid an upgrade the two stores may get different bytes.
#[tokio::test]
async fn a_segment_that_is_restored_in_another_encoding_is_read_again() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/archive-2.tar.gz");
    let stores = folders.each_ref().map(|folder| {
        run(Command::new("tar").arg("-xzf").arg(&data).current_dir(folder));
        Store::directory(&folder.path().join("archive")).unwrap()
    });
    let ledger = Archive::describe(&stores[0]).await.unwrap().0.ledger;
    let node = Mirrors::new(2);
    for (mirror, store) in node.stores().iter().zip(stores) {
        mirror.set_opened(Archive::open(store, ledger, 0, ArchiveLimits::default()).await.unwrap());
        mirror.confirm(node.leave_probe(mirror, NodeId(1)).await.unwrap()).await;
    }
    let [old, new] = [0, 1].map(|number| node.stores()[number].opened().unwrap());
    let start = old.survey(Depth::Everything).await.unwrap().streams[0].origin;
    let (name, payments) = (names::segment(&start), old.segment_at(&start).await.unwrap().unwrap().payments);
    let [old_file, new_file] = folders.each_ref().map(|folder| folder.path().join("archive").join(&name));
    fs::remove_file(&new_file).unwrap();
    upload(new, start, &Vec::from_iter(payments.iter().cloned().map(Record::Payment)), 0).await;
    assert_ne!(fs::read(&old_file).unwrap(), fs::read(new_file).unwrap());

    let fetch = async || old.fetch(&payments[0].id, payments[0].serial).await.unwrap();
    assert_eq!(fetch().await.as_ref(), payments.first());
    fs::remove_file(old_file).unwrap();
    assert!(node.restore(&name).await.unwrap());
    assert_eq!(fetch().await.as_ref(), payments.first());
}
