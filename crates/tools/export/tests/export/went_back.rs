//! A cluster that is started from a backup stores watermarks above payments that its newest disks upload later.

use tollgate_archive::{Copier, Depth, Store};
use tollgate_export::audit_history;
use tollgate_payment::{Draft, SignedPayment};
use tollgate_topology::IdRange;

use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum FalseWatermark {
    OfSegment,
    OfIdleStream,
    BeforeSplit,
}

fn mint_in(model: &mut Model, shard: usize) -> SignedPayment {
    let output = model.output(1);
    let mut mints = (1..).map(|count| model.sign(&Draft::mint(0, vec![output; count])));
    mints.find(|it| model.home_of(&it.id()) == shard).unwrap()
}

async fn ledger_with(watermark: FalseWatermark, is_exported: bool) -> Model {
    let mut model = Model::new(2).await;
    model.pay(20).await;
    if watermark == FalseWatermark::OfSegment {
        let in_backup = mint_in(&mut model, 0);
        model.accept(in_backup);
    }
    let stopped = model.now;
    model.now += 100 * SECOND;
    model.upload_all().await;
    if is_exported {
        model.exporter().await.export_now().await.unwrap();
    }

    model.now = stopped;
    let mut home = 0;
    if watermark == FalseWatermark::BeforeSplit {
        home = model.shards();
        model.split(0);
        model.upload(0).await;
    }
    let forgotten = mint_in(&mut model, home);
    model.accept(forgotten);
    model.now = stopped + 200 * SECOND;
    model.upload(home).await;
    model.upload(0).await;
    model
}

async fn assert_whole(model: &Model) {
    let source = model.source().await;
    let (cut, mut count) = (model.crew(1).await.lowest_stream_watermark().await.unwrap(), 0);
    source.visit_payments(IdRange::ALL, 0..=cut, |_| count += 1).await.unwrap();
    assert_eq!(count, model.history.len());
    model.assert_read_at(cut).await;
    let books = audit_history(&source, model.issuer.public(), model.folder.path(), SMALL).await.unwrap();
    assert_eq!(books.totals.payments, count as u64);
}

#[tokio::test]
async fn a_payment_below_a_false_watermark_is_read_before_and_after_a_restore() {
    for watermark in [FalseWatermark::OfSegment, FalseWatermark::OfIdleStream, FalseWatermark::BeforeSplit] {
        for is_exported in [false, true] {
            let mut model = ledger_with(watermark, is_exported).await;
            let archives = model.archives().await;
            archives[1].note_went_back().await.unwrap();
            assert_whole(&model).await;
            archives[1].survey(Depth::Headers).await.unwrap();

            std::fs::create_dir(model.root(2)).unwrap();
            model.stores = vec![Store::directory(&model.root(2)).unwrap()];
            Copier::of(&archives).fill(&model.stores[0], None, || ()).await.unwrap();
            model.restore(model.now - 100 * SECOND, 0).await;
            assert_whole(&model).await;
            let books = model.exporter().await.export_now().await.unwrap();
            assert_eq!(books.totals.payments, model.history.len() as u64);
            assert_whole(&model).await;
        }
    }
}

#[tokio::test]
async fn if_nobody_has_noticed_that_start_the_segment_is_not_called_damaged() {
    let model = ledger_with(FalseWatermark::OfSegment, false).await;
    let of_walk = model.source().await.lowest_watermark().await.unwrap_err().to_string();
    let of_survey = model.archives().await[0].survey(Depth::Headers).await.unwrap_err().to_string();
    for error in [of_walk, of_survey] {
        assert!(error.contains("epochs/000000/went-back") && !error.contains("damaged"), "{error}");
    }
}
