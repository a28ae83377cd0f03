//! What a restore asks of the stores and of its own process, which must stay small however large the ledger and its crew are.

use std::fs;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_archive::{Store, names};
use tollgate_export::*;
use tollgate_payment::Draft;

use crate::crews::{EVERY_ID, eighths, helped};
use crate::support::*;

const FOR_EVER: Duration = Duration::from_secs(1 << 20);

/// One more handle on a store, which counts only its own calls.
fn handle(model: &Model, store: usize) -> Store {
    Store::directory(&model.root(store)).unwrap()
}

async fn crew_in(model: &Model, store: &Store, count: usize, patience: Duration) -> Crew {
    let source = Source::open_all(vec![store.clone()], None).await.unwrap();
    Crew::new(&source, Worker { count, patience, ..Worker::ALONE }, model.folder.path(), SMALL).await.unwrap()
}

/// Gives each of the two streams about so many more segments.
async fn lengthen(model: &mut Model, segments: usize) {
    for _ in 0..segments {
        for _ in 0..8 {
            let output = model.output(1);
            model.accept(model.sign(&Draft::mint(0, vec![output])));
        }
        model.upload_all().await;
    }
}

/// Leaves an outline with a run for every few spends, and begins the next epoch.
async fn restore_with_many_runs(model: &mut Model) -> u64 {
    model.pay(300).await;
    let limits = Limits { buffer_bytes: 512, ..SMALL };
    let crew = Crew::new(&model.source().await, Worker::ALONE, model.folder.path(), limits).await.unwrap();
    crew.publish(&crew.outline(model.now).await.unwrap(), model.stores.clone()).await.unwrap();
    model.restore(model.now, 0).await;
    files(&model.root(0).join("exports/coins")).len() as u64
}

/// As a restored node loads the lower half of the IDs.
async fn load_four_shards(model: &Model, stores: Vec<Store>) {
    let source = Source::open(stores, None).await.unwrap().as_reader(0);
    let (slice, limits) = (Slice { ranges: eighths()[..4].into(), window: None }, Limits::default());
    let unspent = Unspent::of_slice(&source, model.now, slice, model.folder.path(), limits).await.unwrap();
    for &range in &eighths()[..4] {
        let mut coins = model.coins_at(model.now);
        coins.retain(|it| range.contains(&it.coin.payment));
        assert_eq!(read(&unspent, range).await.unwrap(), coins);
    }
}

#[tokio::test]
async fn a_node_opens_each_of_many_files_of_spends_once_for_all_its_shards() {
    let mut model = Model::new(1).await;
    let (runs, store) = (restore_with_many_runs(&mut model).await, handle(&model, 0));
    load_four_shards(&model, vec![store.clone()]).await;
    let (reads, segments) = (store.traffic().reads, model.segments(0).len() as u64);
    assert!(
        runs > 64 && reads <= 2 * runs + segments + 20,
        "{reads} reads of {runs} runs and {segments} segments"
    );
}

#[tokio::test(start_paused = true)]
async fn spends_are_not_given_up_while_the_only_store_that_has_them_refuses() {
    let mut model = Model::new(2).await;
    restore_with_many_runs(&mut model).await;
    fs::remove_dir_all(model.root(1).join("exports/coins")).unwrap();
    // Without the spends, it would need every stream.
    (0..2).for_each(|it| fs::remove_dir_all(model.root(it).join(names::stream(0, 1 << 31))).unwrap());
    let (coins, away) = (model.root(0).join("exports/coins"), model.folder.path().join("away"));
    fs::rename(&coins, &away).unwrap();
    fs::write(&coins, "every read below this fails").unwrap();
    let recover = async {
        sleep(Duration::from_secs(15)).await;
        fs::remove_file(&coins).and_then(|()| fs::rename(&away, &coins)).unwrap();
    };
    tokio::join!(load_four_shards(&model, model.stores.clone()), recover);
}

#[tokio::test]
async fn the_command_follows_only_its_share_of_the_streams_and_only_once() {
    let mut model = Model::new(1).await;
    lengthen(&mut model, 100).await;
    let store = handle(&model, 0);
    let crew = crew_in(&model, &store, 2, FOR_EVER).await;
    for most in [150, 20] {
        let before = store.traffic().reads;
        assert_eq!(helped(&model, &[1], crew.lowest_stream_watermark()).await.unwrap(), model.now);
        assert!(store.traffic().reads - before < most, "{}", store.traffic().reads - before);
    }
}

#[tokio::test]
async fn workers_follow_no_stream_through_a_store_that_the_command_does_without() {
    let mut model = Model::new(2).await;
    lengthen(&mut model, 5).await;
    let of_worker = files(&model.root(0).join(names::stream(0, 1 << 31)));
    fs::remove_file(of_worker.iter().nth(2).unwrap()).unwrap();
    let store = handle(&model, 0);
    let alone = crew_in(&model, &store, 1, FOR_EVER).await.lowest_stream_watermark().await.unwrap();
    let crew = crew_in(&model, &store, 2, FOR_EVER).await;
    assert_eq!(helped(&model, &[1], crew.lowest_stream_watermark()).await.unwrap(), alone);
    assert!(alone < model.now);
}

#[tokio::test(start_paused = true)]
async fn the_command_waits_for_an_absent_worker_only_once() {
    const PATIENCE: Duration = Duration::from_secs(600);
    let mut model = Model::new(1).await;
    model.pay(50).await;
    let (crew, began) = (crew_in(&model, &model.stores[0], 2, PATIENCE).await, Instant::now());
    let outline = crew.outline(crew.lowest_stream_watermark().await.unwrap()).await.unwrap();
    crew.count(&outline, &eighths(), Vec::new(), EVERY_ID).await.unwrap();
    assert!((PATIENCE..PATIENCE * 3 / 2).contains(&began.elapsed()), "{:?}", began.elapsed());
}
