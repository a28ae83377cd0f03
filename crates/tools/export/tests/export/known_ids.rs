//! A restored cluster is given every ID, and the audits find one that lacks any.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use serde_json::Value;
use tollgate_archive::exports::{Encoded, Stage, Stamp};
use tollgate_archive::{AcceptedId, Opening, OpeningShard};
use tollgate_export::*;
use tollgate_payment::{Draft, Expiry, SignedPayment};
use tollgate_topology::IdRange;

use crate::support::*;

const EVERY_ID: IdWindow = IdWindow { after: 0, expiring_from: 0 };
const START_S: u32 = (START / SECOND) as u32;

async fn stamps(model: &Model) -> BTreeSet<Stamp> {
    model.archives().await[0].exports().manifests().await.unwrap().into_iter().collect()
}

/// Moves the latest manifest to `time`, and deletes the others.
async fn redate_the_manifest(model: &Model, time: u64) {
    let (archive, stamps) = (model.archives().await.remove(0), stamps(model).await);
    let latest = *stamps.last().unwrap();
    let mut manifest: Value = archive.exports().read_json(&latest.manifest()).await.unwrap().unwrap();
    manifest["frontier"]["time"] = time.into();
    stamps.iter().for_each(|it| fs::remove_file(model.root(0).join(it.manifest())).unwrap());
    let name = Stamp { time, stage: Stage::Export, ..latest }.manifest();
    archive.exports().write(&Encoded::json(LEDGER, name, &manifest)).await.unwrap();
}

async fn count_ids(model: &Model, window: IdWindow) -> Result<u64> {
    let crew = model.crew(1).await;
    let counts = crew.count(&crew.outline(model.now).await?, &[IdRange::ALL], Vec::new(), window).await?;
    Ok(counts[0].ids)
}

#[tokio::test]
async fn no_manifest_of_an_epoch_is_dated_before_the_cut_of_the_last() {
    let mut model = Model::new(1).await;
    model.pay(20).await;
    let cut = model.now;
    model.restore(cut, 0).await;
    for payments in [5, 60] {
        model.pay(payments).await;
        model.exporter().await.catch_up(Duration::from_secs(60)).await.unwrap();
        assert!(stamps(&model).await.iter().all(|it| it.epoch == 0 || it.time >= cut));
    }
    assert_eq!(stamps(&model).await.last().unwrap().epoch, 1);
}

#[tokio::test]
async fn a_manifest_that_an_earlier_release_has_dated_before_the_cut_hides_no_id() {
    for time in [0, START, START + 7 * SECOND] {
        let mut model = Model::new(1).await;
        model.pay(20).await;
        model.restore(model.now, 0).await;
        model.now += SECOND;
        model.upload_all().await;
        model.exporter().await.export_now().await.unwrap();
        redate_the_manifest(&model, time).await;
        model.pay(10).await;

        assert_eq!(count_ids(&model, EVERY_ID).await.unwrap(), 30);
        let slice = Slice { ranges: [IdRange::ALL].into(), window: Some(EVERY_ID) };
        let (source, mut loaded) = (model.source().await, Vec::new());
        let unspent = Unspent::of_slice(&source, model.now, slice, model.folder.path(), SMALL).await.unwrap();
        unspent.visit_ids(IdRange::ALL, |it| loaded.push(it.id)).await.unwrap();
        let mut accepted = Vec::from_iter(model.history.iter().map(|it| it.1.id()));
        [&mut loaded, &mut accepted].into_iter().for_each(|it| it.sort());
        assert_eq!(loaded, accepted);
    }
}

#[tokio::test]
async fn the_serials_agree_with_every_window_through_splits_exports_and_restores() {
    let mut model = Model::new(1).await;
    for _ in 0..3 {
        model.pay(70).await;
        model.exporter().await.catch_up(Duration::from_secs(20)).await.unwrap();
        model.pay(30).await;
        model.restore(model.now - 9 * SECOND, 4).await;
    }
    for after in (START..model.now).step_by(23 * SECOND as usize) {
        let later = model.history.iter().filter(|it| it.0 > after).count();
        assert_eq!(count_ids(&model, IdWindow { after, expiring_from: 0 }).await.unwrap(), later as u64);
    }
}

#[tokio::test]
async fn the_serials_expose_a_reading_that_skips_ids() {
    let mut model = Model::new(1).await;
    model.pay(20).await;
    model.exporter().await.export_now().await.unwrap();
    // Its coins and its cursors still hold all twenty.
    redate_the_manifest(&model, START + 15 * SECOND).await;
    let outcome = count_ids(&model, EVERY_ID).await;
    let miscount = Violation::Miscounted { after: 0, read: 15, by_serials: 20 };
    assert!(matches!(&outcome, Err(Error::Violation(it)) if *it == miscount), "{outcome:?}");
}

/// Mints that expire three seconds after they are accepted.
async fn mint(model: &mut Model, count: usize) -> Vec<SignedPayment> {
    let mut mint = |_| {
        let draft = Draft::mint(0, vec![model.output(1)]).expiring(Expiry((model.now / SECOND) as u32 + 4));
        let signed = model.sign(&draft);
        model.accept(signed.clone());
        signed
    };
    let mints = Vec::from_iter((0..count).map(&mut mint));
    model.now += 20 * SECOND;
    model.upload_all().await;
    mints
}

/// Seals the present epoch's expiries in one store, without the `forgotten` payment.
pub async fn seal(model: &Model, store: usize, from: u32, forgotten: Option<&SignedPayment>) {
    let (mut ids, end) = (Vec::new(), (model.now / SECOND) as u32 - 5);
    let note =
        |it: tollgate_archive::Accepted| ids.push(AcceptedId { id: it.id, serial: it.serial, outputs: 1 });
    model.source().await.visit_payments(IdRange::ALL, 0..=model.now, note).await.unwrap();
    ids.retain(|it| {
        (from..end).contains(&it.id.expiry().0) && forgotten.is_none_or(|lost| lost.id() != it.id)
    });
    ids.sort_by_key(|it| it.id);
    ids.dedup_by_key(|it| it.id);
    model.archives().await[store].seal(IdRange::ALL, from..end, ids).await.unwrap();
}

/// What the whole audit and the first recorded one say, which must be the same.
async fn fault(model: &Model) -> Option<Violation> {
    let (source, issuer) = (model.source().await, model.issuer.public());
    let whole = audit_history(&source, issuer, model.folder.path(), SMALL).await.map(drop);
    let recorded = audit_since(&model.crew(3).await, issuer, None).await.map(drop);
    let [whole, recorded] = [whole, recorded].map(|outcome| match outcome.err()? {
        Error::Violation(violation) => Some(violation),
        other => panic!("{other}"),
    });
    assert_eq!(whole, recorded);
    whole
}

#[tokio::test]
async fn the_audits_find_a_sealed_file_of_one_store_that_lacks_an_id() {
    for is_forgotten in [false, true] {
        let mut model = Model::new(2).await;
        let mints = mint(&mut model, 10).await;
        seal(&model, 0, 0, None).await;
        seal(&model, 1, 0, is_forgotten.then_some(&mints[4])).await;
        match fault(&model).await {
            Some(Violation::WrongSeal(from)) if is_forgotten => assert!(from <= mints[4].id().expiry().0),
            fault => assert_eq!((fault, is_forgotten), (None, false)),
        }
    }
}

#[tokio::test]
async fn the_audits_find_a_restore_that_has_forgotten_ids_which_are_not_sealed_yet() {
    for (loaded, expected) in [(10, None), (7, Some(Violation::ForgottenIds { epoch: 1, count: 3 }))] {
        let mut model = Model::new(1).await;
        mint(&mut model, 10).await;
        model.restore_with(model.now, 0, Some(opening(model.now, loaded))).await;
        assert_eq!(fault(&model).await, expected);
    }
}

fn opening(time: u64, ids: u64) -> Opening {
    let shards = vec![OpeningShard { ids, ..OpeningShard::default() }, OpeningShard::default()];
    Opening { time, shards, ..Opening::default() }
}

#[tokio::test]
async fn a_restore_relies_on_no_sealed_file_that_a_cluster_has_made_after_it_forgot() {
    for went_back in [false, true] {
        let mut model = Model::new(1).await;
        let mints = mint(&mut model, 10).await;
        if went_back {
            model.archives().await[0].note_went_back().await.unwrap();
        } else {
            model.restore(model.now, 0).await;
            model.restore_with(model.now, 0, Some(opening(model.now, 9))).await;
        }
        seal(&model, 0, 0, Some(&mints[4])).await;
        let first_false = model.crew(1).await.first_false_seal(model.now, &[]).await.unwrap().unwrap();
        assert!((START_S - 16..=mints[4].id().expiry().0).contains(&first_false), "{first_false}");
    }
}

#[tokio::test]
async fn a_recorded_audit_finds_a_mint_that_was_accepted_again_after_its_coin_was_spent_and_exported() {
    let mut model = Model::new(1).await;
    let draft = Draft::mint(0, vec![model.output(1)]).expiring(Expiry(START_S + 9));
    let twice = model.sign(&draft);
    model.accept(twice.clone());
    let spend = Draft::repeatable_redeem(vec![twice.payment().spend(0)], Vec::new());
    model.accept(model.sign(&spend.expiring(Expiry(START_S + 9))));
    model.upload_all().await;
    model.exporter().await.export_now().await.unwrap();
    let record = audit_since(&model.crew(1).await, model.issuer.public(), None).await.unwrap();

    model.accept(twice);
    model.now += 20 * SECOND;
    model.upload_all().await;
    seal(&model, 0, 0, None).await;
    let outcome = audit_since(&model.crew(1).await, model.issuer.public(), Some(record)).await;
    assert!(matches!(outcome, Err(Error::Violation(Violation::WrongSeal(_)))), "{outcome:?}");
}

#[tokio::test]
async fn a_restore_keeps_no_second_acceptance_of_a_forgotten_mint() {
    let mut model = Model::new(1).await;
    let mints = mint(&mut model, 10).await;
    model.restore(model.now, 0).await;
    model.restore_with(model.now, 0, Some(opening(model.now, 9))).await;
    let (new, id) = (mint(&mut model, 1).await[0].id(), mints[4].id());
    let before = model.now;
    model.accept(mints[4].clone());
    model.upload_all().await;

    let crew = model.crew(1).await;
    let twice = |until| Violation::AcceptedTwice { id, until }.to_string();
    assert_eq!(crew.first_false_seal(before, &[new]).await.unwrap(), None);
    assert_eq!(crew.first_false_seal(before, &[new, id]).await.unwrap_err().to_string(), twice(before));
    assert_eq!(crew.first_false_seal(model.now, &[]).await.unwrap_err().to_string(), twice(model.now - 1));
}

#[tokio::test]
async fn the_segments_before_a_first_restore_are_not_needed_to_check_it() {
    let mut model = Model::new(1).await;
    mint(&mut model, 10).await;
    let old = model.segments(0);
    model.restore_with(model.now, 0, Some(opening(model.now, 10))).await;
    old.iter().for_each(|it| fs::remove_file(it).unwrap());
    assert_eq!(model.crew(1).await.first_false_seal(model.now, &[]).await.unwrap(), None);
}
