//! Policies and proofs, and their vectors.

use serde_json::{Value, json};
use tollgate_payment::RejectReason::{BadProof, BadSignature, PolicyUnmet};
use tollgate_payment::{Address, Appointment, Issuer, Policy, Proposal, PublicKey, Rotation, Signer, Terms};

use super::*;

const CARD: u8 = 100;
const DEADLINE: u32 = EXPIRY.0 + 1;

/// Another library than the one that verifies. Its signatures are deterministic.
fn card() -> p256::ecdsa::SigningKey {
    p256::ecdsa::SigningKey::from_slice(&[CARD; 32]).unwrap()
}

fn signer(who: u8) -> Signer {
    match who {
        CARD => Signer::p256(&card().verifying_key().to_sec1_bytes()).unwrap(),
        _ => Signer::Ed25519(key(who).public()),
    }
}

fn keys(range: std::ops::Range<u8>) -> String {
    Vec::from_iter(range.map(|who| signer(who).to_string())).join(", ")
}

fn treasury() -> Policy {
    format!("at_least(2, {})", keys(0..3)).parse().unwrap()
}

fn hold() -> Policy {
    format!("any(all({}, before({DEADLINE})), all({}, after({DEADLINE})))", signer(BOB), signer(CARD))
        .parse()
        .unwrap()
}

fn nested(depth: usize) -> String {
    format!("{}{}{}", "any(".repeat(depth), signer(BOB), ")".repeat(depth))
}

fn with_times(count: u32) -> String {
    (0..count).fold(format!("all({}", keys(0..16)), |text, time| format!("{text}, after({time})")) + ")"
}

fn signed_by(mut proposal: Proposal, signers: &[u8]) -> Proposal {
    for &who in signers {
        if who == CARD {
            let signature: p256::ecdsa::Signature =
                p256::ecdsa::signature::Signer::sign(&card(), &proposal.message());
            proposal.signatures.insert(signer(CARD), signature.to_bytes().into());
        } else {
            proposal.sign(&key(who));
        }
    }
    proposal
}

/// A coin of Alice's and one of the policy's, so she signs besides `signers`.
fn spend(policy: Policy, expiry: u32, signers: &[u8]) -> Proposal {
    let inputs = vec![input(0, ALICE, 1), Input { owner: policy.owner(), ..input(1, ALICE, 2) }];
    let payment =
        Draft::repeatable_transfer(inputs, vec![output(BOB, 3)]).expiring(Expiry(expiry)).seal().unwrap();
    signed_by(Proposal::new(ledger(), payment, vec![policy]), &[signers, &[ALICE]].concat())
}

fn mint(issuer: Policy, signers: &[u8]) -> Proposal {
    let mint = Draft::mint(1, vec![output(ALICE, 5)]).expiring(EXPIRY).seal().unwrap();
    Issuer { policy: issuer, keys: signers.iter().copied().map(key).collect() }.propose(ledger(), mint)
}

fn judge(bytes: &[u8]) -> Result<(), Rejection> {
    verify(&[SignedPayment::decode(bytes.to_vec().into())?])[0]
}

pub fn vectors() -> Vec<Value> {
    let texts = [
        signer(ALICE).to_string(),
        signer(CARD).to_string(),
        treasury().to_string(),
        hold().to_string(),
        nested(4),
        with_times(15),
    ];
    let vector = |text: String| {
        let policy: Policy = text.parse().unwrap();
        assert_eq!(
            (Policy::read(&mut &policy.encode()[..]).as_ref(), policy.to_string()),
            (Ok(&policy), text)
        );
        json!({ "text": policy, "encoded": hex::encode(policy.encode()), "owner": policy.owner() })
    };
    texts.map(vector).into()
}

pub fn invalid_vectors() -> Vec<Value> {
    let bob = signer(BOB);
    let cases = [
        ("nothing", String::new()),
        ("no parts", "any()".into()),
        ("no closing bracket", format!("any({bob}")),
        ("two policies", format!("{bob} {bob}")),
        ("an unknown word", format!("some({bob})")),
        ("a threshold of zero", format!("at_least(0, {bob})")),
        ("a threshold that cannot be met", format!("at_least(2, {bob})")),
        ("one key twice", format!("at_least(2, {bob}, {bob}, {})", signer(ALICE))),
        ("a way without a key", format!("any({bob}, after(5))")),
        ("a weak key", format!("any({bob}, {})", Address(PublicKey([0; 32])))),
        ("a point off the curve", format!("p256:04{}", "11".repeat(64))),
        ("a time in milliseconds", format!("all({bob}, after({DEADLINE}000))")),
        ("17 keys", format!("any({})", keys(0..17))),
        ("33 parts", with_times(16)),
        ("five thresholds deep", nested(5)),
    ];
    let vector = |(name, text): (&str, String)| {
        assert!(text.parse::<Policy>().is_err(), "{name}");
        json!({ "name": name, "text": text })
    };
    cases.map(vector).into()
}

fn proposals() -> [(&'static str, Proposal, Terms); 5] {
    let by = |issuer| Terms { issuer: Some(issuer), ..Terms::default() };
    [
        ("two of three, beside a bare key", spend(treasury(), EXPIRY.0, &[BOB]), Terms::default()),
        ("a capture in its last second", spend(hold(), DEADLINE - 1, &[BOB]), Terms::default()),
        (
            "a reclaim in its first second",
            spend(hold(), DEADLINE, &[CARD]),
            Terms { not_before: DEADLINE, issuer: None },
        ),
        (
            "a mint by a later issuer",
            mint(Policy::of_key(key(BOB).public()).unwrap(), &[BOB]),
            by(key(BOB).public()),
        ),
        ("a mint by a policy", mint(treasury(), &[ISSUER, BOB]), by(treasury().owner())),
    ]
}

pub fn proof_vectors() -> Vec<Value> {
    let vector = |(name, proposal, terms): (&str, Proposal, Terms)| {
        let signed = proposal.finish().unwrap();
        assert_eq!((judge(signed.bytes()), signed.payment().terms()), (Ok(()), terms), "{name}");
        let signatures = proposal.signatures.iter().map(|(signer, it)| (signer.to_string(), hex::encode(it)));
        json!({
            "name": name,
            "body": hex::encode(proposal.payment.body()),
            "issuer": proposal.issuer,
            "policies": proposal.policies,
            "signatures": Value::from_iter(signatures),
            "encoded": hex::encode(signed.bytes()),
        })
    };
    proposals().map(vector).into()
}

pub fn invalid_proof_vectors() -> Vec<Value> {
    const SECOND_PROOF: usize = 52 + 33 + 2 + 64;
    const ITS_MASK: usize = SECOND_PROOF + 3 + 3 * 33;
    let [shared, capture, reclaim, minted, _] = proposals().map(|it| it.1.finish().unwrap());
    let with = |signed: &SignedPayment, offset: usize, bytes: &[u8]| {
        let at = signed.payment().body().len() + offset;
        [&signed.bytes()[..at], bytes, &signed.bytes()[at + bytes.len()..]].concat()
    };
    let crossed = |body: &SignedPayment, proofs: &SignedPayment| {
        [body.payment().body(), proofs.signatures().as_flattened()].concat()
    };
    let cases = [
        ("one of three", with(&shared, ITS_MASK, &[0, 2]), PolicyUnmet, Some(1)),
        ("a signature with no key", with(&shared, ITS_MASK, &[0, 14]), BadProof, None),
        ("a signature under another key", with(&shared, ITS_MASK, &[0, 5]), BadSignature, Some(1)),
        ("a lower threshold", with(&shared, SECOND_PROOF + 1, &[1]), BadProof, Some(1)),
        ("too much padding", [&shared.bytes()[..], &[0; 64]].concat(), BadProof, None),
        ("a transfer with an issuer", with(&shared, 20, &[1]), BadProof, None),
        ("a capture that expires too late", crossed(&reclaim, &capture), PolicyUnmet, Some(1)),
        ("a reclaim that expires too early", crossed(&capture, &reclaim), PolicyUnmet, Some(1)),
        ("a reclaim that hides its time", with(&reclaim, 16, &[0; 4]), BadProof, None),
        (
            "a forged P-256 signature",
            with(&reclaim, SECOND_PROOF + hold().encode().len() + 2, &[1; 64]),
            BadSignature,
            Some(1),
        ),
        ("a later issuer that passes for the founding one", with(&minted, 20, &[0; 32]), BadSignature, None),
        ("a later issuer that passes for another", with(&minted, 20, &[1]), BadProof, None),
    ];
    let vector = |(name, bytes, reason, input): (&str, Vec<u8>, _, _)| {
        assert_eq!(judge(&bytes), Err(Rejection { reason, input }), "{name}");
        json!({ "name": name, "encoded": hex::encode(bytes), "code": reason, "input": input })
    };
    cases.map(vector).into()
}

#[test]
fn no_payment_with_proofs_survives_a_change_or_a_cut() {
    for (name, proposal, _) in proposals() {
        let good = proposal.finish().unwrap().bytes().to_vec();
        for at in 0..good.len() {
            let changed = [&good[..at], &[good[at] ^ 1], &good[at + 1..]].concat();
            assert!(judge(&changed).is_err() && judge(&good[..at]).is_err(), "{name}, at {at}");
        }
    }
}

#[test]
fn a_founding_issuer_may_be_a_policy() {
    let ledger = Ledger { issuer: treasury().owner(), ..ledger() };
    let signed = Proposal { ledger, ..mint(treasury(), &[ALICE, BOB]) }.finish().unwrap();
    assert_eq!(signed.payment().terms(), Terms::default());
    assert_eq!(Verifier::new(ledger, Backend::fastest(), [7; 32]).verify([&signed]), [Ok(())]);
}

#[test]
fn proofs_beyond_their_limit_are_refused() {
    let of_owners = |count: u32| {
        let policies =
            Vec::from_iter((0..count).map(|n| format!("all({}, after({n}))", signer(BOB)).parse().unwrap()));
        let inputs =
            (0..).zip(&policies).map(|(n, it): (_, &Policy)| Input { owner: it.owner(), ..input(n, BOB, 1) });
        let payment =
            Draft::repeatable_transfer(inputs.collect(), vec![output(BOB, count.into())]).seal().unwrap();
        Proposal::new(ledger(), payment, policies).sign(&key(BOB)).finish().map(|it| it.signatures().len())
    };
    assert_eq!(
        (of_owners(152), of_owners(153)),
        (Ok(255), Err(tollgate_payment::InvalidPayment::ProofsTooLong.into()))
    );
}

#[test]
fn a_rotation_needs_the_next_number_and_the_recovery_policy_without_its_times() {
    let cold: Policy =
        format!("any(all({}), all({}, after(5)))", keys(1..3), signer(ISSUER)).parse().unwrap();
    let last = Appointment::new(1, key(ISSUER).public(), cold.owner());
    let earlier = [Issuer::from(&key(ISSUER)).appoint(&ledger().id, last)];
    let follows = |number, policy: &Policy, signers: &[u8], ledger: LedgerId| {
        let appointment = Appointment { number, issuer: key(BOB).public(), ..last };
        let signer = Issuer { policy: policy.clone(), keys: signers.iter().copied().map(key).collect() };
        let proof = signer.prove(&ledger, &appointment.digest()).encode();
        Rotation { appointment, proof, since_us: None }.check(&super::ledger(), &earlier).is_ok()
    };
    assert!(follows(2, &cold, &[ALICE, BOB], ledger().id));
    assert!(!follows(3, &cold, &[ALICE, BOB], ledger().id));
    assert!(!follows(2, &cold, &[ALICE, BOB], LedgerId([1; 16])));
    assert!(!follows(2, &cold, &[ALICE, ISSUER], ledger().id));
    assert!(!follows(2, &Policy::of_key(last.issuer).unwrap(), &[ISSUER], ledger().id));
}
