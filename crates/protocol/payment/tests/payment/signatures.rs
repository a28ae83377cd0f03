//! Batches isolate forgeries, and both backends follow ZIP-215 where Ed25519 libraries tend to differ.

use std::collections::BTreeSet;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use sha2::{Digest, Sha512};
use tollgate_payment::{Payment, PublicKey, RejectReason, Signature};

use super::*;

fn forgery(input: Option<u16>) -> Result<(), Rejection> {
    Err(Rejection { reason: RejectReason::BadSignature, input })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 4))]

    /// Signature 0 is Bob's, 1 is Alice's and 2 is the issuer's.
    #[test]
    fn a_forgery_hurts_only_its_own_payment(forged in prop::collection::vec(prop::option::weighted(0.15, 0..3usize), 0..40)) {
        let inputs = vec![input(0, BOB, 1), input(1, BOB, 1), input(2, ALICE, 1)];
        let redemption = Draft::repeatable_redeem(inputs, vec![]);
        let payments = (0..).zip(&forged).map(|(nonce, forged)| {
            let signed = sign(&Draft { nonce, ..redemption.clone() });
            let mut signatures = signed.signatures().to_vec();
            if let Some(n) = *forged {
                signatures[n] = key(9).sign(&ledger().id, &signed.payment().digest());
            }
            signed.payment().with_signatures(&signatures).unwrap()
        });
        let expected = forged.iter().map(|forged| forged.map_or(Ok(()), |n| forgery([Some(0), Some(2), None][n])));
        prop_assert_eq!(verify(&Vec::from_iter(payments)), Vec::from_iter(expected));
    }
}

#[test]
fn a_signature_for_one_ledger_is_worthless_on_another() {
    let other = Ledger { id: LedgerId([9; 16]), ..ledger() };
    let signed = transfer().seal().unwrap().sign(&other, &[&key(ALICE)]).unwrap();
    assert_eq!(verify(&[signed]), [forgery(Some(0))]);
}

#[test]
fn plain_ed25519_over_the_documented_message_gives_the_same_signature() {
    let signed = sign(&transfer());
    let message = ledger().id.signed_message(&signed.payment().digest());
    let plain = ed25519_consensus::SigningKey::from([ALICE; 32]).sign(&message);
    assert_eq!(signed.signatures(), [plain.to_bytes()]);
}

fn spent_by(owner: [u8; 32]) -> Payment {
    Draft { inputs: vec![Input { owner: PublicKey(owner), ..input(0, ALICE, 100) }], ..transfer() }
        .seal()
        .unwrap()
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    [r, s].as_flattened().try_into().unwrap()
}

/// Checks the cases alone, and in one batch with honest payments among them.
fn assert_verdicts(cases: &[(SignedPayment, bool)]) {
    let honest = (sign(&transfer()), true);
    let mixed: Vec<_> = cases.iter().flat_map(|case| [case.clone(), honest.clone()]).collect();
    for batch in cases.chunks(1).chain([&mixed[..]]) {
        let (payments, valid): (Vec<_>, Vec<_>) = batch.iter().cloned().unzip();
        assert_eq!(Vec::from_iter(verify(&payments).iter().map(Result::is_ok)), valid);
    }
}

/// The eight points of small order, and the six other ways to write them.
pub fn small_order_encodings() -> BTreeSet<[u8; 32]> {
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    // With p = 2^255 - 19, y = p and y = p + 1 stand for 0 and 1.
    let beyond_p = [0xed, 0xee].map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff }));
    let either_sign = |y: [u8; 32]| {
        [0, 0x80].map(|sign| std::array::from_fn(|i| if i == 31 { y[i] & 0x7f | sign } else { y[i] }))
    };
    canonical.into_iter().chain(beyond_p).flat_map(either_sign).collect()
}

#[test]
fn small_order_points_are_valid_in_every_encoding() {
    let points = small_order_encodings();
    assert_eq!(points.len(), 14);
    for (s, valid) in [(Scalar::ZERO, true), (Scalar::ONE, false)] {
        let pairs = points.iter().flat_map(|owner| points.iter().map(move |r| (*owner, *r)));
        let case =
            |(owner, r)| (spent_by(owner).with_signatures(&[signature(r, s.to_bytes())]).unwrap(), valid);
        assert_verdicts(&Vec::from_iter(pairs.map(case)));
    }
}

#[test]
fn small_order_parts_in_the_key_and_the_signature_are_ignored() {
    let (secret, nonce) = (Scalar::from(123_456_789u64), Scalar::from(987_654_321u64));
    let mut cases = Vec::new();
    for key_part in EIGHT_TORSION {
        for r_part in EIGHT_TORSION {
            let owner = (EdwardsPoint::mul_base(&secret) + key_part).compress().0;
            let r = (EdwardsPoint::mul_base(&nonce) + r_part).compress().0;
            let payment = spent_by(owner);
            let hash =
                Sha512::digest([&r, &owner, &ledger().id.signed_message(&payment.digest())[..]].concat());
            let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            for (s, valid) in [(s, true), (s + Scalar::ONE, false)] {
                cases.push((payment.with_signatures(&[signature(r, s.to_bytes())]).unwrap(), valid));
            }
        }
    }
    assert_verdicts(&cases);
}

#[test]
fn an_unreduced_scalar_or_a_point_off_the_curve_is_invalid() {
    let identity = EIGHT_TORSION[0].compress().0;
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    let off_curve = Scalar::from(2u8).to_bytes();
    let cases = [
        (identity, identity, [0; 32], true),
        (identity, identity, group_order, false),
        (off_curve, identity, [0; 32], false),
        (identity, off_curve, [0; 32], false),
    ];
    assert_verdicts(
        &cases.map(|(owner, r, s, valid)| {
            (spent_by(owner).with_signatures(&[signature(r, s)]).unwrap(), valid)
        }),
    );
}

#[test]
fn two_forgeries_cannot_cancel_out_in_a_batch() {
    let shifted = |nonce, by: Scalar| {
        let signed = sign(&Draft { nonce, ..transfer() });
        let (&[r, s], _) = signed.signatures()[0].as_chunks::<32>() else { unreachable!() };
        let s = Scalar::from_bytes_mod_order(s) + by;
        (signed.payment().with_signatures(&[signature(r, s.to_bytes())]).unwrap(), false)
    };
    assert_verdicts(&[shifted(1, Scalar::ONE), shifted(2, -Scalar::ONE)]);
}

#[test]
fn what_a_verifier_expects_changes_no_verdict() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tollgate_payment::{Backend, Verifier};

    let mut random = StdRng::seed_from_u64(1);
    for (count, forged_share) in [(5, 0.3), (17, 0.1), (47, 0.02), (100, 0.02), (130, 0.1), (70, 1.0)] {
        let payment = |nonce| {
            let signed = sign(&Draft { nonce, ..transfer() });
            let wrong = [key(9).sign(&ledger().id, &signed.payment().digest())];
            match random.random_bool(forged_share) {
                true => (signed.payment().with_signatures(&wrong).unwrap(), forgery(Some(0))),
                false => (signed, Ok(())),
            }
        };
        let (payments, verdicts): (Vec<_>, Vec<_>) = (0..count).map(payment).unzip();
        for backend in [Backend::fastest(), Backend::Fallback] {
            for expected in [0.0, 0.01, 0.03, 0.1, 1.0] {
                let results = Verifier::new(ledger(), backend, [7; 32]).verify_expecting(expected, &payments);
                assert_eq!(results, verdicts, "{count} payments, expecting {expected}");
            }
        }
    }
}
