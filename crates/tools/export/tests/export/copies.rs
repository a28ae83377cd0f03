//! Each kind of file is removed or outdated, in one store and in both, and the audits say so.

use std::fs;
use std::path::{Path, PathBuf};

use tollgate_archive::{WitnessCopy, names};
use tollgate_export::*;
use tollgate_payment::{
    Appointment, ArchivedCounts, Asset, Charter, FreezeAction, FreezeOrder, Issuer, OrderRecord, OrderSpan,
    PublicKey, Rotation,
};
use tollgate_witness_rules::Record;

use crate::known_ids::seal;
use crate::support::*;

/// Two stores with two epochs, sealed files, a rotation and an order. Also returns the record of an audit in the second epoch.
async fn ledger() -> (Model, AuditRecord) {
    let mut model = Model::new(2).await;
    model.pay(30).await;
    model.restore(model.now, 0).await;
    model.pay(10).await;
    let record = audit_since(&model.crew(1).await, model.issuer.public(), None).await.unwrap();
    for _ in 0..3 {
        model.pay(20).await;
    }
    model.now += SECOND;
    model.upload_all().await;

    let (authority, own) = (Issuer::from(&model.issuer), model.issuer.public());
    let charter = Charter { authority: Some(own), ..Charter::new(Asset::FOUNDING, 0, own) };
    let appointment = Appointment { charter: Some(charter), ..Appointment::new(1, own, own) };
    let rotation = Rotation { since_us: Some(0), ..authority.appoint(&LEDGER, appointment) };
    let owners = vec![PublicKey([3; 32])].try_into().unwrap();
    let order = FreezeOrder {
        asset: Asset::FOUNDING,
        serial: 1,
        action: FreezeAction::Freeze,
        reference: String::new(),
        owners,
    };
    let span = Some(OrderSpan { from_us: model.now, until_us: model.now });
    let order = OrderRecord { number: 1, rotation: 1, signed: authority.give(&LEDGER, order), span };
    let witnessed = vec![Record::Rotation(ArchivedCounts { rotations: 1, orders: 1 }.into())];
    for (number, archive) in model.archives().await.iter().enumerate() {
        archive.store_rotation(&rotation).await.unwrap();
        archive.store_order(&order).await.unwrap();
        let copy = WitnessCopy::new(model.stores[number].clone(), LEDGER, 1, "w");
        copy.write(&witnessed, &Default::default(), true).await.unwrap();
        seal(&model, number, 0, None).await;
    }
    (model, record)
}

/// The names in the first store that begin and end so, in order.
fn named(model: &Model, start: &str, end: &str) -> Vec<PathBuf> {
    let names =
        files(&model.root(0)).into_iter().map(|it| it.strip_prefix(model.root(0)).unwrap().to_owned());
    let fits = |it: &PathBuf| it.to_str().is_some_and(|it| it.starts_with(start) && it.ends_with(end));
    Vec::from_iter(names.filter(fits))
}

fn remove(store: &Path, names: &[PathBuf]) {
    assert!(!names.is_empty());
    names.iter().for_each(|name| fs::remove_file(store.join(name)).unwrap());
}

/// Whether each store has a problem.
async fn faulty_stores(model: &Model) -> Vec<bool> {
    let problems = audit_stores(&model.source().await, &model.stores, model.issuer.public()).await;
    println!("{problems:?}");
    problems.iter().map(|it| !it.is_empty()).collect()
}

/// Takes the `chosen` files from the second store, and then from the first. Returns whether the recorded audit then passes.
async fn lose(chosen: impl Fn(&Model) -> Vec<PathBuf>) -> bool {
    let (model, record) = ledger().await;
    let (names, issuer) = (chosen(&model), model.issuer.public());
    assert_eq!(faulty_stores(&model).await, [false, false]);
    remove(&model.root(1), &names);
    assert_eq!(faulty_stores(&model).await, [false, true]);
    audit_since(&model.crew(1).await, issuer, Some(record.clone())).await.unwrap();

    remove(&model.root(0), &names);
    let history = audit_history(&model.source().await, issuer, model.folder.path(), SMALL).await;
    assert!(history.is_err() || faulty_stores(&model).await == [true, true]);
    audit_since(&model.crew(1).await, issuer, Some(record)).await.is_ok()
}

fn segments(model: &Model, epoch: u32) -> Vec<PathBuf> {
    named(model, &names::stream(epoch, 0), ".parquet")
}

#[tokio::test]
async fn a_segment_since_the_record() {
    assert!(!lose(|model| segments(model, 1).into_iter().nth_back(1).into_iter().collect()).await);
}

#[tokio::test]
async fn the_last_segment_of_a_stream() {
    assert!(!lose(|model| segments(model, 1).pop().into_iter().collect()).await);
}

#[tokio::test]
async fn the_last_segment_of_an_ended_epoch() {
    lose(|model| segments(model, 0).pop().into_iter().collect()).await;
}

#[tokio::test]
async fn a_streams_origin() {
    lose(|_| vec![names::origin(1, 0).into()]).await;
}

#[tokio::test]
async fn an_early_sealed_file() {
    lose(|model| named(model, &names::ids(1), ".parquet").pop().into_iter().collect()).await;
}

#[tokio::test]
async fn the_last_rotation() {
    assert!(!lose(|model| named(model, names::EPOCHS, ".rotation.json")).await);
}

#[tokio::test]
async fn the_last_order() {
    assert!(!lose(|model| named(model, names::EPOCHS, ".order.json")).await);
}

#[tokio::test]
async fn a_store_that_lacks_all_its_sealed_files_or_the_present_epoch() {
    for start in [names::ids(1), names::epoch(1), names::streams(1)] {
        let (model, _) = ledger().await;
        remove(&model.root(1), &named(&model, &start, ""));
        assert_eq!(faulty_stores(&model).await, [false, true], "{start}");
    }
}

#[tokio::test]
async fn a_store_that_is_an_earlier_copy_of_itself() {
    let mut model = Model::new(2).await;
    model.pay(30).await;
    let behind = model.stores.pop().unwrap();
    model.pay(30).await;
    model.stores.push(behind);
    assert_eq!(faulty_stores(&model).await, [false, true]);
}

#[tokio::test]
async fn two_stores_with_other_sound_segments_under_one_name() {
    let (mut model, mut other) = (Model::new(1).await, Model::new(1).await);
    other.now += SECOND;
    for it in [&mut model, &mut other] {
        it.pay(30).await;
    }
    model.stores.extend(other.stores.clone());
    assert!(faulty_stores(&model).await.contains(&true));
}
