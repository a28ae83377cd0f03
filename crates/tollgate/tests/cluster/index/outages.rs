//! A database that hangs or takes no writes delays only its own owners, and only for as long as it does.

use rustix::process::Signal;
use tollgate_index_rig::{Behaviour, Disk, Postgres, Receiver};

use super::running::keys_apart;
use super::webhooks::told;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_takes_no_writes_holds_back_no_other() {
    let (cluster, broken) = (small_cluster().await, Disk::empty(false).await.unwrap());
    let (other, databases) =
        (keys_apart(&cluster), [sqlite(&cluster, "sound"), vec![broken.location()]].concat());
    let mut owners = [&cluster.alice, &other];
    owners.sort_by_key(|it| it.public());
    assert_eq!(balance(&index_on(&cluster, 0, &databases, &[]), owners[1].public()).await, 0);
    broken
        .run("CREATE TRIGGER is_full BEFORE UPDATE ON readers BEGIN SELECT raise(FAIL, 'full'); END")
        .unwrap();
    // More than a reader takes in one write.
    for _ in 0..20 {
        crate::feed::mint_to(&cluster, owners[0], 1000).await;
    }
    mint(&cluster, owners[1], &[7], b"").await;
    let index = index_on(&cluster, 0, &databases, &[]);
    assert_eq!(balance(&index, owners[0].public()).await, 200_000);
    broken.run("DROP TRIGGER is_full").unwrap();
    assert_eq!(balance(&index, owners[1].public()).await, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_starts_beside_a_database_whose_tables_are_locked() {
    let (cluster, server) =
        (small_cluster().await, Postgres::new(&["max_prepared_transactions=1"]).await.unwrap());
    let owner = cluster.alice.public().min(keys_apart(&cluster).public());
    let databases = [sqlite(&cluster, "sound"), vec![server.url()]].concat();
    index_on(&cluster, 0, &databases, &[]).api.status().await.unwrap();
    server.run("BEGIN; LOCK state; PREPARE TRANSACTION 'held';").unwrap();
    let index = index_on(&cluster, 0, &databases, &[]);
    assert_eq!(balance(&index, owner).await, 0);
    let sdk = tollgate_client::index::Index::new(tollgate_client::Endpoint::new(&index.api.url).unwrap());
    sdk.unwrap().with_deadline(PATIENCE).check_ledger(cluster.ledger.id).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tables_of_the_release_are_upgraded_however_long_that_takes() {
    let (cluster, disk) = (small_cluster().await, Disk::empty(true).await.unwrap());
    let start =
        async || balance(&index_on(&cluster, 0, &[disk.location()], &[]), cluster.alice.public()).await;
    start().await;
    let slow = "DROP TABLE hook_log, records, proposals, subscriptions, refills, revisions; UPDATE state SET format = 2;
        CREATE FUNCTION dawdle() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(11); END';
        CREATE EVENT TRIGGER dawdle ON ddl_command_end WHEN TAG IN ('DROP FUNCTION') EXECUTE FUNCTION dawdle()";
    disk.run(slow).unwrap();
    assert_eq!(start().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_leaves_a_frozen_server_for_the_second_host_of_its_url() {
    let (cluster, first, second) = tokio::join!(small_cluster(), Postgres::new(&[]), Postgres::new(&[]));
    let (first, second, alice) = (first.unwrap(), second.unwrap(), cluster.alice.public());
    // Until the failover, a slow login at the first must not lead to it.
    second.signal(Signal::STOP);
    let url = format!("{}&{}", first.url(), second.url().split_once('?').unwrap().1);
    let (index, receiver) =
        (index_on(&cluster, 0, &[url], &LOOPBACK), Receiver::start(Behaviour::Accept).await.unwrap());
    index.api.set_webhook(alice, &receiver.url, Receiver::SECRET).await.unwrap();
    let copy = first.client("pg_dump", &[]).unwrap();
    second.signal(Signal::CONT);
    second.run(&copy).unwrap();
    first.signal(Signal::STOP);
    let paid = mint(&cluster, &cluster.alice, &[7], b"").await.id().to_string();
    assert_eq!(balance(&index, alice).await, 7);
    eventually("the webhook", async || told(&receiver).take(&paid)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_reads_nothing_more_from_a_server_that_it_has_left_when_that_wakes() {
    let (cluster, first, second) = tokio::join!(small_cluster(), Postgres::new(&[]), Postgres::new(&[]));
    let (first, second, alice) = (first.unwrap(), second.unwrap(), cluster.alice.public());
    second.signal(Signal::STOP);
    let url = format!("{}&{}", first.url(), second.url().split_once('?').unwrap().1);
    let index = index_on(&cluster, 0, &[url], &[]);
    let number_in = |server: &Postgres, sql: &str| {
        server.client("psql", &["-tAc", sql]).unwrap().trim().parse::<u64>().unwrap()
    };
    // A busy moment leaves many idle connections.
    let has_many = async || {
        futures::future::try_join_all((0..64).map(|_| index.api.get(alice, "statement"))).await.unwrap();
        let sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tollgate index'";
        (number_in(&first, sessions) >= 18).then_some(())
    };
    eventually("many connections", has_many).await;
    let copy = first.client("pg_dump", &[]).unwrap();
    second.signal(Signal::CONT);
    second.run(&copy).unwrap();
    let stamp = || number_in(&second, "SELECT stamp + (SELECT sum(complete) FROM readers) FROM hook_log");
    let before = stamp();

    first.signal(Signal::STOP);
    eventually("a write to the second server", async || (stamp() > before).then_some(())).await;
    first.signal(Signal::CONT);
    mint(&cluster, &cluster.alice, &[7], b"").await;
    assert_eq!(balance(&index, alice).await, 7);
    let balances = futures::future::try_join_all((0..64).map(|_| index.api.get(alice, "balance"))).await;
    assert!(balances.unwrap().iter().all(|it| it["balance"] == "7"));
}

/// The other host may be an old primary.
#[tokio::test(flavor = "multi_thread")]
async fn the_index_stays_with_a_server_that_refuses_a_login() {
    let (cluster, used, other) = tokio::join!(small_cluster(), Postgres::new(&[]), Postgres::new(&[]));
    let (used, other) = (used.unwrap(), other.unwrap());
    other.signal(Signal::STOP);
    let url = format!("{}&{}", used.url(), other.url().split_once('?').unwrap().1);
    let index = index_on(&cluster, 0, &[url], &[]);
    assert_eq!(balance(&index, cluster.alice.public()).await, 0);
    other.signal(Signal::CONT);
    let refuse_logins = "DO $$ BEGIN
            EXECUTE format('COPY (SELECT %L) TO %L', 'local all all reject', current_setting('hba_file'));
        END $$;
        SELECT pg_reload_conf();
        SELECT pg_sleep(1);
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tollgate index'";
    used.run(refuse_logins).unwrap();
    // The other server has no tables.
    let outcome = async || ["does not exist", "pg_hba.conf"].into_iter().find(|it| index.log().contains(it));
    assert_eq!(eventually("a login", outcome).await, "pg_hba.conf");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_far_behind_takes_no_other_back() {
    let (cluster, sound, empty) =
        (small_cluster().await, Disk::empty(false).await.unwrap(), Disk::empty(false).await.unwrap());
    let owner = cluster.alice.public().min(keys_apart(&cluster).public());
    crate::feed::mint_to(&cluster, &new_key(), 1000).await;
    let before = [vec![sound.location()], sqlite(&cluster, "lost")].concat();
    assert_eq!(balance(&index_on(&cluster, 0, &before, &[]), owner).await, 0);
    sound
        .run("CREATE TRIGGER guard BEFORE UPDATE ON readers WHEN new.complete < old.complete BEGIN SELECT raise(FAIL, 'went back'); END")
        .unwrap();
    let index = index_on(&cluster, 0, &[sound.location(), empty.location()], &[]);
    assert_eq!(balance(&index, cluster.alice.public().max(keys_apart(&cluster).public())).await, 0);
    assert!(
        !index.log().contains("went back") && index.log().contains("catches up by itself"),
        "{}",
        index.log()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_falls_silent_is_set_apart_before_its_time_is_up() {
    let (cluster, server) = (small_cluster().await, Postgres::new(&["fsync=off"]).await.unwrap());
    let (other, databases) = (keys_apart(&cluster), [sqlite(&cluster, "sound"), vec![server.url()]].concat());
    let (index, mut owners) = (index_on(&cluster, 0, &databases, &[]), [&cluster.alice, &other]);
    owners.sort_by_key(|it| it.public());
    // On a crowded machine it may have been apart already, so this is tried again.
    let is_set_apart = async || {
        mint(&cluster, owners[1], &[1], b"").await;
        balance(&index, owners[1].public()).await;
        let (logged, before) = (index.log().len(), balance(&index, owners[0].public()).await);
        server.signal(Signal::STOP);
        mint(&cluster, owners[0], &[1], b"").await;
        assert_eq!(balance(&index, owners[0].public()).await, before + 1);
        server.signal(Signal::CONT);
        index.log()[logged..].find("database 2: it keeps the others waiting")
    };
    eventually("the silent database to be set apart", is_set_apart).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_was_down_when_the_readers_changed_is_divided_when_it_returns() {
    let (cluster, mut server) = (small_cluster().await, Postgres::new(&["fsync=off"]).await.unwrap());
    let (databases, mut owners) = (
        [sqlite(&cluster, "sound"), vec![server.url()]].concat(),
        [cluster.alice.public(), keys_apart(&cluster).public()],
    );
    owners.sort();
    assert_eq!(balance(&index_on(&cluster, 0, &databases, &[]), owners[1]).await, 0);
    server.kill();
    let index = index_on(&cluster, 0, &databases, &["--readers", "2"]);
    assert_eq!(balance(&index, owners[0]).await, 0);
    server.start().await.unwrap();
    let shop = std::iter::repeat_with(new_key).find(|it| it.public().0[0] >= 128).unwrap();
    mint(&cluster, &shop, &[7], b"").await;
    assert_eq!(balance(&index, shop.public()).await, 7);
}
