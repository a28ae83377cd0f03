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

/// A worker's scrub of one folder, and a node that acts on it.
pub struct Pair<'a> {
    pub node: &'a Mirrors,
    pub stores: ScrubbedStores,
    pub scrub: Scrub,
    pub restored: Vec<String>,
    /// Why the node could not repair some suspect at the last step.
    pub fault: Option<String>,
}

impl<'a> Pair<'a> {
    /// The streams come first among an epoch's folders.
    pub async fn new(node: &'a Mirrors, stores: Vec<Store>, folder: usize, now: u64) -> Self {
        let stores = ScrubbedStores::open(stores).await.unwrap();
        let scrub = Scrub::resume(&stores, stores.folders().await.unwrap()[folder], now).await.unwrap();
        Self { node, stores, scrub, restored: Vec::new(), fault: None }
    }

    pub async fn step(&mut self, now: u64) -> Result<ScrubStep> {
        let step = self.scrub.step(&self.stores, now, LIMIT_S).await;
        self.fault = None;
        for name in self.scrub.suspects() {
            match self.node.restore(name).await {
                Ok(has_restored) => self.restored.extend(has_restored.then(|| name.clone())),
                Err(error) if error.is_outage() => {}
                Err(error) => self.fault = Some(error.to_string()),
            }
        }
        step
    }
}

pub fn stores_of(sites: &Sites) -> Vec<Store> {
    sites.0.iter().map(|site| site.store.clone()).collect()
}

async fn count_folders(sites: &Sites) -> usize {
    ScrubbedStores::open(stores_of(sites)).await.unwrap().folders().await.unwrap().len()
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

        for folder in 0..count_folders(&sites).await {
            let mut pair = Pair::new(&node, stores_of(&sites), folder, START).await;
            while !pair.step(START).await.unwrap().has_ended_pass {}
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

        for folder in 0..count_folders(&sites).await {
            // Each step goes by the record that the one before has left in the stores.
            for now in START.. {
                let mut pair = Pair::new(&node, stores_of(&sites), folder, now).await;
                let step = pair.step(now).await.unwrap();
                restored += pair.restored.len();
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

/// Each step is taken by another worker, which has just started, and as late as the step before allows.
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
                let mut pair = Pair::new(&node, stores_of(&sites), 0, now).await;
                assert!(now - pair.scrub.all_read_since() <= LIMIT_S, "there would be an alarm");
                let step = pair.step(now).await.unwrap();
                unrestored -= pair.restored.len();
                now += step.time_allowed.as_secs().max(1);
            }
        }
    }
}

#[tokio::test]
async fn a_folder_that_has_fallen_behind_says_so_through_restarts_and_is_read_without_a_pause() {
    let ((sites, _), late) = (with_segments(20).await, START + 2 * LIMIT_S);
    let node = sites.node(1).await;
    Pair::new(&node, stores_of(&sites), 0, START).await.step(START).await.unwrap();
    for _step in 0..20 {
        let mut pair = Pair::new(&node, stores_of(&sites), 0, late).await;
        if pair.scrub.all_read_since() != START {
            return assert_eq!(pair.scrub.all_read_since(), late);
        }
        assert!(pair.step(late).await.unwrap().time_allowed.is_zero());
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
        let mut pair = Pair::new(&node, stores_of(&sites), 0, now).await;
        pair.step(now).await.unwrap();
        restored.extend(pair.restored);
    }
    assert_eq!(restored, [names[19].clone()]);

    let mut pair = Pair::new(&node, stores_of(&sites), 0, START + 10).await;
    pair.step(START + 10).await.unwrap();
    assert!(pair.fault.as_ref().unwrap().contains(&names[0]) && pair.scrub.all_read_since() == START);
    fs::write(&sites.paths(&names[0])[0], sound).unwrap();
    for _repair_and_see_it in 0..2 {
        pair.step(START + 10).await.unwrap();
    }
    assert_eq!(pair.restored, [names[0].clone()]);
    assert!(pair.fault.is_none() && pair.scrub.all_read_since() > START);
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
    let mut pair = Pair::new(&node, stores_of(&sites), 0, START).await;
    pair.step(START).await.unwrap();

    let away = tempfile::tempdir().unwrap();
    fs::rename(&sites.0[1].root, &away).unwrap();
    for _ in 0..10 {
        _ = pair.step(START).await;
        assert_eq!((&pair.fault, pair.scrub.suspects().count()), (&None, 0));
    }
    fs::rename(&away, &sites.0[1].root).unwrap();
    while !pair.step(START).await.unwrap().has_ended_pass {}
    assert_eq!(pair.restored, [names[50].clone()]);
}

#[tokio::test]
async fn a_pass_waits_for_the_nodes_and_skips_nothing_however_many_files_are_damaged() {
    let (sites, names) = with_segments(100).await;
    (0..100).for_each(|segment| damage(&sites, &names, segment, 0));
    let (node, damaged) = (sites.node(1).await, fs::read(&sites.paths(&names[0])[0]).unwrap());
    let mut pair = Pair::new(&node, stores_of(&sites), 0, START).await;
    for _ in 0..20 {
        assert!(!pair.scrub.step(&pair.stores, START, LIMIT_S).await.unwrap().has_ended_pass);
    }
    assert!(pair.scrub.is_held_up());
    assert_eq!(fs::read(&sites.paths(&names[0])[0]).unwrap(), damaged, "a worker repairs nothing");
    while !pair.step(START).await.unwrap().has_ended_pass {}
    assert_eq!(pair.restored, names);
}

#[tokio::test]
async fn every_sealed_file_is_in_one_folder() {
    let sites = Sites::new().await;
    let node = sites.node(1).await;
    seal(&node, 0..SEALED_UNTIL, &[]).await.unwrap();
    for start in (0..80).map(|it| SEALED_UNTIL + it * PERIOD) {
        seal(&node, start..start + PERIOD, &[]).await.unwrap();
    }
    let sealed = &sites.paths(&names::ids(0))[1];
    let (count, mut suspects) = (files_below(sealed).len(), 0);
    fs::remove_dir_all(sealed).unwrap();
    for folder in 0..count_folders(&sites).await {
        let Pair { mut scrub, stores, .. } = Pair::new(&node, stores_of(&sites), folder, START).await;
        while !scrub.step(&stores, START, LIMIT_S).await.unwrap().has_ended_pass {}
        assert!(scrub.suspects().count() < count / 4);
        suspects += scrub.suspects().count();
    }
    assert_eq!(suspects, count);
}

#[tokio::test]
async fn the_reports_together_are_as_old_as_a_worker_that_is_absent_or_has_had_another_part() {
    let sites = Sites::new().await;
    let (stores, archive) = (ScrubbedStores::open(stores_of(&sites)).await.unwrap(), sites.0[1].open().await);
    // Times count from the ledger's founding, which is at 1.
    let before = u64::from(archive.ledger().founded()) - 1;
    let since_after = async |worker, workers, since: u64| {
        let all_read_since = before + since;
        ScrubReport { workers, all_read_since, suspects: [].into() }.write(&stores, worker).await.unwrap();
        ScrubReport::read_all(&archive).await.unwrap().all_read_since - before
    };
    assert_eq!(since_after(1, 2, 5).await, 1);
    assert_eq!(since_after(0, 2, 7).await, 5);
    assert_eq!(since_after(0, 3, 8).await, 1);
    assert_eq!(since_after(0, 1, 9).await, 9);
}
