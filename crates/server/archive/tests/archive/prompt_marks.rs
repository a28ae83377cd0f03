//! Exchanges of marks that can do without some stores, as those of a leader with every voter can.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all, join3};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::time::{Instant, sleep};
use tollgate_archive::*;
use tollgate_topology::{IdRange, Incarnation, Marks, NodeId};

use crate::marks::{WRITER, marks};
use crate::mirrors::{Sites, node_on};
use crate::support::*;

const OWN: (NodeId, Incarnation) = (WRITER, Incarnation(1));

/// How many milliseconds it took, and whether every store took part.
async fn exchange(node: &Mirrors, index: u64) -> (u128, bool) {
    let began = Instant::now();
    let (_, is_from_every_store) =
        node.exchange_marks_promptly(OWN, &marks(index, index, 0), &[]).await.unwrap();
    (began.elapsed().as_millis(), is_from_every_store)
}

/// A node, and its links to the two stores.
async fn node_with_links() -> (Mirrors, [Arc<ThrottledStore<InMemory>>; 2]) {
    let links = [(); 2].map(|()| Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default())));
    let stores = links.clone().map(|link| Store::new(link));
    for store in &stores {
        let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD };
        Archive::create(store, manifest, &[IdRange::ALL]).await.unwrap();
    }
    (node_on(1, &stores).await, links)
}

#[tokio::test(start_paused = true)]
async fn a_slower_store_is_waited_for_and_one_that_hangs_only_once() {
    let (node, links) = node_with_links().await;
    let delay =
        |store: usize, ms| links[store].config_mut(|it| it.wait_put_per_call = Duration::from_millis(ms));

    // The first write also registers the node.
    exchange(&node, 0).await;
    delay(1, 200);
    assert_eq!(exchange(&node, 1).await, (200, true));
    delay(1, 20_000);
    assert_eq!([exchange(&node, 2).await, exchange(&node, 3).await], [(350, false), (0, false)]);

    delay(1, 0);
    node.stores()[1].raise_marks(OWN, &Marks::default()).await.unwrap();
    assert_eq!(exchange(&node, 4).await, (0, true));

    // The store that was late is tried when the other hangs in turn.
    delay(1, 20_000);
    exchange(&node, 5).await;
    delay(0, 20_000);
    delay(1, 0);
    assert_eq!([exchange(&node, 6).await, exchange(&node, 7).await], [(400, false), (0, false)]);
}

/// The requests of the first `hang_ms` get no answer for 20 s, as on connections that have broken. Later ones are answered at once.
async fn break_connections(
    links: &[Arc<ThrottledStore<InMemory>>],
    hang: fn(&mut ThrottleConfig),
    hang_ms: u64,
) {
    links.iter().for_each(|link| link.config_mut(hang));
    sleep(Duration::from_millis(hang_ms)).await;
    links.iter().for_each(|link| link.config_mut(|it| *it = ThrottleConfig::default()));
}

const HUNG: Duration = Duration::from_secs(20);
const HANGS: [fn(&mut ThrottleConfig); 3] =
    [|it| it.wait_get_per_call = HUNG, |it| it.wait_put_per_call = HUNG, |it| it.wait_list_per_call = HUNG];

/// After half a second the lane would take the archive to be out, and answer without marks.
#[tokio::test(start_paused = true)]
async fn requests_that_hang_beside_working_stores_do_not_make_an_exchange_late() {
    for hang in HANGS {
        let (node, links) = node_with_links().await;
        exchange(&node, 0).await;
        assert_eq!(join(break_connections(&links, hang, 1), exchange(&node, 1)).await.1, (200, true));
        // The end of a long outage is noticed as soon.
        assert_eq!(join(break_connections(&links, hang, 5_001), exchange(&node, 2)).await.1, (5_200, true));
        assert!(node.read_marks(WRITER).await.unwrap().covers(&marks(2, 2, 0)));
    }
}

/// Exchanges wait for the regular write, since they share its files.
#[tokio::test(start_paused = true)]
async fn a_regular_write_that_hangs_beside_a_working_store_does_not_make_an_exchange_late() {
    for hang in HANGS {
        let (node, links) = node_with_links().await;
        exchange(&node, 0).await;
        let own = marks(1, 1, 0);
        let regular = join_all(node.stores().iter().map(|store| store.raise_marks(OWN, &own)));
        let (.., took) = join3(break_connections(&links, hang, 1), regular, exchange(&node, 2)).await;
        assert_eq!(took, (200, true));
    }
}

/// An exchange deletes old files if there have been many writes since the regular tidying.
#[tokio::test(start_paused = true)]
async fn a_deletion_that_hangs_beside_a_working_store_does_not_make_an_exchange_late() {
    let (node, links) = node_with_links().await;
    let mut longest = 0;
    for index in 0..200 {
        let hang = break_connections(&links, |it| it.wait_delete_per_call = HUNG, 1);
        longest = longest.max(join(hang, exchange(&node, index)).await.1.0);
    }
    assert_eq!(longest, 200);
}

/// The first request of a write may reach the store long after the second, and put back a file that has been deleted since.
#[tokio::test(start_paused = true)]
async fn a_write_that_arrives_late_lowers_no_mark() {
    let (node, links) = node_with_links().await;
    exchange(&node, 1).await;
    let mut late = Vec::new();
    for link in &links {
        let folder = names::marks(0, WRITER).into();
        let file = link.list(Some(&folder)).next().await.unwrap().unwrap().location;
        late.push((link, link.get(&file).await.unwrap().bytes().await.unwrap(), file));
    }
    for index in 2..6 {
        for store in node.stores() {
            store.raise_marks(OWN, &marks(index, index, 0)).await.unwrap();
        }
    }
    for (link, bytes, file) in late {
        link.put_opts(&file, bytes.into(), PutMode::Create.into()).await.unwrap();
    }
    assert!(node.read_marks(WRITER).await.unwrap().covers(&marks(5, 5, 0)));
    assert_eq!(exchange(&node, 6).await, (0, true));
}

/// The lane's other shards wait for this exchange too, and must not take its length for an outage.
#[tokio::test(start_paused = true)]
async fn an_exchange_that_needs_every_store_tells_of_the_first_and_waits_once_for_one_that_hangs() {
    let (node, links) = node_with_links().await;
    let delay = |ms| links[1].config_mut(|it| it.wait_put_per_call = Duration::from_millis(ms));
    let needing_all = async |index| {
        let (began, told, own) = (Instant::now(), Cell::new(None), marks(index, index, 0));
        let tell = || told.set(Some(began.elapsed().as_millis()));
        let exchange = node.exchange_marks_and_tell(OWN, &own, &[], Duration::from_secs(3), tell);
        let (_, is_from_every_store) = exchange.await.unwrap();
        assert_eq!(told.get(), Some(0));
        (began.elapsed().as_millis(), is_from_every_store)
    };
    exchange(&node, 0).await;
    delay(2_000);
    assert_eq!([needing_all(1).await, needing_all(2).await], [(2_000, true); 2]);
    delay(20_000);
    assert_eq!([needing_all(3).await, needing_all(4).await], [(3_000, false), (0, false)]);
    delay(2_000);
    node.stores()[1].raise_marks(OWN, &Marks::default()).await.unwrap();
    assert_eq!(needing_all(5).await, (2_000, true));
}

/// The later life of the machine has replaced the probes that its memory names.
#[tokio::test]
async fn a_reverted_machine_can_read_its_lost_marks_before_it_has_confirmed_a_store_again() {
    let sites = Sites::new().await;
    let (reverted, later) = (sites.node(1).await, sites.node(1).await);
    exchange(&later, 5).await;
    reverted.stores().iter().for_each(Mirror::distrust);
    assert!(reverted.exchange_marks_promptly(OWN, &marks(5, 6, 0), &[]).await.is_err());
    assert_eq!(reverted.readable_marks(&[WRITER]).await, marks(5, 5, 0));
}

#[tokio::test(start_paused = true)]
async fn a_rejoin_comes_to_read_a_slow_store_and_is_not_held_up_by_one_that_hangs() {
    let (node, links) = node_with_links().await;
    exchange(&node, 1).await;
    let read = async |seconds| {
        links[1].config_mut(|it| it.wait_get_per_call = Duration::from_secs(seconds));
        let (began, mut given) = (Instant::now(), None);
        node.give_marks(WRITER, |marks| {
            given = marks.map(|it| (began.elapsed().as_millis(), it.lacks_a_store))
        })
        .await;
        given.unwrap()
    };
    assert_eq!([read(600).await, read(600).await], [(500, true); 2]);
    assert_eq!([read(4).await, read(4).await], [(500, true), (4_000, false)]);
}
