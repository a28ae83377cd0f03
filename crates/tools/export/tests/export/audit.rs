//! Each check of the audit fails on an archive that is doctored to break it.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tempfile::TempDir;
use tollgate_archive::{Archive, ArchiveLimits, Depth, Lookup, Store};
use tollgate_export::*;
use tollgate_payment::{
    Address, Appointment, Asset, Charter, Draft, Expiry, FreezeAction, FreezeOrder, Input, Issuer, Ledger,
    OrderRecord, OrderSpan, Output, PaymentId, Policy, Proposal, Rotation, SecretKey,
};

use crate::programs::run;
use crate::support::*;

async fn audit(model: &Model) -> Result<Books> {
    audit_history(&model.source().await, model.issuer.public(), model.folder.path(), SMALL).await
}

fn violation<T: std::fmt::Debug>(result: Result<T>) -> Violation {
    match result {
        Err(Error::Violation(violation)) => violation,
        other => panic!("{other:?}"),
    }
}

/// A ledger that has passed its audit and been exported, and one of its coins.
async fn sound_ledger() -> (Model, Input) {
    let mut model = Model::new(1).await;
    model.pay(40).await;
    let books = audit(&model).await.unwrap();
    assert_eq!((books.time, books.totals.payments), (model.now, 40));
    assert_eq!(model.exporter().await.export_now().await.unwrap(), books);
    assert_eq!(audit(&model).await.unwrap(), books);
    let coin = model.coins_at(model.now)[0];
    (model, coin)
}

fn spend(coin: Input) -> Draft {
    Draft::repeatable_transfer(vec![coin], vec![coin.output()])
}

/// Both audits and the exporter must find it.
async fn assert_all_find(mut model: Model, expected: Violation) {
    model.upload_all().await;
    assert_eq!(violation(audit(&model).await), expected);
    assert_eq!(violation(audit_books(&model.crew(1).await).await), expected);
    assert_eq!(violation(audit_since(&model.crew(1).await, model.issuer.public(), None).await), expected);
    assert_eq!(violation(model.exporter().await.export_now().await), expected);
}

#[tokio::test]
async fn a_double_spend_is_found() {
    let (mut model, coin) = sound_ledger().await;
    (0..2).for_each(|_| model.accept(model.sign(&spend(coin))));
    assert_all_find(model, Violation::SpentTwice(coin.coin)).await;
}

#[tokio::test]
async fn a_double_spend_is_found_across_an_export() {
    let (mut model, _) = sound_ledger().await;
    let coin = model.history.iter().find_map(|it| it.1.payment().inputs().next()).unwrap();
    model.accept(model.sign(&spend(coin)));
    model.upload_all().await;
    assert_eq!(violation(audit(&model).await), Violation::SpentTwice(coin.coin));
    assert_eq!(violation(model.exporter().await.export_now().await), Violation::NoCoin(coin.coin));
}

/// Archives the payment while all other shards are stopped, so that it stays beyond the lowest watermark.
async fn archive_alone(model: &mut Model, draft: &Draft) {
    let signed = model.sign(draft);
    let home = model.home_of(&signed.id());
    model.accept(signed);
    model.upload(home).await;
}

#[tokio::test]
async fn a_double_spend_is_found_beyond_the_lowest_watermark() {
    for is_first_beyond in [false, true] {
        let (mut model, coin) = sound_ledger().await;
        archive_alone(&mut model, &spend(coin)).await;
        if !is_first_beyond {
            model.upload_all().await;
        }
        audit(&model).await.unwrap();
        archive_alone(&mut model, &spend(coin)).await;
        assert_eq!(violation(audit(&model).await), Violation::SpentTwice(coin.coin));
    }
}

#[tokio::test]
async fn a_spend_beyond_the_lowest_watermark_may_lack_its_parent() {
    let (mut model, coin) = sound_ledger().await;
    let unarchived = model.sign(&spend(coin));
    archive_alone(&mut model, &spend(unarchived.payment().spend(0))).await;
    assert_eq!(audit(&model).await.unwrap().totals.payments, 40);
}

#[tokio::test]
async fn a_spend_without_a_parent_is_found() {
    let (mut model, coin) = sound_ledger().await;
    let orphan = Input { coin: PaymentId([3; 32]).coin(0), ..coin };
    model.accept(model.sign(&spend(orphan)));
    assert_all_find(model, Violation::NoCoin(orphan.coin)).await;
}

#[tokio::test]
async fn a_theft_and_a_misstated_amount_are_found() {
    for is_theft in [true, false] {
        let (mut model, coin) = sound_ledger().await;
        let (owner, amount) = (model.issuer.public(), model.output(coin.amount.get() + 1).amount);
        model.accept(model.sign(&spend(if is_theft {
            Input { owner, ..coin }
        } else {
            Input { amount, ..coin }
        })));
        assert_all_find(model, Violation::Misstated(coin.coin)).await;
    }
}

#[tokio::test]
async fn a_repeated_mint_is_found() {
    let (mut model, _) = sound_ledger().await;
    let draft = Draft::mint(0, vec![model.output(5)]);
    let mint = model.sign(&draft);
    (0..2).for_each(|_| model.accept(mint.clone()));
    assert_all_find(model, Violation::MadeTwice(mint.id().coin(0))).await;
}

#[tokio::test]
async fn a_transfer_that_makes_money_is_found() {
    let (mut model, coin) = sound_ledger().await;
    let (id, inputs) = (PaymentId([3; 32]), coin.amount.get());
    let body = Draft::repeatable_transfer(vec![coin], vec![model.output(inputs + 1)]).encode().unwrap();
    model.now += SECOND;
    model.record(id, model.now, &[&body[..], &[0; 64]].concat());
    let why =
        tollgate_payment::InvalidPayment::Unbalanced { asset: Asset::FOUNDING, inputs, outputs: inputs + 1 }
            .to_string();
    assert_all_find(model, Violation::Invalid { id, why }).await;
}

#[tokio::test]
async fn a_payment_under_another_id_is_found() {
    let (mut model, coin) = sound_ledger().await;
    let (id, signed) = (PaymentId([3; 32]), model.sign(&spend(coin)));
    model.now += SECOND;
    model.record(id, model.now, signed.bytes());
    assert_all_find(model, Violation::Invalid { id, why: format!("its bytes are those of {}", signed.id()) })
        .await;
}

#[tokio::test]
async fn a_forged_signature_and_a_false_issuer_are_found() {
    let (mut model, coin) = sound_ledger().await;
    let other = SecretKey::from_seed(&[77; 32]);
    let audited = audit_history(&model.source().await, other.public(), model.folder.path(), SMALL).await;
    assert!(matches!(violation(audited), Violation::Forged(_)));

    let payment = spend(coin).seal().unwrap();
    model.accept(payment.with_signatures(&[other.sign(&LEDGER, &payment.digest())]).unwrap());
    model.upload_all().await;
    assert_eq!(violation(audit(&model).await), Violation::Forged(payment.id()));
}

/// A sound ledger, in which the first owner then mints euros and the second redeems them. Returns a coin of 60 euros.
async fn ledger_with_euros() -> (Model, Input) {
    let ((mut model, coin), euro) = (sound_ledger().await, "EUR".parse().unwrap());
    let [issuer, redeemer] = [0, 1].map(|it| model.owners[it].public());
    let appointment =
        Appointment { charter: Some(Charter::new(euro, 2, redeemer)), ..Appointment::new(1, issuer, issuer) };
    let registration =
        Rotation { since_us: Some(model.now), ..Issuer::from(&model.issuer).appoint(&LEDGER, appointment) };
    model.archives().await[0].store_rotation(&registration).await.unwrap();
    let outputs = vec![model.output(60).of(euro), model.output(9).of(euro)];
    let mint = accept_from(&mut model, 0, Draft::mint(0, outputs));
    accept_from(&mut model, 1, Draft::redeem(vec![mint.spend(1)], Vec::new()));
    let exchange =
        model.sign(&Draft::transfer(vec![coin, mint.spend(0)], vec![mint.output(0), coin.output()]));
    model.accept(exchange.clone());
    model.upload_all().await;
    (model, exchange.payment().spend(0))
}

fn accept_from(model: &mut Model, issuer: usize, draft: Draft) -> tollgate_payment::Payment {
    let mut proposal = Issuer::from(&model.owners[issuer]).propose(model.ledger(), draft.seal().unwrap());
    model.owners.iter().for_each(|key| _ = proposal.sign(key));
    model.accept(proposal.finish().unwrap());
    proposal.payment
}

#[tokio::test]
async fn each_asset_has_its_own_books_in_an_export_too() {
    let (model, euros) = ledger_with_euros().await;
    let books = audit(&model).await.unwrap();
    assert_eq!(books.totals.supply().get(euros.asset), tollgate_payment::Issued { minted: 69, redeemed: 9 });
    assert_eq!(books.totals.unspent(), tally(&model.coins_at(model.now)).sums);
    assert_eq!(model.exporter().await.export_now().await.unwrap(), books);
    assert_eq!(audit(&model).await.unwrap(), books);
    model.assert_read_at(model.now).await;

    let (ledger, last) = (model.ledger(), books.totals.last_issuer);
    assert_eq!(
        last.unexplained_by(&ledger, &model.source().await.rotations(ledger.issuer).await.unwrap()),
        None
    );
    assert_eq!(
        last.unexplained_by(&ledger, &[]).map(|it| it.0),
        Some(euros.asset),
        "a lost registration shows"
    );
}

/// The second rotation replaces the issuer, with a new key or with the redeemer. A mint follows, and then a redemption.
#[tokio::test]
async fn an_export_shows_a_lost_rotation_whoever_has_signed_since() {
    for (asset, minter) in [("", 2), ("", 1), ("EUR", 2), ("EUR", 1)] {
        let ((mut model, _), asset) = (sound_ledger().await, asset.parse().unwrap());
        let (ledger, mut rotations) = (model.ledger(), Vec::new());
        for (number, issuer) in [(1, 0), (2, minter)] {
            let appointment = Appointment {
                charter: Some(Charter::new(asset, 0, model.owners[1].public())),
                ..Appointment::new(number, model.owners[issuer].public(), ledger.issuer)
            };
            let rotation = Issuer::from(&model.issuer).appoint(&LEDGER, appointment);
            rotations.push(Rotation { since_us: Some(model.now), ..rotation });
        }
        let outputs = vec![model.output(9).of(asset)];
        let mint = accept_from(&mut model, minter, Draft::mint(0, outputs));
        accept_from(&mut model, 1, Draft::redeem(vec![mint.spend(0)], Vec::new()));
        model.upload_all().await;
        let exported = model.exporter().await.export_now().await.unwrap().totals;
        let stored: tollgate_export::Totals =
            serde_json::from_str(&serde_json::to_string(&exported).unwrap()).unwrap();
        assert_eq!(stored, exported);
        assert_eq!(stored.last_issuer.unexplained_by(&ledger, &rotations), None);
        let trace = stored.last_issuer.unexplained_by(&ledger, &rotations[..1]);
        assert_eq!(trace, Some((asset, model.owners[minter].public())));

        #[derive(serde::Deserialize)]
        struct Released {
            last_issuer: Option<(u64, tollgate_payment::PublicKey)>,
        }
        let released = serde_json::from_str::<Released>(&serde_json::to_string(&exported).unwrap());
        let latest = released.ok().map(|it| it.last_issuer.unwrap().1);
        assert_eq!(
            latest,
            asset.is_founding().then(|| model.owners[1].public()),
            "deabbc1e reads only one asset"
        );
    }
}

#[tokio::test]
async fn a_coin_that_is_spent_as_another_asset_is_found() {
    let (mut model, euros) = ledger_with_euros().await;
    model.accept(model.sign(&spend(euros.of(Asset::FOUNDING))));
    assert_all_find(model, Violation::Misstated(euros.coin)).await;
}

#[tokio::test]
async fn a_mint_or_a_redemption_by_another_office_is_found() {
    for (signer, code, is_mint) in [(1, "EUR", true), (0, "EUR", false), (0, "USD", true), (0, "", true)] {
        let (mut model, euros) = ledger_with_euros().await;
        let mint = Draft::mint(0, vec![euros.output().of(code.parse().unwrap())]);
        let payment = accept_from(
            &mut model,
            signer,
            if is_mint { mint } else { Draft::redeem(vec![euros], Vec::new()) },
        );
        model.upload_all().await;
        assert_eq!(violation(audit(&model).await), Violation::NotIssuer(payment.id()));
    }
}

#[tokio::test]
async fn a_mint_on_the_wrong_side_of_a_rotation_and_a_forged_rotation_are_found() {
    for case in 0..8 {
        let [is_after, is_by_new, is_forged] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut model, _) = sound_ledger().await;
        let issuers = [&model.issuer, &model.owners[0]].map(Issuer::from);
        let mint = Draft::mint(0, vec![model.output(5)]).seal().unwrap();
        model.accept(issuers[usize::from(is_by_new)].propose(model.ledger(), mint.clone()).finish().unwrap());
        model.upload_all().await;

        let appointment = Appointment::new(1, issuers[1].owner(), issuers[1].owner());
        let proof = issuers[usize::from(is_forged)].prove(&LEDGER, &appointment.digest()).encode();
        let rotation = Rotation { appointment, proof, since_us: Some(model.now - u64::from(is_after)) };
        model.archives().await[0].store_rotation(&rotation).await.unwrap();
        match audit(&model).await {
            found if is_forged => assert_eq!(violation(found), Violation::ForgedRotation(1)),
            found if is_after != is_by_new => assert_eq!(violation(found), Violation::NotIssuer(mint.id())),
            books => assert_eq!(books.unwrap().totals.payments, 41),
        }
    }
}

/// One payment spends a coin of an owner that has been frozen and thawed, in an asset that the ledger's issuer may seize.
#[tokio::test]
async fn a_payment_on_the_wrong_side_of_an_order_and_a_forged_order_are_found() {
    // The spans of the freeze and the thaw, from the payment's timestamp, and whether they allow a transfer and a seizure.
    let cases: [(&[[i64; 2]], [bool; 2]); 7] = [
        (&[], [true, false]),
        (&[[0, 5]], [true, false]),
        (&[[-1, 0]], [true, true]),
        (&[[-2, -1]], [false, true]),
        (&[[-9, -8], [0, 5]], [false, true]),
        (&[[-9, -8], [-1, 0]], [true, true]),
        (&[[-9, -8], [-2, -1]], [true, false]),
    ];
    for ((spans, allowed), is_seizure) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut model, coin) = sound_ledger().await;
        let (authority, own) = (Issuer::from(&model.issuer), model.issuer.public());
        let charter =
            Charter { authority: Some(own), may_seize: true, ..Charter::new(Asset::FOUNDING, 0, own) };
        let rotation = authority
            .appoint(&LEDGER, Appointment { charter: Some(charter), ..Appointment::new(1, own, own) });
        let signed =
            model.sign(&if is_seizure { Draft::seize(vec![coin], vec![coin.output()]) } else { spend(coin) });
        model.accept(signed.clone());
        model.upload_all().await;
        let archive = model.archives().await.remove(0);
        archive.store_rotation(&Rotation { since_us: Some(0), ..rotation }).await.unwrap();
        let store = async |number: u32, signer: &Issuer, span: [i64; 2]| {
            let action = [FreezeAction::Thaw, FreezeAction::Freeze][number as usize % 2];
            let owners = vec![coin.owner].try_into().unwrap();
            let order =
                FreezeOrder { asset: coin.asset, serial: number, action, reference: String::new(), owners };
            let [from_us, until_us] = span.map(|it| model.now.strict_add_signed(it));
            let (signed, span) = (signer.give(&LEDGER, order), Some(OrderSpan { from_us, until_us }));
            archive.store_order(&OrderRecord { number, rotation: 1, signed, span }).await.unwrap();
        };
        for (number, span) in (1..).zip(spans) {
            store(number, &authority, *span).await;
        }
        match audit(&model).await {
            books if allowed[usize::from(is_seizure)] => assert_eq!(books.unwrap().totals.payments, 41),
            found if is_seizure => assert_eq!(violation(found), Violation::NotFrozen(signed.id())),
            found => assert_eq!(violation(found), Violation::Frozen(signed.id())),
        }
        let next = spans.len() as u32 + 1;
        store(next, &Issuer::from(&model.owners[0]), [7, 8]).await;
        assert_eq!(violation(audit(&model).await), Violation::ForgedOrder(next));
    }
}

#[tokio::test]
async fn a_spend_before_its_policy_allows_is_found() {
    let (mut model, coin) = sound_ledger().await;
    let (key, from) = (model.owners[0].clone(), model.now / SECOND + 3);
    let policy: Policy = format!("all({}, after({from}))", Address(key.public())).parse().unwrap();
    let parent = model.sign(&Draft::mint(0, vec![Output::new(policy.owner(), coin.amount)]));
    let early = spend(parent.payment().spend(0)).seal().unwrap();
    model.accept(parent);
    model.accept(Proposal::new(model.ledger(), early.clone(), vec![policy]).sign(&key).finish().unwrap());
    model.upload_all().await;
    assert_eq!(violation(audit(&model).await), Violation::TooEarly(early.id()));
}

#[tokio::test]
async fn a_payment_that_is_dated_below_a_watermark_is_found() {
    let (mut model, coin) = sound_ledger().await;
    let signed = model.sign(&spend(coin));
    model.record(signed.id(), model.now, signed.bytes());
    model.now += SECOND;
    model.upload_all().await;
    assert!(audit(&model).await.unwrap_err().to_string().contains("below an earlier watermark"));
}

#[tokio::test]
async fn a_segment_that_an_export_has_passed_is_still_checked() {
    let (model, _) = sound_ledger().await;
    let segment = &model.segments(0)[0];
    damage(segment);
    assert!(audit(&model).await.unwrap_err().to_string().contains("is damaged"));
    fs::remove_file(segment).unwrap();
    assert!(matches!(audit(&model).await, Err(Error::Incomplete { .. })));
}

#[tokio::test]
async fn an_export_with_the_right_sums_and_a_wrong_coin_is_found() {
    let mut models = Vec::new();
    for owner in 0..2 {
        let (mut model, coin) = sound_ledger().await;
        let output = Output::new(model.owners[owner].public(), coin.amount);
        model.accept(model.sign(&Draft::repeatable_transfer(vec![coin], vec![output])));
        model.upload_all().await;
        model.exporter().await.export_now().await.unwrap();
        models.push(model);
    }
    let [ours, theirs] = [0, 1].map(|n| models[n].root(0).join("exports"));
    fs::remove_dir_all(&ours).unwrap();
    fs::rename(theirs, ours).unwrap();
    assert_eq!(violation(audit(&models[0]).await), Violation::WrongExport);
}

#[tokio::test]
async fn an_archive_of_version_2_is_read_and_has_the_books_that_its_cluster_had() {
    let folder = unpack(&["archive-2.tar.gz"]);
    let json =
        |name: &str| serde_json::from_slice::<Value>(&fs::read(folder.path().join(name)).unwrap()).unwrap();
    assert_eq!(json("archive/archive.json")["version"], 2);
    let (ledger, then) = (serde_json::from_value::<Ledger>(json("ledger.json")).unwrap(), json("audit.json"));

    let store = Store::directory(&folder.path().join("archive")).unwrap();
    let source = Source::open(vec![store.clone()], None).await.unwrap();
    let exported = Exporter::new(source.clone(), Worker::ALONE, SMALL).export_now().await.unwrap();
    let books = audit_history(&source, ledger.issuer, folder.path(), SMALL).await.unwrap();
    let totals = books.totals.clone();
    assert_eq!((exported, totals.payments, &then["coins"]), (books, 19, &totals.coins().into()));
    for (name, sum) in [
        ("minted", totals.minted),
        ("redeemed", totals.redeemed),
        ("unspent", totals.unspent().get(Asset::FOUNDING)),
    ] {
        assert_eq!(then[name], sum.to_string());
    }

    let archive = Archive::open(store, ledger.id, 0, ArchiveLimits::default()).await.unwrap();
    let survey = archive.survey(Depth::Everything).await.unwrap();
    assert!(!survey.has_gaps() && survey.streams.len() == archive.epoch().roots.len() + 1);
    let payment = archive.segment_at(&survey.streams[0].origin).await.unwrap().unwrap().payments.remove(0);
    assert_eq!(archive.fetch(&payment.id, payment.serial).await.unwrap().as_ref(), Some(&payment));
    assert!(matches!(archive.lookup(&payment.id.with_expiry(Expiry(9))).await, Ok(Lookup::NeverAccepted)));
}

#[tokio::test]
async fn a_stored_export_of_version_4_has_the_coins_of_its_streams() {
    let folder = unpack(&["archive-2.tar.gz", "exports-4.tar.gz"]);
    let source =
        Source::open(vec![Store::directory(&folder.path().join("archive")).unwrap()], None).await.unwrap();
    let time = source.lowest_watermark().await.unwrap();
    fs::remove_dir_all(folder.path().join("archive/epochs/000000/streams")).unwrap();
    let books =
        audit_books(&Crew::new(&source, Worker::ALONE, folder.path(), SMALL).await.unwrap()).await.unwrap();
    assert_eq!(
        (books.time, books.totals.coins(), books.totals.unspent().to_string()),
        (time, 18, "7467".into())
    );
}

fn unpack(names: &[&str]) -> TempDir {
    let (folder, data) = (
        TempDir::new().unwrap(),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../server/archive/tests/data"),
    );
    for name in names {
        run(Command::new("tar").arg("-xzf").arg(data.join(name)).current_dir(&folder));
    }
    folder
}
