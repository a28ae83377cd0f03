//! Webhooks' copies in the archive, while stores are down.

use std::fs;
use std::path::{Path, PathBuf};

use tollgate_index_rig::{Behaviour, Disk, Receiver};
use tollgate_proto::v1::{LockerRequest, locker_request::Action};

use super::webhooks::told;
use super::*;

fn start(cluster: &TestCluster, disk: &Disk) -> IndexProcess {
    index_on(cluster, 0, &[disk.location()], &LOOPBACK)
}

fn take_away(store: &Path) {
    fs::rename(store, store.with_extension("away")).unwrap();
}

fn put_back(store: &Path) {
    fs::rename(store.with_extension("away"), store).unwrap();
}

/// A file in each folder's place makes the copies unreadable, and leaves the feed alone.
fn block_lockers(cluster: &TestCluster) -> Vec<PathBuf> {
    let lockers = Vec::from_iter(cluster.local.archive_dirs().iter().map(|store| store.join("lockers")));
    for folder in &lockers {
        take_away(folder);
        fs::write(folder, "").unwrap();
    }
    lockers
}

/// Moves the owner's only webhook to another receiver.
async fn replace_webhook(index: &IndexProcess, owner: PublicKey, new: &Receiver) {
    let list = index.api.get(owner, "webhooks").await.unwrap();
    let old = format!("webhooks/{}", list["webhooks"][0]["id"].as_str().unwrap());
    assert_eq!(IndexApi::answer(index.api.about(Method::DELETE, owner, &old)).await.unwrap().0, 204);
    index.api.set_webhook(owner, &new.url, Receiver::SECRET).await.unwrap();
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
    let _index = start(&cluster, &old);
    let has_tried = "CREATE TEMP TABLE tried (hooks CHECK (hooks > 0));
        INSERT INTO tried SELECT count(*) FROM hooks WHERE failing = 1";
    eventually("a try", async || (old.run(has_tried).is_ok() || !told(&removed).is_empty()).then_some(()))
        .await;
    for folder in &lockers {
        fs::remove_file(folder).unwrap();
        put_back(folder);
    }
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
        let request = LockerRequest { action, key, value: value.into(), seen: Vec::new() };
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
