//! Putting back a backup of the table `hooks`, or of a whole SQLite file.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use tollgate_index_rig::{Behaviour, Disk, Receiver};

use super::webhooks::told;
use super::*;
use crate::feed::mint_to;

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_hooks_misses_no_payment_whenever_it_is_put_back_into_sqlite() {
    hooks_are_put_back(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_hooks_misses_no_payment_whenever_it_is_put_back_into_postgres() {
    hooks_are_put_back(true).await;
}

async fn hooks_are_put_back(is_postgres: bool) {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await;
    let (receiver, alice) = (Receiver::start(Behaviour::Accept).await.unwrap(), cluster.alice.public());
    // The archive's log would hide a fault of the backup.
    let lose_copies = || {
        cluster.local.archive_dirs().iter().for_each(|store| _ = fs::remove_dir_all(store.join("lockers")))
    };
    let start = |disk: &Disk, flags: &[&str]| {
        lose_copies();
        index_on(&cluster, 0, &[disk.location()], &[&LOOPBACK, flags].concat())
    };
    let disk = Disk::empty(is_postgres).await.unwrap();
    start(&disk, &[]).api.set_webhook(alice, &receiver.url, Receiver::SECRET).await.unwrap();
    let (table, rows) = disk.dump_hooks().unwrap();
    let over_the_table = format!("BEGIN; DELETE FROM hooks; {rows} COMMIT;");
    let pay = async || {
        BTreeSet::from_iter(mint_to(&cluster, &cluster.alice, 5).await.iter().map(|it| it.to_string()))
    };
    let all_come = async |when: &str, paid: BTreeSet<String>| {
        eventually(when, async || paid.is_subset(&told(&receiver)).then_some(())).await;
    };

    let (disk, paid) = (Disk::empty(is_postgres).await.unwrap(), pay().await);
    disk.run(&format!("{table}{rows}")).unwrap();
    let index = start(&disk, &[]);
    all_come("webhooks of a table that was there first", paid).await;

    disk.run("DELETE FROM hooks").unwrap();
    let paid = pay().await;
    assert_eq!(balance(&index, alice).await, 100);
    lose_copies();
    disk.run(&over_the_table).unwrap();
    all_come("webhooks of rows that were away", paid).await;
    drop(index);

    let (disk, paid) = (Disk::empty(is_postgres).await.unwrap(), pay().await);
    let export = async || {
        let printed = cluster.local.command().args(["export", "--once"]).output().unwrap().stdout;
        String::from_utf8(printed).unwrap().find("150 in 15 coins")
    };
    eventually("an export", export).await;
    let index = start(&disk, &["--from-export"]);
    assert_eq!(balance(&index, alice).await, 150);
    // The shop is quicker than the operator.
    index.api.set_webhook(alice, &receiver.url, Receiver::SECRET).await.unwrap();
    lose_copies();
    disk.run(&over_the_table).unwrap();
    all_come("webhooks from before the export", paid).await;
    assert_eq!(balance(&index, alice).await, 150);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_file_is_whole_and_a_killed_ones_log_is_never_laid_over_a_backup() {
    let cluster = small_cluster().await;
    let (database, alice) = (sqlite(&cluster, "index"), cluster.alice.public());
    let beside = |ending: &str| format!("{}{ending}", database[0]);
    let run = async |expected: i128, ending: Signal| {
        let mut index = index_on(&cluster, 0, &database, &[]);
        mint_to(&cluster, &cluster.alice, 1).await;
        assert_eq!(balance(&index, alice).await, expected);
        index.signal(ending);
        exit_of(&mut index).await;
    };
    run(10, Signal::TERM).await;
    fs::copy(&database[0], beside(".backup")).unwrap();
    assert_eq!(fs::metadata(beside("-wal")).map_or(0, |it| it.len()), 0);
    run(20, Signal::TERM).await;
    run(30, Signal::KILL).await;
    run(40, Signal::KILL).await;

    fs::copy(beside(".backup"), &database[0]).unwrap();
    let log = exit_of(&mut index_on(&cluster, 0, &database, &[])).await;
    assert!(log.contains("is the log of another file"), "{log}");
    ["-wal", "-shm"].into_iter().for_each(|it| fs::remove_file(beside(it)).unwrap());
    run(50, Signal::KILL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn webhooks_outlast_an_old_or_empty_database_without_a_backup() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    for is_postgres in [false, true] {
        let (receiver, shop) = (Receiver::start(Behaviour::Accept).await.unwrap(), new_key());
        let (owner, gone) = (shop.public(), format!("{}/gone", receiver.url));
        let start = |number, disk: &Disk| index_on(&cluster, number, &[disk.location()], &LOOPBACK);
        let only_hook = async |index: &IndexProcess, url: &str| {
            let look =
                async || match &index.api.get(owner, "webhooks").await.unwrap()["webhooks"].as_array()?[..] {
                    [hook] if hook["url"] == url => hook["id"].as_str().map(String::from),
                    _ => None,
                };
            eventually(url, look).await
        };
        let (old, lost) = tokio::try_join!(Disk::empty(is_postgres), Disk::empty(is_postgres)).unwrap();
        let first = start(0, &old);
        first.api.set_webhook(owner, &gone, Receiver::SECRET).await.unwrap();

        let second = start(1, &lost);
        let path = format!("webhooks/{}", only_hook(&second, &gone).await);
        drop(first);
        assert_eq!(IndexApi::answer(second.api.about(Method::DELETE, owner, &path)).await.unwrap().0, 204);
        second.api.set_webhook(owner, &receiver.url, Receiver::SECRET).await.unwrap();
        let empty = Disk::empty(false).await.unwrap();
        only_hook(&start(2, &empty), &receiver.url).await;
        drop(second);

        // The shop asks nothing, and is paid while no index runs.
        let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
        let index = start(0, &old);
        eventually("the delivery", async || told(&receiver).take(&paid)).await;
        only_hook(&index, &receiver.url).await;
    }
    let logs = fs::read_dir(cluster.local.archive_dirs()[0].join("lockers")).unwrap();
    let copies = logs.flat_map(|it| fs::read_dir(it.unwrap().path().join("0")).unwrap());
    let copies = Vec::from_iter(copies.flat_map(|it| fs::read(it.unwrap().path())));
    assert!(copies.len() >= 2 && !copies.iter().any(|it| String::from_utf8_lossy(it).contains("the tests")));
}
