//! Webhooks outlast an upgrade of the tables, and a crash of the database.

use tollgate_index_rig::{Disk, Postgres};
use tollgate_index_store::{Database, Event, Hook, Layout, Rewind};
use tollgate_payment::{LedgerId, PublicKey};

const ALONE: Layout = Layout { number: 0, databases: 1 };

async fn with_a_hook(location: &str) -> (Database, PublicKey) {
    let (database, owner) = (Database::new(location, ALONE).unwrap(), PublicKey([2; 32]));
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), 1, 0, 0).await.unwrap();
    let hook =
        Hook { id: [3; 16], owner, url: "http://127.0.0.1/".into(), secret: vec![4; 32], token_sha256: None };
    assert!(database.set_hook(&hook, 8, None).await.unwrap().is_some());
    (database, owner)
}

/// Version 1.0.0 made the file, which was then vacuumed. Its shop was told of a payment of 1, and refused one of 20.
#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_the_release_keeps_its_webhook_its_secret_and_just_its_queue() {
    let disk = Disk::empty(false).await.unwrap();
    std::fs::write(disk.location(), include_bytes!("1.0.0.sqlite")).unwrap();
    let (database, later_us) = (Database::new(&disk.location(), ALONE).unwrap(), 1 << 60);
    database.upgrade().await.unwrap();
    database.check_hooks(None, later_us).await.unwrap();
    while database.refill(0).await.unwrap() {}
    let [round] = &database.lease(true, (8, 8), later_us, later_us).await.unwrap()[..] else {
        panic!("one hook")
    };
    assert_eq!(round.hook.secret, b"only for the tests of Tollgate");
    let [delivery] = &round.deliveries[..] else { panic!("one delivery") };
    assert!(matches!(&delivery.event, Event::Payment(it) if it.received() == 20));
    assert_eq!(database.standing(round.hook.owner, u64::MAX).await.unwrap().totals.balance, 21);
    assert!(database.cursor(0).await.unwrap().complete_until() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_gets_the_tables_that_the_release_lacked() {
    let disk = Disk::empty(true).await.unwrap();
    let (_, owner) = with_a_hook(&disk.location()).await;
    disk.run("DROP TABLE queues, refills, revisions, changes, earlier_starts").unwrap();
    let database = Database::new(&disk.location(), ALONE).unwrap();
    database.upgrade().await.unwrap();
    database.check_hooks(None, u64::MAX).await.unwrap();
    assert!(!database.refill(0).await.unwrap(), "its hook was taken for one that was put back");
    assert_eq!(database.hooks(owner).await.unwrap().1.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confirmed_webhook_outlasts_a_kill_of_a_server_that_commits_lazily() {
    let mut server = Postgres::new(&["synchronous_commit=off", "wal_writer_delay=10s"]).await.unwrap();
    let (_, owner) = with_a_hook(&server.url()).await;
    server.kill();
    server.start().await.unwrap();
    assert_eq!(Database::new(&server.url(), ALONE).unwrap().hooks(owner).await.unwrap().1.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hook_that_is_put_back_after_a_restore_is_told_of_it() {
    for (is_postgres, keeps_queue) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = Disk::empty(is_postgres).await.unwrap();
        let (database, _) = with_a_hook(&disk.location()).await;
        let (_, rows) = disk.dump_hooks().unwrap();
        disk.run(if keeps_queue { "DELETE FROM hooks" } else { "DELETE FROM hooks; DELETE FROM queues" })
            .unwrap();
        database.rewind(Rewind::Epoch { epoch: 1, cut_us: 7 }).await.unwrap();
        disk.run(&rows.repeat(2)).unwrap();
        database.check_hooks(None, u64::MAX).await.unwrap();
        let rounds = database.lease(false, (8, 8), 1, 2).await.unwrap();
        let events = Vec::from_iter(rounds.iter().flat_map(|it| &it.deliveries).map(|it| &it.event));
        assert_eq!(events, [&Event::Restored { cut_us: 7 }]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_goes_on_until_a_busy_log_is_empty() {
    let disk = Disk::empty(false).await.unwrap();
    let (database, _) = with_a_hook(&disk.location()).await;
    let reader = rusqlite::Connection::open(disk.location()).unwrap();
    reader.execute_batch("BEGIN; SELECT * FROM hooks").unwrap();
    // For longer than SQLite waits by itself.
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(12));
        drop(reader);
    });
    database.close().await.unwrap();
    assert_eq!(std::fs::metadata(format!("{}-wal", disk.location())).unwrap().len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_release_is_not_opened_under_the_log_of_its_upgraded_file() {
    let (running, put_back) = (Disk::empty(false).await.unwrap(), Disk::empty(false).await.unwrap());
    let [running, put_back] = [&running, &put_back].map(Disk::location);
    [&running, &put_back].iter().for_each(|it| std::fs::write(it, include_bytes!("1.0.0.sqlite")).unwrap());
    let database = Database::new(&running, ALONE).unwrap();
    database.upgrade().await.unwrap();
    std::fs::copy(format!("{running}-wal"), format!("{put_back}-wal")).unwrap();
    let refusal = Database::new(&put_back, ALONE).unwrap().state().await.unwrap_err();
    assert!(refusal.to_string().contains("is the log of another file"));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_read_from_a_standby_that_a_url_names_beside_its_primary() {
    let standby = Postgres::new(&["default_transaction_read_only=on"]).await.unwrap();
    let primary = Postgres::new(&["fsync=off"]).await.unwrap();
    let (_, owner) = with_a_hook(&primary.url()).await;
    let url = format!("{}&{}", standby.url(), primary.url().split_once('?').unwrap().1);
    assert_eq!(Database::new(&url, ALONE).unwrap().hooks(owner).await.unwrap().1.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_waits_for_no_hook_that_the_index_has_locked() {
    let disk = Disk::Postgres(Postgres::new(&["max_prepared_transactions=1"]).await.unwrap());
    with_a_hook(&disk.location()).await;
    disk.run("CREATE TABLE dump AS SELECT * FROM hooks; UPDATE hooks SET since = 5").unwrap();
    disk.run("BEGIN; UPDATE hooks SET due = free; PREPARE TRANSACTION 'reader';").unwrap();
    disk.run("SET lock_timeout = '5s'; INSERT INTO hooks SELECT * FROM dump").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_wins_over_a_row_from_an_older_dump() {
    for is_postgres in [false, true] {
        let disk = Disk::empty(is_postgres).await.unwrap();
        let (database, owner) = with_a_hook(&disk.location()).await;
        let hook = async || database.hooks(owner).await.unwrap().1.remove(0).0;
        let (_, rows) = disk.dump_hooks().unwrap();
        database.set_hook(&Hook { secret: vec![5; 32], ..hook().await }, 8, None).await.unwrap();
        let mut copy = database.merge_hooks(owner, &Default::default()).await.unwrap();
        copy.values_mut().for_each(|it| it.is_first_hand = true);
        disk.run(&format!("DELETE FROM hooks; {rows}")).unwrap();
        assert!(database.merge_hooks(owner, &copy).await.unwrap() == copy);
        assert_eq!(hook().await.secret, [5; 32]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_of_release_1_0_0_brings_back_no_replaced_secret() {
    for is_postgres in [false, true] {
        let disk = Disk::empty(is_postgres).await.unwrap();
        let (database, owner) = with_a_hook(&disk.location()).await;
        let hook = async || database.hooks(owner).await.unwrap().1.remove(0).0;
        let (_, rows) = disk.dump_hooks().unwrap();
        database.set_hook(&Hook { secret: vec![5; 32], ..hook().await }, 8, None).await.unwrap();
        // That release recorded no changes.
        disk.run("DELETE FROM changes").unwrap();
        let copy = database.merge_hooks(owner, &Default::default()).await.unwrap();
        disk.run(&format!("DELETE FROM changes; DELETE FROM hooks; {rows}")).unwrap();
        assert!(database.merge_hooks(owner, &copy).await.unwrap() == copy);
        assert_eq!(hook().await.secret, [5; 32]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_only_taken_from_an_old_database_does_not_undo_a_dump() {
    for (is_postgres, merges_midway) in [(false, false), (false, true), (true, false), (true, true)] {
        let (old, new) = tokio::try_join!(Disk::empty(is_postgres), Disk::empty(is_postgres)).unwrap();
        let ((database, owner), (lost, _)) =
            (with_a_hook(&old.location()).await, with_a_hook(&new.location()).await);
        let hooks =
            async || Vec::from_iter(database.hooks(owner).await.unwrap().1.into_iter().map(|it| it.0));
        let live = Hook { token_sha256: Some([5; 32]), ..hooks().await.remove(0) };
        let gone = Hook { id: [9; 16], url: "http://gone.example".into(), ..live.clone() };
        database.set_hook(&gone, 8, None).await.unwrap();
        lost.set_hook(&live, 8, None).await.unwrap();

        let mut copy = database.merge_hooks(owner, &Default::default()).await.unwrap();
        old.run("DELETE FROM hooks").unwrap();
        if merges_midway {
            copy = database.merge_hooks(owner, &copy).await.unwrap();
        }
        old.run(&new.dump_hooks().unwrap().1).unwrap();
        for _ in 0..2 {
            copy = database.merge_hooks(owner, &copy).await.unwrap();
            assert!(hooks().await == [live.clone()]);
        }
    }
}

/// The copies under a new token are all taken from the database.
#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_was_copied_under_a_new_token_yields_only_to_a_dump_from_after_it() {
    for (is_postgres, is_set_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let (lost, empty) = tokio::try_join!(Disk::empty(is_postgres), Disk::empty(is_postgres)).unwrap();
        let ((database, owner), (next, _)) =
            (with_a_hook(&lost.location()).await, with_a_hook(&empty.location()).await);
        if is_set_again {
            lost.run(&format!("UPDATE hooks SET since = {}", i64::MAX)).unwrap();
        }
        let (id, (_, rows)) = (database.hooks(owner).await.unwrap().1[0].0.id, lost.dump_hooks().unwrap());
        assert!(database.remove_hook(owner, id, None).await.unwrap());
        let copy = database.merge_hooks(owner, &Default::default()).await.unwrap();

        empty.run("DELETE FROM changes; DELETE FROM hooks").unwrap();
        next.merge_hooks(owner, &copy).await.unwrap();
        let under_a_third_token = next.merge_hooks(owner, &Default::default()).await.unwrap();
        empty.run(&rows).unwrap();
        next.merge_hooks(owner, &under_a_third_token).await.unwrap();
        assert_eq!(next.hooks(owner).await.unwrap().1.len(), usize::from(is_set_again));
    }
}
