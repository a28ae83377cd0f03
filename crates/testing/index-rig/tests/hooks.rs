//! Webhooks outlast an upgrade of the tables, a crash of the database, a dump and a restore.

use tollgate_client::feed::{Accepted, FeedCursor};
use tollgate_index_rig::{Disk, Postgres};
use tollgate_index_store::{
    Database, Event, Hook, Layout, LogPage, Posting, Reach, Record, Rewind, Round, Start, reader_range,
};
use tollgate_payment::{Amount, Draft, Expiry, LedgerId, Output, PublicKey};

const ALONE: Layout = Layout { number: 0, databases: 1 };

const LATER_US: u64 = 1 << 60;

async fn empty(location: &str) -> Database {
    let database = Database::new(location, ALONE).unwrap();
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), 1, 0, 0).await.unwrap();
    database
}

fn hook(secret: u8) -> Hook {
    let (owner, url) = (PublicKey([2; 32]), "http://127.0.0.1/".into());
    Hook { id: [3; 16], owner, url, secret: vec![secret; 32], token_sha256: None }
}

/// Sets the hook with this secret, or removes it.
async fn change(database: &Database, secret: Option<u8>, now_us: u64) -> Record {
    let Hook { id, owner, .. } = hook(0);
    let revision = Some(database.hooks(owner).await.unwrap().0);
    let record = match secret {
        Some(secret) => database.propose_hook(hook(secret), 8, revision, now_us).await,
        None => database.propose_removal(owner, id, revision, now_us).await,
    };
    let record = record.unwrap().unwrap();
    database.take_proposed(&record, Reach::All).await.unwrap();
    record
}

async fn with_a_hook(location: &str) -> (Database, PublicKey) {
    let database = empty(location).await;
    let owner = change(&database, Some(4), 1).await.hook.owner;
    (database, owner)
}

/// Returns the stamp.
async fn read_from_log(database: &Database, records: Vec<Record>) -> u64 {
    let page = LogPage { records, end: Vec::new(), has_more: false, is_unknown: false };
    let (cursor, _) = database.log_cursor().await.unwrap();
    database.take_pages(&cursor, &[page], Reach::All, 0).await.unwrap().unwrap()
}

async fn catch_up(database: &Database) {
    database.check_hooks(None, LATER_US).await.unwrap();
    while database.refill(0).await.unwrap() {}
}

async fn rounds(database: &Database, is_failing: bool) -> Vec<Round> {
    catch_up(database).await;
    database.lease(is_failing, (8, 8), 0, LATER_US, LATER_US).await.unwrap()
}

/// The first byte of each hook's secret.
async fn secrets(database: &Database, owner: PublicKey) -> Vec<u8> {
    catch_up(database).await;
    database.hooks(owner).await.unwrap().1.iter().map(|it| it.0.secret[0]).collect()
}

/// Version 1.0.0 made the file, which was then vacuumed. Its shop was told of a payment of 1, and refused one of 20.
#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_the_release_keeps_its_webhook_its_secret_and_just_its_queue() {
    let disk = Disk::empty(false).await.unwrap();
    std::fs::write(disk.location(), include_bytes!("1.0.0.sqlite")).unwrap();
    let database = Database::new(&disk.location(), ALONE).unwrap();
    database.upgrade().await.unwrap();
    let [round] = &rounds(&database, true).await[..] else { panic!("one hook") };
    assert_eq!(round.hook.secret, b"only for the tests of Tollgate");
    let [delivery] = &round.deliveries[..] else { panic!("one delivery") };
    assert!(matches!(&delivery.event, Event::Payment(it) if it.received() == 20));
    assert_eq!(database.standing(round.hook.owner, u64::MAX).await.unwrap().totals.balance, 21);
    assert!(database.cursor(0).await.unwrap().complete_until() > 0);
}

/// deabbc1e made both. Its shop set a webhook and removed it, and set another with the secrets 4 and then 5, with no
/// revision. It was told of a payment of 1, and refused one of 20.
async fn of_deabbc1e(is_postgres: bool) -> Disk {
    let disk = Disk::empty(is_postgres).await.unwrap();
    match is_postgres {
        true => disk.run(include_str!("deabbc1e/postgres.sql")).unwrap(),
        false => std::fs::write(disk.location(), include_bytes!("deabbc1e/index.sqlite")).unwrap(),
    }
    disk
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_of_deabbc1e_keep_secrets_queues_removals_and_revisions_and_give_them_to_the_log() {
    for is_postgres in [false, true] {
        let (disk, other) = (of_deabbc1e(is_postgres).await, Disk::empty(false).await.unwrap());
        let (database, next) =
            (Database::new(&disk.location(), ALONE).unwrap(), empty(&other.location()).await);
        database.upgrade().await.unwrap();
        let [round] = &rounds(&database, true).await[..] else { panic!("one hook") };
        assert_eq!((&round.hook.secret, &round.rival_secrets), (&vec![5; 32], &vec![vec![4; 32]]));
        assert!(round.health.failures_us.is_some());
        let [delivery] = &round.deliveries[..] else { panic!("one delivery") };
        assert!(matches!(&delivery.event, Event::Payment(it) if it.received() == 20));
        let mut snapshot = database.snapshot(round.hook.owner).await.unwrap();
        let [(account, totals)] = snapshot.totals_by_asset().await.unwrap()[..] else { panic!("one asset") };
        assert!(account.asset.is_founding() && totals.balance == 21);
        let coins = snapshot.coins(None, 9).await.unwrap();
        assert!(
            coins.iter().map(|it| (it.amount.get(), it.asset)).eq([(20, account.asset), (1, account.asset)])
        );
        assert!(snapshot.batches_from(Default::default()).await.unwrap().is_empty());
        snapshot.close().await.unwrap();

        let records = Vec::from_iter(database.unpublished(8).await.unwrap().into_iter().map(|it| it.0));
        assert_eq!((records.len(), records.iter().filter(|it| it.is_removal).count()), (2, 1));
        read_from_log(&next, records).await;
        let (revision, hooks) = next.hooks(round.hook.owner).await.unwrap();
        assert!(revision == 4 && hooks == [(round.hook.clone(), None)]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_with_only_the_tables_of_1_0_0_keeps_its_webhook_and_just_its_queue() {
    let disk = of_deabbc1e(true).await;
    disk.run(
        "DROP FUNCTION merge_hook CASCADE; DROP TABLE queues, refills, revisions, changes, earlier_starts",
    )
    .unwrap();
    let database = Database::new(&disk.location(), ALONE).unwrap();
    database.upgrade().await.unwrap();
    let [round] = &rounds(&database, true).await[..] else { panic!("one hook") };
    assert_eq!((round.hook.secret[0], round.deliveries.len()), (5, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_of_deabbc1e_is_imported_unless_its_webhook_was_removed_after_its_start() {
    for (removed_us, expected) in [(None, vec![5]), (Some(7), vec![5]), (Some(LATER_US), vec![])] {
        let [disk, first] = [Disk::empty(false).await.unwrap(), Disk::empty(false).await.unwrap()];
        first.run(include_str!("deabbc1e/hooks.sql")).unwrap();
        let (database, first_database) = (empty(&disk.location()).await, empty(&first.location()).await);
        let [Round { hook, .. }] = &rounds(&first_database, false).await[..] else { panic!("one hook") };
        read_from_log(
            &database,
            Vec::from_iter(removed_us.map(|it| Record::removal(hook.owner, hook.id, it))),
        )
        .await;
        disk.run(include_str!("deabbc1e/hooks.sql").lines().find(|it| it.starts_with("INSERT")).unwrap())
            .unwrap();
        assert_eq!(secrets(&database, hook.owner).await, expected);
    }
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
    for (is_postgres, knew_it) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, other) = tokio::try_join!(Disk::empty(is_postgres), Disk::empty(is_postgres)).unwrap();
        let (first, _) = with_a_hook(&disk.location()).await;
        let (_, rows) = disk.dump_hooks().unwrap();
        let (database, disk) =
            if knew_it { (first, &disk) } else { (empty(&other.location()).await, &other) };
        disk.run("DELETE FROM hooks").unwrap();
        database.rewind(Rewind::Epoch { epoch: 1, cut_us: 7 }).await.unwrap();
        disk.run(&rows).unwrap();
        let rounds = rounds(&database, false).await;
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

/// The database and the dump are each from any point of one history, which is over within microseconds.
#[tokio::test(flavor = "multi_thread")]
async fn of_a_database_and_a_dump_the_later_stands() {
    let history = [Some(4), Some(5), None, Some(6)];
    for is_postgres in [false, true] {
        let (disk, mut records, mut dumps) =
            (Disk::empty(is_postgres).await.unwrap(), Vec::new(), Vec::new());
        let database = empty(&disk.location()).await;
        for secret in history {
            records.push(change(&database, secret, 1).await);
            dumps.push(disk.dump_hooks().unwrap().1);
        }
        for (backup, dump) in (0..4).flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
            disk.run("DELETE FROM hooks; DELETE FROM subscriptions; DELETE FROM records").unwrap();
            read_from_log(&database, records[..=backup].into()).await;
            disk.run(&format!("DELETE FROM hooks; {}", dumps[dump])).unwrap();
            let expected = Vec::from_iter(history[backup.max(dump)]);
            assert_eq!(secrets(&database, hook(0).owner).await, expected, "{backup} and {dump}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_is_deleted_by_hand_comes_back() {
    let disk = Disk::empty(false).await.unwrap();
    let (database, _) = with_a_hook(&disk.location()).await;
    disk.run("DELETE FROM hooks").unwrap();
    assert_eq!(rounds(&database, false).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_of_release_1_0_0_brings_back_no_replaced_secret() {
    let disk = Disk::empty(false).await.unwrap();
    std::fs::write(disk.location(), include_bytes!("1.0.0.sqlite")).unwrap();
    let database = Database::new(&disk.location(), ALONE).unwrap();
    database.upgrade().await.unwrap();
    let (mut of_newer_disk, _) = database.unpublished(1).await.unwrap().remove(0);
    of_newer_disk.hook.secret = vec![5; 32];
    read_from_log(&database, vec![of_newer_disk.clone()]).await;
    assert_eq!(secrets(&database, of_newer_disk.hook.owner).await, [5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_from_before_a_read_of_the_log_leases_nothing() {
    let (old, new) = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    let (old, new) = (with_a_hook(&old.location()).await.0, with_a_hook(&new.location()).await.0);
    let stamp = read_from_log(&new, Vec::new()).await;
    for (database, count) in [(old, 0), (new, 1)] {
        assert_eq!(database.lease(false, (8, 8), stamp, 1, 2).await.unwrap().len(), count);
    }
}

/// The cluster went back, so the cut is unknown at first. The new epoch's clocks are behind the first hook's start.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_holds_only_in_its_own_epoch_whenever_the_database_learns_of_the_hook() {
    for (is_postgres, is_known_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = Disk::empty(is_postgres).await.unwrap();
        let database = empty(&disk.location()).await;
        let set_in = |epoch: u32| {
            Record::setting(Hook { id: [epoch as u8; 16], ..hook(4) }, 1, Start { epoch, since_us: 900 })
        };
        read_from_log(&database, if is_known_first { vec![set_in(0), set_in(1)] } else { Vec::new() }).await;
        database
            .rewind(Rewind::Loss { reader: 0, cursor: &database.cursor(0).await.unwrap(), cut_us: 0 })
            .await
            .unwrap();
        database.rewind(Rewind::Epoch { epoch: 1, cut_us: 500 }).await.unwrap();
        read_from_log(&database, vec![set_in(0), set_in(1)]).await;

        let output = Output::new(hook(0).owner, Amount::new(1).unwrap());
        let mint = Draft::mint(0, vec![output]).expiring(Expiry(1)).seal().unwrap();
        let paid = Accepted { id: mint.id(), serial: 0, timestamp: 600, signed: mint.submission().clone() };
        let cursor = database.cursor(0).await.unwrap();
        database.append(0, (&cursor, &cursor), Posting::all_of(&paid), 0).await.unwrap();
        let is_told = |it: &Round| it.deliveries.iter().any(|it| matches!(it.event, Event::Payment(_)));
        let told =
            Vec::from_iter(rounds(&database, false).await.into_iter().filter(is_told).map(|it| it.hook.id));
        assert_eq!(told, [[0; 16]]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exchange_is_one_delivery_for_each_asset_also_to_a_hook_that_comes_late() {
    for (is_postgres, is_late) in [(false, false), (false, true), (true, true)] {
        let (disk, other) = (Disk::empty(is_postgres).await.unwrap(), Disk::empty(false).await.unwrap());
        let (database, owner) = (empty(&disk.location()).await, hook(0).owner);
        let record = match is_late {
            true => change(&empty(&other.location()).await, Some(4), 1).await,
            false => change(&database, Some(4), 1).await,
        };
        let coin =
            |owner, asset: &str| Output::new(owner, Amount::new(5).unwrap()).of(asset.parse().unwrap());
        let (bank, parent) = (PublicKey([3; 32]), tollgate_payment::PaymentId([9; 32]));
        let inputs = vec![coin(owner, "EUR").at(parent.coin(0)), coin(bank, "USD").at(parent.coin(1))];
        let exchange =
            Draft::repeatable_transfer(inputs, vec![coin(bank, "EUR"), coin(owner, "USD")]).seal().unwrap();
        let accepted =
            Accepted { id: exchange.id(), serial: 0, timestamp: 9, signed: exchange.submission().clone() };
        let (from, to) = (database.cursor(0).await.unwrap(), FeedCursor::new(reader_range(0, 1), 10));
        database.append(0, (&from, &to), Posting::all_of(&accepted), 0).await.unwrap();
        database.settle(database.partition_of(&owner)).await.unwrap();
        read_from_log(&database, vec![record]).await;
        let [round] = &rounds(&database, false).await[..] else { panic!("one hook") };
        let mut told = Vec::from_iter(round.deliveries.iter().map(|it| match &it.event {
            Event::Payment(it) => {
                (it.account().asset.to_string(), it.sent(), it.received(), it.counterparties.clone())
            }
            Event::Restored { .. } => panic!("nothing was restored"),
        }));
        told.sort();
        assert_eq!(told, [("EUR".into(), 5, 0, vec![bank]), ("USD".into(), 0, 5, vec![bank])]);
    }
}
