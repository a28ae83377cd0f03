//! The library's last word would hide arithmetic that fails valid signatures, so these tests look at what is doubted.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::{RngExt, seq::IndexedRandom};
use sha2::{Digest, Sha512};

use super::*;

const PREFIX: &[u8] = b"prefix";

/// A point and its logarithm. Some have a part of small order, and some nothing else, in any of its encodings.
fn point(random: &mut StdRng) -> ([u8; 32], Scalar) {
    let (secret, small) =
        (Scalar::from_bytes_mod_order(random.random()), EIGHT_TORSION.choose(random).unwrap());
    let mut bytes = match random.random_range(0..10) {
        0 => small.compress().0,
        1 => std::array::from_fn(|at| if at == 0 { random.random_range(0xed..=0xee) } else { 0xff }),
        2 => return ((EdwardsPoint::mul_base(&secret) + small).compress().0, secret),
        _ => return (EdwardsPoint::mul_base(&secret).compress().0, secret),
    };
    bytes[31] ^= random.random::<u8>() & 0x80;
    (bytes, Scalar::ZERO)
}

/// A key, a signature and a message, perhaps with one bit flipped.
fn signed(random: &mut StdRng, share_damaged: f64) -> [u8; 128] {
    let ((key, secret), (r, nonce), message) = (point(random), point(random), random.random::<[u8; 32]>());
    let hash = Sha512::digest([&r, &key, PREFIX, &message].concat());
    let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    let mut bytes: [u8; 128] = [key, r, s.to_bytes(), message].as_flattened().try_into().unwrap();
    bytes[random.random_range(0..128)] ^=
        u8::from(random.random_bool(share_damaged)) << random.random_range(0..8);
    bytes
}

#[test]
fn every_backend_doubts_the_forgeries_and_only_their_neighbours() {
    let mut random = StdRng::seed_from_u64(1);
    let mut checkers = Backend::ALL.map(|backend| BatchChecker::new(backend, PREFIX.into(), [1; 32]));
    let sizes = (0..20).chain([63, 64, 65, 160, 161, 500, 7]);
    for (size, share_damaged) in sizes.flat_map(|size| [0.0, 0.01, 0.2, 1.0].map(|share| (size, share))) {
        let signed = Vec::from_iter((0..size).map(|_| signed(&mut random, share_damaged)));
        let checks = Vec::from_iter(signed.iter().map(|bytes| SignatureCheck {
            key: *bytes.first_chunk().unwrap(),
            signature: bytes[32..].first_chunk().unwrap(),
            message: &bytes[96..],
        }));
        let forged = Vec::from_iter((0..size).filter(|&at| !checkers[0].is_valid(&checks[at])));
        assert!(share_damaged > 0.0 || forged.is_empty());
        for checker in &mut checkers {
            let doubtful = checker.doubtful(&checks);
            assert!(
                forged.iter().all(|it| doubtful.contains(it)) && doubtful.is_sorted(),
                "{:?}",
                checker.backend
            );
            if size >= SMALLEST_BATCH && checker.backend != Backend::Fallback {
                let doubted = doubtful.len();
                assert!(doubted <= 2 * forged.len(), "{:?} doubts {doubted} for {forged:?}", checker.backend);
            }
        }
    }
}
