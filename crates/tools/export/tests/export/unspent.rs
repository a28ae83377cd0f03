//! Reading the coins from the streams alone.

use std::fs;

use tollgate_export::{Error, Limits, Unspent};
use tollgate_payment::Draft;
use tollgate_topology::{FineRange, IdRange};

use crate::support::*;

#[tokio::test]
async fn the_coins_at_any_time_need_no_export_and_follow_splits() {
    let mut model = Model::new(1).await;
    model.pay(300).await;
    assert!(model.shards() > 3);
    let before = files(model.folder.path());
    assert_eq!(model.source().await.lowest_watermark().await.unwrap(), model.now);
    for time in [0, START + SECOND - 1, START + SECOND, START + 123 * SECOND, model.now] {
        model.assert_read_at(time).await;
    }
    assert_eq!(files(model.folder.path()), before, "nothing is left in the archive or the scratch folder");
}

#[tokio::test]
async fn a_range_has_exactly_its_coins_even_if_one_payment_spans_groups_and_files() {
    let mut model = Model::new(1).await;
    for _ in 0..8 {
        let mint = Draft::mint(0, (1..2000).map(|amount| model.output(amount)).collect());
        model.accept(model.sign(&mint));
    }
    model.pay(50).await;
    let limits = Limits { file_rows: 5000, tasks: 1, ..Limits::default() };
    let unspent = Unspent::at(&model.source().await, model.now, model.folder.path(), limits).await.unwrap();
    let all = model.coins_at(model.now);
    for prefix in model.history[..8].iter().map(|it| it.1.id().prefix()) {
        for (first, last) in [(prefix, prefix), (0, prefix - 1), (prefix + 1, u32::MAX)] {
            let range = IdRange { first, last };
            let expected = Vec::from_iter(all.iter().copied().filter(|it| range.contains(&it.coin.payment)));
            let unspent = unspent.clone();
            assert_eq!(
                tokio::spawn(async move { read(&unspent, range).await }).await.unwrap().unwrap(),
                expected
            );
        }
    }
}

#[tokio::test]
async fn a_time_above_the_lowest_watermark_is_refused() {
    let mut model = Model::new(1).await;
    model.pay(20).await;
    // The new shard has uploaded nothing, so only the split tells of it.
    model.split(0);
    let split = model.now;
    model.now += SECOND;
    for shard in 0..model.shards() - 1 {
        model.upload(shard).await;
    }
    let source = model.source().await;
    assert_eq!(source.lowest_watermark().await.unwrap(), split);
    let refused = Unspent::at(&source, split + 1, model.folder.path(), SMALL).await.err();
    assert!(
        matches!(refused, Some(Error::Incomplete { watermark, .. }) if watermark == split),
        "{refused:?}"
    );
}

#[tokio::test]
async fn an_epoch_keeps_what_its_cut_keeps_and_what_it_carries() {
    let mut model = Model::new(1).await;
    for _ in 0..2 {
        model.pay(80).await;
        model.restore(model.now - 30 * SECOND, 10).await;
        model.assert_read_at(model.now).await;
    }
    model.pay(20).await;
    model.assert_read_at(model.now).await;
    assert_eq!(model.unspent(model.now).await.totals().payments, 140);
}

#[tokio::test]
async fn each_segment_is_read_from_the_store_that_has_it_sound() {
    let mut model = Model::new(2).await;
    model.pay(100).await;
    let (first, second) = (model.segments(0), model.segments(1));
    damage(&first[0]);
    fs::remove_file(&first[1]).unwrap();
    fs::remove_file(&second[2]).unwrap();
    model.assert_read_at(model.now).await;
    assert_eq!(
        model.unspent(model.now).await.tally(FineRange::ALL).await.unwrap(),
        tally(&model.coins_at(model.now))
    );

    fs::remove_file(&second[0]).unwrap();
    let refused =
        Unspent::at(&model.source().await, model.now, model.folder.path(), SMALL).await.err().unwrap();
    assert!(refused.to_string().contains("is damaged"), "{refused}");
}

#[tokio::test]
async fn a_restores_source_never_takes_a_stores_outage_for_absence() {
    let mut model = Model::new(2).await;
    model.pay(20).await;
    let (first, away) = (model.archives().await[0].roots()[0], model.root(0).with_extension("away"));
    fs::remove_file(model.root(1).join(tollgate_archive::names::segment(&first))).unwrap();
    let source = tollgate_export::Source::open_all(model.stores.clone(), None).await.unwrap();

    fs::rename(model.root(0), &away).unwrap();
    assert!(source.segment_at(&first).await.is_err());
    fs::rename(&away, model.root(0)).unwrap();
    assert!(source.segment_at(&first).await.unwrap().is_some());
}
