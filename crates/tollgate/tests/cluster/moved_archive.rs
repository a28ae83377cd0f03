//! A cluster with witnesses takes copies of all its stores for the archive only on the operator's word.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use tollgate_admin::AlarmKind;
use tollgate_archive::names;
use tollgate_local::{LocalNode, Spec};
use tollgate_payment::Draft;

use crate::archive::{spec, tables};
use crate::backups::A_WHILE;
use crate::commands::{refusal_of, tollgate};
use crate::support::*;

const MOVE: &str = "move-archive --archive archive.copy --archive archive-mirror.copy";

async fn cluster_that_knows_its_stores() -> TestCluster {
    let cluster = TestCluster::start_as(Spec { witnesses: 3, ..spec(&[]) }).await;
    cluster.wait_until_stores_are_known().await;
    cluster
}

async fn wait_until_every_node_refuses(cluster: &TestCluster) {
    for node in 0..3 {
        cluster.own_alarm(node, "no store is an original").await;
    }
}

#[tokio::test]
async fn all_nodes_together_drop_nothing_into_complete_copies_of_both_stores() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let (stores, shard) = (cluster.local.archive_dirs(), cluster.shards().await.remove(0));
    // The witnesses stay up. After their restart, a shard would wait for a true store.
    cluster.local.kill_all();
    let copies = cluster.copy_stores();
    cluster.mount(&[0, 1, 2], &copies).await;
    cluster.coin_on(&shard, &new_key()).await;
    wait_until_every_node_refuses(&cluster).await;

    cluster.mount(&[0, 1, 2], &stores).await;
    cluster.wait_until_archived().await;
    for store in &stores {
        assert_eq!(cluster.payments_in(store).await, Some(1));
    }
}

/// The shards may wait for a true store, since they must compare themselves with their streams.
#[tokio::test]
async fn nor_do_they_after_the_witnesses_have_restarted_too() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let stores = cluster.local.archive_dirs();
    cluster.local.stop().await;
    let copies = cluster.copy_stores();
    let _may_wait = tokio::time::timeout(A_WHILE, cluster.mount(&[0, 1, 2], &copies)).await;
    wait_until_every_node_refuses(&cluster).await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    let _may_wait = cluster.via(0).with_deadline(A_WHILE).submit(&mint).await;

    cluster.mount(&[0, 1, 2], &stores).await;
    cluster.via(0).submit(&mint).await.unwrap();
    cluster.wait_until_archived().await;
    for store in &stores {
        assert_eq!(cluster.payments_in(store).await, Some(1));
    }
}

#[tokio::test]
async fn the_last_original_is_replaced_only_once_the_operator_has_moved_the_archive() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let ([_, mirror], shard) = (cluster.local.archive_dirs(), cluster.shards().await.remove(0));
    cluster.local.kill_all();
    let copies = cluster.copy_stores();
    cluster.mount(&[0, 1, 2], &[copies[0].clone(), mirror]).await;
    let identity = cluster.open_store(&copies[0]).await.identity().await.unwrap();
    for node in cluster.local.nodes() {
        let checked = node.data_dir().join("archive-checked");
        let knows_it = async || fs::read_to_string(&checked).ok()?.contains(&identity).then_some(());
        eventually("the first copy to be believed", knows_it).await;
    }

    cluster.mount(&[0, 1, 2], &copies).await;
    cluster.coin_on(&shard, &new_key()).await;
    wait_until_every_node_refuses(&cluster).await;

    // The nodes may have been killed between writing a sealed file to the original and to the copy.
    let mut command = tollgate(&cluster, &format!("{MOVE} --give-up-old-stores"));
    assert!(command.output().unwrap().status.success());
    cluster.wait_until_archived().await;
    for store in &copies {
        assert_eq!(cluster.payments_in(store).await, Some(1));
    }
}

#[test]
fn init_refuses_one_store_under_two_names() {
    let (mut init, folder) = (Command::new(env!("CARGO_BIN_EXE_tollgate")), TempDir::new().unwrap());
    fs::create_dir(folder.path().join("one")).unwrap();
    symlink("one", folder.path().join("two")).unwrap();
    init.current_dir(&folder)
        .args("init --node a --replicas 1 --archive one --archive-mirror two".split(' '))
        .args(crate::setting_up::WITNESSES.split(' '));
    assert!(refusal_of(init).contains("is the same place as"));
}

/// The operator even names the copies as the archive.
#[tokio::test]
async fn even_all_nodes_together_drop_nothing_into_old_copies_of_both_stores() {
    let mut cluster = cluster_that_knows_its_stores().await;
    // A stream that began only in the copies would rightly bar the move back.
    for (shard, store) in
        cluster.shards().await.iter().flat_map(|it| cluster.local.archive_dirs().map(|store| (it, store)))
    {
        let origin = store.join(names::origin(0, shard.range.first));
        eventually("every stream's origin", async || origin.exists().then_some(())).await;
    }
    let (stores, copies) = (cluster.local.archive_dirs(), cluster.copy_stores());
    let shard = cluster.shards().await.remove(0);
    cluster.coin_on(&shard, &new_key()).await;
    cluster.wait_until_archived().await;

    cluster.mount(&[0, 1, 2], &copies).await;
    cluster.coin_on(&shard, &new_key()).await;
    let move_archive = async |cluster: &TestCluster, args: &str| {
        let is_done = async || tollgate(cluster, args).output().unwrap().status.success().then_some(());
        eventually("the move", is_done).await;
    };
    assert!(refusal_of(tollgate(&cluster, MOVE)).contains("no new store has"));
    move_archive(&cluster, &format!("{MOVE} --give-up-old-stores")).await;
    cluster.wait_for_alarm(tollgate_admin::AlarmKind::ArchiveUnusable, "is an old copy").await;
    eventually("three replicas of the record", async || (cluster.spool_records().await? == 3).then_some(()))
        .await;

    // While the copies were the archive, a shard may have sealed IDs there. The runbook has those moved over. No segment
    // is moved, so the second payment must come from the spools.
    cluster.local.kill_all();
    for (copy, store) in copies.iter().zip(&stores) {
        for file in tables(copy).iter().filter(|file| file.starts_with(copy.join(names::ids(0)))) {
            let target = store.join(file.strip_prefix(copy).unwrap());
            if !target.exists() {
                fs::create_dir_all(target.parent().unwrap()).unwrap();
                fs::copy(file, target).unwrap();
            }
        }
    }
    cluster.mount(&[0, 1, 2], &stores).await;
    move_archive(&cluster, "move-archive --archive archive --archive archive-mirror").await;
    cluster.wait_until_archived().await;
    for store in &stores {
        assert_eq!(cluster.payments_in(store).await, Some(2));
    }
}

/// The nodes stand for any that the operator has taken for dead. The command has no admin's folder to tell it of the old stores.
#[tokio::test]
async fn stores_that_the_archive_has_left_refuse_nodes_witnesses_and_commands() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let shard = cluster.shards().await.remove(0);
    cluster.local.kill_all();
    let copies = cluster.copy_stores();
    assert!(tollgate(&cluster, &format!("{MOVE} --admin-dir nowhere")).status().unwrap().success());
    for command in ["audit --offline", "export --once", "restore plan", "restore plan --retire"] {
        assert!(refusal_of(tollgate(&cluster, command)).contains("archive-mirror.copy"), "{command}");
    }

    cluster.local.start().await.unwrap();
    cluster.coin_on(&shard, &new_key()).await;
    for number in 0..3 {
        cluster.own_alarm(number, "has moved from this store").await;
        let has_heard = async || {
            cluster.local.witness(number).log_tail(100).contains("has moved from this store").then_some(())
        };
        eventually("a witness's warning", has_heard).await;
    }
    cluster.mount(&[0, 1, 2], &copies).await;
    cluster.wait_until_archived().await;
    for store in &copies {
        assert_eq!(cluster.payments_in(store).await, Some(1));
    }

    assert!(tollgate(&cluster, MOVE).status().unwrap().success());
    let shared = fs::read_to_string(cluster.local.admin_dir().join("shared.toml")).unwrap();
    assert!(copies.iter().all(|store| shared.contains(store.to_str().unwrap())), "{shared}");
}

/// It cannot tell the dead from those that have moved the archive without it.
#[tokio::test]
async fn a_node_that_hears_from_neither_panel_nor_directory_stops_writing() {
    let mut cluster = TestCluster::start_as(Spec { replicas: 1, ..spec(&[]) }).await;
    cluster.wait_until_stores_are_known().await;
    let [first, second] = cluster.local.archive_dirs().map(|store| store.join(names::MANIFEST));
    let hide = |manifest: &Path| fs::rename(manifest, manifest.with_extension("hidden")).unwrap();
    let show = |manifest: &Path| fs::rename(manifest.with_extension("hidden"), manifest).unwrap();
    hide(&first);
    for shard in cluster.shards().await {
        cluster.coin_on(&shard, &new_key()).await;
    }
    let spooled = async |cluster: &TestCluster| cluster.admin(2).stats().await.unwrap().spool_records;
    let records = spooled(&cluster).await;
    assert!(records > 0);
    [0, 1].into_iter().for_each(|node| cluster.local.node_mut(node).kill());
    wait_for_probes(&second.with_file_name(names::PROBES), 2).await;
    show(&first);
    wait_for_probes(&first.with_file_name(names::PROBES), 6).await;
    assert_eq!(spooled(&cluster).await, records);
    cluster.own_alarm(2, "cannot tell whether it shares").await;

    cluster.local.start().await.unwrap();
    cluster.wait_until_archived().await;
}

/// Each check of a store begins with a probe.
async fn wait_for_probes(folder: &Path, count: usize) {
    let newest = || {
        let probes = fs::read_dir(folder).unwrap().flatten();
        let probes =
            probes.filter(|it| names::is_probe_of_a_node(&names::probe(it.file_name().to_str().unwrap())));
        probes.filter_map(|it| it.metadata().ok()?.modified().ok()).max()
    };
    for _ in 0..count {
        let last = newest();
        eventually("a probe", async || (newest() > last).then_some(())).await;
    }
}

#[tokio::test]
async fn a_damaged_manifest_is_repaired_from_the_other_store() {
    let cluster = cluster_that_knows_its_stores().await;
    let manifest = cluster.local.archive_dir().join(names::MANIFEST);
    let sound = fs::read_to_string(&manifest).unwrap();
    fs::write(&manifest, sound.replace("period", "peRiod")).unwrap();
    cluster.coin_on(&cluster.shards().await[0], &new_key()).await;
    cluster.wait_until_archived().await;
    assert_eq!(fs::read_to_string(&manifest).unwrap(), sound);
}

#[test]
fn init_refuses_a_prefix_that_would_be_escaped() {
    let folder = TempDir::new().unwrap();
    let (_server, endpoint) = crate::programs::start_s3(folder.path());
    let mut init = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    init.current_dir(&folder)
        .envs(crate::archive::in_buckets(&endpoint, spec(&[])).env)
        .args("init --node a --replicas 1 --archive s3://bucket/team~a --archive-is-replicated".split(' '))
        .args(crate::setting_up::WITNESSES.split(' '));
    assert!(refusal_of(init).contains("team%7Ea"));
}

#[tokio::test]
async fn a_move_is_refused_while_a_copy_is_cut_short_or_the_old_stores_are_not_mounted() {
    let mut cluster = cluster_that_knows_its_stores().await;
    cluster.coins(1).await;
    cluster.wait_until_archived().await;
    cluster.local.cut_power();
    let (stores, copies) = (cluster.local.archive_dirs(), cluster.copy_stores());
    let whole = tables(&stores[0].join(names::streams(0))).remove(0);
    let name = whole.strip_prefix(&stores[0]).unwrap();
    // The store that stays may itself have just replaced a lost one.
    for store in copies.iter().chain([&stores[1]]) {
        fs::write(store.join(name), &fs::read(&whole).unwrap()[..100]).unwrap();
    }
    for command in [MOVE, "move-archive --archive archive.copy --archive archive-mirror"] {
        assert!(refusal_of(tollgate(&cluster, command)).contains("no new store has"), "{command}");
    }
    fs::copy(&whole, copies[0].join(name)).unwrap();

    stores.iter().for_each(|store| fs::rename(store, store.with_extension("away")).unwrap());
    assert!(refusal_of(tollgate(&cluster, MOVE)).contains("must be told of the move"));
    fs::rename(stores[0].with_extension("away"), &stores[0]).unwrap();
    assert!(tollgate(&cluster, MOVE).output().unwrap().status.success());
}

#[tokio::test]
async fn a_move_is_refused_while_only_the_old_stores_have_a_file_sound() {
    let mut cluster = cluster_that_knows_its_stores().await;
    cluster.coins(1).await;
    cluster.wait_until_archived().await;
    cluster.local.cut_power();
    let (stores, copies) = (cluster.local.archive_dirs(), cluster.copy_stores());
    let sound = tables(&stores[0].join(names::streams(0))).remove(0);
    let (name, zeros) = (sound.strip_prefix(&stores[0]).unwrap(), vec![0; fs::read(&sound).unwrap().len()]);
    copies.iter().for_each(|store| fs::write(store.join(name), &zeros).unwrap());
    assert!(refusal_of(tollgate(&cluster, MOVE)).contains(name.to_str().unwrap()));

    stores.iter().for_each(|store| fs::write(store.join(name), &zeros).unwrap());
    assert!(tollgate(&cluster, MOVE).output().unwrap().status.success(), "the move loses nothing");
}

#[tokio::test]
async fn a_move_is_refused_while_the_copies_have_zeros_for_a_small_file() {
    let mut cluster = cluster_that_knows_its_stores().await;
    cluster.coins(1).await;
    let (stores, epoch) = (cluster.local.archive_dirs(), names::epoch_folder(0));
    let first_in = |folder: &str, ending: &str| {
        let files = fs::read_dir(stores[0].join(&epoch).join(folder)).ok()?.flatten();
        let mut names = files.map(|it| format!("{epoch}/{folder}/{}", it.file_name().display()));
        names.find(|name| name.ends_with(ending))
    };
    let mut small_files = Vec::new();
    for (folder, ending) in [("streams/00000000", "watermark"), ("notes", ".json"), ("witnesses", ".marks")] {
        small_files.push(eventually(ending, async || first_in(folder, ending)).await);
    }
    cluster.local.cut_power();
    let copies = cluster.copy_stores();
    for name in small_files {
        let sound = fs::read(stores[0].join(&name)).unwrap();
        copies.iter().for_each(|store| fs::write(store.join(&name), vec![0; sound.len()]).unwrap());
        assert!(refusal_of(tollgate(&cluster, MOVE)).contains(&name), "{name}");
        fs::write(copies[1].join(&name), sound).unwrap();
    }
    assert!(tollgate(&cluster, MOVE).output().unwrap().status.success());
}

#[tokio::test]
async fn a_store_that_damage_keeps_from_opening_is_repaired_and_stops_no_node_with_an_empty_disk() {
    let mut cluster = cluster_that_knows_its_stores().await;
    cluster.coins(6).await;
    cluster.local.kill_all();
    let file = cluster.local.archive_dir().join(names::epoch(0));
    let sound = fs::read_to_string(&file).unwrap();
    fs::write(&file, sound.replace("roots", "rOots")).unwrap();
    // To the archive, that is all there is to an empty disk.
    for node in cluster.local.nodes() {
        fs::remove_file(node.data_dir().join("archive-checked")).unwrap();
    }
    cluster.local.start().await.unwrap();
    cluster.coins(6).await;
    cluster.wait_until_archived().await;
    assert_eq!(fs::read_to_string(&file).unwrap(), sound);

    cluster.wait_until_stores_are_known().await;
    cluster.local.kill_all();
    fs::remove_file(&file).unwrap();
    cluster.local.start().await.unwrap();
    eventually("the lost file to be back", async || (fs::read_to_string(&file).ok()? == sound).then_some(()))
        .await;
}

/// Hard links keep inodes and times, as a clone of a file server does.
fn cut_the_power_and_clone_the_stores(cluster: &mut TestCluster) -> [PathBuf; 2] {
    cluster.local.cut_power();
    cluster.local.archive_dirs().map(|store| {
        let clone = store.with_extension("clone");
        assert!(Command::new("cp").arg("-al").args([&store, &clone]).status().unwrap().success());
        clone
    })
}

#[tokio::test]
async fn nothing_is_dropped_into_clones_of_both_stores() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let (stores, clones) = (cluster.local.archive_dirs(), cut_the_power_and_clone_the_stores(&mut cluster));
    cluster.mount(&[0, 1, 2], &clones).await;
    cluster.coins(1).await;
    for node in 0..3 {
        cluster.own_alarm(node, "does not share its archive with the witnesses").await;
    }

    cluster.mount(&[0, 1, 2], &stores).await;
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&stores[0]).await, Some(1), "only the clones have it");
}

#[tokio::test]
async fn nothing_is_dropped_into_clones_that_one_witness_uses_too_while_another_is_down() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let (stores, clones) = (cluster.local.archive_dirs(), cut_the_power_and_clone_the_stores(&mut cluster));
    let restart_on = |process: &mut LocalNode, [first, second]: &[PathBuf; 2]| {
        process.kill();
        process.set("archive", first.display());
        process.set("archive_mirrors", format!("[{second:?}]"));
        process.start().unwrap();
    };
    restart_on(cluster.local.witness_mut(0), &clones);
    cluster.local.start().await.unwrap();
    cluster.wait_for_new_rosters().await;
    cluster.local.witness_mut(2).kill();
    cluster.local.kill_all();
    cluster.local.nodes_mut().iter_mut().for_each(|node| restart_on(node, &clones));
    cluster.coins(1).await;
    tokio::select! {
        () = cluster.wait_for_alarm(AlarmKind::ArchiveUnusable, "does not share its archive with the witnesses") => {}
        () = cluster.wait_until_archived() => panic!("only the clones have it"),
    }

    cluster.mount(&[0, 1, 2], &stores).await;
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&stores[0]).await, Some(1), "only the clones have it");
}

#[tokio::test]
async fn nothing_is_dropped_into_clones_while_the_true_stores_are_away() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let (stores, clones) = (cluster.local.archive_dirs(), cut_the_power_and_clone_the_stores(&mut cluster));
    cluster.mount(&[0, 1, 2], &clones).await;
    cluster.coins(1).await;
    let stays_denied = async |cluster: &TestCluster| {
        for node in 0..3 {
            cluster.own_alarm(node, "does not share its archive with the witnesses").await;
        }
        wait_for_probes(&clones[0].join(names::PROBES), 9).await;
        assert_eq!(cluster.spool_records().await, Some(3), "only the clones have it");
    };
    eventually("three replicas of the record", async || (cluster.spool_records().await? == 3).then_some(()))
        .await;
    stays_denied(&cluster).await;
    for store in &stores {
        fs::rename(store, store.with_extension("away")).unwrap();
        stays_denied(&cluster).await;
    }
    cluster.mount(&[0, 1, 2], &clones).await;
    eventually("three replicas of the record", async || (cluster.spool_records().await? == 3).then_some(()))
        .await;
    stays_denied(&cluster).await;

    stores.iter().for_each(|store| fs::rename(store.with_extension("away"), store).unwrap());
    cluster.mount(&[0, 1, 2], &stores).await;
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&stores[0]).await, Some(1));
}

#[tokio::test]
async fn one_true_store_is_enough_to_expose_clones() {
    let mut cluster = cluster_that_knows_its_stores().await;
    let (stores, clones) = (cluster.local.archive_dirs(), cut_the_power_and_clone_the_stores(&mut cluster));
    fs::rename(&stores[1], stores[1].with_extension("away")).unwrap();
    // The witnesses have restarted, so the shards wait for that store.
    let _may_wait = tokio::time::timeout(A_WHILE, cluster.mount(&[0, 1, 2], &clones)).await;
    for node in 0..3 {
        cluster.own_alarm(node, "does not share its archive with the witnesses").await;
    }
}

#[tokio::test]
async fn nothing_is_dropped_into_clones_that_the_witnesses_use_too() {
    // Either twin may be called the clone, so all stay where they are.
    let mut cluster = cluster_that_knows_its_stores().await;
    let set_aside = cut_the_power_and_clone_the_stores(&mut cluster);
    cluster.local.start().await.unwrap();
    cluster.coins(1).await;
    cluster.wait_until_archived().await;
    tollgate_known_bug::known_bug_async("clones-of-every-store", "only the clones have it", async {
        assert_eq!(cluster.payments_in(&set_aside[0]).await, Some(1), "only the clones have it");
    })
    .await;
}
