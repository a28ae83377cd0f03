//! Every file is read back whole from every store by a deadline, whatever the archive's size and however often nodes restart.

use std::fs;
use std::path::{Path, PathBuf};

use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::mirrors::{SEALED_UNTIL, Sites, append, damage_row, node_in_epoch, seal, writer};
use crate::support::*;

const START: u64 = 1_000_000;
const LIMIT_S: u64 = 3_000;

/// An archive with so many segments of ten payments, and their names.
async fn with_segments(count: usize) -> (Sites, Vec<String>) {
    let (sites, mut names, mut end) = (Sites::new().await, Vec::new(), origin());
    let node = sites.node(1).await;
    for _ in 0..count {
        names.push(names::segment(&end));
        end = append(&node, writer(1), end, 0).await.unwrap();
    }
    (sites, names)
}

async fn scrub_of_stream(node: &Mirrors, now: u64) -> Scrub {
    let folders = node.scrub_folders(&[IdRange::ALL]).await.unwrap();
    node.resume_scrub(folders[1], now).await.unwrap()
}

/// Damages a row of the segment of this number.
fn damage(sites: &Sites, names: &[String], segment: usize, store: usize) {
    damage_row(&sites.paths(&names[segment])[store], &id(1, 10 * segment as u64 + 3, EXPIRY));
}

#[tokio::test]
async fn one_pass_restores_the_rows_that_nobody_reads_in_either_store() {
    for store in 0..2 {
        let (sites, names) = with_segments(1).await;
        let (node, wanted) = (sites.node(1).await, id(1, 3, EXPIRY));
        seal(&node, 0..SEALED_UNTIL, &[3]).await.unwrap();
        damage(&sites, &names, 0, store);
        let sealed = files_below(&sites.paths(&names::ids(0))[store]);
        let has_row = |path: &&PathBuf| fs::read(path).unwrap().windows(32).any(|it| it == wanted.0);
        damage_row(sealed.iter().find(has_row).unwrap(), &wanted);

        for folder in node.scrub_folders(&[IdRange::ALL]).await.unwrap() {
            let mut scrub = node.resume_scrub(folder, START).await.unwrap();
            while !scrub.step(&node, START, LIMIT_S).await.unwrap().has_ended_pass {}
        }
        for folder in [names::streams(0), names::ids(0)] {
            fs::remove_dir_all(&sites.paths(&folder)[1 - store]).unwrap();
        }
        let node = sites.node(1).await;
        assert_eq!(node.fetch(&wanted, 3).await.unwrap(), Some(payment(1, 3, 3)));
        assert!(matches!(node.lookup(&wanted).await, Ok(Lookup::Accepted(_))));
    }
}

#[tokio::test]
async fn one_pass_restores_the_rows_of_every_epoch_in_a_directory_and_on_s3() {
    for store in 0..2 {
        let sites = Sites([TestArchive::directory().await, TestArchive::s3().await]);
        let old = sites.node(1).await;
        append(&old, writer(1), origin(), 0).await.unwrap();
        seal(&old, 0..SEALED_UNTIL, &[3]).await.unwrap();
        let predecessor = Some(Predecessor { epoch: 0, cut: EpochCut::Time(10), ids_from: EXPIRY });
        let epoch = Epoch { number: 1, predecessor, ..Epoch::first([IdRange::ALL]) };
        for site in &sites.0 {
            site.open().await.begin_epoch(&epoch).await.unwrap();
        }
        let node = node_in_epoch(1, &sites.0.each_ref().map(|site| site.store.clone()), 1).await;
        let start = StreamCursor::origin(LEDGER, 1, IdRange::ALL, 0);
        append(&node, writer(1), start, 0).await.unwrap();

        let wanted = id(1, 3, EXPIRY);
        let mut paths = files_below(&sites.paths(&names::ids(0))[store]);
        paths.retain(|path| fs::read(path).unwrap().windows(32).any(|it| it == wanted.0));
        paths.extend([origin(), start].map(|it| sites.paths(&names::segment(&it))[store].clone()));
        let contents = || Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        let (sound, mut restored) = (contents(), 0);
        paths.iter().for_each(|path| damage_row(path, &wanted));

        for folder in node.scrub_folders(&[IdRange::ALL]).await.unwrap() {
            // Each step goes by the record that the one before has left in the stores.
            for now in START.. {
                let mut scrub = node.resume_scrub(folder, now).await.unwrap();
                let step = scrub.step(&node, now, LIMIT_S).await.unwrap();
                restored += step.restored.len();
                if step.has_ended_pass {
                    break;
                }
            }
        }
        assert_eq!(restored, 3);
        assert!(contents() == sound);
    }
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

/// Each step is taken by another node, which has just started, and as late as the step before allows.
#[tokio::test]
async fn each_file_is_read_within_the_limit_whatever_the_size_and_however_often_nodes_restart() {
    for count in [1, 20, 70] {
        let ((sites, names), mut now) = (with_segments(count).await, START);
        for _round in 0..3 {
            let (damaged_at, mut unrestored) = (now, count);
            (0..count).for_each(|segment| damage(&sites, &names, segment, segment % 2));
            while unrestored > 0 {
                assert!(now - damaged_at <= LIMIT_S, "{unrestored} of {count} files are overdue");
                let node = sites.node(rand::random_range(1..4)).await;
                let mut scrub = scrub_of_stream(&node, now).await;
                assert!(now - scrub.all_read_since() <= LIMIT_S, "there would be an alarm");
                let step = scrub.step(&node, now, LIMIT_S).await.unwrap();
                unrestored -= step.restored.len();
                now += step.time_allowed.as_secs().max(1);
            }
        }
    }
}

#[tokio::test]
async fn a_folder_that_has_fallen_behind_says_so_through_restarts_and_is_read_without_a_pause() {
    let ((sites, _), late) = (with_segments(20).await, START + 2 * LIMIT_S);
    let node = sites.node(1).await;
    scrub_of_stream(&node, START).await.step(&node, START, LIMIT_S).await.unwrap();
    for _step in 0..20 {
        let mut scrub = scrub_of_stream(&node, late).await;
        if scrub.all_read_since() != START {
            return assert_eq!(scrub.all_read_since(), late);
        }
        assert!(scrub.step(&node, late, LIMIT_S).await.unwrap().time_allowed.is_zero());
    }
    panic!("it never caught up");
}

#[tokio::test]
async fn a_file_that_no_store_has_sound_is_remembered_and_holds_up_no_other() {
    let (sites, names) = with_segments(20).await;
    let (node, sound) = (sites.node(1).await, fs::read(&sites.paths(&names[0])[0]).unwrap());
    [(0, 0), (0, 1), (19, 1)].into_iter().for_each(|(segment, store)| damage(&sites, &names, segment, store));
    let mut restored = Vec::new();
    for now in START..START + 10 {
        restored.extend(scrub_of_stream(&node, now).await.step(&node, now, LIMIT_S).await.unwrap().restored);
    }
    assert_eq!(restored, [names[19].clone()]);

    let mut scrub = scrub_of_stream(&node, START + 10).await;
    scrub.step(&node, START + 10, LIMIT_S).await.unwrap();
    assert!(scrub.fault().unwrap().contains(&names[0]) && scrub.all_read_since() == START);
    fs::write(&sites.paths(&names[0])[0], sound).unwrap();
    assert_eq!(scrub.step(&node, START + 10, LIMIT_S).await.unwrap().restored, [names[0].clone()]);
    assert!(scrub.fault().is_none() && scrub.all_read_since() > START);
}

#[tokio::test]
async fn an_unmount_in_a_pass_is_no_damage_and_has_no_file_skipped() {
    let (sites, names) = with_segments(60).await;
    let old = sites.node(1).await;
    let end = old.segment_holding(0, 0, 599, 600).await.unwrap().unwrap().header().end;
    let predecessor = Some(Predecessor { epoch: 0, cut: EpochCut::Time(1_000), ids_from: EXPIRY });
    for site in &sites.0 {
        let archive = site.open().await;
        archive.close_stream(end, 1_000).await.unwrap();
        let epoch = Epoch { number: 1, predecessor: predecessor.clone(), ..Epoch::first([IdRange::ALL]) };
        archive.begin_epoch(&epoch).await.unwrap();
    }
    let node = node_in_epoch(1, &sites.0.each_ref().map(|site| site.store.clone()), 1).await;
    damage(&sites, &names, 50, 0);
    let mut scrub = scrub_of_stream(&node, START).await;
    scrub.step(&node, START, LIMIT_S).await.unwrap();

    let away = tempfile::tempdir().unwrap();
    fs::rename(&sites.0[1].root, &away).unwrap();
    for _ in 0..10 {
        _ = scrub.step(&node, START, LIMIT_S).await;
        assert_eq!(scrub.fault(), None);
    }
    fs::rename(&away, &sites.0[1].root).unwrap();
    let mut restored = Vec::new();
    loop {
        let step = scrub.step(&node, START, LIMIT_S).await.unwrap();
        restored.extend(step.restored);
        if step.has_ended_pass {
            return assert_eq!(restored, [names[50].clone()]);
        }
    }
}

#[tokio::test]
async fn every_folder_belongs_to_one_shard_however_the_shards_are_split() {
    let (sites, _) = with_segments(1).await;
    let node = sites.node(1).await;
    let halves = [IdRange { first: 0, last: 99 }, IdRange { first: 100, last: u32::MAX }];
    let mut folders = node.scrub_folders(&halves[..1]).await.unwrap();
    folders.extend(node.scrub_folders(&halves[1..]).await.unwrap());
    assert_eq!((folders.len(), &folders), (2, &node.scrub_folders(&[IdRange::ALL]).await.unwrap()));
}
