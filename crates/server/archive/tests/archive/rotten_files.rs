//! A store that keeps checksums fails every read of a damaged file, until the file is written again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tollgate_archive::{Archive, ArchiveManifest, Copier, Mirrors, Store, names};
use tollgate_topology::IdRange;

use crate::memory::{Faulty, in_memory};
use crate::mirrors::{append, node_on, writer};
use crate::scrub::Pair;
use crate::support::*;

/// Two stores with one segment, a node that has read nothing yet, and the segment's name.
async fn with_a_segment() -> ([Arc<Faulty>; 2], Mirrors, String) {
    let servers: [Arc<Faulty>; 2] = Default::default();
    let stores = servers.clone().map(|server| Store::new(server));
    for store in &stores {
        let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD };
        Archive::create(store, manifest, &[IdRange::ALL]).await.unwrap();
    }
    append(&node_on(1, &stores).await, writer(1), origin(), 0).await.unwrap();
    (servers, node_on(2, &stores).await, names::segment(&origin()))
}

#[tokio::test]
async fn a_read_that_meets_the_file_is_answered_and_has_it_restored() {
    let (servers, node, name) = with_a_segment().await;
    servers[0].rotten.lock().insert(name.clone());
    assert_eq!(node.fetch(&id(1, 3, EXPIRY), 3).await.unwrap(), Some(payment(1, 3, 3)));
    assert_eq!(node.restore_suspects().await, [name]);
    assert!(servers[0].rotten.lock().is_empty());
}

#[tokio::test]
async fn the_scrub_names_a_file_that_no_store_can_read_and_restores_it_once_one_can() {
    let (servers, node, name) = with_a_segment().await;
    servers.iter().for_each(|server| _ = server.rotten.lock().insert(name.clone()));
    let mut pair = Pair::new(&node, servers.clone().map(|it| Store::new(it)).into(), 0, 1).await;
    for now in 1..3 {
        pair.step(now).await.unwrap();
    }
    assert!(pair.fault.as_ref().unwrap().contains(&name));

    servers[1].rotten.lock().clear();
    pair.step(3).await.unwrap();
    assert_eq!(pair.restored, [name]);
    assert!(pair.fault.is_none() && servers[0].rotten.lock().is_empty());
}

#[tokio::test]
async fn a_scrub_whose_own_record_cannot_be_read_begins_again() {
    let (servers, node, name) = with_a_segment().await;
    servers[0].rotten.lock().extend([name.clone(), names::scrub("000000-00000000")]);
    let mut pair = Pair::new(&node, servers.map(|it| Store::new(it)).into(), 0, 1).await;
    pair.step(1).await.unwrap();
    assert_eq!(pair.restored, [name]);
}

#[tokio::test]
async fn a_small_file_that_cannot_be_read_is_mended_and_holds_up_no_comparison() {
    let (servers, node, _) = with_a_segment().await;
    let (mark, went_back) = (names::idle_mark(0, 0), names::went_back(0));
    for archive in node.stores().iter().map(|it| it.opened().unwrap()) {
        archive.close_stream(origin(), 1).await.unwrap();
        archive.note_went_back().await.unwrap();
    }
    servers[0].rotten.lock().extend([mark.clone(), went_back.clone()]);
    let (comparison, is_clean) = node.vet_new_stores().await.unwrap();
    assert_eq!((comparison.restored, is_clean), (vec![went_back, mark.clone()], true));

    servers[0].rotten.lock().extend([mark, names::MANIFEST.into()]);
    assert!(node.mend_side_files().await.unwrap_err().is_transient(), "no read works");
}

#[tokio::test]
async fn an_outage_is_not_taken_for_damage() {
    let (servers, node, name) = with_a_segment().await;
    servers[0].is_down.store(true, Relaxed);
    assert!(node.restore(&name).await.unwrap_err().is_transient());
}

#[tokio::test]
async fn a_store_whose_listings_are_late_is_refused() {
    let store = Store::new(Arc::new(Faulty { lists_late: true, ..Faulty::default() }));
    assert!(Archive::test_store(&store).await.unwrap_err().to_string().contains("listings"));
}

#[tokio::test]
async fn a_copy_fails_for_a_file_that_no_store_can_read_and_does_not_call_it_damaged() {
    let (servers, _, name) = with_a_segment().await;
    let open = |store: Store| Archive::open(store.with_only_proved_damage(), LEDGER, 0, Default::default());
    let sources =
        futures::future::try_join_all(servers.clone().map(|it| open(Store::new(it)))).await.unwrap();
    let target = in_memory();
    servers.iter().for_each(|server| _ = server.rotten.lock().insert(name.clone()));
    assert!(Copier::of(&sources).fill(&target, None, || ()).await.unwrap_err().is_transient());

    servers[1].rotten.lock().clear();
    Copier::of(&sources).fill(&target, None, || ()).await.unwrap();
    assert!(open(target).await.unwrap().segment_at(&origin()).await.unwrap().is_some());
}
