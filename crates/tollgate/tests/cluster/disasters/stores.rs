//! Restores from stores that are behind, damaged, or written to afterwards.

use std::fs;

use tollgate_archive::{Archive, ArchiveLimits, Depth, names};
use tollgate_client::feed::FeedCursor;
use tollgate_directory::Settings;

use super::*;
use crate::archive::{copy, tables};
use crate::feed::{assert_exactly, read_to_now};

const STREAM: &str = "epochs/000000/streams/00000000";

fn audit_offline(cluster: &LocalCluster) -> Result<(), String> {
    let output = cluster.command().args(["audit", "--offline"]).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(format!("{output:?}")) }
}

#[tokio::test]
async fn a_restore_is_not_done_until_the_new_store_has_every_file() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, coins) = (old.local.archive_dirs(), old.coins(8).await);
    wait_until_archived(&stores).await;
    old.local.kill_all();
    let (plan, new) =
        (Plan::make(old.local.dir(), "--retire --archive archive"), old.local.dir().join("new-store"));
    let (file, sound) = (names::origin(0, 0), fs::read(stores[0].join(names::origin(0, 0))).unwrap());
    let flags = ["--archive", new.to_str().unwrap(), "--archive-is-replicated"];
    let command = [&plan.command()[..], &flags].concat();

    let found = |folder: &Path, spec: Spec| {
        fs::write(stores[0].join(&file), "rotten").unwrap();
        let refusal = LocalCluster::create_by(folder, spec.clone(), &command).err().expect("it is refused");
        assert_says(refusal.to_string(), &file);
        fs::write(stores[0].join(&file), &sound).unwrap();
        LocalCluster::create_by(folder, spec, &command)
    };
    let local = LocalCluster::temporary_by(spec(1), found).unwrap();
    assert_eq!(fs::read(new.join(file)).unwrap(), sound);
    start(local, &old.issuer, &old.alice).await.assert_spendable(&coins).await;
}

#[tokio::test]
async fn an_old_node_that_wakes_and_writes_a_stale_idle_mark_harms_nothing() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, coins) = (old.local.archive_dirs(), old.coins(8).await);
    let mark = |store: &Path| store.join(STREAM).join("watermark");
    let stale = eventually("an idle mark", async || fs::read(mark(&stores[0])).ok()).await;
    wait_until_archived(&stores).await;
    old.local.kill_all();
    let local = Plan::make(old.local.dir(), "--retire").found(spec(1), &[]).unwrap();
    stores.iter().for_each(|store| fs::write(mark(store), &stale).unwrap());

    audit_offline(&local).unwrap();
    let new = start(local, &old.issuer, &old.alice).await;
    let fed = read_to_now(&mut new.reader(FeedCursor::default())).await.unwrap();
    assert_exactly(&fed, coins.iter().map(|it| it.coin.payment));
}

#[tokio::test]
async fn a_store_that_has_a_new_shards_stream_but_not_yet_its_split_is_restored() {
    let mut old = TestCluster::start_as(Spec { shards: Some(1), ..spec(1) }).await;
    let (store, mut coins) = (old.local.archive_dir(), old.coins(60).await);
    let before = old.shards().await;
    let settings = Settings { split_coins: 4, ..Settings::default() };
    eventually("the setting", async || old.admin(0).configure(&settings).await.ok()).await;
    let is_new = |shard: &tollgate_admin::ShardStatus| before.iter().all(|it| it.group != shard.group);
    let shard = eventually("a split", async || old.shards().await.into_iter().find(is_new)).await;
    coins.push(old.coin_on(&shard, &old.alice).await);
    wait_until_archived(std::slice::from_ref(&store)).await;
    old.local.kill_all();

    // Every first stream ends just before its first split.
    let archive =
        Archive::open(Store::directory(&store).unwrap(), old.ledger.id, 0, ArchiveLimits::default());
    let archive = archive.await.unwrap();
    for root in archive.roots() {
        let mut cursor = root;
        while let Some(segment) = archive.segment_at(&cursor).await.unwrap() {
            if segment.header.end.range != root.range {
                coins.retain(|coin| segment.payments.iter().all(|it| it.id != coin.coin.payment));
                fs::remove_file(store.join(names::segment(&cursor))).unwrap();
                _ = fs::remove_file(store.join(names::idle_mark(0, root.shard())));
            }
            cursor = segment.header.end;
        }
    }
    assert!(!archive.survey(Depth::Headers).await.unwrap().unattached.is_empty());

    let plan = Plan::make(old.local.dir(), "--retire --archive archive");
    let local = plan.found(spec(1), &["--archive-is-replicated"]).unwrap();
    start(local, &old.issuer, &old.alice).await.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_store_whose_export_is_ahead_of_its_streams_is_restored() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (stores, coins) = (old.local.archive_dirs(), old.coins(8).await);
    let (streams, earlier) = (stores[1].join(names::streams(0)), old.local.dir().join("earlier"));
    wait_until_archived(&stores).await;
    copy(&streams, &earlier);
    old.coins(8).await;
    wait_until_archived(&stores).await;
    old.local.kill_all();
    assert!(old.local.command().args(["export", "--once"]).output().unwrap().status.success());
    fs::remove_dir_all(&streams).unwrap();
    fs::rename(earlier, streams).unwrap();

    let plan = Plan::make(old.local.dir(), "--retire --archive archive-mirror");
    let local = plan.found(spec(1), &["--archive-is-replicated"]).unwrap();
    start(local, &old.issuer, &old.alice).await.assert_spendable(&coins).await;
}

#[tokio::test]
async fn an_offline_audit_finds_a_sealed_file_that_is_damaged_or_absent_in_one_store() {
    let mut cluster = TestCluster::start_as(spec(1)).await;
    let expiry = cluster.short_lived_mint(0, std::time::Duration::from_secs(2)).await.id().expiry();
    let settings = Settings { horizon_grace_s: 0, ..Settings::default() };
    eventually("the setting", async || cluster.admin(0).configure(&settings).await.ok()).await;
    let is_sealed = async || cluster.shards().await.iter().all(|it| it.horizon > expiry.0).then_some(());
    eventually("the horizon", is_sealed).await;
    wait_until_archived(&cluster.local.archive_dirs()).await;
    cluster.local.stop().await;
    audit_offline(&cluster.local).unwrap();

    let sealed = cluster.local.archive_dirs()[1].join(names::ids(0));
    let found = Command::new("find").arg(sealed).args(["-name", "*.parquet"]).output().unwrap().stdout;
    fs::write(String::from_utf8(found).unwrap().lines().next().unwrap(), [0; 500]).unwrap();
    assert_says(audit_offline(&cluster.local).unwrap_err(), "is damaged: epochs/000000/ids/");

    // The longest span is the earliest. After a split, its files may overlap.
    let earliest = tables(&cluster.local.archive_dir().join(names::ids(0))).pop().unwrap();
    fs::remove_dir_all(earliest.parent().unwrap()).unwrap();
    assert_says(audit_offline(&cluster.local).unwrap_err(), "no sealed file has");
}

#[tokio::test]
async fn the_stores_that_a_restore_has_left_behind_found_no_second_cluster() {
    let mut old = TestCluster::start_as(spec(1)).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    let store = old.local.dir().join("new-store");
    let flags = ["--archive", store.to_str().unwrap(), "--archive-is-replicated"];
    let _new = Plan::make(old.local.dir(), "--retire").found(spec(1), &flags).unwrap();
    assert_says(try_plan(old.local.dir(), "--old-cluster-is-stopped").unwrap_err(), "new-store");
}

#[tokio::test]
async fn a_restore_takes_the_ids_from_the_streams_if_the_sealed_files_are_zeroed() {
    restore_after(|sealed, _| fs::write(sealed, [0; 500]).unwrap()).await;
}

#[tokio::test]
async fn a_restore_takes_the_ids_from_the_streams_if_an_early_sealed_file_is_lost() {
    let plan =
        restore_after(|sealed, is_earliest| _ = is_earliest.then(|| fs::remove_file(sealed).unwrap())).await;
    assert_eq!(plan.json["ids_from"], 0);
}

async fn restore_after(spoil: fn(&Path, bool)) -> Plan {
    // A shard's first seal syncs about a hundred files.
    let mut old = TestCluster::start_with_shards(1, spec(1)).await;
    let mint = old.short_lived_mint(0, std::time::Duration::from_secs(2)).await;
    old.move_horizons_past(mint.id().expiry()).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    for file in old.local.archive_dirs().iter().flat_map(|it| tables(&it.join(names::ids(0)))) {
        spoil(&file, file.parent().unwrap().ends_with("0000000000"));
    }
    let plan = Plan::make(old.local.dir(), "--retire");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(new.via(0).status(mint.id()).await.unwrap(), tollgate_client::PaymentState::Accepted);
    plan
}

#[tokio::test]
async fn nothing_is_dropped_into_the_stores_that_a_restore_has_left_behind() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let left = old.local.archive_dirs();
    wait_until_archived(&left).await;
    old.local.kill_all();
    let stores = left.each_ref().map(|it| it.with_extension("new"));
    let flags = ["--archive", stores[0].to_str().unwrap(), "--archive-mirror", stores[1].to_str().unwrap()];
    let local = Plan::make(old.local.dir(), "--retire").found(spec(1), &flags).unwrap();
    let mut new = start(local, &old.issuer, &old.alice).await;
    new.wait_until_stores_are_known().await;
    new.mount(&[0], &left).await;
    new.own_alarm(0, "no store is an original").await;

    new.local.kill_all();
    fs::remove_file(new.local.node(0).data_dir().join("archive-checked")).unwrap();
    new.local.start().await.unwrap();
    new.own_alarm(0, "no store is an original").await;

    let words = format!(
        "move-archive --give-up-old-stores --archive {} --archive {}",
        left[0].display(),
        left[1].display()
    );
    crate::programs::run(&mut crate::commands::tollgate(&new, &words));
    let store = Store::directory(&left[0]).unwrap();
    let archive = Archive::open(store, new.ledger.id, 1, ArchiveLimits::default()).await.unwrap();
    assert!(archive.is_original().await.unwrap());
}

#[tokio::test]
async fn a_restore_into_another_servers_buckets_of_the_same_names_bars_a_second_one() {
    let folders = [(); 2].map(|()| tempfile::TempDir::new().unwrap());
    let [(_first, here), (_second, there)] =
        folders.each_ref().map(|it| crate::programs::start_s3(it.path()));
    let at_home = crate::archive::in_buckets(&here, spec(1));
    let mut old = TestCluster::start_as(at_home.clone()).await;
    old.coins(8).await;
    old.wait_until_stores_are_known().await;
    old.wait_until_archived().await;
    old.local.kill_all();
    let mut plan = crate::commands::tollgate(&old, "restore plan --retire");
    let output = plan.envs(at_home.env.clone()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let plan =
        Plan::printed(old.local.dir(), "restore-plan.json", &String::from_utf8(output.stdout).unwrap());

    let machines = fs::read_to_string(old.local.dir().join("cluster.toml")).unwrap();
    let stores = "archive = 's3://bucket/ledger'\narchive_mirrors = ['s3://bucket/mirror']";
    let site = format!("{stores}\narchive_options.endpoint = {there:?}\n{machines}");
    fs::write(old.local.dir().join("site.toml"), site).unwrap();
    let words = format!("restore found --approve {} --from site.toml --out site", plan.hash);
    crate::programs::run(crate::commands::tollgate(&old, &words).envs(at_home.env.clone()));
    assert!(folders[1].path().join("bucket/ledger").join(names::epoch(1)).exists());
    assert_says(plan.found(at_home, &[]).err().expect("a second cluster").to_string(), "another restore");
}
