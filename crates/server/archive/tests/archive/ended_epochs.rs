//! What an ended epoch leaves behind stays in every store, or is reported.

use std::fs;

use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::mirrors::{Sites, append, flip_a_bit, node_in_epoch, writer};
use crate::scrub::{Pair, stores_of};
use crate::support::*;

/// A node of epoch 1, and the names of the three segments of epoch 0.
async fn after_an_upgrade(sites: &Sites, opening: Option<Opening>) -> (Mirrors, Vec<String>) {
    let (old, mut end, mut segments) = (sites.node(1).await, origin(), Vec::new());
    for _ in 0..3 {
        segments.push(names::segment(&end));
        end = append(&old, writer(1), end, 0).await.unwrap();
    }
    let predecessor = Some(Predecessor { epoch: 0, cut: EpochCut::Time(100), ids_from: EXPIRY });
    let epoch = Epoch { number: 1, predecessor, opening, ..Epoch::first([IdRange::ALL]) };
    for site in &sites.0 {
        let archive = site.open().await;
        archive.close_stream(end, 100).await.unwrap();
        archive.begin_epoch(&epoch).await.unwrap();
        let notes = UpgradeFiles { store: site.store.clone(), ledger: LEDGER };
        assert!(notes.create(UpgradeNote::Genesis, b"the genesis").await.unwrap());
        RestoreClaims::of(&site.store, 1).make("plan", "{}".into()).await.unwrap();
    }
    let stores = sites.0.each_ref().map(|site| site.store.clone());
    assert!(Founder { ledger: LEDGER, epoch: 1, name: "a" }.claim(&stores, 7).await.unwrap());
    (node_in_epoch(1, &stores, 1).await, segments)
}

#[tokio::test]
async fn a_store_that_passes_its_comparison_has_every_file_but_those_that_are_anothers_own() {
    let sites = Sites([TestArchive::s3().await, TestArchive::directory().await]);
    let (node, _) = after_an_upgrade(&sites, None).await;
    let checked = [names::idle_mark(0, 0), names::founder(1, "a"), "upgrade/genesis".into()];
    for name in checked.iter().map(String::as_str).chain(["restores/000001/plan.json"]) {
        fs::remove_file(&sites.paths(name)[1]).unwrap();
    }
    let new_kinds = ["epochs/000001/new", "epochs/000001/kind/of/file"];
    let own = [
        "epochs/000001/witnesses/w.marks",
        "restores/000002/withdrawn.json",
        "accept-loss",
        "private/letter",
    ];
    for [path, _] in new_kinds.into_iter().chain(own).map(|name| sites.paths(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "text").unwrap();
    }
    let (comparison, is_clean) = node.vet_new_stores().await.unwrap();
    assert!(is_clean);
    assert_eq!(comparison.restored.len(), 6, "{comparison:?}");
    assert!(own.iter().all(|name| !sites.paths(name)[1].exists()));

    for name in checked {
        let [sound, damaged] = sites.paths(&name);
        flip_a_bit(&damaged);
        assert_eq!(sites.0[1].open().await.damaged_files().await.unwrap().len(), 1);
        assert_eq!(node.mend_side_files().await.unwrap().restored, [name]);
        assert_eq!(fs::read(damaged).unwrap(), fs::read(sound).unwrap());
    }
}

#[tokio::test]
async fn the_scrub_reports_any_segment_of_an_ended_epoch_that_every_store_has_lost_until_it_is_back() {
    let sites = Sites::new().await;
    let (node, segments) = after_an_upgrade(&sites, None).await;
    let mut pair = Pair::new(&node, stores_of(&sites), 0, 0).await;
    let mut fault = async || {
        for _ in 0..6 {
            pair.step(0).await.unwrap();
        }
        pair.fault.clone()
    };
    for name in segments {
        assert_eq!(fault().await, None);
        let paths = sites.paths(&name);
        let file = fs::read(&paths[0]).unwrap();
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        assert!(fault().await.is_some_and(|fault| fault.contains(&name)), "{name}");
        fs::write(&paths[0], file).unwrap();
    }
}

#[tokio::test]
async fn a_copy_takes_an_idle_mark_from_the_store_that_has_it_sound() {
    let sites = Sites::new().await;
    let (node, _) = after_an_upgrade(&sites, None).await;
    let (name, sound) = (names::idle_mark(0, 0), node.idle_mark_in(0, 0).await.unwrap());
    let sources = [sites.0[0].open().await, sites.0[1].open().await];
    for (path, is_sound_anywhere) in sites.paths(&name).iter().zip([true, false]) {
        flip_a_bit(path);
        let folder = tempfile::tempdir().unwrap();
        let target = Store::directory(folder.path()).unwrap();
        Copier::of(&sources).fill(&target, None, || ()).await.unwrap();
        let copy = Archive::open(target, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
        assert_eq!(copy.idle_mark(0).await.ok(), is_sound_anywhere.then_some(sound));
    }
}

#[tokio::test]
async fn a_stream_that_the_first_release_closed_stays_closed_if_an_old_node_wakes() {
    let sites = Sites::new().await;
    let opening = Opening { time: 100, shards: vec![OpeningShard::default()], ..Opening::default() };
    let (node, _) = after_an_upgrade(&sites, Some(opening)).await;
    assert!(node.mend_side_files().await.unwrap().restored.is_empty());
    let closing = node.idle_mark_in(0, 0).await.unwrap().unwrap();
    for site in &sites.0 {
        assert_eq!(site.open().await.append(closing.at, Vec::new(), 99).await.unwrap(), Appended::Idle);
    }
    assert_eq!(node.mend_side_files().await.unwrap().restored, [names::idle_mark(0, 0)]);
    for site in &sites.0 {
        assert_eq!(site.open().await.idle_mark(0).await.unwrap(), Some(closing));
    }
}
