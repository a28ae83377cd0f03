//! A policy that parses, from bytes or from text, has one encoding, is within its limits, and needs a key.

use tollgate_payment::{Address, Expiry, MAX_POLICY_KEYS, Policy, Proof, SecretKey, Signer};

pub(crate) fn example() -> Policy {
    let [a, b, c] = [1, 2, 3].map(|who| Address(SecretKey::from_seed(&[who; 32]).public()));
    let card = (0..).find_map(|x| Signer::p256(&[&[2], &[x; 32][..]].concat()).ok()).unwrap();
    format!("any(at_least(2, {a}, {b}, {c}), all({card}, before(9)), all({a}, after(9)))").parse().unwrap()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let signatures = example().signers().iter().map(|signer| (*signer, [7; 64])).collect();
    vec![example().to_string().into(), Proof::new(example(), &signatures).encode()]
}

pub fn check(data: &[u8]) {
    if let Some(policy) = str::from_utf8(data).ok().and_then(|text| text.parse::<Policy>().ok()) {
        assert_eq!(policy.to_string().parse().as_ref(), Ok(&policy));
        assert_eq!(Policy::read(&mut &policy.encode()[..]), Ok(policy));
    }
    let mut rest = data;
    let Ok(proof) = Proof::read(&mut rest) else { return };
    assert_eq!([&proof.encode(), rest].concat(), data);
    let policy = proof.policy();
    assert!((1..=MAX_POLICY_KEYS).contains(&policy.signers().len()));
    for expiry in [0, 9, rest.first_chunk().map_or(1, |it| u32::from_be_bytes(*it)), u32::MAX].map(Expiry) {
        assert_eq!(policy.met_from(expiry, |_| false), None, "it is met with no signature");
        if let Some(from) = proof.met_from(expiry) {
            assert!(from <= expiry.0 && policy.met_from(expiry, |_| true).is_some_and(|all| all <= from));
        }
    }
}
