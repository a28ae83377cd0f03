//! An archive that is missing, unwritable, slow, damaged or another's says so, and never answers wrongly.

use std::{fs, time::Duration};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tollgate_archive::*;
use tollgate_payment::LedgerId;
use tollgate_topology::{IdRange, NodeId};

use crate::support::*;

on_both_stores!(
    a_missing_archive_is_not_refilled,
    a_lost_file_gives_no_answer_from_the_caches,
    another_ledger_is_refused,
    misplaced_files_are_damage,
);

const COVERAGE: Coverage = Coverage {
    epoch: 0,
    range: tollgate_topology::FineRange::ALL,
    span: ExpirySpan { start: EXPIRY, seconds: PERIOD },
};

async fn one_payment(archive: &Archive) -> AcceptedId {
    upload(archive, origin(), &payments(1, 1..=1), 1).await;
    let row = AcceptedId { id: id(1, 1, EXPIRY), serial: 1, outputs: 2 };
    archive.seal(IdRange::ALL, EXPIRY..EXPIRY + PERIOD, vec![row]).await.unwrap();
    row
}

async fn a_missing_archive_is_not_refilled(site: &TestArchive) {
    let archive = site.open().await;
    let row = one_payment(&archive).await;
    fs::remove_dir_all(&site.root).unwrap();
    assert!(matches!(archive.append(origin(), payments(1, 1..=1), 0).await, Err(Error::Missing { .. })));
    assert!(matches!(archive.lookup(&row.id).await, Err(Error::Missing { .. })));
    assert!(matches!(archive.fetch(&row.id, 1).await, Err(Error::Missing { .. })));
    assert!(matches!(Archive::describe(&site.store).await, Err(Error::Missing { .. })));
    assert!(matches!(Store::directory(&site.root), Err(Error::Missing { .. })));
}

async fn a_lost_file_gives_no_answer_from_the_caches(site: &TestArchive) {
    let archive = site.open().await;
    let row = one_payment(&archive).await;
    archive.seal(IdRange::ALL, EXPIRY - PERIOD..EXPIRY, Vec::new()).await.unwrap();
    // The only row, an ID after it, an ID before it, and an ID of the file that has no rows.
    let ids = [row.id, id(1, 2, EXPIRY), id(1, 0, EXPIRY), id(1, 1, EXPIRY - 1)];
    for id in ids {
        let truth = if id == row.id { Lookup::Accepted(row) } else { Lookup::NeverAccepted };
        assert_eq!(archive.lookup(&id).await.unwrap(), truth);
    }
    fs::remove_dir_all(site.root.join(names::EPOCHS)).unwrap();
    for id in ids {
        let answer = archive.lookup(&id).await;
        assert!(matches!(answer, Err(Error::Missing { .. })), "{id} was answered {answer:?}");
    }
}

async fn another_ledger_is_refused(site: &TestArchive) {
    let other = ArchiveManifest { ledger: LedgerId([8; 16]), period_seconds: PERIOD };
    let opened = Archive::open(site.store.clone(), other.ledger, 0, ArchiveLimits::default()).await;
    assert!(matches!(opened, Err(Error::OtherLedger { .. })));
    let created = Archive::create(&site.store, other, &[IdRange::ALL]).await;
    assert!(matches!(created, Err(Error::OtherLedger { .. })));

    // Copy one file of the other ledger's archive, which says that nothing was accepted, into ours.
    let folder = tempfile::tempdir().unwrap();
    let store = Store::directory(folder.path()).unwrap();
    Archive::create(&store, other, &[IdRange::ALL]).await.unwrap();
    let theirs = Archive::open(store, other.ledger, 0, ArchiveLimits::default()).await.unwrap();
    theirs.seal(IdRange::ALL, EXPIRY..EXPIRY + PERIOD, Vec::new()).await.unwrap();
    let (row, name) = (one_payment(&site.open().await).await, names::sealed(&COVERAGE));
    fs::copy(folder.path().join(&name), site.root.join(&name)).unwrap();
    assert!(matches!(site.open().await.lookup(&row.id).await, Err(Error::OtherLedger { .. })));
}

async fn misplaced_files_are_damage(site: &TestArchive) {
    let archive = site.open().await;
    let row = one_payment(&archive).await;
    archive.seal(IdRange::ALL, EXPIRY - PERIOD..EXPIRY, Vec::new()).await.unwrap();
    let earlier = Coverage { span: ExpirySpan { start: EXPIRY - PERIOD, seconds: PERIOD }, ..COVERAGE };
    let path = site.root.join(names::sealed(&COVERAGE));
    for contents in [fs::read(site.root.join(names::sealed(&earlier))).unwrap(), Vec::new()] {
        fs::write(&path, contents).unwrap();
        let answer = archive.lookup(&row.id).await;
        assert!(matches!(answer, Err(Error::Damaged { .. })), "{answer:?}");
    }
}

#[tokio::test]
async fn no_changed_byte_and_no_truncation_changes_an_answer() {
    let site = TestArchive::directory().await;
    let row = one_payment(&site.open().await).await;
    for name in [names::sealed(&COVERAGE), names::segment(&origin())] {
        let path = site.root.join(name);
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped[..], &sound[..at]] {
                fs::write(&path, damaged).unwrap();
                let archive = site.open().await;
                match archive.lookup(&row.id).await {
                    Err(Error::Damaged { .. }) => {}
                    answer => assert_eq!(answer.unwrap(), Lookup::Accepted(row)),
                }
                match archive.fetch(&row.id, 1).await {
                    Err(Error::Damaged { .. }) => {}
                    answer => assert_eq!(answer.unwrap(), Some(payment(1, 1, 1))),
                }
                // Uploading again reads the whole file, so it must notice before anything is dropped.
                let sealed = archive.seal(IdRange::ALL, EXPIRY..EXPIRY + PERIOD, vec![row]).await.err();
                let appended = archive.append(origin(), payments(1, 1..=1), 1).await.err();
                assert!(matches!(sealed.xor(appended), Some(Error::Damaged { .. })), "byte {at} of {path:?}");
            }
        }
        fs::write(&path, sound).unwrap();
    }
}

#[tokio::test]
async fn a_note_that_names_another_ledger_is_damaged() {
    let (old, new) = (TestArchive::directory().await, TestArchive::directory().await);
    let name = "epochs/000000/notes/a.json";
    for site in [&old, &new] {
        let manifest = fs::read_to_string(site.root.join(names::MANIFEST)).unwrap();
        fs::create_dir(site.root.join(name).parent().unwrap()).unwrap();
        fs::write(site.root.join(name), manifest.replacen("0707", "0706", 1)).unwrap();
    }
    let open = async |site: &TestArchive| MovingStore::open(site.store.clone()).await.unwrap().unwrap();
    let lacking = open(&old).await.file_lacking_in(&[open(&new).await], CopyCheck::Contents).await;
    assert_eq!(lacking.unwrap(), None);
    let archive = new.open().await;
    let read = Notebook::open(&archive, "new".into(), 0).await.unwrap().read().await;
    assert!(matches!(read, Err(Error::Damaged { .. })));
}

#[tokio::test]
async fn a_directory_that_takes_no_files_is_unwritable() {
    let site = TestArchive::directory().await;
    // Block the path with a file, since permissions would not stop a test that runs as root.
    fs::write(site.root.join(names::streams(0)), "in the way").unwrap();
    let result = site.open().await.append(origin(), payments(1, 1..=1), 0).await;
    assert!(matches!(result, Err(Error::Unwritable { .. })), "{result:?}");
}

#[tokio::test]
async fn a_paused_server_is_slow_and_a_dead_one_is_unreadable() {
    let mut site = TestArchive::s3().await;
    let (patient, limit) = (site.open().await, Duration::from_secs(3));
    let row = one_payment(&patient).await;
    let limits = ArchiveLimits { lookups: 1, ..ArchiveLimits::default() };
    let hasty = Archive::open(site.store.clone().with_time_limit(limit), LEDGER, 0, limits).await.unwrap();

    let server = Pid::from_child(&site.server.as_ref().unwrap().0);
    kill_process(server, Signal::STOP).unwrap();
    // The server's other threads go on answering until the one that got the signal has run.
    assert!(waitpid(Some(server), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    let (first, second) = futures::join!(hasty.lookup(&row.id), hasty.lookup(&row.id));
    assert!(matches!((first, second), (Err(Error::Slow { .. }), Err(Error::Busy))));
    kill_process(server, Signal::CONT).unwrap();
    assert_eq!(patient.lookup(&row.id).await.unwrap(), Lookup::Accepted(row));

    site.server = None;
    assert!(matches!(patient.lookup(&row.id).await, Err(Error::Unreadable { .. })));
}

#[tokio::test]
async fn the_test_of_a_store_passes_a_directory_and_s3() {
    assert_eq!(Archive::test_store(&TestArchive::directory().await.store).await.unwrap(), Creates::Atomic);
    // Whether two creates overlap there depends on timing, so either finding is right.
    println!("{:?}", Archive::test_store(&TestArchive::s3().await.store).await.unwrap());
}

#[tokio::test]
async fn a_look_alike_directory_is_not_shared() {
    let (site, look_alike) = (TestArchive::directory().await, TestArchive::directory().await);
    let stranger = look_alike.open().await;
    stranger.leave_probe(NodeId(1), 0).await.unwrap();
    let probe = site.open().await.leave_probe(NodeId(1), 0).await.unwrap();
    site.open().await.check_probe(probe).await.unwrap();
    assert!(matches!(stranger.check_probe(probe).await, Err(Error::NotShared { .. })));
}
