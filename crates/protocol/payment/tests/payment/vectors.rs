//! `docs/vectors.json`, which clients in other languages test against, must say what this crate does.
//!
//! After adding a case, run this test with `UPDATE_VECTORS=1`. An existing vector must never change.

use std::{env, fs};

use serde_json::{Value, json};
use tollgate_payment::{Address, Placement, PublicKey, RejectReason as Reason};

use super::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/vectors.json");

/// Where the fields of [`transfer`] lie.
const INPUT_AMOUNT: usize = 20 + 66;
const SECOND_OUTPUT: usize = 20 + 74 + 40;
const SECOND_OUTPUT_AMOUNT: usize = SECOND_OUTPUT + 32;

fn valid_drafts() -> Vec<(&'static str, Draft)> {
    let shared = vec![input(0, BOB, 1), input(258, ALICE, 2), input(2, BOB, 3)];
    vec![
        ("a transfer that follows", transfer()),
        ("a transfer that scatters", Draft { placement: Placement::Scatter, ..transfer() }),
        (
            "a nonce and a reference",
            Draft { nonce: u64::MAX - 1, reference: b"invoice 42".into(), ..transfer() },
        ),
        ("the first transfer, expiring a second later", transfer().expiring(Expiry(EXPIRY.0 + 1))),
        (
            "two owners, one of them twice",
            Draft::repeatable_transfer(shared, vec![output(ALICE, 6)]).expiring(EXPIRY),
        ),
        (
            "the largest amount and expiry",
            Draft::repeatable_transfer(vec![input(0, ALICE, u64::MAX)], vec![output(BOB, u64::MAX)]),
        ),
        ("a mint", Draft::mint(1, vec![output(ALICE, 1000), output(BOB, 1)]).expiring(EXPIRY)),
        (
            "a redemption with change",
            Draft::repeatable_redeem(vec![input(0, ALICE, 100)], vec![output(ALICE, 40)]).expiring(EXPIRY),
        ),
        (
            "the issuer redeems its own coin, and signs twice",
            Draft::repeatable_redeem(vec![input(0, ISSUER, 5)], vec![]).expiring(EXPIRY),
        ),
    ]
}

fn invalid_submissions() -> Vec<(&'static str, Vec<u8>, Reason, Option<u16>)> {
    let good = sign(&transfer()).bytes().to_vec();
    let with = |at: usize, bytes: &[u8]| [&good[..at], bytes, &good[at + bytes.len()..]].concat();
    let unsigned = |draft: Draft| draft.encode().unwrap();
    let signed_by = |draft: Draft, signers: &[u8]| {
        let payment = draft.seal().unwrap();
        let signatures: Vec<_> =
            signers.iter().map(|&who| key(who).sign(&ledger().id, &payment.digest())).collect();
        [payment.body(), signatures.as_flattened()].concat()
    };
    let mint = || Draft::mint(1, vec![output(ALICE, 1)]);
    let twice = Draft::repeatable_transfer(vec![input(0, ALICE, 1); 2], vec![output(BOB, 2)]);
    let two_owners =
        Draft::repeatable_transfer(vec![input(0, ALICE, 1), input(1, BOB, 1)], vec![output(BOB, 2)]);
    vec![
        ("nothing", vec![], Reason::Malformed, None),
        ("a header cut short", good[..19].to_vec(), Reason::Malformed, None),
        ("a body cut short", good[..100].to_vec(), Reason::Malformed, None),
        ("version 3", with(0, &[3]), Reason::UnsupportedVersion, None),
        ("kind 3", with(1, &[3]), Reason::Malformed, None),
        ("placement 2", with(2, &[2]), Reason::Malformed, None),
        ("a reference of 65 bytes", with(3, &[65]), Reason::ReferenceTooLong, None),
        ("2,049 inputs", with(4, &[8, 1]), Reason::TooManyInputs, None),
        ("2,049 outputs", with(6, &[8, 1]), Reason::TooManyOutputs, None),
        ("a mint with an input", with(1, &[1, 0]), Reason::BadMint, None),
        (
            "a mint that follows",
            unsigned(Draft { placement: Placement::Follow, ..mint() }),
            Reason::BadMint,
            None,
        ),
        ("a transfer from nothing", unsigned(Draft { inputs: vec![], ..transfer() }), Reason::NoInputs, None),
        ("a transfer to nobody", unsigned(Draft { outputs: vec![], ..transfer() }), Reason::NoOutputs, None),
        ("one coin twice", unsigned(twice), Reason::RepeatedInput, Some(1)),
        ("an input of zero", with(INPUT_AMOUNT, &[0; 8]), Reason::ZeroAmount, Some(0)),
        ("an output of zero", with(SECOND_OUTPUT_AMOUNT, &[0; 8]), Reason::ZeroAmount, None),
        ("outputs that overflow", with(SECOND_OUTPUT_AMOUNT, &[0xff; 8]), Reason::Overflow, None),
        ("more out than in", with(INPUT_AMOUNT, &99u64.to_be_bytes()), Reason::Unbalanced, None),
        ("a redemption of nothing", with(1, &[2]), Reason::Unbalanced, None),
        ("an output to the all-zero key", with(SECOND_OUTPUT, &[0; 32]), Reason::WeakOwner, None),
        ("no signature", unsigned(transfer()), Reason::SignatureCount, None),
        ("a byte too many", [&good[..], &[0]].concat(), Reason::SignatureCount, None),
        ("a nonce changed after signing", with(15, &[1]), Reason::BadSignature, Some(0)),
        ("an expiry changed after signing", with(19, &[0xff]), Reason::BadSignature, Some(0)),
        (
            "the second owner's signature forged",
            signed_by(two_owners, &[ALICE, ALICE]),
            Reason::BadSignature,
            Some(1),
        ),
        ("a mint that the issuer did not sign", signed_by(mint(), &[ALICE]), Reason::BadSignature, None),
    ]
}

fn valid_drafts_v2() -> Vec<(&'static str, Draft)> {
    let (euro, points) = (asset("EUR"), asset("POINTS24"));
    let largest = Draft::repeatable_transfer(
        vec![input(0, ALICE, u64::MAX).of(euro), input(1, BOB, u64::MAX).of(points)],
        vec![output(ALICE, u64::MAX).of(points), output(BOB, u64::MAX).of(euro)],
    );
    vec![
        ("an exchange", exchange()),
        ("a key and a reference, in the founding asset", keyed_transfer()),
        ("an exchange with a key", Draft { key: keyed_transfer().key, ..exchange() }),
        ("the largest amount of each of two assets", largest),
        (
            "a mint of an asset whose issuer is the founding one",
            Draft::mint(1, vec![output(ALICE, 1000).of(euro)]).expiring(EXPIRY),
        ),
        (
            "a redemption of an asset whose redeemer is the founding issuer",
            Draft::repeatable_redeem(vec![input(0, ALICE, 100).of(euro)], vec![output(ALICE, 40).of(euro)])
                .expiring(EXPIRY),
        ),
    ]
}

fn invalid_submissions_v2() -> Vec<(&'static str, Vec<u8>, Reason, Option<u16>)> {
    let signed = sign(&exchange());
    let (good, end, euro) = (signed.bytes(), signed.payment().body().len(), asset("EUR"));
    let with = |at: usize, bytes: &[u8]| [&good[..at], bytes, &good[at + bytes.len()..]].concat();
    let (key, assets) = (end - 5 * 8 - 16, end - 5 * 8);
    let renamed = |code: &[u8; 8]| with(assets, &[*code, [0; 8], *code, *code].concat());
    let unsigned = |draft: Draft| draft.encode().unwrap();
    let transfer = |inputs, outputs| unsigned(Draft::repeatable_transfer(inputs, outputs));
    let redeem = |change| unsigned(Draft::repeatable_redeem(vec![input(0, ALICE, 9).of(euro)], vec![change]));
    let (euros, others) = (input(0, ALICE, 70).of(euro), input(1, BOB, 80));
    vec![
        ("assets cut short", good[..end - 1].to_vec(), Reason::Malformed, None),
        ("version 2 with no key and only the founding asset", renamed(&[0; 8]), Reason::Malformed, None),
        ("an asset in lower case", renamed(b"eur\0\0\0\0\0"), Reason::Malformed, None),
        ("an asset that begins with a digit", renamed(b"1EUR\0\0\0\0"), Reason::Malformed, None),
        ("an asset with a gap", renamed(b"EUR\0\0\0\0A"), Reason::Malformed, None),
        ("an asset padded with spaces", renamed(b"EUR     "), Reason::Malformed, None),
        (
            "a mint of two assets",
            unsigned(Draft::mint(1, vec![output(ALICE, 1).of(euro), output(ALICE, 1)])),
            Reason::MixedAssets,
            None,
        ),
        ("a redemption with change in another asset", redeem(output(ALICE, 1)), Reason::MixedAssets, None),
        ("a redemption of no euros", redeem(output(ALICE, 9).of(euro)), Reason::Unbalanced, None),
        (
            "euros in, the founding asset out",
            transfer(vec![euros], vec![output(BOB, 70)]),
            Reason::Unbalanced,
            None,
        ),
        (
            "an exchange with its amounts swapped",
            transfer(vec![euros, others], vec![output(BOB, 80).of(euro), output(ALICE, 70)]),
            Reason::Unbalanced,
            None,
        ),
        (
            "an asset that is only put in",
            transfer(vec![euros, others], vec![output(ALICE, 80)]),
            Reason::Unbalanced,
            None,
        ),
        (
            "an asset that is only taken out",
            transfer(vec![others], vec![output(ALICE, 80), output(BOB, 1).of(euro)]),
            Reason::Unbalanced,
            None,
        ),
        (
            "outputs of one asset that overflow",
            transfer(vec![euros], vec![output(BOB, u64::MAX).of(euro), output(BOB, 71).of(euro)]),
            Reason::Overflow,
            None,
        ),
        ("an asset renamed after signing", renamed(b"USD\0\0\0\0\0"), Reason::BadSignature, Some(0)),
        ("a key added after signing", with(key, &[1]), Reason::BadSignature, Some(0)),
    ]
}

/// The ledger's founding issuer is the freeze authority here.
fn valid_seizures() -> Vec<(&'static str, Draft)> {
    let euros =
        Draft::seize(vec![input(0, ALICE, 100).of(asset("EUR"))], vec![output(BOB, 100).of(asset("EUR"))]);
    vec![
        ("a seizure from two owners, in the founding asset and yet of version 2", seizure()),
        ("a seizure of euros", Draft { nonce: 1, reference: b"case 42".into(), ..euros }.expiring(EXPIRY)),
    ]
}

fn invalid_seizures() -> Vec<(&'static str, Vec<u8>, Reason, Option<u16>)> {
    let (good, payment) = (sign(&seizure()).bytes().to_vec(), seizure().seal().unwrap());
    let with = |at: usize, byte: u8| [&good[..at], &[byte], &good[at + 1..]].concat();
    let unsigned = |draft: Draft| draft.encode().unwrap();
    let by = |who: u8| key(who).sign(&ledger().id, &payment.digest());
    vec![
        ("a seizure of version 1", with(0, 1), Reason::Malformed, None),
        ("kind 4", with(1, 4), Reason::Malformed, None),
        ("a seizure of nothing", unsigned(Draft { inputs: vec![], ..seizure() }), Reason::NoInputs, None),
        ("a seizure for nobody", unsigned(Draft { outputs: vec![], ..seizure() }), Reason::NoOutputs, None),
        (
            "a seizure of two assets",
            unsigned(Draft { kind: seizure().kind, ..exchange() }),
            Reason::MixedAssets,
            None,
        ),
        (
            "a seizure that makes money",
            unsigned(Draft { outputs: vec![output(BOB, 106)], ..seizure() }),
            Reason::Unbalanced,
            None,
        ),
        (
            "a seizure that destroys money",
            unsigned(Draft { outputs: vec![output(BOB, 104)], ..seizure() }),
            Reason::Unbalanced,
            None,
        ),
        (
            "a seizure that its owners sign too",
            [payment.body(), &by(ALICE), &by(BOB), &by(ISSUER)].concat(),
            Reason::SignatureCount,
            None,
        ),
        (
            "a seizure that the authority did not sign",
            [payment.body(), &by(ALICE)].concat(),
            Reason::BadSignature,
            None,
        ),
    ]
}

fn valid_vector((name, draft): (&str, Draft)) -> Value {
    let signed = sign(&draft);
    assert_eq!(verify(std::slice::from_ref(&signed)), [Ok(())], "{name}");
    let payment = signed.payment();
    let mut vector = json!({
        "name": name,
        "fields": {
            "kind": draft.kind,
            "placement": draft.placement,
            "nonce": draft.nonce.to_string(),
            "expiry": draft.expiry,
            "inputs": draft.inputs,
            "outputs": draft.outputs,
            "reference": hex::encode(&draft.reference),
            "signatures": Vec::from_iter(signed.signatures().iter().map(hex::encode)),
        },
        "body": hex::encode(payment.body()),
        "digest": hex::encode(payment.digest()),
        "id": payment.id(),
        "signers": Vec::from_iter(payment.signers(&ledger())),
        "signed_message": hex::encode(ledger().id.signed_message(&payment.digest())),
        "encoded": hex::encode(signed.bytes()),
    });
    if let Some(key) = draft.key {
        vector["fields"]["key"] = json!(key);
    }
    vector
}

fn invalid_vector((name, bytes, reason, input): (&str, Vec<u8>, Reason, Option<u16>)) -> Value {
    let verdict = SignedPayment::decode(bytes.clone().into())
        .map_err(Rejection::from)
        .and_then(|signed| verify(&[signed])[0]);
    assert_eq!(verdict, Err(Rejection { reason, input }), "{name}");
    json!({ "name": name, "encoded": hex::encode(bytes), "code": reason, "input": input })
}

fn invalid_addresses() -> Vec<Value> {
    use bech32::{Bech32, ByteIterExt, Fe32, Fe32IterExt, Hrp, segwit};
    let alice = key(ALICE).public();
    let good = Address(alice).to_string();
    let toll = Hrp::parse("toll").unwrap();
    let digits = || alice.0.into_iter().bytes_to_fes();
    let old_checksum = digits().with_checksum::<Bech32>(&toll).with_witness_version(Fe32::P);
    let padded = digits().take(51).chain([digits().last().unwrap() + Fe32::P]);
    let padded = padded.with_checksum::<bech32::Bech32m>(&toll).with_witness_version(Fe32::P);
    let cases = [
        ("a bare key", alice.to_string()),
        ("one wrong character", format!("{}q{}", &good[..20], &good[21..])),
        ("cut short", good[..good.len() - 1].to_owned()),
        ("mixed case", good.replacen('t', "T", 1)),
        ("another prefix", segwit::encode_v1(Hrp::parse("tool").unwrap(), &alice.0).unwrap()),
        ("version 0", segwit::encode_v0(toll, &alice.0).unwrap()),
        ("version 2", segwit::encode(toll, Fe32::Z, &alice.0).unwrap()),
        ("the checksum of bech32, not bech32m", old_checksum.chars().collect()),
        ("padding that is not zero", padded.chars().collect()),
        ("a key of 31 bytes", segwit::encode_v1(toll, &alice.0[..31]).unwrap()),
        ("the all-zero key", Address(PublicKey([0; 32])).to_string()),
    ];
    let vector = |(name, text): (&str, String)| {
        assert!(text.parse::<Address>().is_err(), "{name}");
        json!({ "name": name, "address": text })
    };
    cases.into_iter().map(vector).collect()
}

#[test]
fn the_published_vectors_are_right() {
    let keys = [ISSUER, ALICE, BOB].map(|who| {
        let public = key(who).public();
        json!({ "seed": hex::encode([who; 32]), "public": public, "address": Address(public) })
    });
    let invoice_keys = ["order 42", "café"].map(|invoice| {
        let public = key(BOB).for_invoice(invoice).public();
        json!({ "seed": hex::encode([BOB; 32]), "invoice": invoice, "public": public })
    });
    let vectors = json!({
        "ledger": ledger(),
        "keys": keys,
        "invoice_keys": invoice_keys,
        "weak_keys": Vec::from_iter(signatures::small_order_encodings().into_iter().map(PublicKey)),
        "invalid_addresses": invalid_addresses(),
        "policies": policies::vectors(),
        "invalid_policies": policies::invalid_vectors(),
        "proofs": policies::proof_vectors(),
        "invalid_proofs": policies::invalid_proof_vectors(),
        "requests": requests::valid_vectors(),
        "invalid_requests": requests::invalid_vectors(),
        "requests_v2": requests::valid_vectors_v2(),
        "invalid_requests_v2": requests::invalid_vectors_v2(),
        "valid_v2": Vec::from_iter(valid_drafts_v2().into_iter().map(valid_vector)),
        "invalid_v2": Vec::from_iter(invalid_submissions_v2().into_iter().map(invalid_vector)),
        "seizures": Vec::from_iter(valid_seizures().into_iter().map(valid_vector)),
        "invalid_seizures": Vec::from_iter(invalid_seizures().into_iter().map(invalid_vector)),
        "orders": freezes::order_vectors(),
        "valid": Vec::from_iter(valid_drafts().into_iter().map(valid_vector)),
        "invalid": Vec::from_iter(invalid_submissions().into_iter().map(invalid_vector)),
    });
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(PATH).unwrap()).unwrap(), vectors);
}
