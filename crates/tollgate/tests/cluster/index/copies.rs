//! The log of webhooks in the archive, while stores are down.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use tollgate_index_rig::{Behaviour, Disk, Receiver};
use tollgate_proto::v1::{LockerRequest, locker_request::Action};

use super::webhooks::told;
use super::*;
use crate::feed_command::shim;

fn start(cluster: &TestCluster, disk: &Disk) -> IndexProcess {
    index_on(cluster, 0, &[disk.location()], &LOOPBACK)
}

fn take_away(store: &Path) {
    fs::rename(store, store.with_extension("away")).unwrap();
}

fn put_back(store: &Path) {
    fs::rename(store.with_extension("away"), store).unwrap();
}

/// A file in the folder's place makes the store's log unreadable, and leaves the feed alone.
pub fn block_locker(store: &Path) -> PathBuf {
    let folder = store.join("lockers");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.with_extension("away"), "").unwrap();
    renameat_with(CWD, folder.with_extension("away"), CWD, &folder, RenameFlags::EXCHANGE).unwrap();
    folder
}

pub fn unblock_locker(folder: PathBuf) {
    let away = folder.with_extension("away");
    renameat_with(CWD, &away, CWD, &folder, RenameFlags::EXCHANGE).unwrap();
    fs::remove_file(away).unwrap();
}

fn block_lockers(cluster: &TestCluster) -> Vec<PathBuf> {
    cluster.local.archive_dirs().iter().map(|store| block_locker(store)).collect()
}

async fn slow_down_second_store(cluster: &mut TestCluster) {
    let (library, stores) = (shim(cluster, include_str!("slow_folder.c")), cluster.local.archive_dirs());
    let variables = [("LD_PRELOAD", library), ("SLOW_FOLDER", stores[1].join("lockers"))];
    let node = cluster.local.node_mut(0);
    node.env.extend(variables.map(|(name, path)| (name.into(), path.display().to_string())));
    node.restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();
}

/// Until the SQLite file knows that every store has so many records.
async fn wait_for_all_stores(disk: &Disk, records: usize) {
    let have_them = format!(
        "CREATE TEMP TABLE done (records CHECK (records = {records}));
        INSERT INTO done SELECT count(*) FROM records WHERE reach = 2"
    );
    eventually("every store to have the records", async || disk.run(&have_them).ok()).await;
}

/// Moves the owner's only webhook to another receiver.
async fn replace_webhook(index: &IndexProcess, owner: PublicKey, new: &Receiver) {
    let list = index.api.get(owner, "webhooks").await.unwrap();
    let old = format!("webhooks/{}", list["webhooks"][0]["id"].as_str().unwrap());
    assert_eq!(IndexApi::answer(index.api.about(Method::DELETE, owner, &old)).await.unwrap().0, 204);
    index.api.set_webhook_again(owner, &new.url, Receiver::SECRET).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_database_sends_nothing_until_it_has_read_the_copy() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (removed, added) =
        tokio::try_join!(Receiver::start(Behaviour::Accept), Receiver::start(Behaviour::Accept)).unwrap();
    let ((old, lost), shop) = (tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap(), new_key());
    start(&cluster, &old).api.set_webhook(shop.public(), &removed.url, Receiver::SECRET).await.unwrap();
    replace_webhook(&start(&cluster, &lost), shop.public(), &added).await;

    let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
    let lockers = block_lockers(&cluster);
    let index = start(&cluster, &old);
    assert_eq!(balance(&index, shop.public()).await, 5);
    let has_tried =
        async || (index.log().contains("cannot follow the log") || !told(&removed).is_empty()).then_some(());
    eventually("a try", has_tried).await;
    lockers.into_iter().for_each(unblock_locker);
    eventually("the delivery", async || told(&added).take(&paid)).await;
    assert!(told(&removed).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_takes_up_the_changes_that_are_made_at_another_beside_it() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (removed, added) =
        tokio::try_join!(Receiver::start(Behaviour::Accept), Receiver::start(Behaviour::Accept)).unwrap();
    let ((old, new), shop) = (tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap(), new_key());
    start(&cluster, &old).api.set_webhook(shop.public(), &removed.url, Receiver::SECRET).await.unwrap();
    let _beside = index_on(&cluster, 1, &[new.location()], &LOOPBACK);
    for receiver in [&removed, &added] {
        let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
        eventually("the delivery", async || told(receiver).take(&paid)).await;
        replace_webhook(&start(&cluster, &old), shop.public(), &added).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_that_is_set_while_a_store_is_down_outlasts_its_database() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (receiver, shop) = (Receiver::start(Behaviour::Accept).await.unwrap(), new_key());
    let (lost, empty) = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    take_away(&cluster.local.archive_dirs()[0]);
    start(&cluster, &lost).api.set_webhook(shop.public(), &receiver.url, Receiver::SECRET).await.unwrap();

    let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
    let _index = start(&cluster, &empty);
    eventually("the delivery", async || told(&receiver).take(&paid)).await;
}

/// A database that is filled from the other store alone would bring the webhook back.
#[tokio::test(flavor = "multi_thread")]
async fn a_removal_takes_effect_at_once_and_is_confirmed_only_when_every_store_has_it() {
    let (cluster, owner) = (small_cluster().await, new_key().public());
    let (lost, empty) = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    let (index, stores) = (start(&cluster, &lost), cluster.local.archive_dirs());
    let hook = index.api.set_webhook(owner, "http://127.0.0.1:1/gone", Receiver::SECRET).await.unwrap();
    wait_for_all_stores(&lost, 1).await;
    let remove =
        || index.api.about(Method::DELETE, owner, &format!("webhooks/{}", hook["id"].as_str().unwrap()));
    let is_gone = async |index: &IndexProcess| {
        index.api.get(owner, "webhooks").await.unwrap()["webhooks"] == serde_json::json!([])
    };

    let locker = block_locker(&stores[1]);
    let is_tried = async || {
        assert_eq!(remove().send().await.unwrap().status(), 503);
        is_gone(&index).await.then_some(())
    };
    eventually("the removal", is_tried).await;
    assert_eq!(remove().send().await.unwrap().status(), 503, "404 would confirm it too");
    unblock_locker(locker);
    assert_eq!(describe(IndexApi::answer(remove()).await.unwrap()), "404 no_such_webhook");

    drop(index);
    block_locker(&stores[0]);
    assert!(is_gone(&start(&cluster, &empty)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_store_gets_every_change() {
    let (mut cluster, owner) = (small_cluster().await, new_key().public());
    let (lost, empty) = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    slow_down_second_store(&mut cluster).await;
    let index = start(&cluster, &lost);
    index.api.set_webhook(owner, "http://127.0.0.1:1/kept", Receiver::SECRET).await.unwrap();
    wait_for_all_stores(&lost, 1).await;
    drop(index);

    let node = cluster.local.node_mut(0);
    node.env.retain(|(name, _)| name != "LD_PRELOAD");
    node.restart().unwrap();
    block_locker(&cluster.local.archive_dirs()[0]);
    let list = start(&cluster, &empty).api.get(owner, "webhooks").await.unwrap();
    assert_eq!(list["webhooks"][0]["url"], "http://127.0.0.1:1/kept");
}

async fn set(index: &IndexProcess, owner: PublicKey, path: &str) -> Value {
    index.api.set_webhook(owner, &format!("http://127.0.0.1:1/{path}"), Receiver::SECRET).await.unwrap()
}

async fn urls_of(index: &IndexProcess, owner: PublicKey) -> Vec<Value> {
    let list = index.api.get(owner, "webhooks").await.unwrap();
    list["webhooks"].as_array().unwrap().iter().map(|it| it["url"].clone()).collect()
}

/// The log is longer than a page, and its first page sets a webhook that its last removes.
async fn write_a_long_log(cluster: &TestCluster, owner: PublicKey, flags: &[&str]) {
    let lost = Disk::empty(false).await.unwrap();
    let index = index_on(cluster, 0, &[lost.location()], &[&LOOPBACK, flags].concat());
    let gone = format!("webhooks/{}", set(&index, owner, "gone").await["id"].as_str().unwrap());
    set(&index, owner, "kept").await;
    for _ in 0..40 {
        set(&index, new_key().public(), "other").await;
    }
    IndexApi::answer(index.api.about(Method::DELETE, owner, &gone)).await.unwrap();
    let all_have_them = "CREATE TEMP TABLE done (lacking CHECK (lacking = 0));
        INSERT INTO done SELECT count(*) FROM records WHERE reach < 2";
    eventually("every store to have the records", async || lost.run(all_have_them).ok()).await;
}

/// Returns it, to be put back.
fn break_an_entry_of_the_second_page(lockers: &Path) -> PathBuf {
    let log = fs::read_dir(lockers).unwrap().next().unwrap().unwrap().path();
    let entry = log.join(format!("0/{:016x}", 34));
    take_away(&entry);
    std::os::unix::fs::symlink(&entry, &entry).unwrap();
    entry
}

async fn fill_a_database_from_a_slow_store_alone(is_another_set: bool) {
    let (mut cluster, owner) = (small_cluster().await, new_key().public());
    let empty = Disk::empty(false).await.unwrap();
    write_a_long_log(&cluster, owner, &[]).await;
    slow_down_second_store(&mut cluster).await;
    fs::remove_dir_all(cluster.local.archive_dirs()[0].join("lockers")).unwrap();

    let index = start(&cluster, &empty);
    if is_another_set {
        set(&index, new_key().public(), "other").await;
    }
    let listed = async || Some(urls_of(&index, owner).await).filter(|it| !it.is_empty());
    assert_eq!(eventually("the slow store's webhooks", listed).await, ["http://127.0.0.1:1/kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_fails_amid_its_log_revives_no_webhook_and_stops_no_other_store() {
    let (cluster, owner) = (small_cluster().await, new_key().public());
    write_a_long_log(&cluster, owner, &[]).await;
    let [first, second] = [0, 1].map(|it| cluster.local.archive_dirs()[it].join("lockers"));
    let entry = break_an_entry_of_the_second_page(&second);
    let disks = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    assert_eq!(urls_of(&start(&cluster, &disks.0), owner).await, ["http://127.0.0.1:1/kept"]);

    fs::remove_dir_all(first).unwrap();
    let index = start(&cluster, &disks.1);
    assert_eq!(urls_of(&index, owner).await, [""; 0]);
    set(&index, new_key().public(), "other").await;
    put_back(&entry);
    let listed = async || Some(urls_of(&index, owner).await).filter(|it| !it.is_empty());
    assert_eq!(eventually("the mended store's webhooks", listed).await, ["http://127.0.0.1:1/kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_of_a_revoked_token_is_copied_whole_or_revives_nothing() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let (owner, empty) = (new_key().public(), Disk::empty(false).await.unwrap());
    let credential = |arguments: &str| {
        let output = cluster.local.command().arg("credential").args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let former = credential("issue former --scope pay,feed --no-rate-limit");
    write_a_long_log(&cluster, owner, &["--token", &former]).await;
    credential("revoke former");
    let refusal = |token| {
        let output = copy_webhooks(&cluster, token).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("another").contains("no log of webhooks for that token"));

    // Only the second store has the log, and it fails amid that.
    let [first, second] = [0, 1].map(|it| cluster.local.archive_dirs()[it].join("lockers"));
    fs::remove_dir_all(first).unwrap();
    let entry = break_an_entry_of_the_second_page(&second);
    refusal(&former);
    let index = start(&cluster, &empty);
    assert_eq!(urls_of(&index, owner).await, [""; 0]);

    put_back(&entry);
    for _ in 0..2 {
        let output = copy_webhooks(&cluster, &former).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(urls_of(&index, owner).await, ["http://127.0.0.1:1/kept"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_store_beside_an_emptied_one_is_read() {
    fill_a_database_from_a_slow_store_alone(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_of_a_slow_stores_log_revives_no_webhook() {
    fill_a_database_from_a_slow_store_alone(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_store_confirms_a_removal_while_other_owners_set_webhooks() {
    let (mut cluster, owner) = (small_cluster().await, new_key().public());
    let disk = Disk::empty(false).await.unwrap();
    slow_down_second_store(&mut cluster).await;
    let index = start(&cluster, &disk);
    let set =
        async |owner| index.api.set_webhook(owner, "http://127.0.0.1:1/", Receiver::SECRET).await.unwrap();
    let path = format!("webhooks/{}", set(owner).await["id"].as_str().unwrap());
    let others = async {
        loop {
            set(new_key().public()).await;
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        }
    };
    let is_confirmed = async || {
        let status = index.api.about(Method::DELETE, owner, &path).send().await.unwrap().status();
        [204, 404].contains(&status.as_u16()).then_some(())
    };
    tokio::select! {
        () = eventually("the removal to be confirmed", is_confirmed) => {}
        () = others => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_webhook_is_changed_while_no_store_takes_its_copy() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (disk, owner) = (Disk::empty(false).await.unwrap(), new_key().public());
    let index = start(&cluster, &disk);
    index.api.set_webhook(owner, "http://127.0.0.1:1/old", Receiver::SECRET).await.unwrap();
    let before = index.api.get(owner, "webhooks").await.unwrap();
    cluster.local.archive_dirs().iter().for_each(|store| take_away(store));

    let new = serde_json::json!({ "url": "http://127.0.0.1:1/new" });
    let old = format!("webhooks/{}", before["webhooks"][0]["id"].as_str().unwrap());
    let answers = tokio::try_join!(
        index.api.about(Method::POST, owner, "webhooks").json(&new).send(),
        index.api.about(Method::DELETE, owner, &old).send(),
        index.api.about(Method::GET, owner, "webhooks").send()
    );
    assert_eq!(<[_; 3]>::from(answers.unwrap()).map(|it| it.status().as_u16()), [503; 3]);
    cluster.local.archive_dirs().iter().for_each(|store| put_back(store));
    assert_eq!(index.api.get(owner, "webhooks").await.unwrap(), before);
}

/// A store that comes back between a read and a write may hold the only copy of a change.
#[tokio::test]
async fn a_locker_keeps_a_value_that_its_writer_has_not_seen() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let call = async |action: Action, value: &'static str| {
        let (action, key) = (action.into(), vec![0; 16].into());
        let request = LockerRequest { action, key, value: value.into(), ..Default::default() };
        cluster.via(0).use_locker(&request).await.unwrap()
    };
    eventually("both stores", async || (!call(Action::Put, "first").await.is_partial).then_some(())).await;
    assert!(call(Action::Put, "second").await.items.is_empty());
    assert_eq!(call(Action::Get, "").await.items[0], "first");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_that_is_loaded_after_the_start_revives_no_removed_webhook() {
    for is_postgres in [false, true] {
        let cluster = TestCluster::start_as(Spec::new(1)).await;
        let (removed, added) =
            tokio::try_join!(Receiver::start(Behaviour::Accept), Receiver::start(Behaviour::Accept)).unwrap();
        let (disk, shop) = (Disk::empty(is_postgres).await.unwrap(), new_key());
        let index = start(&cluster, &disk);
        index.api.set_webhook(shop.public(), &removed.url, Receiver::SECRET).await.unwrap();
        let (_, rows) = disk.dump_hooks().unwrap();
        replace_webhook(&index, shop.public(), &added).await;
        let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
        eventually("the delivery", async || told(&added).take(&paid)).await;

        disk.run(&rows).unwrap();
        let has_gone = "CREATE TEMP TABLE kept (hooks bigint CHECK (hooks = 1));
            INSERT INTO kept SELECT count(*) FROM hooks";
        let is_decided = async || (disk.run(has_gone).is_ok() || !told(&removed).is_empty()).then_some(());
        eventually("the row's fate", is_decided).await;
        assert!(told(&removed).is_empty());
    }
}

/// They end each other's sessions all the time, which says nothing against the database.
#[tokio::test(flavor = "multi_thread")]
async fn two_processes_with_one_reader_go_on_sending_while_no_copy_can_be_read() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (receiver, shop) = (Receiver::start(Behaviour::Accept).await.unwrap(), new_key());
    let disk = Disk::empty(true).await.unwrap();
    let both = [0, 1].map(|number| index_on(&cluster, number, &[disk.location()], &LOOPBACK));
    for index in &both {
        index.api.set_webhook(shop.public(), &receiver.url, Receiver::SECRET).await.unwrap();
    }
    block_lockers(&cluster);
    for _ in 0..10 {
        let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
        eventually("the delivery", async || told(&receiver).take(&paid)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_was_paused_sends_nothing_from_a_database_that_was_put_back_meanwhile() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (removed, added) =
        tokio::try_join!(Receiver::start(Behaviour::Accept), Receiver::start(Behaviour::Accept)).unwrap();
    let ((old, lost), shop) = (tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap(), new_key());
    let paused = start(&cluster, &old);
    paused.api.set_webhook(shop.public(), &removed.url, Receiver::SECRET).await.unwrap();
    paused.signal(Signal::STOP);
    replace_webhook(&index_on(&cluster, 1, &[lost.location()], &LOOPBACK), shop.public(), &added).await;
    let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
    let lockers = block_lockers(&cluster);
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;

    paused.signal(Signal::CONT);
    assert_eq!(balance(&paused, shop.public()).await, 5);
    let list = paused.api.about(Method::GET, shop.public(), "webhooks").send().await.unwrap();
    assert_eq!(list.status(), 503);
    lockers.into_iter().for_each(unblock_locker);
    eventually("the delivery", async || told(&added).take(&paid)).await;
    assert!(told(&removed).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_secret_that_a_late_request_has_replaced_outlasts_the_database() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let (receiver, shop) = (Receiver::start(Behaviour::Accept).await.unwrap(), new_key());
    let (lost, empty) = tokio::try_join!(Disk::empty(false), Disk::empty(false)).unwrap();
    for secret in [Receiver::SECRET, &format!("whsec_{}", "A".repeat(32))] {
        start(&cluster, &lost).api.set_webhook(shop.public(), &receiver.url, secret).await.unwrap();
    }
    let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
    let _index = start(&cluster, &empty);
    eventually("a delivery that the shop can verify", async || told(&receiver).take(&paid)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_at_one_moment_give_an_owner_no_ninth_webhook() {
    let (cluster, disk, owner) =
        (small_cluster().await, Disk::empty(true).await.unwrap(), new_key().public());
    let both = [0, 1].map(|number| index_on(&cluster, number, &[disk.location()], &LOOPBACK));
    let set = async |number: usize| {
        let url = format!("http://127.0.0.1:1/{number}");
        both[number % 2].api.set_webhook(owner, &url, Receiver::SECRET).await.is_ok()
    };
    assert_eq!(futures::future::join_all((0..30).map(set)).await.into_iter().filter(|it| *it).count(), 8);
    assert_eq!(both[0].api.get(owner, "webhooks").await.unwrap()["webhooks"].as_array().unwrap().len(), 8);
}

/// The release's index had no token. Its shop set `/gone` and removed it, and set `/kept`.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_releases_copies_fill_an_empty_database_and_are_not_needed_again() {
    let cluster = small_cluster().await;
    let copy = "lockers/74212719c3c70286b26881e044180e28/370090f2e0d9171aa3dc8586c01887c0";
    let made = Path::new(env!("CARGO_MANIFEST_DIR")).join("../testing/index-rig/tests/deabbc1e").join(copy);
    let [placed, _] = [0, 1].map(|it| cluster.local.archive_dirs()[it].join(copy));
    fs::create_dir_all(placed.parent().unwrap()).unwrap();
    fs::copy(made, &placed).unwrap();
    let owner = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c";
    let owner = tollgate_payment::Address::parse_or_key(owner).unwrap().0;
    for _ in 0..2 {
        let disk = Disk::empty(false).await.unwrap();
        let index = start(&cluster, &disk);
        let list = index.api.get(owner, "webhooks").await.unwrap();
        let [hook] = &list["webhooks"].as_array().unwrap()[..] else { panic!("{list}") };
        assert_eq!(
            [&hook["id"], &hook["url"]],
            ["4e7cb69d9a2a12efeefdf08b88bddf31", "http://127.0.0.1:9000/kept"]
        );
        wait_for_all_stores(&disk, 2).await;
        _ = fs::remove_file(&placed);
    }
}
